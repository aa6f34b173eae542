#include <gtest/gtest.h>

#include <array>
#include <ranges>

#include "protocol/data/placement.h"
#include "storage/salvage/test_group.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

class SegmentDamageTest : public ::testing::TestWithParam<bool> {
 protected:
  // Whether each damaged segment also loses its index copy.
  static bool has_gaps() { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(HasGaps, SegmentDamageTest, ::testing::Bool());

TEST(SalvageTest, CombinesTheIntactPiecesOfOneRecord) {
  Group group(1);
  const std::string data = generate_bytes(group.random, kChunkBytes);
  group.commit_records({make_write(0, data)});
  for (size_t index = 0; index < 3; ++index)
    group.stores[index].flip_bit_in(data.substr(index * kPieceBytes, 16));
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, kChunkBytes}) == data);
}

TEST(SalvageTest, DividesALargeChunkWithStridedWrites) {
  constexpr uint32_t kLargeChunkBytes = 3 << 20;
  Group group(1, /*segment_bytes=*/8 << 20);
  const std::string first_data = generate_bytes(group.random, kLargeChunkBytes);
  const Stride stride{kLargeChunkBytes / 12, 12};
  const OwnedRecord strided_write{RecordKind::kWrite, kArray, "k",
                                  encode_box_region({0, 1}, {&stride, 1}),
                                  generate_bytes(group.random, stride.count)};
  group.commit_records({make_write(0, first_data)});
  group.commit_records({strided_write});
  group.retained_epochs = {2};
  std::string expected = first_data;
  for (size_t index = 0; index < stride.count; ++index) {
    expected[index * stride.step] = strided_write.payload[index];
  }
  const auto stream = group.stores[0]->open_salvage_export(kReplica, {{2}});
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1))).empty();) {
    EXPECT_LT(part.size(), kLargeChunkBytes / 2);
  }

  for (size_t index = 0; index < 3; ++index) {
    group.stores[index].flip_bit_in(first_data.substr((index << 20) + 100'001, 8));
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(2, {0, kLargeChunkBytes}) == expected);
}

TEST(SalvageTest, KeepsAPunchOrShrinkInTheEpochThatDeclaredALostArrayAgain) {
  for (const OwnedRecord& tombstone :
       {OwnedRecord{RecordKind::kPunchBox, kArray, {}, encode_punched_box({4}, {8}, {8}, 1)},
        OwnedRecord{RecordKind::kTruncate, kArray, {}, encode_truncation({4}, {8}, 1)}}) {
    Group group(1);
    group.commit_records({{RecordKind::kLostKeys, kArray}, tombstone});
    EXPECT_TRUE(group.salvage_stores().extents.empty());
    const auto view = group.stores[2]->open_view(kReplica, 1);
    const auto read_byte = [&](uint32_t offset) {
      auto read = view->read_chunk(kArray, encode_chunk_key(Shape{0}), {{offset, 1}}, "f");
      return group.simulation.run_task(std::move(read)).status().code();
    };
    EXPECT_EQ(read_byte(3), ErrorCode::kDataLost);
    EXPECT_EQ(read_byte(4), ErrorCode::kOk);
  }
}

TEST(SalvageTest, DividesAChunkWithMoreRecordsThanFitIntoMemory) {
  constexpr uint32_t kRecordBytes = 64;
  constexpr uint32_t kLargeChunkBytes = 4096 * kRecordBytes;
  Group group(1, /*segment_bytes=*/8 << 20, /*memory_bytes=*/512 << 10);
  std::vector<std::string> views;
  for (const uint32_t step : {kRecordBytes, 2 * kRecordBytes}) {
    std::string data = views.empty() ? std::string(kLargeChunkBytes, 'f') : views.back();
    std::vector<OwnedRecord> records;
    for (uint32_t offset = 0; offset < kLargeChunkBytes; offset += step) {
      records.push_back(make_write(offset, generate_bytes(group.random, kRecordBytes)));
      data.replace(offset, kRecordBytes, records.back().payload);
    }
    group.commit_records(std::move(records));
    views.push_back(std::move(data));
  }
  const auto stream = group.stores[0]->open_salvage_export(kReplica, {{1, 2}});
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1))).empty();) {
    EXPECT_LT(part.size(), kLargeChunkBytes / 4);
  }

  for (size_t index = 0; index < 3; ++index) {
    group.stores[index].flip_bit_in(views[0].substr(index << 16, 16));
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, kLargeChunkBytes}) == views[0]);
  EXPECT_TRUE(group.read_array(2, {0, kLargeChunkBytes}) == views[1]);
}

