// The form of the cluster map that is sent, and that clients keep. With 400 servers, a member takes
// 9 bits in a new cluster, against 7 bytes on the wire and 60 in memory as a message.
#pragma once

#include "protocol/group_layout.h"

namespace epochstore {

// Whether a group of `layout` has the layout's member count and slots, and no member is joining or
// departing.
bool are_members_regular(const GroupLayout& layout,
                         const google::protobuf::RepeatedPtrField<wire::Member>& members);

// These move the groups between `groups` and `packed_groups`, and return a map that already has
// the requested form unchanged.
wire::ClusterMap pack_map(const wire::ClusterMap& map);
wire::ClusterMap unpack_map(wire::ClusterMap map);

// Whether `map` is packed and has groups, and each has members whose servers and slots exist. A
// packed argument of the other functions must be valid.
bool is_valid_packed_map(const wire::ClusterMap& map);
wire::GroupEntry unpack_group(const wire::ClusterMap& map, uint32_t group);

}  // namespace epochstore
