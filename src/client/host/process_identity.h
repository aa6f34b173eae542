#pragma once

#include "protocol/schema/common.pb.h"

namespace epochstore::client {

// Describes the calling process, without `client_id`. A field that /proc does not provide is empty.
wire::ProcessIdentity get_process_identity();

}  // namespace epochstore::client
