#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "storage/salvage/test_group.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

struct StoredRecord {
  std::string sort_key;
  OrderKey order;
  RecordKind kind = RecordKind::kPut;
  std::string region;

  auto operator<=>(const StoredRecord&) const = default;
};
using RecordSet = std::set<StoredRecord>;

RecordSet list_readable_records(Group& group, size_t store_index) {
  RecordSet records;
  const auto stream = group.stores[store_index]->open_salvage_export(
      kReplica, {.epochs = group.retained_epochs, .is_record_stream = true});
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1 << 20))).empty();) {
    const auto decoded = *decode_transfer_part(part, kReplica.group);
    for (const auto& [sort_key, record, form] : decoded) {
      // Of these small records, only the damaged ones are divided.
      if (record.order.epoch == 0 || form != RecordForm::kWhole) continue;
      records.insert(
          {std::string(sort_key), record.order, record.kind, std::string(record.region)});
    }
  }
  return records;
}

// Commits random epochs, while each store aggregates, restarts and is copied on its own schedule.
class RandomHistory {
 public:
  explicit RandomHistory(Group& group) : group_(group) {}

  void commit_epochs() {
    const double aggregation_probability = random_.pick_value({0.0, 0.2, 0.9});
    const double release_probability = random_.pick_value({0.5, 1.0});
    for (uint64_t count = random_.generate_between(1, 20); count != 0; --count) {
      std::vector<OwnedRecord> records(random_.generate_between(1, 20));
      for (OwnedRecord& record : records) record = group_.workload.generate_record();
      group_.commit_records(std::move(records));
      std::vector<EpochNumber>& epochs = group_.retained_epochs;
      if (epochs.size() > 1 && random_.generate_bool(release_probability)) {
        std::erase(epochs, EpochNumber{epochs[random_.generate_below(epochs.size() - 1)]});
      }
      for (TestStore& store : group_.stores) {
        if (random_.generate_bool(aggregation_probability)) start_aggregation(store);
      }
      if (random_.generate_bool(0.02)) {
        ASSERT_TRUE(group_.stores[1].import_replica(group_.stores[2], kReplica, 0).is_ok());
        has_copied_store_ = true;
      }
      group_.simulation.run_for(random_.pick_value<Duration>({0s, 51ms, 5s}));
    }
    has_analyzed_last_epoch_ = random_.generate_bool();
    if (!has_analyzed_last_epoch_) return;
    start_aggregation(random_.pick_element(group_.stores));
    group_.simulation.run_for(10s);
  }

  void start_aggregation(TestStore& store) const {
    store->set_retained_epochs(kContainer, group_.epoch, group_.retained_epochs);
  }

  // After damage_stores(). See "Still open" in
  // journal/bugs/losses/aggregated-epochs-declared-lost.md.
  bool may_lack_proof() const {
    const auto has_merged = [](const TestStore& store) {
      return store.get_metric("storage_merged_chunks_total") != 0;
    };
    const auto is_readable = [this](const OwnedRecord& record) {
      return contains_record(readable_records_, record);
    };
    return has_copied_store_ || std::ranges::any_of(group_.stores, has_merged) ||
           (!has_analyzed_last_epoch_ &&
            !std::ranges::all_of(group_.committed_records, is_readable));
  }

  // Returns whether the stores together still have every record that a retained view can need.
  bool damage_stores() {
    std::array<RecordSet, 3> lost_records;
    for (size_t index = 0; index < 3; ++index) {
      size_t segment_count = 0;
      group_.edit_segments(index, [&](const disk::SegmentInfo&, std::string&) { ++segment_count; });
      lost_records[index] = list_readable_records(group_, index);
      damage_segments(index, segment_count);
      for (const StoredRecord& record : list_readable_records(group_, index)) {
        lost_records[index].erase(record);
        readable_records_.insert(record);
      }
    }
    return std::ranges::none_of(group_.committed_records, [&](const OwnedRecord& record) {
      const auto store_count = std::ranges::count_if(
          lost_records, [&](const RecordSet& records) { return contains_record(records, record); });
      // All stores have the live data, but they can keep different ones of redundant tombstones.
      const bool is_data = record.kind == RecordKind::kPut || record.kind == RecordKind::kWrite;
      return is_data ? store_count == 3
                     : store_count != 0 && !contains_record(readable_records_, record);
    });
  }

