#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "epochstore/types.h"
#include "protocol/data/object_id.h"
#include "protocol/data/region.h"

namespace epochstore {

// Where updates overlap, the highest key wins. `sequence` counts a rank's records in one epoch.
struct OrderKey {
  EpochNumber epoch = 0;
  uint32_t rank = 0;
  uint64_t sequence = 0;

  auto operator<=>(const OrderKey&) const = default;
};

// The values are part of the disk format.
enum class RecordKind : uint8_t {
  kWrite = 1,      // Chunk `key`; the payload is the data of `region`.
  kPunch = 2,      // Chunk `key`; `region` reads as the fill value.
  kPut = 3,        // The payload is the value of `key`.
  kDeleteKey = 4,  // `key` is absent.
  // The erasing kinds do not compete by order key. They are filters that apply first, to the
  // records selected by is_erased_by().
  kEraseKey = 5,     // Removes records of `key`; see CatalogValue and decode_epoch_limit().
  kEraseObject = 6,  // Removes records of every key of the object. `key` is empty.
  kTruncate = 7,     // Removes what lies outside a shape. `key` is empty; see encode_truncation().
  // These replace data of which no copy is left. They hide older records like kPunch, kDeleteKey
  // and kEraseObject, but a read fails with kDataLost until a later record covers what it reads.
  kLostRegion = 8,
  kLostValue = 9,
  kLostKeys = 10,  // `key` is empty. `region` is empty for all keys, or see encode_key_range().
  // A kPunch for every chunk of a box. It is a filter like kTruncate, but applies to all records
  // with a lower order key. `key` is empty; see encode_punched_box().
  kPunchBox = 11,
};

// A view into an encoded batch or into the caller's memory.
struct Record {
  RecordKind kind = RecordKind::kWrite;
  ObjectId object;
  std::string_view key;
  OrderKey order;
  std::string_view region;  // An encoded region; for kTruncate, an encoded truncation.
  std::string_view payload;
  std::string_view block_table;  // Not empty if the payload of a kWrite or kPut is compressed.
  // The result of compute_block_checksums(), or empty if the source of the record has none.
  std::string_view checksums;
  // An encoded Descriptor if the record is coded. `block_table`, `payload` and `checksums` are then
  // those of fragment `fragment_index`, while `region` is still that of the whole record.
  std::string_view descriptor;
  uint8_t fragment_index = 0;

  bool is_coded() const { return !descriptor.empty(); }
};

// The region of a kPut that adds no user data: it stands for a deletion, or moves a stored value.
// A full server admits it like a kDeleteKey, and nothing else interprets the region.
inline constexpr std::string_view kMaintenanceRegion = "m";

inline Record make_maintenance_put(const ObjectId& object, std::string_view key,
                                   std::string_view value) {
  return {.kind = RecordKind::kPut,
          .object = object,
          .key = key,
          .region = kMaintenanceRegion,
          .payload = value};
}

// Combined with a RecordKind in the encodings of a record: a block table follows the region.
inline constexpr uint8_t kCompressedFlag = 0x40;

// Whether the payload may be compressed or coded. Servers interpret the catalog's values as they
// arrive, and admit a maintenance put by its region.
inline bool can_transform_payload(const Record& record) {
  return record.object != kCatalogObject &&
         (record.kind == RecordKind::kWrite ||
          (record.kind == RecordKind::kPut && record.region.empty()));
}

// Whether the fields fit the kind and the limits, and the payload matches any `checksums`. A coded
// record must have them, and its fragment must match the descriptor. The descriptor's sizes are
// compared with the region only in their sum, so a reader must check its offsets into a fragment.
bool is_valid_record(const Record& record);

// An erasing record applies to earlier epochs and to its own rank's earlier records. Other ranks'
// records of its epoch count as later, so that ranks need no barrier to re-create an object.
inline bool is_erased_by(const OrderKey& record, const OrderKey& range_tombstone) {
  return record.epoch < range_tombstone.epoch ||
         (record.epoch == range_tombstone.epoch && record.rank == range_tombstone.rank &&
          record.sequence < range_tombstone.sequence);
}

// Releases 0.3.0 to 0.8.0 gave some kEraseKey records a region: an epoch in 8 bytes, above which
// they erase nothing. An empty `epoch_limit` includes every epoch.
EpochNumber decode_epoch_limit(std::string_view epoch_limit);
inline bool is_within_epoch_limit(std::string_view epoch_limit, EpochNumber epoch) {
  return epoch <= decode_epoch_limit(epoch_limit);
}

std::string encode_chunk_key(std::span<const uint64_t> chunk_coordinates);

// Both bounds are inclusive. Without `last_key`, the range has no upper bound.
std::string encode_key_range(std::string_view first_key, std::optional<std::string_view> last_key);
// An empty `key_range` contains every key.
bool is_in_key_range(std::string_view key_range, std::string_view key);

std::string encode_truncation(const Shape& kept_shape, const Shape& chunk_shape,
                              uint32_t element_bytes);
bool is_valid_truncation(std::string_view truncation);
// Returns the encoded box of the chunk that a valid `truncation` keeps, or an empty string for no
// bytes. A key that does not belong to its chunk grid keeps nothing.
std::string get_kept_region(std::string_view truncation, std::string_view chunk_key);
// Whether both have one chunk grid, and `outer` keeps every element that `inner` keeps.
bool is_truncation_within(std::string_view inner, std::string_view outer);
// Returns the truncation that keeps what both keep, or nothing unless they have one chunk grid.
std::optional<std::string> intersect_truncations(std::string_view left, std::string_view right);

// The elements from `start` up to, but excluding, `stop`.
std::string encode_punched_box(const Shape& start, const Shape& stop, const Shape& chunk_shape,
                               uint32_t element_bytes);
// Like get_kept_region(), for the bytes that a valid `box` covers.
std::string get_punched_region(std::string_view box, std::string_view chunk_key);

}  // namespace epochstore
