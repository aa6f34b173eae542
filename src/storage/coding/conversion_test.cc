// Transfers, batch streams and salvages of coded records.
#include "storage/coding/test_coded_store.h"
#include "storage/format/segment_name.h"
#include "storage/salvage/salvage_merger.h"

namespace epochstore::storage::testing {
namespace {

class ConversionTest : public CodedStoreTest {
 protected:
  ConversionTest() { start_group(4); }

  static Status rebuild_member(TestMember& target, const TestMember& source) {
    target.store->drop_replica(kReplica);
    return target.store.import_replica(source.store, kReplica, 0, ExportTarget{target.slot});
  }

  // Salvages the replica of `target`, from its own stream and from peers that omit coded keys.
  // Returns false if that needs an omitted key.
  bool salvage_without_peers_keys(TestMember& target) {
    std::vector<SalvageMerger::PartReader> readers;
    for (size_t offset = 0; offset < members_.size(); ++offset) {
      const SalvageRequest request{.epochs = {epoch_},
                                   .digest_floor = epoch_,
                                   .target_slot = target.slot,
                                   .omits_coded_keys = offset != 0};
      const TestStore& source = members_[(target.slot + offset) % members_.size()]->store;
      readers.emplace_back([stream = source->open_salvage_export(kReplica, request)] {
        return stream->read_part(1 << 20);
      });
    }
    SalvageMerger merger(kReplica.group, std::move(readers), {});
    const auto import =
        target.store->open_import(kReplica, {0, epoch_, epoch_, kMaxEpoch, target.slot});
    while (true) {
      const Result<Buffer> part = simulation_.run_task(merger.read_part(1 << 20));
      EXPECT_EQ(part.is_ok(), !merger.needs_omitted_key());
      if (!part.is_ok()) return false;
      if (part->empty()) break;
      EXPECT_TRUE(simulation_.run_task(import->add_part(*part)).is_ok());
    }
    EXPECT_TRUE(merger.get_loss().extents.empty());
    return simulation_.run_task(import->install()).is_ok();
  }
};

TEST_F(ConversionTest, TwoRebuiltMembersReplaceTwoOthers) {
  coding_.layout = ElementLayout();
  // Its fragments are divided in a transfer.
  std::string chunk = generate_bytes(random_, 9 << 20);
  std::fill_n(chunk.begin(), 1 << 20, 'a');
  commit_epoch({make_write(0, 0, chunk), make_put(0, "whole")});
  get_owner(4).store->drop_replica(kReplica);
  ASSERT_TRUE(rebuild_member(get_owner(0), get_owner(5)).is_ok());
  ASSERT_TRUE(rebuild_member(get_owner(4), get_owner(1)).is_ok());
  EXPECT_LT(get_owner(4).store->estimate_replica_bytes(kReplica), chunk.size() / 4);
  get_owner(1).is_silent = get_owner(2).is_silent = true;
  EXPECT_TRUE(has_chunk(get_owner(3), chunk));
}

TEST_F(ConversionTest, MoveWithinASlotNeedsNoOtherMember) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  TestStore learner(simulation_, "learner");
  ASSERT_TRUE(learner.import_replica(members_[3]->store, kReplica, 0, ExportTarget{3}).is_ok());
  EXPECT_EQ(learner->get_replica_state(kReplica).slot, 3);
  EXPECT_EQ(count_calls(), 0);
}

TEST_F(ConversionTest, TransferOutlivesTheRecordsThatOtherMembersFree) {
  const std::string kept_chunk = generate_bytes(random_, 40'000);
  std::string cut_chunk = generate_bytes(random_, 900'000);
  commit_epoch({make_write(0, 0, generate_bytes(random_, 400'000)), make_write(1, 0, kept_chunk),
                make_write(2, 0, cut_chunk)});
  TestMember& target = *members_[0];
  TestMember& source = *members_[1];
  const std::unique_ptr<Export> output =
      source.store->open_export(kReplica, 0, kMaxEpoch, ExportTarget{0});

  const std::vector records{make_write(0, 0, generate_bytes(random_, 400'000)),
                            make_write(2, 0, generate_bytes(random_, 890'000))};
  const std::vector<Batch> missed_batches = make_epoch(records)[0];
  commit_epoch(records);
  cut_chunk.replace(0, 890'000, records[1].payload);
  measure_used_bytes();
  target.store->drop_replica(kReplica);
  const std::unique_ptr<Import> input = target.store->open_import(kReplica, output->get_range());
  ASSERT_TRUE(target.store.copy_parts(*output, *input, 4096).is_ok());
  ASSERT_TRUE(simulation_.run_task(input->install()).is_ok());
  EXPECT_EQ(sum_metric("storage_omitted_coded_records_total"), 1);
  EXPECT_EQ(sum_metric("storage_expanded_transfer_records_total"), 1);

  ASSERT_TRUE(target.store.commit_batches(kReplica, 2, missed_batches).is_ok());
  EXPECT_TRUE(has_chunk(target, records[0].payload, 0));
  EXPECT_TRUE(has_chunk(target, kept_chunk, 1));
  EXPECT_TRUE(has_chunk(target, cut_chunk, 2));
}

TEST_F(ConversionTest, TransferOmitsADeletedRecordWhoseTombstoneIsGone) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000)),
                make_put(0, generate_bytes(random_, 5000))});
  const std::unique_ptr<Export> output =
      members_[1]->store->open_export(kReplica, 0, kMaxEpoch, ExportTarget{0});
  commit_epoch({{RecordKind::kEraseObject, kObject}});
  simulation_.run_for(std::chrono::minutes(1));
  ASSERT_EQ(members_[1]->store->estimate_replica_bytes(kReplica), 0);
  const Result<Buffer> part = simulation_.run_task(output->read_part(1 << 20));
  EXPECT_TRUE(part.is_ok() && part->empty()) << part.status().to_string();
  EXPECT_FALSE(members_[1]->store->get_replica_state(kReplica).is_damaged);
}

TEST_F(ConversionTest, TransferKeepsBytesThatTheSourceHasMergedIntoALaterEpoch) {
  std::string chunk = generate_bytes(random_, 900'000);
  commit_epoch({make_write(0, 0, chunk)});
  const std::unique_ptr<Export> output =
      members_[1]->store->open_export(kReplica, 0, kMaxEpoch, ExportTarget{0});
  std::vector<std::vector<Batch>> missed_batches;
  // The first leaves 1,000 bytes, and the small segments of the others are merged with them.
  for (uint32_t index = 0; index < 10; ++index) {
    const OwnedRecord record = index == 0 ? make_write(0, 1000, generate_bytes(random_, 899'000))
                                          : make_write(0, index * 10, "later");
    chunk.replace(index == 0 ? 1000 : index * 10, record.payload.size(), record.payload);
    missed_batches.push_back(make_epoch({record})[0]);
    commit_epoch({record});
    measure_used_bytes();
  }
  ASSERT_GE(members_[1]->store.get_metric("storage_merged_chunks_total"), 1);
  TestStore& target = members_[0]->store;
  target->drop_replica(kReplica);
  const std::unique_ptr<Import> input = target->open_import(kReplica, output->get_range());
  ASSERT_TRUE(target.copy_parts(*output, *input, 4096).is_ok());
  ASSERT_TRUE(simulation_.run_task(input->install()).is_ok());
  for (EpochNumber epoch = 2; const std::vector<Batch>& batches : missed_batches) {
    ASSERT_TRUE(target.commit_batches(kReplica, epoch++, batches).is_ok());
  }
  EXPECT_TRUE(has_chunk(*members_[0], chunk));
}

// The source cannot tell the expanded record of epoch 2 from merged bytes of epoch 1, and the other
// members have it only as fragments.
TEST_F(ConversionTest, TransferReadsTheBytesThatOnlyTheSourceHasExpanded) {
  const auto generate_write = [&](uint64_t chunk_index, size_t size) {
    return make_write(chunk_index, 0, generate_bytes(random_, size));
  };
  commit_epoch({generate_write(0, 400'000), generate_write(1, 400'000)});
  TestMember& source = *members_[1];
  const std::unique_ptr<Export> output =
      source.store->open_export(kReplica, 0, kMaxEpoch, ExportTarget{0});
  for (const std::vector<OwnedRecord>& records :
       {std::vector{generate_write(0, 400'000)},
        {generate_write(0, 390'000), generate_write(1, 390'000)}}) {
    const std::vector<std::vector<Batch>> batches = make_epoch(records);
    ++epoch_;
    for (const auto& member : members_) {
      ASSERT_TRUE(member->store.commit_batches(kReplica, epoch_, batches[member->slot]).is_ok());
    }
  }
  source.set_retained_epochs(3, {3});
  for (const auto& member : members_) {
    if (member.get() != &source) member->set_retained_epochs(3, {2, 3});
  }
  measure_used_bytes();
  EXPECT_EQ(simulation_.run_task(output->read_part(1 << 20)).status().to_string(), "ok");
  EXPECT_EQ(sum_metric("storage_expanded_transfer_records_total"), 1);
}

TEST_F(ConversionTest, TransferNeverOmitsALiveRecord) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  members_[2]->is_silent = members_[3]->is_silent = true;
  EXPECT_EQ(rebuild_member(*members_[0], *members_[1]).code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(members_[1]->store->get_replica_state(kReplica).is_damaged);
}

TEST_F(ConversionTest, TargetsOwnFragmentDoesNotRepairAnUndecodableRecord) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  for (const uint32_t slot : {3, 4, 5}) members_[slot]->store->drop_replica(kReplica);
  EXPECT_FALSE(
      members_[0]->store.import_replica(members_[1]->store, kReplica, 0, ExportTarget{0}).is_ok());
}

// The target's own fragment arrives after the source has asked the others, and before they answer.
TEST_F(ConversionTest, FullTransferEndsAfterALateFragmentOvertakesItsHedges) {
  using namespace std::chrono_literals;
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  TestMember& target = get_owner(0);
  TestMember& source = get_owner(1);
  for (const auto& member : members_) {
    member->store.wait_until_idle();
    if (member.get() == &source) continue;
    auto& disk = member->store.get_disk().get_options();
    disk.min_latency = disk.max_latency = member.get() == &target ? 70ms : 200ms;
  }
  get_owner(2).is_suspected = get_owner(3).is_suspected = true;
  const auto timer =
      source.store.get_runtime().start_timer(30ms, [&] { get_owner(2).is_suspected = false; });
  const auto output = source.store->open_export(kReplica, 0, kMaxEpoch, ExportTarget{target.slot});
  EXPECT_EQ(simulation_.run_task(output->read_part(1 << 20)).status().to_string(), "ok");
  EXPECT_GT(sum_metric("storage_hedged_fetches_total"), 0);
}

TEST_F(ConversionTest, BatchStreamTellsLostBatchesFromSilentMembers) {
  // The second record supersedes the first, which the stream needs all the same.
  const auto batches = make_epoch({make_write(0, 0, generate_bytes(random_, 9000)),
                                   make_write(0, 0, generate_bytes(random_, 9000))});
  const auto append_batches = [&](uint32_t slot) {
    for (const Batch& batch : batches[slot])
      ASSERT_TRUE(members_[slot]->store->append_batch(batch).is_ok());
  };
  const auto export_batches = [&] {
    return members_[0]->store.export_batches(kReplica, 1, 0, /*slot=*/5);
  };
  for (const uint32_t slot : {0, 1, 2}) append_batches(slot);
  EXPECT_EQ(export_batches().status().code(), ErrorCode::kNotFound);
  append_batches(3);
  members_[3]->is_silent = true;
  EXPECT_EQ(export_batches().status().code(), ErrorCode::kUnavailable);
  members_[3]->is_silent = false;
  const auto encodings = export_batches();
  for (const Batch& batch : batches[5])
    EXPECT_EQ(encodings->at(batch.header.key).view(), batch.encoding);
}

TEST_F(ConversionTest, ShortageEndsOnlyItsOwnSelection) {
  const auto stream = members_[0]->store->open_batch_export(kContainer);
  for (const uint32_t member_count : {3, 4}) {
    const GroupId group(member_count);
    const auto batches = make_epoch({make_write(0, 0, generate_bytes(random_, 9000))}, group);
    for (uint32_t slot = 0; slot < member_count; ++slot)
      ASSERT_TRUE(members_[slot]->store->append_batch(batches[slot].front()).is_ok());
    stream->select_batches({.epoch = 1, .group = group, .slot = 5}, {});
  }
  members_[4]->is_silent = true;
  const Result<BufferList> part = simulation_.run_task(stream->read_part(1 << 20));
  ASSERT_EQ(part->size(), 1);
  EXPECT_EQ(decode_batch(part->front())->header.group, GroupId(4));
  const std::vector<FragmentShortage> shortages = stream->take_shortages();
  ASSERT_EQ(shortages.size(), 1);
  EXPECT_EQ(shortages.front().group, GroupId(3));
  EXPECT_EQ(shortages.front().silent_slots, SlotSet().set(4));
}

TEST_F(ConversionTest, PartsStayBoundedIfOnlyTheTargetsFragmentsAreLarge) {
  coding_.chunk_cell_bytes = 1 << 20;
  std::vector<OwnedRecord> records;
  for (uint32_t index = 0; index < 16; ++index)
    records.push_back(make_write(0, index * 50'000, generate_bytes(random_, 50'000)));
  commit_epoch(records);
  const TestStore& source = get_owner(1).store;  // Its fragments are empty.
  const auto stream = source->open_batch_export(kContainer);
  stream->select_batches({.epoch = 1, .group = kReplica.group, .slot = get_owner(0).slot}, {});
  EXPECT_EQ(simulation_.run_task(stream->read_part(120'000))->size(), 3);
  const auto transfer =
      source->open_export(kReplica, 0, kMaxEpoch, ExportTarget{get_owner(0).slot});
  EXPECT_LE(simulation_.run_task(transfer->read_part(120'000))->size(), 120'000);
}

TEST_F(ConversionTest, SalvageStreamOfALaggingMemberFindsNoDamage) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  const auto batches = make_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  for (const auto& member : std::span(members_).subspan(1)) {
    ASSERT_TRUE(member->store.commit_batches(kReplica, 2, batches[member->slot]).is_ok());
    member->set_retained_epochs(2, {2});
    member->store.wait_until_idle();
  }
  const TestStore& store = members_[0]->store;
  const auto stream = store->open_salvage_export(kReplica, {.epochs = {2}, .digest_floor = 2});
  while (!simulation_.run_task(stream->read_part(1 << 20))->empty()) {
  }
  EXPECT_GT(count_calls(), 0);
  EXPECT_FALSE(store->get_replica_state(kReplica).is_damaged);
}

TEST_F(ConversionTest, SalvageStreamFetchesALostRecordOnce) {
  const OwnedRecord put = make_put(0, generate_bytes(random_, 8 << 20));
  commit_epoch({make_write(0, 0, generate_bytes(random_, 8 << 20)), put});
  for (const uint32_t slot : {3, 4, 5}) members_[slot]->store->drop_replica(kReplica);
  const auto stream = members_[0]->store->open_salvage_export(kReplica, {.epochs = {1}});
  while (!simulation_.run_task(stream->read_part(1 << 20))->empty()) {
  }
  // The value's intact cells have two windows each.
  EXPECT_LE(sum_metric("storage_fetched_fragments_total"), 10);
  EXPECT_TRUE(members_[0]->store->get_replica_state(kReplica).is_damaged);
}

TEST_F(ConversionTest, SalvageGivesAnEmptyMemberItsFragmentsOfLargeRecords) {
  const std::string chunk = generate_bytes(random_, 8 << 20);
  commit_epoch({make_write(0, 0, chunk)});
  TestMember& member = get_owner(0);
  member.store->drop_replica(kReplica);
  std::vector<SalvageMerger::PartReader> readers;
  for (const auto& source : members_) {
    const SalvageRequest request{.epochs = {1}, .digest_floor = 1, .target_slot = member.slot};
    readers.emplace_back([stream = source->store->open_salvage_export(kReplica, request)] {
      return stream->read_part(1 << 20);
    });
  }
  SalvageMerger merger(kReplica.group, std::move(readers), {});
  const auto import = member.store->open_import(kReplica, {0, 1, 1, kMaxEpoch, member.slot});
  size_t byte_count = 0;
  while (true) {
    const Result<Buffer> part = simulation_.run_task(merger.read_part(1 << 20));
    ASSERT_EQ(part.status().to_string(), "ok");
    if (part->empty()) break;
    byte_count += part->size();
    ASSERT_TRUE(simulation_.run_task(import->add_part(*part)).is_ok());
  }
  ASSERT_TRUE(simulation_.run_task(import->install()).is_ok());
  EXPECT_LT(byte_count, chunk.size() / 3);
  get_owner(1).is_silent = get_owner(2).is_silent = true;
  EXPECT_TRUE(has_chunk(get_owner(3), chunk));
}

TEST_F(ConversionTest, SalvageFetchesEachRecordOnce) {
  const std::string chunk = generate_bytes(random_, 50'000);
  const std::string value = generate_bytes(random_, 100);
  commit_epoch({make_write(0, 0, chunk), make_put(0, value)});
  TestMember& member = get_owner(0);
  member.store.flip_bit_in(chunk.substr(0, kCellBytes));
  member.store.flip_bit_in(value);
  ASSERT_TRUE(salvage_without_peers_keys(member));
  EXPECT_EQ(sum_metric("storage_fetched_fragments_total"), 4);
  get_owner(1).is_silent = get_owner(2).is_silent = true;
  EXPECT_TRUE(has_chunk(get_owner(3), chunk));
  const auto view = member.store->open_view(kReplica, 1);
  EXPECT_EQ(simulation_.run_task(view->get_value(kObject, make_put(0, "").key))->value().view(),
            value);
}

TEST_F(ConversionTest, SalvageOfAnEmptyMemberNeedsTheOmittedKeys) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  members_[0]->store->drop_replica(kReplica);
  EXPECT_FALSE(salvage_without_peers_keys(*members_[0]));
}

// The peers' silence about such a key must count neither as a loss nor as the absence of a change.
TEST_F(ConversionTest, SalvageNeedsAnOmittedKeyWithADamagedPlainRecord) {
  const std::string plain_bytes = generate_bytes(random_, 100);
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000)), make_write(0, 10, plain_bytes)});
  members_[0]->store.flip_bit_in(plain_bytes);
  EXPECT_FALSE(salvage_without_peers_keys(*members_[0]));
}

TEST_F(ConversionTest, SalvageRestoresAnEmptySegmentFromItsIndexCopy) {
  const std::string chunk = generate_bytes(random_, 50'000);
  const std::string value = generate_bytes(random_, 5000);
  commit_epoch({make_write(0, 0, chunk), make_put(0, value)});
  TestMember& member = get_owner(0);
  member.store.wait_until_idle();
  member.store.crash_node();
  simulation::DiskImage image = member.store.get_disk().capture_image();
  for (auto& [name, contents] : image) {
    if (parse_segment_name(name)) contents.clear();
  }
  member.store.get_disk().restore_image(image);
  member.store.restart_node();

  const auto open_export = [&] {
    return member.store->open_salvage_export(kReplica, {.epochs = {1}});
  };
  const std::unique_ptr<Import> import = member.store->open_import(kReplica, {0, 1, 1});
  get_owner(1).is_silent = get_owner(2).is_silent = true;
  const std::unique_ptr<Export> failed_export = open_export();
  Status status;
  for (int count = 0; count < 10 && status.is_ok(); ++count)
    status = simulation_.run_task(failed_export->read_part(1 << 20)).status();
  EXPECT_EQ(status.code(), ErrorCode::kUnavailable);

  get_owner(2).is_silent = false;
  std::vector<SalvageMerger::PartReader> readers;
  readers.emplace_back([stream = open_export()] { return stream->read_part(1 << 20); });
  SalvageMerger merger(kReplica.group, std::move(readers), {});
  for (Buffer part; !(part = *simulation_.run_task(merger.read_part(1 << 20))).empty();) {
    ASSERT_TRUE(simulation_.run_task(import->add_part(part)).is_ok());
  }
  ASSERT_TRUE(simulation_.run_task(import->install()).is_ok());
  EXPECT_EQ(*read_chunk(member, {{0, 50'000}}, {.is_local_only = true}), chunk);
  const auto view = member.store->open_view(kReplica, 1, {.is_local_only = true});
  EXPECT_EQ(simulation_.run_task(view->get_value(kObject, make_put(0, "").key))->value().view(),
            value);
}

}  // namespace
}  // namespace epochstore::storage::testing
