// Conflicts and the restart epoch, as clients see them.
#include "client/epoch/epoch_tracker.h"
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

TEST_F(RunsTest, TakeoverWithAnExpectedGenerationYieldsToALaterLaunch) {
  TakeoverOptions options{"first", /*force=*/true};
  options.expected_generation = run(container_->take_over(options))->owner_generation;
  options.expected_generation = run(container_->take_over(options))->owner_generation;
  EXPECT_EQ(options.expected_generation, 2);
  take_over("second");
  EXPECT_EQ(run(container_->take_over(options)).status().code(), ErrorCode::kConflict);
}

TEST_F(RunsTest, TimeoutNamesEachRankOnce) {
  const auto writer = *run(container_->open_epoch(1, {.run_id = "run", .writer_count = 3}));
  EXPECT_THAT(run(writer->commit()).status().message(),
              testing::EndsWith("progress: rank 1 (never joined) and 1 more (rank 2)"));
}

}  // namespace
}  // namespace epochstore::client
