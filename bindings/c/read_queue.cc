#include "read_queue.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace epochstore::c_api {
namespace {

Status make_repetition_error(const Status& failure) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the queued reads were dropped when they failed with {}: queue them again",
                    failure.to_string());
}

Status read_many(const Snapshot& snapshot, const std::vector<ArrayRead>& reads) try {
  return reads.empty() ? Status() : snapshot.read_many(reads);
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

}  // namespace

void ReadQueue::add_read(ArrayRead read) {
  const MutexLock lock(mutex_);
  const void* const destination = read.destination.data;
  ThreadState& own = threads_[std::this_thread::get_id()];
  own.reads.push_back(std::move(read));
  has_queued_since_failure_ = true;
  for (auto& [thread, state] : threads_) {
    state.dropped_destinations.erase(destination);
    // A thread that knows of the failure may also go on with other reads.
    if (state.dropped_destinations.empty() || (&state == &own && own.has_seen_failure)) {
      state.failure = {};
      state.dropped_destinations.clear();
    }
  }
}

Status ReadQueue::run_reads(const Snapshot& snapshot) {
  const ThreadId own_thread = std::this_thread::get_id();
  MutexLock lock(mutex_);
  ThreadState& own = threads_[own_thread];
  const uint64_t awaited_id_limit = own.reads.empty() ? next_run_id_ : 0;
  const uint64_t initial_failure_count = failure_count_;
  // The outcome of these runs is also that of this one.
  while (has_foreign_run() ||
         (!active_run_ids_.empty() && *active_run_ids_.begin() < awaited_id_limit)) {
    run_ended_.wait(lock.get_native_lock());
  }
  const bool has_awaited_run_failed =
      awaited_id_limit != 0 && failure_count_ != initial_failure_count;
  Status awaited_status = has_awaited_run_failed ? last_failure_ : Status();

  std::vector<ArrayRead> reads;
  std::map<ThreadId, std::set<const void*>> destinations;
  for (const auto& [thread, state] : threads_) {
    for (const ArrayRead& read : state.reads) destinations[thread].insert(read.destination.data);
    reads.insert(reads.end(), state.reads.begin(), state.reads.end());
  }
  const auto run_id = active_run_ids_.insert(next_run_id_++).first;
  for (auto& [thread, state] : threads_) {
    if (!std::exchange(state.reads, {}).empty()) state.running_thread = own_thread;
  }
  lock.unlock();
  const Status status = read_many(snapshot, reads);
  lock.lock();
  active_run_ids_.erase(run_id);
  run_ended_.notify_all();
  for (auto& [thread, state] : threads_) {
    if (state.running_thread == own_thread) state.running_thread.reset();
  }
  if (!status.is_ok()) {
    ++failure_count_;
    has_queued_since_failure_ = false;
    for (auto& [thread, dropped] : destinations) {
      ThreadState& state = threads_.at(thread);
      state.dropped_destinations.merge(dropped);
      state.has_seen_failure = false;
      state.failure = status;
    }
    last_failure_ = status;
  }
  if (!own.failure.is_ok()) {
    return std::exchange(own.has_seen_failure, true) ? make_repetition_error(own.failure)
                                                     : own.failure;
  }
  if (!awaited_status.is_ok()) return awaited_status;
  return reads.empty() && !has_queued_since_failure_ ? make_repetition_error(last_failure_)
                                                     : status;
}

bool ReadQueue::has_foreign_run() const {
  return std::ranges::any_of(threads_, [](const auto& entry) {
    return entry.second.running_thread.value_or(entry.first) != entry.first;
  });
}

Status ReadQueue::drop_unrun_reads() {
  const MutexLock lock(mutex_);
  size_t read_count = 0;
  for (auto& [thread, state] : threads_) read_count += std::exchange(state.reads, {}).size();
  if (read_count == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} queued reads were not made: call run_queued_reads before the release",
                    read_count);
}

}  // namespace epochstore::c_api
