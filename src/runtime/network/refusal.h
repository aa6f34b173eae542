#pragma once

#include "epochstore/status.h"

namespace epochstore {

// Whether a connection closed because its ends differ in key, cluster id or protocol version.
inline bool is_handshake_refusal(const Status& close_reason) {
  return close_reason.code() == ErrorCode::kPermissionDenied ||
         close_reason.code() == ErrorCode::kVersionMismatch;
}

}  // namespace epochstore
