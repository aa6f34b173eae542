#pragma once

#include "server/peer_client.h"

namespace epochstore::server {

// For a lagging replica whose transfer found no space. Its newest versions may be visible at no
// retained epoch, but aggregation frees them only after the transfer. This rewinds the replica to
// the last retained epoch that it holds, if two peers have replaced those versions and the transfer
// then fits.
Task<> release_obsolete_view(ServerContext& context, PeerClient& peers, ReplicaId replica);

}  // namespace epochstore::server
