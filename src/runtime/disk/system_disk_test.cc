#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/capability.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <future>

#include "common/temporary_directory.h"
#include "runtime/disk/data_directory.h"
#include "runtime/test_support.h"

namespace epochstore {
namespace {

using ::testing::HasSubstr;

Buffer generate_blocks(size_t block_count, uint64_t seed) {
  const Buffer buffer = Buffer::allocate_aligned(block_count * kDiskBlockBytes);
  std::ranges::copy(generate_bytes(buffer.size(), seed), buffer.data());
  return buffer;
}

// Whether the file's first extent exists only in the page cache. False if that cannot be queried.
bool has_delayed_allocation(const std::filesystem::path& path) {
  alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> storage{};
  auto* const map = reinterpret_cast<fiemap*>(storage.data());
  map->fm_length = FIEMAP_MAX_OFFSET;
  map->fm_extent_count = 1;
  return ioctl(open_file(path, O_RDONLY)->get(), FS_IOC_FIEMAP, map) == 0 &&
         (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_DELALLOC) != 0;
}

// The parameter is SystemRuntimeOptions::should_try_io_uring.
class SystemDiskTest : public ::testing::TestWithParam<bool> {
 protected:
  template <typename T>
  T wait_for(Completion<T> completion) {
    return run_to_completion(*runtime_, std::move(completion));
  }
  void expect_success(Completion<Status> completion) {
    EXPECT_EQ(wait_for(std::move(completion)).to_string(), "ok");
  }
  std::string read_bytes(const std::string& name, uint64_t offset = 0, size_t size = SIZE_MAX) {
    return std::string(wait_for(disk_->read_file(name, offset, size))->view());
  }
  void store_file(const std::string& name, const Buffer& data) {
    expect_success(disk_->create_file(name));
    expect_success(disk_->write_file(name, 0, {data}));
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "nested" / "server-0";
  std::unique_ptr<SystemRuntime> runtime_ = *SystemRuntime::create(
      {.credentials = generate_cluster_credentials(), .should_try_io_uring = GetParam()});
  std::unique_ptr<Disk> disk_ = *runtime_->open_disk(path_, "server-0");
};

TEST_P(SystemDiskTest, MatchesAModelUnderRandomOperations) {
  std::mt19937_64 generator(1);
  std::string model;
  expect_success(disk_->create_file("file"));
  for (int step = 0; step < 200; ++step) {
    const size_t block_offset = generator() % 20 * kDiskBlockBytes;
    if (generator() % 4 == 0) {
      model.resize(block_offset + generator() % 2 * 123);
      expect_success(disk_->resize_file("file", model.size()));
    } else if (generator() % 4 == 0) {
      model.resize(std::max(model.size(), block_offset));
      expect_success(disk_->allocate_file("file", block_offset));
    } else if (generator() % 4 == 0) {
      const size_t size = (1 + generator() % 4) * kDiskBlockBytes;
      for (size_t index = block_offset; index < std::min(block_offset + size, model.size());
           ++index) {
        model[index] = '\0';
      }
      expect_success(disk_->punch_holes("file", {{block_offset, size}}));
    } else {
      const Buffer data = generate_blocks(1 + generator() % 4, generator());
      model.resize(std::max(model.size(), block_offset + data.size()));
      model.replace(block_offset, data.size(), data.view());
      const size_t split = round_down(generator() % data.size(), kDiskBlockBytes);
      expect_success(disk_->write_file(
          "file", block_offset, {data.slice(0, split), data.slice(split, data.size() - split)}));
    }
    const size_t offset = generator() % 100'000;
    const size_t size = generator() % 30'000;
    ASSERT_TRUE(read_bytes("file", offset, size) ==
                model.substr(std::min(offset, model.size()), size))
        << "step " << step;
  }
  expect_success(disk_->sync_file("file"));
  disk_.reset();
  disk_ = *runtime_->open_disk(path_, "server-0");
  EXPECT_TRUE(read_bytes("file") == model);
}

TEST_P(SystemDiskTest, ReplacesRenamesAndRemovesOpenFiles) {
  store_file("a", generate_blocks(1, 1));
  store_file("b", generate_blocks(2, 2));
  store_file("c", generate_blocks(3, 3));
  store_file("d", generate_blocks(4, 4));
  expect_success(disk_->rename_file("a", "b"));
  expect_success(disk_->create_file("c"));
  expect_success(disk_->remove_file("d"));
  expect_success(disk_->sync_directory());

  EXPECT_TRUE(read_bytes("b") == generate_blocks(1, 1).view());
  EXPECT_EQ(read_bytes("c"), "");
  EXPECT_EQ(wait_for(disk_->read_file("a", 0, 1)).status().code(), ErrorCode::kNotFound);
  EXPECT_EQ(wait_for(disk_->read_file("a", 0, 0)).status().code(), ErrorCode::kNotFound);
  EXPECT_EQ(wait_for(disk_->sync_file("d")).code(), ErrorCode::kNotFound);
  EXPECT_THAT(*wait_for(disk_->list_files()),
              ::testing::ElementsAre(::testing::FieldsAre("b", kDiskBlockBytes),
                                     ::testing::FieldsAre("c", 0)));
  EXPECT_GT(wait_for(disk_->get_space())->capacity_bytes, 0);
}

TEST_P(SystemDiskTest, BoundsItsDescriptorsAndQueuesRequestsBeyondTheRing) {
  constexpr size_t kFileCount = 600;
  for (size_t index = 0; index < kFileCount; ++index) {
    expect_success(disk_->create_file(std::to_string(index)));
  }
  std::vector<Completion<Status>> writes;
  for (size_t index = 0; index < kFileCount; ++index) {
    writes.push_back(disk_->write_file(std::to_string(index), 0, {generate_blocks(1, index)}));
  }
  EXPECT_LT(std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")), 400);
  for (size_t index = 0; index < kFileCount; ++index) {
    expect_success(std::move(writes[index]));
    EXPECT_TRUE(read_bytes(std::to_string(index)) == generate_blocks(1, index).view());
  }
  EXPECT_EQ(runtime_->get_metrics().get_series("disk_written_bytes_total"),
            kFileCount * kDiskBlockBytes);
}

TEST_P(SystemDiskTest, ReportsAShortWriteAsAnError) {
  expect_success(disk_->create_file("file"));
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit limit{2 * kDiskBlockBytes, original_limit.rlim_max};
  const auto original_handler = signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const Status status = wait_for(disk_->write_file("file", 0, {generate_blocks(4, 1)}));
  setrlimit(RLIMIT_FSIZE, &original_limit);
  signal(SIGXFSZ, original_handler);
  EXPECT_THAT(status.message(), HasSubstr("write file: File too large"));
}

TEST_P(SystemDiskTest, DropsCompletionsWhenDestroyedWithRequestsInFlight) {
  expect_success(disk_->create_file("file"));
  std::vector<Completion<Status>> completions;
  for (uint64_t index = 0; index < 100; ++index) {
    completions.push_back(
        disk_->write_file("file", index * kDiskBlockBytes, {generate_blocks(1, 1)}));
  }
  completions.push_back(disk_->sync_directory());
  disk_.reset();
  disk_ = *runtime_->open_disk(path_, "server-0");
  expect_success(disk_->sync_directory());
  EXPECT_TRUE(std::ranges::none_of(completions, &Completion<Status>::await_ready));
}

TEST_P(SystemDiskTest, RefusesALockedOrForeignDirectory) {
  EXPECT_THAT(runtime_->open_disk(path_, "server-0").status().message(), HasSubstr("locked"));
  disk_.reset();
  EXPECT_THAT(runtime_->open_disk(path_, "server-1").status().message(),
              HasSubstr("belongs to \"server-0\""));
  const auto other_runtime = *SystemRuntime::create({generate_cluster_credentials()});
  EXPECT_EQ(other_runtime->open_disk(path_, "server-0").status().code(), ErrorCode::kConflict);
  std::ofstream(path_ / kIdentityFileName) << "version 999\n";
  EXPECT_EQ(runtime_->open_disk(path_, "server-0").status().code(), ErrorCode::kVersionMismatch);
}

TEST_P(SystemDiskTest, OpeningWaitsForThePendingWritesOfAPredecessor) {
  store_file("log", generate_blocks(1, 1));
  // Like a pending io_uring request, the duplicate keeps the open file description alive.
  ScopedDescriptor pending_write;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; std::filesystem::equivalent(entry, path_ / "log", error)) {
      pending_write = ScopedDescriptor(dup(std::stoi(entry.path().filename())));
      break;
    }
  }
  ASSERT_TRUE(pending_write.is_open());
  disk_.reset();
  auto is_opened = std::async(std::launch::async, [this] {
    return runtime_->open_disk(path_, "server-0", /*defers_sync=*/true).is_ok();
  });
  EXPECT_EQ(is_opened.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  pending_write = ScopedDescriptor();
  EXPECT_TRUE(is_opened.get());
}

TEST_P(SystemDiskTest, RefusesAFileWithoutReadPermissionAlthoughSyncsAreDeferred) {
  expect_success(disk_->create_file("segment"));
  disk_.reset();
  std::filesystem::permissions(path_ / "segment", std::filesystem::perms::none);
  // Without effective capabilities, the mode also applies to root.
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> capabilities{};
  ASSERT_EQ(syscall(SYS_capget, &header, capabilities.data()), 0);
  const uint32_t effective_set = std::exchange(capabilities[0].effective, 0);
  ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
  EXPECT_THAT(runtime_->open_disk(path_, "server-0", /*defers_sync=*/true).status().message(),
              HasSubstr("segment: Permission denied"));
  capabilities[0].effective = effective_set;
  ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
}

TEST_P(SystemDiskTest, RestoresADamagedIdentityFromItsCopy) {
  disk_.reset();
  const std::filesystem::path path = path_ / kIdentityFileName;
  const std::string identity = *read_whole_file(path, 4096);
  for (size_t offset = 0; offset <= identity.size(); ++offset) {
    std::string damaged = offset < identity.size() ? identity : "";
    if (!damaged.empty()) damaged[offset] ^= 1;
    std::ofstream(path) << damaged;
    EXPECT_EQ(runtime_->open_disk(path_, "server-1").status().code(), ErrorCode::kConflict);
    ASSERT_EQ(runtime_->open_disk(path_, "server-0").status().to_string(), "ok") << offset;
    EXPECT_EQ(*read_whole_file(path, 4096), identity);
  }
}

TEST_P(SystemDiskTest, CopiesAnIdentityWithoutAChecksumAndRefusesTwoDamagedOnes) {
  disk_.reset();
  const std::string identity = *read_whole_file(path_ / kIdentityFileName, 4096);
  std::ofstream(path_ / kIdentityFileName) << identity.substr(0, identity.find("checksum"));
  std::filesystem::remove(path_ / kIdentityCopyFileName);
  ASSERT_TRUE(runtime_->open_disk(path_, "server-0").is_ok());
  for (const std::string_view name : {kIdentityFileName, kIdentityCopyFileName}) {
    EXPECT_EQ(*read_whole_file(path_ / name, 4096), identity);
    std::ofstream(path_ / name) << "damaged";
  }
  EXPECT_THAT(runtime_->open_disk(path_, "server-0").status().message(),
              HasSubstr("delete both files"));
}

TEST_P(SystemDiskTest, OpeningSyncsFilesThatWereCopiedIntoTheDirectory) {
  disk_.reset();
  std::ofstream(path_ / "restored") << generate_bytes(100'000, 1);
  if (!has_delayed_allocation(path_ / "restored")) {
    GTEST_SKIP() << "the file system of " << path_ << " reports no delayed allocation";
  }
  ASSERT_TRUE(runtime_->open_disk(path_, "server-0").is_ok());
  EXPECT_FALSE(has_delayed_allocation(path_ / "restored"));
}

TEST_P(SystemDiskTest, NewParentDirectorySpreadsItsSubdirectories) {
  struct statfs file_system{};
  ASSERT_EQ(statfs(path_.c_str(), &file_system), 0);
  if (file_system.f_type != EXT4_SUPER_MAGIC) GTEST_SKIP() << path_ << " is not on ext4";
  const auto has_flag = [](const std::filesystem::path& directory) {
    int flags = 0;
    EXPECT_EQ(ioctl(open_file(directory, O_RDONLY)->get(), FS_IOC_GETFLAGS, &flags), 0);
    return (flags & FS_TOPDIR_FL) != 0;
  };
  ASSERT_TRUE(runtime_->open_disk(path_ / "data" / "server-1", "server-1").is_ok());
  EXPECT_TRUE(has_flag(path_ / "data"));
  EXPECT_FALSE(has_flag(path_));
}

TEST_P(SystemDiskTest, SyncAndReopenedReadDetectAFileThatAnotherProgramRemoved) {
  for (const char* name : {"synced", "read"}) {
    store_file(name, generate_blocks(1, 1));
    std::filesystem::remove(path_ / name);
  }
  EXPECT_EQ(wait_for(disk_->sync_file("synced")).code(), ErrorCode::kNotFound);
  disk_->close_file("read");
  EXPECT_EQ(wait_for(disk_->read_file("read", 0, 1)).status().code(), ErrorCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(IoUringAndThreads, SystemDiskTest, ::testing::Bool());

}  // namespace
}  // namespace epochstore
