#include "runtime/disk/io_queue.h"

#include <liburing.h>
#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>
#include <numeric>

#include "common/error.h"

namespace epochstore {
namespace {

// The ring is small because a machine may host a thousand servers within one memlock limit.
constexpr unsigned kRingEntryCount = 128;
constexpr std::array<size_t, 3> kLaneDepths = {64, 32, 16};
// A submission that takes this long has waited for the device's queue.
constexpr auto kMaxSubmitDuration = std::chrono::milliseconds(10);
constexpr auto kCongestionDuration = std::chrono::seconds(10);

int64_t run_blocking_request(const IoRequest& request) {
  const auto offset = static_cast<off_t>(request.offset);
  const auto vector_count = static_cast<int>(request.vectors.size());
  int64_t result = 0;
  switch (request.kind) {
    case IoRequest::Kind::kRead:
      result = preadv(request.file->get(), request.vectors.data(), vector_count, offset);
      break;
    case IoRequest::Kind::kWrite:
      result = pwritev(request.file->get(), request.vectors.data(), vector_count, offset);
      break;
    case IoRequest::Kind::kSync:
      result = fdatasync(request.file->get());
      break;
  }
  return result < 0 ? -errno : result;
}

}  // namespace

IoQueue::IoQueue(EventLoop& loop, bool should_try_io_uring, size_t max_file_count) : loop_(loop) {
  const size_t total_depth = std::reduce(kLaneDepths.begin(), kLaneDepths.end());
  for (size_t kind = 0; kind < lanes_.size(); ++kind) {
    lanes_[kind].depth =
        std::clamp<size_t>(kLaneDepths[kind] * max_file_count / total_depth, 1, kLaneDepths[kind]);
  }
  if (!should_try_io_uring) return;
  auto ring = std::make_unique<io_uring>();
  if (io_uring_queue_init(kRingEntryCount, ring.get(), 0) != 0) return;
  // Kernels without this feature, those before 5.6, have an incomplete io_uring.
  if ((ring->features & IORING_FEAT_RW_CUR_POS) == 0) {
    io_uring_queue_exit(ring.get());
    return;
  }
  ring_ = std::move(ring);
  loop_.set_handler(ring_->ring_fd, EPOLLIN, *this);
}

IoQueue::~IoQueue() {
  if (!ring_) return;
  loop_.remove_handler(ring_->ring_fd);
  while (ring_request_count_ != 0) {
    io_uring_submit_and_wait(ring_.get(), 1);
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0;) {
      const std::unique_ptr<IoRequest> request(
          static_cast<IoRequest*>(io_uring_cqe_get_data(entry)));
      io_uring_cqe_seen(ring_.get(), entry);
      --ring_request_count_;
    }
  }
  io_uring_queue_exit(ring_.get());
}

void IoQueue::submit_request(IoRequest request) {
  const auto kind = static_cast<size_t>(request.kind);
  if (lanes_[kind].running_count < lanes_[kind].depth) {
    start_request(std::make_unique<IoRequest>(std::move(request)));
  } else {
    lanes_[kind].waiting_requests.push_back(std::move(request));
  }
}

void IoQueue::start_request(std::unique_ptr<IoRequest> request) {
  ++lanes_[static_cast<size_t>(request->kind)].running_count;
  request->file = request->open_file();
  if (!request->file) {
    post_completion(std::move(request), -errno);
    return;
  }
  for (const Buffer& buffer : request->buffers) {
    request->vectors.push_back({buffer.data(), buffer.size()});
  }
  if (!ring_) {
    threads_.submit_job([this, request = std::move(request)]() mutable {
      const int64_t result = run_blocking_request(*request);
      request->file.reset();  // Its lock must not outlast this queue in a posted callback.
      post_completion(std::move(request), result);
    });
    return;
  }

  ++ring_request_count_;
  io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
  EPOCHSTORE_CHECK(entry != nullptr);
  const auto vector_count = static_cast<unsigned>(request->vectors.size());
  switch (request->kind) {
    case IoRequest::Kind::kRead:
      io_uring_prep_readv(entry, request->file->get(), request->vectors.data(), vector_count,
                          request->offset);
      break;
    case IoRequest::Kind::kWrite:
      io_uring_prep_writev(entry, request->file->get(), request->vectors.data(), vector_count,
                           request->offset);
      break;
    case IoRequest::Kind::kSync:
      io_uring_prep_fsync(entry, request->file->get(), IORING_FSYNC_DATASYNC);
      break;
  }
  // A full device queue blocks the submitting thread, and a stalled event loop looks like a failed
  // server. Kernel workers cost 10% of the write rate, so they submit only during congestion.
  if (std::chrono::steady_clock::now() < congestion_end_time_) {
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
  }
  io_uring_sqe_set_data(entry, request.release());
  if (!submit_timer_) submit_timer_ = loop_.start_timer({}, [this] { submit_ring_entries(); });
}

void IoQueue::post_completion(std::unique_ptr<IoRequest> request, int64_t result) {
  loop_.post(
      [this, lifetime = std::weak_ptr(lifetime_), result, request = std::move(request)]() mutable {
        if (!lifetime.expired()) finish_request(std::move(request), result);
      });
}

void IoQueue::submit_ring_entries() {
  submit_timer_.reset();
  const Time start_time = std::chrono::steady_clock::now();
  io_uring_submit(ring_.get());
  if (std::chrono::steady_clock::now() - start_time > kMaxSubmitDuration)
    congestion_end_time_ = start_time + kCongestionDuration;
  // The kernel can be short of memory for requests, and then takes only some of them.
  if (io_uring_sq_ready(ring_.get()) != 0) {
    submit_timer_ =
        loop_.start_timer(std::chrono::milliseconds(1), [this] { submit_ring_entries(); });
  }
}

void IoQueue::finish_request(std::unique_ptr<IoRequest> request, int64_t result) {
  Lane& lane = lanes_[static_cast<size_t>(request->kind)];
  --lane.running_count;
  if (!lane.waiting_requests.empty()) {
    start_request(std::make_unique<IoRequest>(std::move(lane.waiting_requests.front())));
    lane.waiting_requests.pop_front();
  }
  request->on_complete(result);
}

void IoQueue::handle_events(uint32_t /*epoll_events*/) {
  for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0;) {
    std::unique_ptr<IoRequest> request(static_cast<IoRequest*>(io_uring_cqe_get_data(entry)));
    const int result = entry->res;
    io_uring_cqe_seen(ring_.get(), entry);
    --ring_request_count_;
    finish_request(std::move(request), result);
  }
}

}  // namespace epochstore
