#pragma once

#include <map>
#include <memory>

#include "server/inbound_connection.h"

namespace epochstore::server {

// The source side of repairs. The caller has checked for Access::kCluster.
class RepairService {
 public:
  explicit RepairService(ServerContext& context)
      : context_(context), reads_(context.runtime, kMaxConcurrentReadCount) {}

  Result<Reply> handle_count_batches(const wire::CountBatchesRequest& request) const;
  Task<Result<Reply>> handle_fetch_batches(const InboundConnection& connection,
                                           const wire::FetchBatchesRequest& request);

  void remove_connection(uint64_t connection_id);
  // Called every heartbeat_interval.
  void expire_repairs();

 private:
  static constexpr size_t kMaxConcurrentReadCount = 8;

  struct Repair {
    explicit Repair(Runtime& runtime) : mutex(runtime, 1) {}

    Semaphore mutex;  // Serializes pipelined requests.
    std::unique_ptr<storage::BatchExport> source;
    uint64_t next_part_index = 0;
    Time last_request_time;
    bool has_ended = false;
  };
  using RepairKey = std::pair<uint64_t /*connection id*/, uint64_t /*repair id*/>;

  Task<Result<Reply>> read_part(Repair& repair, const wire::FetchBatchesRequest& request);

  ServerContext& context_;
  Semaphore reads_;
  std::map<RepairKey, std::shared_ptr<Repair>> repairs_;
};

}  // namespace epochstore::server
