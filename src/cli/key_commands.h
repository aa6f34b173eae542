#pragma once

#include "cli/session.h"

namespace epochstore::cli {

// During a key rotation, fails if a node that is up would refuse a secret from the new key.
Status check_new_key_is_distributed(cluster::AdminClient& admin);

}  // namespace epochstore::cli
