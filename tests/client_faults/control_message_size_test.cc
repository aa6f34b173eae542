// Directives and reports stay far below the frame limit, whatever the state's size.
#include "client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxMessageBytes = size_t{3} << 19;

class ControlMessageSizeTest : public ClientFaultsTest {
 protected:
  void observe_messages() {
    simulation_.get_network().set_frame_observer(
        [this](const simulation::Host&, const simulation::Host&, std::string_view header) {
          wire::Message message;
          if (!message.ParseFromString(std::string(header))) return;
          if (message.has_directive()) {
            max_directive_bytes_ = std::max(max_directive_bytes_, header.size());
          } else if (message.has_server_report()) {
            max_report_bytes_ = std::max(max_report_bytes_, header.size());
          }
          if (message.directive().is_complete()) {
            ++registration_counts_[message.directive().log_index()];
          }
        });
  }

  void TearDown() override { simulation_.get_network().set_frame_observer({}); }

  void create_containers(int count, size_t name_bytes) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(run(core_->create_container(fmt::format("{:0{}}", index, name_bytes))).is_ok());
    }
  }

  void restart_sessions() {
    observe_messages();
    simulation_.get_network().reset_connections(coordinator_node_.get_host());
    simulation_.run_for(3s);
  }

  size_t max_directive_bytes_ = 0;
  size_t max_report_bytes_ = 0;
  std::map<uint64_t, int> registration_counts_;  // By log index.
};

TEST_F(ControlMessageSizeTest, ManyContainersArriveInPagesAndDropNoReplica) {
  start_cluster(3, 30s, /*group_count=*/256);
  ASSERT_TRUE(commit_array(1).is_ok());
  create_containers(2500, /*name_bytes=*/1000);
  restart_sessions();
  EXPECT_LT(max_directive_bytes_, kMaxMessageBytes);
  EXPECT_LT(max_report_bytes_, kMaxMessageBytes);
  EXPECT_EQ(simulation_.sum_metrics()["dropped_replicas_total"], 0);
  EXPECT_TRUE(verify_array().is_ok());
  EXPECT_EQ(commit_array(2)->min_copy_count, 3);
}

TEST_F(ControlMessageSizeTest, RegistrationsWithManyContainersSpreadOverLogEntries) {
  start_cluster(12);
  create_containers(4100, /*name_bytes=*/4);
  coordinator_node_.get_disk().get_options().min_latency = 50ms;
  coordinator_node_.get_disk().get_options().max_latency = 60ms;
  // A server that kept running would get only the containers that have changed.
  for (const auto& node : server_nodes_) node->crash(simulation::CrashKind::kPowerLoss);
  coordinator_node_.crash(simulation::CrashKind::kPowerLoss);
  for (uint32_t index = 0; index < server_nodes_.size(); ++index) {
    servers_[index].reset();
    server_nodes_[index]->restart();
    start_server(index);
  }
  observe_messages();
  restart_coordinator();
  simulation_.run_for(5s);
  EXPECT_THAT(registration_counts_, testing::Each(testing::Pair(testing::_, testing::Le(4))));
  EXPECT_GE(registration_counts_.size(), 3);
  EXPECT_EQ(commit_array(1)->min_copy_count, 3);
}

// Comparing a container's token costs a sixteenth of describing it.
TEST_F(ControlMessageSizeTest, RegistrationsOfRunningServersSpreadOverLogEntries) {
  start_cluster(24);
  create_containers(4100, /*name_bytes=*/4);
  coordinator_node_.get_disk().get_options().min_latency = 50ms;
  coordinator_node_.get_disk().get_options().max_latency = 60ms;
  restart_sessions();
  EXPECT_THAT(registration_counts_, testing::Each(testing::Pair(testing::_, testing::Le(16))));
  EXPECT_GE(registration_counts_.size(), 2);
  EXPECT_EQ(commit_array(1)->min_copy_count, 3);
}

TEST_F(ControlMessageSizeTest, SpaceForecastVisitsOnlyTheServersWithDataOfAContainer) {
  start_cluster(12);
  create_containers(200, /*name_bytes=*/4);
  ASSERT_TRUE(commit_array(1).is_ok());
  simulation_.run_for(10s);
  ASSERT_TRUE(run(container_->acquire_snapshot({})).is_ok());  // Its limit needs a forecast.
  EXPECT_THAT(simulation_.sum_metrics()["space_forecast_terms"],
              testing::AllOf(testing::Ge(3), testing::Le(12)));
}

TEST_F(ControlMessageSizeTest, SpaceForecastIsPreparedBeforeARequestNeedsIt) {
  start_cluster(12);
  ASSERT_TRUE(commit_array(1).is_ok());
  simulation_.run_for(10s);
  EXPECT_GE(simulation_.sum_metrics()["space_forecast_terms"], 3);
}

TEST_F(ControlMessageSizeTest, LongCatalogConflictsAreTruncated) {
  start_cluster(3, 30s, /*group_count=*/64);
  observe_messages();
  std::vector<std::unique_ptr<RankWriter>> writers;
  for (const uint32_t rank : {0U, 1U}) {
    RankWriter& writer = *writers.emplace_back(*run(container_->open_epoch(1, {"run", rank, 2})));
    ArraySpec spec{.data_type = DataType::kUint8};
    for (int index = 0; index < 32; ++index) {
      spec.shape.push_back(index == 0 ? rank + 1 : 1);
      spec.dimension_names.push_back(fmt::format("{:\x01>1000}", index));
    }
    for (int index = 0; index < 40; ++index) {
      ASSERT_EQ(run(writer.require_array(std::to_string(index), spec)).status().to_string(), "ok");
    }
    writer.finish();
  }
  EXPECT_THAT(run(writers[0]->commit()).status().message(), testing::HasSubstr("conflict"));
  EXPECT_LT(max_report_bytes_, kMaxMessageBytes);
}

}  // namespace
}  // namespace epochstore::client
