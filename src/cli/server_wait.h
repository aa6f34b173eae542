#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"

namespace epochstore::cli {

struct WaitOptions {
  bool skip_wait = false;
  std::optional<uint64_t> timeout_seconds;
};

void add_timeout_option(CLI::App& parser, WaitOptions& options, const std::string& description);

using ServerPredicate =
    std::function<Result<bool>(const wire::ClusterStatus& status, uint32_t server_id)>;

// Returns a status in which `is_finished` holds for all `server_ids`. It polls through leader
// changes, since moving data can take hours.
Result<wire::ClusterStatus> wait_for_servers(cluster::AdminClient& admin,
                                             const std::vector<uint32_t>& server_ids,
                                             const WaitOptions& options, const std::string& label,
                                             const ServerPredicate& is_finished);

}  // namespace epochstore::cli
