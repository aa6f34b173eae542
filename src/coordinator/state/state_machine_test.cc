#include "coordinator/state/state_machine.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "coordinator/placement/server_loads.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using enum ErrorCode;
using wire::EpochInfo;

// Four registered servers, one group on servers 0 to 2, and container 1.
class StateMachineTest : public ::testing::Test {
 protected:
  StateMachineTest() {
    auto format = parse_text<stored::Command>(
        "format <version: 1 groups <members <server: 0 assignment: 1> "
        "members <server: 1 assignment: 1> members <server: 2 assignment: 1>>>");
    *format.mutable_format()->mutable_servers() = make_initial_map(make_cluster(4, 1))->servers();
    EXPECT_THAT(apply_command(format), is_ok());
    for (uint32_t server = 0; server < 4; ++server)
      EXPECT_THAT(register_server(server, 1), is_ok());
    EXPECT_THAT(apply_request(parse_text("create_container <name: 'ocean'>")), is_ok());
  }

  Reply apply_command(const stored::Command& command) {
    Changes changes;
    return state_.apply_command(command, 1000, changes);
  }
  Reply apply_request(const wire::Message& request, const Principal& principal = {}) {
    return apply_command(make_request_command(principal, request));
  }
  void expect_success(const wire::Message& request) {
    EXPECT_THAT(apply_request(request), is_ok());
  }

  void expect_refusal(const stored::Command& command, ErrorCode code) {
    const std::string before = save_snapshot(state_);
    EXPECT_THAT(apply_command(command), has_code(code)) << command.ShortDebugString();
    EXPECT_TRUE(save_snapshot(state_) == before) << command.ShortDebugString();
  }
  void expect_refusal(const wire::Message& request, ErrorCode code,
                      const Principal& principal = {}) {
    expect_refusal(make_request_command(principal, request), code);
  }

  Reply register_server(uint32_t server, uint64_t nonce, uint64_t previous_incarnation = 0,
                        bool allow_takeover = false) {
    return apply_command(parse_text<stored::Command>(
        "register_server <request <server: {} start_nonce: {} previous_incarnation: {}> "
        "allow_takeover: {}>",
        server, nonce, previous_incarnation, allow_takeover));
  }

  // The epoch's only batch has the epoch's number.
  void seal_epoch(EpochNumber epoch, const std::vector<uint64_t>& dependencies = {}) {
    expect_success(make_join(epoch, 0, 1, dependencies));
    expect_success(make_finish(epoch, 0, {epoch}));
  }

  // Certified in incarnation 1 and assignment 1.
  stored::Command make_commit(EpochNumber epoch, const std::vector<uint32_t>& servers = {0, 1, 2}) {
    auto command = parse_text<stored::Command>(
        "commit_epoch <container: 1 epoch: {} base_epoch: {} map_version: 1 "
        "reporters: [0, 1, 2, 3] reporter_incarnations: [1, 1, 1, 1]>",
        epoch, get_container().get_committed_epoch());
    stored::CommitEpoch& commit = *command.mutable_commit_epoch();
    add_group_digest(GroupId(0), compute_digest({epoch}), *commit.mutable_digests());
    commit.add_copy_counts(servers.size());
    commit.mutable_copy_servers()->Add(servers.begin(), servers.end());
    return command;
  }

  void commit_epoch(EpochNumber epoch) {
    seal_epoch(epoch);
    EXPECT_THAT(apply_command(make_commit(epoch)), is_ok());
    publish_epoch(epoch);
  }

  void publish_epoch(EpochNumber epoch) {
    EXPECT_THAT(apply_command(parse_text<stored::Command>(
                    "record_publication <container: 1 epoch: {}>", epoch)),
                is_ok());
  }

  stored::Command make_change(std::string_view fields) {
    return parse_text<stored::Command>("change_members <map_version: {} {}>",
                                       state_.get_membership().get_map().version(), fields);
  }

  // The witnesses are of incarnation 1 and assignment 1.
  stored::Command make_removal(uint32_t server, const std::vector<uint32_t>& witnesses,
                               EpochNumber durable_through) {
    std::string fields;
    for (const uint32_t witness : witnesses) {
      fields += fmt::format(
          "witnesses <server: {} incarnation: 1 assignment: 1 containers: 1 durable_through: {}>",
          witness, durable_through);
    }
    return make_change(fmt::format("removals <server: {} {}>", server, fields));
  }

  const Container& get_container() const { return state_.get_containers().at(1); }
  EpochInfo::State get_state(EpochNumber epoch) const {
    return get_container().describe_epoch(epoch).state();
  }
  std::vector<EpochNumber> list_retained_epochs() const {
    return get_container().get_retention().list_retained_epochs();
  }

  std::vector<EpochNumber> list_visible_epochs() const {
    wire::ContainerInfo info = get_container().describe_container();
    get_container().hide_unpublished_commits(info);
    return {info.retained_epochs().begin(), info.retained_epochs().end()};
  }

  StateMachine state_;
};

