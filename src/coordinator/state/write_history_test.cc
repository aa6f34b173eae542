#include "coordinator/state/write_history.h"

#include <gtest/gtest.h>

#include <random>

#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

struct Update {
  uint64_t object = 0;
  std::optional<uint64_t> part;  // Empty: a deletion of the object.
};
struct Commit {
  EpochNumber epoch = 0;
  uint64_t run = 0;
  std::vector<Update> updates;
};

WriteSet make_writes(const std::vector<Update>& updates) {
  WriteSet writes;
  for (const auto& [object, part] : updates) {
    part ? writes.add_part(object, *part) : writes.add_object(object);
  }
  return writes;
}

WriteHistory restore_history(const WriteHistory& history) {
  stored::Container saved;
  *saved.mutable_write_history() = history.save_state();
  return WriteHistory(saved);
}

bool has_overlap(const Commit& first, const Commit& second) {
  return std::ranges::any_of(first.updates, [&](const Update& left) {
    return std::ranges::any_of(second.updates, [&](const Update& right) {
      return left.object == right.object && (!left.part || !right.part || left.part == right.part);
    });
  });
}

TEST(WriteHistoryTest, AgreesWithAListOfAllCommits) {
  std::mt19937_64 random(1);
  WriteHistory history;
  std::vector<Commit> commits;
  for (EpochNumber epoch = 1; epoch <= 3000; ++epoch) {
    Commit next{epoch, random() % 4};
    for (uint64_t count = random() % 4; count > 0; --count) {
      next.updates.push_back({1 + random() % 4, random() % 3});
      if (random() % 8 == 0) next.updates.back().part.reset();
    }
    const EpochNumber read_epoch = epoch - 1 - random() % std::min<uint64_t>(epoch, 12);
    const WriteSet writes = make_writes(next.updates);
    const bool expected = std::ranges::any_of(commits, [&](const Commit& other) {
      return other.epoch > read_epoch && (other.run != next.run || next.run == kUniqueRun) &&
             has_overlap(other, next);
    });
    history = restore_history(history);
    ASSERT_EQ(history.find_conflict(writes, next.run, read_epoch).has_value(), expected)
        << "epoch " << epoch;
    history.add_commit(epoch, next.run, writes);
    commits.push_back(std::move(next));
  }
}

TEST(WriteHistoryTest, SavedConditionsAreTheLowestOfTheRanks) {
  const auto add_ranks = [](const EpochWrites& earlier, std::string_view ranks) {
    EpochWrites writes(earlier.save_state());
    writes.add_conditions(parse_text<wire::JoinEpochRequest>("{}", ranks), /*default_read_epoch=*/2,
                          /*highest_committed_epoch=*/9);
    return EpochWrites(writes.save_state());
  };
  EpochWrites writes = add_ranks({}, "ranks <independent: true>");
  EXPECT_EQ(writes.read_epoch, std::nullopt);
  writes = add_ranks(writes, "ranks <overwrite: true>");
  EXPECT_EQ(writes.read_epoch, 9);
  writes = add_ranks(writes, "ranks <base_epoch: 7> ranks <read_epoch: 8>");
  EXPECT_EQ(writes.read_epoch, 7);
  writes = add_ranks(writes, "ranks <> run <is_separate: true>");
  writes = add_ranks(writes, "ranks <read_epoch: 5>");
  EXPECT_EQ(writes.read_epoch, 2);
  EXPECT_EQ(writes.base_epoch, 7);
  EXPECT_TRUE(writes.is_separate_run);
}

TEST(WriteHistoryTest, StaysBoundedAndMissesNoConflict) {
  for (const bool has_many_objects : {false, true}) {
    const auto make_update = [&](uint64_t index) {
      return has_many_objects ? Update{index + 1, 0} : Update{1, index};
    };
    WriteHistory history;
    // The first update of each epoch. Epoch 6 exceeds the limit of a WriteSet.
    std::vector<uint64_t> first_indexes = {0};
    for (EpochNumber epoch = 1; epoch <= 12; ++epoch) {
      std::vector<Update> updates(epoch == 6 ? 40'000 : 20'000);
      uint64_t index = first_indexes.back();
      for (Update& update : updates) update = make_update(index++);
      first_indexes.push_back(index);
      history.add_commit(epoch, /*run=*/1, make_writes(updates));
    }
    const stored::WriteHistory saved = history.save_state();
    EXPECT_LE(saved.objects_size(), WriteHistory::kMaxObjectCount);
    EXPECT_LE(saved.objects(0).parts_size(), WriteHistory::kMaxPartCount);
    for (EpochNumber read_epoch = 0; read_epoch < 12; ++read_epoch) {
      const WriteSet writes = make_writes({make_update(first_indexes[read_epoch])});
      EXPECT_TRUE(history.find_conflict(writes, /*run=*/2, read_epoch));
      EXPECT_FALSE(history.find_conflict(writes, /*run=*/1, read_epoch));
    }
    EXPECT_FALSE(history.find_conflict(make_writes({make_update(0)}), /*run=*/2, 11));
  }
}

TEST(WriteHistoryTest, MergedOwnUpdatesHideNoUnreadUpdate) {
  WriteHistory history;
  history.add_commit(1, /*run=*/1, make_writes({{7, 0}}));
  uint64_t part = 1;
  for (EpochNumber epoch = 2; epoch <= 7; ++epoch) {
    std::vector<Update> updates(30'000);
    for (Update& update : updates) update = {7, part++};
    history.add_commit(epoch, /*run=*/2, make_writes(updates));
    for (const Update& update : {Update{7, 0}, Update{7}}) {
      EXPECT_TRUE(history.find_conflict(make_writes({update}), /*run=*/2, 0));
    }
  }
}

TEST(WriteHistoryTest, UncheckedEpochBeyondTheObjectLimitHidesNoUnreadUpdate) {
  WriteHistory history;
  history.add_commit(1, /*run=*/1, make_writes({{0, 0}}));
  std::vector<Update> updates;
  while (updates.size() <= WriteSet::kMaxObjectCount) updates.push_back({updates.size() + 1, 0});
  history.add_commit(2, /*run=*/2, make_writes(updates));
  EXPECT_TRUE(restore_history(history).find_conflict(make_writes({{0, 0}}), /*run=*/2, 0));
}

TEST(WriteHistoryTest, TreatsEpochsWithoutAHistoryAsUpdatesOfEverything) {
  const WriteHistory history(parse_text<stored::Container>("info <highest_committed_epoch: 5>"));
  for (const uint64_t run : {kUniqueRun, uint64_t{1}}) {
    EXPECT_TRUE(history.find_conflict(make_writes({{7, 0}}), run, 4));
    EXPECT_FALSE(history.find_conflict(make_writes({{7, 0}}), run, 5));
  }
}

TEST(WriteHistoryTest, ResolvesAFingerprintOnlyAfterItsSetWasSent) {
  WriteHistory history;
  WriteSet writes;
  const auto abbreviated = parse_text<wire::FinishEpochRequest>("object_writes_fingerprint: 9");
  EXPECT_THAT(history.collect_writes(abbreviated, writes), has_code(ErrorCode::kNotFound));
  wire::FinishEpochRequest full = abbreviated;
  full.mutable_object_writes()->add_objects()->set_object(7);
  EXPECT_THAT(history.collect_writes(full, writes), is_ok());
  WriteSet later_writes;
  EXPECT_THAT(restore_history(history).collect_writes(abbreviated, later_writes), is_ok());
  EXPECT_TRUE(later_writes.get_objects().contains(7));
}

}  // namespace
}  // namespace epochstore::coordinator
