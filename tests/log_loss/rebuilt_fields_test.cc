// Compares a state with its rebuild field by field. A new field of the state fails this test until
// the test populates it and the rebuild restores it, or until one of the two lists has it.
#include <google/protobuf/text_format.h>

#include "consensus/log_file.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// An entry covers the fields below it.
const std::set<std::string> kFieldsThatDiffer = {
    // Above every value that the lost log may have used.
    "map.version",
    "next_container",
    "next_credential",
    "min_credential",
    "calls",
    "lineage.forgotten_through",
    "lineage.last_revisions",
    "lineage.rebuild_number",
    "containers.info.next_epoch",
    "containers.info.rebuilds",
    // The clock continues from the last commit.
    "uptime_ms",
    "outage_ms",
    "lineage.hold",
    "lineage.unconfirmed_restart_revision",
    "lineage.majority_restart_uptime_ms",
    // The first leader records its own.
    "lineage.roster",
    "lineage.unconfirmed_roster_revision",
    // Servers report these again.
    "processes",
    "containers.published_epoch",
    "containers.unpublished_commits",
    "containers.retention.replicated_epoch",
    "containers.retention.replicated_through",
    "containers.retention.held_epoch_limit",
    // Running launches are fenced, and their epochs are aborted.
    "run_processes",
    "attachments",
    "token_results",
    "timers",
    "containers.open_epochs",
    "containers.contested_abort_revision",
    "containers.ownership",
    "containers.opening_positions",
    "containers.write_history",
    // Named snapshots replace these references.
    "containers.retention.pins",
    "containers.retention.released_pins",
    "containers.retention.hold_epochs",
    "lineage.awaited_coordinators",
    "containers.superseded_commits",
    // Lost.
    "audit_records",
    "credentials",
    "maintenance",
    "containers.outcomes.recent",
    "containers.profiles",
};

// They are compared, but the state of this test lacks them.
const std::set<std::string> kUnpopulatedFields = {
    // Set only in messages.
    "map.packed_groups",
    "containers.info.retained_epochs",
    "containers.info.open_epochs",
    "containers.info.owner_generation",
    "containers.info.active_run",
    "containers.info.pins_to_check",
    "containers.info.catalog_epoch",
    "containers.info.run_openers",
    "containers.info.stored_bytes",
    "containers.info.logical_bytes",
    "containers.info.used_bytes",
    "containers.info.replicated_epoch",
    "containers.info.retained_commit_unix_ms",
    "containers.retention.named_snapshots.pin",
    "containers.retention.named_snapshots.holder",
    "containers.retention.named_snapshots.last_contact_unix_ms",
    "containers.retention.named_snapshots.time_to_live_ms",
    "containers.retention.named_snapshots.held_bytes",
    "containers.retention.named_snapshots.can_prune",
    // Set only during a move or while a server lags.
    "map.groups.members.is_learner",
    "map.groups.members.replaced_server",
    "map.groups.members.departure_version",
    "map.witnesses.next_servers",
    "containers.histories.digests",
    "containers.histories.missed",
    // Set only by a credential.
    "containers.retention.named_snapshots.creator_credential",
    // Set only by a rebuild.
    "containers.retention.named_snapshots.is_recovered",
    // Set only by a loss, an upgrade or a refused log.
    "containers.histories.accepted_losses",
    "containers.info.last_legacy_epoch",
    "containers.info.original_id",
    "containers.info.restart_choice",
    "containers.info.name_digests.first_assumed_epoch",
    "lineage.refusing_servers",
    "lineage.rebuild_limits",
};

std::vector<std::string> format_values(const Message& message, const FieldDescriptor* field) {
  std::vector<std::string> values(
      field->is_repeated() ? message.GetReflection()->FieldSize(message, field) : 1);
  for (int index = 0; index < std::ssize(values); ++index) {
    google::protobuf::TextFormat::PrintFieldValueToString(
        message, field, field->is_repeated() ? index : -1, &values[index]);
  }
  return values;
}

