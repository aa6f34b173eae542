#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "protocol/data/catalog.h"
#include "protocol/data/file_entry.h"

// The records that a server compares when it seals an epoch: those of the catalog, and the entries
// of the file index. The latter have names that start with NUL, which no object has.
namespace epochstore {

inline const ObjectId kFileIndexId = get_object_id(kFileIndexObject);

inline bool is_checked_record(const Record& record) {
  if (record.object == kFileIndexId) return record.kind == RecordKind::kPut;
  return record.object == kCatalogObject && record.kind != RecordKind::kLostValue &&
         record.kind != RecordKind::kLostKeys;
}

// Returns the name and the update of a checked record.
std::pair<std::string, CatalogUpdate> make_checked_update(const Record& record);

bool is_file_update_name(std::string_view name);
// Fails with kConflict if one epoch's `updates` of a file entry have different contents.
Status check_file_updates(std::string_view name, std::span<const CatalogUpdate> updates);

}  // namespace epochstore
