#pragma once

#include "client/read/read_target.h"

namespace epochstore::client {

// Converts the error of a whole request. There, kNotFound means that the container was deleted,
// which the reader of a snapshot would take for the absence of its key or object.
inline Status convert_request_error(const ReadTarget& target, const Status& error) {
  if (error.code() != ErrorCode::kNotFound || target.is_lower_bound) return error;
  return make_error(ErrorCode::kSnapshotReleased, "epoch {} is not retained: {}", target.epoch,
                    error.message());
}

}  // namespace epochstore::client