// Container 1 has the code 2+2, with slots 0 to 3 on servers 0 to 3. Server 4 is a second holder of
// slot 0, and server 5 one of slot 3 in the failure domain of server 1.
class CodedStateMachineTest : public StateMachineTest {
 protected:
  CodedStateMachineTest() {
    state_ = {};
    stored::Command format;
    *format.mutable_format() = *make_initial_map(make_cluster(6, 1));
    format.mutable_format()->mutable_servers(5)->set_failure_domain("domain-1");
    EXPECT_THAT(apply_command(format), is_ok());
    for (uint32_t server = 0; server < 6; ++server)
      EXPECT_THAT(register_server(server, 1), is_ok());
    EXPECT_THAT(apply_command(make_layout("[0, 1, 2, 3]", 1)), is_ok());
    EXPECT_THAT(apply_command(make_change("additions <group: 1 server: 4 slot: 0> "
                                          "additions <group: 1 server: 5 slot: 3>")),
                is_ok());
    expect_success(parse_text("create_container <name: 'ocean' data_count: 2>"));
  }

  static stored::Command make_layout(std::string_view servers, uint32_t group_count) {
    return parse_text<stored::Command>(
        "add_layout <layout <group_count: {} data_count: 2> servers: {}>", group_count, servers);
  }

  stored::Command make_coded_commit(const std::vector<uint32_t>& servers, uint32_t group = 1) {
    stored::Command command = make_commit(1, servers);
    stored::CommitEpoch& commit = *command.mutable_commit_epoch();
    commit.MergeFrom(parse_text<stored::CommitEpoch>(
        "map_version: 3 reporters: [4, 5] reporter_incarnations: [1, 1]"));
    commit.mutable_digests()->set_groups(0, group);
    return command;
  }

  stored::Command make_coded_removal(uint32_t server, const std::vector<uint32_t>& witnesses) {
    stored::Command command = make_removal(server, witnesses, /*durable_through=*/0);
    stored::ChangeMembers::Removal& removal =
        *command.mutable_change_members()->mutable_removals(0);
    removal.set_group(1);
    for (stored::Witness& witness : *removal.mutable_witnesses()) {
      witness.set_assignment(witness.server() < 4 ? 2 : 3);
    }
    return command;
  }
};

TEST_F(CodedStateMachineTest, CommitNeedsThreeSlotsThatSurviveTheLossOfADomain) {
  seal_epoch(1);
  expect_refusal(make_coded_commit({0, 1}), kUnavailable);
  expect_refusal(make_coded_commit({0, 1, 4}), kUnavailable);  // Two slots.
  expect_refusal(make_coded_commit({0, 1, 5}), kUnavailable);  // Two domains.
  expect_refusal(make_coded_commit({0, 1, 2, 3, 4, 5}, /*group=*/0), kInvalidArgument);
  EXPECT_THAT(apply_command(make_coded_commit({2, 4, 5})), is_ok());
  publish_epoch(1);
  EXPECT_EQ(get_container().describe_epoch(1).min_copy_count(), 2);
}

TEST_F(CodedStateMachineTest, RemovalNeedsWitnessesThatMakeTwoCopies) {
  expect_refusal(make_coded_removal(2, {0, 1, 4}), kConflict);
  expect_refusal(make_coded_removal(2, {0, 1, 5}), kConflict);
  EXPECT_THAT(apply_command(make_coded_removal(2, {0, 1, 3})), is_ok());
}

TEST_F(CodedStateMachineTest, MalformedLayoutsAndSlotsAreRefused) {
  expect_refusal(make_layout("[0, 1, 2, 3]", 2), kInvalidArgument);
  expect_refusal(make_layout("[0, 1, 2, 3, 0, 1, 2, 6]", 2), kNotFound);
  expect_refusal(make_layout("[0, 1, 2, 3, 0, 1, 2, 0]", 2), kConflict);
  EXPECT_THAT(apply_command(make_coded_removal(4, {0, 1, 2})), is_ok());
  expect_refusal(make_change("additions <group: 1 server: 4 slot: 4>"), kConflict);
}

TEST_F(StateMachineTest, RefusesContradictoryJoins) {
  expect_success(make_join(5, 0, 2));
  expect_success(make_join(5, 0, 2));  // A retry.
  wire::Message other_session = make_join(5, 1, 2);
  *other_session.mutable_join_epoch()->add_ranks() = make_join(5).join_epoch().ranks(0);
  other_session.mutable_join_epoch()->mutable_ranks(1)->set_session(999);
  expect_refusal(other_session, kConflict);
  wire::Message other_run = make_join(5, 1, 2);
  other_run.mutable_join_epoch()->set_run_id("other");
  expect_refusal(other_run, kConflict);
  expect_refusal(make_join(5, 1, 3), kConflict);
  expect_refusal(make_join(6, 2, 2), kInvalidArgument);
  expect_refusal(make_join(6, 0, 1, {6}), kInvalidArgument);
  expect_refusal(make_join(6, 0, kMaxWriterCount + 1), kLimitExceeded);
  expect_refusal(make_join(kMaxEpoch + 1), kLimitExceeded);
}

