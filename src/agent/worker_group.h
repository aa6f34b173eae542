#pragma once

#include <vector>

#include "agent/relay_client.h"
#include "common/mutex.h"

namespace epochstore::agent {

class BatchRouter;

// The workers of one agent whose loops run. Thread-safe. No worker is destroyed before all
// their loops have stopped.
class WorkerGroup {
 public:
  // `post` runs a callback on the loop that `runtime` and `router` belong to.
  struct Member {
    Poster post;
    Runtime* runtime = nullptr;
    BatchRouter* router = nullptr;
  };

  // Returns how many of the first workers, the senders, should send the batches of all.
  static uint32_t choose_sender_count(size_t server_count, uint32_t worker_count);

  explicit WorkerGroup(uint32_t sender_count) : sender_count_(sender_count) {}

  uint32_t get_sender_count() const { return sender_count_; }
  // Returns the member's index.
  uint32_t add_member(Member member);
  Member get_member(uint32_t index) const;
  // Returns the sums over all members. `caller` is one of them, and supplies the series that
  // describe the whole process.
  Task<Metrics::Values> collect_metrics(uint32_t caller) const;
  // Returns the index of the member that should send `batch_count` batches of member `caller`.
  uint32_t assign_batches(uint32_t caller, Time now, size_t batch_count);

 private:
  size_t get_member_count() const;

  const uint32_t sender_count_;
  mutable Mutex mutex_;
  std::vector<Member> members_ ABSL_GUARDED_BY(mutex_);
  Time period_end_time_ ABSL_GUARDED_BY(mutex_);
  size_t period_batch_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace epochstore::agent
