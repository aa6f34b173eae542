#include "client/host/backlog_budget.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "client/host/memory_probe.h"
#include "client/host/shared_memory.h"
#include "common/temporary_directory.h"

namespace epochstore::client {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;
constexpr uint64_t kStepBytes = uint64_t{32} << 20;

// Its /proc and /sys are mocks.
class BacklogBudgetTest : public testing::Test {
 protected:
  BacklogBudgetTest() {
    set_host_available_bytes(100 * kGibibyte);
    set_process_usage(kGibibyte, kGibibyte);
  }

  void write_file(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((directory_.get_path() / name).parent_path());
    std::ofstream(directory_.get_path() / name) << text;
  }
  void set_host_available_bytes(uint64_t byte_count) {
    available_bytes_ = byte_count;
    write_file("proc/meminfo",
               fmt::format("MemFree: 1 kB\nMemAvailable:  {} kB\n", byte_count >> 10));
  }
  void set_process_usage(uint64_t resident_bytes, uint64_t peak_bytes) const {
    write_file("proc/self/status", fmt::format("Name:\tmodel\nVmHWM:\t {} kB\nVmRSS:\t {} kB\n",
                                               peak_bytes >> 10, resident_bytes >> 10));
  }
  void set_cgroup_namespace(const std::string& name) const {
    const std::filesystem::path link = directory_.get_path() / "proc/self/ns/cgroup";
    std::filesystem::create_directories(link.parent_path());
    std::filesystem::remove(link);
    std::filesystem::create_symlink(name, link);
  }
  uint64_t read_available_bytes() const {
    return MemoryProbe(directory_.get_path()).read_available_bytes();
  }
  std::unique_ptr<BacklogBudget> create_budget() const {
    return create_backlog_budget({.job_key = job_key_}, directory_.get_path());
  }

  // Returns the size at which the budget refuses more.
  uint64_t fill_backlog(BacklogBudget& budget, uint64_t max_bytes = UINT64_MAX) {
    uint64_t byte_count = 0;
    for (; byte_count < max_bytes && budget.try_reserve(byte_count, kStepBytes);
         byte_count += kStepBytes) {
      set_host_available_bytes(available_bytes_ - kStepBytes);
    }
    return byte_count;
  }

  const TemporaryDirectory directory_;
  const std::string job_key_ = fmt::format("test-{:x}", std::random_device()());
  uint64_t available_bytes_ = 0;
};

TEST_F(BacklogBudgetTest, ProbeUsesTheTightestVersion2Ancestor) {
  write_file("proc/self/cgroup", "0::/job/step/task\n");
  write_file("sys/fs/cgroup/job/step/task/memory.max", "max\n");
  write_file("sys/fs/cgroup/job/step/memory.max", "9000\n");
  write_file("sys/fs/cgroup/job/step/memory.current", "1000\n");
  write_file("sys/fs/cgroup/job/memory.max", "10000\n");
  write_file("sys/fs/cgroup/job/memory.current", "9000\n");
  write_file("sys/fs/cgroup/job/memory.stat",
             "file 7000\nshmem 4000\ninactive_file 2000\nactive_file 1000\n");
  EXPECT_EQ(read_available_bytes(), 4000);
  write_file("sys/fs/cgroup/job/memory.high", "8000\n");
  EXPECT_EQ(read_available_bytes(), 2000);
  set_host_available_bytes(1024);
  EXPECT_EQ(read_available_bytes(), 1024);
}

TEST_F(BacklogBudgetTest, ProbeFindsTheVersion1CgroupThatAContainerHasMounted) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "10000\n");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "9000\n");
  write_file("sys/fs/cgroup/memory/memory.stat",
             "inactive_file 1\ntotal_inactive_file 200\ntotal_active_file 30\n");
  EXPECT_EQ(read_available_bytes(), 1230);
}

TEST_F(BacklogBudgetTest, ProbeFindsAMemoryControllerThatSharesItsHierarchy) {
  write_file("proc/self/cgroup", "4:cpuset,memory:/job\n");
  write_file("sys/fs/cgroup/cpuset,memory/job/memory.limit_in_bytes", "10000\n");
  write_file("sys/fs/cgroup/cpuset,memory/job/memory.usage_in_bytes", "9000\n");
  EXPECT_EQ(read_available_bytes(), 1000);
}

TEST_F(BacklogBudgetTest, CgroupNamespaceNeedsAVisibleLimit) {
  write_file("proc/self/cgroup", "0::/\n");
  write_file("sys/fs/cgroup/memory.max", "max\n");
  write_file("sys/fs/cgroup/memory.current", "1000\n");
  set_cgroup_namespace("cgroup:[4026531835]");
  EXPECT_EQ(read_available_bytes(), 100 * kGibibyte);
  set_cgroup_namespace("cgroup:[4026532000]");
  EXPECT_EQ(read_available_bytes(), 0);
  write_file("sys/fs/cgroup/memory.max", "9000\n");
  EXPECT_EQ(read_available_bytes(), 8000);
}

TEST_F(BacklogBudgetTest, CgroupThatIsNotMountedLeavesNothing) {
  write_file("proc/self/cgroup", "0::/pod/container\n");
  EXPECT_EQ(read_available_bytes(), 0);
  write_file("sys/fs/cgroup/pod/container/memory.max", "max\n");
  EXPECT_EQ(read_available_bytes(), 100 * kGibibyte);
}

