#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;

// With a call identity, like a client's, since a leader change repeats the request.
wire::Message make_snapshot_creation(int number) {
  wire::Message request =
      parse_text("create_named_snapshot <container: 1 name: '{:01000}'>", number);
  *request.mutable_call() = parse_text<wire::CallIdentity>(
      "caller: 1 sequence: {} first_pending_sequence: {} position <>", number,
      std::max(number - 50, 1));
  return request;
}

wire::Message make_snapshot_deletion(int number) {
  return parse_text("delete_named_snapshot <container: 1 name: '{:01000}'>", number);
}

wire::Message make_pin_acquisition(int pin) {
  return parse_text("acquire_pin <container: 1 pin: {} holder <host: '{:0250}'>>", pin, pin);
}

class FullDriveTest : public ClusterTest {
 protected:
  FullDriveTest() {
    start_cluster(3, 1);
    EXPECT_EQ(commit_epoch(1), 3);
    // The fixture's compaction interval would copy a large state after every 8 entries.
    cluster_.settings.log_snapshot_entry_count = Settings().log_snapshot_entry_count;
    restart_coordinators();
  }

  void restart_coordinators() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
    simulation_.run_for(5s);
  }

  // With a capacity of 0, another program takes each block that becomes free.
  void set_drive_full(uint32_t index, bool is_full) {
    nodes_[index]->get_disk().get_options().capacity_bytes = is_full ? 0 : uint64_t{1} << 30;
  }

  Completion<Response> start_call_with_timeout(wire::Message request) {
    Completion<Response> completion;
    client_->call(std::move(request), 10s, completion.make_callback());
    return completion;
  }

  Status call_with_timeout(wire::Message request) {
    return simulation_.run_task(start_call_with_timeout(std::move(request))).status();
  }

  // Sends the requests numbered 1 to `request_count`, 50 at a time, until one fails. Returns the
  // number of requests before that one, and its error.
  std::pair<int, Status> call_until_failure(int request_count, wire::Message (*make_request)(int)) {
    int success_count = 0;
    while (success_count < request_count) {
      std::vector<Completion<Response>> calls;
      for (int number = success_count + 1; number <= request_count && calls.size() < 50; ++number)
        calls.push_back(start_call_with_timeout(make_request(number)));
      for (Completion<Response>& call : calls) {
        const Status status = simulation_.run_task(std::move(call)).status();
        if (!status.is_ok()) return {success_count, status};
        ++success_count;
      }
    }
    return {success_count, Status()};
  }

  void expect_deletion_and_later_commit() {
    const Status status = call_with_timeout(make_snapshot_deletion(1));
    EXPECT_EQ(status.to_string(), "ok");

    for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, false);
    simulation_.run_for(10s);
    EXPECT_EQ(commit_epoch(2), 3);
  }

  wire::NodeStatus get_node_status(uint32_t index) {
    return call_coordinator(*connect_coordinator(index), parse_text("get_node_status <>"))
        ->message.node_status();
  }
};

TEST_F(FullDriveTest, PinsAndReleasesContinue) {
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  for (int pin = 1; pin <= 2000; ++pin) {
    ASSERT_THAT(call_with_timeout(make_pin_acquisition(pin)), is_ok()) << pin;
    ASSERT_THAT(call_with_timeout(parse_text("release_pin <container: 1 pin: {}>", pin)), is_ok());
  }
}

TEST_F(FullDriveTest, RefusesGrowthAndThenPinsButNeverADeletion) {
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  const Batches batches = write_epoch(2);
  const auto [snapshot_count, snapshot_error] = call_until_failure(5000, make_snapshot_creation);
  ASSERT_THAT(snapshot_error, has_code(ErrorCode::kNoSpace));
  EXPECT_THAT(get_node_status(find_leader()).problems(),
              ::testing::ElementsAre(::testing::Property(&wire::Problem::kind, "no_space")));
  EXPECT_THAT(call_with_timeout(make_join(2)), is_ok());
  EXPECT_EQ(finish_and_wait(2, batches).state(), wire::EpochInfo::COMMITTED);
  EXPECT_THAT(call_with_timeout(make_join(3)), has_code(ErrorCode::kNoSpace));

  const auto [pin_count, pin_error] = call_until_failure(5000, make_pin_acquisition);
  ASSERT_THAT(pin_error, has_code(ErrorCode::kNoSpace));
  EXPECT_GT(pin_count, 1000);

  restart_coordinators();
  ASSERT_THAT(call_until_failure(snapshot_count, make_snapshot_deletion).second, is_ok());
  simulation_.run_for(2s);
  EXPECT_EQ(commit_epoch(3), 3);
}

TEST_F(FullDriveTest, DeletedSnapshotsLeaveNoResponsesInTheState) {
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  const auto [snapshot_count, error] = call_until_failure(5000, make_snapshot_creation);
  ASSERT_THAT(error, has_code(ErrorCode::kNoSpace));
  ASSERT_THAT(call_until_failure(snapshot_count, make_snapshot_deletion).second, is_ok());
  simulation_.run_for(2s);
  // These pins take two thirds of the reserve.
  EXPECT_THAT(call_until_failure(4500, make_pin_acquisition).second, is_ok());
}