TEST(SalvageTest, SendsOverlappingColumnsInPages) {
  constexpr uint32_t kColumnCount = 1500;
  constexpr uint32_t kColumnBytes = 48;
  constexpr uint32_t kRowBytes = kSalvageWindowBytes - 20'000;  // The second row spans two windows.
  Group group(1, /*segment_bytes=*/8 << 20, /*memory_bytes=*/512 << 10);
  std::vector<std::string> views;
  std::vector<std::string> payloads;
  for (const uint32_t step : {32, 70}) {
    std::vector<OwnedRecord> records;
    for (uint32_t offset = 0; offset < kColumnCount * step; offset += step) {
      const std::string& payload =
          payloads.emplace_back(generate_bytes(group.random, 2 * kColumnBytes));
      records.push_back(
          {RecordKind::kWrite, kArray, "k",
           encode_region({{offset, kColumnBytes}, {kRowBytes + offset, kColumnBytes}}), payload});
    }
    group.commit_records(std::move(records));
    const auto view = group.stores[0]->open_view(kReplica, group.epoch);
    views.emplace_back(
        group.simulation.run_task(view->read_chunk(kArray, "k", {{0, 2 * kRowBytes}}, "f"))
            ->view());
  }
  for (size_t index = 0; index < 3; ++index) group.stores[index].flip_bit_in(payloads[500 * index]);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, 2 * kRowBytes}) == views[0]);
  EXPECT_TRUE(group.read_array(2, {0, 2 * kRowBytes}) == views[1]);
}

TEST(SalvageTest, CombinesDifferentIndexBlocksOfOneChunk) {
  constexpr uint32_t kInlineBytes = 32;
  Group group(1, /*segment_bytes=*/8 << 20);
  const std::string data = generate_bytes(group.random, size_t{2} * kChunkBytes);
  std::vector<OwnedRecord> records;
  for (uint32_t offset = 0; offset < data.size(); offset += kInlineBytes) {
    records.push_back(make_write(offset, data.substr(offset, kInlineBytes)));
  }
  group.commit_records(std::move(records));
  for (size_t index = 0; index < 3; ++index) {
    group.stores[index].flip_bit_in(data.substr(index * 3 * kPieceBytes, kInlineBytes));
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, 2 * kChunkBytes}) == data);
}

TEST(SalvageTest, DividesALargeValue) {
  Group group(1, /*segment_bytes=*/8 << 20);
  const std::string data = generate_bytes(group.random, 3 * kSalvageWindowBytes + 100);
  group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, data}});
  const auto stream = group.stores[0]->open_salvage_export(kReplica, {{1}});
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1))).empty();) {
    EXPECT_LT(part.size(), data.size() / 2);
  }

  for (size_t index = 0; index < 3; ++index) {
    group.stores[index].flip_bit_in(data.substr((index + 1) * kSalvageWindowBytes, 16));
  }
  ASSERT_TRUE(group.salvage_stores().extents.empty());
  const auto view = group.stores[2]->open_view(kReplica, 1);
  const auto value = *group.simulation.run_task(view->get_value(kPutObject, "key"));
  EXPECT_TRUE(value.value_or(Buffer()).view() == data);
}

Task<Result<Buffer>> copy_part(std::string_view part) { co_return Buffer::copy_from(part); }

TEST(SalvageTest, MergerHoldsAtMostTwoCopiesOfALargeValue) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  Group group(1, /*segment_bytes=*/8 << 20);
  const std::string data = generate_bytes(group.random, 16 * kSalvageWindowBytes);
  group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, data}});
  std::vector<std::string> parts;
  const auto stream = group.stores[0]->open_salvage_export(kReplica, {{1}});
  while (parts.empty() || !parts.back().empty())
    parts.emplace_back(group.simulation.run_task(stream->read_part(1))->view());

  // The sources replay `parts`, so that only the merger's allocations count.
  const int64_t initial_heap_bytes = get_heap_bytes();
  int64_t merger_bytes = 0;
  const auto read_part = [&](size_t index) {
    merger_bytes = std::max(merger_bytes, get_heap_bytes() - initial_heap_bytes);
    return copy_part(parts.at(index));
  };
  std::vector<SalvageMerger::PartReader> readers;
  while (readers.size() < 3)
    readers.emplace_back([&, index = size_t{0}]() mutable { return read_part(index++); });
  SalvageMerger merger(kReplica.group, std::move(readers), {});
  ASSERT_GT(group.simulation.run_task(merger.read_part(1))->size(), data.size() / 2);
  EXPECT_LE(merger_bytes, 2 * std::ssize(data));
}

