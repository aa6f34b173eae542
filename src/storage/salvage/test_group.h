#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "storage/format/segment_name.h"
#include "storage/salvage/salvage_merger.h"
#include "storage/segment/segment.h"
#include "storage/test_workload.h"

namespace epochstore::storage::testing {

inline constexpr ReplicaId kReplica{kContainer, GroupId(1)};
inline constexpr ObjectId kArray{3, 3};
inline constexpr uint32_t kChunkBytes = 4 * kPieceBytes;

// Three replicas of one group, and the coordinator's knowledge of it.
class Group {
 public:
  explicit Group(uint64_t seed, std::optional<uint64_t> segment_bytes = {},
                 uint64_t memory_bytes = TestOptions().memory_bytes)
      : simulation(seed) {
    for (const char* name : {"first", "second", "third"}) {
      stores.emplace_back(simulation, name,
                          TestOptions{.memory_bytes = memory_bytes,
                                      .segment_bytes = segment_bytes.value_or(
                                          random.pick_value<uint64_t>({16 << 10, 8 << 20}))});
    }
  }

  // The stores from `store_count` on miss the epoch.
  void commit_records(std::vector<OwnedRecord> records, size_t store_count = 3) {
    ++epoch;
    std::vector<Batch> batches;
    for (uint32_t index = 0; index < records.size(); ++index) {
      std::vector record{records[index]};
      const BatchKey key{static_cast<uint32_t>(random.generate_below(2)), 1, index};
      batches.push_back(make_batch({kContainer, epoch, kReplica.group, key}, record, index));
      model.add_record(record.front());
      committed_records.push_back(record.front());
    }
    digests_[epoch] = compute_digest(batches);
    retained_epochs.push_back(epoch);
    for (size_t index = 0; index < store_count; ++index) {
      ASSERT_TRUE(stores[index].commit_batches(kReplica, epoch, batches).is_ok());
    }
  }

  void commit_random_epochs(size_t store_count = 3) {
    for (uint64_t count = random.generate_between(1, 8); count != 0; --count) {
      if (!retained_epochs.empty() && random.generate_bool(0.6)) retained_epochs.pop_back();
      std::vector<OwnedRecord> records(random.generate_between(1, 20));
      for (OwnedRecord& record : records) record = workload.generate_record();
      commit_records(std::move(records), store_count);
      // The replicas aggregate at different times, so their records differ.
      random.pick_element(stores)->set_retained_epochs(kContainer, epoch, retained_epochs);
      if (random.generate_bool()) simulation.run_for(std::chrono::seconds(5));
    }
  }

  void edit_segments(size_t store_index,
                     absl::FunctionRef<void(const disk::SegmentInfo&, std::string&)> edit) {
    TestStore& store = stores[store_index];
    store.wait_until_idle();
    store.crash_node();
    simulation::DiskImage image = store.get_disk().capture_image();
    for (auto& [name, contents] : image) {
      const auto info = parse_segment_name(name);
      if (!info) continue;
      const std::string original_contents = contents;
      edit(*info, contents);
      if (contents != original_contents && random.generate_bool(index_copy_loss_probability)) {
        damage_index_copy(*info, image);
      }
    }
    store.get_disk().restore_image(image);
    store.restart_node();
  }

  // Truncates the segments with the batches of `batch_epoch` to 0 bytes.
  void truncate_segments(size_t store_index, EpochNumber batch_epoch) {
    edit_segments(store_index, [&](const disk::SegmentInfo& info, std::string& contents) {
      if (info.batch_epoch() == batch_epoch) contents.clear();
    });
  }

  // Skips the segments whose `batch_epoch` is in `intact_epochs`.
  void damage_store(size_t store_index, const std::set<EpochNumber>& intact_epochs = {}) {
    const double probability = random.pick_value({0.2, 0.9});
    edit_segments(store_index, [&](const disk::SegmentInfo& info, std::string& contents) {
      if (!random.generate_bool(probability) || intact_epochs.contains(info.batch_epoch())) return;
      const size_t size = contents.find_last_not_of('\0') + 1;
      for (int count = random.pick_value({1, 4}); size != 0 && count != 0; --count)
        contents[random.generate_below(size)] ^= 1;
      if (random.generate_bool(0.1)) contents.clear();
    });
  }

  // Keeps a copy of the disk that this store has now; see `uses_outdated_disk`.
  void keep_outdated_disk(size_t store_index) {
    stores[store_index].wait_until_idle();
    outdated_store_.emplace(simulation, "outdated");
    outdated_store_->crash_node();
    outdated_store_->get_disk().restore_image(stores[store_index].get_disk().capture_image());
    outdated_store_->restart_node();
  }

