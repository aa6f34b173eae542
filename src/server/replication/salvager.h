#pragma once

#include <map>
#include <set>

#include "runtime/semaphore.h"
#include "server/peer_client.h"
#include "storage/salvage/salvage_merger.h"

namespace epochstore::server {

// The target side of salvages: rebuilds a replica that no single peer can supply from the intact
// extents of all members, its own included. What none of them has is listed in
// ServerContext::missing_data, and the replica stays as it is until the operator accepts the loss.
class Salvager {
 public:
  Salvager(ServerContext& context, PeerClient& peers) : context_(context), peers_(peers) {}

  struct Copy {
    std::unique_ptr<storage::Import> import;  // Complete, but not installed.
    EpochNumber through_epoch = 0;
  };
  // One call at a time per replica.
  Task<Result<Copy>> salvage_replica(ReplicaId replica);

 private:
  struct Stream {
    ServerId server;
    uint64_t transfer_id = 0;
    uint64_t loss_count = 0;  // See wire::AcceptedLosses.
    uint64_t next_part_index = 0;
  };
  struct Attempt {
    ReplicaId replica;
    std::unique_ptr<storage::Export> local_stream;
    std::vector<Stream> streams;
    uint64_t loss_count = 0;  // The highest of all streams. Those with a lower one are outdated.
    std::vector<uint32_t> awaited_servers;
    size_t input_bytes = 0;  // Read since the last part was imported.
    std::optional<Semaphore::Permit> large_input_permit;
    std::optional<wire::AcceptLossRequest> acceptance;
    bool omits_coded_keys = false;  // In the peers' streams.
    bool needs_omitted_key = false;
  };

  Task<Result<Copy>> run_attempt(Attempt& attempt);
  Task<> open_streams(Attempt& attempt, const wire::Message& request);
  void cancel_stream(const Stream& stream);
  Task<Result<Buffer>> read_part(Stream& stream);
  // Runs `read`. Only one attempt at a time may hold the copies of a large value.
  Task<Result<Buffer>> admit_part(Attempt& attempt, Task<Result<Buffer>> read);
  storage::SalvageMerger make_merger(Attempt& attempt, std::set<std::string> objects);
  // Fails with kDataLost if the copy would be incomplete, unless the operator has accepted that.
  Task<Result<Copy>> merge_streams(Attempt& attempt);
  Status report_loss(const Attempt& attempt, const storage::SalvageLoss& loss);

  ServerContext& context_;
  PeerClient& peers_;
  Semaphore large_inputs_{context_.runtime, 1};
  // Servers whose last stream ended early, as with a hung disk. They are skipped while suspected.
  std::set<ServerId> failed_sources_;
};

// Opens this server's salvage stream, if its replica still has the views at `request.epochs`. It
// fills in the request's history.
Result<std::unique_ptr<storage::Export>> open_salvage_stream(ServerContext& context,
                                                             ReplicaId replica,
                                                             storage::SalvageRequest request);

}  // namespace epochstore::server
