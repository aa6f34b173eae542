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
  ThreadState& own = threads_[std::this_thread::get_id()];
  own.reads.push_back(std::move(read));
  if (std::exchange(own.has_seen_failure, false)) own.failure = {};
  last_failure_ = {};
}

Status ReadQueue::run_reads(const Snapshot& snapshot) {
  const ThreadId own_thread = std::this_thread::get_id();
  MutexLock lock(mutex_);
  // The outcome of such a run is also that of this one.
  while (has_foreign_run()) run_ended_.wait(lock.get_native_lock());
  ThreadState& own = threads_[own_thread];
  std::vector<ArrayRead> reads;
  for (const auto& [thread, state] : threads_) {
    reads.insert(reads.end(), state.reads.begin(), state.reads.end());
  }
  for (auto& [thread, state] : threads_) {
    if (!std::exchange(state.reads, {}).empty()) state.running_thread = own_thread;
  }
  lock.unlock();
  const Status status = read_many(snapshot, reads);
  lock.lock();
  run_ended_.notify_all();
  for (auto& [thread, state] : threads_) {
    if (state.running_thread != own_thread) continue;
    state.running_thread.reset();
    if (status.is_ok()) continue;
    state.failure = status;
    state.has_seen_failure = false;
  }
  if (!status.is_ok()) last_failure_ = status;
  if (!own.failure.is_ok()) {
    return std::exchange(own.has_seen_failure, true) ? make_repetition_error(own.failure)
                                                     : own.failure;
  }
  return reads.empty() && !last_failure_.is_ok() ? make_repetition_error(last_failure_) : status;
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
