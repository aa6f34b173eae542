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

// The catalog and the container's attributes, which no epoch can delete as a whole.
inline bool is_permanent_object(const ObjectId& object) {
  static const ObjectId kAttributeObject = get_attribute_object_id({});
  return object == kCatalogObject || object == kAttributeObject;
}

}  // namespace epochstore
