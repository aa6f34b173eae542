#pragma once

#include "migration/log_v8/container.h"

namespace epochstore::migration::log_v8 {

// Refuses a request that would enlarge the state while the coordinators' drives are full, so that
// the rest of their reserve remains for reads, and finally for deletions. The refusal is part of
// applying the request, because an earlier copy of it may have succeeded. `container` is the one
// that the request names, or null. The same applies to the servers' record of the state.
// `has_existing_name`: it creates a container or a named snapshot that exists.
Status check_log_space(const stored::Request& request, const Container* container,
                       bool has_existing_name);

}  // namespace epochstore::migration::log_v8
