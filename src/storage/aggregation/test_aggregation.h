#pragma once

#include <gtest/gtest.h>

#include <set>

#include "storage/test_store.h"

namespace epochstore::storage::testing {

inline constexpr ObjectId kObject{5, 5};
inline constexpr ReplicaId kReplica{kContainer, GroupId(0)};

inline OwnedRecord make_write(uint64_t chunk_index, uint32_t offset, std::string payload) {
  return {RecordKind::kWrite, kObject, encode_chunk_key(Shape{chunk_index}),
          encode_region({{offset, static_cast<uint32_t>(payload.size())}}), std::move(payload)};
}

inline OwnedRecord make_put(uint64_t key_index, std::string value) {
  return {RecordKind::kPut, kObject, fmt::format("key-{:012}", key_index), {}, std::move(value)};
}

class AggregationTest : public ::testing::Test {
 protected:
  Status try_commit(std::vector<OwnedRecord> records, size_t records_per_batch = 1) {
    std::vector<Batch> batches;
    uint64_t payload_bytes = 0;
    for (size_t index = 0; index < records.size(); index += records_per_batch) {
      const auto part = std::span(records).subspan(index).first(
          std::min(records_per_batch, records.size() - index));
      std::vector<OwnedRecord> batch_records(part.begin(), part.end());
      for (const OwnedRecord& record : part) payload_bytes += record.payload.size();
      const BatchKey key{static_cast<uint32_t>(batches.size()), 1, 0};
      batches.push_back(make_batch({kContainer, epoch_ + 1, kReplica.group, key}, batch_records));
    }
    RETURN_IF_ERROR(store_.commit_batches(kReplica, epoch_ + 1, batches));
    user_bytes_ += payload_bytes;
    ++epoch_;
    send_retention();
    return {};
  }

  void commit_epoch(std::vector<OwnedRecord> records, size_t records_per_batch = 1) {
    const Status status = try_commit(std::move(records), records_per_batch);
    ASSERT_TRUE(status.is_ok()) << status.to_string();
  }

  void send_retention() {
    std::set<EpochNumber> retained = pins_;
    for (EpochNumber age = 0; age < std::min(retain_count_, epoch_); ++age) {
      retained.insert(epoch_ - age);
    }
    store_->set_retained_epochs(kContainer, epoch_, {retained.begin(), retained.end()});
  }

  std::vector<OwnedRecord> generate_checkpoint(size_t chunk_count, size_t chunk_bytes) {
    std::vector<OwnedRecord> records;
    for (size_t index = 0; index < chunk_count; ++index) {
      records.push_back(make_write(index, 0, generate_bytes(random_, chunk_bytes)));
    }
    return records;
  }

  std::string read_chunk(EpochNumber epoch, uint64_t chunk_index, uint32_t size) {
    const std::shared_ptr<View> view = store_->open_view(kReplica, epoch);
    const Result<Buffer> data = simulation_.run_task(
        view->read_chunk(kObject, encode_chunk_key(Shape{chunk_index}), {{0, size}}, "."));
    return std::string(data->view());
  }

  double get_space_amplification(uint64_t visible_bytes) {
    store_.wait_until_idle();
    return static_cast<double>(store_.get_disk().get_used_bytes()) /
           static_cast<double>(visible_bytes);
  }

  double get_write_amplification() {
    store_.wait_until_idle();
    const auto written_bytes = static_cast<double>(store_.get_disk().get_written_bytes());
    EXPECT_EQ(store_.get_metric("storage_written_bytes_total"), written_bytes);
    return written_bytes / static_cast<double>(user_bytes_);
  }

  // Returns the bytes read from disk for the restart.
  uint64_t restart_store() {
    store_.wait_until_idle();
    store_.crash_node();
    const uint64_t read_bytes = store_.get_disk().get_read_bytes();
    store_.restart_node();
    return store_.get_disk().get_read_bytes() - read_bytes;
  }

  simulation::Simulation simulation_{1};
  simulation::Random& random_ = simulation_.get_random();
  TestStore store_{simulation_, "server"};
  EpochNumber epoch_ = 0;
  EpochNumber retain_count_ = 2;
  std::set<EpochNumber> pins_;
  uint64_t user_bytes_ = 0;
};

}  // namespace epochstore::storage::testing
