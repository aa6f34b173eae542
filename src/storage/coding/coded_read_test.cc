#include "protocol/data/region_slice.h"
#include "storage/coding/test_coded_store.h"
#include "storage/format/index_format.h"

namespace epochstore::storage::testing {
namespace {

class CodedReadTest : public CodedStoreTest {
 protected:
  static constexpr uint32_t kChunkBytes = 256 * kCellBytes;

  CodedReadTest() {
    start_group(4);
    commit_epoch({make_write(0, 0, chunk_)});
  }

  // The first cell of each data fragment has its index.
  Result<std::string> read_cell(TestMember& member, uint32_t index, FetchPolicy policy = {}) {
    return read_chunk(member, {{index * kCellBytes, kCellBytes}}, policy);
  }
  std::string get_cell(uint32_t index) const {
    return chunk_.substr(size_t{index} * kCellBytes, kCellBytes);
  }
  static bool is_damaged(const TestMember& member) {
    return member.store->get_replica_state(kReplica).is_damaged;
  }

  const std::string chunk_ = generate_bytes(random_, kChunkBytes);
};

TEST_F(CodedReadTest, ReadsOwnCellsWithoutPeersAndOnlyTheirBlocks) {
  TestMember& owner = get_owner(2);
  EXPECT_EQ(*read_cell(owner, 2), get_cell(2));
  const uint64_t read_bytes = owner.store.get_disk().get_read_bytes();
  EXPECT_EQ(*read_cell(owner, 250), get_cell(250));
  EXPECT_LE(owner.store.get_disk().get_read_bytes() - read_bytes, kPieceBytes + kDiskBlockBytes);
  EXPECT_TRUE(
      read_chunk(owner, CellGrid{4, kCellBytes}.filter_runs({{0, kChunkBytes}}, 2)).is_ok());
  EXPECT_EQ(count_calls(), 0);
  EXPECT_EQ(read_cell(owner, 1, {.is_local_only = true}).status().code(), ErrorCode::kNotFound);
  EXPECT_EQ(count_calls(), 0);
}

TEST_F(CodedReadTest, TakesAFragmentFromItsOwnerAndCachesIt) {
  EXPECT_EQ(*read_cell(get_owner(4), 1), get_cell(1));
  EXPECT_EQ(*read_cell(get_owner(4), 5), get_cell(5));
  EXPECT_EQ(get_owner(1).received_call_count, 1);
  EXPECT_EQ(count_calls(), 1);
}

TEST_F(CodedReadTest, ConcurrentReadsShareTheirFetches) {
  const std::shared_ptr<View> view = get_owner(4).store->open_view(kReplica, epoch_);
  std::vector<Task<Result<Buffer>>> reads;
  for (uint32_t cell = 0; cell < 64; ++cell) {
    reads.push_back(view->read_chunk(kObject, encode_chunk_key(Shape{0}),
                                     {{cell * kCellBytes, kCellBytes}}, "."));
  }
  for (uint32_t cell = 0;
       const Result<Buffer>& data : simulation_.run_task(wait_for_all(std::move(reads)))) {
    EXPECT_EQ(data->view(), get_cell(cell++));
  }
  EXPECT_EQ(count_calls(), 4);
}

TEST_F(CodedReadTest, DecodesWithoutAnAvoidedOrSuspectedMember) {
  get_owner(0).is_silent = get_owner(1).is_silent = get_owner(0).is_suspected = true;
  EXPECT_EQ(*read_cell(get_owner(4), 1, {.avoided_slot = get_owner(1).slot}), get_cell(1));
  EXPECT_EQ(get_owner(0).received_call_count + get_owner(1).received_call_count, 0);
  EXPECT_EQ(sum_metric("storage_decoded_fragments_total"), 1);
}

TEST_F(CodedReadTest, AsksTheSlowSlotOnlyIfTheOthersDoNotSuffice) {
  const FetchPolicy policy{.avoided_slot = get_owner(1).slot, .slow_slot = get_owner(0).slot};
  EXPECT_EQ(*read_cell(get_owner(4), 1, policy), get_cell(1));
  EXPECT_EQ(get_owner(0).received_call_count, 0);
  get_owner(2).is_silent = get_owner(2).is_suspected = true;
  EXPECT_EQ(*read_cell(get_owner(5), 1, policy), get_cell(1));
  EXPECT_EQ(get_owner(0).received_call_count, 1);
}

TEST_F(CodedReadTest, DecodesOnceTheMemberThatItAskedIsLate) {
  TestMember& reader = get_owner(4);
  Runtime& runtime = reader.store.get_runtime();
  get_owner(0).is_silent = true;
  const auto timer = runtime.start_timer(std::chrono::milliseconds(200),
                                         [&] { get_owner(0).is_suspected = true; });
  const Time start_time = runtime.get_time();
  EXPECT_EQ(*read_cell(reader, 0), get_cell(0));
  EXPECT_LT(runtime.get_time() - start_time, TestMember::kTimeout / 2);
  EXPECT_EQ(get_owner(0).received_call_count, 1);
}

TEST_F(CodedReadTest, AsksSuspectedMembersIfTheOthersDoNotSuffice) {
  for (const auto& member : members_) member->is_suspected = true;
  EXPECT_TRUE(has_chunk(get_owner(5), chunk_));
}

TEST_F(CodedReadTest, SilentMembersCauseNoDamage) {
  for (const uint32_t index : {0, 1, 2}) get_owner(index).is_silent = true;
  EXPECT_EQ(read_cell(get_owner(3), 0).status().code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(is_damaged(get_owner(3)));
  get_owner(2).is_silent = false;
  EXPECT_TRUE(has_chunk(get_owner(3), chunk_));
}

TEST_F(CodedReadTest, AnswersThatTheNetworkChangedCauseNoDamage) {
  for (const uint32_t index : {0, 1, 2}) get_owner(index).corrupts_answers = true;
  EXPECT_EQ(read_cell(get_owner(3), 0).status().code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(is_damaged(get_owner(3)));
  get_owner(2).corrupts_answers = false;
  EXPECT_TRUE(has_chunk(get_owner(3), chunk_));
}

TEST_F(CodedReadTest, RemovingTheSourceFailsTheRunningReads) {
  TestMember& reader = get_owner(4);
  get_owner(0).is_silent = true;
  const std::shared_ptr<View> view = reader.store->open_view(kReplica, epoch_);
  const auto timer = reader.store.get_runtime().start_timer(
      TestMember::kTimeout / 2, [&] { reader.store.set_fragment_source(nullptr); });
  EXPECT_EQ(read_cell(reader, 0).status().code(), ErrorCode::kUnavailable);
}

TEST_F(CodedReadTest, SurvivesTwoDamagedFragmentsAndReportsAThird) {
  for (const uint32_t index : {0, 1}) get_owner(index).store.flip_bit_in(get_cell(index));
  EXPECT_TRUE(has_chunk(get_owner(4), chunk_));
  EXPECT_TRUE(is_damaged(get_owner(0)) && is_damaged(get_owner(1)) && !is_damaged(get_owner(4)));
  get_owner(2).store.flip_bit_in(get_cell(2));
  EXPECT_EQ(read_chunk(get_owner(5), {{0, kChunkBytes}}).status().code(), ErrorCode::kCorruption);
  EXPECT_TRUE(is_damaged(get_owner(5)));
}

TEST_F(CodedReadTest, DamagedMemberServesItsIntactFragments) {
  std::vector<OwnedRecord> records;
  for (uint32_t index = 0; index < 20; ++index) {
    records.push_back(
        make_write(0, index * 4 * kCellBytes, generate_bytes(random_, size_t{4} * kCellBytes)));
  }
  commit_epoch(records);
  get_owner(0).store.flip_bit_in(records[7].payload.substr(0, kCellBytes));
  EXPECT_TRUE(read_chunk(get_owner(4), {{0, 80 * kCellBytes}}).is_ok());
  EXPECT_EQ(sum_metric("storage_decoded_fragments_total"), 1);
}

TEST_F(CodedReadTest, FetchesFromBatchesThatAreNeitherInstalledNorFlushed) {
  const std::string chunk = generate_bytes(random_, 8 * kCellBytes);
  const auto batches = make_epoch({make_write(0, 0, chunk)});
  TestMember& reader = get_owner(4);
  ASSERT_TRUE(reader.store.commit_batches(kReplica, ++epoch_, batches[reader.slot]).is_ok());
  for (const uint32_t index : {0, 1, 2}) {
    ASSERT_TRUE(get_owner(index).store->append_batch(batches[get_owner(index).slot][0]).is_ok());
  }
  EXPECT_TRUE(has_chunk(reader, chunk));
}

TEST_F(CodedReadTest, IgnoresAnAbortedRecordWithTheSameOrderKey) {
  const std::string chunk = generate_bytes(random_, 8 * kCellBytes);
  const auto aborted_batches =
      make_epoch({make_write(0, 0, generate_bytes(random_, chunk.size()))});
  const auto batches = make_epoch({make_write(0, 0, chunk)});
  ++epoch_;
  for (const auto& member : members_) {
    if (member.get() == &get_owner(0)) {
      ASSERT_TRUE(member->store->append_batch(aborted_batches[member->slot][0]).is_ok());
    } else {
      ASSERT_TRUE(member->store.commit_batches(kReplica, epoch_, batches[member->slot]).is_ok());
    }
  }
  EXPECT_TRUE(has_chunk(get_owner(4), chunk));
  EXPECT_EQ(sum_metric("storage_decoded_fragments_total"), 1);
}

TEST_F(CodedReadTest, ListingWithAValueLimitOmitsCodedValues) {
  commit_epoch({make_put(0, "whole"), make_put(1, std::string(2000, 'c'))});
  const std::shared_ptr<View> view = members_[0]->store->open_view(kReplica, epoch_);
  const Result<KeyPage> page = simulation_.run_task(view->list_keys({.object = kObject,
                                                                     .prefix = "key",
                                                                     .limit = 10,
                                                                     .include_values = true,
                                                                     .max_bytes = 9000,
                                                                     .max_value_bytes = 9000}));
  ASSERT_EQ(page->entries.size(), 2);
  EXPECT_EQ(page->entries[0].value, "whole");
  EXPECT_EQ(page->omitted_value_bytes.at(page->entries[1].key), 2000);
  EXPECT_EQ(count_calls(), 0);
}

TEST_F(CodedReadTest, ReadsARecordWithMoreRunsThanOneSlice) {
  RunList runs;
  std::string expected(size_t{3} * 3 * kMaxSliceRunCount, '.');
  OwnedRecord record = make_write(1, 0, generate_bytes(random_, expected.size() / 3));
  for (uint32_t index = 0; index < record.payload.size(); ++index) {
    runs.push_back({3 * index + index % 5 / 4, 1});
    expected[runs.back().offset] = record.payload[index];
  }
  record.region = encode_region(runs);
  commit_epoch({record});
  EXPECT_TRUE(has_chunk(get_owner(1, 1), expected, 1));
  EXPECT_EQ(*read_chunk(get_owner(1, 1), {{250'000, 9000}}, {}, 1), expected.substr(250'000, 9000));
}

}  // namespace
}  // namespace epochstore::storage::testing
