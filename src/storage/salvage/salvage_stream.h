#pragma once

#include <cstdint>
#include <string>

#include "storage/format/transfer_part.h"

// A salvage rebuilds a replica from several copies of which none is both complete and intact.
// Replicas merge and trim records independently, so their stored records are not comparable. A
// salvage stream therefore describes a replica by what all copies have in common: for each key and
// each requested epoch, the visible change since the requested epoch before it.
//
// The stream consists of transfer parts. Its gaps come first, then its changes by ascending sort
// key and requested epoch. A record's order key is that of make_salvage_order().
namespace epochstore::storage {

enum class SalvageTag : uint8_t {
  // Visible data, or a tombstone. Outside gaps, what no record mentions is unchanged.
  kChange = 0,
  // A kLostRegion or kLostValue for a change that this copy cannot read.
  kUnreadable = 1,
  // This copy does not know all changes from the record's sort key through the one in its payload.
  kGap = 2,
  // The kWrite and kLostRegion records that describe the bytes of an unreadable value.
  kValuePart = 3,
};

// `written_epoch` is that of a key update or an erasing record, and the highest one of a gap. Chunk
// updates have none, since compactions merge them.
inline OrderKey make_salvage_order(EpochNumber requested_epoch, SalvageTag tag,
                                   EpochNumber written_epoch) {
  return {requested_epoch, static_cast<uint32_t>(tag), written_epoch};
}
inline EpochNumber get_written_epoch(const Record& record) { return record.order.sequence; }
inline bool has_tag(const Record& record, SalvageTag tag) {
  return record.order.rank == static_cast<uint32_t>(tag);
}

// Inclusive. Both sort keys have at least kObjectPrefixBytes.
struct SortKeyRange {
  std::string first;
  std::string last;

  bool contains(std::string_view sort_key) const { return sort_key >= first && sort_key <= last; }
  auto operator<=>(const SortKeyRange&) const = default;
};

// Returns the data of `subset`, given the `data` of `runs`, which contain `subset`.
inline std::string select_runs(const RunList& runs, std::string_view data, const RunList& subset) {
  std::string selected;
  selected.reserve(count_bytes(subset));
  auto run = runs.begin();
  size_t run_start = 0;
  for (const Run& part : subset) {
    for (; run->get_end() <= part.offset; ++run) run_start += run->length;
    selected += data.substr(run_start + part.offset - run->offset, part.length);
  }
  return selected;
}

}  // namespace epochstore::storage