TEST_F(StateMachineTest, OnlyTheJoinedSessionFinishesOrAbortsARank) {
  expect_success(make_join(5, 0, 2));
  wire::Message finish = make_finish(5);
  finish.mutable_finish_epoch()->mutable_ranks(0)->set_session(999);
  expect_refusal(finish, kConflict);
  expect_refusal(make_finish(5, 1), kConflict);
  expect_refusal(parse_text("abort_epoch <container: 1 epoch: 5 rank: 0 session: 999>"), kConflict);
  expect_success(make_finish(5));
  expect_success(make_finish(5));
  EXPECT_EQ(get_state(5), EpochInfo::OPEN);
}

TEST_F(StateMachineTest, RefusesJoinsOfClosedAndAbortedEpochs) {
  commit_epoch(5);
  seal_epoch(8);
  expect_success(make_join(9));
  expect_success(make_abort(9));
  for (const EpochNumber epoch : {0, 4, 5, 7}) expect_refusal(make_join(epoch), kEpochClosed);
  expect_refusal(make_join(9), kEpochAborted);
  expect_success(make_join(8));  // A retry.
  EXPECT_EQ(get_container().describe_container().next_epoch(), 10);
}

TEST_F(StateMachineTest, LimitsOpenEpochs) {
  for (EpochNumber epoch = 1; epoch <= kMaxOpenEpochCount; ++epoch)
    expect_success(make_join(epoch));
  expect_refusal(make_join(kMaxOpenEpochCount + 1), kLimitExceeded);
}

TEST_F(StateMachineTest, CommitsOnlyTheLowestSealedEpochOnItsBase) {
  expect_success(make_join(1));
  seal_epoch(2);
  expect_refusal(make_commit(1), kConflict);
  const stored::Command early_commit = make_commit(2);
  expect_refusal(early_commit, kConflict);
  expect_success(make_finish(1, 0, {1}));
  EXPECT_THAT(apply_command(make_commit(1)), is_ok());
  expect_refusal(early_commit, kConflict);
  EXPECT_THAT(apply_command(make_commit(2)), is_ok());
  EXPECT_EQ(apply_request(make_abort(2))->epoch_info().state(), EpochInfo::COMMITTED);
}

TEST_F(StateMachineTest, CommitNeedsTheRanksDigestOnTwoMembers) {
  expect_success(make_join(1));
  expect_success(make_finish(1, 0, {77}));
  expect_refusal(make_commit(1), kConflict);
  expect_success(make_abort(1));
  seal_epoch(2);
  expect_refusal(make_commit(2, {0}), kUnavailable);
  expect_refusal(make_commit(2, {0, 0}), kUnavailable);
  expect_refusal(make_commit(2, {0, 3}), kUnavailable);
  EXPECT_THAT(apply_command(make_commit(2, {0, 2})), is_ok());
  EXPECT_EQ(get_container().describe_epoch(2).min_copy_count(), 2);
}

TEST_F(StateMachineTest, CommitIgnoresCertificatesOfEarlierIncarnations) {
  seal_epoch(1);
  EXPECT_THAT(register_server(1, 2), is_ok());
  expect_refusal(make_commit(1, {0, 1}), kUnavailable);
  EXPECT_THAT(apply_command(make_commit(1)), is_ok());
  EXPECT_EQ(get_container().describe_epoch(1).min_copy_count(), 2);
}

TEST_F(StateMachineTest, CommitIgnoresCertificatesOfEarlierAssignments) {
  seal_epoch(1);
  EXPECT_THAT(apply_command(make_removal(1, {0, 2}, 0)), is_ok());
  EXPECT_THAT(apply_command(make_change("additions <server: 1>")), is_ok());
  expect_refusal(make_commit(1, {0, 1}), kUnavailable);
}

TEST_F(StateMachineTest, AbortReachesDependentsButNotIndependentEpochs) {
  expect_success(make_join(1));
  seal_epoch(2, {1});
  seal_epoch(3);
  seal_epoch(4, {2, 3});
  expect_success(make_abort(1));
  EXPECT_EQ(get_state(2), EpochInfo::ABORTED);
  EXPECT_EQ(get_state(4), EpochInfo::ABORTED);
  EXPECT_THAT(get_container().describe_epoch(4).detail(), HasSubstr("epoch 2"));
  EXPECT_THAT(apply_command(make_commit(3)), is_ok());
  EXPECT_THAT(apply_request(make_join(5, 0, 2, {4})), has_code(kEpochAborted));
  EXPECT_EQ(get_state(5), EpochInfo::ABORTED);
}

TEST_F(StateMachineTest, CommitRechecksDependencies) {
  seal_epoch(2, {1});
  EXPECT_THAT(apply_command(make_commit(2)), has_code(kEpochAborted));
  EXPECT_EQ(get_container().get_committed_epoch(), 0);
}

TEST_F(StateMachineTest, TimeoutIsRefusedOnceTheBlamedRanksFinished) {
  for (const uint32_t rank : {0, 1}) expect_success(make_join(1, rank, 2));
  expect_success(make_finish(1, 0));
  const auto make_timeout = [](uint64_t client_id) {
    return parse_text<stored::Command>(
        "abort_epoch <container: 1 epoch: 1 blames_unfinished_ranks: true silent_clients: {}>",
        client_id);
  };
  expect_refusal(make_timeout(200), kConflict);
  EXPECT_THAT(apply_command(make_timeout(201)), is_ok());
  EXPECT_THAT(get_container().describe_epoch(1).detail(), HasSubstr("rank 1 (pid 301"));
}

