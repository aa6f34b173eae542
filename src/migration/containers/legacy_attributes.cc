#include "migration/containers/legacy_attributes.h"

#include "client/array/object_metadata.h"
#include "protocol/data/placement.h"

namespace epochstore::migration {
namespace {

// Followed by an attribute name, it holds the value at last_legacy_epoch. Alone, it shows that the
// object was deleted since, which ends those values.
constexpr std::string_view kCopyPrefix("\0", 1);
// Some of the object's attributes were lost before they were copied, perhaps with their names.
constexpr std::string_view kLostAttributesKey("\0\0", 2);
// Neither is a valid AttributeValue.
constexpr std::string_view kDeletedValue("\0", 1);
constexpr std::string_view kLostValue = "\1";

// Returns the attribute if `value` is exactly what encode_attribute() produces for it.
std::optional<Attribute> decode_canonical_attribute(const std::string& value) {
  Result<Attribute> attribute = client::decode_attribute({}, value);
  if (!attribute.is_ok()) return std::nullopt;
  const Result<std::string> encoded = client::encode_attribute(*attribute);
  if (!encoded.is_ok() || *encoded != value) return std::nullopt;
  return *std::move(attribute);
}

// Whether `value` is an encoded attribute with at least four header bytes, which include its own
// length. Shorter encodings, such as that of an empty text, also occur as ordinary values.
bool has_attribute_header(const std::string& value) {
  const std::optional<Attribute> attribute = decode_canonical_attribute(value);
  return attribute && !attribute->bytes.empty() && (attribute->is_scalar || attribute->data_type);
}

}  // namespace

void remove_attributes(const ObjectId& id, GroupId group, const GroupLayout& layout,
                       KeyRange& records) {
  std::erase_if(records.values, [&](const auto& record) {
    const auto& [key, value] = record;
    return get_group(id, key, layout) != group || (value && has_attribute_header(*value));
  });
}

void remove_keys(const ObjectId& id, GroupId group, const GroupLayout& layout, KeyRange& records) {
  std::erase_if(records.values, [&](const auto& record) {
    const auto& [key, value] = record;
    return get_group(id, key, layout) == group && value &&
           (value->empty() || !decode_canonical_attribute(*value));
  });
}

KeyRange resolve_migrated_attributes(KeyRange records) {
  KeyRange attributes{.has_unknown_keys = records.has_unknown_keys};
  const auto deletion = records.values.find(std::string(kCopyPrefix));
  const bool has_deletion = deletion != records.values.end();
  attributes.has_unknown_keys |= has_deletion && !deletion->second;
  // An unknown key may be a change that takes precedence over a copy.
  const bool uses_copies = !has_deletion && !records.has_unknown_keys;
  for (auto& [key, value] : records.values) {  // The copies sort first.
    if (value == kLostValue) value.reset();
    if (key == kLostAttributesKey) {
      attributes.has_unknown_keys |= !has_deletion;
    } else if (key.starts_with(kCopyPrefix)) {
      if (uses_copies) attributes.values[key.substr(kCopyPrefix.size())] = std::move(value);
    } else if (value == kDeletedValue) {
      attributes.values.erase(key);
    } else {
      attributes.values[key] = std::move(value);
    }
  }
  return attributes;
}

}  // namespace epochstore::migration
