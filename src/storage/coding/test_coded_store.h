#pragma once

#include "storage/aggregation/test_aggregation.h"
#include "storage/coding/test_coded_group.h"

namespace epochstore::storage::testing {

// A coded group whose members all commit the same epochs.
class CodedStoreTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kCellBytes = 1024;

  void start_group(uint32_t data_count, TestOptions options = {}) {
    coding_ = {data_count, kCellBytes};
    while (members_.size() < data_count + kParityCount) {
      members_.push_back(std::make_unique<TestMember>(simulation_, members_, options));
    }
  }

  // Returns one batch per record and slot, by slot, for the next epoch.
  std::vector<std::vector<Batch>> make_epoch(const std::vector<OwnedRecord>& records,
                                             GroupId group = kReplica.group) {
    std::vector<std::vector<Batch>> batches(members_.size());
    for (uint32_t index = 0; index < records.size(); ++index) {
      std::vector record{records[index]};
      const BatchHeader header{kContainer, epoch_ + 1, group, {0, 1, index}};
      for (size_t slot = 0; Batch & batch : make_slot_batches(header, record, coding_, index)) {
        batches[slot++].push_back(std::move(batch));
      }
    }
    return batches;
  }

  // Only the new epoch is retained.
  void commit_epoch(const std::vector<OwnedRecord>& records) {
    const std::vector<std::vector<Batch>> batches = make_epoch(records);
    ++epoch_;
    for (const auto& member : members_) {
      ASSERT_TRUE(member->store.commit_batches(kReplica, epoch_, batches[member->slot]).is_ok());
    }
    for (const auto& member : members_) member->set_retained_epochs(epoch_, {epoch_});
  }

  // Returns the member with that fragment of the records of a chunk.
  TestMember& get_owner(uint32_t fragment_index, uint64_t chunk_index = 0) {
    const SlotRotation rotation(kObject, encode_chunk_key(Shape{chunk_index}), coding_.data_count);
    return *members_[rotation.get_slot(fragment_index)];
  }

  Result<std::string> read_chunk(TestMember& member, const RunList& runs, FetchPolicy policy = {},
                                 uint64_t chunk_index = 0) {
    const std::shared_ptr<View> view = member.store->open_view(kReplica, epoch_, policy);
    const Result<Buffer> data = simulation_.run_task(
        view->read_chunk(kObject, encode_chunk_key(Shape{chunk_index}), runs, "."));
    RETURN_IF_ERROR(data);
    return std::string(data->view());
  }

  bool has_chunk(TestMember& member, const std::string& expected, uint64_t chunk_index = 0) {
    const Result<std::string> data =
        read_chunk(member, {{0, static_cast<uint32_t>(expected.size())}}, {}, chunk_index);
    EXPECT_TRUE(data.is_ok()) << data.status().to_string();
    return data.is_ok() && *data == expected;
  }

  double sum_metric(const std::string& name) { return simulation_.sum_metrics()[name]; }
  size_t count_calls() const {
    size_t count = 0;
    for (const auto& member : members_) count += member->received_call_count;
    return count;
  }
  // Waits for aggregation, and returns the bytes on all disks.
  double measure_used_bytes() {
    uint64_t byte_count = 0;
    for (const auto& member : members_) member->store.wait_until_idle();
    for (const auto& member : members_) byte_count += member->store.get_disk().get_used_bytes();
    return static_cast<double>(byte_count);
  }

  simulation::Simulation simulation_{1};
  simulation::Random& random_ = simulation_.get_random();
  TestCoding coding_;
  TestMember::Group members_;
  EpochNumber epoch_ = 0;
};

}  // namespace epochstore::storage::testing
