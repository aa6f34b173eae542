#include "runtime/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr size_t kMaxEventCount = 1024;
constexpr Duration kMinBulkSlice = std::chrono::milliseconds(2);
constexpr Duration kMaxBulkSlice = std::chrono::milliseconds(50);
constexpr Duration kSubscriptionRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kStepWindow = std::chrono::minutes(1);
constexpr Duration kCpuSampleInterval = std::chrono::milliseconds(1);  // Each is a system call.
constexpr uint64_t kWakeTag = ~uint64_t{0};

}  // namespace

class EventLoop::LoopTimer final : public Timer {
 public:
  LoopTimer(TimerQueue& queue, Time due_time, Callback<> callback)
      : queue_(&queue), position_(queue.emplace(due_time, this)), callback_(std::move(callback)) {}
  ~LoopTimer() override {
    if (queue_ != nullptr) queue_->erase(position_);
  }

  Callback<> dequeue() {
    std::exchange(queue_, nullptr)->erase(position_);
    return std::move(callback_);
  }

 private:
  TimerQueue* queue_;
  TimerQueue::iterator position_;
  Callback<> callback_;
};

Result<std::unique_ptr<EventLoop>> EventLoop::create() {
  std::unique_ptr<EventLoop> loop(new EventLoop());
  loop->epoll_ = ScopedDescriptor(epoll_create1(EPOLL_CLOEXEC));
  loop->wake_event_ = ScopedDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kWakeTag}};
  if (!loop->epoll_.is_open() || !loop->wake_event_.is_open() ||
      epoll_ctl(loop->epoll_.get(), EPOLL_CTL_ADD, loop->wake_event_.get(), &event) != 0) {
    return make_system_error(errno, "create the event loop");
  }
  return loop;
}

void EventLoop::drop_callbacks() {
  while (!take_posted_callbacks().empty()) continue;
  while (!timers_.empty()) timers_.begin()->second->dequeue();
}

void EventLoop::run() {
  while (!is_stopping_.exchange(false)) {
    handle_ready_events();
    run_due_timers();
    record_step();
  }
}

void EventLoop::record_step() {
  const Time now = std::chrono::steady_clock::now();
  if (now - cpu_sample_time_ < kCpuSampleInterval) return;
  cpu_sample_time_ = now;
  timespec sample{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &sample);
  const Duration cpu_time = std::chrono::seconds(sample.tv_sec) + Duration(sample.tv_nsec);
  const Duration elapsed = now - poll_time_;
  const Duration cpu = std::min(elapsed, cpu_time - std::exchange(sampled_cpu_time_, cpu_time));
  if (now >= step_window_end_time_) {
    step_window_end_time_ = now + kStepWindow;
    longest_steps_ = {StepTime(), longest_steps_[0]};
  }
  StepTime& longest = longest_steps_[0];
  longest = {std::max(longest.elapsed, elapsed), std::max(longest.cpu, cpu)};
}

EventLoop::StepTime EventLoop::get_longest_step() const {
  const auto& [current, previous] = longest_steps_;
  return {std::max(current.elapsed, previous.elapsed), std::max(current.cpu, previous.cpu)};
}

void EventLoop::stop() {
  is_stopping_ = true;
  wake();
}

void EventLoop::post(Callback<> callback) {
  const MutexLock lock(posted_mutex_);
  if (posted_callbacks_.empty()) wake();
  posted_callbacks_.push_back(std::move(callback));
}

void EventLoop::wake() const { eventfd_write(wake_event_.get(), 1); }

std::unique_ptr<Timer> EventLoop::start_timer(Duration delay, Callback<> callback) {
  if (delay <= Duration::zero() && is_handling_events_) {
    return std::make_unique<LoopTimer>(timers_, poll_time_ - Duration(1), std::move(callback));
  }
  const Time now = std::chrono::steady_clock::now();
  const Duration clamped_delay = std::clamp(delay, Duration::zero(), Time::max() - now);
  return std::make_unique<LoopTimer>(timers_, now + clamped_delay, std::move(callback));
}

void EventLoop::set_handler(int descriptor, uint32_t epoll_events, EventHandler& handler) {
  const auto index = static_cast<size_t>(descriptor);
  if (index >= subscriptions_.size()) subscriptions_.resize(index + 1);
  Subscription& subscription = subscriptions_[index];
  const bool is_new = subscription.handler == nullptr || subscription.retry_timer != nullptr;
  subscription.handler = &handler;
  subscription.retry_timer.reset();
  epoll_event event{.events = epoll_events,
                    .data = {.u64 = uint64_t{subscription.generation} << 32 | index}};
  if (epoll_ctl(epoll_.get(), is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, &event) == 0)
    return;
  EPOCHSTORE_CHECK(is_new && (errno == ENOSPC || errno == ENOMEM));
  subscription.retry_timer =
      start_timer(kSubscriptionRetryDelay, [this, descriptor, epoll_events, &handler] {
        set_handler(descriptor, epoll_events, handler);
      });
}

