#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "common/task.h"
#include "storage/read/object_range_tombstones.h"
#include "storage/salvage/salvage_stream.h"

namespace epochstore::storage {

// The changes that no source of a salvage could supply. Objects are big-endian ids.
struct SalvageLoss {
  struct Extent {
    EpochNumber epoch = 0;
    std::string first_object;
    std::string last_object;
    bool is_key_range = false;  // No source knows which keys changed.

    auto operator<=>(const Extent&) const = default;
  };
  struct Size {
    uint64_t key_count = 0;
    uint64_t byte_count = 0;  // Of chunks.
  };

  std::map<Extent, Size> extents;
  uint64_t fingerprint = 0;                      // Of the exact keys, bytes and epochs.
  std::set<std::string> object_names;            // All keys of the catalog that a source knows.
  std::map<std::string, EpochNumber> creations;  // By name; see wire::Creation.
};

// Combines salvage streams into the parts of a full transfer. It takes each byte and value from any
// source that has it, and writes a kLostRegion, kLostValue or kLostKeys record where none has.
class SalvageMerger {
 public:
  // Returns a stream's next part; an empty one at its end.
  using PartReader = absl::AnyInvocable<Task<Result<Buffer>>()>;

  // A lost key range gets a kLostKeys record for each of `objects`, and of the objects that a
  // source mentions, that it overlaps.
  SalvageMerger(GroupId group, std::vector<PartReader> readers, std::set<std::string> objects);

  // Precedes the first part. Adds the stream of a copy that has missed the acceptance of a loss. It
  // can have data that later commits did not delete, so it only supplies unreadable records.
  void add_outdated_source(PartReader reader) { outdated_sources_.push_back({std::move(reader)}); }
  // Likewise. `object` does not exist at the requested `epoch`, so its kLostKeys
  // records end there.
  void add_absent_object(EpochNumber epoch, std::string object) {
    absent_objects_.emplace(epoch, std::move(object));
  }
  // Likewise. No epoch up to `absent_at` has written data of `object`, so their loss spares it.
  void add_creation(std::string object, EpochNumber absent_at) {
    creations_[std::move(object)] = absent_at;
  }

  // Returns the next part, of about `max_bytes`; an empty one at the end. One call at a time.
  Task<Result<Buffer>> read_part(size_t max_bytes);
  // Covers the parts returned so far.
  const SalvageLoss& get_loss() const { return loss_; }
  // Whether read_part() has failed because a source omits a key that the first source cannot supply
  // by itself. The salvage must then start again, without SalvageRequest::omits_coded_keys.
  bool needs_omitted_key() const {
    return is_key_omitted_ && (first_source_lacks_data_ || first_source_lacks_keys_);
  }

 private:
  struct GapSet {
    std::vector<SortKeyRange> ranges;  // Ascending and disjoint.
    EpochNumber last_epoch = 0;        // No unknown change was written later.
  };
  using Gaps = std::map<EpochNumber, GapSet>;  // By requested epoch.
  struct IncompleteRange {
    SortKeyRange keys;
    EpochRange epochs;
  };
  struct PartialValue {
    Buffer data;
    RunList missing_runs;
  };
  struct Source {
    PartReader read_part;
    bool is_finished = false;
    BufferList parts;                     // What `records` and `change` point into.
    std::vector<TransferRecord> records;  // The unread ones, the next one last.
    size_t change_part_count = 0;         // The first `parts`, which the changes can point into.
    Gaps gaps;
    std::vector<Record> change;            // Its records of the current window.
    std::vector<Record> tentative_change;  // The tentative ones, without kTentativeFlag.
    std::vector<Record> withheld_change;   // The withheld ones, without either flag.
    std::vector<Record> origins;           // Of its unreadable records.
    std::map<EpochNumber, std::vector<IncompleteRange>> incomplete_ranges;  // By requested epoch.
  };

  Task<Status> load_records(Source& source);
  Task<Status> read_source_gaps(Source& source);
  Task<Status> read_gaps();
  std::vector<SortKeyRange> find_lost_ranges(EpochNumber requested_epoch);
  // Moves to the lowest sort key, epoch and window of any source. Returns false at the end.
  Task<Result<bool>> read_change();
  // Adds the next record of `source` to its change.
  void take_record(Source& source);
  Task<Status> read_outdated_changes(uint32_t window_index);
  static void clear_change(Source& source);
  void add_record(const Record& record, EpochNumber epoch, uint64_t sequence);
  void add_chunk_part(const Record& record, const RunList& record_runs, const RunList& runs,
                      uint64_t sequence);
  void add_lost_keys(const std::string& object);
  void finish_known_name(std::string_view next_sort_key, EpochNumber next_epoch);
  void record_lost_key(const RunList& runs);
  std::vector<const Source*> list_sources_without_gap() const;
  bool is_in_common_gap() const;
  bool needs_tentative_records() const;
  std::vector<Record> list_deciding_records() const;
  void confirm_tentative_value(EpochNumber written_epoch);
  void resolve_tentative_values();
  void merge_range_tombstones();
  const ObjectRangeTombstones& get_range_tombstones();
  void add_value_part(const Record& record);
  std::optional<CompressedPayload> take_value(EpochNumber written_epoch);
  std::optional<Record> find_value_copy(EpochNumber written_epoch);
  void merge_value();
  void record_catalog_update(const Record& update);
  bool has_current_data(const Source& source, EpochNumber written_epoch,
                        EpochNumber last_write_epoch) const;
  void merge_chunk();

  const GroupId group_;
  std::vector<Source> sources_;
  std::vector<Source> outdated_sources_;
  std::set<std::string> objects_;  // Those that add_lost_keys() has yet to see.
  std::set<std::pair<EpochNumber, std::string>> absent_objects_;
  std::map<std::string, EpochNumber> creations_;
  bool has_read_gaps_ = false;
  bool has_read_changes_ = false;
  Gaps common_gaps_;
  std::string sort_key_;
  const Source* stored_key_source_ = nullptr;  // The one whose kStored records `sort_key_` keeps.
  bool is_key_omitted_ = false;           // By some source, and no other has it as kStored records.
  bool first_source_lacks_data_ = false;  // Of `sort_key_`.
  bool first_source_lacks_keys_ = false;  // It has a gap, or has accepted the loss of a key range.
  EpochNumber epoch_ = 0;
  // These two span the windows of `sort_key_` and `epoch_`.
  uint64_t chunk_sequence_ = 0;
  bool has_counted_lost_key_ = false;
  EpochNumber name_epoch_ = 0;            // See finish_known_name().
  KeyVersions range_tombstone_versions_;  // The merged erasing records of the current object.
  std::deque<std::string>
      range_tombstone_regions_;  // What `range_tombstone_versions_` points into.
  std::optional<ObjectRangeTombstones> range_tombstones_;  // The cache of get_range_tombstones().
  std::map<EpochNumber, PartialValue> partial_values_;     // Of the change, by written epoch.
  TransferPartBuilder part_;
  SalvageLoss loss_;
};

}  // namespace epochstore::storage
