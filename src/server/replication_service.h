#pragma once

#include <map>
#include <memory>

#include "server/inbound_connection.h"

namespace epochstore::server {

// The source side of transfers. The caller has checked for Access::kCluster.
class ReplicationService {
 public:
  explicit ReplicationService(ServerContext& context)
      : context_(context), transfer_reads_(context.runtime, kMaxConcurrentReadCount) {}

  Result<Reply> handle_open_transfer(const InboundConnection& connection,
                                     const wire::OpenTransferRequest& request);
  Task<Result<Reply>> handle_read_transfer(const InboundConnection& connection,
                                           const wire::ReadTransferRequest& request);

  Result<Reply> handle_list_losses(const wire::ListLossesRequest& request) const;
  Result<Reply> handle_accept_loss(const wire::AcceptLossRequest& request);

  void remove_connection(uint64_t connection_id);
  // Called every heartbeat_interval.
  void expire_transfers();

 private:
  static constexpr size_t kMaxConcurrentReadCount = 8;

  struct Transfer {
    explicit Transfer(Runtime& runtime) : mutex(runtime, 1) {}

    Semaphore mutex;  // Serializes pipelined requests.
    std::unique_ptr<storage::Export> source;
    uint64_t connection_id = 0;
    uint64_t next_part_index = 0;
    Time last_request_time;
  };

  Result<std::unique_ptr<storage::Export>> open_export(const wire::OpenTransferRequest& request);

  ServerContext& context_;
  Semaphore transfer_reads_;
  std::map<uint64_t, std::shared_ptr<Transfer>> transfers_;
};

}  // namespace epochstore::server
