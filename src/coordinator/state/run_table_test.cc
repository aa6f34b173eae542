#include <gtest/gtest.h>

#include <ranges>

#include "coordinator/placement/server_loads.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"
#include "protocol/process_liveness.h"

namespace epochstore::coordinator {
namespace {

using enum ErrorCode;

// Run r has run_id "r", and client_id and pid r. Each request applies to a restored snapshot.
class RunTableTest : public ::testing::Test {
 protected:
  RunTableTest() {
    stored::Command format;
    *format.mutable_format() = *make_initial_map(make_cluster(3, 1));
    format.mutable_format()->set_cluster_version(9);
    Changes changes;
    EXPECT_THAT(state_.apply_command(format, 1000, changes), is_ok());
    EXPECT_THAT(apply_request(parse_text("create_container <name: 'ocean'>")), is_ok());
  }

  Reply apply_request(const wire::Message& request, const Principal& principal = {}) {
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
    Changes changes;
    return state_.apply_command(make_request_command(principal, request), 1000, changes);
  }
  Reply join_epoch(int run, EpochNumber epoch, std::string_view fields = "") {
    return apply_request(
        parse_text("join_epoch <container: 1 epoch: {0} run_id: '{1}' writer_count: 1 "
                   "process <client_id: {1} pid: {1}> ranks <session: 1> run <{2}>>",
                   epoch, run, fields));
  }
  Reply take_over(int run, uint64_t generation, std::string_view fields = "") {
    return apply_request(
        parse_text("take_over <container: 1 run_id: '{0}' expected_generation: {1} pin: {0}{1} "
                   "process <client_id: {0} pid: {0}> {2}>",
                   run, generation, fields));
  }
  void report_exit(uint64_t generation, int pid) {
    EXPECT_THAT(apply_request(parse_text("end_run <container: 1 owner_generation: {} "
                                         "is_process_exit: true exited_process <pid: {}>>",
                                         generation, pid)),
                is_ok());
  }
  void end_run(int run, uint64_t generation) {
    EXPECT_THAT(apply_request(parse_text("end_run <container: 1 run_id: '{}' owner_generation: {}>",
                                         run, generation)),
                is_ok());
  }
  // Commits the open `epoch`, which has no writes.
  void commit_epoch(EpochNumber epoch) {
    ASSERT_THAT(apply_request(
                    parse_text("finish_epoch <container: 1 epoch: {} ranks <session: 1>>", epoch)),
                is_ok());
    Changes changes;
    for (const auto& command :
         {parse_text<stored::Command>("commit_epoch <container: 1 epoch: {} base_epoch: {}>", epoch,
                                      get_container().get_committed_epoch()),
          parse_text<stored::Command>("record_publication <container: 1 epoch: {}>", epoch)}) {
      ASSERT_THAT(state_.apply_command(command, 1000, changes), is_ok());
    }
  }
  // Run 1 owns the container, and displaces run 2.
  void displace_run() {
    ASSERT_THAT(take_over(1, 0), is_ok());
    ASSERT_THAT(join_epoch(2, 1, make_verdict(1, false)), is_ok());
    ASSERT_THAT(apply_request(make_abort(1)), is_ok());
    Changes changes;
    const auto command =
        parse_text<stored::Command>("resume_owner <container: 1 owner_generation: 1>");
    ASSERT_THAT(state_.apply_command(command, 1000, changes), is_ok());
  }
  static std::string make_verdict(int run, bool is_alive) {
    return fmt::format("liveness <client_id: {} is_alive: {}> ", run, is_alive);
  }
  const Container& get_container() const { return state_.get_containers().at(1); }

