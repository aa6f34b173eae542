#pragma once

#include <string>

#include "consensus/replicated_log.h"
#include "protocol/schema/inventory.pb.h"

namespace epochstore::coordinator {

// Assembles the parts of a rebuilt snapshot, and starts an empty log with it.
class LogInstaller {
 public:
  // `protocol_version` is that of the command which has rebuilt the snapshot.
  Status add_part(const wire::InstallLogRequest& part, uint32_t protocol_version,
                  consensus::ReplicatedLog& log);

 private:
  std::string snapshot_;
};

// Returns the requests that install `snapshot`, in order.
std::vector<wire::InstallLogRequest> split_snapshot(std::string_view snapshot, uint64_t log_index,
                                                    size_t part_bytes);

}  // namespace epochstore::coordinator
