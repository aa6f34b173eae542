// A reader whose own process is suspended during an outage.
#include <gtest/gtest-spi.h>

#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// See journal/bugs/client/suspension-counts-toward-read-timeout.md.
TEST_F(ClientFaultsTest, KnownIssueOwnSuspensionDoesNotCountTowardUnreachableTimeout) {
  start_cluster(3, /*unreachable_timeout=*/1min);
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto snapshot = *run(container_->acquire_snapshot({}));
  for (SimulatedNode* node : server_nodes_) node->pause();
  std::string outcome = "waiting";
  TaskScope tasks;
  tasks.spawn(snapshot->list_objects({}),
              [&](const auto& page) { outcome = page.status().to_string(); });
  simulation_.run_for(15s);
  ASSERT_EQ(outcome, "waiting");
  client_node_.pause();
  simulation_.run_for(2min);
  client_node_.resume();
  simulation_.run_for(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "waiting"), "timeout");
}

}  // namespace
}  // namespace epochstore::client