TEST(SalvageTest, TransferDividesLargeRecords) {
  Group group(1, /*segment_bytes=*/1 << 20);
  const std::string data = generate_bytes(group.random, 3 * kSalvageWindowBytes + 100);
  OwnedRecord write = make_write(0, std::string(100'000, 'a') + data);
  write.layout = ElementLayout{};
  group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, data}, write}, 1);
  const auto stream = group.stores[0]->open_export(kReplica, 0);
  BufferList parts;
  for (Buffer part; !(part = *group.simulation.run_task(stream->read_part(1))).empty();) {
    EXPECT_LT(part.size(), data.size() / 2);
    parts.push_back(part);
  }
  for (const Buffer& omitted_part : parts) {
    const auto import = group.stores[2]->open_import(kReplica, stream->get_range());
    for (const Buffer& part : parts) {
      if (&part != &omitted_part) std::ignore = group.simulation.run_task(import->add_part(part));
    }
    EXPECT_EQ(group.simulation.run_task(import->install()).code(), ErrorCode::kCorruption);
  }

  ASSERT_TRUE(group.stores[2].import_replica(group.stores[0], kReplica, 0).is_ok());
  EXPECT_TRUE(group.read_value("key") == data);
  EXPECT_TRUE(group.read_array(1, {0, static_cast<uint32_t>(write.payload.size())}) ==
              write.payload);
}

TEST(SalvageTest, CombinesTheIntactPiecesOfOneValue) {
  Group group(1);
  const std::string data = generate_bytes(group.random, 2 * kPieceBytes + 100);
  group.commit_records({{RecordKind::kPut, kPutObject, "key", {}, data}});
  for (size_t index = 0; index < 3; ++index)
    group.stores[index].flip_bit_in(data.substr(index * kPieceBytes, 16));
  ASSERT_TRUE(group.salvage_stores().extents.empty());
  const auto view = group.stores[2]->open_view(kReplica, 1);
  EXPECT_TRUE(
      group.simulation.run_task(view->get_value(kPutObject, "key"))->value_or(Buffer()).view() ==
      data);
}

// Commits small values to `kReplica` and to the groups before and after it, in one segment. The
// index has several blocks per group, and the blocks at the boundaries belong to two groups.
void commit_to_adjacent_groups(Group& group) {
  ++group.epoch;
  group.retained_epochs = {1};
  std::map<ReplicaId, Batch> batches;
  for (const uint32_t index : {0, 1, 2}) {
    std::vector<OwnedRecord> records(600);
    for (OwnedRecord& record : records) {
      record = {RecordKind::kPut, kPutObject, generate_bytes(group.random, 40), {}, "value"};
    }
    const ReplicaId replica{kContainer, GroupId(index)};
    batches.emplace(replica, make_batch({kContainer, 1, replica.group, {0, 1, 0}}, records));
    if (replica != kReplica) continue;
    for (const OwnedRecord& record : records) group.model.add_record(record);
  }
  group.set_digest(compute_digest({batches.at(kReplica)}));
  for (const TestStore& store : group.stores) {
    for (const auto& [replica, batch] : batches) ASSERT_TRUE(store->append_batch(batch).is_ok());
    ASSERT_TRUE(group.simulation.run_task(store->flush_epoch(kContainer, 1)).is_ok());
    for (const auto& [replica, batch] : batches) {
      ASSERT_TRUE(store->install_epoch(replica, 1, compute_digest({batch})));
    }
  }
}

TEST_P(SegmentDamageTest, SkipsEveryRangeOfDamagedIndexBlocksInASharedSegment) {
  constexpr size_t kStepBytes = 12 << 10;  // Less than an index block.
  constexpr size_t kStepCount = 8;         // They cover the index.
  for (size_t first = 0; first < kStepCount && !HasFailure(); ++first) {
    for (const size_t count : {1, 2, 4}) {
      SCOPED_TRACE(fmt::format("{} steps from step {} before the end", count, first));
      Group group(first, /*segment_bytes=*/8 << 20);
      group.index_copy_loss_probability = has_gaps() ? 1 : 0;
      commit_to_adjacent_groups(group);
      group.edit_segments(0, [&](const disk::SegmentInfo& /*info*/, std::string& contents) {
        const size_t end = contents.find_last_not_of('\0') - 1024 - first * kStepBytes;
        const size_t byte_count = std::min(end, count * kStepBytes);
        std::fill_n(&contents.at(end - byte_count), byte_count, '\0');
      });
      ASSERT_TRUE(group.salvage_stores().extents.empty());
      const auto page = group.simulation.run_task(
          group.stores[0]
              ->open_view(kReplica, 1)
              ->list_keys({.object = kPutObject, .limit = 1000, .max_bytes = 1 << 20}));
      EXPECT_TRUE(std::ranges::equal(page->entries,
                                     group.model.list_values(kPutObject, 1) | std::views::keys, {},
                                     &KeyValuePair::key));
    }
  }
}