  StateMachine state_;
};

TEST_F(RunTableTest, TakeoverAbortsFencesAndPins) {
  ASSERT_THAT(join_epoch(1, 5), is_ok());
  const Reply reply = take_over(2, 0);
  ASSERT_THAT(reply, is_ok());
  EXPECT_EQ(reply->take_over_response().next_epoch(), 6);
  EXPECT_TRUE(get_container().describe_epoch(5).is_fenced());
  EXPECT_EQ(get_container().get_retention().get_pins().size(), 1);
  EXPECT_THAT(join_epoch(1, 6, make_verdict(2, false)), has_code(kFenced));
}

TEST_F(RunTableTest, TakeoverEndsNoPin) {
  const auto list_pins = [&] {
    const auto pins = std::views::keys(get_container().get_retention().get_pins());
    return std::vector(pins.begin(), pins.end());
  };
  ASSERT_THAT(take_over(1, 0), is_ok());
  ASSERT_THAT(apply_request(parse_text("acquire_pin <container: 1 pin: 7 holder <client_id: 1>>")),
              is_ok());
  ASSERT_THAT(take_over(2, 1, make_verdict(1, true)), has_code(kConflict));
  EXPECT_THAT(list_pins(), testing::ElementsAre(7, 10));
  report_exit(1, /*pid=*/1);
  ASSERT_THAT(take_over(2, 1, "force: true"), is_ok());
  ASSERT_THAT(take_over(2, 1, "force: true"), is_ok());
  EXPECT_THAT(list_pins(), testing::ElementsAre(7, 10, 21));
  ASSERT_THAT(apply_request(parse_text("end_run <container: 1 run_id: '2' owner_generation: 2>")),
              is_ok());
  ASSERT_THAT(take_over(3, 2), is_ok());
  ASSERT_THAT(take_over(4, 3, "force: true"), is_ok());
  EXPECT_THAT(list_pins(), testing::ElementsAre(7, 10, 21, 32, 43));
}

TEST_F(RunTableTest, OwnerOutlivesTheWorkerThatOpenedItsEpoch) {
  ASSERT_THAT(take_over(1, 0), is_ok());
  ASSERT_THAT(
      apply_request(parse_text("join_epoch <container: 1 epoch: 1 run_id: '1' writer_count: 1 "
                               "process <client_id: 9 pid: 9> ranks <session: 1> run <>>")),
      is_ok());
  // Several requesters can report the same exit.
  for (int count = 0; count < 2; ++count) report_exit(1, /*pid=*/9);
  EXPECT_THAT(take_over(2, 1, make_verdict(9, false)), has_code(kUnavailable));
  EXPECT_THAT(take_over(2, 1, make_verdict(1, true)), has_code(kConflict));
  EXPECT_THAT(join_epoch(2, 2, make_verdict(1, true)), has_code(kFenced));
  report_exit(1, /*pid=*/1);
  EXPECT_THAT(take_over(2, 1), is_ok());
}

TEST_F(RunTableTest, DisplacedRunIsActiveAfterTheOwnerExits) {
  displace_run();
  for (int count = 0; count < 2; ++count) report_exit(1, /*pid=*/1);
  EXPECT_THAT(take_over(3, 1, "yields_to_active_run: true " + make_verdict(2, true)),
              has_code(kConflict));
  report_exit(1, /*pid=*/2);
  EXPECT_THAT(take_over(3, 1, "yields_to_active_run: true"), is_ok());
}

TEST_F(RunTableTest, NewEpochOfTheOwnerReplacesTheDisplacedRun) {
  displace_run();
  ASSERT_THAT(join_epoch(1, 2), is_ok());
  report_exit(1, /*pid=*/1);
  EXPECT_FALSE(get_container().describe_container().has_active_run());
}

TEST_F(RunTableTest, YieldingTakeoverFencesNoLiveRun) {
  const std::string yields = "yields_to_active_run: true ";
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  EXPECT_THAT(take_over(2, 0, yields + make_verdict(1, false)), has_code(kConflict));
  ASSERT_THAT(apply_request(make_abort(1)), is_ok());
  EXPECT_THAT(take_over(2, 0, yields), has_code(kUnavailable));
  EXPECT_THAT(take_over(2, 0, yields + make_verdict(1, true)), has_code(kConflict));
  ASSERT_THAT(take_over(2, 0, yields + make_verdict(1, false)), is_ok());
  // The epochs of a dead owner are no obstacle.
  ASSERT_THAT(join_epoch(2, 2), is_ok());
  EXPECT_THAT(take_over(3, 1, yields + make_verdict(2, false)), is_ok());
}

TEST_F(RunTableTest, TakeoverThatNamesARunFencesNoOther) {
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  ASSERT_THAT(take_over(2, 0), is_ok());
  EXPECT_THAT(take_over(3, 1, "replaced_run_id: '1'"), has_code(kConflict));
  ASSERT_THAT(join_epoch(2, 2), is_ok());
  ASSERT_THAT(join_epoch(4, 3, make_verdict(2, false)), is_ok());
  EXPECT_THAT(take_over(3, 1, "replaced_run_id: '4'"), has_code(kConflict));
  ASSERT_THAT(apply_request(make_abort(2)), is_ok());
  EXPECT_THAT(take_over(3, 1, "replaced_run_id: '4' " + make_verdict(4, true)), is_ok());
}

TEST_F(RunTableTest, ReplacedRunStaysFencedAfterOneRankOpenedAnotherEpoch) {
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  ASSERT_THAT(apply_request(make_abort(1)), is_ok());
  ASSERT_THAT(join_epoch(1, 2), is_ok());
  ASSERT_THAT(apply_request(parse_text("abort_epoch <container: 1 epoch: 2 rank: 0 session: 1>")),
              is_ok());
  ASSERT_THAT(join_epoch(2, 3), is_ok());
  EXPECT_THAT(join_epoch(1, 4, make_verdict(2, true)), has_code(kFenced));
}

TEST_F(RunTableTest, RunThatLosesASecondEpochIsFencedAgain) {
  for (const EpochNumber epoch : {1, 3}) {
    ASSERT_THAT(join_epoch(1, epoch), is_ok());
    ASSERT_THAT(apply_request(make_abort(epoch)), is_ok());
  }
  ASSERT_THAT(join_epoch(2, 4), is_ok());
  EXPECT_THAT(join_epoch(1, 5, make_verdict(2, true) + "queried_epoch: 2"), has_code(kFenced));
}

TEST_F(RunTableTest, DuplicateOfATakeoverChangesNothing) {
  ASSERT_THAT(take_over(1, 0, "force: true"), is_ok());
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  EXPECT_EQ(take_over(1, 0, "force: true")->take_over_response().next_epoch(), 1);
  EXPECT_TRUE(get_container().get_open_epochs().contains(1));
  EXPECT_THAT(take_over(2, 0, "force: true"), has_code(kConflict));
  ASSERT_THAT(take_over(2, 1, "force: true"), is_ok());
  EXPECT_THAT(take_over(1, 0, "force: true"), has_code(kConflict));
}

TEST_F(RunTableTest, OwnerRefusesOthersOnlyWhileItIsAlive) {
  ASSERT_THAT(take_over(1, 0), is_ok());
  EXPECT_THAT(take_over(2, 1), has_code(kUnavailable));
  EXPECT_THAT(take_over(2, 1, make_verdict(9, false)), has_code(kUnavailable));
  EXPECT_THAT(take_over(2, 1, make_verdict(1, true)), has_code(kConflict));
  EXPECT_THAT(join_epoch(2, 1, make_verdict(1, true)), has_code(kFenced));
  EXPECT_THAT(join_epoch(2, 1, make_verdict(1, false)), is_ok());
  // The owner was only paused.
  EXPECT_THAT(join_epoch(1, 2, "owner_generation: 1"), is_ok());
  EXPECT_THAT(join_epoch(2, 3, make_verdict(1, true)), has_code(kFenced));
  EXPECT_THAT(take_over(2, 1, make_verdict(1, false)), is_ok());
  EXPECT_THAT(join_epoch(2, 3), is_ok());
}

TEST_F(RunTableTest, GenerationFencesAnEarlierLaunchWithTheSameRunId) {
  ASSERT_THAT(take_over(1, 0), is_ok());
  ASSERT_THAT(take_over(1, 1, "force: true"), is_ok());
  EXPECT_THAT(join_epoch(1, 1, "owner_generation: 1"), has_code(kFenced));
  EXPECT_THAT(join_epoch(2, 1, "owner_generation: 2"), has_code(kFenced));
  EXPECT_THAT(join_epoch(1, 1, "owner_generation: 2"), is_ok());
  for (const int generation : {1, 2}) {
    ASSERT_THAT(apply_request(parse_text("end_run <container: 1 run_id: '1' owner_generation: {}>",
                                         generation)),
                is_ok());
    EXPECT_THAT(join_epoch(2, 2, make_verdict(1, true)), has_code(generation == 1 ? kFenced : kOk));
  }
}

TEST_F(RunTableTest, ReplacedRunYieldsToItsSuccessorWithoutATakeover) {
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  ASSERT_THAT(apply_request(make_abort(1)), is_ok());
  ASSERT_THAT(join_epoch(1, 2), is_ok());
  ASSERT_THAT(join_epoch(2, 3), is_ok());
  ASSERT_THAT(apply_request(make_abort(2)), is_ok());
  const std::string verdict = make_verdict(2, true);
  EXPECT_THAT(join_epoch(1, 4, verdict), has_code(kFenced));
  EXPECT_THAT(join_epoch(3, 4, verdict + "yields_to_active_run: true"), has_code(kConflict));
  EXPECT_THAT(join_epoch(1, 4, verdict + "queried_epoch: 3"), is_ok());
}

TEST_F(RunTableTest, EndOfAnUnappliedTakeoverKeepsALaterOwnerWithTheSameRunId) {
  ASSERT_THAT(take_over(1, 0), is_ok());
  for (const int pin : {99, 10}) {
    ASSERT_THAT(
        apply_request(parse_text(
            "end_run <container: 1 run_id: '1' owner_generation: 1 takeover_pin: {}>", pin)),
        is_ok());
    EXPECT_THAT(join_epoch(2, 1, make_verdict(1, true)), has_code(pin == 99 ? kFenced : kOk));
  }
}

TEST_F(RunTableTest, ReadOnlyCredentialCannotTakeOverOrEndARun) {
  const Principal reader{Access::kReadOnly, ContainerId(1), 1};
  EXPECT_THAT(apply_request(parse_text("take_over <container: 1 run_id: '1' pin: 1>"), reader),
              has_code(kPermissionDenied));
  EXPECT_THAT(apply_request(parse_text("end_run <container: 1 run_id: '1'>"), reader),
              has_code(kPermissionDenied));
}

TEST_F(RunTableTest, ReplacingTakeoverFencesARunBetweenTwoEpochs) {
  ASSERT_THAT(join_epoch(1, 1), is_ok());
  commit_epoch(1);
  const std::string replaces = "replaces_contents: true ";
  EXPECT_THAT(take_over(2, 0, replaces + make_verdict(1, true)), has_code(kConflict));
  ASSERT_THAT(take_over(2, 0, replaces + make_verdict(1, false)), is_ok());
  end_run(2, 1);
  EXPECT_THAT(join_epoch(1, 2), has_code(kFenced));
  EXPECT_THAT(join_epoch(3, 2), is_ok());
}

TEST_F(RunTableTest, ReplacingTakeoverFencesTheDisplacedRun) {
  displace_run();
  ASSERT_THAT(take_over(3, 1, "replaces_contents: true force: true"), is_ok());
  end_run(3, 2);
  EXPECT_THAT(join_epoch(2, 2, "queried_epoch: 1"), has_code(kFenced));
}

// Rank r has pid 300 + r, and rank 1 opens each epoch.
TEST_F(RunTableTest, JobContinuesAfterARollbackByOneOfItsRanks) {
  for (const uint32_t rank : {1, 0}) {
    const uint64_t generation = 1 - rank;
    const EpochNumber epoch = generation + 1;
    for (const uint32_t joining_rank : {1, 0}) {
      wire::Message join = make_join(epoch, joining_rank, 2);
      join.mutable_join_epoch()->mutable_run();
      ASSERT_THAT(apply_request(join), is_ok());
    }
    ASSERT_THAT(apply_request(make_abort(epoch)), is_ok());
    ASSERT_THAT(apply_request(parse_text(
                    "take_over <container: 1 run_id: '9' expected_generation: {} pin: {} "
                    "process <client_id: 9 host: 'host' pid: {}> replaces_contents: true>",
                    generation, epoch, 300 + rank)),
                is_ok());
    end_run(9, generation + 1);
  }
  EXPECT_THAT(apply_request(make_join(3, 0, 2)), is_ok());
}

TEST_F(RunTableTest, NoEarlierRunEvadesTheConflictCheckAfterARollback) {
  const auto join_with = [this](int run, EpochNumber epoch, std::string_view condition) {
    return apply_request(
        parse_text("join_epoch <container: 1 epoch: {0} run_id: '{1}' writer_count: 1 "
                   "process <client_id: {1} pid: {1}> ranks <session: 1 {2}> run <>>",
                   epoch, run, condition));
  };
  for (const int run : {1, 2, 3, 4}) {
    ASSERT_THAT(join_epoch(run, run), is_ok());
    commit_epoch(run);
  }
  const uint64_t opener = hash_process(parse_text<wire::ProcessIdentity>("pid: 2"));
  ASSERT_THAT(
      take_over(5, 0,
                fmt::format("replaces_contents: true force: true calling_openers: {}", opener)),
      is_ok());
  end_run(5, 1);
  EXPECT_THAT(join_with(1, 5, "read_epoch: 4"), is_ok());
  for (const char* condition : {"overwrite: true", "independent: true"}) {
    EXPECT_THAT(join_with(1, 6, condition), has_code(kFenced));
  }
  EXPECT_THAT(join_with(2, 6, "overwrite: true"), is_ok());
  EXPECT_THAT(join_with(6, 7, "overwrite: true"), is_ok());
  ASSERT_THAT(take_over(3, 1), is_ok());
  EXPECT_THAT(join_with(3, 8, "overwrite: true"), is_ok());
}

TEST_F(RunTableTest, FormerOwnerNeedsOneRankWithAReadEpochAfterARollback) {
  const auto join_rank = [this](uint32_t rank, std::string_view condition) {
    return apply_request(
        parse_text("join_epoch <container: 1 epoch: 2 run_id: '1' writer_count: 2 "
                   "process <client_id: 1> ranks <rank: {0} session: 1{0} {1}> run <>>",
                   rank, condition));
  };
  ASSERT_THAT(take_over(1, 0), is_ok());
  ASSERT_THAT(join_epoch(1, 1, "owner_generation: 1"), is_ok());
  commit_epoch(1);
  end_run(1, 1);
  ASSERT_THAT(take_over(2, 1, "replaces_contents: true"), is_ok());
  end_run(2, 2);
  EXPECT_THAT(join_rank(1, "independent: true"), has_code(kFenced));
  EXPECT_THAT(join_rank(0, "read_epoch: 1"), is_ok());
  EXPECT_THAT(join_rank(1, "independent: true"), is_ok());
}

TEST_F(RunTableTest, OnlyARunThatBeganAfterARestartChoiceOpensAnEpoch) {
  for (const int run : {1, 2}) {
    ASSERT_THAT(join_epoch(run, run), is_ok());
    commit_epoch(run);
  }
  ASSERT_THAT(take_over(3, 0, "replaces_contents: true force: true"), is_ok());
  ASSERT_THAT(
      apply_request(parse_text("update_container <container: 1 restart_choice <epoch: 1>>")),
      is_ok());
  end_run(3, 1);
  // Run 4 has read its restart state, but has not written yet.
  for (const int run : {1, 2, 4}) EXPECT_THAT(join_epoch(run, 3), has_code(kFenced));
  ASSERT_THAT(take_over(5, 1), is_ok());
  EXPECT_THAT(join_epoch(5, 3), is_ok());
}

TEST_F(RunTableTest, NoOtherRunOpensAnEpochBelowAnOpenOneOfTheOwner) {
  ASSERT_THAT(take_over(1, 0), is_ok());
  ASSERT_THAT(join_epoch(1, 401), is_ok());
  EXPECT_THAT(join_epoch(2, 300, make_verdict(1, false)), has_code(kFenced));
  end_run(1, 1);
  EXPECT_THAT(join_epoch(2, 300), has_code(kFenced));
  EXPECT_THAT(join_epoch(2, 402), is_ok());
  ASSERT_THAT(apply_request(make_abort(401)), is_ok());
  EXPECT_THAT(join_epoch(2, 300), is_ok());
}

TEST_F(RunTableTest, ReplacingTakeoverFencesARunWhoseOpenerHasExited) {
  wire::Message join = make_join(1, 0, 2);
  join.mutable_join_epoch()->mutable_run();
  ASSERT_THAT(apply_request(join), is_ok());
  ASSERT_THAT(apply_request(make_join(1, 1, 2)), is_ok());
  ASSERT_THAT(apply_request(make_abort(1)), is_ok());
  ASSERT_THAT(apply_request(parse_text("end_run <container: 1 is_process_exit: true "
                                       "exited_process <host: 'host' pid: 300>>")),
              is_ok());
  ASSERT_THAT(take_over(2, 0, "replaces_contents: true"), is_ok());
  end_run(2, 1);
  EXPECT_THAT(apply_request(make_join(2, 1, 2)), has_code(kFenced));
}

}  // namespace
}  // namespace epochstore::coordinator
