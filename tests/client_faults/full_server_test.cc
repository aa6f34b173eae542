// Servers whose drives another program has filled.
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class FullServerTest : public ClientFaultsTest {
 protected:
  void fill_drives(size_t server_count, uint32_t cluster_size = 3) {
    start_cluster(cluster_size);
    call_leader("update_container <container: 1 settings <retain_count: 1>>");
    ASSERT_TRUE(commit_array(1).is_ok());
    simulation_.run_for(10s);
    for (SimulatedNode* node : std::span(server_nodes_).first(server_count)) {
      node->get_disk().get_options().capacity_bytes = node->get_disk().get_used_bytes();
    }
  }

  static constexpr int kContainerCount = 700;  // Their records exceed the file `RESERVE`.

  static std::string make_container_name(int index) { return fmt::format("{:0200}", index); }

  Status create_containers() {
    for (int index = 0; index < kContainerCount; ++index) {
      RETURN_IF_ERROR(run(core_->create_container(make_container_name(index))));
    }
    return {};
  }

  void create_containers_concurrently() {
    TaskScope tasks;
    for (int index = 0; index < kContainerCount; ++index) {
      tasks.spawn(core_->create_container(make_container_name(index)),
                  [](const auto& /*result*/) {});
    }
    simulation_.run_for(5s);
  }

  Status commit_deletion() {
    const auto writer = open_epoch(2);
    RETURN_IF_ERROR(run(writer->delete_object("array")));
    std::optional<Status> status;
    TaskScope tasks;
    tasks.spawn(writer->commit(),
                [&](const Result<CommitResult>& result) { status = result.status(); });
    std::ignore = simulation_.run_until([&] { return status.has_value(); }, 20s);
    return status.value_or(Status(ErrorCode::kTimeout, "the commit did not return within 20 s"));
  }
};

TEST_F(FullServerTest, NewContainersLeaveSpaceToCommitADeletion) {
  fill_drives(3);
  EXPECT_EQ(create_containers().to_string(), "no_space: the servers' drives are full");
  EXPECT_EQ(commit_deletion().to_string(), "ok");
  simulation_.run_for(10s);
  EXPECT_EQ(run(core_->create_container("next")).status().to_string(), "ok");
}

TEST_F(FullServerTest, ConcurrentNewContainersLeaveSpaceToCommitADeletion) {
  fill_drives(3);
  create_containers_concurrently();
  EXPECT_EQ(commit_deletion().to_string(), "ok");
}

// The leader does not wait for their reports, and a commit does not wait for their manifests.
TEST_F(FullServerTest, FullServersThatAreNoWitnessesCommitADeletionAfterNewContainers) {
  fill_drives(/*server_count=*/0, /*cluster_size=*/48);
  const wire::WitnessSet witnesses = call_leader("get_cluster_map <>").cluster_map().witnesses();
  for (uint32_t server = 0; server < server_nodes_.size(); ++server) {
    if (std::ranges::count(witnesses.servers(), server) != 0) continue;
    simulation::SimulatedDisk& disk = server_nodes_[server]->get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
  create_containers_concurrently();
  EXPECT_EQ(commit_deletion().to_string(), "ok");
}

TEST_F(FullServerTest, CreatingAnExistingContainerReportsThatItExists) {
  fill_drives(3);
  ASSERT_EQ(create_containers().code(), ErrorCode::kNoSpace);
  EXPECT_EQ(run(core_->create_container("test")).status().code(), ErrorCode::kAlreadyExists);
}

TEST_F(FullServerTest, OneFullServerRefusesNoContainer) {
  fill_drives(1);
  EXPECT_EQ(create_containers().to_string(), "ok");
  simulation_.run_for(5s);
  EXPECT_EQ(run(core_->create_container("next")).status().to_string(), "ok");
}

}  // namespace
}  // namespace epochstore::client