TEST_F(BacklogBudgetTest, LowerLimitOfAHiddenVersion1AncestorLeavesNothing) {
  write_file("proc/self/cgroup", "4:memory:/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "10000\n");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "1000\n");
  write_file("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 10000\n");
  EXPECT_EQ(read_available_bytes(), 9000);
  write_file("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 5000\n");
  EXPECT_EQ(read_available_bytes(), 0);
}

TEST_F(BacklogBudgetTest, JobOfASchedulerNeedsAVisibleLimit) {
  for (const std::string_view name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID"}) {
    const JobEnvironment job = parse_job_environment(
        [&](const char* variable) { return variable == name ? std::string_view(job_key_) : ""; },
        "");
    write_file("sys/fs/cgroup/memory.current", "0\n");
    write_file("sys/fs/cgroup/memory.max", "max\n");
    EXPECT_FALSE(create_backlog_budget(job, directory_.get_path())->try_reserve(0, kStepBytes));
    write_file("sys/fs/cgroup/memory.max", std::to_string(kGibibyte));
    EXPECT_TRUE(create_backlog_budget(job, directory_.get_path())->try_reserve(0, kStepBytes));
  }
}

TEST_F(BacklogBudgetTest, StrictOvercommitLeavesNothing) {
  write_file("proc/sys/vm/overcommit_memory", "0\n");
  EXPECT_EQ(read_available_bytes(), 100 * kGibibyte);
  write_file("proc/sys/vm/overcommit_memory", "2\n");
  EXPECT_EQ(fill_backlog(*create_budget()), 0);
}

TEST_F(BacklogBudgetTest, ProcessesShareHalfOfTheMemoryAboveTheirPeaks) {
  set_host_available_bytes(12 * kGibibyte);
  set_process_usage(kGibibyte, 3 * kGibibyte);
  const auto first = create_budget();
  const auto second = create_budget();
  ASSERT_EQ(fill_backlog(*first, kGibibyte), kGibibyte);
  const uint64_t total_bytes = kGibibyte + fill_backlog(*second);
  EXPECT_LE(total_bytes, 4 * kGibibyte);
  EXPECT_GE(total_bytes, 4 * kGibibyte - 2 * kStepBytes);
  EXPECT_FALSE(first->try_reserve(kGibibyte, kStepBytes));

  set_host_available_bytes(available_bytes_ - 4 * kGibibyte);  // Both return to their peaks.
  EXPECT_TRUE(first->check_pressure(kGibibyte).is_ok());
  EXPECT_TRUE(second->check_pressure(total_bytes - kGibibyte).is_ok());
}

TEST_F(BacklogBudgetTest, EarlierBacklogIsNoPartOfThePeak) {
  set_host_available_bytes(8 * kGibibyte);
  const auto budget = create_budget();
  const uint64_t byte_count = fill_backlog(*budget);
  set_process_usage(kGibibyte, kGibibyte + byte_count);
  set_host_available_bytes(8 * kGibibyte);
  ASSERT_TRUE(budget->check_pressure(0).is_ok());
  EXPECT_EQ(fill_backlog(*budget), byte_count);
}

TEST_F(BacklogBudgetTest, PeakOfAProcessWithoutABacklogCounts) {
  set_host_available_bytes(8 * kGibibyte);
  const auto idle = create_budget();
  set_process_usage(kGibibyte, 7 * kGibibyte);
  idle->publish_peak_margin();
  set_process_usage(kGibibyte, kGibibyte);
  const uint64_t byte_count = fill_backlog(*create_budget());
  EXPECT_LE(byte_count, kGibibyte);
  EXPECT_GE(byte_count, kGibibyte - 2 * kStepBytes);
}

// This one reads the kernel's own peak.
TEST_F(BacklogBudgetTest, EarlierBacklogHidesNoLowerPeak) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  const auto touch_memory = [](uint64_t byte_count) {
    const Buffer memory = *map_private_memory(byte_count);
    std::fill_n(memory.data(), byte_count, 1);
  };
  for (const char* name : {"status", "clear_refs"}) {
    const std::filesystem::path link = directory_.get_path() / "proc/self" / name;
    std::filesystem::remove(link);
    std::filesystem::create_symlink(std::filesystem::path("/proc/self") / name, link);
  }
  reset_peak_usage("/");
  const auto budget = create_budget();
  ASSERT_TRUE(budget->try_reserve(0, 256 * kMebibyte));
  touch_memory(256 * kMebibyte);
  ASSERT_TRUE(budget->check_pressure(0).is_ok());
  touch_memory(192 * kMebibyte);
  // The smallest backlog needs 288 MiB beside the peak.
  set_host_available_bytes((288 + 96) * kMebibyte);
  EXPECT_FALSE(budget->try_reserve(0, kStepBytes));
}

TEST_F(BacklogBudgetTest, PressureEndsTheBacklogsOfAllProcesses) {
  set_host_available_bytes(8 * kGibibyte);
  const auto first = create_budget();
  const auto second = create_budget();
  ASSERT_EQ(fill_backlog(*first, kGibibyte), kGibibyte);
  const uint64_t byte_count = fill_backlog(*second);
  set_host_available_bytes(2 * kGibibyte);
  EXPECT_TRUE(second->check_pressure(byte_count).is_ok());
  set_host_available_bytes(3 * kGibibyte / 2);
  EXPECT_FALSE(second->check_pressure(byte_count).is_ok());
  set_host_available_bytes(8 * kGibibyte);
  EXPECT_FALSE(first->check_pressure(kGibibyte).is_ok());
  EXPECT_FALSE(first->try_reserve(0, kStepBytes));
}

}  // namespace
}  // namespace epochstore::client