TEST_F(StateMachineTest, RemovalNeedsTwoOtherCompleteMembersAtApplyTime) {
  commit_epoch(1);
  const stored::Command planned_at_epoch_1 = make_removal(2, {0, 1}, 1);
  commit_epoch(2);
  expect_refusal(planned_at_epoch_1, kConflict);
  expect_refusal(make_removal(2, {0}, 2), kConflict);
  expect_refusal(make_removal(2, {0, 0}, 2), kConflict);
  expect_refusal(make_removal(2, {0, 2}, 2), kConflict);
  expect_refusal(make_removal(2, {0, 3}, 2), kConflict);
  EXPECT_THAT(register_server(2, 2), is_ok());
  expect_refusal(make_removal(1, {0, 2}, 2), kConflict);
  EXPECT_THAT(apply_command(make_removal(2, {0, 1}, 2)), is_ok());
  EXPECT_THAT(state_.get_membership().get_groups_of(ServerId(2)), ElementsAre());
}

TEST_F(StateMachineTest, ReplacedProcessCannotRegisterAgain) {
  EXPECT_THAT(register_server(0, 1, 1), is_ok());
  EXPECT_EQ(state_.get_membership().get_process(ServerId(0)).incarnation(), 1);
  EXPECT_THAT(register_server(0, 2), is_ok());
  EXPECT_THAT(register_server(0, 1, 1), has_code(kConflict));
  EXPECT_THAT(register_server(0, 1, 1, true), is_ok());
  EXPECT_EQ(state_.get_membership().get_process(ServerId(0)).incarnation(), 3);
  EXPECT_THAT(register_server(4, 1), has_code(kNotFound));
}

TEST_F(StateMachineTest, KeepsThreeFailureDomains) {
  expect_success(parse_text("set_server_state <servers: 3 state: REMOVED>"));
  expect_refusal(parse_text("set_server_state <servers: 0 state: DRAINING>"), kConflict);
  expect_refusal(parse_text("set_server_state <servers: 3 state: ACTIVE>"), kConflict);
  expect_refusal(parse_text("set_server_state <servers: 9 state: DRAINING>"), kNotFound);
  EXPECT_THAT(register_server(3, 2), has_code(kNotFound));
  const wire::Message addition = parse_text("add_server <address: 'server-3' failure_domain: 'x'>");
  EXPECT_EQ(apply_request(addition)->add_server_response().server(), 4);
  EXPECT_EQ(apply_request(addition)->add_server_response().server(), 4);
}

TEST_F(StateMachineTest, RetainedSetIsNeverEnteredAgain) {
  commit_epoch(1);
  expect_success(make_acquire(11));
  commit_epoch(2);
  expect_success(parse_text("create_named_snapshot <container: 1 name: 'spin-up'>"));
  for (const EpochNumber epoch : {3, 4, 5}) commit_epoch(epoch);
  EXPECT_THAT(list_retained_epochs(), ElementsAre(1, 2, 4, 5));
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 9>>"));
  expect_refusal(make_acquire(12, "epoch: 3"), kSnapshotReleased);
  expect_refusal(make_acquire(12, "epoch: 6"), kNotFound);
  EXPECT_EQ(apply_request(make_acquire(12, "name: 'spin-up'"))->pin_info().epoch(), 2);
  expect_success(parse_text("delete_named_snapshot <container: 1 name: 'spin-up'>"));
  expect_success(make_release(11));
  EXPECT_THAT(list_retained_epochs(), ElementsAre(1, 2, 4, 5));  // retain_count covers them now.
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 2>>"));
  EXPECT_THAT(list_retained_epochs(), ElementsAre(2, 4, 5));
  expect_refusal(parse_text("delete_container <container: 1>"), kConflict);
}

TEST_F(StateMachineTest, PinsOfOneCredentialBlockNeitherOthersNorATakeover) {
  const Principal reader{Access::kReadOnly, ContainerId(1), 1};
  wire::Message request = make_acquire(1);
  for (uint64_t pin = 1; pin <= PinTable::kMaxPinCount; ++pin) {
    request.mutable_acquire_pin()->set_pin(pin);
    ASSERT_TRUE(apply_request(request, reader).is_ok());
  }
  constexpr uint64_t kUnusedPin = PinTable::kMaxPinCount + 1;
  EXPECT_THAT(apply_request(make_acquire(kUnusedPin), reader), has_code(kLimitExceeded));
  EXPECT_THAT(apply_request(make_acquire(kUnusedPin), {Access::kReadOnly, ContainerId(1), 2}),
              is_ok());
  expect_success(parse_text("take_over <container: 1 run_id: 'model' pin: {}>", kUnusedPin + 1));
}

TEST_F(StateMachineTest, AbortOfAVeryHighEpochLeavesTheLowerNumbers) {
  const auto get_next_epoch = [&] { return get_container().describe_container().next_epoch(); };
  commit_epoch(1);
  for (const EpochNumber epoch : {kMaxEpoch, kMaxEpoch - 1000}) {
    expect_success(make_join(epoch));
    EXPECT_EQ(get_next_epoch(), epoch + 1);
    expect_success(make_abort(epoch));
    EXPECT_EQ(get_next_epoch(), 2);
  }
  commit_epoch(kMaxEpoch - 1001);
  EXPECT_EQ(get_next_epoch(), kMaxEpoch - 999);
}

