// A disk that has the lost data, and returns after the operator has accepted the loss.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::is_ok;
using coordinator::parse_text;

// Epoch 2 commits on servers 0 and 1, which then lose their disks.
class AcceptedLossTest : public testing::Test, public TestCluster {
 protected:
  AcceptedLossTest() : TestCluster(/*server_count=*/3, /*seed=*/1, /*group_count=*/1) {
    EXPECT_THAT(create_container("ocean"), is_ok());
    EXPECT_THAT(commit_epoch(1), is_ok());
    simulation.run_for(2s);
    stop_server(2);
    EXPECT_THAT(commit_epoch(2), is_ok());
    simulation.run_for(2s);
    original_disk_ = replace_disk(0, {});
    replace_disk(1, {});
    start_nodes();
    simulation.run_for(20s);
    EXPECT_THAT(call_leader(parse_text(
                    "update_container <container: 1 has_accepted_loss: true lost_groups: 0>")),
                is_ok());
  }

  // Returns the previous contents, and leaves the server stopped.
  simulation::DiskImage replace_disk(uint32_t server, const simulation::DiskImage& image) {
    stop_server(server);
    simulation::DiskImage previous = server_nodes[server]->get_disk().capture_image();
    server_nodes[server]->get_disk().restore_image(image);
    return previous;
  }

  void accept_loss() {
    const Response list = call_node(*server_nodes[2], parse_text("list_losses <container: 1>"));
    ASSERT_EQ(list->message.loss_list().reports_size(), 1);
    ASSERT_THAT(
        call_node(*server_nodes[2], parse_text("accept_loss <container: 1 fingerprint: {}>",
                                               list->message.loss_list().reports(0).fingerprint())),
        is_ok());
    simulation.run_for(20s);
    const auto client = make_client();
    const auto container = *simulation.run_task(client->open_container("ocean"));
    const auto writer = *simulation.run_task(container.open_epoch(3, {"run"}));
    ASSERT_THAT(simulation.run_task(writer->commit()), is_ok());
    simulation.run_for(2s);
  }

  // Returns the summary of epoch 3, or an error.
  std::string describe_view(uint32_t server) {
    const Response response =
        call_node(*server_nodes[server], parse_text("verify <view <container: 1 epoch: 3>>"));
    return response.is_ok() ? response->message.verify_response().ShortDebugString()
                            : response.status().to_string();
  }

  void expect_replacement_of_original_disk() {
    const std::string expected = describe_view(2);
    ASSERT_THAT(expected, testing::HasSubstr("has_lost_key_range: true"));
    stop_servers();
    replace_disk(0, original_disk_);
    start_server(0);
    simulation.run_for(20s);
    EXPECT_THAT(describe_view(0), testing::StartsWith("unavailable"));
    start_nodes();
    simulation.run_for(20s);
    for (const uint32_t server : {0, 1, 2}) EXPECT_EQ(describe_view(server), expected) << server;
  }

  simulation::DiskImage original_disk_;
};

TEST_F(AcceptedLossTest, ReturningDiskServesNoLaterEpochUntilItHasCopiedTheMarkers) {
  ASSERT_NO_FATAL_FAILURE(accept_loss());
  expect_replacement_of_original_disk();
}

TEST_F(AcceptedLossTest, AcceptanceWithoutItsGroupsIsRefused) {
  const Response response =
      call_leader(parse_text("update_container <container: 1 has_accepted_loss: true>"));
  EXPECT_EQ(response.status().code(), ErrorCode::kVersionMismatch);
}

TEST_F(AcceptedLossTest, RebuiltLogKeepsTheAcceptance) {
  ASSERT_NO_FATAL_FAILURE(accept_loss());
  replace_logs({});
  start_coordinators();
  ASSERT_THAT(install_log(*rebuild_log()), is_ok());
  expect_replacement_of_original_disk();
}

TEST_F(AcceptedLossTest, DiskThatReturnsBeforeAnyServerHasAcceptedEndsTheLoss) {
  replace_disk(0, original_disk_);
  start_nodes();
  simulation.run_for(30s);
  ASSERT_THAT(commit_epoch(3, /*first_chunk=*/0, /*chunk_count=*/1), is_ok());
  stop_server(0);
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

}  // namespace
}  // namespace epochstore::log_loss
