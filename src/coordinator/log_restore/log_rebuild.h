// Derives the coordinators' state from the servers' inventories; see
// docs/internals/coordinator-log.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/message.pb.h"

namespace epochstore::coordinator {

struct RebuiltLog {
  stored::Snapshot snapshot;
  // Above every index and term of the cluster's earlier logs, so that Raft treats a coordinator
  // with one of those like any other that has an old disk.
  uint64_t log_index = 0;
  // What the inventories leave undecided, each with the consequence of installing `snapshot`.
  std::vector<std::string> undecided;
};

// By container name, the epochs whose commit an operator knows to have returned.
using ConfirmedCommits = std::map<std::string, std::set<EpochNumber>>;

// Requests the page that follows `inventory`, whose next_page_container is not 0.
wire::Message make_next_page_request(const wire::Inventory& inventory);
Status append_inventory_page(const wire::Inventory& page, wire::Inventory& inventory);

// `inventories` are whole, and of distinct servers. `configured_servers` is indexed by server id,
// and describes those without an inventory. `leadership` is random and not 0.
Result<RebuiltLog> rebuild_log(const std::vector<wire::Inventory>& inventories,
                               const std::vector<wire::ServerEntry>& configured_servers,
                               const ConfirmedCommits& commits, uint64_t leadership);

}  // namespace epochstore::coordinator
