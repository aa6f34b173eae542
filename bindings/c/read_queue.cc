#include "read_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace epochstore::c_api {

void ReadQueue::add_read(ArrayRead read) {
  const MutexLock lock(mutex_);
  ThreadReads& own = queued_reads_[std::this_thread::get_id()];
  if (own.has_seen_failure) own = {};
  own.reads.push_back(std::move(read));
  ++own.unattempted_count;
}

Status ReadQueue::run_reads(const Snapshot& snapshot) {
  const std::thread::id own_thread = std::this_thread::get_id();
  std::vector<ArrayRead> reads;
  std::map<std::thread::id, size_t> read_counts;
  bool has_succeeded = false;
  const absl::Cleanup cleanup = [&] { end_run(read_counts, has_succeeded); };
  MutexLock lock(mutex_);
  // Only its outcome tells whether the reads that such a run has taken remain.
  while (has_foreign_run()) run_ended_.wait(lock.get_native_lock());
  for (auto& [thread, queued] : queued_reads_) {
    if (queued.running_thread || (queued.has_seen_failure && thread != own_thread)) continue;
    reads.insert(reads.end(), queued.reads.begin(), queued.reads.end());
    read_counts[thread] = queued.reads.size();
    queued.unattempted_count = 0;
    queued.running_thread = own_thread;
  }
  lock.unlock();
  const Status status = reads.empty() ? Status() : snapshot.read_many(reads);
  has_succeeded = status.is_ok();
  return status;
}

bool ReadQueue::has_foreign_run() const {
  return std::ranges::any_of(queued_reads_, [](const auto& entry) {
    return entry.second.running_thread.value_or(entry.first) != entry.first;
  });
}

void ReadQueue::end_run(const std::map<std::thread::id, size_t>& read_counts, bool has_succeeded) {
  const MutexLock lock(mutex_);
  for (const auto& [thread, read_count] : read_counts) {
    ThreadReads& queued = queued_reads_.at(thread);
    queued.running_thread.reset();
    queued.has_seen_failure = !has_succeeded && thread == std::this_thread::get_id();
    if (!has_succeeded) continue;
    // The thread may have appended reads meanwhile.
    queued.reads.erase(queued.reads.begin(),
                       queued.reads.begin() + static_cast<ptrdiff_t>(read_count));
    if (queued.reads.empty()) queued_reads_.erase(thread);
  }
  run_ended_.notify_all();
}

Status ReadQueue::check_all_attempted() {
  const MutexLock lock(mutex_);
  size_t read_count = 0;
  for (auto& [thread, queued] : queued_reads_) {
    read_count += std::exchange(queued.unattempted_count, 0);
  }
  if (read_count == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} queued reads were not made: call run_queued_reads before the release",
                    read_count);
}

}  // namespace epochstore::c_api
