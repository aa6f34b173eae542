#include "client/host/backlog_budget.h"

#include <algorithm>
#include <optional>

#include "client/host/budget_table.h"
#include "client/host/memory_probe.h"
#include "common/error.h"
#include "common/mutex.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// The rate at which one process can fault in huge pages.
constexpr double kMaxGrowthBytesPerSecond = 20e9;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 100ms;
// Covers a process's growth while the library thread waits for a CPU.
constexpr uint64_t kMinAvailableBytesPerProcess = uint64_t{128} << 20;
// Spares small programs the tables.
constexpr uint64_t kMinPublishedMarginBytes = uint64_t{16} << 20;

// With B bytes in all backlogs, A available, and the processes P below their peaks, the backlogs
// have half of the limit minus the peak usage when B = (A + B - P) / 2, that is, when B + P = A.
class HostBacklogBudget final : public BacklogBudget {
 public:
  HostBacklogBudget(JobEnvironment job, std::filesystem::path root)
      : job_(std::move(job)), root_(std::move(root)) {}

  bool try_reserve(size_t byte_count, size_t added_bytes) override {
    const MutexLock lock(mutex_);
    if (!probe_) probe_.emplace(root_, job_.has_scheduler);
    if (!join_tables() || has_seen_pressure()) return false;
    if (byte_count == 0) peak_margins_->set_used_bytes(measure_peak_margin());
    backlogs_->reclaim_slots_periodically();
    peak_margins_->reclaim_slots_periodically();
    // The slot is set first, so that of two concurrent calls at least one sees the other.
    set_backlog_bytes(byte_count + added_bytes);
    const uint64_t available_bytes = probe_->read_available_bytes();
    const BudgetTable::Usage usage = get_host_usage(*backlogs_);
    // Each process may have yet to fault in what it reserved last.
    const uint64_t unused_bytes = usage.process_count * added_bytes;
    const uint64_t threshold_bytes = compute_threshold_bytes(usage);
    if (2 * threshold_bytes + get_host_usage(*peak_margins_).byte_count + unused_bytes >
        available_bytes) {
      set_backlog_bytes(byte_count);
      return false;
    }
    max_threshold_bytes_ = threshold_bytes;
    max_backlog_bytes_ = std::max<uint64_t>(max_backlog_bytes_, byte_count + added_bytes);
    return true;
  }

