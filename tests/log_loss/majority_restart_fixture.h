#pragma once

#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "protocol/timeouts.h"

namespace epochstore::log_loss {

using coordinator::parse_text;

class MajorityRestartTest : public testing::Test, public TestCluster {
 protected:
  // Server N is in rack N % 4. Coordinator 2 is the absent one.
  explicit MajorityRestartTest(uint32_t server_count = 12)
      : TestCluster(server_count, /*seed=*/1, /*group_count=*/8, /*domain_count=*/4) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(2s);
  }

  void stop_coordinators() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
  }

  void start_majority() {
    for (const uint32_t index : {0, 1}) start_coordinator(index);
    simulation.run_for(2 * Timeouts(definition.settings).majority_restart);
  }

  // Only coordinator 2 will have the entries between these two calls.
  void begin_lost_entries() {
    stop_coordinator(1);
    old_log_ = copy_logs()[0];
    simulation.run_for(2s);
  }
  void end_lost_entries() {
    stop_coordinators();
    coordinator_nodes[0]->get_disk().restore_image(old_log_);
  }

  // The request takes effect, but neither a record quorum nor coordinator 1 stores it.
  void send_unconfirmed_request(wire::Message request) {
    ASSERT_THAT(call_leader(std::move(request)), coordinator::has_code(ErrorCode::kTimeout));
  }

  void set_rack_running(uint32_t rack, bool is_running) {
    for (uint32_t server = rack; server < server_nodes.size(); server += 4) {
      is_running ? start_server(server) : stop_server(server);
    }
  }

  double sum_metric(const std::string& name) { return simulation.sum_metrics()[name]; }

  std::string describe_node(uint32_t index) {
    return call_node(*coordinator_nodes[index], parse_text("get_node_status <>"))
        ->message.node_status()
        .detail();
  }

  Result<wire::EpochInfo> get_epoch(EpochNumber epoch) {
    const Response response = call_leader(parse_text("get_epoch <container: 1 epoch: {}>", epoch));
    RETURN_IF_ERROR(response);
    return response->message.epoch_info();
  }

  void set_disk_failures(uint32_t server_count, simulation::DiskFailure failure) {
    for (uint32_t server = 0; server < server_count; ++server) {
      server_nodes[server]->get_disk().get_options().failure = failure;
    }
  }

  simulation::DiskImage old_log_;
};

}  // namespace epochstore::log_loss