 private:
  void damage_segments(size_t store_index, size_t segment_count) {
    size_t remaining_count = random_.generate_below(std::max<size_t>(segment_count, 1));
    const double probability = random_.pick_value({0.0, 0.2, 0.3});
    group_.edit_segments(store_index, [&](const disk::SegmentInfo&, std::string& contents) {
      if (remaining_count-- != 0 && !random_.generate_bool(probability)) return;
      const size_t size = contents.find_last_not_of('\0') + 1;
      if (size == 0 || random_.generate_bool(0.7)) return contents.clear();
      contents[random_.generate_below(size)] ^= 1;
    });
  }

  // Whether `records` have `original`, or a write into which it may have been merged.
  bool contains_record(const RecordSet& records, const OwnedRecord& original) const {
    const std::string sort_key = make_sort_key(kReplica.group, original.object, original.key);
    for (auto stored = records.lower_bound({sort_key});
         stored != records.end() && stored->sort_key == sort_key; ++stored) {
      if (stored->order == original.order) return true;
      if (stored->kind != RecordKind::kWrite || original.kind != RecordKind::kWrite ||
          stored->order < original.order) {
        continue;
      }
      RunList merged_runs = *decode_region(stored->region);
      const auto own =
          std::ranges::find(group_.committed_records, stored->order, &OwnedRecord::order);
      if (own != group_.committed_records.end()) {
        merged_runs = subtract_runs(merged_runs, *decode_region(own->region));
      }
      if (!intersect_runs(merged_runs, *decode_region(original.region)).empty()) return true;
    }
    return false;
  }

  Group& group_;
  simulation::Random& random_ = group_.random;
  bool has_copied_store_ = false;
  bool has_analyzed_last_epoch_ = false;
  RecordSet readable_records_;
};

uint64_t get_first_seed() {
  const char* const seed_text = std::getenv("STORAGE_TEST_FIRST_SEED");
  return seed_text != nullptr ? std::stoull(seed_text) : 0;
}

// Empties the files of a store that contain `text`.
void truncate_segments_with(Group& group, size_t store_index, std::string_view text) {
  size_t segment_count = 0;
  group.edit_segments(store_index, [&](const disk::SegmentInfo& /*info*/, std::string& contents) {
    if (contents.find(text) == std::string::npos) return;
    contents.clear();
    ++segment_count;
  });
  ASSERT_NE(segment_count, 0);
}

void aggregate_store(Group& group, size_t store_index) {
  group.retained_epochs = {group.epoch};
  group.stores[store_index]->set_retained_epochs(kContainer, group.epoch, {group.epoch});
  group.simulation.run_for(30s);
}

// The filler value ends the segment of its epoch, and is too large to be compacted.
OwnedRecord make_filler(Group& group) {
  return {RecordKind::kPut,
          kPutObject,
          generate_bytes(group.random, 8),
          {},
          generate_bytes(group.random, 1 << 20)};
}

// Only the first store merges `byte_count` writes of one byte each.
void commit_merged_bytes(Group& group, uint32_t byte_count) {
  for (uint32_t offset = 0; offset < byte_count; ++offset)
    group.commit_records({make_write(offset, "a")});
  aggregate_store(group, 0);
  ASSERT_GT(group.stores[0].get_metric("storage_merged_chunks_total"), 0);
}

// Commits `record`, and has only the first store digest it. Each store then loses other segments
// of that epoch, and the first one also its merged record.
void commit_and_damage_epoch(Group& group, const OwnedRecord& record,
                             size_t lost_segment_count = 1) {
  const std::vector records{record, make_filler(group), make_filler(group), make_filler(group)};
  group.commit_records(records);
  group.commit_records({{RecordKind::kDeleteKey, kPutObject, "absent"}});
  aggregate_store(group, 0);
  ASSERT_GT(group.stores[0].get_metric("storage_tombstone_drops_total"), 0);
  group.truncate_segments(0, 0);
  for (size_t index = 0; index < 3; ++index) {
    for (size_t offset = 0; offset < lost_segment_count; ++offset)
      truncate_segments_with(group, index, records[(index + offset) % 3 + 1].key);
  }
}

TEST(RecordMergerTest, ProvenanceOfAMergedRecordMatchesItsInputs) {
  for (const size_t lost_segment_count : {1, 2}) {
    Group group(1, /*segment_bytes=*/1 << 20);
    commit_merged_bytes(group, 8);
    commit_and_damage_epoch(group, make_write(8, "b"), lost_segment_count);
    EXPECT_TRUE(group.salvage_stores().extents.empty());
    EXPECT_EQ(group.read_array(group.epoch, {0, 10}), "aaaaaaaabf");
  }
}

TEST(RecordMergerTest, OmitsTheSourceThatMergedOverwrittenBytes) {
  Group group(1, /*segment_bytes=*/1 << 20);
  commit_merged_bytes(group, 8);
  commit_and_damage_epoch(group, make_write(7, "b"));
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(group.epoch, {0, 9}), "aaaaaaabf");
}

