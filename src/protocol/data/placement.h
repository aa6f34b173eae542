#pragma once

#include <cstdint>
#include <string_view>

#include "common/identifiers.h"
#include "protocol/data/record.h"

// Which group holds a record. These functions are part of the disk format.
namespace epochstore {

// The catalog is a key-value object from object names to CatalogValue.
inline constexpr ObjectId kCatalogObject{0, 1};

// Holds an object's chunks or keys. Ids are collision-resistant, also between these two functions.
ObjectId get_object_id(std::string_view name);

// The key-value object that holds an object's attributes, all in the group of its catalog entry.
// The empty name holds the container's attributes.
ObjectId get_attribute_object_id(std::string_view name);

// The ids of releases before 0.3.0. XXH3 XORs its seed into a short input, so one name's data id
// can equal another's attribute id, as for "uvel1" and "vvel2". A container with a
// last_legacy_epoch keeps these data ids, but uses these attribute ids only through that epoch.
inline ObjectId get_legacy_object_id(std::string_view name) { return compute_hash128(name, 1); }
inline ObjectId get_legacy_attribute_object_id(std::string_view name) {
  return compute_hash128(name, 2);
}

// The catalog and the container's attributes, which no epoch can delete as a whole.
inline bool is_permanent_object(const ObjectId& object) {
  static const ObjectId kAttributeObject = get_attribute_object_id({});
  static const ObjectId kLegacyAttributeObject = get_legacy_attribute_object_id({});
  return object == kCatalogObject || object == kAttributeObject || object == kLegacyAttributeObject;
}

inline GroupId get_group(const ObjectId& object, std::string_view key, uint32_t group_count) {
  return GroupId(static_cast<uint32_t>(compute_hash64(key, object.low) % group_count));
}

inline GroupId get_catalog_group(std::string_view name, uint32_t group_count) {
  return get_group(kCatalogObject, name, group_count);
}

// Returns the groups that can hold data of `object`, ascending. An empty `array` stands for a
// key-value object.
std::vector<GroupId> list_data_groups(const ObjectId& object, const std::optional<ArraySpec>& array,
                                      uint32_t group_count);

}  // namespace epochstore
