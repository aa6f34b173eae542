// The scripted coordinator has no revisions, so these tests show what a server refuses by itself.
#include <gmock/gmock.h>

#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class StateRecorderTest : public ServerFixture {
 protected:
  StateRecorderTest() {
    commit_put(1, "key", "first");
    commit_put(2, "key", "second");
    current_state_ = coordinator.state;
    for (uint32_t server = 0; server < kServerCount; ++server) crash_server(server);
  }

  void expect_refusal(const std::string& cause) {
    start_server(0);
    simulation.run_for(5s);
    wire::Message request;
    request.mutable_get_node_status();
    EXPECT_THAT(call_server(0, request)->message.node_status().detail(), HasSubstr(cause));
    EXPECT_EQ(read_value(0, 1, "key"), "<unavailable>");
    coordinator.state = current_state_;
    simulation.run_for(1s);
    EXPECT_EQ(read_value(0, 2, "key"), "second");
  }

  wire::Directive current_state_;
};

TEST_F(StateRecorderTest, RefusesALowerCommittedEpoch) {
  get_container().set_highest_committed_epoch(1);
  expect_refusal("lacks the commit of epoch 2");
}

TEST_F(StateRecorderTest, RefusesAnotherSumForItsNewestCommit) {
  get_container().mutable_total()->set_low(1);
  expect_refusal("lacks the commit of epoch 2");
}

TEST_F(StateRecorderTest, RefusesToRetainAReleasedEpoch) {
  get_container().set_retained_epochs(0, 1);
  get_container().add_retained_epochs(2);
  expect_refusal("retains epoch 1");
}

TEST_F(StateRecorderTest, RefusesALogThatNeverHadItsContainer) {
  coordinator.state.clear_containers();
  coordinator.state.set_next_container(kContainer.value);
  coordinator.state.mutable_map()->mutable_groups(0)->clear_members();
  expect_refusal("lacks the commit of epoch 2 of container 1");
}

TEST_F(StateRecorderTest, InventoryHasEachContainerOnOnePage) {
  constexpr uint64_t kContainerCount = 7;
  for (uint64_t id = 2; id <= kContainerCount; ++id) {
    wire::ContainerDirective& container = *coordinator.state.add_containers();
    container.set_container(id);
    for (int index = 0; index < 400; ++index) {
      container.mutable_named_snapshots()->add_pins()->set_name(fmt::format("{:01000}", index));
    }
  }
  start_server(0);
  simulation.run_for(1s);
  std::vector<uint64_t> ids;
  int page_count = 0;
  wire::Message request;
  wire::GetInventoryRequest& query = *request.mutable_get_inventory();
  do {
    const wire::Inventory page = call_server(0, request)->message.inventory();
    for (const auto& container : page.containers()) ids.push_back(container.container());
    query.set_first_container(page.next_page_container());
    ++page_count;
  } while (query.first_container() != 0);
  EXPECT_THAT(ids, testing::ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(page_count, 2);
}

}  // namespace
}  // namespace epochstore::server