// See journal/bugs/losses/aggregated-epochs-declared-lost.md. Each store has the only copy of a
// value, so none can be omitted.
TEST(RecordMergerTest, KnownIssueDifferentlyMergedOverwritesCountAsLost) {
  Group group(1, /*segment_bytes=*/1 << 20);
  commit_merged_bytes(group, 8);
  commit_and_damage_epoch(group, make_write(7, "b"), /*lost_segment_count=*/2);
  const bool is_complete = group.salvage_stores().extents.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

// See the same file. No store has analyzed an epoch, so none knows that the lost value is obsolete.
TEST(RecordMergerTest, KnownIssueOverwrittenRecordWithoutACopyCountsAsLost) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (const char* value : {"old", "new"})
    group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, value}});
  group.retained_epochs = {2};
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 1);
  const bool is_complete = group.salvage_stores().extents.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

TEST(RecordMergerTest, CopiesTheFragmentsOfLargeValues) {
  Group group(1, /*segment_bytes=*/1 << 20);
  std::vector<OwnedRecord> records;
  for (const char* key : {"first", "second", "third"}) {
    records.push_back(
        {RecordKind::kPut, kPutObject, key, {}, generate_bytes(group.random, 3 << 20)});
  }
  group.commit_records(records);
  auto stream =
      group.stores[0]->open_salvage_export(kReplica, {.epochs = {1}, .is_record_stream = true});
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1))).empty();) {
    EXPECT_LT(part.size(), 2 << 20);
  }
  stream.reset();
  for (size_t index = 0; index < 3; ++index)
    truncate_segments_with(group, index, records[index].key);
  group.stores[1].flip_bit_in(records[0].payload.substr(2 << 20, 16));
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  for (const OwnedRecord& record : records)
    EXPECT_TRUE(group.read_value(record.key) == record.payload);
}

// Each store loses another segment of a new epoch.
void commit_and_lose_different_segments(Group& group) {
  const std::vector records{make_filler(group), make_filler(group), make_filler(group)};
  group.commit_records(records);
  for (size_t index = 0; index < 3; ++index)
    truncate_segments_with(group, index, records[index].key);
}

// See journal/bugs/losses/aggregated-epochs-declared-lost.md. A transfer removes a store's digests.
TEST(RecordMergerTest, KnownIssueUnionWithoutDigestsCountsAsLost) {
  Group group(1, /*segment_bytes=*/1 << 20);
  group.commit_records({make_write(0, "a")});
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(
        group.stores[index].import_replica(group.stores[(index + 1) % 3], kReplica, 0).is_ok());
  }
  commit_and_lose_different_segments(group);
  const bool is_complete = group.salvage_stores().extents.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

TEST(RecordMergerTest, CombinesTheIntactPiecesOfARecord) {
  Group group(1, /*segment_bytes=*/1 << 20);
  const std::string data = generate_bytes(group.random, kChunkBytes);
  const std::string value = generate_bytes(group.random, kChunkBytes) + std::string(50'000, 'a');
  OwnedRecord put{RecordKind::kPut, kPutObject, "key", {}, value};
  put.layout = ElementLayout{};
  group.commit_records({make_write(0, data), put});
  commit_and_lose_different_segments(group);
  for (size_t index = 0; index < 3; ++index) {
    group.stores[index].flip_bit_in(data.substr(index * kPieceBytes, 16));
    group.stores[index].flip_bit_in(value.substr(index * kPieceBytes, 16));
  }
  ASSERT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(2, {0, kChunkBytes}) == data);
  EXPECT_TRUE(group.read_value("key") == value);
}

void expect_proof_on_a_full_disk(Group& group) {
  group.stores[0]->set_retained_epochs(kContainer, group.epoch, group.retained_epochs);
  group.simulation.run_for(30s);
  group.commit_records({make_write(0, "a")});  // Makes the new digests durable.
  simulation::SimulatedDisk& disk = group.stores[0].get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes() + (1 << 20);
  group.truncate_segments(0, kMaxEpoch);  // The restart measures the capacity.
  EXPECT_EQ(group.run_index_proof().to_string(), "ok");
}

TEST(RecordMergerTest, ProofFitsInLessSpaceThanTheIndexes) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (int epoch_count = 0; epoch_count < 20; ++epoch_count) {
    std::vector<OwnedRecord> records{{RecordKind::kEraseObject, kPutObject}};
    for (int index = epoch_count; index < 2000; ++index) {
      records.push_back({RecordKind::kPut,
                         kPutObject,
                         std::to_string(index),
                         {},
                         generate_bytes(group.random, 32)});
    }
    group.commit_records(std::move(records));
  }
  expect_proof_on_a_full_disk(group);
}

