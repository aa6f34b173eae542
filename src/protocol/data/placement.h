#pragma once

#include <cstdint>
#include <string_view>

#include "common/identifiers.h"
#include "protocol/data/record.h"

// Which group holds a record. These functions are part of the disk format.
namespace epochstore {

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
