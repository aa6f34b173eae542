#pragma once

#include "server/read/read_memory.h"
#include "server/replication/peer_reply_scheduler.h"

namespace epochstore::server {

// Answers the other members of coded groups from this server's own disk.
//
// A client's read holds its memory while it waits for a peer's fragments. If the peer's answer
// needed that kind of memory too, two busy servers would wait for each other, so it has a budget of
// its own.
class FragmentService {
 public:
  explicit FragmentService(ServerContext& context)
      : context_(context),
        memory_(context, std::max(context.limits.fragment_bytes, kMinMemoryBytes),
                "server_unsent_fragment_bytes") {}

  Task<Result<Reply>> handle_read(InboundConnection& connection,
                                  const wire::ReadFragmentsRequest& request);

 private:
  // Each record that a peer decodes takes k requests, so their disk reads must overlap.
  static constexpr size_t kMinMemoryBytes = size_t{64} << 10;

  Task<Result<storage::FragmentList>> read_fragments(ReplicaId replica,
                                                     const wire::ReadFragmentsRequest& request);
  bool has_retained_view(ReplicaId replica, EpochNumber epoch) const;
  // Returns one element, like read_fragments().
  Task<Result<storage::FragmentList>> read_plain_data(
      ReplicaId replica, const wire::ReadFragmentsRequest::PlainRead& read);

  ServerContext& context_;
  ReadMemory memory_;
  PeerReplyScheduler replies_{context_};
};

}  // namespace epochstore::server
