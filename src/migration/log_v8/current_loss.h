#pragma once

#include <cstdint>

#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

// Whether a restart must avoid the loss that follows the named `snapshot`. A full checkpoint
// replaces what the job needs of lost data. If no owner has written one, later epochs may have
// replaced the data, and an error is better than discarding them unnoticed.
inline bool is_loss_current(const wire::PinInfo& snapshot, uint64_t last_full_epoch,
                            uint64_t committed_epoch) {
  return snapshot.last_lost_epoch() >= (last_full_epoch != 0 ? last_full_epoch : committed_epoch);
}

}  // namespace epochstore::migration::log_v8