TEST(SalvageTest, CompressedDataStaysCompressed) {
  Group group(1);
  constexpr uint32_t kByteCount = 1 << 20;
  const std::string marker = generate_bytes(group.random, kPieceBytes);
  OwnedRecord write = make_write(0, marker + std::string(kByteCount, 'a'));
  OwnedRecord put{RecordKind::kPut, kPutObject, "key", {}, std::string(kByteCount, 'b')};
  write.layout = put.layout = ElementLayout{};
  group.commit_records({write, put});
  // Only a part of the second store's record is then needed.
  group.stores[0].flip_bit_in(marker.substr(0, 16));
  ASSERT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, kPieceBytes + kByteCount}) == write.payload);
  const auto view = group.stores[2]->open_view(kReplica, 1);
  EXPECT_TRUE(
      group.simulation.run_task(view->get_value(kPutObject, "key"))->value_or(Buffer()).view() ==
      put.payload);
  EXPECT_LT(group.stores[0]->get_container_usage(kContainer).stored_bytes, kByteCount / 10);
}

TEST(SalvageTest, LostPieceIsAnErrorUntilItIsOverwritten) {
  Group group(1);
  group.commit_records({make_write(0, std::string(kChunkBytes, 'o'))});
  const std::string data = generate_bytes(group.random, kChunkBytes);
  group.commit_records({make_write(0, data)});
  for (const TestStore& store : group.stores) store.flip_bit_in(data.substr(kPieceBytes, 16));
  const SalvageLoss loss = group.salvage_stores();
  ASSERT_EQ(loss.extents.size(), 1);
  EXPECT_EQ(loss.extents.begin()->first.epoch, 2);
  EXPECT_EQ(loss.extents.begin()->second.byte_count, kPieceBytes);
  EXPECT_EQ(group.read_array(1, {kPieceBytes, 2}), "oo");
  EXPECT_EQ(group.read_array(2, {kPieceBytes, 2}), "data_lost");

  group.commit_records({make_write(kPieceBytes, "nn"),
                        {RecordKind::kPunch, kArray, "k", encode_region({{kPieceBytes + 2, 1}})}});
  group.stores[2]->set_retained_epochs(kContainer, 3, {3});
  group.simulation.run_for(10s);
  EXPECT_GT(group.stores[2].get_metric("storage_compactions_total") +
                group.stores[2].get_metric("storage_punched_segments_total") +
                group.stores[2].get_metric("storage_dead_segment_removals_total"),
            0);
  EXPECT_EQ(group.read_array(3, {kPieceBytes - 1, 4}), data[kPieceBytes - 1] + std::string("nnf"));
  EXPECT_EQ(group.read_array(3, {kPieceBytes + 3, 1}), "data_lost");
  EXPECT_TRUE(group.salvage_stores().extents.empty()) << "the loss is accepted already";
  EXPECT_EQ(group.read_array(3, {kPieceBytes + 3, 1}), "data_lost");
}

TEST(SalvageTest, LostEpochHidesOlderAndUnwrittenData) {
  Group group(1);
  const auto make_put = [](const ObjectId& object, const std::string& key) {
    return OwnedRecord{RecordKind::kPut, object, key, {}, "value"};
  };
  group.commit_records(
      {make_write(0, "old"), make_put(kPutObject, "a"), make_put(kCatalogObject, "a")});
  group.commit_records({make_write(0, "lost")}, 0);
  EXPECT_TRUE(group.salvage_stores().extents.begin()->first.is_key_range);
  EXPECT_EQ(group.read_array(1, {0, 4}), "oldf");
  EXPECT_EQ(group.read_array(2, {0, 1}), "data_lost");
  EXPECT_EQ(group.read_array(2, {3, 1}), "data_lost");

  group.commit_records(
      {make_write(0, "n"), make_put(kPutObject, "a"), make_put(kCatalogObject, "b")});
  EXPECT_EQ(group.read_array(3, {0, 1}), "n");
  EXPECT_EQ(group.read_array(3, {0, 2}), "data_lost");
  EXPECT_EQ(group.list_keys(kPutObject), "data_lost");
  EXPECT_EQ(group.list_keys(kCatalogObject), "data_lost") << "the name a is still lost";
  EXPECT_EQ(group.list_keys({9, 9}), "") << "an object that did not exist has lost nothing";

  group.commit_records({{RecordKind::kEraseObject, kArray},
                        {RecordKind::kEraseObject, kPutObject},
                        make_put(kCatalogObject, "a")});
  EXPECT_EQ(group.read_array(4, {0, 2}), "ff");
  EXPECT_EQ(group.list_keys(kPutObject), "");
  EXPECT_EQ(group.list_keys(kCatalogObject), "ab");
}

