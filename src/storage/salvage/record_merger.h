#pragma once

#include <deque>

#include "storage/read/version_cursor.h"
#include "storage/salvage/salvage_merger.h"

namespace epochstore::storage {

// The roles of the record streams in one proof, by their indexes.
struct ProofSources {
  size_t reference_index = 0;
  std::optional<size_t> omitted_index;  // Not the reference.
};

// Returns one proof per reference, each with all `source_count` sources.
std::deque<ProofSources> list_full_proofs(size_t source_count);

// Unites record streams (record_export.h) into a full transfer, and proves it complete with the
// digests that the manifest of one source, the reference, has of its replica.
//
// Records above the reference's last view must match its record digest, unless the gaps of
// those epochs do not overlap. Below, the views must match its ViewDigest::visibility. That leaves
// open whether a chunk's bytes are their newest version, which follows from ViewDigest::provenance
// or, whatever the sources have merged, from their gaps.
class RecordMerger {
 public:
  // `epochs` are those of the SalvageRequest.
  RecordMerger(GroupId group, std::vector<EpochNumber> epochs,
               std::vector<SalvageMerger::PartReader> readers, const ProofSources& roles);

  // Adds parts of about `part_bytes` to `target`. Returns whether it provably has the committed
  // views; otherwise it must not be installed. Call it once.
  Task<Result<bool>> import_records(Import& target, size_t part_bytes);
  // After a failed proof with all sources: those without one source, if another source's merges or
  // tombstone horizon can be the cause.
  std::vector<ProofSources> list_partial_proofs() const;

 private:
  struct SourceGap {
    SortKeyRange keys;
    EpochRange epochs;  // Those that can have written the missing data.
    bool may_have_range_tombstones = false;
  };
  struct Source {
    SalvageMerger::PartReader read_part;
    Buffer part;
    std::vector<TransferRecord> records;  // The unread ones of `part`, the next one last.
    EpochNumber source_epoch = 0;         // See ControlTag::kSourceEpoch.
    bool is_damaged = false;              // See ControlTag::kDamaged.
    BufferList repaired_record;           // What the result of repair_record() points into.
    std::optional<OrderKey> output_order;
    disk::Manifest::Replica state;
    EpochNumber last_unmarked_merge_epoch = 0;
    bool has_state = false;
    std::vector<SourceGap> gaps;
    std::vector<const SourceGap*> key_gaps;  // Those that contain the current key.
    // The order keys of the current object's range tombstones that only other sources have.
    std::set<OrderKey> foreign_range_tombstones;

    // Whether it has all live data that `epochs` wrote to the current key.
    bool is_complete(EpochRange epochs) const;
    const Record& get_record() const { return records.back().record; }
  };

  // Afterwards the source has a stored record next, or has ended.
  Task<Status> load_record(Source& source);
  bool apply_control_record(Source& source);
  bool has_usable_digests() const;
  // The epochs after the requested one below `epoch`, through the requested one at or above it.
  EpochRange get_interval(EpochNumber epoch) const;
  // Returns the first source that is complete in `epochs`, or null.
  const Source* find_complete_source(EpochRange epochs) const;
  // Whether one of `epochs` is incomplete in all sources. The second changes the current key.
  bool has_common_gap(EpochRange epochs) const;
  bool has_common_gap_at_any_key(EpochRange epochs);
  // Returns the sources whose next record has the lowest sort key and then the highest order key.
  std::vector<Source*> find_next_holders();
  void begin_key(std::string_view sort_key);
  // Removes the next record of these sources, which is damaged. If they together have all of its
  // pieces, the first one gets the whole record back.
  Task<Status> repair_record(std::span<Source* const> holders);
  // Sets the `output_order` of those whose next record belongs in the output.
  void select_records(std::span<Source* const> holders);
  // Copies or skips the source's next record, with its fragments.
  Task<Status> consume_record(Source& source, Import& target, size_t part_bytes);
  // Returns the order key that the source's next record, which has chunk data, gets in the output.
  std::optional<OrderKey> select_chunk_update(const Source& source);
  Task<Result<bool>> verify_import(Import& target);

  const GroupId group_;
  const std::vector<EpochNumber> epochs_;
  const ProofSources roles_;
  std::vector<Source> sources_;  // The reference is first.
  bool may_succeed_with_fewer_sources_ = false;
  bool has_read_headers_ = false;
  std::set<EpochNumber> view_epochs_;  // Those that the reference lists.
  EpochNumber last_view_epoch_ = 0;    // Of the reference.
  std::string sort_key_;
  uint64_t record_digest_ = 0;
  std::optional<uint64_t> last_record_hash_;
  // Each of the two shows that no visible chunk byte is an overwritten version.
  bool has_proof_by_gaps_ = true;
  bool may_trust_provenance_ = true;
  TransferPartBuilder part_;
};

}  // namespace epochstore::storage
