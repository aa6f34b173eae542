#pragma once

#include <cstdint>
#include <string_view>

#include "common/identifiers.h"
#include "protocol/data/record.h"
#include "protocol/group_layout.h"

// Which group holds a record. These functions are part of the disk format.
namespace epochstore {

inline GroupId get_group(const ObjectId& object, std::string_view key, const GroupLayout& layout) {
  return GroupId(layout.first_group +
                 static_cast<uint32_t>(compute_hash64(key, object.low) % layout.group_count));
}

inline GroupId get_catalog_group(std::string_view name, const GroupLayout& layout) {
  return get_group(kCatalogObject, name, layout);
}

// Returns the groups that can hold data of `object`, ascending. An empty `array` stands for a
// key-value object.
std::vector<GroupId> list_data_groups(const ObjectId& object, const std::optional<ArraySpec>& array,
                                      const GroupLayout& layout);

}  // namespace epochstore