  // Salvages the first store, accepts any loss, and copies the result to the others.
  SalvageLoss salvage_stores() {
    const auto part_bytes = random.pick_value<size_t>({1, 4096, 1 << 20});
    std::set<std::string> objects;
    for (const ObjectId& object : Workload::list_objects()) {
      objects.insert(make_sort_key(kReplica.group, object).substr(kGroupPrefixBytes));
    }
    SalvageMerger merger(kReplica.group, open_streams(part_bytes), std::move(objects));
    if (uses_outdated_disk)
      merger.add_outdated_source(open_stream(outdated_store_.value(), part_bytes));
    const std::unique_ptr<Import> import =
        stores[0]->open_import(kReplica, {0, retained_epochs.back(), retained_epochs.back()});
    for (Buffer part; !(part = *simulation.run_task(merger.read_part(part_bytes))).empty();) {
      EXPECT_EQ(simulation.run_task(import->add_part(part)).to_string(), "ok");
    }
    EXPECT_EQ(simulation.run_task(import->install()).to_string(), "ok");
    for (const size_t index : {1, 2})
      EXPECT_TRUE(stores[index].import_replica(stores[0], kReplica, 0).is_ok());
    return merger.get_loss();
  }

  // Returns the bytes or the name of the error.
  std::string read_array(EpochNumber view_epoch, Run run) {
    const auto view = stores[2]->open_view(kReplica, view_epoch);
    const Result<Buffer> data = simulation.run_task(view->read_chunk(kArray, "k", {run}, "f"));
    if (!data.is_ok()) return std::string(get_error_name(data.status().code()));
    return expand_chunk(*data, run.length, "f");
  }

  // Returns an empty string for an absent key.
  std::string read_value(const std::string& key) {
    const auto view = stores[2]->open_view(kReplica, epoch);
    return std::string(
        simulation.run_task(view->get_value(kPutObject, key))->value_or(Buffer()).view());
  }

  // Returns the joined keys or the name of the error.
  std::string list_keys(const ObjectId& object) {
    const auto view = stores[2]->open_view(kReplica, epoch);
    const auto page =
        simulation.run_task(view->list_keys({.object = object, .limit = 9, .max_bytes = 99}));
    if (!page.is_ok()) return std::string(get_error_name(page.status().code()));
    std::string keys;
    for (const KeyValuePair& entry : page->entries) keys += entry.key;
    return keys;
  }

  void set_digest(const Digest& digest) { digests_[epoch] = digest; }

  simulation::Simulation simulation;
  simulation::Random& random = simulation.get_random();
  Workload workload{simulation};
  GroupModel model;
  std::vector<OwnedRecord> committed_records;
  std::deque<TestStore> stores;
  EpochNumber epoch = 0;
  std::vector<EpochNumber> retained_epochs;
  // Of losing a segment's index copy together with the segment, which gives its store a gap.
  double index_copy_loss_probability = 0;
  bool uses_outdated_disk = false;  // In salvages.

 private:
  // Below a probability of 1, some blocks of the copy can stay intact.
  void damage_index_copy(const disk::SegmentInfo& info, simulation::DiskImage& image) {
    const auto copy = image.find(
        format_segment_name(info.id(), kContainer, info.batch_epoch(), kIndexCopySuffix));
    if (copy == image.end()) return;
    std::string& contents = copy->second;
    const size_t size = contents.find_last_not_of('\0') + 1;
    if (size == 0 || random.generate_bool(index_copy_loss_probability)) return contents.clear();
    contents[random.generate_below(size)] ^= 1;
  }

  SalvageMerger::PartReader open_stream(const TestStore& store, size_t part_bytes) {
    const SalvageRequest request{
        .epochs = retained_epochs, .commit_digests = digests_, .sends_origins = true};
    return [stream = store->open_salvage_export(kReplica, request), part_bytes] {
      return stream->read_part(part_bytes);
    };
  }

  std::vector<SalvageMerger::PartReader> open_streams(size_t part_bytes) {
    std::vector<SalvageMerger::PartReader> readers;
    for (const TestStore& store : stores) readers.push_back(open_stream(store, part_bytes));
    return readers;
  }

  std::optional<TestStore> outdated_store_;
  std::map<EpochNumber, Digest> digests_;
};

inline OwnedRecord make_write(uint32_t offset, const std::string& data) {
  return {RecordKind::kWrite, kArray, "k",
          encode_region({{offset, static_cast<uint32_t>(data.size())}}), data};
}

inline uint64_t get_seed_count() {
  const char* const count_text = std::getenv("STORAGE_TEST_SEED_COUNT");
  return count_text != nullptr ? std::stoull(count_text) : 60;
}

// Compares the retained views with the model. Only if `has_loss` may a read fail with kDataLost.
inline void check_retained_views(Group& group, bool has_loss) {
  for (const EpochNumber epoch : group.retained_epochs) {
    const auto view = group.stores[0]->open_view(kReplica, epoch);
    if (has_loss) {
      group.workload.count_lost_reads(*view, group.model, epoch);
    } else {
      EXPECT_EQ(group.workload.check_view(*view, group.model, epoch).to_string(), "ok");
    }
  }
}

}  // namespace epochstore::storage::testing
