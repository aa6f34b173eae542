// Sends each type of request with each kind of credential to every role of a cluster.
#include "coordinator/state/request_traits.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "protocol/data/batch.h"
#include "protocol/permissions.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using google::protobuf::FieldDescriptor;
using Names = std::set<std::string>;

Names unite_names(Names first, const Names& second) {
  first.insert(second.begin(), second.end());
  return first;
}

// These repeat docs/guides/security.md, independently of the product's table. Any other request
// needs the cluster key.
const Names kUnscopedRequests = {"ping", "get_cluster_map", "get_log_position",
                                 "list_container_details", "list_containers"};
const Names kCommonRequests =
    unite_names(kUnscopedRequests, {"get_container", "get_epoch", "list_epochs", "list_pins"});
const Names kMonitorRequests =
    unite_names(kCommonRequests, {"get_cluster_status", "get_node_status"});
const Names kReaderRequests =
    unite_names(kCommonRequests, {"acquire_pin", "end_calls", "heartbeat", "list", "prune_pins",
                                  "read", "release_pin", "renew_pin", "verify", "wait_for_epoch"});
const Names kWriterRequests = unite_names(
    kReaderRequests, {"abort_epoch", "check_conflict", "claim_declarations",
                      "create_named_snapshot", "delete_named_snapshot", "end_run", "finish_epoch",
                      "join_epoch", "record_name_digest", "take_over", "write", "write_credit"});

// Sets the fields through which `body` names container 1, and those that precede the check of that.
void fill_request(google::protobuf::Message& body) {
  const auto& reflection = *body.GetReflection();
  for (int index = 0; index < body.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = body.GetDescriptor()->field(index);
    const std::string& name = field->name();
    if (name == "container") reflection.SetUInt64(&body, field, 1);
    if (name == "view") fill_request(*reflection.MutableMessage(&body, field));
    if (name == "limit" && field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
      reflection.SetUInt32(&body, field, 1);
    }
  }
}

std::map<std::string, wire::Message> make_requests() {
  std::map<std::string, wire::Message> requests;
  const auto& body = *wire::Message::descriptor()->FindOneofByName("body");
  for (int index = 0; index < body.field_count(); ++index) {
    const FieldDescriptor* field = body.field(index);
    if (!find_permission(static_cast<wire::Message::BodyCase>(field->number()))) continue;
    wire::Message& request = requests[field->name()];
    if (field->message_type() == nullptr) {
      request.GetReflection()->SetString(&request, field, "");
    } else {
      fill_request(*request.GetReflection()->MutableMessage(&request, field));
    }
  }
  // A writer may still abort and query the epochs from before its credential ended.
  requests["abort_epoch"] = parse_text("abort_epoch <container: 1 epoch: 100 rank: 0>");
  requests["get_epoch"] = parse_text("get_epoch <container: 1 epoch: 100>");
  requests["abort_epoch of an operator"] = parse_text("abort_epoch <container: 1 epoch: 100>");
  return requests;
}

class CredentialTest : public testing::Test, public TestCluster {
 protected:
  CredentialTest() {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(create_container("ice").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
  }

  Principal issue_credential(Access access, uint64_t container, uint64_t lifetime_ms = 0) {
    const Response response = call_leader(parse_text(
        "issue_credential <container: {} can_write: {} is_monitor: {} lifetime_ms: {}>", container,
        access == Access::kReadWrite, access == Access::kMonitor, lifetime_ms));
    simulation.run_for(2s);
    return {access, ContainerId(container), response->message.credential_info().id()};
  }

  // A request that waits for an event counts as permitted.
  bool is_denied(const simulation::SimulatedNode& node, const Principal& principal,
                 wire::Message request) {
    BufferList payload;
    if (request.has_write()) {
      BatchBuilder builder;
      builder.add_record({.kind = RecordKind::kPut, .key = "key"});
      payload.push_back(builder.finish({ContainerId(1), /*epoch=*/2, GroupId(0), {0, 1, 0}}).bytes);
    }
    Runtime& caller = simulation.add_node("caller", principal);
    Channel channel(caller, caller.get_network().connect(node.get_name()), definition.settings, {});
    const bool is_relay = request.has_relay_requests();
    std::optional<ErrorCode> code;
    channel.call(std::move(request), std::move(payload), [&](const Response& response) {
      code = response.status().code();
      if (!response.is_ok()) return;
      for (const auto& refusal : response->message.write_response().refusals()) {
        code = decode_error(refusal.error()).code();
      }
    });
    if (!simulation.run_until([&] { return code.has_value(); }, 1s)) return false;
    // A follower passes on every request but this one.
    return code == ErrorCode::kPermissionDenied || (is_relay && code == ErrorCode::kNotLeader);
  }

  // Sends each request to a server or to all coordinators, whichever serve its type.
  void expect_permitted_requests(const Principal& principal, const Names& permitted_names) {
    const Names shared_names = {"get_node_status", "revoke_credential"};
    for (const auto& [name, request] : make_requests()) {
      const bool is_permitted = permitted_names.contains(name);
      if (shared_names.contains(name) || !coordinator::get_request_traits(request)) {
        EXPECT_NE(is_denied(*server_nodes[0], principal, request), is_permitted) << name;
      }
      if (!coordinator::get_request_traits(request)) continue;
      for (const simulation::SimulatedNode* node : coordinator_nodes) {
        EXPECT_NE(is_denied(*node, principal, request), is_permitted)
            << name << " at " << node->get_name();
      }
    }
    EXPECT_EQ(check_snapshot(), "epoch 1");
  }
};

TEST_F(CredentialTest, ReadWriteCredential) {
  expect_permitted_requests(issue_credential(Access::kReadWrite, 1), kWriterRequests);
}

TEST_F(CredentialTest, ReadOnlyCredential) {
  expect_permitted_requests(issue_credential(Access::kReadOnly, 1), kReaderRequests);
}

TEST_F(CredentialTest, MonitorCredential) {
  expect_permitted_requests(issue_credential(Access::kMonitor, 0), kMonitorRequests);
}

TEST_F(CredentialTest, CredentialOfAnotherContainer) {
  expect_permitted_requests(
      issue_credential(Access::kReadWrite, 2),
      unite_names(kUnscopedRequests, {"end_calls", "heartbeat", "write_credit"}));
}

TEST_F(CredentialTest, RevokedCredential) {
  const Principal principal = issue_credential(Access::kReadWrite, 1);
  ASSERT_TRUE(call_leader(parse_text("revoke_credential <credential: {}>", principal.credential_id))
                  .is_ok());
  simulation.run_for(2s);
  expect_permitted_requests(principal, {"ping", "prune_pins", "release_pin"});
}

TEST_F(CredentialTest, ExpiredCredential) {
  const Principal principal = issue_credential(Access::kReadWrite, 1, /*lifetime_ms=*/1000);
  simulation.run_for(5s);
  expect_permitted_requests(principal, {"ping", "prune_pins", "release_pin"});
}

}  // namespace
}  // namespace epochstore::log_loss
