#include "client/array/object_metadata.h"

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "common/letter_case.h"
#include "epochstore/limits.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

// The reasons for these values are in journal/design/automatic-chunk-shape.md.
constexpr double kMinChunkBytes = 256 << 10;
constexpr double kMaxAutomaticChunkBytes = 4 << 20;
constexpr double kChunksPerGroup = 2;
constexpr uint64_t kMaxLevelCount = 256;
constexpr uint64_t kLevelWeight = 4;
constexpr uint64_t kMaxUsualLevelCount = 150;

// In floating point, because a shape's size can exceed 2^64.
double get_byte_count(const Shape& lengths, uint32_t element_bytes) {
  double byte_count = element_bytes;
  for (const uint64_t length : lengths) byte_count *= static_cast<double>(length);
  return byte_count;
}

// Models decompose the last two dimensions and keep all vertical levels on one rank, so a short
// outer dimension is split last.
size_t find_dimension_to_split(const Shape& shape, const Shape& chunk_shape) {
  size_t best_dimension = 0;
  double best_length = 0;
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    const bool is_level = dimension + 2 < shape.size() && shape[dimension] <= kMaxLevelCount;
    const double length =
        static_cast<double>(chunk_shape[dimension]) / (is_level ? kLevelWeight : 1);
    if (chunk_shape[dimension] > 1 && length > best_length) {
      best_dimension = dimension;
      best_length = length;
    }
  }
  return best_dimension;
}

// Whether the first dimension counts records, such as time steps, which are written and read one at
// a time. Without names, it must precede the levels or be too long to be them, in an array whose
// last two dimensions are the horizontal ones.
bool has_record_axis(const Shape& shape, const std::vector<std::string>& dimension_names) {
  if (shape.size() < 2) return false;
  if (!dimension_names.empty() && !dimension_names[0].empty()) {
    const std::string name = to_lower_case(dimension_names[0]);
    return name.starts_with("time") || name.ends_with("time") || name == "t" || name == "step" ||
           name == "record";
  }
  if (shape.size() < 3) return false;
  const auto lengths = shape.rbegin();
  return lengths[2] < std::min(lengths[0], lengths[1]) &&
         (shape.size() > 3 || shape[0] > kMaxUsualLevelCount);
}

// A chunk that is larger than its array costs nothing, and keeps chunks large if the array grows.
void extend_growing_dimensions(const Shape& shape, uint32_t element_bytes, Shape& chunk_shape) {
  std::vector<size_t> dimensions;
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    if (shape[dimension] == 0) dimensions.push_back(dimension);
  }
  if (dimensions.empty()) dimensions.push_back(0);
  for (size_t step = 0; 2 * get_byte_count(chunk_shape, element_bytes) <= kMinChunkBytes; ++step) {
    chunk_shape[dimensions[step % dimensions.size()]] *= 2;
  }
}

bool is_valid_attribute_size(const Attribute& attribute) {
  if (!attribute.data_type || *attribute.data_type == DataType::kBytes) return true;
  const size_t element_bytes = get_element_bytes(*attribute.data_type);
  if (element_bytes == 0) return false;
  return attribute.is_scalar ? attribute.bytes.size() == element_bytes
                             : attribute.bytes.size() % element_bytes == 0;
}

}  // namespace

Shape choose_chunk_shape(const Shape& shape, uint32_t element_bytes, uint32_t group_count,
                         const std::vector<std::string>& dimension_names) {
  Shape chunk_shape = shape;
  if (shape.empty()) return chunk_shape;
  std::ranges::replace(chunk_shape, uint64_t{0}, uint64_t{1});
  if (has_record_axis(shape, dimension_names)) chunk_shape[0] = 1;
  const double target_bytes =
      std::clamp(get_byte_count(chunk_shape, element_bytes) / (kChunksPerGroup * group_count),
                 kMinChunkBytes, kMaxAutomaticChunkBytes);
  while (get_byte_count(chunk_shape, element_bytes) > target_bytes) {
    uint64_t& length = chunk_shape[find_dimension_to_split(shape, chunk_shape)];
    length = std::bit_floor(length - 1);
  }
  extend_growing_dimensions(shape, element_bytes, chunk_shape);
  return chunk_shape;
}

