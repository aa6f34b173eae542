// Density, quotas, and the expansion of partly overwritten records. The tests print their figures.
#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

class CodedSpaceTest : public CodedStoreTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  CodedSpaceTest() { start_group(GetParam(), {.segment_bytes = 64 << 20}); }

  // Commits one record per chunk, and returns their data.
  std::vector<std::string> commit_chunks(size_t chunk_count, size_t chunk_bytes) {
    std::vector<std::string> chunks;
    std::vector<OwnedRecord> records;
    for (size_t index = 0; index < chunk_count; ++index) {
      records.push_back(
          make_write(index, 0, chunks.emplace_back(generate_bytes(random_, chunk_bytes))));
    }
    commit_epoch(records);
    return chunks;
  }

  void overwrite_range(std::vector<std::string>& chunks, uint32_t offset, size_t length) {
    std::vector<OwnedRecord> records;
    for (std::string& chunk : chunks) {
      records.push_back(make_write(records.size(), offset, generate_bytes(random_, length)));
      chunk.replace(offset, length, records.back().payload);
    }
    commit_epoch(records);
  }

  // The members from `first_lost_slot` on, two of them, are silent.
  void check_chunks(const std::vector<std::string>& chunks, size_t first_lost_slot) {
    for (const auto& member : members_)
      member->is_silent = member->is_suspected = member->slot - first_lost_slot < kParityCount;
    for (size_t index = 0; index < chunks.size(); ++index) {
      EXPECT_TRUE(has_chunk(*members_[(first_lost_slot + kParityCount) % members_.size()],
                            chunks[index], index));
    }
    for (const auto& member : members_) member->is_silent = member->is_suspected = false;
  }

  double get_code_ratio() const { return 1.0 * (GetParam() + kParityCount) / GetParam(); }
  double report_ratio(std::string_view subject, double ratio) const {
    fmt::print("{}+2, {}: {:.3f} bytes on disk per live byte\n", GetParam(), subject, ratio);
    return ratio;
  }
};

INSTANTIATE_TEST_SUITE_P(Codes, CodedSpaceTest, ::testing::Values(4, 8));

TEST_P(CodedSpaceTest, CheckpointsOfLargeRecordsTakeLittleMoreThanTheCode) {
  for (int count = 0; count < 2; ++count) commit_chunks(32, 1'900'000);
  EXPECT_LT(report_ratio("records of 1.9 MB", measure_used_bytes() / (32 * 1'900'000)),
            1.02 * get_code_ratio());
  EXPECT_EQ(sum_metric("storage_compactions_total"), 0);
  EXPECT_EQ(count_calls(), 0);
}

TEST_P(CodedSpaceTest, SmallRecordsPayForTheirDescriptors) {
  commit_chunks(2000, 24 << 10);
  EXPECT_LT(report_ratio("records of 24 KiB", measure_used_bytes() / (2000 * (24 << 10))),
            1.1 * get_code_ratio());
}