TEST_F(StateMachineTest, PinsFollowThePublicationOfEachQueuedCommit) {
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 1>>"));
  for (const EpochNumber epoch : {2, 4, 6}) {
    seal_epoch(epoch);
    ASSERT_THAT(apply_command(make_commit(epoch)), is_ok());
  }
  for (const EpochNumber epoch : {0, 2, 3, 6}) {
    publish_epoch(epoch);
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
    EXPECT_EQ(apply_request(make_acquire(epoch + 1))->pin_info().epoch(), epoch / 2 * 2);
  }
  EXPECT_THAT(list_retained_epochs(), ElementsAre(0, 2, 6));
}

TEST_F(StateMachineTest, QueuedCommitsKeepTheRetainedSetOfThePublishedOne) {
  constexpr EpochNumber kEpochCount = 20;
  expect_success(
      parse_text("update_container <container: 1 settings <retain_count: 3 "
                 "retain_by_age <rules <interval_ms: 4000 duration_ms: 8000>>>>"));
  const std::string initial_state = save_snapshot(state_);
  std::map<EpochNumber, std::vector<EpochNumber>> expected_epochs;
  for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
    state_.advance_uptime(1000 * epoch);
    commit_epoch(epoch);
    expected_epochs[epoch] = list_retained_epochs();
  }
  ASSERT_THAT(list_retained_epochs(), ElementsAre(12, 16, 18, 19, 20));

  state_ = *StateMachine::restore_snapshot(initial_state);
  for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
    state_.advance_uptime(1000 * epoch);
    seal_epoch(epoch);
    ASSERT_THAT(apply_command(make_commit(epoch)), is_ok());
  }
  for (const auto& [epoch, expected] : expected_epochs) {
    publish_epoch(epoch);
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
    EXPECT_EQ(list_visible_epochs(), expected);
    EXPECT_NE(get_container().get_retention().get_commit_unix_ms(expected.front()), 0);
    EXPECT_EQ(get_container().list_epochs_retained_after_publication(),
              expected_epochs[kEpochCount]);
  }
}

TEST_F(StateMachineTest, LowerRetainCountReleasesEpochsAtThePublication) {
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 3>>"));
  for (const EpochNumber epoch : {1, 2, 3}) commit_epoch(epoch);
  seal_epoch(4);
  ASSERT_THAT(apply_command(make_commit(4)), is_ok());
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 2>>"));
  EXPECT_THAT(list_visible_epochs(), ElementsAre(1, 2, 3));
  publish_epoch(4);
  EXPECT_THAT(list_visible_epochs(), ElementsAre(3, 4));
}

TEST_F(StateMachineTest, RestartChoiceRetainsItsEpochUntilTheNextCommitIsPublished) {
  for (const EpochNumber epoch : {1, 2, 3}) commit_epoch(epoch);
  expect_refusal(parse_text("update_container <container: 1 restart_choice <epoch: 1>>"),
                 kSnapshotReleased);
  expect_refusal(parse_text("update_container <container: 1 restart_choice <epoch: 4>>"),
                 kNotFound);
  expect_success(parse_text(
      "update_container <container: 1 settings <retain_count: 1> restart_choice <epoch: 2>>"));
  state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
  EXPECT_THAT(list_visible_epochs(), ElementsAre(2, 3));

  const Reply reply = apply_request(parse_text("take_over <container: 1 run_id: 'run' pin: 7>"));
  EXPECT_EQ(reply->take_over_response().restart_epoch(), 3);
  EXPECT_EQ(reply->take_over_response().restart_choice().epoch(), 2);
  expect_success(parse_text("release_pin <container: 1 pin: 7>"));
  expect_success(parse_text("end_run <container: 1 run_id: 'run' owner_generation: 1>"));
  seal_epoch(4);
  ASSERT_THAT(apply_command(make_commit(4)), is_ok());
  EXPECT_FALSE(get_container().get_info().has_restart_choice());
  EXPECT_THAT(list_visible_epochs(), ElementsAre(2, 3));
  publish_epoch(4);
  EXPECT_THAT(list_visible_epochs(), ElementsAre(4));
}

TEST_F(StateMachineTest, RestartChoiceThatNeedsNoCopyEndsTheEarlierOne) {
  for (const EpochNumber epoch : {1, 2}) commit_epoch(epoch);
  for (const char* fields : {"", "epoch: 2"}) {
    expect_success(parse_text("update_container <container: 1 restart_choice <epoch: 1>>"));
    expect_success(parse_text("update_container <container: 1 restart_choice <{}>>", fields));
    EXPECT_FALSE(get_container().get_info().has_restart_choice());
    EXPECT_EQ(get_container().get_retention().get_reference_count(1), 1);
  }
}

