#include "coordinator/state/route_fence.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

RC_GTEST_PROP(RouteFenceTest, RefusesExactlyTheRelayedRequestsOfEarlierAttachments, ()) {
  StateMachine state;
  std::map<uint64_t, uint32_t> highest_attachments;
  for (const auto& [is_relayed, should_restore] :
       *rc::gen::arbitrary<std::vector<std::pair<bool, bool>>>()) {
    if (should_restore) state = *StateMachine::restore_snapshot(save_snapshot(state));
    wire::Message request;
    request.mutable_release_pin();
    wire::Route& route = *request.mutable_route();
    route.set_client_id(*rc::gen::inRange<uint64_t>(1, 4));
    route.set_attachment(*rc::gen::inRange<uint32_t>(0, 8));
    route.set_is_relayed(is_relayed);
    Changes changes;
    const Reply reply = state.apply_command(make_request_command({}, request), 0, changes);
    uint32_t& highest = highest_attachments[route.client_id()];
    RC_ASSERT((reply.status().code() == ErrorCode::kFenced) ==
              (is_relayed && route.attachment() < highest));
    highest = std::max(highest, route.attachment());
  }
}

TEST(RouteFenceTest, ACredentialFencesNoClientOfAnotherCredential) {
  StateMachine state;
  Changes changes;
  wire::Message request;
  request.mutable_create_container()->set_name("ocean");
  const Reply reply = state.apply_command(make_request_command({}, request), 0, changes);
  const ContainerId container(reply->container_info().id());
  request.mutable_release_pin()->set_container(container.value);
  request.mutable_route()->set_client_id(7);
  request.mutable_route()->set_is_relayed(true);
  const auto apply_request = [&](uint64_t credential, uint32_t attachment) {
    request.mutable_route()->set_attachment(attachment);
    const Principal principal{Access::kReadOnly, container, credential};
    return state.apply_command(make_request_command(principal, request), 0, changes).status();
  };
  EXPECT_EQ(apply_request(/*credential=*/1, /*attachment=*/5).to_string(), "ok");
  state = *StateMachine::restore_snapshot(save_snapshot(state));
  EXPECT_EQ(apply_request(/*credential=*/2, /*attachment=*/0).to_string(), "ok");
  EXPECT_EQ(apply_request(/*credential=*/1, /*attachment=*/0).code(), ErrorCode::kFenced);
}

TEST(RouteFenceTest, ARetryOverAnotherRouteGetsTheFirstAnswer) {
  StateMachine state;
  Changes changes;
  wire::Message request;
  request.mutable_create_container()->set_name("ocean");
  *request.mutable_call() =
      parse_text<wire::CallIdentity>("caller: 1 sequence: 1 first_pending_sequence: 1 position <>");
  request.mutable_route()->set_is_relayed(true);
  ASSERT_TRUE(state.apply_command(make_request_command({}, request), 0, changes).is_ok());
  request.mutable_route()->set_is_relayed(false);
  request.mutable_route()->set_attachment(1);
  EXPECT_TRUE(state.apply_command(make_request_command({}, request), 0, changes).is_ok());
}

}  // namespace
}  // namespace epochstore::coordinator
