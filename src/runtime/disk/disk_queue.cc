#include "runtime/disk/disk_queue.h"

#include "common/error.h"

namespace epochstore {
namespace {

constexpr std::array<size_t, 4> kWeights = {8, 8, 2, 1};  // By IoClass.
// Of small requests at the largest depth. With the default of 8 MiB each then costs 16 KiB, and
// occupies a device about as long as a request of that size. A depth that is lower to save memory
// must not serialize them.
constexpr size_t kMaxRequestCount = 512;
// A class keeps its share for this long, so that its next request does not find a full device.
constexpr auto kActivityTimeout = std::chrono::milliseconds(250);
constexpr auto kTargetLatency = std::chrono::milliseconds(5);

}  // namespace

DiskQueue::Permit::Permit(DiskQueue& queue, size_t class_index, size_t cost)
    : queue_(&queue),
      class_index_(class_index),
      cost_(cost),
      start_time_(queue.runtime_.get_time()) {
  queue.classes_[class_index].running_cost += cost;
}

DiskQueue::Permit::Permit(Permit&& other) noexcept
    : queue_(std::exchange(other.queue_, nullptr)),
      class_index_(other.class_index_),
      cost_(other.cost_),
      start_time_(other.start_time_) {}

// Waiters start from the event loop, because a cancellation also destroys permits.
DiskQueue::Permit::~Permit() {
  if (queue_ == nullptr) return;
  ClassState& state = queue_->classes_[class_index_];
  EPOCHSTORE_CHECK(state.running_cost >= cost_);
  state.running_cost -= cost_;
  state.last_completion_time = queue_->runtime_.get_time();
  queue_->adjust_depth(cost_, state.last_completion_time - start_time_);
  if (state.waiters.empty() || queue_->start_timer_) return;
  queue_->start_timer_ =
      queue_->runtime_.start_timer({}, [queue = queue_] { queue->start_waiters(); });
}

Task<Result<Buffer>> DiskQueue::read_file(IoClass io_class, std::string name, uint64_t offset,
                                          size_t size) {
  const Permit permit = co_await acquire_permit(io_class, size);
  co_return co_await disk_.read_file(name, offset, size);
}

Task<Status> DiskQueue::write_file(IoClass io_class, std::string name, uint64_t offset,
                                   BufferList data) {
  const Permit permit = co_await acquire_permit(io_class, get_total_size(data));
  co_return co_await disk_.write_file(name, offset, std::move(data));
}

Completion<DiskQueue::Permit> DiskQueue::acquire_permit(IoClass io_class, size_t byte_count) {
  const auto class_index = static_cast<size_t>(io_class);
  const size_t cost = std::max(byte_count, max_depth_bytes_ / kMaxRequestCount);
  Completion<Permit> completion;
  if (classes_[class_index].waiters.empty() && can_start(class_index, cost)) {
    completion.make_callback()(Permit(*this, class_index, cost));
  } else {
    classes_[class_index].waiters.push_back({cost, completion.make_callback()});
  }
  return completion;
}

bool DiskQueue::can_start(size_t class_index, size_t cost) const {
  const size_t running_cost = classes_[class_index].running_cost;
  if (running_cost == 0) return true;
  const Time cutoff = runtime_.get_time() - kActivityTimeout;
  size_t active_weight = 0;
  for (size_t index = 0; index < classes_.size(); ++index) {
    if (classes_[index].running_cost != 0 || classes_[index].last_completion_time > cutoff) {
      active_weight += kWeights[index];
    }
  }
  // Half of `cost` rounds the share to the nearest count of requests.
  return (running_cost + cost / 2) * active_weight <= depth_bytes_ * kWeights[class_index];
}

void DiskQueue::adjust_depth(size_t cost, Duration latency) {
  const size_t step_bytes = std::min(cost, depth_bytes_) / 4;
  depth_bytes_ = std::clamp(
      latency > kTargetLatency ? depth_bytes_ - 2 * step_bytes : depth_bytes_ + step_bytes,
      max_depth_bytes_ / kMaxDepthRatio, max_depth_bytes_);
}

void DiskQueue::start_waiters() {
  start_timer_.reset();
  for (size_t index = 0; index < classes_.size(); ++index) {
    std::deque<Waiter>& waiters = classes_[index].waiters;
    while (!waiters.empty() && can_start(index, waiters.front().cost)) {
      Waiter waiter = std::move(waiters.front());
      waiters.pop_front();
      waiter.on_permit(Permit(*this, index, waiter.cost));
    }
  }
}

}  // namespace epochstore
