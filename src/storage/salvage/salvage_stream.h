#pragma once

#include <cstdint>
#include <string>

#include "common/coding.h"
#include "epochstore/limits.h"
#include "protocol/data/region_slice.h"
#include "storage/format/transfer_part.h"

// A salvage rebuilds a replica from several copies of which none is both complete and intact.
// Replicas merge and trim records independently, so their stored records are not comparable. A
// salvage stream therefore describes a replica by what all copies have in common: for each key and
// each requested epoch, the visible change since the requested epoch before it.
//
// The stream consists of transfer parts. Its gaps come first, then its changes by ascending sort
// key, requested epoch and window. A record's order key is that of make_salvage_order(). A change
// is compressed if its stored records were.
//
// A copy without gaps sends an intact key of a coded group as its kStored records instead, with
// their own order keys. The merger then ignores that key in the other streams.
//
// A record is tentative if its copy has a gap in a later epoch up to the requested one, where an
// unknown record may hide it. The merger decides that with the records of the other copies.
//
// A record is withheld if its copy has a gap in the record's own epoch. The merger uses it only for
// an unreadable record of another copy that has the same origin.
namespace epochstore::storage {

enum class SalvageTag : uint8_t {
  // Visible data, or a tombstone. Outside gaps, what no record mentions is unchanged.
  kChange = 0,
  // A kLostRegion or kLostValue for a change that this copy cannot read. A value above
  // kSalvageWindowBytes is always sent like an unreadable one.
  kUnreadable = 1,
  // This copy does not know all changes from the record's sort key through the one in its payload.
  // Its region has the first and the last incomplete epoch, as fixed 64-bit numbers.
  kGap = 2,
  // Of an unreadable value: a kLostRegion of its size, and then kWrite records of its intact bytes.
  kValuePart = 3,
  // A kLostValue for kEraseKey records whose effect depends on the records in a gap.
  kUnknownErasure = 4,
  // A kLostValue in place of all records of a key; see SalvageRequest::omits_coded_keys.
  kOmittedKey = 5,
  // A kLostRegion or kLostValue that gives the order key of an unreadable or withheld record. An
  // unreadable one has it only if that identifies its data; see
  // journal/design/salvage-suppliers.md.
  kOrigin = 6,
};

// Is added to the tag of a tentative record.
inline constexpr uint32_t kTentativeFlag = 8;
// Likewise for a withheld one.
inline constexpr uint32_t kWithheldFlag = 16;
inline constexpr uint32_t kSalvageTagMask = kTentativeFlag - 1;

// The payload of a SalvageTag::kOrigin record.
inline std::string encode_origin(const OrderKey& order) {
  std::string origin;
  append_fixed(origin, order.epoch);
  append_fixed(origin, order.rank);
  append_fixed(origin, order.sequence);
  return origin;
}

// `written_epoch` is the stored epoch of a record, and the highest one of a gap. A readable chunk
// update has one only if it is tentative.
inline OrderKey make_salvage_order(EpochNumber requested_epoch, SalvageTag tag,
                                   EpochNumber written_epoch) {
  return {requested_epoch, static_cast<uint32_t>(tag), written_epoch};
}
inline EpochNumber get_written_epoch(const Record& record) { return record.order.sequence; }
inline bool has_tag(const Record& record, SalvageTag tag) {
  return record.order.rank == static_cast<uint32_t>(tag);
}

// A chunk's change is divided at multiples of this offset, which bounds its run lists.
inline constexpr uint32_t kSalvageWindowBytes = uint32_t{1} << 20;

// Returns 0 for a record that does not describe a chunk.
inline uint32_t get_window_index(const Record& record) {
  const auto tag = static_cast<SalvageTag>(record.order.rank & kSalvageTagMask);
  if (!updates_chunk(record.kind) || tag == SalvageTag::kValuePart) return 0;
  RunList runs;
  std::ignore = decode_region_slice(record.region, {0, kMaxChunkBytes}, 1, runs);
  return runs.empty() ? 0 : runs.front().offset / kSalvageWindowBytes;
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
