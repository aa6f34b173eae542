#pragma once

#include "epochstore/status.h"
#include "protocol/schema/coordinator_service.pb.h"
#include "protocol/schema/epoch_service.pb.h"

// Checks of request fields that need no state.
namespace epochstore::coordinator {

// `data_count` is that of the container's layout.
Status validate_settings(const wire::ContainerSettings& settings, uint32_t data_count);
Status validate_join(const wire::JoinEpochRequest& request);
Status validate_takeover(const wire::TakeOverRequest& request);
Status validate_renewal(const wire::RenewPinRequest& request);
Status validate_acquire(const wire::AcquirePinRequest& request);

// For the lifetime of a credential or a lock.
Status validate_duration(std::string_view name, uint64_t milliseconds);

}  // namespace epochstore::coordinator
