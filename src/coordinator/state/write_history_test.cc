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

EpochWrites make_writes(EpochNumber base_epoch, const std::vector<Update>& updates) {
  EpochWrites epoch;
  epoch.base_epoch = base_epoch;
  for (const auto& [object, part] : updates) {
    part ? epoch.writes.add_part(object, *part) : epoch.writes.add_object(object);
  }
  return epoch;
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
    Commit next{epoch, 1 + random() % 3};
    for (uint64_t count = random() % 4; count > 0; --count) {
      next.updates.push_back({1 + random() % 4, random() % 3});
      if (random() % 8 == 0) next.updates.back().part.reset();
    }
    const EpochNumber base_epoch = epoch - 1 - random() % std::min<uint64_t>(epoch, 12);
    EpochWrites writes = make_writes(base_epoch, next.updates);
    writes.is_base_explicit = random() % 5 == 0;
    const bool expected = std::ranges::any_of(commits, [&](const Commit& other) {
      return other.epoch > base_epoch && other.run != next.run &&
             (writes.is_base_explicit ? !other.updates.empty() : has_overlap(other, next));
    });
    history = restore_history(history);
    ASSERT_EQ(history.find_conflict(EpochWrites(writes.save_state()), {next.run}, {}).has_value(),
              expected)
        << "epoch " << epoch;
    history.add_commit(epoch, {next.run}, writes.writes);
    commits.push_back(std::move(next));
  }
}

TEST(WriteHistoryTest, ExemptsOnlyTheDependency) {
  WriteHistory history;
  history.add_commit(1, {.run = 1}, make_writes(0, {{7, 0}}).writes);
  history.add_commit(2, {.run = 2}, make_writes(0, {{7, 0}}).writes);
  EXPECT_FALSE(history.find_conflict(make_writes(1, {{7, 0}}), {.run = 3}, {2}));
  EXPECT_EQ(history.find_conflict(make_writes(0, {{7, 0}}), {.run = 3}, {2}).value().epoch, 1);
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
      history.add_commit(epoch, {.run = 1}, make_writes(0, updates).writes);
    }
    const stored::WriteHistory saved = history.save_state();
    EXPECT_LE(saved.objects_size(), WriteHistory::kMaxObjectCount);
    EXPECT_LE(saved.objects(0).parts_size(), WriteHistory::kMaxPartCount);
    for (EpochNumber base_epoch = 0; base_epoch < 12; ++base_epoch) {
      const EpochWrites writes = make_writes(base_epoch, {make_update(first_indexes[base_epoch])});
      EXPECT_TRUE(history.find_conflict(writes, {.run = 2}, {}));
      EXPECT_FALSE(history.find_conflict(writes, {.run = 1}, {}));
    }
    EXPECT_FALSE(history.find_conflict(make_writes(11, {make_update(0)}), {.run = 2}, {}));
  }
}

TEST(WriteHistoryTest, MergedOwnUpdatesHideNoUnreadUpdate) {
  WriteHistory history;
  history.add_commit(1, {1, 1}, make_writes(0, {{7, 0}}).writes);
  uint64_t part = 1;
  for (EpochNumber epoch = 2; epoch <= 7; ++epoch) {
    std::vector<Update> updates(30'000);
    for (Update& update : updates) update = {7, part++};
    history.add_commit(epoch, {2, 2}, make_writes(0, updates).writes);
    for (const Update& update : {Update{7, 0}, Update{7}}) {
      EpochWrites writes = make_writes(epoch, {update});
      writes.read_epoch = 0;
      EXPECT_TRUE(history.find_conflict(writes, {2, 2}, {}));
    }
  }
}

TEST(WriteHistoryTest, UncheckedEpochBeyondTheObjectLimitHidesNoUnreadUpdate) {
  WriteHistory history;
  history.add_commit(1, {1, 1}, make_writes(0, {{0, 0}}).writes);
  std::vector<Update> updates;
  while (updates.size() <= WriteSet::kMaxObjectCount) updates.push_back({updates.size() + 1, 0});
  history.add_commit(2, {2, 2}, make_writes(0, updates).writes, /*distrusts_widening=*/true);
  EpochWrites writes = make_writes(2, {{0, 0}});
  writes.read_epoch = 0;
  EXPECT_TRUE(restore_history(history).find_conflict(writes, {2, 2}, {}));
}

TEST(WriteHistoryTest, TreatsEpochsWithoutAHistoryAsUpdatesOfEverything) {
  const WriteHistory history(parse_text<stored::Container>("info <highest_committed_epoch: 5>"));
  EXPECT_TRUE(history.find_conflict(make_writes(4, {{7, 0}}), {.run = 1}, {}));
  EXPECT_FALSE(history.find_conflict(make_writes(5, {{7, 0}}), {.run = 1}, {}));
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
