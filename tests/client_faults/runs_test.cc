// Conflicts and the restart epoch, as clients see them.
#include "client/write/epoch_tracker.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;

constexpr size_t kExcessKeyCount = WriteSet::kMaxPartCount + 1;

// container_ belongs to the relaunched run, and other_container_ to another client.
class RunsTest : public ClientFaultsTest {
 protected:
  RunsTest() {
    start_cluster(3);
    other_core_.emplace(simulation_.add_node("other-client"), cluster_, CoreOptions());
    other_container_ = *run(other_core_->open_container("test"));
  }

  std::string commit_element(const ContainerClient& container, const std::string& name,
                             const EpochOptions& options) {
    const auto writer = *run(container.open_epoch(++last_epoch_, options));
    const auto array = *run(writer->require_array(name, kSpec));
    const char value = 1;
    EXPECT_TRUE(run(writer->write(*array, Hyperslab{{last_epoch_}, {1}}, {&value, 1})).is_ok());
    return run(writer->commit()).status().to_string();
  }

  // Writes the keys from `first_key` on, and leaves the epoch open.
  std::unique_ptr<RankWriter> put_keys(const ContainerClient& container, size_t first_key,
                                       size_t key_count, const EpochOptions& options) {
    auto writer = *run(container.open_epoch(++last_epoch_, options));
    std::vector<KeyValuePair> pairs;
    while (pairs.size() < key_count)
      pairs.push_back({std::to_string(first_key + pairs.size()), ""});
    EXPECT_TRUE(run(writer->put_many(**run(writer->require_key_value("state")), pairs)).is_ok());
    return writer;
  }

  std::string commit_keys(const ContainerClient& container, size_t first_key, size_t key_count,
                          const EpochOptions& options) {
    return run(put_keys(container, first_key, key_count, options)->commit()).status().to_string();
  }

  // As `epochstore loss accept` does.
  void record_loss(EpochNumber intact_epoch, EpochNumber last_lost_epoch,
                   bool has_lost_names = false) {
    wire::Message request;
    auto& body = *request.mutable_create_named_snapshot();
    body.set_container(container_->get_id().value);
    body.set_name(fmt::format("before-loss-{}", intact_epoch));
    body.set_epoch(intact_epoch);
    body.set_last_lost_epoch(last_lost_epoch);
    body.set_has_lost_names(has_lost_names);
    LeaderChannel channel(client_node_, cluster_);
    Completion<Response> completion;
    channel.call(request, {}, completion.make_callback());
    ASSERT_EQ(simulation_.run_task(std::move(completion)).status().to_string(), "ok");
  }

  EpochNumber take_over(const std::string& run_id) {
    return run(container_->take_over({run_id, /*force=*/true}))->snapshot->get_epoch();
  }

  std::optional<ClientCore> other_core_;
  std::optional<ContainerClient> other_container_;
  EpochNumber last_epoch_ = 0;
};

TEST_F(RunsTest, NeitherASnapshotNorACommitMovesTheReadEpoch) {
  ASSERT_EQ(commit_element(*other_container_, "temperature", {"old"}), "ok");
  ASSERT_TRUE(run(container_->acquire_snapshot({})).is_ok());
  ASSERT_EQ(commit_element(*container_, "salinity", {.run_id = "new", .read_epoch = 1}), "ok");
  ASSERT_EQ(commit_element(*container_, "temperature", {.run_id = "new", .independent = true}),
            "ok");
  EXPECT_THAT(commit_element(*container_, "temperature", {"new"}),
              HasSubstr("its read_epoch is 0, but epoch 1 of run \"old\" has since updated"));
  EXPECT_EQ(commit_element(*container_, "temperature", {.run_id = "new", .read_epoch = 1}), "ok");
  EXPECT_EQ(commit_element(*container_, "temperature", {.run_id = "new", .overwrite = true}), "ok");
}

TEST_F(RunsTest, UpdateByAnotherClientOfTheRunHidesNoConflict) {
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {"other"}), "ok");
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {.run_id = "job", .read_epoch = 1}), "ok");
  EXPECT_THAT(commit_keys(*container_, 0, 1, {"job"}), HasSubstr("epoch 1 of run \"other\""));
}

TEST_F(RunsTest, SeparateRunsWithOneRunIdConflict) {
  const EpochOptions options{.run_id = "job", .read_epoch = 0, .is_separate_run = true};
  ASSERT_EQ(commit_keys(*container_, 0, 1, options), "ok");
  EXPECT_THAT(commit_keys(*container_, 0, 1, options), HasSubstr("epoch 1, a separate run,"));
  EXPECT_THAT(commit_keys(*container_, 0, 1, {"job"}), HasSubstr("conflict"));
}

