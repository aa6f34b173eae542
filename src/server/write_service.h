#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "server/inbound_connection.h"
#include "server/write_credit.h"

namespace epochstore::server {

// Accepts clients' batches. The caller has checked that the principal may write.
class WriteService {
 public:
  WriteService(ServerContext& context, WriteCredit& credit) : context_(context), credit_(credit) {}

  Task<Result<Reply>> handle_write(InboundConnection& connection, const wire::WriteRequest& request,
                                   Buffer payload);
  Task<Result<Reply>> handle_credit(InboundConnection& connection,
                                    const wire::WriteCreditRequest& request);

 private:
  // The pending batches of sealed epochs, listed once per request.
  using BatchListCache = std::map<std::pair<ReplicaId, EpochNumber>, std::vector<BatchKey>>;

  Status append_batches(const Principal& principal, Buffer payload, wire::WriteResponse& response);
  Status append_batch(const Principal& principal, const Batch& batch, BatchListCache& cache);
  bool has_batch(const BatchHeader& header, BatchListCache& cache) const;

  ServerContext& context_;
  WriteCredit& credit_;
};

}  // namespace epochstore::server
