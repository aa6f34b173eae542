#include "protocol/data/record.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "common/coding.h"
#include "epochstore/limits.h"
#include "protocol/coding/descriptor.h"
#include "protocol/compression/payload_codec.h"

namespace epochstore {
namespace {

struct ElementBox {
  uint32_t element_bytes = 0;
  absl::InlinedVector<uint64_t, 4> start;
  absl::InlinedVector<uint64_t, 4> stop;  // Exclusive.
  absl::InlinedVector<uint32_t, 4> chunk_shape;
};

std::optional<ElementBox> decode_truncation(std::string_view encoded) {
  ByteReader reader(encoded);
  ElementBox truncation;
  truncation.element_bytes = reader.read_varint<uint32_t>();
  uint64_t chunk_bytes = truncation.element_bytes;
  while (chunk_bytes != 0 && chunk_bytes <= kMaxChunkBytes &&
         truncation.stop.size() <= kMaxDimensionCount) {
    if (reader.is_at_end()) return truncation;
    truncation.start.push_back(0);
    truncation.stop.push_back(reader.read_varint());
    truncation.chunk_shape.push_back(reader.read_varint<uint32_t>());
    chunk_bytes *= truncation.chunk_shape.back();
  }
  return std::nullopt;
}

std::optional<ElementBox> decode_punched_box(std::string_view encoded) {
  ByteReader reader(encoded);
  std::optional<ElementBox> box = decode_truncation(reader.read_length_prefixed());
  if (!box) return std::nullopt;
  for (uint64_t& index : box->start) index = reader.read_varint();
  return reader.has_failed() || !reader.is_at_end() ? std::nullopt : box;
}

bool has_same_grid(const ElementBox& left, const ElementBox& right) {
  return left.element_bytes == right.element_bytes && left.chunk_shape == right.chunk_shape;
}

std::string intersect_chunk(const ElementBox& box, std::string_view chunk_key) {
  ByteReader key_reader(chunk_key);
  absl::InlinedVector<Stride, 4> strides(box.stop.size());
  uint64_t first_element = 0;
  for (size_t dimension = 0; dimension < strides.size(); ++dimension) {
    const uint64_t coordinate = key_reader.read_varint();
    const uint64_t stop = box.stop[dimension];
    const uint64_t chunk_length = box.chunk_shape[dimension];
    if (stop == 0 || coordinate > (stop - 1) / chunk_length) return {};
    const uint64_t origin = coordinate * chunk_length;
    const uint64_t begin = std::max(box.start[dimension], origin) - origin;
    const uint64_t end = std::min(chunk_length, stop - origin);
    if (begin >= end) return {};
    strides[dimension].count = static_cast<uint32_t>(end - begin);
    first_element = first_element * chunk_length + begin;
  }
  if (key_reader.has_failed() || !key_reader.is_at_end()) return {};

  uint32_t step = box.element_bytes;
  for (size_t dimension = strides.size(); dimension-- > 0;) {
    strides[dimension].step = step;
    step *= box.chunk_shape[dimension];
  }
  const auto offset = static_cast<uint32_t>(first_element * box.element_bytes);
  return encode_box_region({offset, box.element_bytes}, {strides.data(), strides.size()});
}

// Returns the size of the record's data, or nothing if the payload's fields are inconsistent.
std::optional<size_t> validate_payload(const Record& record) {
  if (!record.block_table.empty() &&
      (!can_transform_payload(record) || !is_valid_payload(record.block_table, record.payload))) {
    return std::nullopt;
  }
  if ((record.is_coded() || !record.checksums.empty()) &&
      !verify_block_checksums(record.checksums, record.block_table, record.payload)) {
    return std::nullopt;
  }
  if (!record.is_coded()) {
    return BlockTable(record.block_table, record.payload.size()).get_decoded_bytes();
  }
  const std::optional<Descriptor> descriptor = Descriptor::decode(record.descriptor);
  if (!descriptor || !can_transform_payload(record) ||
      !descriptor->matches_fragment(record.fragment_index, {record.block_table, record.payload},
                                    record.checksums)) {
    return std::nullopt;
  }
  return descriptor->count_decoded_bytes();
}

}  // namespace

bool is_valid_record(const Record& record) {
  if (record.key.size() > kMaxKeyBytes || record.payload.size() > kMaxValueBytes) return false;
  const std::optional<size_t> data_bytes = validate_payload(record);
  if (!data_bytes) return false;
  switch (record.kind) {
    case RecordKind::kWrite:
    case RecordKind::kPunch:
    case RecordKind::kLostRegion: {
      const Result<RegionBounds> bounds = get_region_bounds(record.region);
      return bounds.is_ok() &&
             *data_bytes == (record.kind == RecordKind::kWrite ? bounds->byte_count : 0);
    }
    case RecordKind::kPut:
      return record.region.empty() || record.region == kMaintenanceRegion;
    case RecordKind::kEraseKey:
      return record.region.empty() || record.region.size() == sizeof(EpochNumber);
    case RecordKind::kDeleteKey:
    case RecordKind::kLostValue:
      return record.region.empty() && record.payload.empty();
    case RecordKind::kEraseObject:
      return record.key.empty() && record.region.empty() && record.payload.empty();
    case RecordKind::kTruncate:
      return record.key.empty() && record.payload.empty() && is_valid_truncation(record.region);
    case RecordKind::kPunchBox:
      return record.key.empty() && record.payload.empty() &&
             decode_punched_box(record.region).has_value();
    case RecordKind::kLostKeys:
      return record.key.empty() && record.payload.empty() &&
             record.region.size() <= 2 * (kMaxVarintBytes + kMaxKeyBytes);
  }
  return false;
}

EpochNumber decode_epoch_limit(std::string_view epoch_limit) {
  return epoch_limit.empty() ? ~EpochNumber{0} : ByteReader(epoch_limit).read_fixed<EpochNumber>();
}

std::string encode_chunk_key(std::span<const uint64_t> chunk_coordinates) {
  std::string key;
  for (const uint64_t coordinate : chunk_coordinates) append_varint(key, coordinate);
  return key;
}

std::string encode_key_range(std::string_view first_key, std::optional<std::string_view> last_key) {
  std::string encoded;
  append_length_prefixed(encoded, first_key);
  if (last_key) append_length_prefixed(encoded, *last_key);
  return encoded;
}

bool is_in_key_range(std::string_view key_range, std::string_view key) {
  if (key_range.empty()) return true;
  ByteReader reader(key_range);
  return key >= reader.read_length_prefixed() &&
         (reader.is_at_end() || key <= reader.read_length_prefixed());
}

std::string encode_truncation(const Shape& kept_shape, const Shape& chunk_shape,
                              uint32_t element_bytes) {
  std::string encoded;
  append_varint(encoded, element_bytes);
  for (size_t dimension = 0; dimension < kept_shape.size(); ++dimension) {
    append_varint(encoded, kept_shape[dimension]);
    append_varint(encoded, chunk_shape[dimension]);
  }
  return encoded;
}

bool is_valid_truncation(std::string_view truncation) {
  return decode_truncation(truncation).has_value();
}

std::string get_kept_region(std::string_view truncation, std::string_view chunk_key) {
  const std::optional<ElementBox> kept = decode_truncation(truncation);
  return kept ? intersect_chunk(*kept, chunk_key) : std::string();
}

bool is_truncation_within(std::string_view inner, std::string_view outer) {
  const std::optional<ElementBox> inner_box = decode_truncation(inner);
  const std::optional<ElementBox> outer_box = decode_truncation(outer);
  return inner_box && outer_box && has_same_grid(*inner_box, *outer_box) &&
         std::ranges::equal(inner_box->stop, outer_box->stop, std::less_equal());
}

std::optional<std::string> intersect_truncations(std::string_view left, std::string_view right) {
  std::optional<ElementBox> box = decode_truncation(left);
  const std::optional<ElementBox> other_box = decode_truncation(right);
  if (!box || !other_box || !has_same_grid(*box, *other_box)) return std::nullopt;
  std::ranges::transform(box->stop, other_box->stop, box->stop.begin(), std::ranges::min);
  return encode_truncation(Shape(box->stop.begin(), box->stop.end()),
                           Shape(box->chunk_shape.begin(), box->chunk_shape.end()),
                           box->element_bytes);
}

std::string encode_punched_box(const Shape& start, const Shape& stop, const Shape& chunk_shape,
                               uint32_t element_bytes) {
  std::string encoded;
  append_length_prefixed(encoded, encode_truncation(stop, chunk_shape, element_bytes));
  for (const uint64_t index : start) append_varint(encoded, index);
  return encoded;
}

std::string get_punched_region(std::string_view box, std::string_view chunk_key) {
  const std::optional<ElementBox> punched = decode_punched_box(box);
  return punched ? intersect_chunk(*punched, chunk_key) : std::string();
}

}  // namespace epochstore
