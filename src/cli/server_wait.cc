#include "cli/server_wait.h"

#include <thread>

#include "cli/cluster_report.h"

namespace epochstore::cli {

void add_timeout_option(CLI::App& parser, WaitOptions& options, const std::string& description) {
  add_number(parser, "--timeout-seconds", options.timeout_seconds, description, 1,
             kMaxTimeoutValue);
}

Result<wire::ClusterStatus> wait_for_servers(cluster::AdminClient& admin,
                                             const std::vector<uint32_t>& server_ids,
                                             const WaitOptions& options, const std::string& label,
                                             const ServerPredicate& is_finished) {
  const auto start_time = std::chrono::steady_clock::now();
  ProgressBar progress(label);
  uint32_t peak_group_count = 0;
  std::string detail;
  while (true) {
    auto status = admin.get_cluster_status();
    std::chrono::milliseconds interval(100);
    if (status.is_ok()) {
      std::optional<uint32_t> awaited_id;
      for (const uint32_t id : server_ids) {
        if (std::cmp_greater_equal(id, status->servers_size())) {
          return make_error(ErrorCode::kNotFound, "server {} does not exist", id);
        }
        const auto outcome = is_finished(*status, id);
        RETURN_IF_ERROR(outcome);
        if (!*outcome && !awaited_id) awaited_id = id;
      }
      if (!awaited_id) return status;
      const auto& server = status->servers(static_cast<int>(*awaited_id));
      detail = fmt::format("server {} is {} with {} groups; rebuild: {}", *awaited_id,
                           server.is_up() ? "up" : "down", server.group_count(),
                           format_rebuild_progress(*status));
      const uint32_t group_count =
          std::max(status->moving_group_count(), status->degraded_group_count());
      peak_group_count = std::max(peak_group_count, group_count);
      progress.show_progress(peak_group_count - group_count, peak_group_count,
                             format_rebuild_progress(*status));
      interval += std::chrono::milliseconds(status->servers_size() / 4);  // The leader's cost.
    } else if (status.status().code() == ErrorCode::kTimeout) {
      detail = status.status().message();
    } else {
      return status;
    }
    if (options.timeout_seconds && std::chrono::steady_clock::now() - start_time >
                                       std::chrono::seconds(*options.timeout_seconds)) {
      return make_error(ErrorCode::kTimeout, "{} continues after {} s: {}", label,
                        *options.timeout_seconds, detail);
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace epochstore::cli
