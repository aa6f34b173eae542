#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <span>
#include <vector>

#include "runtime/work_slicer.h"
#include "storage/segment/segment_reader.h"

// An epoch can have thousands of segments, and each may hold any key. These classes tell a lookup
// which of them to search (journal/design/segment-locator.md).
namespace epochstore::storage {

// An in-memory table from the hash of a sort key to the segments that hold the key. A segment with
// keys of a key-value object is also listed under the object's prefix.
//
// A segment is added in the background, once probing it has cost as much as reading its index. A
// checkpoint that is rarely read therefore costs no memory.
class SegmentLocator {
 public:
  SegmentLocator(StoreContext& context, SegmentReader& reader);

  // Returns whether the table covers `segment`. If not, the caller is about to probe it at `cost`,
  // in units of one Bloom filter test.
  bool check_coverage(const std::shared_ptr<Segment>& segment, uint64_t cost);
  // A segment stays covered until it is removed or this number changes.
  uint64_t get_generation() const { return generation_; }
  // Appends the covered segments that hold the key, and possibly others.
  void find_segments(uint64_t key_hash, std::vector<uint32_t>& segment_ids) const;
  void remove_segment(uint64_t segment_id);
  void count_probes(size_t segment_count) { probe_count_ += static_cast<double>(segment_count); }

 private:
  enum class Phase : uint8_t { kProbed, kQueued, kCovered };
  struct SegmentState {
    Phase phase = Phase::kProbed;
    uint32_t row_count = 0;
    uint64_t probe_cost = 0;
  };
  struct Row {
    uint32_t fingerprint = 0;
    uint32_t segment_id = 0;
  };

  void start_maintenance();
  Task<> run_maintenance();
  Task<> add_segment(std::shared_ptr<Segment> segment);
  Task<Result<std::vector<uint64_t>>> read_key_hashes(const Segment& segment);
  Task<> erase_dead_rows();
  void clear_table();
  size_t get_bucket_index(uint64_t key_hash) const { return (key_hash >> 32) % buckets_.size(); }
  void update_memory_usage();

  StoreContext& context_;
  SegmentReader& reader_;
  SegmentCache::Reservation reservation_ = reader_.make_reservation();
  const uint64_t max_row_count_;
  double& probe_count_;
  boost::unordered_flat_map<uint64_t, SegmentState> segments_;
  std::vector<std::vector<Row>> buckets_;  // Empty until the first segment is added.
  uint64_t row_count_ = 0;
  uint64_t live_row_count_ = 0;  // Of the segments that were not removed.
  uint64_t generation_ = 0;
  std::deque<std::weak_ptr<Segment>> queue_;
  bool is_maintaining_ = false;
  WorkSlicer slicer_{context_.runtime};
  TaskScope tasks_;
};

// A fixed subset of a replica's segments, which is searched at a cost independent of its size.
class SegmentSelector {
 public:
  // `segments` outlives the selector.
  SegmentSelector(SegmentLocator& locator, const SegmentList& segments,
                  absl::FunctionRef<bool(const Segment&)> is_member);

  // Both return the members that may hold what is named, in their original order.
  // With `chunk_row`, the keys are chunks of that row.
  SegmentList select_by_keys(std::span<const uint64_t> key_hashes,
                             std::optional<uint64_t> chunk_row = std::nullopt);
  SegmentList select_by_key_value_object(std::string_view object_prefix);

 private:
  SegmentList select_segments(std::span<const uint64_t> key_hashes, uint64_t probe_cost,
                              std::optional<uint64_t> chunk_row);
  // Returns those of `uncovered_indexes_` that the caller must probe.
  std::vector<uint32_t> update_coverage(uint64_t probe_cost, std::optional<uint64_t> chunk_row);

  SegmentLocator& locator_;
  const SegmentList& segments_;
  uint64_t generation_;
  // Each member is in one of these, as its index in `segments_`.
  std::vector<uint32_t> uncovered_indexes_;
  boost::unordered_flat_map<uint32_t /*segment id*/, uint32_t> covered_indexes_;
};

}  // namespace epochstore::storage
