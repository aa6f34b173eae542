#pragma once

#include <string_view>

#include "common/identifiers.h"
#include "migration/containers/key_range.h"
#include "protocol/data/object_id.h"
#include "protocol/group_layout.h"

// How containers from before release 0.3.0 store attributes.
namespace epochstore::migration {

// Up to last_legacy_epoch, an id can hold both the keys of one object and the attributes of
// another. These two separate the `records` of such an id in the attributes' `group`. A record that
// can be either stays in both results, since its bytes are the same and a guess could lose it.
void remove_attributes(const ObjectId& id, GroupId group, const GroupLayout& layout,
                       KeyRange& records);
void remove_keys(const ObjectId& id, GroupId group, const GroupLayout& layout, KeyRange& records);

// Returns the attributes of a later epoch, from all `records` under the current attribute id.
// Releases 0.3.0 to 0.8.0 copied the old attributes there under keys of their own, over which
// every later change takes precedence.
KeyRange resolve_migrated_attributes(KeyRange records);

}  // namespace epochstore::migration