TEST_F(StateMachineTest, AcceptedLossWithdrawsTheConsentToOmissions) {
  commit_epoch(1);
  expect_success(
      parse_text("update_container <container: 1 restart_choice <epoch: 1 omits_lost: true>>"));
  EXPECT_TRUE(get_container().get_info().restart_choice().omits_lost());
  expect_success(parse_text("update_container <container: 1 has_accepted_loss: true>"));
  EXPECT_EQ(get_container().get_info().restart_choice().epoch(), 1);
  EXPECT_FALSE(get_container().get_info().restart_choice().omits_lost());
}

TEST_F(StateMachineTest, PinsAreIdempotent) {
  commit_epoch(1);
  expect_success(make_acquire(11));
  commit_epoch(2);
  EXPECT_EQ(apply_request(make_acquire(11))->pin_info().epoch(), 1);
  expect_refusal(parse_text<stored::Command>("expire_pin <container: 1 pin: 11>"), kNotFound);
  expect_success(make_release(11));
  expect_success(make_release(11));
  expect_refusal(make_acquire(11), kSnapshotReleased);
  expect_success(make_release(12));  // It overtook its acquire.
  expect_refusal(make_acquire(12), kSnapshotReleased);
}

TEST_F(StateMachineTest, RenewalOvertakesAProposedExpiry) {
  expect_success(make_acquire(11, "time_to_live_ms: 100"));
  state_.advance_uptime(99);
  expect_success(parse_text("renew_pin <container: 1 pin: 11>"));
  expect_refusal(
      parse_text<stored::Command>("expire_pin <container: 1 pin: 11 expiry_uptime_ms: 100>"),
      kConflict);
}

TEST_F(StateMachineTest, DeferredContainerKeepsItsReplicatedEpochThroughTheFinalization) {
  expect_success(parse_text(
      "update_container <container: 1 settings <retain_count: 1 is_replication_deferred: true>>"));
  commit_epoch(1);
  ASSERT_THAT(
      apply_command(parse_text<stored::Command>("record_replication <container: 1 epoch: 1>")),
      is_ok());
  for (uint32_t server = 0; server < 4; ++server) {
    ASSERT_THAT(apply_command(parse_text<stored::Command>(
                    "register_server <request <server: {} start_nonce: 2 "
                    "protocol_version: 9> allow_takeover: true>",
                    server)),
                is_ok());
  }
  expect_success(parse_text("finalize_upgrade <protocol_version: 9>"));
  seal_epoch(2);
  stored::Command commit = make_commit(2, {0, 1});
  std::ranges::fill(*commit.mutable_commit_epoch()->mutable_reporter_incarnations(), 2);
  ASSERT_THAT(apply_command(commit), is_ok());
  publish_epoch(2);
  EXPECT_THAT(list_retained_epochs(), ElementsAre(1, 2));
}

TEST_F(StateMachineTest, DeletingNamedSnapshotsOrOpenEpochsNeedsForce) {
  const wire::Message deletion = parse_text("delete_container <container: 1>");
  commit_epoch(1);
  expect_success(make_join(2));
  expect_refusal(deletion, kConflict);
  expect_success(make_abort(2));
  expect_success(parse_text("create_named_snapshot <container: 1 name: 'spin-up'>"));
  expect_refusal(deletion, kConflict);
  EXPECT_THAT(apply_request(deletion).status().message(), HasSubstr("spin-up"));
  const wire::Message forced_deletion = parse_text("delete_container <container: 1 force: true>");
  expect_success(make_acquire(11));
  expect_refusal(forced_deletion, kConflict);
  expect_success(make_release(11));
  expect_success(forced_deletion);
}

TEST_F(StateMachineTest, RevokedWriterLearnsOnlyTheDecisionsOfEarlierEpochs) {
  const Principal writer{Access::kReadWrite, ContainerId(1), 1};
  expect_success(parse_text("issue_credential <container: 1 can_write: true>"));
  EXPECT_THAT(apply_request(make_join(1), writer), is_ok());
  expect_success(parse_text("revoke_credential <credential: 1>"));
  EXPECT_THAT(state_.authorize_request(writer, parse_text("get_epoch <container: 1 epoch: 1>")),
              is_ok());
  for (const char* text : {"get_epoch <container: 1 epoch: 2>", "get_epoch <container: 2 epoch: 1>",
                           "abort_epoch <container: 1 epoch: 1>"}) {
    expect_refusal(parse_text("{}", text), kPermissionDenied, writer);
  }
  expect_refusal(make_finish(1), kPermissionDenied, writer);
  EXPECT_THAT(
      apply_request(parse_text("abort_epoch <container: 1 epoch: 1 rank: 0 session: 100>"), writer),
      is_ok());
}

