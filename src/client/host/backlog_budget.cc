#include "client/host/backlog_budget.h"

#include <algorithm>
#include <optional>

#include "client/host/budget_table.h"
#include "client/host/memory_probe.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// The rate at which one process can fault in huge pages.
constexpr double kMaxGrowthBytesPerSecond = 20e9;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 100ms;
// Covers a process's growth while the library thread waits for a CPU.
constexpr uint64_t kMinAvailableBytesPerProcess = uint64_t{128} << 20;

// With B bytes in all backlogs, A available, and the processes P below their peaks, the backlogs
// have half of the limit minus the peak usage when B = (A + B - P) / 2, that is, when B + P = A.
class HostBacklogBudget final : public BacklogBudget {
 public:
  HostBacklogBudget(JobEnvironment job, std::filesystem::path root)
      : job_(std::move(job)), root_(std::move(root)) {}

  bool try_reserve(size_t byte_count, size_t added_bytes) override {
    if (!probe_) join_tables();
    if (!backlogs_ || !peak_margins_ || has_seen_pressure()) return false;
    if (byte_count == 0) update_peak_margin();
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
    return true;
  }

  Result<Duration> check_pressure(size_t byte_count) override {
    set_backlog_bytes(byte_count);
    if (byte_count == 0) {
      peak_with_backlog_bytes_ = probe_->read_process_usage().peak_bytes;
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

 private:
  // The backlogs are freed below this much available memory.
  static uint64_t compute_threshold_bytes(const BudgetTable::Usage& usage) {
    return std::max(usage.byte_count / 2, usage.process_count * kMinAvailableBytesPerProcess);
  }

  void join_tables() {
    probe_.emplace(root_, job_.has_scheduler);
    auto backlogs = BudgetTable::join_job_table(job_.job_key + "-backlogs");
    auto peak_margins = BudgetTable::join_job_table(job_.job_key + "-peaks");
    if (!backlogs.is_ok() || !peak_margins.is_ok()) return;
    backlogs_ = *std::move(backlogs);
    peak_margins_ = *std::move(peak_margins);
    backlogs_->add_rank(job_.local_rank);
    initial_wait_count_ = backlogs_->get_wait_count();
  }

  // Once one process has found too little memory, all of them stop using backlogs.
  bool has_seen_pressure() const { return backlogs_->get_wait_count() != initial_wait_count_; }

  // The kernel's peak includes earlier backlogs, so it counts only if it has risen since the last.
  void update_peak_margin() {
    const auto [resident_bytes, peak_bytes] = probe_->read_process_usage();
    peak_bytes_ =
        std::max(peak_bytes > peak_with_backlog_bytes_ ? peak_bytes : peak_bytes_, resident_bytes);
    peak_margins_->set_used_bytes(peak_bytes_ - resident_bytes);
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
  std::optional<MemoryProbe> probe_;  // The first try_reserve() creates it, and joins the tables.
  std::unique_ptr<BudgetTable> backlogs_;
  std::unique_ptr<BudgetTable> peak_margins_;  // How far each process is below its peak.
  uint64_t initial_wait_count_ = 0;
  // As of the last reservation. The table also shows those that are about to be refused.
  uint64_t max_threshold_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
  uint64_t peak_with_backlog_bytes_ = 0;
};

}  // namespace

std::unique_ptr<BacklogBudget> create_backlog_budget(JobEnvironment job,
                                                     std::filesystem::path root) {
  return std::make_unique<HostBacklogBudget>(std::move(job), std::move(root));
}

}  // namespace epochstore::client
