#include <gtest/gtest.h>

#include <array>

#include "storage/manifest/manifest_file.h"
#include "storage/read/version_cursor.h"
#include "storage/salvage/test_group.h"

// All members of a group lose segments, so only their index copies show what they lack.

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

Task<Result<std::vector<FileInfo>>> list_files(Disk& disk) { co_return co_await disk.list_files(); }

Task<> add_readable_records(SegmentReader& reader, SegmentList segments, RecordSet& records) {
  VersionCursor cursor(reader, segments, make_group_scan(kReplica.group, AccessPattern::kLookup));
  for (KeyVersions versions;;) {
    const Result<bool> has_key = co_await cursor.read_next(versions);
    if (!has_key.is_ok() || !*has_key) co_return;
    for (const Entry& entry : versions.entries) {
      const Result<BufferList> payloads =
          co_await read_stored_payloads(reader, {&entry, 1}, AccessPattern::kLookup);
      if (!payloads.is_ok()) continue;
      records.insert({versions.sort_key, entry.order, entry.kind, std::string(entry.region)});
    }
  }
}

// Reads the segments of `image` directly, so that it shares no code with a salvage.
RecordSet list_readable_records(const simulation::DiskImage& image) {
  simulation::Simulation simulation(1);
  simulation::SimulatedNode& node = simulation.add_node("reader");
  node.get_disk().restore_image(image);
  StoreContext context{node, node.get_disk(), {.memory_bytes = TestOptions().memory_bytes}};
  const std::vector<FileInfo> files = *simulation.run_task(list_files(node.get_disk()));
  ManifestFile manifest_file(context);
  const disk::Manifest manifest = *simulation.run_task(manifest_file.load_manifest(files));
  SegmentReader reader(context);
  RecordSet records;
  for (const disk::Manifest::Segment& stored : manifest.segments()) {
    const auto segment = std::make_shared<Segment>(context, stored.info());
    segment->set_size(segment->get_end_offset());
    simulation.run_task(add_readable_records(reader, {segment}, records));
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
      }
      group_.simulation.run_for(random_.pick_value<Duration>({0s, 51ms, 5s}));
    }
    if (!random_.generate_bool()) return;
    start_aggregation(random_.pick_element(group_.stores));
    group_.simulation.run_for(10s);
  }

  void start_aggregation(TestStore& store) const {
    store->set_retained_epochs(kContainer, group_.epoch, group_.retained_epochs);
  }

  // Returns whether the stores together still have every record that a retained view can need.
  bool damage_stores() {
    std::array<RecordSet, 3> lost_records;
    for (size_t index = 0; index < 3; ++index) {
      simulation::SimulatedDisk& disk = group_.stores[index].get_disk();
      size_t segment_count = 0;
      group_.edit_segments(index, [&](const disk::SegmentInfo&, std::string&) { ++segment_count; });
      lost_records[index] = list_readable_records(disk.capture_image());
      damage_segments(index, segment_count);
      for (const StoredRecord& record : list_readable_records(disk.capture_image())) {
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
      // The order key of a salvaged write can be that of any other record.
      if (own != group_.committed_records.end() && own->kind == RecordKind::kWrite) {
        merged_runs = subtract_runs(merged_runs, *decode_region(own->region));
      }
      if (!intersect_runs(merged_runs, *decode_region(original.region)).empty()) return true;
    }
    return false;
  }

  Group& group_;
  simulation::Random& random_ = group_.random;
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

// Commits `record`, and has only the first store aggregate it. Each store then loses other segments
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

TEST(OverlappingDamageTest, LostMergedRecordComesFromItsInputs) {
  for (const size_t lost_segment_count : {1, 2}) {
    Group group(1, /*segment_bytes=*/1 << 20);
    commit_merged_bytes(group, 8);
    commit_and_damage_epoch(group, make_write(8, "b"), lost_segment_count);
    EXPECT_TRUE(group.salvage_stores().extents.empty());
    EXPECT_EQ(group.read_array(group.epoch, {0, 10}), "aaaaaaaabf");
  }
}

// With two lost segments, each store has the only copy of a value.
TEST(OverlappingDamageTest, CombinesDifferentlyMergedOverwrites) {
  for (const size_t lost_segment_count : {1, 2}) {
    Group group(1, /*segment_bytes=*/1 << 20);
    commit_merged_bytes(group, 8);
    commit_and_damage_epoch(group, make_write(7, "b"), lost_segment_count);
    EXPECT_TRUE(group.salvage_stores().extents.empty());
    EXPECT_EQ(group.read_array(group.epoch, {0, 9}), "aaaaaaabf");
  }
}

// The first two stores know that no later epoch wrote these bytes. Only the third one has them, in
// earlier epochs than that of the merge, and it has missed the last commit.
TEST(OverlappingDamageTest, LaggingStoreSuppliesTheInputsOfALostMergedRecord) {
  Group group(1, /*segment_bytes=*/1 << 20);
  commit_merged_bytes(group, 8);
  aggregate_store(group, 1);
  group.commit_records({make_write(8, "b"), make_filler(group)}, /*store_count=*/2);
  group.retained_epochs = {group.epoch};
  for (const size_t index : {0, 1}) group.truncate_segments(index, 0);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(group.epoch, {0, 10}), "aaaaaaaabf");
}