TEST(SalvageTest, UsesThePendingBatchesOfACommittedEpoch) {
  Group group(1);
  group.commit_records({make_write(0, "lost")}, 0);
  std::vector records{make_write(0, "new")};
  group.commit_records(records, 0);
  const Batch batch = make_batch({kContainer, 2, kReplica.group, {0, 1, 0}}, records);
  group.set_digest(compute_digest({batch}));
  ASSERT_TRUE(group.stores[1]->append_batch(batch).is_ok());
  ASSERT_TRUE(group.simulation.run_task(group.stores[1]->flush_epoch(kContainer, 2)).is_ok());
  EXPECT_EQ(group.salvage_stores().extents.size(), 1);
  EXPECT_EQ(group.read_array(2, {0, 3}), "new");
  EXPECT_EQ(group.read_array(2, {3, 1}), "data_lost");
}

TEST_P(SegmentDamageTest, CombinesIndexDamageInDifferentUnretainedEpochs) {
  Group group(1);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  group.commit_records({make_write(0, "aaaa"), {RecordKind::kPut, kPutObject, "a", {}, "1"}});
  group.commit_records({make_write(1, "bbb"), {RecordKind::kPut, kPutObject, "b", {}, "2"}});
  group.commit_records({make_write(2, "c"), {RecordKind::kEraseKey, kPutObject, "a"}});
  group.retained_epochs = {3};
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, index + 1);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(3, {0, 5}), "abcbf");
  EXPECT_EQ(group.list_keys(kPutObject), "b");
}

TEST_P(SegmentDamageTest, ReportsIndexDamageInTheSameUnretainedEpoch) {
  Group group(1);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  for (const char* data : {"aaa", "bb", "c"}) group.commit_records({make_write(0, data)});
  group.retained_epochs = {3};
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, 2);
  EXPECT_FALSE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(3, {0, 1}), "c");
  EXPECT_EQ(group.read_array(3, {1, 1}), "data_lost");
}

TEST_P(SegmentDamageTest, DamagedMergedRecordMakesEarlierEpochsIncomplete) {
  Group group(1);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  for (uint32_t offset = 0; offset < 40; ++offset) group.commit_records({make_write(offset, "a")});
  group.retained_epochs = {40};
  group.stores[0]->set_retained_epochs(kContainer, 40, {40});
  group.simulation.run_for(30s);
  ASSERT_GT(group.stores[0].get_metric("storage_merged_chunks_total"), 0);
  group.truncate_segments(0, 0);
  for (const size_t index : {1, 2}) group.truncate_segments(index, 1);
  EXPECT_FALSE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(40, {0, 1}), "data_lost");
}

TEST_P(SegmentDamageTest, IntactMergedRecordOfAnIncompleteEpochSuppliesEarlierEpochs) {
  Group group(1);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  for (uint32_t offset = 0; offset < 40; ++offset) group.commit_records({make_write(offset, "a")});
  // The large value fills a segment of its own, which the compaction does not rewrite.
  group.commit_records(
      {{RecordKind::kPut, kPutObject, "a", {}, generate_bytes(group.random, 9 << 20)},
       make_write(40, "b")});
  group.retained_epochs = {41};
  group.stores[0]->set_retained_epochs(kContainer, 41, {41});
  group.simulation.run_for(30s);
  ASSERT_GT(group.stores[0].get_metric("storage_merged_chunks_total"), 0);
  group.truncate_segments(0, 41);
  for (const size_t index : {1, 2}) group.truncate_segments(index, 1);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(41, {0, 41}), std::string(40, 'a') + "b");
}

