#pragma once

#include <sys/uio.h>

#include <array>
#include <deque>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

struct io_uring;

namespace epochstore {

using SharedFile = std::shared_ptr<ScopedDescriptor>;

struct IoRequest {
  enum class Kind : uint8_t { kRead, kWrite, kSync };

  Kind kind = Kind::kRead;
  // Runs when the request starts, so that a backlog holds no descriptors. Returns null and sets
  // errno on failure.
  absl::AnyInvocable<SharedFile()> open_file;
  uint64_t offset = 0;
  BufferList buffers;
  Callback<int64_t> on_complete;  // Receives the byte count, or the negated errno.
  SharedFile file;                // The result of `open_file`.
  std::vector<iovec> vectors;     // Of `buffers`.
};

// Runs file requests through io_uring, or on threads where io_uring is blocked. Each kind has its
// own depth limit, so reads do not wait behind a backlog of writes. Destruction waits for the
// requests in flight and drops all callbacks.
class IoQueue final : EventHandler {
 public:
  // Each running request holds a file, and about `max_file_count` of them run at most.
  IoQueue(EventLoop& loop, bool should_try_io_uring, size_t max_file_count);
  ~IoQueue() override;

  void submit_request(IoRequest request);
  bool is_using_io_uring() const { return ring_ != nullptr; }

 private:
  struct Lane {
    size_t depth = 0;
    size_t running_count = 0;
    std::deque<IoRequest> waiting_requests;
  };

  void start_request(std::unique_ptr<IoRequest> request);
  void post_completion(std::unique_ptr<IoRequest> request, int64_t result);  // Thread-safe.
  void submit_ring_entries();
  void finish_request(std::unique_ptr<IoRequest> request, int64_t result);
  void handle_events(uint32_t epoll_events) override;

  EventLoop& loop_;
  std::unique_ptr<io_uring> ring_;
  size_t ring_request_count_ = 0;
  std::array<Lane, 3> lanes_;  // By kind.
  Time congestion_end_time_;
  std::unique_ptr<Timer> submit_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Expires for posted completions.
  ThreadPool threads_{16};
};

}  // namespace epochstore