TEST_F(FullDriveTest, CoordinatorWhoseLogOutgrowsItsDriveWaitsForSpace) {
  const uint32_t full_index = find_leader();
  set_drive_full(full_index, true);
  ASSERT_THAT(call_until_failure(3000, make_snapshot_creation).second, is_ok());
  ASSERT_TRUE(nodes_[full_index]->is_alive());
  EXPECT_FALSE(get_node_status(full_index).is_ready());
  EXPECT_THAT(get_node_status(full_index).problems(),
              ::testing::ElementsAre(::testing::Property(&wire::Problem::kind, "no_space")));
  EXPECT_EQ(commit_epoch(2), 3);

  set_drive_full(full_index, false);
  simulation_.run_for(5s);
  EXPECT_TRUE(get_node_status(full_index).is_ready());
  stop_coordinator((full_index + 1) % kCoordinatorCount);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(3), 3);
}

// The parameter selects a recent log position for each caller, instead of position 0.
class RefusedCallerTest : public FullDriveTest, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HasRecentPosition, RefusedCallerTest, ::testing::Bool());

TEST_P(RefusedCallerTest, RefusedCallersDoNotPauseTheCoordinators) {
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  ASSERT_THAT(call_until_failure(5000, make_snapshot_creation).second,
              has_code(ErrorCode::kNoSpace));
  ASSERT_THAT(call_until_failure(5000, make_pin_acquisition).second, has_code(ErrorCode::kNoSpace));
  ErrorCode last_code = ErrorCode::kNoSpace;
  for (int caller = 0; caller < 20'000 && last_code == ErrorCode::kNoSpace;) {
    std::vector<Completion<Response>> calls;
    const int call_count = GetParam() ? caller : 0;
    while (calls.size() < 200) {
      wire::Message request = make_pin_acquisition(10'000 + ++caller);
      *request.mutable_call() = parse_text<wire::CallIdentity>(
          "caller: {} sequence: 1 first_pending_sequence: 1 position <call_count: {}>", caller,
          call_count);
      calls.push_back(start_call_with_timeout(std::move(request)));
    }
    for (auto& call : calls) last_code = simulation_.run_task(std::move(call)).status().code();
  }
  if (GetParam()) {
    EXPECT_EQ(last_code, ErrorCode::kNoSpace);
  }
  expect_deletion_and_later_commit();
}

TEST_F(FullDriveTest, BurstAboveTheReserveDoesNotPauseTheCoordinators) {
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  ASSERT_THAT(call_with_timeout(make_snapshot_creation(1)), is_ok());
  std::vector<Completion<Response>> calls;
  for (int number = 2; number <= 3000; ++number)
    calls.push_back(start_call_with_timeout(make_snapshot_creation(number)));
  simulation_.run_for(15s);
  expect_deletion_and_later_commit();
}

TEST_F(FullDriveTest, WriteSetsAboveTheReserveDoNotPauseTheCoordinators) {
  constexpr EpochNumber kLastEpoch = 13;
  ASSERT_THAT(call_with_timeout(make_snapshot_creation(1)), is_ok());
  for (EpochNumber epoch = 2; epoch <= kLastEpoch; ++epoch) {
    for (const uint32_t rank : {0, 1}) {
      wire::Message join = make_join(epoch, rank, /*writer_count=*/2);
      join.mutable_join_epoch()->mutable_run();
      ASSERT_THAT(call_with_timeout(std::move(join)), is_ok());
    }
  }
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  std::vector<Completion<Response>> calls;
  for (EpochNumber epoch = 2; epoch <= kLastEpoch; ++epoch) {
    wire::Message finish = make_finish(epoch);
    auto& object = *finish.mutable_finish_epoch()->mutable_key_writes()->add_objects();
    for (uint64_t part = 1; part <= 30'000; ++part) object.add_parts(epoch << 32 | part);
    calls.push_back(start_call_with_timeout(std::move(finish)));
  }
  simulation_.run_for(5s);
  EXPECT_EQ(call_with_timeout(make_snapshot_deletion(1)).to_string(), "ok");
  // The commits move the sets into the write history, where they take more space.
  for (EpochNumber epoch = 2; epoch <= kLastEpoch; ++epoch) {
    ASSERT_THAT(call_with_timeout(make_finish(epoch, 1)), is_ok());
  }
  EXPECT_EQ(get_epoch(kLastEpoch, /*wait_for_decision=*/true).state(), wire::EpochInfo::COMMITTED);
}

TEST_F(FullDriveTest, LaunchAboveTheReserveDoesNotPauseTheCoordinators) {
  constexpr uint32_t kRankCount = 20'000;
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) set_drive_full(index, true);
  ASSERT_THAT(call_with_timeout(make_snapshot_creation(1)), is_ok());
  std::vector<Completion<Response>> calls;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    wire::Message join = make_join(5, rank, kRankCount);
    join.mutable_join_epoch()->mutable_process()->set_host(fmt::format("{:0100}", rank));
    calls.push_back(start_call_with_timeout(std::move(join)));
  }
  simulation_.run_for(15s);
  expect_deletion_and_later_commit();
}

}  // namespace
}  // namespace epochstore::coordinator