Result<ArraySpec> complete_array_spec(ArraySpec requested, uint32_t group_count) {
  if (requested.element_bytes == 0) {
    requested.element_bytes = get_element_bytes(requested.data_type);
  }
  if (requested.fill_value.empty() && requested.element_bytes <= kMaxElementBytes) {
    requested.fill_value.assign(requested.element_bytes, '\0');
  }
  if (requested.compression == true) requested.compression.reset();
  const bool has_automatic_chunks = requested.chunk_shape.empty();
  if (has_automatic_chunks) requested.chunk_shape.assign(requested.shape.size(), 1);
  RETURN_IF_ERROR(validate_array_spec(requested));
  if (has_automatic_chunks) {
    requested.chunk_shape = choose_chunk_shape(requested.shape, requested.element_bytes,
                                               group_count, requested.dimension_names);
  }
  return requested;
}

Status check_compatible(std::string_view name, const std::optional<ArraySpec>& requested,
                        const std::optional<ArraySpec>& stored) {
  std::optional<ArraySpec> expected = requested;
  if (expected && expected->element_bytes == 0) {
    expected->element_bytes = get_element_bytes(expected->data_type);
  }
  if (expected && stored) {
    if (expected->chunk_shape.empty()) expected->chunk_shape = stored->chunk_shape;
    if (expected->fill_value.empty()) expected->fill_value = stored->fill_value;
    if (expected->dimension_names.empty()) expected->dimension_names = stored->dimension_names;
    const bool is_compressed = stored->compression.value_or(true);
    if (expected->compression.value_or(is_compressed) == is_compressed) {
      expected->compression = stored->compression;
    }
  }
  if (expected == stored) return {};
  const bool can_resize = requested && stored && requested->shape != stored->shape &&
                          requested->shape.size() == stored->shape.size();
  return make_error(ErrorCode::kConflict,
                    "object {} was requested as {}, but it is {}; to replace it, every rank that "
                    "requires it first calls delete_object(){}",
                    quote_text(name), describe_object_spec(requested), describe_object_spec(stored),
                    can_resize ? ", or open_array() and resize() to keep its elements" : "");
}

Result<std::optional<ArraySpec>> decode_catalog_entry(std::string_view name,
                                                      const std::string& value,
                                                      wire::CatalogValue& decoded) {
  if (decoded.ParseFromString(value) && decoded.has_spec()) {
    Result<std::optional<ArraySpec>> spec = decode_object_spec(decoded.spec());
    if (spec.is_ok()) return spec;
  }
  return make_error(ErrorCode::kCorruption, "the catalog entry of object {} is malformed",
                    quote_text(name));
}

Result<std::optional<ArraySpec>> decode_catalog_entry(std::string_view name,
                                                      const std::string& value,
                                                      EpochNumber* write_epoch) {
  wire::CatalogValue decoded;
  Result<std::optional<ArraySpec>> spec = decode_catalog_entry(name, value, decoded);
  if (write_epoch != nullptr) *write_epoch = decode_write_epoch(decoded);
  return spec;
}

Result<std::string> encode_attribute(const Attribute& attribute) {
  if (attribute.bytes.size() > kMaxAttributeBytes) {
    return make_error(ErrorCode::kLimitExceeded, "attribute value has {} bytes; the limit is {}",
                      attribute.bytes.size(), kMaxAttributeBytes);
  }
  if (!is_valid_attribute_size(attribute)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "attribute value of {} bytes is not a {} of dtype {}", attribute.bytes.size(),
                      attribute.is_scalar ? "scalar" : "vector",
                      get_data_type_name(attribute.data_type.value_or(DataType::kBytes)));
  }
  if (!attribute.data_type && !is_utf8(attribute.bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "attribute text of {} bytes is not UTF-8",
                      attribute.bytes.size());
  }
  wire::AttributeValue encoded;
  if (attribute.data_type) encoded.set_data_type(static_cast<uint32_t>(*attribute.data_type));
  encoded.set_is_scalar(attribute.is_scalar);
  encoded.set_bytes(attribute.bytes);
  return encoded.SerializeAsString();
}

Result<Attribute> decode_attribute(std::string_view name, const std::string& value) {
  wire::AttributeValue encoded;
  if (encoded.ParseFromString(value) &&
      encoded.data_type() <= static_cast<uint32_t>(DataType::kBytes)) {
    Attribute attribute{.is_scalar = encoded.is_scalar(), .bytes = encoded.bytes()};
    if (encoded.data_type() != 0) attribute.data_type = static_cast<DataType>(encoded.data_type());
    if (is_valid_attribute_size(attribute)) return attribute;
  }
  return make_error(ErrorCode::kCorruption, "attribute {} is malformed", quote_text(name));
}

}  // namespace epochstore::client
