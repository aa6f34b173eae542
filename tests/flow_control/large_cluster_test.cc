// A checkpoint lasts as long as its slowest server, so among hundreds of servers, a rare weakness
// of the flow control sets its duration. Simulated nodes cannot hold 100 GB. Here a server is only
// a production LinkScheduler in front of a first-in, first-out link, and frames have no contents.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "protocol/rpc/link_scheduler.h"
#include "runtime/semaphore.h"
#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr size_t kHostCount = 100;
constexpr double kServerBytesPerSecond = 25e6;
constexpr double kMeanServerBytes = 750e6;
// The largest relative deviations of the benchmark's shares with 20,000 ranks on 400 servers.
constexpr double kHostDeviation = 0.045;
constexpr double kServerDeviation = 0.05;
constexpr double kStreamDeviation = 0.14;
// The benchmark's plain TCP reference keeps a fixed number of blocks in transit.
constexpr size_t kReferenceGrantCount = 6;
constexpr size_t kReferenceBlockBytes = size_t{128} << 10;

struct Condition {
  std::string name;
  double host_bytes_per_second = 1e9;
  // Between a grant and its frame, outside the links. The delays are exponentially distributed.
  Duration mean_delay = 1ms;
  // Added to them in the second checkpoint, for one server in ten.
  Duration path_delay{};
};

class LargeClusterTest : public testing::TestWithParam<std::tuple<size_t, Condition>> {
 protected:
  struct Link {
    // Returns the time at which the frame starts.
    Duration add_frame(Duration now, size_t byte_count) {
      const Duration start_time = std::max(end_time, now);
      const Seconds duration(static_cast<double>(byte_count) / bytes_per_second);
      end_time = start_time + duration_cast<Duration>(duration);
      return start_time;
    }
    double bytes_per_second = 0;
    Duration end_time{};
  };
  struct Server {
    explicit Server(Runtime& runtime)
        : scheduler(runtime,
                    {.queue_delay = LinkScheduler::kNodeQueueDelay, .max_bytes = size_t{16} << 20}),
          reference_grants(runtime, kReferenceGrantCount) {}

    LinkScheduler scheduler;
    Semaphore reference_grants;
    Link link{kServerBytesPerSecond};
    Duration path_delay{};
  };
  struct Stream {
    Link& host;
    Server& server;
    size_t total_bytes = 0;
    size_t remaining_bytes = 0;
    size_t frame_bytes = LinkScheduler::kMinTransferBytes;
    LinkScheduler::Flow flow;
  };

  LargeClusterTest() {
    std::vector<double> host_shares;
    while (hosts_.size() < kHostCount) {
      hosts_.push_back({condition_.host_bytes_per_second});
      host_shares.push_back(generate_share(kHostDeviation));
    }
    while (servers_.size() < std::get<size_t>(GetParam())) {
      Server& server = servers_.emplace_back(node_);
      const double mean_bytes = kMeanServerBytes / kHostCount * generate_share(kServerDeviation);
      double server_bytes = 0;
      for (size_t host = 0; host < kHostCount; ++host) {
        const double byte_count = mean_bytes * host_shares[host] * generate_share(kStreamDeviation);
        streams_.push_back({hosts_[host], server, static_cast<size_t>(byte_count)});
        server_bytes += byte_count;
      }
      busiest_link_seconds_ = std::max(busiest_link_seconds_, server_bytes / kServerBytesPerSecond);
    }
  }

  // Runs `task_count` instances of `send_stream` per stream. Returns the seconds.
  double run_checkpoint(Task<int> (LargeClusterTest::*send_stream)(Stream&), size_t task_count) {
    const Duration start_time = simulation_.get_elapsed();
    std::vector<Task<int>> tasks;
    for (Stream& stream : streams_) stream.remaining_bytes = stream.total_bytes;
    for (size_t index = 0; index < task_count; ++index) {
      for (Stream& stream : streams_) tasks.push_back((this->*send_stream)(stream));
    }
    simulation_.run_task(wait_for_all(std::move(tasks)));
    return Seconds(simulation_.get_elapsed() - start_time).count();
  }
  double run_scheduled_checkpoint() {
    return run_checkpoint(&LargeClusterTest::send_frames, LinkScheduler::kTransfersPerWindow);
  }
  double run_reference_checkpoint() { return run_checkpoint(&LargeClusterTest::send_blocks, 1); }

