#pragma once

#include <span>
#include <vector>

#include "protocol/data/batch.h"
#include "protocol/schema/replication_service.pb.h"

namespace epochstore::server {

using EncodedBatchKeys = google::protobuf::RepeatedPtrField<wire::BatchKey>;

inline void encode_batch_keys(std::span<const BatchKey> keys, EncodedBatchKeys& output) {
  for (const BatchKey& key : keys) {
    wire::BatchKey& encoded = *output.Add();
    encoded.set_rank(key.rank);
    encoded.set_session(key.session);
    encoded.set_sequence(key.sequence);
  }
}

inline std::vector<BatchKey> decode_batch_keys(const EncodedBatchKeys& encoded) {
  std::vector<BatchKey> keys;
  keys.reserve(static_cast<size_t>(encoded.size()));
  for (const auto& key : encoded) keys.push_back({key.rank(), key.session(), key.sequence()});
  return keys;
}

}  // namespace epochstore::server
