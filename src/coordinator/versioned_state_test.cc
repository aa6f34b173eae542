#include "coordinator/versioned_state.h"

#include "coordinator/test_messages.h"
#include "migration/log_v8/stored.pb.h"

namespace epochstore::coordinator {
namespace {

using enum ErrorCode;
using ::testing::ElementsAre;
using wire::EpochInfo;

// A log of format `version_`, with container 1. Its epochs write nothing.
class VersionedStateTest : public ::testing::Test {
 protected:
  void create_log(uint32_t version) {
    state_ = std::make_unique<VersionedState>();
    version_ = version;
    committed_epoch_ = 0;
    apply_request("create_container <name: 'ocean'>");
  }

  Status apply_entry(const std::string& entry) {
    Changes changes;
    return get_status(state_->apply_entry(entry, changes));
  }
  std::string make_old_entry(std::string_view command) const {
    return parse_text<migration::log_v8::stored::LogEntry>(
               "format_version: {} unix_ms: 1000 leadership: {} commands <{}>", version_,
               version_ < 3 ? 0 : 7, command)
        .SerializeAsString();
  }
  void apply_command(std::string_view command) {
    EXPECT_THAT(apply_entry(make_old_entry(command)), is_ok());
  }
  void apply_request(std::string_view request, std::string_view flags = "") {
    apply_command(fmt::format("request <message <{}> {}>", request, flags));
  }

  void join_epoch(EpochNumber epoch) {
    apply_request(fmt::format(
        "join_epoch <container: 1 epoch: {} run_id: 'run' writer_count: 1 ranks <session: 1>>",
        epoch));
  }
  void seal_epoch(EpochNumber epoch) {
    join_epoch(epoch);
    apply_request(fmt::format("finish_epoch <container: 1 epoch: {} ranks <session: 1>>", epoch));
  }
  void decide_epoch(EpochNumber epoch) {
    apply_command(fmt::format("commit_epoch <container: 1 epoch: {} base_epoch: {}>", epoch,
                              std::exchange(committed_epoch_, epoch)));
  }
  void commit_epoch(EpochNumber epoch) {
    seal_epoch(epoch);
    decide_epoch(epoch);
    apply_command(fmt::format("record_publication <container: 1 epoch: {}>", epoch));
  }

  void reload_state() {
    const std::string snapshot = save_snapshot(*state_);
    state_ = std::make_unique<VersionedState>();
    EXPECT_THAT(state_->restore_snapshot(snapshot), is_ok());
  }
  void upgrade_log() {
    EXPECT_TRUE(state_->needs_upgrade());
    EXPECT_THAT(apply_entry(VersionedState::make_upgrade_entry(2000, 9)), is_ok());
    EXPECT_FALSE(state_->needs_upgrade());
  }

  const Container& get_container() const { return state_->get_state().get_containers().at(1); }
  EpochInfo::State get_epoch_state(EpochNumber epoch) const {
    return get_container().describe_epoch(epoch).state();
  }

