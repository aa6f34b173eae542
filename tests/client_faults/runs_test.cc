// The base rule and the restart epoch, as clients see them.
#include "client/session/caller_state.h"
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

  void read_snapshot() { ASSERT_TRUE(run(container_->acquire_snapshot({})).is_ok()); }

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

TEST_F(RunsTest, CommitOfAnotherArrayDoesNotMoveTheBase) {
  for (const bool independent : {false, true}) {
    read_snapshot();
    ASSERT_EQ(
        commit_element(*other_container_, "temperature", {.run_id = "old", .independent = true}),
        "ok");
    ASSERT_EQ(
        commit_element(*container_, "salinity", {.run_id = "new", .independent = independent}),
        "ok");
    EXPECT_THAT(commit_element(*container_, "temperature", {"new"}), HasSubstr("conflict"));
    read_snapshot();
    EXPECT_EQ(commit_element(*container_, "temperature", {"new"}), "ok");
  }
}

TEST_F(RunsTest, UpdateOfASeparateHandleOfTheConnectionIsAConflict) {
  read_snapshot();
  ASSERT_EQ(commit_element(container_->create_separate_handle(), "temperature", {"other"}), "ok");
  ASSERT_EQ(commit_element(*container_, "salinity", {"own"}), "ok");
  EXPECT_THAT(commit_element(*container_, "temperature", {"own"}), HasSubstr("conflict"));
}

TEST_F(RunsTest, UpdateOfARunThatSharesOnlyRankZeroIsAConflict) {
  const ContainerClient driver = other_container_->create_separate_handle();
  const auto commit_with_driver = [&](const ContainerClient& worker, size_t key,
                                      const std::string& run_id) {
    const auto writer = put_keys(worker, key, 1, {.run_id = run_id, .rank = 1, .writer_count = 2});
    const auto first_rank =
        *run(driver.open_epoch(last_epoch_, {.run_id = run_id, .writer_count = 2}));
    writer->finish();
    std::ignore = run(first_rank->commit());
    return run(writer->commit()).status().to_string();
  };
  read_snapshot();
  ASSERT_EQ(commit_with_driver(*other_container_, 0, "other"), "ok");
  ASSERT_EQ(commit_with_driver(*container_, 1, "step-1"), "ok");
  EXPECT_EQ(commit_with_driver(*container_, 1, "step-2"), "ok");
  EXPECT_THAT(commit_with_driver(*container_, 0, "step-2"), HasSubstr("conflict"));
}

TEST_F(RunsTest, IndependentEpochIsTheBaseOfItsArrays) {
  read_snapshot();
  ASSERT_EQ(commit_element(*other_container_, "temperature", {"old"}), "ok");
  ASSERT_EQ(commit_element(*container_, "temperature", {.run_id = "new", .independent = true}),
            "ok");
  EXPECT_EQ(commit_element(*container_, "temperature", {"new"}), "ok");
}

TEST_F(RunsTest, IndependentEpochBeyondTheKeyLimitIsNotTheBaseOfOtherKeys) {
  read_snapshot();
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {"old"}), "ok");
  ASSERT_EQ(commit_keys(*container_, 1, kExcessKeyCount, {.run_id = "new", .independent = true}),
            "ok");
  EXPECT_THAT(commit_keys(*container_, 0, 1, {"new"}), HasSubstr("conflict"));
  read_snapshot();
  EXPECT_EQ(commit_keys(*container_, 0, 1, {"new"}), "ok");
}

TEST_F(RunsTest, DependenciesBeyondTheKeyLimitHideNoUpdateOfAnotherRun) {
  for (const bool has_other_update : {false, true}) {
    read_snapshot();
    if (has_other_update)
      ASSERT_EQ(commit_keys(*other_container_, 0, kExcessKeyCount, {"old"}), "ok");
    const auto first =
        put_keys(*container_, 1, kExcessKeyCount, {.run_id = "step-1", .independent = true});
    const auto second =
        put_keys(*container_, 1, kExcessKeyCount, {.run_id = "step-2", .independent = true});
    const auto increment = put_keys(*container_, 0, 1, {"step-3"});
    first->finish();
    second->finish();
    EXPECT_THAT(run(increment->commit()).status().to_string(),
                HasSubstr(has_other_update ? "conflict" : "ok"));
  }
}

TEST_F(RunsTest, IndependentDeletionIsTheBaseOfAllKeys) {
  read_snapshot();
  ASSERT_EQ(commit_keys(*other_container_, 0, 1, {"old"}), "ok");
  const auto writer =
      *run(container_->open_epoch(++last_epoch_, {.run_id = "new", .independent = true}));
  ASSERT_TRUE(run(writer->delete_object("state")).is_ok());
  ASSERT_TRUE(run(writer->commit()).is_ok());
  EXPECT_EQ(commit_keys(*container_, 0, 1, {"new"}), "ok");
}

TEST_F(RunsTest, ExplicitBaseAlsoServesLaterEpochs) {
  read_snapshot();
  ASSERT_EQ(commit_element(*other_container_, "temperature", {"old"}), "ok");
  ASSERT_EQ(commit_element(*container_, "salinity", {.run_id = "new", .base_epoch = 1}), "ok");
  EXPECT_EQ(commit_element(*container_, "temperature", {"new"}), "ok");
}

TEST_F(RunsTest, WritersOfDistinctArraysNeverConflictEvenWithChangingRunIds) {
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(commit_element(*container_, "temperature", {fmt::format("ocean-{}", step)}), "ok");
    EXPECT_EQ(commit_element(*other_container_, "thickness", {fmt::format("ice-{}", step)}), "ok");
  }
  const auto writer = open_epoch(++last_epoch_);
  ASSERT_TRUE(run(writer->delete_object("temperature")).is_ok());
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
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
