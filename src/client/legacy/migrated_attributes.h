#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "epochstore/types.h"
#include "protocol/data/catalog.h"
#include "protocol/data/deleted_object_key.h"

// How an upgraded container stores attributes after its last_legacy_epoch.
//
// Every epoch that opens before the first commit after the upgrade copies the attributes to their
// new object ids. A copy can therefore commit with, or after, a change of the same attribute. The
// copies have keys of their own, and each change leaves a record that takes precedence over them.
// An attribute name is never empty and has no NUL, so the keys cannot collide.
namespace epochstore::client {

// Followed by an attribute name: its value at last_legacy_epoch.
inline constexpr std::string_view kMigratedKeyPrefix("\0", 1);
// With that key, the object has been deleted since the upgrade, so its migrated values do not
// count.
static_assert(kDeletedObjectKey == kMigratedKeyPrefix);
// Some of the object's attributes were lost before their migration, perhaps with their names.
inline constexpr std::string_view kLostAttributesKey("\0\0", 2);
// The value of a deleted attribute. It is not a valid AttributeValue.
inline constexpr std::string_view kDeletedAttributeValue("\0", 1);
// The migrated value of an attribute whose loss an operator had accepted. Also no AttributeValue.
inline constexpr std::string_view kLostAttributeValue = "\1";

// `records` are all entries of an attribute object, ascending. Returns the attributes' values.
inline Result<std::map<std::string, std::string>> resolve_migrated_attributes(
    std::vector<KeyValuePair> records) {
  const bool was_deleted = !records.empty() && records.front().key == kDeletedObjectKey;
  std::map<std::string, std::string> values;
  for (auto& [key, value] : records) {
    if (key == kLostAttributesKey && !was_deleted) {
      return Status(ErrorCode::kDataLost,
                    "some attributes are lost; delete and rewrite the object");
    }
    if (key.starts_with(kMigratedKeyPrefix)) {
      if (!was_deleted) values[key.substr(kMigratedKeyPrefix.size())] = std::move(value);
    } else if (value == kDeletedAttributeValue) {
      values.erase(key);
    } else {
      values[key] = std::move(value);
    }
  }
  for (const auto& [name, value] : values) {
    if (value != kLostAttributeValue) continue;
    return make_error(ErrorCode::kDataLost, "the value of attribute {} is lost; set or delete it",
                      quote_text(name));
  }
  return values;
}

}  // namespace epochstore::client