TEST_F(StateMachineTest, ExpiredWriterLearnsOnlyTheDecisionsOfEarlierEpochs) {
  expect_success(parse_text("create_container <name: 'ice'>"));
  const Reply issued = apply_request(parse_text(
      "issue_credential <container: 2 other_containers: 1 can_write: true lifetime_ms: 1000>"));
  const Principal writer{Access::kReadWrite, ContainerId(), 1};
  EXPECT_THAT(apply_request(make_join(1), writer), is_ok());
  const auto apply_entry_at = [&](uint64_t unix_ms) {
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
    stored::LogEntry entry;
    entry.set_unix_ms(unix_ms);
    entry.set_leadership(1);
    Changes changes;
    state_.apply_entry(entry, changes);
  };
  const auto authorize = [&](const char* text) {
    return state_.authorize_request(writer, parse_text("{}", text));
  };
  apply_entry_at(issued->credential_info().expiry_unix_ms() - 1);
  EXPECT_THAT(authorize("get_epoch <container: 2 epoch: 1>"), is_ok());
  apply_entry_at(issued->credential_info().expiry_unix_ms());
  expect_refusal(make_finish(1), kPermissionDenied, writer);
  EXPECT_THAT(authorize("get_epoch <container: 1 epoch: 1>"), is_ok());
  EXPECT_THAT(authorize("get_epoch <container: 1 epoch: 2>"), has_code(kPermissionDenied));
  EXPECT_THAT(authorize("get_epoch <container: 2 epoch: 1>"), has_code(kPermissionDenied));
}

TEST_F(StateMachineTest, RetriesAreIdempotentAndIdsAreNotReused) {
  const auto make_call = [](int caller, std::string_view body) {
    return parse_text("{} call <caller: {} sequence: 1 first_pending_sequence: 1 position <>>",
                      body, caller);
  };
  const wire::Message first = make_call(1, "create_container <name: 'ice'>");
  EXPECT_EQ(apply_request(first)->container_info().id(), 2);
  EXPECT_EQ(apply_request(first)->container_info().id(), 2);
  const wire::Message creation = parse_text("create_container <name: 'ice'>");
  expect_refusal(creation, kAlreadyExists);
  const wire::Message deletion = make_call(2, "delete_container <container: 2>");
  expect_success(deletion);
  expect_success(deletion);
  expect_success(first);  // A delayed duplicate.
  EXPECT_EQ(state_.get_containers().size(), 1);
  EXPECT_EQ(apply_request(creation)->container_info().id(), 3);
}

TEST_F(StateMachineTest, CredentialsAreLimitedToTheirContainerAndAccess) {
  expect_success(parse_text("create_container <name: 'ice'>"));
  for (int count = 0; count < 2; ++count)
    expect_success(parse_text("issue_credential <container: 1>"));
  const Principal analyst{Access::kReadOnly, ContainerId(1), 1};
  const Principal writer{Access::kReadWrite, ContainerId(1), 2};
  const Principal foreign_principal{Access::kReadWrite, ContainerId(2), 3};
  EXPECT_THAT(apply_request(make_join(1), writer), is_ok());
  EXPECT_THAT(apply_request(make_acquire(11), writer), is_ok());
  EXPECT_THAT(apply_request(make_acquire(12), analyst), is_ok());

  for (const wire::Message& request :
       {make_join(2), make_finish(1), make_release(11),
        parse_text("abort_epoch <container: 1 epoch: 1 rank: 0 session: 100>"),
        parse_text("create_named_snapshot <container: 1 name: 'x'>"),
        parse_text("delete_named_snapshot <container: 1 name: 'x'>")}) {
    expect_refusal(request, kPermissionDenied, analyst);
    expect_refusal(request, kPermissionDenied, foreign_principal);
  }
  for (const char* text : {"get_container <container: 1>", "get_container <name: 'ocean'>",
                           "get_container <name: 'missing'>", "get_epoch <container: 1>",
                           "list_epochs <container: 1>", "list_pins <container: 1>",
                           "wait_for_epoch <container: 1>", "acquire_pin <container: 1>"}) {
    expect_refusal(parse_text("{}", text), kPermissionDenied, foreign_principal);
  }
  for (const char* text :
       {"abort_epoch <container: 1 epoch: 1>", "create_container <name: 'x'>",
        "update_container <container: 1>", "delete_container <container: 1>",
        "issue_credential <container: 1>", "renew_credential <credential: 1>",
        "revoke_credential <credential: 1>", "add_server <>", "set_server_state <>",
        "set_placement <>", "list_credentials <>", "get_cluster_status <>", "get_node_status <>",
        "set_maintenance <>", "register_server <>", "server_report <>", "consensus: 'x'"}) {
    expect_refusal(parse_text("{}", text), kPermissionDenied, writer);
  }
  expect_refusal(make_release(12, 8), kPermissionDenied, analyst);
  EXPECT_THAT(apply_request(make_release(12), analyst), is_ok());
  expect_success(parse_text("revoke_credential <credential: 1>"));
  expect_refusal(make_acquire(13), kPermissionDenied, analyst);
  expect_success(make_release(11, 0));
  expect_success(parse_text("delete_container <container: 1 force: true>"));
  EXPECT_THAT(state_.authorize_request(analyst, parse_text("get_cluster_map <>")),
              has_code(kNotFound));
}

TEST_F(StateMachineTest, StateIsBoundedOverAYearOfSparseEpochs) {
  constexpr EpochNumber kEpochCount = 35'040;
  size_t half_year_bytes = 0;
  for (EpochNumber step = 1; step <= kEpochCount; ++step) {
    const EpochNumber epoch = (1 << 21) + 900 * step;  // Equal encoded lengths.
    expect_success(make_join(epoch - 7));
    expect_success(make_abort(epoch - 7));
    commit_epoch(epoch);
    expect_success(make_acquire(step));
    expect_success(make_release(step));
    EXPECT_THAT(apply_command(parse_text<stored::Command>(
                    "drop_digests <container: 1 groups: 0 through_epochs: {}>", epoch)),
                is_ok());
    if (step == kEpochCount / 2) half_year_bytes = save_snapshot(state_).size();
  }
  EXPECT_EQ(save_snapshot(state_).size(), half_year_bytes);
  RecordProperty("snapshot_bytes", static_cast<int>(half_year_bytes));
  EXPECT_EQ(get_state((1 << 21) + 900), EpochInfo::UNKNOWN);
  EXPECT_EQ(get_state((1 << 21) + 900 * (kEpochCount - 4000)), EpochInfo::COMMITTED);
}

