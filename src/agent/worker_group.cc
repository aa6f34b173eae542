#include "agent/worker_group.h"

namespace epochstore::agent {
namespace {

// A batch costs its sender about 3 µs, so this is half of a core.
constexpr size_t kMaxBatchCountPerPeriod = 16'000;
constexpr Duration kAdmissionPeriod = std::chrono::milliseconds(100);
// One thread at a time serves each end of a connection, so a small cluster needs several per
// server.
constexpr size_t kMinConnectionCount = 32;

}  // namespace

uint32_t WorkerGroup::choose_sender_count(size_t server_count, uint32_t worker_count) {
  return static_cast<uint32_t>(
      std::clamp<size_t>(kMinConnectionCount / std::max<size_t>(server_count, 1), 1, worker_count));
}

uint32_t WorkerGroup::add_member(Member member) {
  const MutexLock lock(mutex_);
  members_.push_back(std::move(member));
  return static_cast<uint32_t>(members_.size() - 1);
}

WorkerGroup::Member WorkerGroup::get_member(uint32_t index) const {
  const MutexLock lock(mutex_);
  return members_.at(index);
}

size_t WorkerGroup::get_member_count() const {
  const MutexLock lock(mutex_);
  return members_.size();
}

Task<Metrics::Values> WorkerGroup::collect_metrics(uint32_t caller) const {
  const Member own = get_member(caller);
  Metrics::Values sums = own.runtime->get_metrics().get_values();
  for (uint32_t index = 0; index < get_member_count(); ++index) {
    if (index == caller) continue;
    const Member other = get_member(index);
    Completion<Metrics::Values> values;
    other.post(
        [runtime = other.runtime, post = own.post, on_values = values.make_callback()]() mutable {
          post([result = runtime->get_metrics().get_values(),
                on_values = std::move(on_values)]() mutable { on_values(std::move(result)); });
        });
    for (const auto& [name, value] : co_await values) {
      if (!name.starts_with("process_") && !name.starts_with("longest_")) sums[name] += value;
    }
  }
  co_return sums;
}

uint32_t WorkerGroup::assign_batches(uint32_t caller, Time now, size_t batch_count) {
  const MutexLock lock(mutex_);
  if (now >= period_end_time_) {
    period_end_time_ = now + kAdmissionPeriod;
    period_batch_count_ = 0;
  }
  period_batch_count_ += batch_count;
  const bool are_senders_busy = period_batch_count_ > sender_count_ * kMaxBatchCountPerPeriod;
  return are_senders_busy ? caller : caller % sender_count_;
}

}  // namespace epochstore::agent
