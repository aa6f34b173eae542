// Without a record quorum, a result is confirmed only if no majority restart can lose it.
#include <gtest/gtest-spi.h>

#include "log_loss/majority_restart_fixture.h"

namespace epochstore::log_loss {
namespace {

using coordinator::has_code;
using coordinator::is_ok;

// The parameter is a request in text format.
class UnrecordedResultTest : public MajorityRestartTest,
                             public testing::WithParamInterface<const char*> {
 protected:
  UnrecordedResultTest() {
    EXPECT_THAT(name_snapshot("spinup"), is_ok());
    EXPECT_THAT(call_leader(coordinator::make_join(2)), is_ok());
  }

  Response send_request() { return call_leader(parse_text("{}", GetParam())); }
};

INSTANTIATE_TEST_SUITE_P(Requests, UnrecordedResultTest,
                         testing::Values("abort_epoch <container: 1 epoch: 2>",
                                         "add_server <address: 'added:1' failure_domain: 'rack4'>",
                                         "set_server_state <servers: 3 state: DRAINING>",
                                         "delete_named_snapshot <container: 1 name: 'spinup'>",
                                         "delete_container <container: 1 force: true>"));

TEST_P(UnrecordedResultTest, AllCoordinatorsSuffice) {
  stop_servers();
  EXPECT_THAT(send_request(), is_ok());
}

TEST_P(UnrecordedResultTest, RecordQuorumSuffices) {
  stop_coordinator(1);
  set_rack_running(0, false);
  EXPECT_THAT(send_request(), is_ok());
}

TEST_P(UnrecordedResultTest, BareMajorityDoesNotSuffice) {
  begin_lost_entries();
  stop_servers();
  EXPECT_THAT(send_request(), has_code(ErrorCode::kTimeout));
}

TEST_P(UnrecordedResultTest, RequestSucceedsOnceTheNodesReturn) {
  begin_lost_entries();
  stop_servers();
  LeaderChannel channel(simulation.add_node("operator"), definition);
  Completion<Response> completion;
  // With a call identity, like a client's, since a leader change repeats the request.
  channel.call(parse_text("{} call <caller: 1 sequence: 1 first_pending_sequence: 1 position <>>",
                          GetParam()),
               1min, completion.make_callback());
  simulation.run_for(1s);
  start_coordinator(1);
  for (const uint32_t rack : {0, 1, 2}) set_rack_running(rack, true);  // For the next election.
  EXPECT_THAT(simulation.run_task(std::move(completion)), is_ok());
}

TEST_F(MajorityRestartTest, NoResponseRevealsAnAbortThatARestartCanLose) {
  ASSERT_THAT(call_leader(coordinator::make_join(2)), is_ok());
  ASSERT_THAT(call_leader(coordinator::make_abort(2)), is_ok());
  ASSERT_THAT(commit_epoch(3), is_ok());
  begin_lost_entries();
  stop_servers();
  ASSERT_THAT(call_leader(coordinator::make_join(4)), is_ok());
  for (const wire::Message& request : {coordinator::make_abort(4), coordinator::make_join(4),
                                       parse_text("get_epoch <container: 1 epoch: 4>"),
                                       parse_text("list_epochs <container: 1>")}) {
    EXPECT_THAT(call_leader(request), has_code(ErrorCode::kTimeout)) << request.ShortDebugString();
  }
  EXPECT_THAT(get_epoch(2), is_ok());  // The commit of epoch 3 has closed that number.
}

// A repeated `container delete` first looks up the name.
TEST_F(MajorityRestartTest, LookupRevealsNoDeletionThatARestartCanLose) {
  begin_lost_entries();
  stop_servers();
  const wire::Message lookup = parse_text("get_container <name: 'ocean'>");
  send_unconfirmed_request(parse_text("delete_container <container: 1>"));
  EXPECT_THAT(call_leader(lookup), has_code(ErrorCode::kTimeout));
  start_nodes();
  EXPECT_THAT(call_leader(lookup), has_code(ErrorCode::kNotFound));
}

TEST_F(MajorityRestartTest, KnownIssueListingRevealsNoDeletionThatARestartCanLose) {
  begin_lost_entries();
  stop_servers();
  send_unconfirmed_request(parse_text("delete_container <container: 1>"));
  const auto listing = call_leader(parse_text("list_containers <>"));
  const bool reveals_deletion =
      listing.is_ok() && listing->message.container_list().containers().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reveals_deletion), "reveals_deletion");
}