TEST_P(CodedSpaceTest, EveryMemberChargesOneCopy) {
  coding_.chunk_cell_bytes = 64 << 10;  // Most members have an empty fragment.
  const auto batches = make_epoch({make_write(0, 0, generate_bytes(random_, 100'000))});
  for (const auto& member : members_) {
    const auto get_charged_bytes = [&] {
      return static_cast<double>(
          member->store->get_container_usage(kContainer).live_bytes_by_group.at(kReplica.group));
    };
    member->set_retained_epochs(0, {});
    ASSERT_TRUE(member->store->append_batch(batches[member->slot][0]).is_ok());
    EXPECT_NEAR(member->store->count_pending_data_bytes(kReplica, 1), 100'000, 1000);
    ASSERT_TRUE(member->store.commit_batches(kReplica, 1, batches[member->slot]).is_ok());
    EXPECT_NEAR(get_charged_bytes(), 100'000, 1000);
    member->set_retained_epochs(1, {1});
    member->store.wait_until_idle();
    EXPECT_NEAR(get_charged_bytes(), 100'000, 1000);
    member->store.crash_node();
    member->store.restart_node();
    member->set_retained_epochs(1, {1});
    EXPECT_NEAR(get_charged_bytes(), 100'000, 1000);
  }
}

TEST_P(CodedSpaceTest, KeepsAFragmentThatIsSmallerThanTheLiveBytes) {
  std::vector<std::string> chunks = commit_chunks(16, 256 << 10);
  overwrite_range(chunks, 0, 128 << 10);
  measure_used_bytes();
  EXPECT_EQ(count_calls(), 0);
  check_chunks(chunks, 0);
}

// Each epoch leaves 2% of the previous one's records, which would otherwise all stay.
TEST_P(CodedSpaceTest, ExpansionBoundsTheSpaceOfShrinkingOverwrites) {
  constexpr size_t kChunkBytes = 256 << 10;
  std::vector<std::string> chunks = commit_chunks(16, kChunkBytes);
  for (size_t count = 1; count <= 20; ++count)
    overwrite_range(chunks, 0, kChunkBytes - count * kChunkBytes / 50);
  simulation_.run_for(1min);  // An expansion fails if its view is released meanwhile.
  const double ratio =
      report_ratio("shrinking overwrites", measure_used_bytes() / (16 * kChunkBytes));
  EXPECT_LT(ratio, 1.2 * (0.6 * get_code_ratio() + 0.4 * (GetParam() + kParityCount)));
  for (size_t slot = 0; slot + 1 < members_.size(); ++slot) check_chunks(chunks, slot);
}

TEST_P(CodedSpaceTest, RandomOverwritesSettleFarBelowTheBound) {
  constexpr uint32_t kChunkBytes = 256 << 10;
  std::vector<std::string> chunks = commit_chunks(16, kChunkBytes);
  for (int count = 0; count < 60; ++count) {
    overwrite_range(chunks, random_.generate_below(kChunkBytes / 8 * 7), kChunkBytes / 8);
  }
  EXPECT_LT(report_ratio("random overwrites", measure_used_bytes() / (16 * kChunkBytes)), 4);
  check_chunks(chunks, 1);
}

TEST_P(CodedSpaceTest, ExpandedRecordsStayCompressed) {
  coding_.layout = ElementLayout{4};
  std::vector<std::string> chunks(4);
  std::vector<OwnedRecord> records;
  for (std::string& chunk : chunks) {
    for (uint32_t value = 0; value < 1 << 18; ++value)
      append_fixed(chunk, 16 * value + static_cast<uint32_t>(random_.generate_below(8)));
    records.push_back(make_write(records.size(), 0, chunk));
  }
  commit_epoch(records);
  const double initial_bytes = measure_used_bytes();
  for (OwnedRecord& record : records) {
    record = {RecordKind::kPunch, kObject, record.key, encode_region({{0, (1 << 20) - (1 << 16)}})};
  }
  for (std::string& chunk : chunks) std::fill_n(chunk.begin(), (1 << 20) - (1 << 16), '.');
  commit_epoch(records);
  EXPECT_LT(measure_used_bytes(), initial_bytes);
  EXPECT_EQ(sum_metric("storage_expanded_records_total"), chunks.size() * members_.size());
  check_chunks(chunks, 0);
}

TEST_P(CodedSpaceTest, CompactsWithoutPeersAndExpandsOnceTheyReturn) {
  std::vector<std::string> chunks = commit_chunks(16, 256 << 10);
  for (const auto& member : members_) member->is_silent = true;
  std::vector<OwnedRecord> records;
  for (std::string& chunk : chunks) {
    // Every other record dies, and the others are worth expanding.
    const size_t length = records.size() % 2 == 0 ? chunk.size() : chunk.size() - 3000;
    records.push_back(make_write(records.size(), 0, generate_bytes(random_, length)));
    chunk.replace(0, length, records.back().payload);
  }
  commit_epoch(records);
  const double coded_bytes = get_code_ratio() * 16 * (256 << 10);
  EXPECT_LT(measure_used_bytes() / coded_bytes, 1.7);
  simulation_.run_for(10min);
  EXPECT_EQ(sum_metric("storage_expanded_records_total"), 0);
  EXPECT_LE(sum_metric("storage_compactions_total"), 7 * members_.size());
  for (const auto& member : members_) member->is_silent = false;
  simulation_.run_for(15min);
  EXPECT_LT(measure_used_bytes() / coded_bytes, 1.2);
  check_chunks(chunks, 0);
}

TEST_P(CodedSpaceTest, ScrubChecksOnlyTheLocalFragments) {
  members_.clear();
  start_group(GetParam(), {.scrub_interval = 10s});
  const std::vector<std::string> chunks = commit_chunks(1, 64 << 10);
  get_owner(1).store.flip_bit_in(chunks[0].substr(kCellBytes, kCellBytes));
  simulation_.run_for(20s);
  EXPECT_TRUE(get_owner(1).store->get_replica_state(kReplica).is_damaged);
  EXPECT_EQ(sum_metric("storage_damaged_replicas_total"), 1);
  EXPECT_EQ(count_calls(), 0);
}

}  // namespace
}  // namespace epochstore::storage::testing
