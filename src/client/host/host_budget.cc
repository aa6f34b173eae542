#include "client/host/host_budget.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <utility>

#include "common/error.h"
#include "common/mutex.h"

namespace epochstore::client {
namespace {

// Of the budget, one such part covers the processes' reserves, and one the fragmentation of reused
// pages. A process may always use its reserve, so that a paused one cannot starve it.
constexpr size_t kPartCount = 32;

struct ProcessBudgets {
  const pid_t pid = ::getpid();
  Mutex mutex;  // Acquired before that of a HostBudget.
  std::set<HostBudget*> members
      ABSL_GUARDED_BY(mutex);  // If there are any, at least one holds a share.
  std::set<HostBudget*> writers ABSL_GUARDED_BY(mutex);
  // Holds a share although its client has not written.
  HostBudget* placeholder ABSL_GUARDED_BY(mutex) = nullptr;
};

// A forked child gets new state, since its copy of the mutex may be locked.
ProcessBudgets& get_process_budgets() {
  static std::atomic<ProcessBudgets*> current = nullptr;
  ProcessBudgets* budgets = current;
  if (budgets != nullptr && budgets->pid == ::getpid()) return *budgets;
  auto created = std::make_unique<ProcessBudgets>();
  return current.compare_exchange_strong(budgets, created.get()) ? *created.release() : *budgets;
}

}  // namespace

Result<std::unique_ptr<HostBudget>> HostBudget::create(Runtime& runtime, size_t budget_bytes,
                                                       const JobEnvironment& job) {
  auto table = BudgetTable::join_job_table(job.job_key);
  RETURN_IF_ERROR(table);
  auto budget = std::make_unique<HostBudget>(runtime, budget_bytes, job, *std::move(table));
  ProcessBudgets& budgets = get_process_budgets();
  const MutexLock lock(budgets.mutex);
  budgets.members.insert(budget.get());
  if (budgets.placeholder == nullptr && budgets.writers.empty()) budgets.placeholder = budget.get();
  budget->set_active(budgets.placeholder == budget.get());
  return budget;
}

HostBudget::HostBudget(Runtime& runtime, size_t budget_bytes, const JobEnvironment& job,
                       std::unique_ptr<BudgetTable> table)
    : runtime_(runtime),
      budget_bytes_(budget_bytes),
      isolated_rank_count_(table->may_be_isolated() ? job.local_rank_count : 0),
      local_rank_(job.local_rank),
      table_(std::move(table)) {
  table_->add_rank(local_rank_);
}

HostBudget::~HostBudget() {
  ProcessBudgets& budgets = get_process_budgets();
  const MutexLock lock(budgets.mutex);
  budgets.writers.erase(this);
  budgets.members.erase(this);
  if (budgets.placeholder == this) budgets.placeholder = nullptr;
  if (budgets.placeholder != nullptr || !budgets.writers.empty() || budgets.members.empty()) return;
  budgets.placeholder = *budgets.members.begin();
  budgets.placeholder->set_active(true);
}

void HostBudget::claim_share() {
  ProcessBudgets& budgets = get_process_budgets();
  const MutexLock lock(budgets.mutex);
  if (!budgets.writers.insert(this).second) return;
  HostBudget* const placeholder = std::exchange(budgets.placeholder, nullptr);
  if (placeholder != nullptr && placeholder != this) placeholder->set_active(false);
  set_active(true);
}

void HostBudget::set_active(bool is_active) {
  const MutexLock lock(mutex_);
  is_active_ = is_active;
  update_slot();
}

void HostBudget::update_slot() {
  if (is_active_) {
    table_->set_used_bytes(reported_bytes_);
  } else {
    table_->deactivate_slot();
  }
}

size_t HostBudget::compute_table_bytes() const {
  const uint32_t rank_count = table_->get_rank_count();
  return rank_count < isolated_rank_count_ ? budget_bytes_ / isolated_rank_count_ * rank_count
                                           : budget_bytes_;
}

bool HostBudget::check_full(size_t used_bytes, size_t free_bytes, size_t record_bytes) {
  const MutexLock lock(mutex_);
  reported_bytes_ = used_bytes + free_bytes;
  is_active_ |= reported_bytes_ + record_bytes != 0;
  update_slot();
  const auto [host_bytes, process_count] = table_->get_usage();
  const size_t table_bytes = compute_table_bytes();
  const size_t part_bytes = table_bytes / kPartCount;
  // Every process has room for the largest record, which it may be adding right now.
  const size_t max_record_bytes = update_reserved_bytes(record_bytes, process_count);
  const size_t margin_bytes =
      (free_bytes > record_bytes ? 1 : 2) * part_bytes + process_count * max_record_bytes;
  return host_bytes + margin_bytes >= table_bytes &&
         (!is_within_reserve(reported_bytes_, record_bytes, process_count) ||
          are_reserves_occupied(max_record_bytes, process_count));
}

bool HostBudget::has_reserve_space(size_t used_bytes, size_t record_bytes) {
  const MutexLock lock(mutex_);
  return is_within_reserve(used_bytes, record_bytes, table_->get_usage().process_count);
}

bool HostBudget::is_within_reserve(size_t used_bytes, size_t record_bytes, uint32_t process_count) {
  return used_bytes < compute_table_bytes() / kPartCount / process_count ||
         used_bytes + record_bytes <= update_reserved_bytes(record_bytes, process_count);
}

bool HostBudget::is_overcommitted() {
  const MutexLock lock(mutex_);
  const uint32_t process_count = table_->get_usage().process_count;
  return are_reserves_occupied(update_reserved_bytes(0, process_count), process_count);
}

// A record above the share was written while there were fewer processes, and is refused now.
size_t HostBudget::update_reserved_bytes(size_t record_bytes, uint32_t process_count) {
  return std::min(table_->update_max_record_bytes(record_bytes),
                  compute_table_bytes() / process_count);
}

bool HostBudget::are_reserves_occupied(size_t reserved_bytes, uint32_t process_count) const {
  return table_->sum_draining_bytes(reserved_bytes) + process_count * reserved_bytes >
         compute_table_bytes();
}

void HostBudget::record_heartbeat() { table_->record_heartbeat(); }

Status HostBudget::validate_record_size(size_t record_bytes) const {
  if (record_bytes <= get_share_bytes()) return {};
  {
    const MutexLock lock(mutex_);
    table_->reclaim_slots();
  }
  const size_t share_bytes = get_share_bytes();
  if (record_bytes <= share_bytes) return {};
  const size_t process_count = budget_bytes_ / std::max<size_t>(share_bytes, 1);
  return make_error(ErrorCode::kLimitExceeded,
                    "EPOCHSTORE_HOST_BUFFER_BYTES is {}, but a record of {} bytes in each of the "
                    "host's {} processes requires {}; raise it, or use smaller chunks or values",
                    budget_bytes_, record_bytes, process_count, process_count * record_bytes);
}

size_t HostBudget::get_share_bytes() const {
  const MutexLock lock(mutex_);
  return compute_table_bytes() / table_->get_usage().process_count;
}

bool HostBudget::poll_waiters() {
  const uint64_t wait_count = table_->get_wait_count();
  return std::exchange(last_wait_count_, wait_count) != wait_count;
}

void HostBudget::handle_wait() {
  // Threads share the file lock with which a slot is reclaimed.
  const MutexLock lock(mutex_);
  table_->record_wait();
  table_->reclaim_slots_periodically();
  const uint32_t rank_count = table_->get_rank_count();
  if (rank_count >= isolated_rank_count_ || !table_->claim_warning()) return;
  runtime_.log(
      LogLevel::kWarning,
      "EPOCHSTORE_HOST_BUFFER_BYTES is divided into {} bytes per rank: only {} of the host's "
      "{} ranks share {} or an agent with this process",
      budget_bytes_ / isolated_rank_count_, rank_count, isolated_rank_count_,
      BudgetTable::kDirectory);
}

Status HostBudget::move_to_table(ScopedDescriptor descriptor) {
  if (table_->is_same_table(descriptor.get())) return {};
  auto table = BudgetTable::join_descriptor(std::move(descriptor));
  RETURN_IF_ERROR(table);
  const MutexLock lock(mutex_);
  (*table)->add_rank(local_rank_);
  table_ = *std::move(table);
  update_slot();
  return {};
}

}  // namespace epochstore::client