TEST_F(StateMachineTest, AbortsAboveTheCommittedEpochAreBoundedAndNeverForgotten) {
  constexpr EpochNumber kAbortCount = Outcomes::kMaxRangeCount + 100;
  expect_success(make_join(15));
  for (EpochNumber epoch = 10; epoch <= 10 * kAbortCount; epoch += 10) {
    expect_success(make_join(epoch));
    expect_success(make_abort(epoch));
  }
  const Outcomes& outcomes = get_container().get_outcomes();
  EXPECT_EQ(outcomes.list_aborted_above(0).size(), Outcomes::kMaxRangeCount);
  for (EpochNumber epoch = 10; epoch <= 10 * kAbortCount; epoch += 10) {
    ASSERT_EQ(outcomes.get_state(epoch), EpochInfo::ABORTED);
  }
  EXPECT_EQ(outcomes.get_state(15), EpochInfo::UNKNOWN);
}

// A map field serializes in a random order, so equal states would give different bytes.
TEST(StoredFormatTest, HasNoMapField) {
  const auto& file = *stored::Snapshot::descriptor()->file();
  EXPECT_THAT(file.DebugString(), ::testing::Not(HasSubstr("map<")));
}

TEST_F(StateMachineTest, RefusesSnapshotsOfOtherVersions) {
  EXPECT_THAT(StateMachine::restore_snapshot("\x08\x63"), has_code(kVersionMismatch));
  EXPECT_THAT(StateMachine::restore_snapshot("\xff"), has_code(kCorruption));
}

// A second machine, restored from a snapshot at random points, must stay identical.
RC_GTEST_FIXTURE_PROP(StateMachineTest, RandomCommandsKeepTheInvariants, ()) {
  constexpr EpochNumber kEpochCount = 16;
  const auto draw_below = [](uint32_t limit) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, limit));
  };
  StateMachine replica = state_;
  std::map<EpochNumber, EpochInfo::State> decisions;
  std::map<uint64_t, EpochNumber> pins;
  for (int step = 0; step < 300; ++step) {
    const EpochNumber committed = get_container().get_committed_epoch();
    const EpochNumber epoch = std::min(kEpochCount, committed + draw_below(5));
    const uint32_t rank = draw_below(2);
    const uint64_t pin = 1 + draw_below(20);
    const std::vector<wire::Message> requests = {
        make_join(epoch, rank, 2),
        make_join(epoch, rank, 2, {epoch - 1}),
        make_finish(epoch, 0, {epoch}),
        make_finish(epoch, 1),
        make_acquire(pin),
        make_acquire(pin, fmt::format("epoch: {}", draw_below(kEpochCount))),
        make_release(pin),
        step % 8 == 0 ? make_abort(epoch) : make_join(epoch, rank, 2),
        parse_text("update_container <container: 1 settings <retain_count: {}>>", draw_below(4))};
    const size_t choice = draw_below(requests.size() + 2);
    const stored::Command command =
        choice < requests.size() ? make_request_command({}, requests[choice]) : make_commit(epoch);
    const Retention previous = get_container().get_retention();

    const Reply reply = apply_command(command);
    Changes changes;
    RC_ASSERT(replica.apply_command(command, 1000, changes).status().to_string() ==
              reply.status().to_string());
    RC_ASSERT(save_snapshot(replica) == save_snapshot(state_));
    if (draw_below(10) == 0) replica = *StateMachine::restore_snapshot(save_snapshot(state_));

    RC_ASSERT(get_container().get_committed_epoch() >= committed);
    for (const auto& [number, state] : decisions) RC_ASSERT(get_state(number) == state);
    for (EpochNumber number = 1; number <= kEpochCount; ++number) {
      if (get_state(number) >= EpochInfo::COMMITTED) decisions[number] = get_state(number);
    }
    if (reply.is_ok() && reply->has_pin_info()) pins.emplace(pin, reply->pin_info().epoch());
    if (command.request().message().has_release_pin()) pins.erase(pin);
    const Retention& retention = get_container().get_retention();
    RC_ASSERT(retention.is_retained(get_container().get_committed_epoch()));
    for (const auto& [id, pinned] : pins) RC_ASSERT(retention.is_retained(pinned));
    for (const EpochNumber retained : list_retained_epochs()) {
      RC_ASSERT(previous.is_retained(retained) || retained > committed);
      RC_ASSERT(retained == 0 || get_state(retained) == EpochInfo::COMMITTED);
    }
  }
  RC_CLASSIFY(get_container().get_committed_epoch() > 0);
}

}  // namespace
}  // namespace epochstore::coordinator
