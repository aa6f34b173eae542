#pragma once

#include <cstdint>

#include "config/config.h"
#include "runtime/runtime.h"

namespace epochstore::server_benchmark {

struct SenderOptions {
  uint32_t first_rank = 0;  // Each connection writes as one rank.
  uint32_t connection_count = 0;
  uint64_t connection_bytes = 0;  // Of records, rounded up to whole credit requests.
  size_t record_bytes = 0;        // Each batch has one record.
};

// Waits until server 0 has synchronized with the coordinator.
Task<Status> wait_until_ready(Runtime& runtime, const Config& config);

// Writes distinct batches to server 0, which must be a member of every group, with the frame and
// credit sizes of the client library. Returns the record bytes that the server acknowledged.
Result<uint64_t> run_sender(const Config& config, const SenderOptions& options);

}  // namespace epochstore::server_benchmark