TEST_F(RunsTest, EpochBeyondTheKeyLimitHidesNoUpdateOfAnotherRun) {
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {"old"}), "ok");
  ASSERT_EQ(commit_keys(*container_, 1, kExcessKeyCount, {.run_id = "new", .independent = true}),
            "ok");
  EXPECT_THAT(commit_keys(*container_, 0, 1, {"new"}), HasSubstr("conflict"));
  EXPECT_EQ(commit_keys(*container_, 0, 1, {.run_id = "new", .read_epoch = 1}), "ok");
  // The history no longer distinguishes the keys.
  EXPECT_THAT(commit_keys(*other_container_, kExcessKeyCount + 1, 1, {"old"}),
              HasSubstr("overwrite=True"));
}

TEST_F(RunsTest, RankZeroAbortsAConflictingEpochBeforeItFinishes) {
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {"old"}), "ok");
  const auto writer = *run(container_->open_epoch(2, {.run_id = "new", .writer_count = 2}));
  const auto table = *run(writer->require_key_value("state"));
  ASSERT_TRUE(run(writer->put(*table, "0", std::string(size_t{1} << 20, 'x'))).is_ok());
  EXPECT_THAT(run(EpochTracker::wait_for_decision(writer->get_session())).status().to_string(),
              HasSubstr("(the item is key \"0\" of object \"state\")"));
}

TEST_F(RunsTest, WritersOfDistinctArraysNeverConflict) {
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(commit_element(*container_, "temperature", {"ocean"}), "ok");
    EXPECT_EQ(commit_element(*other_container_, "thickness", {"ice"}), "ok");
  }
}

TEST_F(RunsTest, OwnerDefaultsToTheEpochOfItsTakeover) {
  ASSERT_EQ(commit_element(*other_container_, "state", {"old"}), "ok");
  const Takeover takeover = *run(container_->take_over({"new"}));
  EXPECT_EQ(commit_element(container_->create_separate_handle(), "state", {"new"}), "ok");
  ASSERT_TRUE(run(container_->release_ownership("new", takeover.owner_generation)).is_ok());
  EXPECT_THAT(commit_element(*container_, "state", {"new"}), HasSubstr("conflict"));
}

TEST_F(RunsTest, TakeoverRestartsBeforeALossUntilAFullCheckpoint) {
  take_over("first");
  for (const bool independent : {true, false}) {
    ASSERT_EQ(commit_element(*container_, "state", {.run_id = "first", .independent = independent}),
              "ok");
  }
  record_loss(/*intact_epoch=*/1, /*last_lost_epoch=*/2);
  ASSERT_EQ(commit_element(*container_, "state", {"first"}), "ok");
  EXPECT_EQ(take_over("second"), 1);
  EXPECT_THAT(commit_element(*container_, "state", {"second"}), HasSubstr("conflict"));
  ASSERT_EQ(commit_element(*container_, "state", {.run_id = "second", .independent = true}), "ok");
  EXPECT_EQ(take_over("third"), 5);
  record_loss(/*intact_epoch=*/1, /*last_lost_epoch=*/5);
  EXPECT_EQ(take_over("fourth"), 1);
  ASSERT_TRUE(run(container_->delete_named_snapshot("before-loss-1")).is_ok());
  EXPECT_EQ(take_over("fifth"), 5);
}

TEST_F(RunsTest, NoEpochAboveLostNamesIsARestartCandidate) {
  const auto list_candidates = [&] {
    return run(container_->take_over({"first", /*force=*/true}))->restart_candidates;
  };
  EXPECT_THAT(list_candidates(), testing::IsEmpty());
  ASSERT_EQ(commit_element(*container_, "state", {.run_id = "first", .independent = true}), "ok");
  record_loss(/*intact_epoch=*/1, /*last_lost_epoch=*/2);
  for (int step = 0; step < 3; ++step)
    ASSERT_EQ(commit_element(*container_, "state", {"first"}), "ok");
  EXPECT_THAT(list_candidates(), testing::ElementsAre(4, 3, 1));
  record_loss(/*intact_epoch=*/3, /*last_lost_epoch=*/4, /*has_lost_names=*/true);
  EXPECT_THAT(list_candidates(), testing::ElementsAre(3, 1));

  // Full checkpoints end those losses. A later loss brings their snapshots back as candidates.
  ASSERT_TRUE(run(container_->create_named_snapshot("incomplete", 4)).is_ok());
  ASSERT_EQ(commit_element(*container_, "state", {"first"}), "ok");
  ASSERT_TRUE(run(container_->create_named_snapshot("also incomplete", 5)).is_ok());
  for (int step = 0; step < 2; ++step) {
    ASSERT_EQ(commit_element(*container_, "state", {.run_id = "first", .independent = true}), "ok");
  }
  EXPECT_THAT(list_candidates(), testing::IsEmpty());
  record_loss(/*intact_epoch=*/6, /*last_lost_epoch=*/7);
  EXPECT_THAT(list_candidates(), testing::ElementsAre(7, 6, 3, 1));
}

TEST_F(RunsTest, TimeoutNamesEachRankOnce) {
  const auto writer = *run(container_->open_epoch(1, {.run_id = "run", .writer_count = 3}));
  EXPECT_THAT(run(writer->commit()).status().message(),
              testing::EndsWith("progress: rank 1 (never joined) and 1 more (rank 2)"));
}

}  // namespace
}  // namespace epochstore::client