  std::unique_ptr<VersionedState> state_ = std::make_unique<VersionedState>();
  uint32_t version_ = migration::kLastOldLogFormat;
  EpochNumber committed_epoch_ = 0;
};

TEST_F(VersionedStateTest, UpgradeKeepsCommitsAndLetsNoOtherEpochCommit) {
  for (uint32_t version = 1; version < kFormatVersion; ++version) {
    SCOPED_TRACE(version);
    std::set<std::string> snapshots;
    for (const bool has_snapshot : {false, true}) {
      create_log(version);
      commit_epoch(1);
      seal_epoch(2);
      if (has_snapshot) reload_state();
      join_epoch(3);
      upgrade_log();
      EXPECT_EQ(get_epoch_state(1), EpochInfo::COMMITTED);
      for (const EpochNumber epoch : {2, 3}) {
        EXPECT_EQ(get_epoch_state(epoch), version < 3 ? EpochInfo::ABORTED : EpochInfo::OPEN);
        EXPECT_TRUE(version < 3 || get_container().get_open_epochs().at(epoch).is_obsolete());
      }
      // Only a log without an id gets a revision before the servers have confirmed it.
      EXPECT_EQ(state_->get_state().get_revision().leadership(), version < 3 ? 9 : 7);
      snapshots.insert(save_snapshot(*state_));
    }
    EXPECT_EQ(snapshots.size(), 1);
  }
}

TEST_F(VersionedStateTest, SnapshotBeforeTheFirstEntryAdmitsOldEntries) {
  reload_state();
  apply_request("create_container <name: 'ocean'>");
  upgrade_log();
  EXPECT_EQ(get_container().get_name(), "ocean");
}

TEST_F(VersionedStateTest, EmptyOldSnapshotEqualsAnEmptyLog) {
  const std::string entry = parse_text<stored::LogEntry>(
                                "format_version: {} leadership: 9 commands <request <message "
                                "<create_container <name: 'a'>>>>",
                                kFormatVersion)
                                .SerializeAsString();
  ASSERT_THAT(apply_entry(entry), is_ok());
  const std::string expected = save_snapshot(*state_);
  ASSERT_THAT(state_->restore_snapshot(migration::OldLogState().save_snapshot()), is_ok());
  ASSERT_THAT(apply_entry(entry), is_ok());
  EXPECT_EQ(save_snapshot(*state_), expected);
}

TEST_F(VersionedStateTest, NewSnapshotReplacesAnOldState) {
  create_log(8);
  commit_epoch(1);
  upgrade_log();
  const std::string snapshot = save_snapshot(*state_);
  create_log(8);
  ASSERT_THAT(state_->restore_snapshot(snapshot), is_ok());
  EXPECT_FALSE(state_->needs_upgrade());
  EXPECT_EQ(get_container().get_committed_epoch(), 1);
}

TEST_F(VersionedStateTest, RefusesUnknownFormatsAndOldEntriesAfterTheUpgrade) {
  create_log(8);
  upgrade_log();
  EXPECT_THAT(apply_entry(make_old_entry("end_refusal: 1")), has_code(kVersionMismatch));
  EXPECT_THAT(apply_entry("\x08\x63"), has_code(kVersionMismatch));
  EXPECT_THAT(apply_entry("\xff"), has_code(kCorruption));
  EXPECT_THAT(state_->restore_snapshot(""), has_code(kCorruption));
  EXPECT_THAT(state_->restore_snapshot("\x08\x08\xff"), has_code(kCorruption));
}

TEST_F(VersionedStateTest, DeletionInFormat2IsForced) {
  for (const uint32_t version : {2, 3}) {
    create_log(version);
    join_epoch(1);
    apply_request("delete_container <container: 1>");
    upgrade_log();
    EXPECT_EQ(state_->get_state().get_containers().empty(), version == 2);
  }
}

TEST_F(VersionedStateTest, UpgradeFromFormat3To4ReplaysWithoutAbortsOrProfiles) {
  create_log(3);
  seal_epoch(1);
  version_ = 4;
  decide_epoch(1);
  upgrade_log();
  EXPECT_EQ(get_epoch_state(1), EpochInfo::COMMITTED);
  EXPECT_FALSE(get_container().describe_profile(1, 2000));
}

TEST_F(VersionedStateTest, TakeoverInFormat3KeepsThePreviousPin) {
  for (const uint32_t version : {3, 4}) {
    create_log(version);
    apply_request("take_over <container: 1 run_id: 'first' pin: 1>");
    apply_request(
        "take_over <container: 1 run_id: 'next' pin: 2 expected_generation: 1 force: true>");
    upgrade_log();
    EXPECT_EQ(get_container().get_retention().get_pins().size(), version == 3 ? 2 : 1);
  }
}

// A leader of that format answered clients before it logged the publication.
TEST_F(VersionedStateTest, CommitOfFormat5IsNeverHidden) {
  create_log(5);
  commit_epoch(1);
  seal_epoch(2);
  decide_epoch(2);
  upgrade_log();
  EXPECT_EQ(get_container().get_visible_epoch(), 2);
}

TEST_F(VersionedStateTest, CommitOfFormat6ReleasesEpochsAtItsDecision) {
  create_log(6);
  for (const EpochNumber epoch : {1, 2}) commit_epoch(epoch);
  seal_epoch(3);
  decide_epoch(3);
  upgrade_log();
  EXPECT_THAT(get_container().get_retention().list_retained_epochs(), ElementsAre(2, 3));
}

TEST_F(VersionedStateTest, OnlyAPendingLossOfNamesNeedsARestartChoice) {
  const std::map<std::string_view, bool> needs_choice{
      {"last_lost_epoch: 3 has_lost_names: true", true},
      {"last_lost_epoch: 2 has_lost_names: true", false},
      {"last_lost_epoch: 3", false}};
  for (const auto& [fields, expected] : needs_choice) {
    create_log(migration::kLastOldLogFormat);
    commit_epoch(1);
    apply_request(fmt::format("create_named_snapshot <container: 1 name: 'loss' {}>", fields));
    for (const EpochNumber epoch : {2, 3}) commit_epoch(epoch);
    upgrade_log();
    reload_state();
    EXPECT_EQ(get_container().get_info().has_restart_choice(), expected) << fields;
    EXPECT_FALSE(get_container().get_info().restart_choice().has_epoch());
    EXPECT_EQ(get_container().get_retention().get_named_snapshots().at("loss").epoch(), 1);
  }
}

TEST_F(VersionedStateTest, FullDriveInFormat6RefusesExistingNamesToo) {
  for (const uint32_t version : {6, 7}) {
    create_log(version);
    apply_request("create_named_snapshot <container: 1 name: 'old'>");
    apply_request("create_named_snapshot <container: 1 name: 'old' epoch: 0 last_lost_epoch: 3>",
                  "refuses_growth: true");
    migration::log_v8::stored::Snapshot snapshot;
    ASSERT_TRUE(snapshot.ParseFromString(save_snapshot(*state_)));
    EXPECT_EQ(snapshot.containers(0).retention().named_snapshots(0).last_lost_epoch(),
              version == 6 ? 0 : 3);
  }
}

}  // namespace
}  // namespace epochstore::coordinator
