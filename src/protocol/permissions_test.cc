#include "protocol/permissions.h"

#include <gtest/gtest.h>

#include <set>

namespace epochstore {
namespace {

TEST(PermissionsTest, EveryRequestTypeHasAnEntry) {
  // Besides the fields whose names end in "_response".
  const std::set<std::string> other_responses = {"call_forgotten",
                                                 "cluster_map",
                                                 "cluster_map_delta",
                                                 "cluster_status",
                                                 "container_details_list",
                                                 "container_info",
                                                 "container_list",
                                                 "coordinator_replacements",
                                                 "credential_info",
                                                 "credential_list",
                                                 "directive",
                                                 "empty",
                                                 "epoch_info",
                                                 "epoch_list",
                                                 "error",
                                                 "group_layout",
                                                 "inventory",
                                                 "leader_announcement",
                                                 "loss_list",
                                                 "node_status",
                                                 "pin_info",
                                                 "pin_list",
                                                 "relay_responses"};
  const auto& body = *wire::Message::descriptor()->FindOneofByName("body");
  for (int index = 0; index < body.field_count(); ++index) {
    const std::string& name = body.field(index)->name();
    const bool is_response = name.ends_with("_response") || other_responses.contains(name);
    const auto type = static_cast<wire::Message::BodyCase>(body.field(index)->number());
    EXPECT_NE(find_permission(type).has_value(), is_response)
        << "add " << name << " to find_permission(), or if it is a response, to this test";
  }
}

TEST(PermissionsTest, TypeWithoutAnEntryNeedsTheClusterKeyAndIsAudited) {
  wire::Message message;
  message.mutable_directive();
  EXPECT_TRUE(get_permission(message).is_audited);
  for (const Access access : {Access::kReadWrite, Access::kReadOnly, Access::kMonitor}) {
    const Principal principal{.access = access, .credential_id = 7};
    EXPECT_EQ(CredentialCheck{principal}.check_permission(message).to_string(),
              "permission_denied: credential 7 does not permit directive, which needs the cluster "
              "key");
  }
}

}  // namespace
}  // namespace epochstore
