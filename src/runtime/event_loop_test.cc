#include "runtime/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <csignal>
#include <deque>
#include <numeric>
#include <thread>

#include "runtime/process_limits.h"
#include "runtime/test_support.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::ElementsAre;

class EventLoopTest : public ::testing::Test {
 protected:
  std::unique_ptr<SystemRuntime> runtime_ = *SystemRuntime::create({});
  std::vector<int> events_;

  Callback<> make_recorder(int event) {
    return [this, event] { events_.push_back(event); };
  }
  bool run_until_event_count(size_t count) {
    return run_until({runtime_.get()}, [&] { return events_.size() >= count; });
  }
};

TEST_F(EventLoopTest, FiresTimersInOrderExceptCancelledOnes) {
  const auto first = runtime_->start_timer({}, make_recorder(1));
  const auto second = runtime_->start_timer({}, make_recorder(2));
  runtime_->start_timer({}, make_recorder(0)).reset();
  const auto unreachable = runtime_->start_timer(Duration::max(), make_recorder(0));
  std::unique_ptr<Timer> self_destroying = runtime_->start_timer(2ms, [&] {
    self_destroying.reset();
    events_.push_back(3);
  });
  EXPECT_TRUE(events_.empty());
  ASSERT_TRUE(run_until_event_count(3));
  EXPECT_THAT(events_, ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, HandlesInputThatArrivedDuringAStallBeforeTimeouts) {
  std::unique_ptr<Timer> timeout;
  runtime_->post([&] {
    timeout = runtime_->start_timer(1ms, make_recorder(2));
    runtime_->post(make_recorder(1));
    std::this_thread::sleep_for(5ms);
  });
  ASSERT_TRUE(run_until_event_count(2));
  EXPECT_THAT(events_, ElementsAre(1, 2));
}

TEST_F(EventLoopTest, HandlesInputBetweenRepeatedZeroDelayTimers) {
  std::unique_ptr<Timer> timer;
  std::function<void()> repeat = [&] {
    events_.push_back(1);
    if (events_.size() == 1) runtime_->post(make_recorder(2));
    if (events_.size() < 3) timer = runtime_->start_timer({}, repeat);
  };
  timer = runtime_->start_timer({}, repeat);
  ASSERT_TRUE(run_until_event_count(3));
  EXPECT_THAT(events_, ElementsAre(1, 2, 1));
}

TEST_F(EventLoopTest, RunsCallbacksFromAnotherThreadInOrder) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  const std::jthread poster([&] {
    for (const int event : expected) runtime_->post(make_recorder(event));
    runtime_->post([&] { runtime_->stop(); });
  });
  EXPECT_TRUE(runtime_->run().is_ok());
  EXPECT_EQ(events_, expected);
}

// A descriptor that is always readable.
class ReadyHandler final : public EventHandler {
 public:
  ReadyHandler(EventLoop& loop, bool is_bulk, Callback<> on_event)
      : loop_(loop), is_bulk_(is_bulk), on_event_(std::move(on_event)) {
    loop.set_handler(descriptor_.get(), EPOLLIN, *this);
  }
  ~ReadyHandler() override { loop_.remove_handler(descriptor_.get()); }

  void handle_events(uint32_t /*epoll_events*/) override { on_event_(); }
  bool is_bulk() const override { return is_bulk_; }

 private:
  EventLoop& loop_;
  const bool is_bulk_;
  Callback<> on_event_;
  const ScopedDescriptor descriptor_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(EventLoopTest, AlternatesBulkHandlersAndRunsOthersBetweenThem) {
  const std::unique_ptr<EventLoop> loop = *EventLoop::create();
  const auto make_slow_recorder = [&](int event) {
    return [&, event] {
      events_.push_back(event);
      std::this_thread::sleep_for(55ms);  // Longer than any time slice.
      if (events_.size() >= 8) loop->stop();
    };
  };
  const ReadyHandler first(*loop, true, make_slow_recorder(1));
  const ReadyHandler second(*loop, true, make_slow_recorder(2));
  const ReadyHandler urgent(*loop, false, make_recorder(0));
  loop->run();
  EXPECT_THAT(events_,
              AnyOf(ElementsAre(0, 1, 0, 2, 0, 1, 0, 2), ElementsAre(0, 2, 0, 1, 0, 2, 0, 1)));
}

TEST_F(EventLoopTest, ThousandsOfReadyBulkHandlersDelayNoOtherHandler) {
  constexpr int kBulkCount = 3200;
  ASSERT_GT(raise_descriptor_limit(), kBulkCount + 100);
  const std::unique_ptr<EventLoop> loop = *EventLoop::create();
  std::deque<ReadyHandler> handlers;
  for (int index = 0; index < kBulkCount; ++index) handlers.emplace_back(*loop, true, [] {});
  const ReadyHandler urgent(*loop, false, make_recorder(0));
  const auto run_iterations = [&](int count) {
    events_.clear();
    for (int index = 0; index < count; ++index) {
      const std::unique_ptr<Timer> timer = loop->start_timer({}, [&] { loop->stop(); });
      loop->run();
    }
  };
  run_iterations(4);  // The loop learns which handlers are bulk.
  run_iterations(20);
  EXPECT_GE(events_.size(), 20);
}

TEST_F(EventLoopTest, ReturnsTheFirstStopError) {
  runtime_->post([&] {
    runtime_->stop_with_error({ErrorCode::kIoError, "first"});
    runtime_->stop_with_error({ErrorCode::kIoError, "second"});
  });
  EXPECT_EQ(runtime_->run().message(), "first");
}

TEST_F(EventLoopTest, RunsTheTerminationHandlerOnTheLoop) {
  runtime_->set_termination_handler(make_recorder(1));
  raise(SIGTERM);
  EXPECT_TRUE(events_.empty());
  EXPECT_TRUE(run_until_event_count(1));
  signal(SIGTERM, SIG_DFL);
  signal(SIGINT, SIG_DFL);
}

TEST_F(EventLoopTest, ReportsProcessMetrics) {
  const Metrics::Values values = runtime_->get_metrics().get_values();
  EXPECT_GT(values.at("process_cpu_seconds_total"), 0);
  EXPECT_GT(values.at("process_resident_bytes"), 0);
  EXPECT_GE(values.at("process_peak_resident_bytes"), values.at("process_resident_bytes"));
}

}  // namespace
}  // namespace epochstore
