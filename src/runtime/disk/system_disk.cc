#include "runtime/disk/system_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <ctime>
#include <list>
#include <unordered_map>

#include "common/error.h"
#include "runtime/disk/data_directory.h"
#include "runtime/disk/disk_quota.h"
#include "runtime/disk/io_queue.h"
#include "runtime/process_limits.h"

namespace epochstore {
namespace {

constexpr size_t kMaxOpenFileCount = 256;
// A larger read is limited to the file's size first, so a corrupt length allocates nothing.
constexpr size_t kMaxUncheckedReadBytes = size_t{16} << 20;
constexpr size_t kMaxTransferBytes = size_t{1} << 30;
// Enough for the segments, index copies and manifest of a checkpoint.
constexpr size_t kMinFreeInodeCount = 16;

// The cache gets one half of the descriptors that remain for files. The running requests get the
// other, since their files can have left the cache.
size_t get_file_share() {
  // The standard streams, the event loop, the listener, the locks, and the files of the threads.
  constexpr uint64_t kFixedDescriptorCount = 24;
  const uint64_t count = subtract_saturating(get_reserved_descriptor_count(get_descriptor_limit()),
                                             kFixedDescriptorCount);
  return std::clamp<size_t>(count / 2, 1, kMaxOpenFileCount);
}

Status make_file_error(int error_number, std::string_view operation, const std::string& name) {
  const Status status = make_system_error(error_number, fmt::format("{} {}", operation, name));
  return error_number == ENOENT ? Status(ErrorCode::kNotFound, status.message()) : status;
}

Status check_result(int result, std::string_view operation, const std::string& name) {
  return result >= 0 ? Status() : make_file_error(errno, operation, name);
}

Result<std::vector<FileInfo>> read_directory(const std::filesystem::path& path) {
  std::vector<FileInfo> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code size_error;  // Set for a directory, or for a file removed meanwhile.
    FileInfo file{entry->path().filename().string(), entry->file_size(size_error)};
    if (!size_error && !file.name.starts_with(kIdentityFileName)) files.push_back(std::move(file));
  }
  if (error) return make_system_error(error.value(), "list " + path.string());
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

// Creates files, since some file systems count no inodes. Each keeps its inode while it is open,
// and read_directory() omits the name that a crash can leave.
bool has_free_inodes(const ScopedDescriptor& directory) {
  const std::string name = fmt::format("{}-PROBE", kIdentityFileName);
  std::array<ScopedDescriptor, kMinFreeInodeCount> files;
  for (ScopedDescriptor& file : files) {
    file = ScopedDescriptor(
        openat(directory.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file.is_open()) return errno != ENOSPC && errno != EDQUOT;
    unlinkat(directory.get(), name.c_str(), 0);
  }
  return true;
}

class SystemDisk final : public Disk {
 public:
  SystemDisk(EventLoop& loop, Metrics& metrics, BufferPool& buffer_pool, std::filesystem::path path,
             ScopedDescriptor directory, ScopedDescriptor identity_file, bool should_try_io_uring)
      : loop_(loop),
        buffer_pool_(buffer_pool),
        path_(std::move(path)),
        directory_(std::move(directory)),
        identity_file_(std::move(identity_file)),
        written_bytes_(metrics.get_series("disk_written_bytes_total")),
        read_bytes_(metrics.get_series("disk_read_bytes_total")),
        request_count_(metrics.get_series("disk_requests_total")),
        io_queue_(loop, should_try_io_uring, max_file_count_) {
    metrics.set_gauge("disk_uses_io_uring", io_queue_.is_using_io_uring() ? 1 : 0);
  }

  Completion<Status> create_file(const std::string& name) override {
    return change_directory({name}, [this, name] {
      unlinkat(directory_.get(), name.c_str(), 0);
      const ScopedDescriptor file(openat(directory_.get(), name.c_str(),
                                         O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                         S_IRUSR | S_IWUSR));
      Status status = check_result(file.get(), "create", name);
      if (status.code() == ErrorCode::kNoSpace) may_lack_inodes_ = true;
      return status;
    });
  }

  Completion<Status> write_file(const std::string& name, uint64_t offset,
                                BufferList data) override {
    return start_task(write_all(name, offset, std::move(data)));
  }

  Completion<Result<Buffer>> read_file(const std::string& name, uint64_t offset,
                                       size_t size) override {
    return start_task(read_range(name, offset, size));
  }

  Completion<Status> sync_file(const std::string& name) override {
    return start_task(sync_data(name));
  }

  Completion<Status> allocate_file(const std::string& name, uint64_t size) override {
    return change_file(name, [name, new_size = static_cast<off_t>(size)](int descriptor) {
      struct stat attributes{};
      RETURN_IF_ERROR(check_result(fstat(descriptor, &attributes), "stat", name));
      if (new_size <= attributes.st_size) return Status();
      return check_result(
          fallocate(descriptor, 0, attributes.st_size, new_size - attributes.st_size), "allocate",
          name);
    });
  }

  Completion<Status> resize_file(const std::string& name, uint64_t size) override {
    return change_file(name, [name, size](int descriptor) {
      return check_result(ftruncate(descriptor, static_cast<off_t>(size)), "resize", name);
    });
  }

  Completion<Status> punch_holes(const std::string& name, std::vector<FileRange> holes) override {
    return change_file(name, [name, holes = std::move(holes)](int descriptor) {
      for (const auto [offset, size] : holes) {
        const int result = fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                     static_cast<off_t>(offset), static_cast<off_t>(size));
        RETURN_IF_ERROR(check_result(result, "punch a hole in", name));
      }
      return Status();
    });
  }

  Completion<Status> rename_file(const std::string& source, const std::string& target) override {
    return change_directory({source, target}, [this, source, target] {
      return check_result(
          renameat(directory_.get(), source.c_str(), directory_.get(), target.c_str()), "rename",
          source);
    });
  }

  Completion<Status> remove_file(const std::string& name) override {
    return change_directory({name}, [this, name] {
      return check_result(unlinkat(directory_.get(), name.c_str(), 0), "remove", name);
    });
  }

  Completion<Status> sync_directory() override {
    return run_on_thread([this] {
      if (!has_synced_existing_files_) RETURN_IF_ERROR(sync_existing_files(path_, identity_file_));
      has_synced_existing_files_ = true;
      return check_result(fsync(directory_.get()), "sync", path_);
    });
  }

  void close_file(const std::string& name) override {
    if (const auto position = file_positions_.extract(name)) open_files_.erase(position.mapped());
  }

  Completion<Result<std::vector<FileInfo>>> list_files() override {
    return run_on_thread([this] { return read_directory(path_); });
  }

  Completion<Result<DiskSpace>> get_space() override {
    return run_on_thread([this]() -> Result<DiskSpace> {
      struct statvfs space{};
      RETURN_IF_ERROR(check_result(fstatvfs(directory_.get(), &space), "stat", path_));
      // Free blocks are of no use without a file to hold them.
      if (may_lack_inodes_ && has_free_inodes(directory_)) may_lack_inodes_ = false;
      if (may_lack_inodes_) space.f_bavail = 0;
      DiskSpace result{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize,
                       (space.f_flag & ST_RDONLY) != 0};
      for (const dqblk& quota : read_disk_quotas(directory_)) {
        apply_disk_quota(quota, static_cast<uint64_t>(std::time(nullptr)), result);
      }
      return result;
    });
  }

 private:
  struct CachedFile {
    std::string name;
    SharedFile file;
  };

  template <typename T>
  Completion<T> start_task(Task<T> task) {
    Completion<T> completion;
    tasks_.spawn(std::move(task), completion.make_callback());
    return completion;
  }

  template <typename Function, typename T = std::invoke_result_t<Function>>
  Completion<T> run_on_thread(Function function) {
    Completion<T> completion;
    threads_.submit_job([this, lifetime = std::weak_ptr(lifetime_), function = std::move(function),
                         callback = completion.make_callback()]() mutable {
      loop_.post([lifetime, result = function(), callback = std::move(callback)]() mutable {
        if (!lifetime.expired()) callback(std::move(result));
      });
    });
    return completion;
  }

  // Calls `function` on a thread, with a descriptor of its own.
  template <typename Function>
  Completion<Status> change_file(const std::string& name, Function function) {
    return run_on_thread([this, name, function = std::move(function)] {
      const ScopedDescriptor file(openat(directory_.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
      RETURN_IF_ERROR(check_result(file.get(), "open", name));
      return function(file.get());
    });
  }

  template <typename Function>
  Completion<Status> change_directory(std::vector<std::string> names, Function function) {
    return start_task(run_directory_change(std::move(names), std::move(function)));
  }

  // A concurrent operation can open one of `names` again before the change takes effect.
  template <typename Function>
  Task<Status> run_directory_change(std::vector<std::string> names, Function function) {
    for (const std::string& name : names) close_file(name);
    Status status = co_await run_on_thread(std::move(function));
    for (const std::string& name : names) close_file(name);
    co_return status;
  }

  // Closing a descriptor loses no write error, because O_DIRECT or O_DSYNC reports it to the write.
  // The kernel forgets a deferred writeback error when it evicts the inode of a closed file.
  SharedFile open_file(const std::string& name, IoRequest::Kind kind) {
    if (const auto cached = file_positions_.find(name); cached != file_positions_.end()) {
      open_files_.splice(open_files_.end(), open_files_, cached->second);
      return cached->second->file;
    }
    constexpr int kFlags = O_RDWR | O_CLOEXEC;
    int descriptor = openat(directory_.get(), name.c_str(), kFlags | O_DIRECT);
    if (descriptor < 0 && errno == EINVAL) {
      descriptor = openat(directory_.get(), name.c_str(), kFlags | O_DSYNC);
    }
    if (descriptor < 0 && errno == EROFS && kind != IoRequest::Kind::kWrite) {
      // Not cached, since the file system can become writable again.
      descriptor = openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC);
      if (descriptor >= 0) return std::make_shared<ScopedDescriptor>(descriptor);
    }
    if (descriptor < 0) return nullptr;
    lock_for_pending_writes(descriptor);
    if (open_files_.size() >= max_file_count_) close_file(open_files_.front().name);
    open_files_.push_back({name, std::make_shared<ScopedDescriptor>(descriptor)});
    file_positions_[name] = std::prev(open_files_.end());
    return open_files_.back().file;
  }

  Completion<int64_t> submit_request(IoRequest::Kind kind, const std::string& name, uint64_t offset,
                                     BufferList buffers) {
    ++request_count_;
    Completion<int64_t> completion;
    io_queue_.submit_request({kind, [this, name, kind] { return open_file(name, kind); }, offset,
                              std::move(buffers), completion.make_callback()});
    return completion;
  }

  // Returns the bytes transferred, which are fewer than those of `buffers` only at the end of a
  // file.
  Task<Result<size_t>> transfer_buffers(IoRequest::Kind kind, std::string name, uint64_t offset,
                                        BufferList buffers) {
    const size_t total_bytes = get_total_size(buffers);
    const bool is_read = kind == IoRequest::Kind::kRead;
    size_t done_bytes = 0;
    do {
      const int64_t result = co_await submit_request(
          kind, name, offset + done_bytes, slice_buffers(buffers, done_bytes, kMaxTransferBytes));
      if (result == -EINTR || result == -EAGAIN) continue;
      if (result < 0) {
        co_return make_file_error(static_cast<int>(-result), is_read ? "read" : "write", name);
      }
      if (result == 0) break;
      done_bytes += static_cast<size_t>(result);
    } while (done_bytes < total_bytes && done_bytes % kDiskBlockBytes == 0);
    (is_read ? read_bytes_ : written_bytes_) += static_cast<double>(done_bytes);
    co_return done_bytes;
  }

  Task<Status> write_all(std::string name, uint64_t offset, BufferList data) {
    const Result<size_t> written =
        co_await transfer_buffers(IoRequest::Kind::kWrite, name, offset, data);
    CO_RETURN_IF_ERROR(written);
    co_return *written == get_total_size(data) ? Status() : make_file_error(ENOSPC, "write", name);
  }

  // Reads that a cache keeps make the pool grow.
  void prefault_buffer_pool() {
    Buffer page = buffer_pool_.take_page_to_prefault();
    if (!page.empty()) threads_.submit_job([page = std::move(page)] { *page.data() = 0; });
  }

  Task<Result<Buffer>> read_range(std::string name, uint64_t offset, size_t size) {
    if (size > kMaxUncheckedReadBytes) {
      struct stat attributes{};
      CO_RETURN_IF_ERROR(
          check_result(fstatat(directory_.get(), name.c_str(), &attributes, 0), "stat", name));
      size = std::min(size, static_cast<size_t>(attributes.st_size));
    }
    const size_t head_bytes = offset % kDiskBlockBytes;
    const Buffer buffer =
        buffer_pool_.allocate_aligned(round_up(head_bytes + size, kDiskBlockBytes));
    prefault_buffer_pool();
    const Result<size_t> read =
        co_await transfer_buffers(IoRequest::Kind::kRead, name, offset - head_bytes, {buffer});
    CO_RETURN_IF_ERROR(read);
    co_return *read <= head_bytes ? Buffer()
                                  : buffer.slice(head_bytes, std::min(size, *read - head_bytes));
  }

  // Whether the open descriptor of `name` refers to a file that no longer has that name.
  bool has_stale_descriptor(const std::string& name) const {
    const auto cached = file_positions_.find(name);
    if (cached == file_positions_.end()) return false;
    struct stat named{};
    if (fstatat(directory_.get(), name.c_str(), &named, 0) != 0) return errno == ENOENT;
    struct stat opened{};
    return fstat(cached->second->file->get(), &opened) == 0 && opened.st_ino != named.st_ino;
  }

  Task<Status> sync_data(std::string name) {
    const int64_t result = co_await submit_request(IoRequest::Kind::kSync, name, 0, {});
    if (result >= 0 && has_stale_descriptor(name)) {
      close_file(name);
      co_return make_file_error(ENOENT, "sync", name);
    }
    co_return result >= 0 ? Status() : make_file_error(static_cast<int>(-result), "sync", name);
  }

  EventLoop& loop_;
  BufferPool& buffer_pool_;
  const std::filesystem::path path_;
  const ScopedDescriptor directory_;
  const ScopedDescriptor identity_file_;
  double& written_bytes_;
  double& read_bytes_;
  double& request_count_;
  const size_t max_file_count_ = get_file_share();
  std::list<CachedFile> open_files_;  // Least recently used first.
  std::unordered_map<std::string, std::list<CachedFile>::iterator> file_positions_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Expires for posted completions.
  std::atomic<bool> has_synced_existing_files_ = false;
  std::atomic<bool> may_lack_inodes_ = false;
  IoQueue io_queue_;
  ThreadPool threads_{4};
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Disk> make_system_disk(EventLoop& loop, Metrics& metrics, BufferPool& buffer_pool,
                                       std::filesystem::path path,
                                       ScopedDescriptor locked_directory,
                                       ScopedDescriptor identity_file, bool should_try_io_uring) {
  return std::make_unique<SystemDisk>(loop, metrics, buffer_pool, std::move(path),
                                      std::move(locked_directory), std::move(identity_file),
                                      should_try_io_uring);
}

}  // namespace epochstore
