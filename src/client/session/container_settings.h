#pragma once

#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore::client {

// Validates `options`. The result changes only the settings that they give.
Result<wire::ContainerSettings> encode_settings(const ContainerOptions& options);
// Returns the GroupLayout::data_count of a code such as "8+2".
Result<uint32_t> parse_code(std::string_view code);
Result<wire::CreateContainerRequest> encode_creation(std::string name,
                                                     const ContainerOptions& options);

}  // namespace epochstore::client
