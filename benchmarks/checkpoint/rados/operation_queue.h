#pragma once

#include <deque>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/rados/pool.h"
#include "common/error.h"

namespace epochstore::bench {

// Per process. The byte limit equals the default write buffer of an EpochStore client.
inline constexpr size_t kMaxPendingOperationCount = 32;
inline constexpr size_t kMaxPendingBytes = size_t{128} << 20;

// Asynchronous operations, which complete before this object is destroyed.
class OperationQueue {
 public:
  OperationQueue() = default;
  OperationQueue(const OperationQueue&) = delete;
  ~OperationQueue() { std::ignore = wait_until_below(0, 0); }

  librados::AioCompletion* add_operation(size_t byte_count) {
    pending_bytes_ += byte_count;
    return pending_.emplace_back(librados::Rados::aio_create_completion(), byte_count).first;
  }

  // An absent object is not an error: it holds only fill values, or no keys.
  Status wait_until_below(size_t max_count, size_t max_bytes) {
    Status status;
    while (pending_.size() > max_count || pending_bytes_ > max_bytes) {
      const auto [completion, byte_count] = pending_.front();
      completion->wait_for_complete();
      const int result = completion->get_return_value();
      if (result < 0 && result != -ENOENT) status = check_rados_result(result, "RADOS operation");
      completion->release();
      pending_bytes_ -= byte_count;
      pending_.pop_front();
    }
    return status;
  }

  // A healthy pool acknowledges a write once all three copies are durable.
  Result<Decision> wait_for_writes() {
    constexpr uint32_t kCopyCount = 3;
    RETURN_IF_ERROR(wait_until_below(0, 0));
    return Decision{kCopyCount, get_time(), get_time()};
  }

 private:
  std::deque<std::pair<librados::AioCompletion*, size_t>> pending_;
  size_t pending_bytes_ = 0;
};

}  // namespace epochstore::bench
