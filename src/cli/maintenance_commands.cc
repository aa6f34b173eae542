#include <thread>

#include "cli/age_rule_text.h"
#include "cli/node_selection.h"
#include "cli/output.h"
#include "cli/server_wait.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;
using cluster::NodeHealth;
using Clock = std::chrono::steady_clock;

constexpr auto kRetryInterval = std::chrono::milliseconds(250);

struct MaintenanceOptions {
  NodeSelection selection;
  std::string duration;
  WaitOptions wait;
};

bool is_coordinator_ready(const NodeHealth& node) {
  return node.status.is_ok() && node.status->is_ready() && !node.is_log_lagging;
}

// A host or rack includes its coordinators.
Result<wire::SetMaintenanceRequest> make_request(AdminClient& admin,
                                                 const NodeSelection& selection) {
  // Unlike get_health(), this waits for an election.
  RETURN_IF_ERROR(admin.get_cluster_status(AdminClient::kCallTimeout));
  cluster::ClusterHealth health = admin.get_health();
  RETURN_IF_ERROR(health.cluster_status);
  std::erase_if(health.nodes,
                [](const NodeHealth& node) { return node.id.role == cluster::Role::kServer; });
  const auto ids = select_servers(selection, *health.cluster_status, health.nodes);
  RETURN_IF_ERROR(ids);
  wire::SetMaintenanceRequest request;
  for (const uint32_t id : *ids) {
    const auto& server = health.cluster_status->servers(static_cast<int>(id));
    if (server.entry().state() != wire::ServerEntry::REMOVED || server.group_count() != 0) {
      request.add_servers(id);
    }
  }
  for (const NodeHealth& node : health.nodes) {
    request.add_is_coordinator_ready(is_coordinator_ready(node));
    if (selection.covers_location(node.host, node.rack)) request.add_coordinators(node.id.index);
  }
  return request;
}

Result<wire::SetMaintenanceRequest> set_maintenance(AdminClient& admin,
                                                    const NodeSelection& selection,
                                                    uint64_t duration_ms) {
  auto request = make_request(admin, selection);
  RETURN_IF_ERROR(request);
  request->set_duration_ms(duration_ms);
  wire::Message message;
  *message.mutable_set_maintenance() = *request;
  RETURN_IF_ERROR(admin.call_leader(std::move(message)));
  return request;
}

void print_nodes(const Session& session, const wire::SetMaintenanceRequest& request,
                 std::string_view state) {
  print_result({{"ids", request.servers()}, {"coordinator_ids", request.coordinators()}},
               session.use_json(),
               fmt::format("{} servers and {} coordinators {}", request.servers_size(),
                           request.coordinators_size(), state));
}

Status run_start(Session& session, const MaintenanceOptions& options) {
  const uint64_t duration_ms = parse_milliseconds(options.duration).value_or(0);
  if (duration_ms == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--duration is {:?}: expected a positive time such as 90s, 30min, 2h or 1d",
                      options.duration);
  }
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto deadline =
      Clock::now() + std::chrono::seconds(options.wait.timeout_seconds.value_or(0));
  auto request = set_maintenance(**admin, options.selection, duration_ms);
  while (Clock::now() < deadline && (request.status().code() == ErrorCode::kConflict ||
                                     request.status().code() == ErrorCode::kTimeout)) {
    std::this_thread::sleep_for(kRetryInterval);
    request = set_maintenance(**admin, options.selection, duration_ms);
  }
  RETURN_IF_ERROR(request);
  print_nodes(session, *request, "may be stopped for " + options.duration);
  return {};
}

Status wait_for_coordinators(AdminClient& admin, const wire::SetMaintenanceRequest& request,
                             const WaitOptions& options, Clock::time_point start_time) {
  for (const uint32_t index : request.coordinators()) {
    while (!is_coordinator_ready(admin.get_health().nodes.at(index))) {
      if (options.timeout_seconds &&
          Clock::now() - start_time > std::chrono::seconds(*options.timeout_seconds)) {
        return make_error(ErrorCode::kTimeout, "coordinator-{} is not ready after {} s", index,
                          *options.timeout_seconds);
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
  return {};
}

Status run_end(Session& session, const MaintenanceOptions& options) {
  const auto start_time = Clock::now();
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto request = set_maintenance(**admin, options.selection, /*duration_ms=*/0);
  RETURN_IF_ERROR(request);
  if (!options.wait.skip_wait) {
    // A server that does not return ends the wait once its groups are rebuilt.
    const auto is_caught_up = [](const wire::ClusterStatus& status, uint32_t id) -> Result<bool> {
      return status.servers(static_cast<int>(id)).incomplete_group_count() == 0;
    };
    RETURN_IF_ERROR(wait_for_servers(**admin,
                                     {request->servers().begin(), request->servers().end()},
                                     options.wait, "catch-up", is_caught_up));
    RETURN_IF_ERROR(wait_for_coordinators(**admin, *request, options.wait, start_time));
  }
  print_nodes(session, *request, "have left maintenance");
  return {};
}

}  // namespace

void add_maintenance_commands(CommandTable& table, CLI::App& parent) {
  const auto start =
      table.add_json_command(parent, "start-maintenance",
                             "Allow nodes to stop without a rebuild, if that is safe", run_start);
  start.parser.add_option("--duration", start.options.duration, "Such as 30min or 2h")->required();
  add_timeout_option(start.parser, start.options.wait, "Wait this long for the stop to be safe");
  const auto end = table.add_json_command(
      parent, "end-maintenance", "End it, and wait until the nodes have caught up", run_end);
  end.parser.add_flag("--no-wait", end.options.wait.skip_wait, "Do not wait");
  add_timeout_option(end.parser, end.options.wait, "Limit on the wait");
  for (const auto& [parser, options] : {start, end}) {
    table.add_directory_option(parser);
    add_selection_options(parser, options.selection);
  }
}

}  // namespace epochstore::cli
