#pragma once

#include <algorithm>
#include <set>
#include <tuple>

#include "storage/read/version_cursor.h"

namespace epochstore::storage {

// The erasing records of one object. Every rank can send the same one, and the copies differ only
// in their effect on their own rank's records, so a version is tested against few of them.
class ObjectRangeTombstones {
 public:
  ObjectRangeTombstones() = default;
  // `versions` are those of the object's empty key.
  explicit ObjectRangeTombstones(KeyVersions versions) : versions_(std::move(versions)) {
    std::erase_if(versions_.entries, [](const Entry& entry) { return !erases_object(entry.kind); });
    std::set<std::tuple<EpochNumber, RecordKind, std::string_view>> identities;
    std::optional<Sender> last_erasing_sender;
    for (size_t index = 0; const Entry& range_tombstone : versions_.entries) {
      // A later record of its sender can remove a kPunchBox, which then stands for no other copy.
      const bool is_box = range_tombstone.kind == RecordKind::kPunchBox;
      if (!is_box) last_erasing_sender = get_sender(range_tombstone);
      if ((is_box && last_erasing_sender == get_sender(range_tombstone)) ||
          identities
              .insert({range_tombstone.order.epoch, range_tombstone.kind, range_tombstone.region})
              .second) {
        distinct_indexes_.push_back(index);
      }
      if (range_tombstone.kind == RecordKind::kLostKeys) losses_.push_back(range_tombstone);
      ++index;
    }
  }

  bool is_empty() const { return versions_.entries.empty(); }
  const KeyVersions& get_versions() const { return versions_; }
  // Of the copy with the highest order key, for each distinct record of each epoch.
  std::span<const size_t> get_distinct_indexes() const { return distinct_indexes_; }
  std::span<const Entry> get_losses() const { return losses_; }

  // Visits elements of get_versions() that have the same effect on a version at `order` as all of
  // them have. They can include some that do not apply to it, and repeat.
  void visit_candidates(const OrderKey& order, auto visit) const {
    for (const size_t index : distinct_indexes_) {
      if (versions_.entries[index].order.epoch < order.epoch) break;
      visit(versions_.entries[index]);
    }
    std::ranges::for_each(get_sender_range_tombstones(order), visit);
  }

  // Those with the epoch and rank of `order`.
  std::span<const Entry> get_sender_range_tombstones(const OrderKey& order) const {
    return std::ranges::equal_range(versions_.entries, Sender(order.epoch, order.rank),
                                    std::greater(), get_sender);
  }

 private:
  using Sender = std::pair<EpochNumber, uint32_t /*rank*/>;
  static Sender get_sender(const Entry& entry) { return {entry.order.epoch, entry.order.rank}; }

  KeyVersions versions_;
  std::vector<size_t> distinct_indexes_;
  std::vector<Entry> losses_;  // The kLostKeys records.
};

}  // namespace epochstore::storage
