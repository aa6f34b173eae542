#pragma once

#include <string_view>
#include <vector>

#include "protocol/data/object_id.h"
#include "protocol/schema/coordinator_service.pb.h"

// The object ids of any container, also of one from before release 0.3.0. That one has XXH3 data
// ids in all its epochs, and XXH3 attribute ids up to its last_legacy_epoch. XXH3 XORs its seed
// into a short input, so one name's data id can equal another's attribute id, as for "uvel1" and
// "vvel2". Long names can also be constructed to share a data id.
namespace epochstore::migration {

inline bool has_legacy_ids(const wire::ContainerInfo& container) {
  return container.last_legacy_epoch() != 0;
}

inline ObjectId get_data_id(const wire::ContainerInfo& container, std::string_view name) {
  return has_legacy_ids(container) ? compute_hash128(name, 1) : get_object_id(name);
}

inline ObjectId get_legacy_attribute_id(std::string_view name) { return compute_hash128(name, 2); }

inline std::vector<ObjectId> list_attribute_ids(const wire::ContainerInfo& container,
                                                std::string_view name) {
  if (!has_legacy_ids(container)) return {get_attribute_object_id(name)};
  return {get_attribute_object_id(name), get_legacy_attribute_id(name)};
}

}  // namespace epochstore::migration