TEST_P(SegmentDamageTest, DroppedTombstoneDoesNotRestoreTheDeletedKey) {
  for (const EpochNumber damaged_epoch : {1, 4}) {
    SCOPED_TRACE(damaged_epoch);
    Group group(1);
    group.index_copy_loss_probability = has_gaps() ? 1 : 0;
    group.commit_records({make_write(0, generate_bytes(group.random, kChunkBytes))});
    group.commit_records({{RecordKind::kPut, kPutObject, "a", {}, "value"}});
    group.commit_records({{RecordKind::kDeleteKey, kPutObject, "a"}});
    group.stores[0]->set_retained_epochs(kContainer, 3, {3});
    group.simulation.run_for(30s);
    ASSERT_GT(group.stores[0].get_metric("storage_tombstone_drops_total"), 0);
    group.commit_records({{RecordKind::kPut, kPutObject, "b", {}, "value"}});
    group.retained_epochs = {4};
    group.truncate_segments(0, damaged_epoch);
    for (const size_t index : {1, 2}) group.truncate_segments(index, 3);
    // A gap in epoch 1 extends to the dropped tombstone, where it overlaps those of the others.
    const bool has_loss = has_gaps() && damaged_epoch == 1;
    EXPECT_EQ(group.salvage_stores().extents.empty(), !has_loss);
    EXPECT_EQ(group.list_keys(kPutObject), has_loss ? "data_lost" : "b");
  }
}

TEST_P(SegmentDamageTest, CombinesDifferentMissingOutputsOfCompactions) {
  Group group(1, /*segment_bytes=*/8 << 20);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  constexpr uint32_t kEpochCount = 24;
  for (uint32_t offset = 0; offset < kEpochCount; ++offset) {
    group.commit_records({make_write(offset, std::string(1, static_cast<char>('a' + offset))),
                          {RecordKind::kPut,
                           kPutObject,
                           std::to_string(offset),
                           {},
                           generate_bytes(group.random, 64 << 10)}});
    for (const TestStore& store : group.stores) {
      store->set_retained_epochs(kContainer, group.epoch, {group.epoch});
    }
    group.simulation.run_for(10s);
  }
  group.retained_epochs = {kEpochCount};
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_GT(group.stores[index].get_metric("storage_merged_chunks_total"), 0);
    size_t segment_count = 0;
    group.edit_segments(index, [&](const disk::SegmentInfo& info, std::string& contents) {
      if (info.batch_epoch() == 0 && segment_count++ == index) contents.clear();
    });
    ASSERT_EQ(segment_count, 3);
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(kEpochCount, {0, kEpochCount}), "abcdefghijklmnopqrstuvwx");
}

// Only the third store still has the deleted data, and it cannot read the tombstones.
TEST(SalvageTest, TombstoneThatIsDroppedOrUnreadableIsNoLoss) {
  Group group(1, /*segment_bytes=*/8 << 20);
  const auto make_put = [](const char* key) {
    return OwnedRecord{RecordKind::kPut, kPutObject, key, {}, "value"};
  };
  for (const char* text : {"a", "b"}) {
    // The large value keeps the segment from being compacted.
    group.commit_records(
        {make_write(group.epoch, text),
         make_put(text),
         {RecordKind::kPut, {6, 6}, text, {}, generate_bytes(group.random, 1 << 20)}});
  }
  group.commit_records({make_write(2, "x"), make_put("x")});
  group.commit_records({{RecordKind::kPunch, kArray, "k", encode_region({{2, 1}})},
                        {RecordKind::kDeleteKey, kPutObject, "x"}});
  group.retained_epochs = {4};
  for (const size_t index : {0, 1}) {
    group.stores[index]->set_retained_epochs(kContainer, 4, {4});
    group.simulation.run_for(30s);
    ASSERT_GT(group.stores[index].get_metric("storage_tombstone_drops_total"), 0);
    ASSERT_EQ(group.stores[index].get_metric("storage_compactions_total"), 0);
    group.truncate_segments(index, index + 1);
  }
  group.truncate_segments(2, 4);
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.read_array(4, {0, 3}), "abf");
  EXPECT_EQ(group.list_keys(kPutObject), "ab");
}

// Two stores keep different ones of two redundant tombstones, and each loses its own.
TEST_P(SegmentDamageTest, TombstoneOfOnlyOneStoreDoesNotRestoreTheDeletedKey) {
  Group group(1, /*segment_bytes=*/8 << 20);
  group.index_copy_loss_probability = has_gaps() ? 1 : 0;
  group.commit_records({{RecordKind::kPut, kPutObject, "x", {}, "value"},
                        {RecordKind::kPut, {6, 6}, "", {}, generate_bytes(group.random, 1 << 20)}});
  for (int count = 0; count < 2; ++count) {
    group.commit_records({{RecordKind::kDeleteKey, kPutObject, "x"}});
  }
  group.commit_records({make_write(0, "a")});
  group.commit_records({{RecordKind::kDeleteKey, kPutObject, "absent"}});
  group.retained_epochs = {1, 5};
  for (const size_t index : {0, 2})
    group.stores[index]->set_retained_epochs(kContainer, 5, {1, 2, 5});
  group.stores[1]->set_retained_epochs(kContainer, 5, {1, 5});
  group.simulation.run_for(30s);
  for (size_t index = 0; index < 3; ++index) group.truncate_segments(index, index + 2);
  group.salvage_stores();
  EXPECT_NE(group.list_keys(kPutObject), "x");
}

