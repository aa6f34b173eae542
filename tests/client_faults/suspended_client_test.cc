// A client whose own process is suspended during an outage.
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class SuspendedClientTest : public ClientFaultsTest {
 protected:
  void SetUp() override {
    container_options_.writer_timeout = 1h;
    container_options_.stall_timeout = 1h;
    start_cluster(3, /*unreachable_timeout=*/1min);
    ASSERT_TRUE(commit_array(1).is_ok());
  }

  template <typename T>
  void expect_timeout_in_active_time(Task<T> task) {
    for (SimulatedNode* node : server_nodes_) node->pause();
    std::string outcome = "waiting";
    TaskScope tasks;
    tasks.spawn(std::move(task),
                [&](const T& result) { outcome = get_status(result).to_string(); });
    simulation_.run_for(15s);
    client_node_.pause();
    simulation_.run_for(2min);
    client_node_.resume();
    simulation_.run_for(35s);
    EXPECT_EQ(outcome, "waiting");
    simulation_.run_for(25s);
    EXPECT_THAT(outcome, testing::HasSubstr("timeout"));
  }

  std::string bytes_ = std::string(kArrayBytes, '\0');
};

TEST_F(SuspendedClientTest, ListingIgnoresTheSuspension) {
  const auto snapshot = *run(container_->acquire_snapshot({}));
  expect_timeout_in_active_time(snapshot->list_objects({}));
}

TEST_F(SuspendedClientTest, ReadIgnoresTheSuspension) {
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const auto array = *run(snapshot->open_array("array"));
  const MutableMemoryView target{bytes_.data(), bytes_.size()};
  expect_timeout_in_active_time(snapshot->read(array, kEverything, target));
}

TEST_F(SuspendedClientTest, WriteIgnoresTheSuspension) {
  const auto writer = open_epoch(2);
  const auto array = *run(writer->require_array("array", kSpec));
  const MemoryView source{bytes_.data(), bytes_.size()};
  expect_timeout_in_active_time(writer->write(*array, kEverything, source));
}

}  // namespace
}  // namespace epochstore::client
