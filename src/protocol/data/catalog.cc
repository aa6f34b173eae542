#include "protocol/data/catalog.h"

#include <fmt/ranges.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <map>

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/data_types.h"

namespace epochstore {
namespace {

Status validate_element_type(const ArraySpec& spec) {
  if (!is_data_type(static_cast<size_t>(spec.data_type))) {
    return make_error(ErrorCode::kInvalidArgument, "dtype {} is not a DataType",
                      static_cast<int>(spec.data_type));
  }
  const bool is_valid_size = spec.data_type == DataType::kBytes
                                 ? spec.element_bytes != 0 && spec.element_bytes <= kMaxElementBytes
                                 : spec.element_bytes == get_element_bytes(spec.data_type);
  if (!is_valid_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "element_bytes {} is invalid for dtype {} (bytes allows 1 to {})",
                      spec.element_bytes, get_data_type_name(spec.data_type), kMaxElementBytes);
  }
  if (spec.fill_value.size() != spec.element_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "fill_value has {} bytes; an element has {}",
                      spec.fill_value.size(), spec.element_bytes);
  }
  return {};
}

Status validate_chunk_shape(const ArraySpec& spec) {
  if (spec.chunk_shape.size() != spec.shape.size() ||
      std::ranges::count(spec.chunk_shape, 0) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "chunk_shape {} must have a positive length for each dimension of shape {}",
                      spec.chunk_shape, spec.shape);
  }
  uint64_t chunk_bytes = spec.element_bytes;
  for (const uint64_t length : spec.chunk_shape) {
    if (length > kMaxChunkBytes / chunk_bytes) {
      return make_error(ErrorCode::kLimitExceeded, "chunk_shape {} exceeds the limit of {} bytes",
                        spec.chunk_shape, kMaxChunkBytes);
    }
    chunk_bytes *= length;
  }
  return {};
}

using ObjectSpec = std::optional<ArraySpec>;

struct CatalogChange {
  std::optional<ObjectSpec> spec;  // Empty for a deletion.
  ObjectSpec base;
  bool replaces_any_base = false;
  bool expects_no_object = false;
  bool expects_object = false;
  bool has_rotated_cells = false;
};

Result<CatalogChange> decode_catalog_change(std::string_view name, const std::string& encoded) {
  wire::CatalogValue value;
  if (value.ParseFromString(encoded) && (value.has_spec() || value.has_base())) {
    const auto spec = decode_object_spec(value.spec());
    const auto base = decode_object_spec(value.has_base() ? value.base() : value.spec());
    if (spec.is_ok() && base.is_ok()) {
      CatalogChange change{.base = *base,
                           .replaces_any_base = value.replaces_any_base(),
                           .expects_no_object = value.expects_no_object(),
                           .expects_object = value.expects_object(),
                           .has_rotated_cells = value.has_rotated_cells()};
      if (value.has_spec()) change.spec.emplace(*spec);
      return change;
    }
  }
  return make_error(ErrorCode::kConflict, "object {} has a malformed declaration",
                    quote_text(name));
}

}  // namespace

bool is_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(),
                                                             static_cast<int>(text.size()));
}

Status validate_name(std::string_view parameter, std::string_view name) {
  if (name.empty()) return make_error(ErrorCode::kInvalidArgument, "{} is empty", parameter);
  if (name.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kLimitExceeded, "{} has {} bytes; the limit is {}", parameter,
                      name.size(), kMaxNameBytes);
  }
  if (name.find('\0') != std::string_view::npos || !is_utf8(name)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not UTF-8 without NUL", parameter,
                      quote_text(name));
  }
  return {};
}

std::string quote_text(std::string_view text) { return fmt::format("{:?}", text); }

std::string escape_message(std::string_view message) {
  std::string escaped;
  while (true) {
    const size_t end = message.find_first_of("\"\\");
    const std::string quoted = quote_text(message.substr(0, end));
    escaped.append(quoted, 1, quoted.size() - 2);
    if (end == std::string_view::npos) return escaped;
    escaped += message[end];
    message.remove_prefix(end + 1);
  }
}

