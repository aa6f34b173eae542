#pragma once

#include "storage/read/version_cursor.h"

namespace epochstore::storage {

// Highest order key first.
using EntryPointers = std::vector<const Entry*>;

// Appends a range tombstone other than a kPunchBox to `erasures`, which apply to the same versions.
// Returns false instead if the last one erases all that `erasure` does, and removes the last ones
// for which the reverse holds.
bool append_erasure(EntryPointers& erasures, const Entry& erasure);

// The erasing records of one object. Every rank can send the same one, and the copies differ only
// in their effect on their own rank's records, so a version is tested against few of them.
class ObjectRangeTombstones {
 public:
  ObjectRangeTombstones() = default;
  // `versions` are those of the object's empty key.
  explicit ObjectRangeTombstones(KeyVersions versions);
  ObjectRangeTombstones(ObjectRangeTombstones&&) = default;
  ObjectRangeTombstones& operator=(ObjectRangeTombstones&&) = default;

  bool is_empty() const { return versions_.entries.empty(); }
  const KeyVersions& get_versions() const { return versions_; }
  // The kLostKeys records.
  std::span<const Entry> get_losses() const { return losses_; }

  // Both return elements of get_versions() of at most `epoch`, which have the same effect as all
  // of them have. The first has the kPunchBox records. The second has the others, and stands only
  // for their effect on earlier epochs.
  std::span<const Entry* const> get_boxes(EpochNumber epoch) const;
  std::span<const Entry* const> get_erasures(EpochNumber epoch) const;
  // Those with the epoch and rank of `order`.
  std::span<const Entry> get_sender_range_tombstones(const OrderKey& order) const;
  // Returns the lowest epoch above `epoch` that has a range tombstone.
  std::optional<EpochNumber> find_next_epoch(EpochNumber epoch) const;

 private:
  KeyVersions versions_;
  EntryPointers boxes_;
  EntryPointers erasures_;
  std::vector<Entry> losses_;
};

}  // namespace epochstore::storage