// The compacted segment has epochs 1 and 3, so its gap also covers the intact value of epoch 2.
TEST(SalvageTest, UsesAnIntactValueOfAnEpochThatAGapEncloses) {
  Group group(1, /*segment_bytes=*/256 << 20);
  const auto make_put = [&](const char* key, size_t byte_count) {
    return OwnedRecord{
        RecordKind::kPut, kPutObject, key, {}, generate_bytes(group.random, byte_count)};
  };
  group.commit_records({make_put("a", 1), make_put("x", 2 << 20)});
  group.commit_records({make_put("b", 1 << 20)});
  group.commit_records({make_put("c", 1), make_put("y", 2 << 20)});
  group.commit_records({make_put("x", 100'000), make_put("y", 100'000)});
  group.retained_epochs = {4};
  for (const TestStore& store : group.stores) store->set_retained_epochs(kContainer, 4, {4});
  group.simulation.run_for(30s);
  for (size_t index = 0; index < 3; ++index) {
    group.edit_segments(index, [&](const disk::SegmentInfo& info, std::string& contents) {
      if (index != 1 && info.batch_epoch() == 0) contents.clear();
      if (index == 1 && info.batch_epoch() == 2) contents[500'000] ^= 1;
    });
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_EQ(group.list_keys(kPutObject), "abcxy");
}

TEST(SalvageTest, CombinesDifferentMissingSegmentsOfOneEpoch) {
  Group group(1, /*segment_bytes=*/16 << 10);
  const std::string data = generate_bytes(group.random, kChunkBytes);
  group.commit_records(
      {make_write(0, data), make_write(kChunkBytes, data), make_write(2 * kChunkBytes, data)});
  for (size_t index = 0; index < 3; ++index) {
    size_t segment_count = 0;
    group.edit_segments(index, [&](const disk::SegmentInfo& /*info*/, std::string& contents) {
      if (segment_count++ == index) contents.clear();
    });
    ASSERT_EQ(segment_count, 3);
  }
  EXPECT_TRUE(group.salvage_stores().extents.empty());
  EXPECT_TRUE(group.read_array(1, {0, 3 * kChunkBytes}) == data + data + data);
}

// Damages all stores, but leaves the segments of each `batch_epoch` intact on a random one. Those
// below `first_epoch`, including the compacted segments, are all intact on the same store.
// `intact_epochs` has further values of `batch_epoch` to skip, by store.
void damage_disjoint_epochs(Group& group, EpochNumber first_epoch,
                            std::array<std::set<EpochNumber>, 3> intact_epochs = {}) {
  size_t store_index = group.random.generate_below(3);
  for (EpochNumber epoch = 0; epoch <= group.epoch; ++epoch) {
    if (epoch >= first_epoch) store_index = group.random.generate_below(3);
    intact_epochs[store_index].insert(epoch);
  }
  for (size_t index = 0; index < 3; ++index) group.damage_store(index, intact_epochs[index]);
}

TEST_P(SegmentDamageTest, LosesNothingIfEachEpochHasAnIntactCopy) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = has_gaps() ? 1 : 0;
    if (group.random.generate_bool()) group.commit_random_epochs();
    const auto count_compactions = [&](size_t index) {
      group.stores[index].wait_until_idle();
      return group.stores[index].get_metric("storage_compactions_total");
    };
    const std::array compaction_counts{count_compactions(0), count_compactions(1),
                                       count_compactions(2)};
    const EpochNumber first_unaggregated_epoch = group.epoch + 1;
    for (uint64_t count = group.random.generate_between(2, 8); count != 0; --count) {
      if (group.epoch != 0 && group.random.generate_bool(0.8)) group.retained_epochs.pop_back();
      std::vector<OwnedRecord> records(group.random.generate_between(1, 20));
      for (OwnedRecord& record : records) record = group.workload.generate_record();
      group.commit_records(std::move(records));
    }
    // A compaction can have moved these epochs to segments with a `batch_epoch` of 0.
    std::array<std::set<EpochNumber>, 3> intact_epochs;
    for (size_t index = 0; index < 3; ++index) {
      if (count_compactions(index) != compaction_counts[index]) intact_epochs[index].insert(0);
    }
    damage_disjoint_epochs(group, first_unaggregated_epoch, intact_epochs);
    ASSERT_TRUE(group.salvage_stores().extents.empty());
    check_retained_views(group, false);
  }
}

