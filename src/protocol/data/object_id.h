#pragma once

#include <string_view>

#include "common/hash.h"

namespace epochstore {

// The values of these ids are part of the disk format.
using ObjectId = Hash128;

// The catalog is a key-value object from object names to CatalogValue.
inline constexpr ObjectId kCatalogObject{0, 1};

// Has a kLostKeys record for each loss of a key range in its group, and no other records.
inline constexpr ObjectId kGroupLossObject{0, 2};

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

}  // namespace epochstore
