#include "read_queue.h"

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
  const MutexLock run_lock(run_mutex_);
  const std::thread::id own_thread = std::this_thread::get_id();
  std::vector<ArrayRead> reads;
  std::map<std::thread::id, size_t> read_counts;
  MutexLock lock(mutex_);
  for (auto& [thread, queued] : queued_reads_) {
    if (queued.has_seen_failure && thread != own_thread) continue;
    reads.insert(reads.end(), queued.reads.begin(), queued.reads.end());
    read_counts[thread] = queued.reads.size();
    queued.unattempted_count = 0;
    queued.has_seen_failure = thread == own_thread;  // Also if read_many() throws.
  }
  lock.unlock();
  if (!reads.empty()) RETURN_IF_ERROR(snapshot.read_many(reads));
  lock.lock();
  // Other threads may have appended reads meanwhile.
  for (const auto& [thread, read_count] : read_counts) {
    std::vector<ArrayRead>& queued = queued_reads_.at(thread).reads;
    queued.erase(queued.begin(), queued.begin() + static_cast<ptrdiff_t>(read_count));
    if (queued.empty()) queued_reads_.erase(thread);
  }
  return {};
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