// Adds the paths of the fields that have a value other than the default.
void compare_fields(const Message& expected, const Message& actual, const std::string& prefix,
                    std::set<std::string>& populated_paths) {
  const auto& reflection = *expected.GetReflection();
  for (int index = 0; index < expected.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = expected.GetDescriptor()->field(index);
    const std::string path = prefix + field->name();
    if (kFieldsThatDiffer.contains(path)) continue;
    if (field->is_repeated() ? reflection.FieldSize(expected, field) != 0
                             : reflection.HasField(expected, field)) {
      populated_paths.insert(path);
    }
    if (!field->message_type()) {
      EXPECT_EQ(format_values(actual, field), format_values(expected, field)) << path;
    } else if (!field->is_repeated()) {
      if (!reflection.HasField(expected, field) && !reflection.HasField(actual, field)) continue;
      compare_fields(reflection.GetMessage(expected, field), reflection.GetMessage(actual, field),
                     path + ".", populated_paths);
    } else {
      const int count = reflection.FieldSize(expected, field);
      EXPECT_EQ(reflection.FieldSize(actual, field), count) << path;
      for (int entry = 0; entry < std::min(count, reflection.FieldSize(actual, field)); ++entry) {
        compare_fields(reflection.GetRepeatedMessage(expected, field, entry),
                       reflection.GetRepeatedMessage(actual, field, entry), path + ".",
                       populated_paths);
      }
    }
  }
}

void expect_populated_fields(const google::protobuf::Descriptor& type, const std::string& prefix,
                             const std::set<std::string>& populated_paths) {
  for (int index = 0; index < type.field_count(); ++index) {
    const std::string path = prefix + type.field(index)->name();
    if (kFieldsThatDiffer.contains(path) || kUnpopulatedFields.contains(path)) continue;
    if (!populated_paths.contains(path)) {
      ADD_FAILURE() << "the test neither populates nor lists the field " << path;
    } else if (type.field(index)->message_type()) {
      expect_populated_fields(*type.field(index)->message_type(), path + ".", populated_paths);
    }
  }
}

class RebuiltFieldsTest : public testing::Test, public TestCluster {
 protected:
  // Some of the servers are no witnesses.
  RebuiltFieldsTest() : TestCluster(/*server_count=*/16, /*seed=*/1, /*group_count=*/8) {}

  void expect_success(const wire::Message& request) {
    EXPECT_EQ(call_leader(request).status().to_string(), "ok") << request.ShortDebugString();
  }

  void populate_state() {
    ASSERT_TRUE(create_container("ocean").is_ok());
    expect_success(parse_text("create_container <name: 'empty' data_count: 2 group_count: 3>"));
    expect_success(parse_text(
        "update_container <container: 1 has_accepted_loss: true lost_groups: 0 "
        "settings <retain_count: 3 quota_bytes: 1000000000 is_replication_deferred: true "
        "retain_by_age <rules <interval_ms: 5000 duration_ms: 3600000>>>>"));
    expect_success(parse_text("issue_credential <container: 1>"));
    expect_success(parse_text("take_over <container: 1 run_id: 'run' pin: 7>"));
    for (EpochNumber epoch = 1; epoch <= 8; ++epoch) {
      ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
      if (epoch == 2) ASSERT_TRUE(name_snapshot("second").is_ok());
      simulation.run_for(2s);
    }
    expect_success(parse_text("lock_named_snapshot <container: 1 name: 'second'>"));
    expect_success(coordinator::make_release(7));
    expect_success(coordinator::make_join(9));
    expect_success(coordinator::make_abort(9));
    expect_success(parse_text("set_placement <placement: EQUAL>"));
    expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
    simulation.run_for(1min);
  }

  // Stops the coordinators.
  coordinator::stored::Snapshot load_state() {
    // Each read adds an entry, so the log's snapshot then covers all changes.
    for (uint64_t count = 0; count < 8 * definition.settings.log_snapshot_entry_count; ++count) {
      expect_success(parse_text("list_containers <>"));
    }
    simulation::SimulatedNode& node = simulation.add_node("log-reader");
    node.get_disk().restore_image(replace_logs({})[0]);
    const auto log = simulation.run_task(consensus::load_log(node.get_disk()));
    coordinator::stored::Snapshot snapshot;
    EXPECT_TRUE(snapshot.ParseFromString(
        std::string(concatenate_buffers(log->state.snapshot_state).view())));
    return snapshot;
  }
};

TEST_F(RebuiltFieldsTest, RebuildRestoresEveryFieldThatIsNotListed) {
  populate_state();
  const coordinator::stored::Snapshot expected = load_state();
  ASSERT_EQ(expected.containers_size(), 2);
  coordinator::stored::Snapshot actual = rebuild_log()->snapshot;
  auto& snapshots = *actual.mutable_containers(0)->mutable_retention()->mutable_named_snapshots();
  const auto is_added = [](const auto& snapshot) {
    return snapshot.name().starts_with("recovered-");
  };
  snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_added), snapshots.end());

  std::set<std::string> populated_paths;
  compare_fields(expected, actual, "", populated_paths);
  expect_populated_fields(*expected.GetDescriptor(), "", populated_paths);
}

}  // namespace
}  // namespace epochstore::log_loss
