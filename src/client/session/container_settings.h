#pragma once

#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore::client {

// Validates `options`. The result changes only the settings that they give.
Result<wire::ContainerSettings> encode_settings(const ContainerOptions& options);

}  // namespace epochstore::client
