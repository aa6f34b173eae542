#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/catalog.pb.h"

namespace epochstore::client {

// A pure function of its arguments, so that ranks agree on a new array without communicating.
Shape choose_chunk_shape(const Shape& shape, uint32_t element_bytes, uint32_t group_count,
                         const std::vector<std::string>& dimension_names = {});

// Fills the optional fields of `requested` for a new array, and validates the result.
Result<ArraySpec> complete_array_spec(ArraySpec requested, uint32_t group_count);

// Fails with kConflict unless every field that `requested` gives equals that of `stored`. An empty
// specification is a key-value object.
Status check_compatible(std::string_view name, const std::optional<ArraySpec>& requested,
                        const std::optional<ArraySpec>& stored);

// Decodes the value of a committed catalog entry.
Result<std::optional<ArraySpec>> decode_catalog_entry(std::string_view name,
                                                      const std::string& value,
                                                      EpochNumber* write_epoch = nullptr);
Result<std::optional<ArraySpec>> decode_catalog_entry(std::string_view name,
                                                      const std::string& value,
                                                      wire::CatalogValue& decoded);

Result<std::string> encode_attribute(const Attribute& attribute);
Result<Attribute> decode_attribute(std::string_view name, const std::string& value);

}  // namespace epochstore::client
