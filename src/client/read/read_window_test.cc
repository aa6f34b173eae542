#include "client/read/read_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTargetLatency = 100ms;

// A client that always has work, and a server that answers in order.
class WindowModel {
 public:
  // Returns the latency of the last of many requests.
  Duration run_requests(Duration byte_duration) {
    Duration latency{};
    for (int count = 0; count < 200; ++count) {
      while (window_.is_open()) {
        requests_.emplace_back(window_.add_request(window_.get_request_bytes()), now_);
      }
      const auto [ticket, send_time] = requests_.front();
      requests_.pop_front();
      now_ += byte_duration * static_cast<int64_t>(ticket.byte_count);
      latency = now_ - send_time;
      window_.record_latency(ticket, latency, kTargetLatency);
      window_.remove_request(ticket);
    }
    return latency;
  }

 private:
  ReadWindow window_;
  std::deque<std::pair<ReadWindow::Ticket, Duration>> requests_;
  Duration now_{};
};

RC_GTEST_PROP(ReadWindowTest, FollowsEachChangeOfTheServersRate, ()) {
  WindowModel model;
  for (int change = 0; change < 3; ++change) {
    // From 5 to 250 MB/s, at which neither bound of the window applies.
    const Duration latency = model.run_requests(Duration(*rc::gen::inRange(4, 200)));
    RC_ASSERT(latency >= kTargetLatency / 3);
    RC_ASSERT(latency <= kTargetLatency * 2);
  }
}

TEST(ReadWindowTest, ASmallShareHasOneRequestOutstanding) {
  const Duration request_duration = ReadWindow().get_request_bytes() * 4us;
  WindowModel model;
  model.run_requests(4ns);
  EXPECT_EQ(model.run_requests(4us), request_duration);
}

}  // namespace
}  // namespace epochstore::client