TEST(OverlappingDamageTest, OverwrittenRecordWithoutACopyIsNoLoss) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (const char* value : {"old", "new"})
    group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, value}});
  group.retained_epochs = {2};
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 1);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_value("key"), "new");
}

TEST(OverlappingDamageTest, CopiesTheContinuationsOfLargeValues) {
  Group group(1, /*segment_bytes=*/1 << 20);
  std::vector<OwnedRecord> records;
  for (const char* key : {"first", "second", "third"}) {
    records.push_back(
        {RecordKind::kPut, kPutObject, key, {}, generate_bytes(group.random, 3 << 20)});
  }
  group.commit_records(records);
  auto stream = group.stores[0]->open_salvage_export(kReplica, {{1}});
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

TEST(OverlappingDamageTest, CombinesTransferredReplicas) {
  Group group(1, /*segment_bytes=*/1 << 20);
  group.commit_records({make_write(0, "a")});
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(
        group.stores[index].import_replica(group.stores[(index + 1) % 3], kReplica, 0).is_ok());
  }
  commit_and_lose_different_segments(group);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(2, {0, 2}), "af");
}

TEST(OverlappingDamageTest, CombinesTheIntactPiecesOfARecord) {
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

TEST(OverlappingDamageTest, ReleasedVersionsNeedNoSpace) {
  Group group(1, /*segment_bytes=*/1 << 20);
  OwnedRecord record = make_filler(group);
  for (int epoch_count = 0; epoch_count < 20; ++epoch_count) {
    record.payload = generate_bytes(group.random, record.payload.size());
    group.commit_records({record});
  }
  commit_and_lose_different_segments(group);
  group.retained_epochs = {group.epoch};  // Its view has 4 MiB, and the released ones 19 MiB more.
  simulation::SimulatedDisk& disk = group.stores[0].get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes() + (8 << 20);
  group.truncate_segments(0, kMaxEpoch);  // The restart measures the capacity.
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_value(record.key) == record.payload);
}

// A hole removes the overwritten value, after which its tombstone is dropped. Its entry is still in
// the index copy.
TEST(OverlappingDamageTest, EntryInAHoleIsNotLost) {
  Group group(1, /*segment_bytes=*/64 << 20);
  const std::vector records{make_filler(group), make_filler(group)};
  group.commit_records(records);
  group.commit_records({{RecordKind::kDeleteKey, kPutObject, records[0].key}});
  for (size_t index = 0; index < 3; ++index) {
    aggregate_store(group, index);
    ASSERT_GT(group.stores[index].get_metric("storage_punched_segments_total"), 0);
    ASSERT_GT(group.stores[index].get_metric("storage_tombstone_drops_total"), 0);
    group.truncate_segments(index, 1);
  }
  const SalvageLoss loss = group.salvage_stores();
  ASSERT_EQ(loss.extents.size(), 1);
  EXPECT_EQ(loss.extents.begin()->second.key_count, 1);
  EXPECT_EQ(group.read_value(records[0].key), "");
}