void EventLoop::remove_handler(int descriptor) {
  Subscription& subscription = subscriptions_[static_cast<size_t>(descriptor)];
  bulk_subscription_count_ -= subscription.was_bulk;
  subscription = {nullptr, subscription.generation + 1};
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void EventLoop::handle_ready_events() {
  int timeout_ms = -1;
  if (!timers_.empty()) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(
        timers_.begin()->first - std::chrono::steady_clock::now());
    timeout_ms = static_cast<int>(std::clamp<int64_t>(remaining.count(), 0, 60'000));
  }
  // The kernel reports ready descriptors in turns, so a poll that the bulk ones fill would delay
  // the others by whole iterations.
  const size_t capacity = kMaxEventCount + bulk_subscription_count_;
  if (events_.size() < capacity) events_.resize(capacity);
  const std::span events(events_.data(), capacity);
  const auto poll = [&](int wait_ms) {
    return epoll_wait(epoll_.get(), events.data(), static_cast<int>(capacity), wait_ms);
  };
  int count = poll(timeout_ms);
  // SIGCONT interrupts the wait, and the input that arrived during the pause goes before timers.
  if (count < 0) count = poll(0);
  poll_time_ = std::chrono::steady_clock::now();

  is_handling_events_ = true;
  bool is_woken = false;
  size_t bulk_count = 0;
  for (const epoll_event event : events.first(std::max(count, 0))) {
    if (event.data.u64 == kWakeTag) {
      is_woken = true;
    } else if (EventHandler* const handler = find_handler(event); handler && handler->is_bulk()) {
      events[bulk_count++] = event;
      Subscription& subscription = subscriptions_[static_cast<uint32_t>(event.data.u64)];
      bulk_subscription_count_ += !std::exchange(subscription.was_bulk, true);
    } else if (handler != nullptr) {
      handler->handle_events(event.events);
    }
  }
  handle_bulk_events(events.first(bulk_count));
  if (is_woken) run_posted_callbacks();
  is_handling_events_ = false;
}

EventHandler* EventLoop::find_handler(const epoll_event& event) const {
  const Subscription& subscription = subscriptions_[static_cast<uint32_t>(event.data.u64)];
  return subscription.generation == event.data.u64 >> 32 ? subscription.handler : nullptr;
}

// The events that are left over are reported again by the next poll. The slice is as long as the
// other work since the previous one, so that work cannot starve the bulk handlers.
void EventLoop::handle_bulk_events(std::span<epoll_event> events) {
  const std::optional<Time> previous_end_time = std::exchange(bulk_end_time_, std::nullopt);
  if (events.empty()) return;
  const auto get_turn = [this](const epoll_event& event) -> uint64_t& {
    return subscriptions_[static_cast<uint32_t>(event.data.u64)].bulk_turn;
  };
  std::ranges::sort(events, {}, get_turn);
  Time now = std::chrono::steady_clock::now();
  const Time deadline =
      now + std::clamp(now - previous_end_time.value_or(now), kMinBulkSlice, kMaxBulkSlice);
  for (const epoll_event& event : events) {
    if (now >= deadline) {
      bulk_end_time_ = now;
      return;
    }
    get_turn(event) = ++bulk_turn_count_;
    if (EventHandler* const handler = find_handler(event)) handler->handle_events(event.events);
    now = std::chrono::steady_clock::now();
  }
}

void EventLoop::run_posted_callbacks() {
  eventfd_t ignored = 0;
  eventfd_read(wake_event_.get(), &ignored);
  for (Callback<>& callback : take_posted_callbacks()) std::exchange(callback, nullptr)();
}

std::vector<Callback<>> EventLoop::take_posted_callbacks() {
  const MutexLock lock(posted_mutex_);
  return std::exchange(posted_callbacks_, {});
}

void EventLoop::run_due_timers() {
  // Timers started from here on wait for the next iteration, so they cannot starve input.
  while (!timers_.empty() && timers_.begin()->first < poll_time_) {
    timers_.begin()->second->dequeue()();
  }
}

}  // namespace epochstore
