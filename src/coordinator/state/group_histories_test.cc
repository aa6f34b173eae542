#include "coordinator/state/group_histories.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/blocked_history.h"
#include "protocol/container_record.h"
#include "protocol/group_digests.h"

namespace epochstore::coordinator {
namespace {

constexpr uint32_t kGroupCount = 200;

using Model = std::map<uint32_t, wire::GroupHistory>;

void expect_equal_histories(const GroupHistories& histories, const Model& model,
                            EpochNumber committed_epoch) {
  stored::Container expected;
  uint64_t older_digest_count = 0;
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    const GroupHistories::Entry* entry = histories.find_entry(GroupId(group));
    ASSERT_EQ(entry != nullptr, model.contains(group));
    if (!entry) continue;
    const wire::GroupHistory& history = *expected.add_histories() = model.at(group);
    EXPECT_EQ(histories.get_encoded_history(*entry), history.SerializeAsString());
    EXPECT_EQ(entry->last_written, get_last_written(history));
    EXPECT_EQ(entry->digest_count, history.digests_size());
    EXPECT_EQ(entry->first_listed_epoch,
              history.digests().empty() ? 0 : history.digests(0).epoch());
    EpochNumber previous_written = history.digest_floor();
    for (const auto& commit : history.digests()) {
      if (commit.epoch() < entry->last_written) previous_written = commit.epoch();
      older_digest_count += commit.epoch() < committed_epoch;
    }
    EXPECT_EQ(entry->previous_written, previous_written);
  }
  EXPECT_EQ(concatenate_buffers(histories.list_encoded_fields()).view(),
            expected.SerializeAsString());
  EXPECT_EQ(histories.count_digests_below(committed_epoch), older_digest_count);
  EXPECT_EQ(histories.get_entry_count(), model.size());
  const GroupHistories restored(expected.histories());
  EXPECT_EQ(concatenate_buffers(restored.list_encoded_fields()).view(),
            expected.SerializeAsString());
  EXPECT_EQ(restored.count_digests_below(committed_epoch), older_digest_count);
}

TEST(GroupHistoriesTest, RandomCommitsAndDropsMatchParsedHistories) {
  std::mt19937_64 random(1);
  GroupHistories histories;
  Model model;
  for (EpochNumber epoch = 1; epoch <= 200 && !HasFailure(); ++epoch) {
    wire::GroupDigests digests;
    const uint64_t written_percent = random() % 4 * random() % 30;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      if (random() % 100 >= written_percent) continue;
      const Digest digest{1 + random() % 1000, {random() % 2 * random(), random()}};
      add_group_digest(GroupId(group), digest, digests);
      model[group].set_group(group);
      append_commit(epoch, encode_digest(digest), model[group]);
    }
    histories.append_commit(epoch, digests);
    expect_equal_histories(histories, model, epoch);

    stored::DropDigests drop;  // Unordered, with repeated and unwritten groups.
    for (uint64_t count = random() % 40; count > 0; --count) {
      const auto group = static_cast<uint32_t>(random() % kGroupCount);
      const EpochNumber through_epoch = epoch - random() % std::min<EpochNumber>(epoch, 5);
      const EpochNumber installed_epoch = random() % (2 * epoch);
      drop.add_groups(group);
      drop.add_through_epochs(through_epoch);
      drop.add_installed_epochs(installed_epoch);
      if (!model.contains(group)) continue;
      drop_missed_digests_through(through_epoch, installed_epoch, model[group]);
    }
    histories.drop_digests(drop);
    expect_equal_histories(histories, model, epoch);
  }
}

// The loss of epoch 2 is accepted in both groups, so no history gets its digests.
TEST(GroupHistoriesTest, TotalsAddUpOnceNoHistoryIsBlocked) {
  const Digest total{9, {3, 4}};
  stored::Container container;
  for (const uint32_t group : {0, 70}) {
    wire::GroupHistory& history = *container.add_histories();
    history.set_group(group);
    append_commit(1, encode_digest({2, {0, 5}}), history);
    append_placeholder(2, history);
  }
  GroupHistories histories(container.histories());
  for (size_t blocked_count = 2; wire::GroupHistory history : container.histories()) {
    EXPECT_EQ(histories.get_blocked_count(), blocked_count--);
    EXPECT_EQ(histories.get_min_listed_epoch(), 1);
    drop_digests_through(2, history);
    stored::RestoreHistories command;
    *command.add_histories() = history;
    histories.restore_histories(command, total);
    command.mutable_histories(0)->set_digest_floor(1);
    histories.restore_histories(command, total);  // The group is no longer blocked.
  }
  EXPECT_EQ(histories.get_blocked_count(), 0);
  Digest sum;
  for (const GroupHistories::Entry& entry : histories.get_entries()) {
    EXPECT_EQ(entry.last_written, 2);
    sum += decode_digest(histories.decode_history(entry).total());
  }
  EXPECT_EQ(sum, total);
}

}  // namespace
}  // namespace epochstore::coordinator
