// The encoding of wire::Deferral. Any choice of members is safe, since a batch needs two
// acknowledgements in any case. A commit needs no repair if all writers skip the same ones.
#pragma once

#include <optional>

#include "common/identifiers.h"
#include "protocol/schema/epoch_service.pb.h"

namespace epochstore {

// `deferral` names no member of `group` yet. `member_index` is below 3.
void set_deferred_member(wire::Deferral& deferral, GroupId group, int member_index);

// Empty if `deferral` names no member of `group`, or if its `members` are changing.
std::optional<ServerId> find_deferred_member(
    const wire::Deferral& deferral, GroupId group,
    const google::protobuf::RepeatedPtrField<wire::Member>& members);

}  // namespace epochstore