  const Condition condition_ = std::get<Condition>(GetParam());
  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("cluster");
  std::deque<Server> servers_;
  double busiest_link_seconds_ = 0;

 private:
  // In (0, 1].
  double generate_fraction() {
    constexpr uint64_t kStepCount = 1 << 30;
    return static_cast<double>(simulation_.get_random().generate_between(1, kStepCount)) /
           kStepCount;
  }
  double generate_share(double max_deviation) {
    return 1 + max_deviation * (generate_fraction() + generate_fraction() - 1);
  }

  static size_t take_bytes(Stream& stream, size_t max_bytes) {
    const size_t byte_count = std::min(stream.remaining_bytes, max_bytes);
    stream.remaining_bytes -= byte_count;
    return byte_count;
  }

  Task<> transmit_frame(Stream& stream, size_t byte_count) {
    const auto delay = condition_.mean_delay * -std::log(generate_fraction());
    co_await node_.sleep_for(duration_cast<Duration>(delay) + stream.server.path_delay);
    const Duration start_time = stream.host.add_frame(simulation_.get_elapsed(), byte_count);
    const Duration host_end_time = stream.host.end_time;
    co_await node_.sleep_for(start_time - simulation_.get_elapsed());
    stream.server.link.add_frame(start_time, byte_count);
    co_await node_.sleep_for(std::max(host_end_time, stream.server.link.end_time) - start_time);
  }

  Task<int> send_frames(Stream& stream) {
    LinkScheduler& scheduler = stream.server.scheduler;
    while (const size_t byte_count = take_bytes(stream, stream.frame_bytes)) {
      LinkScheduler::Permit permit =
          co_await scheduler.acquire_permit(stream.flow, TrafficClass::kClient, byte_count);
      stream.frame_bytes = scheduler.get_transfer_bytes();
      co_await transmit_frame(stream, byte_count);
      permit.record_delivery(byte_count);
    }
    co_return 0;
  }

  Task<int> send_blocks(Stream& stream) {
    while (const size_t byte_count = take_bytes(stream, kReferenceBlockBytes)) {
      const auto permit = co_await stream.server.reference_grants.acquire_permit();
      co_await transmit_frame(stream, byte_count);
    }
    co_return 0;
  }

  std::deque<Link> hosts_;
  std::deque<Stream> streams_;
};

TEST_P(LargeClusterTest, CheckpointEndsWithTheBusiestLink) {
  const double first_seconds = run_scheduled_checkpoint();
  for (size_t index = 0; index < servers_.size(); index += 10) {
    servers_[index].path_delay = condition_.path_delay;
  }
  const double second_seconds = run_scheduled_checkpoint();
  fmt::print("| {:<16} | busiest link {:.1f} s | plain TCP {:.1f} s | {:.1f} s | {:.1f} s |\n",
             condition_.name, busiest_link_seconds_, run_reference_checkpoint(), first_seconds,
             second_seconds);
  EXPECT_LT(std::max(first_seconds, second_seconds), 1.05 * busiest_link_seconds_);
}

auto list_conditions() {
  return testing::Values(Condition{.name = "Clean"},
                         Condition{.name = "HostsAt110MBps", .host_bytes_per_second = 110e6},
                         Condition{.name = "Jitter20ms", .mean_delay = 20ms},
                         Condition{.name = "LongerPath15ms", .mean_delay = 5ms, .path_delay = 15ms},
                         Condition{.name = "LongerPath25ms", .path_delay = 25ms});
}

std::string get_test_name(const testing::TestParamInfo<LargeClusterTest::ParamType>& test) {
  return std::get<Condition>(test.param).name;
}

INSTANTIATE_TEST_SUITE_P(Servers10, LargeClusterTest,
                         testing::Combine(testing::Values(10), list_conditions()), get_test_name);
// These take half a minute each, and need --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Servers400, LargeClusterTest,
                         testing::Combine(testing::Values(400), list_conditions()), get_test_name);

}  // namespace
}  // namespace epochstore