TEST_F(MajorityRestartTest, CheckpointOfAnUnfinishedRankAbortsWithoutAConfirmation) {
  const auto client = make_client();
  const auto container = simulation.run_task(client->open_container("ocean"));
  const auto checkpoint = *simulation.run_task(container->open_epoch(2, {.run_id = "run"}));
  checkpoint->defer_abort_to_commit();
  const auto array = *simulation.run_task(checkpoint->open_array("temperature"));
  const auto plain_epoch = *simulation.run_task(container->open_epoch(3, {.run_id = "run"}));
  begin_lost_entries();
  stop_servers();
  const std::string bytes(kChunkBytes, '\2');
  ASSERT_THAT(simulation.run_task(checkpoint->write(*array, Hyperslab{{0}, {bytes.size()}},
                                                    {bytes.data(), bytes.size()})),
              is_ok());
  EXPECT_THAT(simulation.run_task(checkpoint->commit()), has_code(ErrorCode::kEpochAborted));
  EXPECT_THAT(simulation.run_task(plain_epoch->abort("test")), has_code(ErrorCode::kTimeout));
  const EpochOptions options{.run_id = "run", .independent = true};
  EXPECT_THAT(simulation.run_task(container->open_epoch(4, options)), is_ok());
}

class RunningEpochTest : public MajorityRestartTest {
 protected:
  RunningEpochTest() {
    tasks_.spawn(write_rank(), [this](const Status& status) { outcome_ = status; });
    simulation.run_for(2s);
  }

  // Epoch 2 has one further rank, which writes nothing.
  Task<Status> write_rank() {
    const auto container = co_await client_.open_container("ocean");
    CO_RETURN_IF_ERROR(container);
    const EpochOptions options{.run_id = "run", .rank = 0, .writer_count = 2, .overwrite = true};
    const auto writer = co_await container->open_epoch(2, options);
    CO_RETURN_IF_ERROR(writer);
    const auto array = co_await (*writer)->open_array("temperature");
    CO_RETURN_IF_ERROR(array);
    const std::string bytes(kChunkCount * kChunkBytes, '\2');
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    const MemoryView source{bytes.data(), bytes.size()};
    CO_RETURN_IF_ERROR(co_await (*writer)->write(**array, selection, source));
    co_return (co_await (*writer)->commit()).status();
  }

  client::ClientCore client_{simulation.add_node("job"), definition, {}};
  std::optional<Status> outcome_;
  TaskScope tasks_;
};

// See journal/bugs/log-recovery/majority-restart-aborts-checkpoint.md.
TEST_F(RunningEpochTest, KnownIssueCommitsAfterARestartOnIntactDisks) {
  ASSERT_THAT(call_leader(coordinator::make_join(2, /*rank=*/1, /*writer_count=*/2)), is_ok());
  stop_coordinators();
  start_majority();
  ASSERT_THAT(call_leader(coordinator::make_finish(2, /*rank=*/1)), is_ok());
  simulation.run_for(5s);
  const std::string outcome = outcome_ ? outcome_->to_string() : "none";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "ok"), "a bare majority");
}

// Otherwise the process of the confirmed join would report a commit that lacks its writes.
TEST_F(RunningEpochTest, AbortsIfAnUncommittedJoinReplacesAConfirmedOne) {
  uint32_t leader = 0;
  const wire::Message query = parse_text("get_node_status <>");
  while (!call_node(*coordinator_nodes[leader], query)->message.node_status().is_leader()) ++leader;
  const uint32_t restored = (leader + 1) % kCoordinatorCount;
  const simulation::DiskImage old_log = copy_logs()[restored];
  for (const uint32_t index : {restored, (leader + 2) % kCoordinatorCount}) {
    simulation.get_network().block_link(coordinator_nodes[leader]->get_host(),
                                        coordinator_nodes[index]->get_host());
  }
  const wire::Message join = coordinator::make_join(2, /*rank=*/1, /*writer_count=*/2);
  {
    Runtime& caller = simulation.add_node("first");
    Channel channel(caller, caller.get_network().connect(coordinator_nodes[leader]->get_name()),
                    definition.settings, {});
    wire::Message first_join = join;
    first_join.set_requires_leader(true);
    first_join.mutable_join_epoch()->mutable_ranks(0)->set_session(7);
    channel.call(std::move(first_join), {}, [](const Response&) {});
    simulation.run_for(200ms);
    stop_coordinator(leader);
  }
  ASSERT_THAT(call_leader(join), is_ok());
  stop_coordinators();
  simulation.get_network().unblock_all_links();
  coordinator_nodes[restored]->get_disk().restore_image(old_log);
  for (const uint32_t index : {leader, restored}) start_coordinator(index);
  simulation.run_for(2 * Timeouts(definition.settings).majority_restart);
  ASSERT_EQ(sum_metric("majority_restarts_total"), 1);
  ASSERT_THAT(
      call_leader(parse_text("finish_epoch <container: 1 epoch: 2 ranks <rank: 1 session: 7>>")),
      is_ok());
  simulation.run_for(5s);
  EXPECT_EQ(get_epoch(2)->state(), wire::EpochInfo::ABORTED);
}

}  // namespace
}  // namespace epochstore::log_loss