TEST(RecordMergerTest, ProofReleasesIndexesBetweenObjectsWithALoss) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (uint64_t object_index = 1; object_index <= 40; ++object_index) {
    const ObjectId object{object_index, 1000};
    std::vector<OwnedRecord> records{{RecordKind::kLostKeys, object}};
    for (int index = 0; index < 1000; ++index) {
      records.push_back(
          {RecordKind::kPut, object, std::to_string(index), {}, generate_bytes(group.random, 32)});
    }
    group.commit_records(std::move(records));
  }
  expect_proof_on_a_full_disk(group);
}

TEST(RecordMergerTest, ProofReleasesIndexesWithinAnObjectWithALoss) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (int epoch_count = 0; epoch_count < 20; ++epoch_count) {
    std::vector<OwnedRecord> records;
    // The first erasure stays for the keys that it hides, and the second for the loss before it.
    if (epoch_count == 1 || epoch_count == 4)
      records.push_back({RecordKind::kEraseObject, kPutObject});
    if (epoch_count == 2 || epoch_count == 6)
      records.push_back({RecordKind::kLostKeys, kPutObject});
    for (int index = 0; index < 2000; ++index) {
      records.push_back({RecordKind::kPut,
                         kPutObject,
                         std::to_string(index * 20 + epoch_count),
                         {},
                         generate_bytes(group.random, 32)});
    }
    group.commit_records(std::move(records));
  }
  expect_proof_on_a_full_disk(group);
}

TEST(RecordMergerTest, DigestsOutliveTheReleaseOfTheOldestOfManyViews) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (uint32_t offset = 0; offset < 40; ++offset) group.commit_records({make_write(offset, "a")});
  for (const TestStore& store : group.stores)
    store->set_retained_epochs(kContainer, 40, group.retained_epochs);
  group.simulation.run_for(30s);
  // After a restart, no analysis replaces the digests.
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, kMaxEpoch);
  commit_and_lose_different_segments(group);
  std::erase(group.retained_epochs, 1);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(2, {0, 3}), "aaf");
}

// The older version has the same keys and offsets as the one that all stores have lost.
TEST(RecordMergerTest, LostOverwriteOrTombstoneDoesNotRestoreTheOlderVersion) {
  const OwnedRecord put{RecordKind::kPut, kPutObject, "key", {}, "old"};
  for (const OwnedRecord& record :
       std::vector<OwnedRecord>{make_write(0, "new"),
                                {RecordKind::kPunch, kArray, "k", encode_region({{0, 3}})},
                                {RecordKind::kEraseObject, kArray},
                                {RecordKind::kPut, kPutObject, "key", {}, "new"},
                                {RecordKind::kDeleteKey, kPutObject, "key"}}) {
    for (const bool is_aggregated : {false, true}) {
      SCOPED_TRACE(
          fmt::format("kind {}, is_aggregated {}", fmt::underlying(record.kind), is_aggregated));
      Group group(1, /*segment_bytes=*/8 << 20);
      group.commit_records({make_write(0, "old"), put, make_filler(group)});
      group.commit_records({record});
      for (size_t index = 0; is_aggregated && index < 3; ++index) aggregate_store(group, index);
      group.commit_records({make_write(9, "a")});  // Makes the new digests durable.
      group.retained_epochs = {3};
      for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 2);
      EXPECT_FALSE(group.salvage_stores().extents.empty());
    }
  }
}

TEST(RecordMergerTest, RandomDamageOfIndependentlyAggregatedStores) {
  size_t complete_count = 0;
  size_t false_loss_count = 0;
  size_t proof_count = 0;
  for (uint64_t seed = get_first_seed();
       seed < get_first_seed() + get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    RandomHistory history(group);
    bool has_loss = false;
    // The second round has the renumbered records and the loss markers of the first.
    for (int round = 0; round < 2; ++round) {
      history.commit_epochs();
      const bool is_complete = history.damage_stores();
      has_loss |= !group.salvage_stores().extents.empty();
      check_retained_views(group, has_loss);
      if (round != 0 || !is_complete) continue;
      ++complete_count;
      false_loss_count += has_loss;
      proof_count += group.proof_count;
      EXPECT_TRUE(!has_loss || history.may_lack_proof());
    }
  }
  fmt::print("{} complete unions, {} proven by digests, {} reported as lost\n", complete_count,
             proof_count, false_loss_count);
  EXPECT_GT(proof_count, false_loss_count);
}

}  // namespace
}  // namespace epochstore::storage::testing
