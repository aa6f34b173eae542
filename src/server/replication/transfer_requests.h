#pragma once

#include "protocol/schema/message.pb.h"

namespace epochstore::server {

// A ReadTransferRequest with this part_index only postpones the transfer's expiry.
inline constexpr uint64_t kKeepAlivePartIndex = ~uint64_t{0};

inline wire::Message make_part_request(uint64_t transfer_id, uint64_t part_index,
                                       size_t max_bytes = 0) {
  wire::Message message;
  message.mutable_read_transfer()->set_max_bytes(max_bytes);
  message.mutable_read_transfer()->set_transfer_id(transfer_id);
  message.mutable_read_transfer()->set_part_index(part_index);
  return message;
}

inline wire::Message make_transfer_cancellation(uint64_t transfer_id) {
  wire::Message message = make_part_request(transfer_id, 0);
  message.mutable_read_transfer()->set_is_cancelled(true);
  return message;
}

}  // namespace epochstore::server
