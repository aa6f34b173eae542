#pragma once

#include "epochstore/status.h"
#include "migration/log_v8/wire.pb.h"

// Checks of request fields that need no state.
namespace epochstore::migration::log_v8 {

Status validate_settings(const wire::ContainerSettings& settings);
Status validate_join(const wire::JoinEpochRequest& request);
Status validate_takeover(const wire::TakeOverRequest& request);
Status validate_renewal(const wire::RenewPinRequest& request);
Status validate_acquire(const wire::AcquirePinRequest& request);

}  // namespace epochstore::migration::log_v8