uint32_t get_element_bytes(DataType data_type) {
  return get_data_type_info(data_type).element_bytes;
}

std::string_view get_data_type_name(DataType data_type) {
  return get_data_type_info(data_type).name;
}

wire::ObjectSpec encode_object_spec(const std::optional<ArraySpec>& array) {
  wire::ObjectSpec encoded;
  if (!array) return encoded;
  encoded.set_is_array(true);
  encoded.set_data_type(static_cast<uint32_t>(array->data_type));
  encoded.set_element_bytes(array->element_bytes);
  encoded.mutable_shape()->Add(array->shape.begin(), array->shape.end());
  encoded.mutable_chunk_shape()->Add(array->chunk_shape.begin(), array->chunk_shape.end());
  encoded.set_fill_value(array->fill_value);
  for (const std::string& name : array->dimension_names) encoded.add_dimension_names(name);
  encoded.set_is_uncompressed(array->compression == false);
  return encoded;
}

Result<std::optional<ArraySpec>> decode_object_spec(const wire::ObjectSpec& encoded) {
  if (!encoded.is_array()) return ObjectSpec();
  ArraySpec spec;
  spec.data_type =
      static_cast<DataType>(is_data_type(encoded.data_type()) ? encoded.data_type() : 0);
  spec.element_bytes = encoded.element_bytes();
  spec.shape.assign(encoded.shape().begin(), encoded.shape().end());
  spec.chunk_shape.assign(encoded.chunk_shape().begin(), encoded.chunk_shape().end());
  spec.fill_value = encoded.fill_value();
  spec.dimension_names.assign(encoded.dimension_names().begin(), encoded.dimension_names().end());
  if (encoded.is_uncompressed()) spec.compression = false;
  RETURN_IF_ERROR(validate_array_spec(spec));
  return ObjectSpec(std::move(spec));
}

Status validate_array_spec(const ArraySpec& spec) {
  RETURN_IF_ERROR(validate_element_type(spec));
  if (spec.shape.size() > kMaxDimensionCount) {
    return make_error(ErrorCode::kLimitExceeded, "shape has {} dimensions; the limit is {}",
                      spec.shape.size(), kMaxDimensionCount);
  }
  if (!spec.shape.empty() && std::ranges::max(spec.shape) > kMaxDimensionLength) {
    return make_error(ErrorCode::kLimitExceeded, "shape {} exceeds the length limit of {}",
                      spec.shape, kMaxDimensionLength);
  }
  if (!spec.dimension_names.empty() && spec.dimension_names.size() != spec.shape.size()) {
    return make_error(ErrorCode::kInvalidArgument, "dimension_names has {} names for shape {}",
                      spec.dimension_names.size(), spec.shape);
  }
  for (const std::string& name : spec.dimension_names) {
    RETURN_IF_ERROR(validate_name("dimension name", name));
  }
  return validate_chunk_shape(spec);
}

std::string describe_object_spec(const std::optional<ArraySpec>& array) {
  if (!array) return "key-value object";
  std::string text = fmt::format("array of dtype {}", get_data_type_name(array->data_type));
  if (array->data_type == DataType::kBytes) text += fmt::format("[{}]", array->element_bytes);
  text += fmt::format(", shape {}", array->shape);
  if (!array->chunk_shape.empty()) text += fmt::format(", chunk_shape {}", array->chunk_shape);
  if (array->fill_value.find_first_not_of('\0') != std::string::npos) {
    const std::span fill_bytes(reinterpret_cast<const uint8_t*>(array->fill_value.data()),
                               array->fill_value.size());
    text += fmt::format(", fill_value bytes {:02x}", fmt::join(fill_bytes, ""));
  }
  if (!array->dimension_names.empty()) {
    text += fmt::format(", dimension_names {}", array->dimension_names);
  }
  if (array->compression) text += *array->compression ? ", compressed" : ", uncompressed";
  return text;
}

