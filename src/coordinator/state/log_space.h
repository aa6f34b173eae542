#pragma once

#include "coordinator/state/container.h"

namespace epochstore::coordinator {

// Whether stored::Request::refuses_growth applies to the request.
bool is_growth(const wire::Message& request);

// What the commits of the undecided epochs will add to the write histories.
uint64_t estimate_commit_growth(const std::map<uint64_t, Container>& containers);

// Refuses a request that the leader has marked, because its growth would not fit. The refusal is
// part of applying the request, because an earlier copy of it may have succeeded. `container` is
// the one that the request names, or null. The same applies to the servers' record of the state.
// `has_existing_name`: it creates a container or a named snapshot that exists.
Status check_log_space(const stored::Request& request, const Container* container,
                       bool has_existing_name);

}  // namespace epochstore::coordinator