// Aggregation moves bytes to later epochs and drops tombstones, so that the intact segments of an
// epoch need not contain all of its changes.
TEST_P(SegmentDamageTest, DisjointDamageOfAggregatedEpochsGivesNoWrongAnswer) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = has_gaps() ? 1 : 0;
    for (int round = 0; round < 2; ++round) group.commit_random_epochs();
    if (group.random.generate_bool()) group.retained_epochs = {group.epoch};
    damage_disjoint_epochs(group, 0);
    check_retained_views(group, !group.salvage_stores().extents.empty());
  }
}

// Each store aggregates on its own schedule, and loses the segments of other epochs.
TEST_P(SegmentDamageTest, DisjointEpochsOfAggregatedStoresAreLostOnlyAfterATombstoneDrop) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = has_gaps() ? 1 : 0;
    for (int round = 0; round < 2; ++round) group.commit_random_epochs();
    if (group.random.generate_bool(0.8)) group.retained_epochs = {group.epoch};
    for (TestStore& store : group.stores) {
      if (group.random.generate_bool(0.3)) continue;
      store->set_retained_epochs(kContainer, group.epoch, group.retained_epochs);
      group.simulation.run_for(10s);
    }
    const bool has_dropped_tombstones = std::ranges::any_of(group.stores, [](TestStore& store) {
      return store.get_metric("storage_tombstone_drops_total") != 0;
    });
    std::array<std::set<EpochNumber>, 3> intact_epochs;
    for (EpochNumber epoch = 0; epoch <= group.epoch; ++epoch) {
      const size_t damaged_index = epoch == 0 ? 3 : group.random.generate_below(3);
      for (size_t index = 0; index < 3; ++index) {
        if (index != damaged_index) intact_epochs[index].insert(epoch);
      }
    }
    for (size_t index = 0; index < 3; ++index) {
      group.edit_segments(index, [&](const disk::SegmentInfo& info, std::string& contents) {
        if (!intact_epochs[index].contains(info.batch_epoch())) contents.clear();
      });
    }
    const bool has_loss = !group.salvage_stores().extents.empty();
    ASSERT_TRUE((has_gaps() && has_dropped_tombstones) || !has_loss);
    check_retained_views(group, has_loss);
  }
}

// Returns whether the salvage lost data.
bool check_random_damage(Group& group) {
  simulation::Random& random = group.random;
  group.commit_random_epochs();
  if (random.generate_bool(0.3)) group.commit_random_epochs(2);
  const bool has_intact_copy = random.generate_bool(0.2);
  for (const size_t index : {0, 1, 2}) {
    if (index != 1 || !has_intact_copy) group.damage_store(index);
  }
  const bool has_loss = !group.salvage_stores().extents.empty();
  EXPECT_FALSE(has_loss && has_intact_copy);
  if (random.generate_bool()) group.commit_random_epochs();
  return has_loss;
}

TEST_P(SegmentDamageTest, RandomDamageGivesRightAnswersOrReportedLosses) {
  const uint64_t seed_count = get_seed_count();
  size_t lossless_count = 0;
  size_t lost_read_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Group group(seed);
    group.index_copy_loss_probability = has_gaps() ? 1 : 0;
    bool has_loss = false;
    for (int round = 0; round < 2; ++round) {
      has_loss |= check_random_damage(group);
      lossless_count += !has_loss;
      for (const EpochNumber epoch : group.retained_epochs) {
        const auto view = group.random.pick_element(group.stores)->open_view(kReplica, epoch);
        if (has_loss) {
          lost_read_count += group.workload.count_lost_reads(*view, group.model, epoch);
        } else {
          EXPECT_EQ(group.workload.check_view(*view, group.model, epoch).to_string(), "ok");
        }
      }
    }
    // Deleting the objects ends every loss, and frees their space.
    std::vector<OwnedRecord> deletions;
    for (const ObjectId& object : Workload::list_objects())
      deletions.push_back({RecordKind::kEraseObject, object});
    deletions.push_back({RecordKind::kEraseObject, kCatalogObject});
    group.commit_records(deletions);
    TestStore& store = group.stores[0];
    EXPECT_EQ(group.workload.count_lost_reads(*store->open_view(kReplica, group.epoch), group.model,
                                              group.epoch),
              0);
    store->set_retained_epochs(kContainer, group.epoch, {group.epoch});
    group.simulation.run_for(30s);
    EXPECT_LT(store->get_usage().used_bytes, 128 << 10);
  }
  EXPECT_GT(lossless_count, seed_count / 4);
  EXPECT_GT(lost_read_count, 0);
}

}  // namespace
}  // namespace epochstore::storage::testing