void encode_write_epoch(EpochNumber write_epoch, wire::CatalogValue& value) {
  const auto signed_epoch = static_cast<int64_t>(write_epoch);
  value.set_write_epoch(signed_epoch < 0 ? 0 : write_epoch);
  value.set_source_write_epoch(std::min<int64_t>(signed_epoch, 0));
}

EpochNumber decode_write_epoch(const wire::CatalogValue& value) {
  return value.source_write_epoch() < 0 ? static_cast<EpochNumber>(value.source_write_epoch())
                                        : value.write_epoch();
}

EpochNumber decode_absent_epoch(std::string_view value) {
  wire::CatalogValue decoded;
  const bool is_valid = decoded.ParseFromArray(value.data(), static_cast<int>(value.size()));
  return is_valid ? decoded.absent_at() : 0;
}

Status check_catalog_updates(std::string_view name, const std::optional<std::string>& previous,
                             std::span<const CatalogUpdate> updates) {
  std::optional<ObjectSpec> committed;
  if (previous) {
    const Result<CatalogChange> change = decode_catalog_change(name, *previous);
    RETURN_IF_ERROR(change);
    committed = change->spec;
  }

  // Thousands of ranks send the same few values, so each distinct value is decoded once.
  std::map<std::string_view, CatalogChange> changes;
  std::map<uint32_t, const CatalogUpdate*> last_updates;
  for (const CatalogUpdate& update : updates) {
    const CatalogUpdate*& last_update = last_updates[update.order.rank];
    if (last_update == nullptr || last_update->order < update.order) last_update = &update;
    if (changes.contains(update.value)) continue;

    Result<CatalogChange> change = decode_catalog_change(name, update.value);
    RETURN_IF_ERROR(change);
    if (committed && change->expects_no_object) {
      return make_error(ErrorCode::kConflict,
                        "rank {} created object {}, but an earlier epoch has since created it",
                        update.order.rank, quote_text(name));
    }
    if (!committed && change->expects_object) {
      return make_error(ErrorCode::kConflict,
                        "rank {} opened object {}, but an earlier epoch has since deleted it",
                        update.order.rank, quote_text(name));
    }
    if (committed && !change->replaces_any_base && *committed != change->base) {
      return make_error(ErrorCode::kConflict, "rank {} used object {} as {}, but it is {}",
                        update.order.rank, quote_text(name), describe_object_spec(change->base),
                        describe_object_spec(*committed));
    }
    changes.emplace(update.value, *std::move(change));
  }

  const ObjectSpec* first_spec = nullptr;
  uint32_t first_rank = 0;
  for (const auto& [rank, update] : last_updates) {
    const std::optional<ObjectSpec>& spec = changes.at(update->value).spec;
    if (!spec) continue;
    if (first_spec == nullptr) {
      first_spec = &*spec;
      first_rank = rank;
    } else if (*first_spec != *spec) {
      return make_error(ErrorCode::kConflict, "rank {} declared object {} as {}, but rank {} as {}",
                        first_rank, quote_text(name), describe_object_spec(*first_spec), rank,
                        describe_object_spec(*spec));
    }
  }
  return {};
}

bool has_catalog_change(const std::optional<std::string>& previous,
                        std::span<const CatalogUpdate> updates) {
  if (!previous) return true;
  const Result<CatalogChange> committed = decode_catalog_change({}, *previous);
  return !committed.is_ok() || std::ranges::any_of(updates, [&](const CatalogUpdate& update) {
    if (update.value == *previous) return false;
    const Result<CatalogChange> change = decode_catalog_change({}, update.value);
    return !change.is_ok() || change->spec != committed->spec ||
           change->has_rotated_cells != committed->has_rotated_cells;
  });
}

}  // namespace epochstore
