#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/record.h"
#include "protocol/schema/catalog.pb.h"

namespace epochstore {

bool is_utf8(std::string_view text);
// Checks that `name` is non-empty UTF-8 without NUL, within kMaxNameBytes. `parameter` names it in
// the error.
Status validate_name(std::string_view parameter, std::string_view name);
// Returns `text` in double quotes, with control characters escaped, for messages and listings.
std::string quote_text(std::string_view text);
// Escapes control characters and invalid UTF-8, but not quotes and backslashes.
std::string escape_message(std::string_view message);

// Returns 0 for kBytes and for values that are not a DataType.
uint32_t get_element_bytes(DataType data_type);
// NumPy's names, such as "float64"; "bytes" for kBytes.
std::string_view get_data_type_name(DataType data_type);

// An empty `array` is a key-value object.
wire::ObjectSpec encode_object_spec(const std::optional<ArraySpec>& array);
// Checks that an array's specification is complete, consistent and within the limits.
Result<std::optional<ArraySpec>> decode_object_spec(const wire::ObjectSpec& encoded);
Status validate_array_spec(const ArraySpec& spec);
std::string describe_object_spec(const std::optional<ArraySpec>& array);

// The write epoch can be negative as int64_t; see Snapshot::get_write_epoch().
void encode_write_epoch(EpochNumber write_epoch, wire::CatalogValue& value);
EpochNumber decode_write_epoch(const wire::CatalogValue& value);

// Returns the `absent_at` of an encoded CatalogValue, or 0 if that is malformed.
EpochNumber decode_absent_epoch(std::string_view value);

struct CatalogUpdate {
  OrderKey order;
  std::string value;  // An encoded CatalogValue.
};

// Checks one epoch's catalog records for `name` against each other, and against the value at the
// previous committed epoch. Fails with kConflict.
Status check_catalog_updates(std::string_view name, const std::optional<std::string>& previous,
                             std::span<const CatalogUpdate> updates);
// Whether any of `updates` deletes the object or declares something other than `previous`.
bool has_catalog_change(const std::optional<std::string>& previous,
                        std::span<const CatalogUpdate> updates);

}  // namespace epochstore