TEST(OverlappingDamageTest, EntryAboveAnEpochLimitIsNotLost) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (const char* key : {"a", "b"})
    group.commit_records({{RecordKind::kPut, kPutObject, key, {}, "value"}});
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(
        group.stores[index].import_replica(group.stores[(index + 1) % 3], kReplica, 0).is_ok());
  }
  for (const TestStore& store : group.stores) store->rewind_replica(kReplica, 1);
  group.epoch = 1;
  group.commit_records({{RecordKind::kPut, kPutObject, "c", {}, "value"}});
  group.retained_epochs = {2};
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 0);
  const SalvageLoss loss = group.salvage_stores();
  ASSERT_EQ(loss.extents.size(), 1);
  EXPECT_EQ(loss.extents.begin()->second.key_count, 1);
  EXPECT_EQ(group.read_value("b"), "");
}

TEST(OverlappingDamageTest, LossOfAllCopiesOfASegmentIsExact) {
  Group group(1, /*segment_bytes=*/1 << 20);
  group.commit_records({make_write(0, "aaaa")});
  group.commit_records({make_write(1, "bb")});
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 2);
  const SalvageLoss loss = group.salvage_stores();
  ASSERT_EQ(loss.extents.size(), 1);
  EXPECT_FALSE(loss.extents.begin()->first.is_key_range);
  EXPECT_EQ(loss.extents.begin()->second.byte_count, 2);
  EXPECT_EQ(group.read_array(2, {2, 1}), "data_lost");
  EXPECT_EQ(group.read_array(2, {3, 2}), "af");
}

TEST(OverlappingDamageTest, SurvivesTheReleaseOfTheOldestOfManyViews) {
  Group group(1, /*segment_bytes=*/1 << 20);
  for (uint32_t offset = 0; offset < 40; ++offset) group.commit_records({make_write(offset, "a")});
  for (const TestStore& store : group.stores)
    store->set_retained_epochs(kContainer, 40, group.retained_epochs);
  group.simulation.run_for(30s);
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, kMaxEpoch);
  commit_and_lose_different_segments(group);
  std::erase(group.retained_epochs, 1);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(2, {0, 3}), "aaf");
}

// The older version has the same keys and offsets as the one that all stores have lost. An index
// copy has all of a tombstone, so only data is lost while it is intact.
TEST(OverlappingDamageTest, LostOverwriteOrTombstoneDoesNotRestoreTheOlderVersion) {
  const OwnedRecord put{RecordKind::kPut, kPutObject, "key", {}, "old"};
  for (const OwnedRecord& record :
       std::vector<OwnedRecord>{make_write(0, "new"),
                                {RecordKind::kPunch, kArray, "k", encode_region({{0, 3}})},
                                {RecordKind::kEraseObject, kArray},
                                {RecordKind::kPut, kPutObject, "key", {}, "new"},
                                {RecordKind::kDeleteKey, kPutObject, "key"}}) {
    for (const auto [is_aggregated, has_gaps] :
         {std::pair(false, false), {false, true}, {true, false}, {true, true}}) {
      SCOPED_TRACE(fmt::format("kind {}, is_aggregated {}, has_gaps {}",
                               fmt::underlying(record.kind), is_aggregated, has_gaps));
      Group group(1, /*segment_bytes=*/8 << 20);
      group.index_copy_loss_probability = has_gaps ? 1 : 0;
      group.commit_records({make_write(0, "old"), put, make_filler(group)});
      group.commit_records({record});
      for (size_t index = 0; is_aggregated && index < 3; ++index) aggregate_store(group, index);
      group.commit_records({make_write(9, "a")});
      group.retained_epochs = {3};
      for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 2);
      EXPECT_EQ(group.salvage_stores().extents.empty(), !has_gaps && record.payload.empty());
      if (record.object == kArray) {
        EXPECT_EQ(group.read_array(3, {0, 3}),
                  has_gaps || !record.payload.empty() ? "data_lost" : "fff");
      } else {
        EXPECT_EQ(group.list_keys(kPutObject).find("key"), std::string::npos);
      }
    }
  }
}

// Returns the count of first rounds in which the stores together have all data.
size_t check_random_histories(double index_copy_loss_probability) {
  size_t complete_count = 0;
  for (uint64_t seed = get_first_seed();
       seed < get_first_seed() + get_seed_count() && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = index_copy_loss_probability;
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
      EXPECT_TRUE(!has_loss || index_copy_loss_probability != 0);
    }
  }
  return complete_count;
}

