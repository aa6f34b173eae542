#include <gtest/gtest-spi.h>

#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using RequestRouterTest = ServerFixture;

TEST_F(RequestRouterTest, ReadOnlyCredentialCannotWrite) {
  commit_put(1, "key", "value");
  client_principal = {Access::kReadOnly, kContainer, 5};
  EXPECT_EQ(read_value(0, 1, "key"), "value");
  EXPECT_EQ(write_batch(0, make_put(2, "key", "other")).code(), ErrorCode::kPermissionDenied);
  wire::Message credit;
  credit.mutable_write_credit()->set_byte_count(1);
  EXPECT_EQ(call_server(0, credit).status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(RequestRouterTest, CredentialIsLimitedToItsContainer) {
  commit_put(1, "key", "value");
  client_principal = {Access::kReadWrite, ContainerId(2), 5};
  EXPECT_EQ(write_batch(0, make_put(2, "key", "other")).code(), ErrorCode::kPermissionDenied);
  std::vector<wire::Message> requests(3, make_get(1, "key"));
  const wire::ReadView view = requests[0].read().view();
  *requests[1].mutable_list()->mutable_view() = view;
  requests[1].mutable_list()->set_limit(1);
  *requests[2].mutable_verify()->mutable_view() = view;
  for (const wire::Message& request : requests) {
    EXPECT_EQ(call_server(0, request).status().code(), ErrorCode::kPermissionDenied);
  }
}

TEST_F(RequestRouterTest, ContainerCredentialCannotActAsANode) {
  client_principal = {Access::kReadWrite, kContainer, 5};
  commit_put(1, "key", "value");
  std::vector<wire::Message> requests(5);
  requests[0].mutable_count_batches()->set_container(kContainer.value);
  requests[1].mutable_read_transfer()->mutable_batch_query()->set_container(kContainer.value);
  requests[2].mutable_open_transfer()->set_container(kContainer.value);
  requests[3].mutable_read_transfer();
  requests[4].mutable_get_node_status();
  for (const wire::Message& request : requests) {
    EXPECT_EQ(call_server(0, request).status().code(), ErrorCode::kPermissionDenied);
  }
}

TEST_F(RequestRouterTest, RevocationAppliesToOpenConnections) {
  commit_put(1, "key", "value");
  const auto channel = connect_client(0, {Access::kReadOnly, kContainer, 5});
  const auto read_key = [&] {
    return describe_value(simulation.run_task(start_call(*channel, make_get(1, "key"))));
  };
  EXPECT_EQ(read_key(), "value");
  coordinator.state.add_revoked_credentials(5);
  publish_state();
  EXPECT_EQ(read_key(), "<permission_denied>");
}

TEST_F(RequestRouterTest, IssuedCredentialWithoutARecordHasEnded) {
  commit_put(1, "key", "value");
  coordinator.state.set_next_credential(6);
  publish_state();
  const auto read_key = [&](uint64_t credential_id) {
    const auto holder = connect_client(0, {Access::kReadOnly, kContainer, credential_id});
    return describe_value(simulation.run_task(start_call(*holder, make_get(1, "key"))));
  };
  EXPECT_EQ(read_key(5), "<permission_denied>");
  EXPECT_EQ(read_key(6), "value");  // Its directive may be in transit.
}

TEST_F(RequestRouterTest, OperatorRevokesACredentialAtAServerWithoutALeader) {
  commit_put(1, "key", "value");
  simulation.isolate_node(coordinator_node);
  wire::Message request;
  request.mutable_revoke_credential()->set_credential(5);
  const auto other_holder = connect_client(0, {Access::kReadWrite, kContainer, 6});
  EXPECT_EQ(simulation.run_task(start_call(*other_holder, request)).status().code(),
            ErrorCode::kPermissionDenied);
  ASSERT_TRUE(call_server(0, request).is_ok());
  const auto holder = connect_client(0, {Access::kReadOnly, kContainer, 5});
  EXPECT_EQ(describe_value(simulation.run_task(start_call(*holder, make_get(1, "key")))),
            "<permission_denied>");
}

// See journal/bugs/operations/cut-off-server-accepts-revoked-credential.md.
TEST_F(RequestRouterTest, KnownIssueRevocationAppliesAtAServerThatOnlyTheHolderReaches) {
  commit_put(1, "key", "value");
  simulation.isolate_node(coordinator_node);
  coordinator.state.add_revoked_credentials(5);
  publish_state();
  simulation.run_for(std::chrono::minutes(1));
  const auto holder = connect_client(0, {Access::kReadOnly, kContainer, 5});
  const std::string value =
      describe_value(simulation.run_task(start_call(*holder, make_get(1, "key"))));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "value"), "value");
}

TEST_F(RequestRouterTest, CredentialExpiresAtAServerThatIsCutOffFromTheCoordinators) {
  commit_put(1, "key", "value");
  wire::CredentialInfo& credential = *coordinator.state.add_credentials();
  credential.set_id(5);
  credential.add_containers(kContainer.value);
  credential.set_expiry_unix_ms(coordinator_node.get_unix_milliseconds() + 60'000);
  publish_state();
  simulation.isolate_node(coordinator_node);
  const auto read_key = [&](uint64_t credential_id) {
    const auto holder = connect_client(0, {Access::kReadOnly, ContainerId(), credential_id});
    return describe_value(simulation.run_task(start_call(*holder, make_get(1, "key"))));
  };
  EXPECT_EQ(read_key(5), "value");
  EXPECT_EQ(read_key(6), "<unavailable>");  // The server cannot know its containers or expiry.
  simulation.run_for(std::chrono::minutes(1));
  EXPECT_EQ(read_key(5), "<permission_denied>");
}

TEST_F(RequestRouterTest, InvalidRequestsGetErrorsAndChangeNothing) {
  commit_put(1, "key", "value");
  std::vector<wire::Message> requests(6);
  requests[1].mutable_directive()->set_is_complete(true);
  requests[2].mutable_read_transfer()->mutable_batch_query()->add_selections();
  auto& selection = *requests[3].mutable_read_transfer()->mutable_batch_query()->add_selections();
  selection.set_share_count(1);
  selection.add_present_ranges()->set_first_sequence(1);
  requests[4].mutable_open_transfer()->set_group(~0U);
  requests[5].mutable_read_transfer()->set_transfer_id(1);
  for (const wire::Message& request : requests) EXPECT_FALSE(call_server(0, request).is_ok());
  EXPECT_EQ(read_value(0, 1, "key"), "value");
}

}  // namespace
}  // namespace epochstore::server
