#pragma once

#include <map>
#include <memory>

#include "server/replication/peer_reply_scheduler.h"

namespace epochstore::server {

// The source side of transfers and batch streams. The caller has checked for Access::kCluster.
class ReplicationService {
 public:
  explicit ReplicationService(ServerContext& context) : context_(context) {}

  Result<Reply> handle_count_batches(const wire::CountBatchesRequest& request) const;
  Task<Result<Reply>> handle_open_transfer(const InboundConnection& connection,
                                           const wire::OpenTransferRequest& request);
  Task<Result<Reply>> handle_read_transfer(InboundConnection& connection,
                                           const wire::ReadTransferRequest& request);

  Result<Reply> handle_list_losses(const wire::ListLossesRequest& request) const;
  Result<Reply> handle_accept_loss(const wire::AcceptLossRequest& request);

  bool has_transfer(uint64_t connection_id) const {
    return streams_.lower_bound({connection_id, 0}) != streams_.lower_bound({connection_id + 1, 0});
  }
  void remove_connection(uint64_t connection_id);
  // Called every heartbeat_interval.
  void expire_transfers();

 private:
  static constexpr size_t kMaxConcurrentReadCount = 8;
  static constexpr int kMaxPreparedPartCount = 16;

  // Has either `versions` or `batches`, unless it only records that its space was needed.
  struct Stream {
    explicit Stream(Runtime& runtime) : mutex(runtime, 1), last_request_time(runtime.get_time()) {}

    Semaphore mutex;    // Serializes pipelined requests.
    ReplicaId replica;  // With `batches`, only its container is set.
    std::unique_ptr<storage::Export> versions;
    std::unique_ptr<storage::BatchExport> batches;
    bool is_query_complete = false;
    bool is_coded = false;
    int part_size_shift = 4;  // A coded stream's parts have at most `part_bytes` >> this.
    uint64_t next_part_index = 0;
    size_t unanswered_request_count = 0;
    std::optional<Result<Reply>> prepared_part;  // What remains of the one at `next_part_index`.
    Time last_request_time;

    // Removes `prepared_part`, or its first piece.
    Result<Reply> take_response(const wire::ReadTransferRequest& request);
    bool is_evicted() const { return !versions && !batches; }
  };
  using StreamKey = std::pair<uint64_t /*connection id*/, uint64_t /*transfer id*/>;

  Result<std::unique_ptr<storage::Export>> open_export(const wire::OpenTransferRequest& request);
  Result<Stream*> add_stream(StreamKey key);
  Status make_closed_stream_error(StreamKey key) const;
  void evict_streams();
  Task<Result<Reply>> serve_part(InboundConnection& connection, std::shared_ptr<Stream> stream,
                                 const wire::ReadTransferRequest& request);
  Task<> prepare_part(std::shared_ptr<Stream> stream, wire::ReadTransferRequest request);
  Task<Result<Reply>> read_timed_part(Stream& stream, const wire::ReadTransferRequest& request);
  Task<Result<Reply>> read_part(Stream& stream, const wire::ReadTransferRequest& request);

  ServerContext& context_;
  PeerReplyScheduler replies_{context_};
  // A background part can wait long for the fragments of a member that receives writes.
  Semaphore background_reads_{context_.runtime, kMaxConcurrentReadCount};
  Semaphore urgent_reads_{context_.runtime, kMaxConcurrentReadCount};
  std::map<StreamKey, std::shared_ptr<Stream>> streams_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