  Result<Duration> check_pressure(size_t byte_count) override {
    const MutexLock lock(mutex_);
    set_backlog_bytes(byte_count);
    if (byte_count == 0) {
      remove_backlog_from_peak();
      return kMaxPollInterval;
    }
    const uint64_t available_bytes = probe_->read_available_bytes();
    const BudgetTable::Usage usage = get_host_usage(*backlogs_);
    const uint64_t threshold_bytes = compute_threshold_bytes(usage);
    if (available_bytes < std::min(threshold_bytes, max_threshold_bytes_)) backlogs_->record_wait();
    if (has_seen_pressure()) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the job's available memory on this host fell to {} bytes while its write "
                        "backlogs held {}",
                        available_bytes, usage.byte_count);
    }
    const std::chrono::duration<double> safe_time(
        static_cast<double>(subtract_saturating(available_bytes, threshold_bytes)) /
        kMaxGrowthBytesPerSecond / std::max(usage.process_count, job_.local_rank_count));
    return std::clamp(std::chrono::duration_cast<Duration>(safe_time), kMinPollInterval,
                      kMaxPollInterval);
  }

  void publish_peak_margin() override {
    const MutexLock lock(mutex_);
    if (max_backlog_bytes_ != 0) return;
    const uint64_t margin_bytes = measure_peak_margin();
    if ((peak_margins_ || margin_bytes >= kMinPublishedMarginBytes) && join_tables()) {
      peak_margins_->set_used_bytes(margin_bytes);
    }
  }

 private:
  // The backlogs are freed below this much available memory.
  static uint64_t compute_threshold_bytes(const BudgetTable::Usage& usage) {
    return std::max(usage.byte_count / 2, usage.process_count * kMinAvailableBytesPerProcess);
  }

  // Returns whether this process has the tables. It tries only once.
  bool join_tables() {
    if (std::exchange(has_tried_to_join_, true)) return backlogs_ != nullptr;
    auto backlogs = BudgetTable::join_job_table(job_.job_key + "-backlogs");
    auto peak_margins = BudgetTable::join_job_table(job_.job_key + "-peaks");
    if (!backlogs.is_ok() || !peak_margins.is_ok()) return false;
    backlogs_ = *std::move(backlogs);
    peak_margins_ = *std::move(peak_margins);
    backlogs_->deactivate_slot();
    backlogs_->add_rank(job_.local_rank);
    initial_wait_count_ = backlogs_->get_wait_count();
    return true;
  }

  // Once one process has found too little memory, all of them stop using backlogs.
  bool has_seen_pressure() const { return backlogs_->get_wait_count() != initial_wait_count_; }

  uint64_t measure_peak_margin() {
    const auto [resident_bytes, peak_bytes] = read_process_usage(root_);
    peak_bytes_ = std::max(
        {peak_bytes_, resident_bytes, peak_bytes > peak_after_backlog_bytes_ ? peak_bytes : 0});
    return peak_bytes_ - resident_bytes;
  }

  // The kernel's peak includes the backlog that has just been freed, and would hide lower ones.
  void remove_backlog_from_peak() {
    const uint64_t backlog_bytes = std::exchange(max_backlog_bytes_, 0);
    if (backlog_bytes == 0) return;
    const uint64_t peak_bytes = read_process_usage(root_).peak_bytes;
    if (peak_bytes <= peak_bytes_) return;
    if (peak_bytes > peak_after_backlog_bytes_) {
      peak_bytes_ = std::max(peak_bytes_, subtract_saturating(peak_bytes, backlog_bytes));
    }
    reset_peak_usage(root_);
    peak_after_backlog_bytes_ = read_process_usage(root_).peak_bytes;
  }

  void set_backlog_bytes(size_t byte_count) {
    if (byte_count == 0) return backlogs_->deactivate_slot();
    backlogs_->set_used_bytes(byte_count);
  }

  // Ranks that cannot reach the table count as equal to those that have.
  BudgetTable::Usage get_host_usage(const BudgetTable& table) const {
    const BudgetTable::Usage usage = table.get_usage();
    const uint32_t rank_count = backlogs_->get_rank_count();
    if (!table.may_be_isolated() || rank_count >= job_.local_rank_count) return usage;
    return {usage.byte_count / rank_count * job_.local_rank_count,
            usage.process_count * job_.local_rank_count / rank_count};
  }

  const JobEnvironment job_;
  const std::filesystem::path root_;
  Mutex mutex_;                       // Guards all fields below.
  std::optional<MemoryProbe> probe_;  // The first try_reserve() creates it.
  bool has_tried_to_join_ = false;
  std::unique_ptr<BudgetTable> backlogs_;
  std::unique_ptr<BudgetTable> peak_margins_;  // How far each process is below its peak.
  uint64_t initial_wait_count_ = 0;
  // As of the last reservation. The table also shows those that are about to be refused.
  uint64_t max_threshold_bytes_ = 0;
  uint64_t max_backlog_bytes_ = 0;         // Since the backlog was last empty.
  uint64_t peak_bytes_ = 0;                // Without backlogs.
  uint64_t peak_after_backlog_bytes_ = 0;  // The kernel's. It stays high if the reset has failed.
};

}  // namespace

std::unique_ptr<BacklogBudget> create_backlog_budget(JobEnvironment job,
                                                     std::filesystem::path root) {
  return std::make_unique<HostBacklogBudget>(std::move(job), std::move(root));
}

}  // namespace epochstore::client
