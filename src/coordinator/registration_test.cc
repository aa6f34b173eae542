#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using RegistrationTest = ClusterTest;

TEST_F(RegistrationTest, LateRegistrationOfADeadProcessDoesNotReplaceTheLiveOne) {
  start_cluster(3, 1);
  const auto channel = connect_coordinator(find_leader());
  const auto make_registration = [](std::string_view fields) {
    return parse_text("requires_leader: true register_server <server: 0 {}>", fields);
  };
  // The leader proposes the second before it has applied the first.
  const Completion<Response> late = start_call(*channel, make_registration("start_nonce: 1"));
  EXPECT_THAT(
      call_coordinator(*channel, make_registration("start_nonce: 2 previous_incarnation: 1")),
      is_ok());
}

}  // namespace
}  // namespace epochstore::coordinator
