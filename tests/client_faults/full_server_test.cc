// Servers whose drives another program has filled.
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class FullServerTest : public ClientFaultsTest {
 protected:
  void fill_drives(size_t server_count) {
    start_cluster(3);
    call_leader("update_container <container: 1 settings <retain_count: 1>>");
    ASSERT_TRUE(commit_array(1).is_ok());
    simulation_.run_for(10s);
    for (SimulatedNode* node : std::span(server_nodes_).first(server_count)) {
      node->get_disk().get_options().capacity_bytes = node->get_disk().get_used_bytes();
    }
  }

  // Their records exceed the file `RESERVE`.
  Status create_containers() {
    for (int index = 0; index < 700; ++index) {
      RETURN_IF_ERROR(run(core_->create_container(fmt::format("{:0200}", index))));
    }
    return {};
  }
};

TEST_F(FullServerTest, NewContainersLeaveSpaceToCommitADeletion) {
  fill_drives(3);
  EXPECT_EQ(create_containers().to_string(), "no_space: the servers' drives are full");
  const auto writer = open_epoch(2);
  ASSERT_TRUE(run(writer->delete_object("array")).is_ok());
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn(writer->commit(),
              [&](const Result<CommitResult>& result) { status = result.status(); });
  ASSERT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 20s));
  EXPECT_EQ(status.value().to_string(), "ok");
  simulation_.run_for(10s);
  EXPECT_EQ(run(core_->create_container("next")).status().to_string(), "ok");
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
