// One checkpoint under each network condition. `flow_control_test --gtest_filter='Table/*' | grep
// '^|'` prints the table, whose worst row judges a change to the flow control.
#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kKiB = 1 << 10;
constexpr uint64_t kMiB = 1 << 20;
// In the first epoch, windows start at their minimum, and hosts have yet to find their own limit.
constexpr double kMinFirstLinkShare = 0.6;

struct Condition {
  LinkShape shape;
  double min_link_share = 0.85;
  double max_read_seconds = 0.1;  // The 99th percentile.
  uint64_t other_job_mbit = 0;    // The link of a host that writes to other containers.
};

// Three hosts, each with one connection per server like an agent, write for 4 s.
Condition make_condition(std::string name, absl::FunctionRef<void(Condition&, LinkShape&)> change) {
  Condition condition{{.name = std::move(name),
                       .writer_count = 3,
                       .server_mbit = 200,
                       .writer_copy_count = 1,
                       .queue_bytes = 2'000'000,
                       .epoch_bytes = 200'000'000,
                       .chunk_bytes = 64 * kKiB}};
  change(condition, condition.shape);
  return condition;
}

std::vector<Condition> list_conditions() {
  std::vector<Condition> conditions;
  const auto add = [&](std::string name, absl::FunctionRef<void(Condition&, LinkShape&)> change) {
    conditions.push_back(make_condition(std::move(name), change));
  };
  for (const uint64_t record_bytes : {64 * kKiB, 2 * kMiB}) {
    const auto add_sized = [&](std::string_view name, auto change) {
      add(fmt::format("{}_{}KiB", name, record_bytes / kKiB),
          [&](Condition& condition, LinkShape& shape) {
            shape.chunk_bytes = record_bytes;
            change(condition, shape);
          });
    };
    add_sized("Clean", [](Condition& condition, LinkShape&) { condition.min_link_share = 0.95; });
    add_sized("ShallowQueues",
              [](Condition&, LinkShape& shape) { shape.queue_bytes = kShallowQueueBytes; });
    add_sized("RoundTrip10ms", [](Condition&, LinkShape& shape) { shape.round_trip_time = 10ms; });
    add_sized("Loss", [](Condition& condition, LinkShape& shape) {
      shape.loss_probability = shape.first_host_loss_probability = 0.003;
      condition.max_read_seconds = 0.3;  // One retransmission timeout.
    });
    add_sized("Reordering", [](Condition&, LinkShape& shape) { shape.reorder_probability = 0.01; });
    add_sized("LossyHost",
              [](Condition&, LinkShape& shape) { shape.first_host_loss_probability = 0.01; });
    add_sized("SlowHost", [](Condition&, LinkShape& shape) { shape.first_host_mbit = 120; });
    add_sized("AllHostsSlow", [](Condition& condition, LinkShape& shape) {
      // The servers' links are full too, but they can relay only whole records. So they get a third
      // of their rate until a host has sent one to each of them, which takes a sixth of the epoch.
      if (shape.chunk_bytes > kMiB) condition.min_link_share = 0.75;
      shape.writer_host_mbit = shape.first_host_mbit = 120;
    });
    add_sized("SlowDisks", [](Condition&, LinkShape& shape) {
      shape.server_mbit = 10'000;
      shape.disk_mbit = 200;
    });
    add_sized("ManyHosts", [](Condition&, LinkShape& shape) {
      shape.writer_count = shape.writer_host_count = 100;
    });
    add_sized("ManyHostsShallowQueues", [](Condition&, LinkShape& shape) {
      shape.writer_count = shape.writer_host_count = 100;
      shape.queue_bytes = kShallowQueueBytes;
    });
    add_sized("ManyHostsLoss", [](Condition& condition, LinkShape& shape) {
      shape.writer_count = shape.writer_host_count = 100;
      shape.loss_probability = shape.first_host_loss_probability = 0.003;
      condition.max_read_seconds = 0.3;
    });
    add_sized("GigabitRoundTrip10ms", [](Condition&, LinkShape& shape) {
      shape.server_count = 3;
      shape.server_mbit = 1000;
      shape.round_trip_time = 10ms;
    });
  }
  add("Clean_16MiB", [](Condition&, LinkShape& shape) { shape.chunk_bytes = 16 * kMiB; });
  add("ShallowQueues_16MiB", [](Condition&, LinkShape& shape) {
    shape.chunk_bytes = 16 * kMiB;
    shape.queue_bytes = kShallowQueueBytes;
  });
  add("Loss_16MiB", [](Condition& condition, LinkShape& shape) {
    shape.chunk_bytes = 16 * kMiB;
    shape.loss_probability = shape.first_host_loss_probability = 0.003;
    condition.max_read_seconds = 0.3;
  });
  add("RoundTrip10ms_16MiB", [](Condition&, LinkShape& shape) {
    shape.chunk_bytes = 16 * kMiB;
    shape.round_trip_time = 10ms;
  });
  add("Jitter_64KiB", [](Condition&, LinkShape& shape) { shape.max_frame_delay = 20ms; });
  add("OneSlowHostOnly_64KiB", [](Condition&, LinkShape& shape) {
    shape.writer_count = shape.writer_host_count = 1;
    shape.first_host_mbit = 300;
  });
  add("SlowOtherJob_4MiB", [](Condition& condition, LinkShape& shape) {
    shape.server_count = 3;
    shape.server_mbit = 1000;
    shape.chunk_bytes = 4 * kMiB;
    condition.other_job_mbit = 50;
  });
  return conditions;
}

class ConditionTest : public LinkFixture, public testing::WithParamInterface<Condition> {};

TEST_P(ConditionTest, CheckpointFillsTheLinksAndKeepsThreeCopies) {
  const Condition& condition = GetParam();
  start_cluster(condition.shape);
  const CheckpointResult first = run_checkpoint();
  if (condition.other_job_mbit != 0) {
    start_other_job(condition.other_job_mbit, 8, 4 * condition.shape.chunk_bytes);
    simulation_.run_for(1s);
  }
  start_reader();
  const CheckpointResult second = run_checkpoint();
  const uint32_t copy_count = std::min(first.min_copy_count, second.min_copy_count);
  fmt::print(
      "| {:<32} | first {:3.0f}% | second {:3.0f}% | commit {:4.0f} ms | read p99 {:4.0f} ms "
      "| {} copies | {:4} repaired | {:3.0f}% relayed |\n",
      condition.shape.name, 100 * first.link_share, 100 * second.link_share,
      1000 * second.commit_seconds, 1000 * get_read_seconds(0.99), copy_count,
      sum_metric("repaired_batches_total"),
      150 * sum_metric("relayed_bytes_total") / sum_metric("client_write_bytes_total"));
  EXPECT_GT(first.link_share, kMinFirstLinkShare);
  EXPECT_GT(second.link_share, condition.min_link_share);
  EXPECT_LT(get_read_seconds(0.99), condition.max_read_seconds);
  EXPECT_EQ(copy_count, 3);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Table, ConditionTest, testing::ValuesIn(list_conditions()),
                         [](const auto& test) { return test.param.shape.name; });

}  // namespace
}  // namespace epochstore::client