TEST(OverlappingDamageTest, RandomDamageOfIndependentlyAggregatedStoresLosesNoCompleteUnion) {
  EXPECT_GT(check_random_histories(/*index_copy_loss_probability=*/0), get_seed_count() / 2);
}

// Empties the segments that contain `payload`. With `has_gap`, their index copies are lost too.
void lose_payload(Group& group, size_t store_index, const std::string& payload, bool has_gap) {
  group.index_copy_loss_probability = has_gap ? 1 : 0;
  group.edit_segments(store_index, [&](const disk::SegmentInfo& /*info*/, std::string& contents) {
    if (contents.find(payload.substr(0, 1000)) != std::string::npos) contents.clear();
  });
}

TEST(OverlappingDamageTest, MemberWithAGapSuppliesAWriteThatOthersIndex) {
  Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
  const std::array values = {std::string(20'000, 'a'), std::string(20'000, 'b')};
  group.commit_records({make_write(0, values[0]), make_write(20'000, values[1])});
  for (const size_t index : {0, 1, 2}) lose_payload(group, index, values[index != 0], index == 0);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, 40'000}) == values[0] + values[1]);
}

TEST(OverlappingDamageTest, MemberWithAGapSuppliesAValueThatOthersIndex) {
  for (const size_t size : {size_t{20'000}, size_t{3} * kSalvageWindowBytes}) {
    Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
    const std::array values = {generate_bytes(group.random, size),
                               generate_bytes(group.random, size)};
    group.commit_records({{RecordKind::kPut, kPutObject, "a", {}, values[0]},
                          {RecordKind::kPut, kPutObject, "b", {}, values[1]}});
    for (const size_t index : {0, 1, 2}) lose_payload(group, index, values[index != 0], index == 0);
    ASSERT_TRUE(group.salvage_stores().extents.empty()) << size;
    EXPECT_TRUE(group.read_value("a") == values[0] && group.read_value("b") == values[1]) << size;
  }
}

// The parameter has a bit for each store whose records a transfer has rewritten.
class RewrittenSupplierTest : public ::testing::TestWithParam<int> {};

TEST_P(RewrittenSupplierTest, MemberWithAGapSuppliesARecordThatOthersIndex) {
  for (const bool is_value : {false, true}) {
    for (const bool has_earlier_epoch : {false, true}) {
      SCOPED_TRACE(fmt::format("is_value {}, has_earlier_epoch {}", is_value, has_earlier_epoch));
      Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
      const std::array values = {std::string(20'000, 'a'), std::string(20'000, 'b')};
      if (has_earlier_epoch) group.commit_records({make_write(50'000, "c")});
      group.commit_records(
          is_value ? std::vector<OwnedRecord>{{RecordKind::kPut, kPutObject, "a", {}, values[0]},
                                              {RecordKind::kPut, kPutObject, "b", {}, values[1]}}
                   : std::vector{make_write(0, values[0]), make_write(20'000, values[1])});
      group.retained_epochs = {group.epoch};
      for (const size_t index : {0, 1, 2}) {
        TestStore& store = group.stores[index];
        if ((GetParam() >> index & 1) != 0) {
          ASSERT_TRUE(store.import_replica(store, kReplica, 0).is_ok());
        }
        lose_payload(group, index, values[index != 0], /*has_gap=*/index == 0);
      }
      ASSERT_TRUE(group.salvage_stores().extents.empty());
      EXPECT_TRUE((is_value ? group.read_value("a") + group.read_value("b")
                            : group.read_array(group.epoch, {0, 40'000})) == values[0] + values[1]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, RewrittenSupplierTest, ::testing::Values(0b001, 0b110, 0b111));

// A salvage gives the visible write the order key of the hidden one, which only the first store
// has.
TEST(OverlappingDamageTest, MemberWithAGapSuppliesNoRecordThatASalvageHasRenumbered) {
  Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
  const std::array values = {std::string(18'000, 'a'), std::string(20'000, 'b')};
  std::vector<Batch> batches;
  for (const uint32_t index : {0, 1}) {
    std::vector records{make_write(0, values[index])};
    batches.push_back(
        make_batch({kContainer, 1, kReplica.group, {0, 1, index}}, records, 3 + index));
  }
  for (TestStore& store : group.stores)
    ASSERT_TRUE(store.commit_batches(kReplica, 1, batches).is_ok());
  group.epoch = 1;
  group.retained_epochs = {1};
  TestStore original(group.simulation, "original");
  ASSERT_TRUE(original.commit_batches(kReplica, 1, batches).is_ok());
  ASSERT_TRUE(group.salvage_stores().extents.empty());
  ASSERT_TRUE(group.stores[0].import_replica(original, kReplica, 0).is_ok());
  for (const size_t index : {0, 1, 2}) lose_payload(group, index, values[1], index == 0);
  EXPECT_FALSE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(1, {0, 1}), "data_lost");
}

// Every store lacks one of two versions from one epoch, and only the first still has the other.
TEST(OverlappingDamageTest, MemberWithAGapSuppliesNoOverwrittenRecord) {
  const std::array values = {std::string(20'000, 'a'), std::string(20'000, 'b')};
  for (const bool is_value : {false, true}) {
    for (const size_t lost_index : {0, 1}) {
      Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
      const auto make_record = [&](const std::string& value) {
        return is_value ? OwnedRecord{RecordKind::kPut, kPutObject, "a", {}, value}
                        : make_write(0, value);
      };
      group.commit_records({make_record(values[0]), make_record(values[1])});
      const OwnedRecord visible =
          std::ranges::max(group.committed_records, {}, &OwnedRecord::order);
      for (const size_t index : {0, 1, 2}) {
        lose_payload(group, index, values[lost_index], /*has_gap=*/index == 0);
        if (index != 0) lose_payload(group, index, values[1 - lost_index], /*has_gap=*/false);
      }
      EXPECT_EQ(group.salvage_stores().extents.empty(), visible.payload != values[lost_index])
          << is_value << lost_index;
    }
  }
}

TEST(OverlappingDamageTest, OutdatedDiskSuppliesOnlyTheUnreadableRecords) {
  Group group(/*seed=*/1, /*segment_bytes=*/16 << 10);
  const std::array values = {std::string(20'000, 'a'), std::string(20'000, 'b'),
                             std::string(20'000, 'c'), std::string(20'000, 'd')};
  group.commit_records(
      {make_write(0, values[0]), {RecordKind::kPut, kPutObject, "b", {}, values[1]}});
  group.commit_records({make_write(20'000, values[2])});
  group.keep_outdated_disk(0);
  const auto lose_everywhere = [&](const std::string& payload) {
    for (const size_t index : {0, 1, 2}) lose_payload(group, index, payload, /*has_gap=*/false);
  };
  lose_everywhere(values[2]);
  ASSERT_FALSE(group.salvage_stores().extents.empty());

  group.uses_outdated_disk = true;
  lose_everywhere(values[0]);
  lose_everywhere(values[1]);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(2, {0, 20'000}) == values[0]);
  EXPECT_TRUE(group.read_value("b") == values[1]);
  EXPECT_EQ(group.read_array(2, {20'000, 1}), "data_lost");

  group.commit_records({make_write(0, values[3])});
  lose_everywhere(values[3]);
  EXPECT_FALSE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(3, {0, 1}), "data_lost");
}

TEST(OverlappingDamageTest, RandomDamageWithAnOutdatedDiskGivesNoWrongAnswer) {
  for (uint64_t seed = get_first_seed();
       seed < get_first_seed() + get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = group.random.pick_value({0.0, 0.4});
    RandomHistory history(group);
    history.commit_epochs();
    group.keep_outdated_disk(2);
    for (int round = 0; round < 3; ++round) {
      group.uses_outdated_disk = round != 0;
      history.damage_stores();
      group.salvage_stores();
      check_retained_views(group, /*has_loss=*/true);
      if (group.random.generate_bool()) history.commit_epochs();
    }
  }
}

TEST(OverlappingDamageTest, RandomDamageOfSegmentsAndIndexCopiesGivesNoWrongAnswer) {
  for (const double index_copy_loss_probability : {0.4, 1.0}) {
    SCOPED_TRACE(index_copy_loss_probability);
    EXPECT_GT(check_random_histories(index_copy_loss_probability), get_seed_count() / 2);
  }
}

}  // namespace
}  // namespace epochstore::storage::testing
