#include <charconv>
#include <iostream>
#include <thread>

#include "cli/command.h"
#include "cli/output.h"
#include "coordinator/log_restore/log_installer.h"
#include "coordinator/log_restore/log_rebuild.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;

constexpr size_t kSnapshotPartBytes = size_t{4} << 20;
constexpr auto kStartTimeout = std::chrono::seconds(10);  // For servers that were just started.
constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr auto kElectionTimeout = std::chrono::minutes(2);

struct RebuildOptions {
  bool is_dry_run = false;
  bool is_forced = false;
  std::vector<std::string> commits;
};

Result<coordinator::ConfirmedCommits> parse_commits(const std::vector<std::string>& arguments) {
  coordinator::ConfirmedCommits commits;
  for (const std::string& argument : arguments) {
    const size_t separator = argument.rfind(':');
    const char* const end = argument.data() + argument.size();
    EpochNumber epoch = 0;
    if (separator == std::string::npos ||
        std::from_chars(argument.data() + separator + 1, end, epoch).ptr != end || epoch == 0) {
      return make_error(ErrorCode::kInvalidArgument, "--commit is {:?}; expected CONTAINER:EPOCH",
                        argument);
    }
    commits[argument.substr(0, separator)].insert(epoch);
  }
  return commits;
}

// A coordinator that kept an earlier log could form a majority without the rebuilt one.
Status check_coordinators_are_empty(AdminClient& admin) {
  wire::Message request;
  request.mutable_get_node_status();
  const std::vector<NodeConfig>& coordinators = admin.get_config().coordinators;
  for (size_t index = 0; index < coordinators.size(); ++index) {
    const auto response = admin.call_node(coordinators[index].address, request);
    if (!response.is_ok()) {
      return make_error(response.status().code(),
                        "every coordinator must run, but coordinator-{} does not answer: {}", index,
                        response.status().message());
    }
    if (response->node_status().has_no_log()) continue;
    return make_error(ErrorCode::kConflict,
                      "coordinator-{} has a log; if `epochstore cluster status` reports it as "
                      "stale, stop all coordinators, move their data directories away, and start "
                      "them on new ones",
                      index);
  }
  return {};
}

Result<wire::Inventory> fetch_remaining_pages(AdminClient& admin, uint32_t server,
                                              Result<wire::Message> response) {
  RETURN_IF_ERROR(response);
  wire::Inventory inventory = std::move(*response->mutable_inventory());
  if (inventory.server() != server) {
    return make_error(ErrorCode::kConflict, "its address belongs to server-{}", inventory.server());
  }
  while (inventory.next_page_container() != 0) {
    response = admin.call_node(admin.get_config().servers[server].address,
                               coordinator::make_next_page_request(inventory));
    RETURN_IF_ERROR(response);
    RETURN_IF_ERROR(coordinator::append_inventory_page(response->inventory(), inventory));
  }
  return inventory;
}

// Adds a line to `missing_servers` for each server that does not answer within kStartTimeout.
std::vector<wire::Inventory> fetch_inventories(AdminClient& admin, Json& missing_servers) {
  wire::Message request;
  request.mutable_get_inventory();
  std::vector<cluster::NodeId> servers = cluster::list_configured_nodes(admin.get_config());
  std::erase_if(servers, [](cluster::NodeId node) { return node.role != cluster::Role::kServer; });
  std::vector<wire::Inventory> inventories;
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (true) {
    std::vector<cluster::NodeCall> calls;
    calls.reserve(servers.size());
    for (const cluster::NodeId server : servers) {
      calls.push_back({get_node_config(admin.get_config(), server).address, request});
    }
    auto responses = admin.call_nodes(std::move(calls), std::nullopt);
    missing_servers.clear();
    for (size_t index = 0; const cluster::NodeId server : std::exchange(servers, {})) {
      auto inventory = fetch_remaining_pages(admin, server.index, std::move(responses[index++]));
      if (inventory.is_ok()) {
        inventories.push_back(*std::move(inventory));
        continue;
      }
      servers.push_back(server);
      missing_servers.push_back(
          fmt::format("{}: {}", get_node_name(server), inventory.status().message()));
    }
    if (servers.empty() || std::chrono::steady_clock::now() >= deadline) return inventories;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

std::vector<wire::ServerEntry> list_configured_servers(const Config& config) {
  std::vector<wire::ServerEntry> entries;
  for (const NodeConfig& server : config.servers) {
    wire::ServerEntry& entry = entries.emplace_back();
    entry.set_address(server.address);
    entry.set_failure_domain(server.failure_domain);
    if (server.is_removed) entry.set_state(wire::ServerEntry::REMOVED);
  }
  return entries;
}

// The other coordinators get the snapshot from the first one, once they have elected it.
Status install_log(AdminClient& admin, const coordinator::RebuiltLog& log) {
  for (wire::InstallLogRequest& part : coordinator::split_snapshot(
           log.snapshot.SerializeAsString(), log.log_index, kSnapshotPartBytes)) {
    wire::Message request;
    *request.mutable_install_log() = std::move(part);
    RETURN_IF_ERROR(
        admin.call_node(admin.get_config().coordinators[0].address, std::move(request)));
  }
  return admin.get_cluster_status(kElectionTimeout).status();
}

Json describe_containers(const coordinator::RebuiltLog& log) {
  Json containers = Json::array();
  for (const coordinator::stored::Container& container : log.snapshot.containers()) {
    containers.push_back({{"name", container.info().name()},
                          {"highest_committed_epoch", container.info().highest_committed_epoch()},
                          {"next_epoch", container.info().next_epoch()},
                          {"snapshot_count", container.retention().named_snapshots_size()}});
  }
  return containers;
}

std::string format_report(const Json& report) {
  std::string text = format_table(
      report["containers"], {"name", "highest_committed_epoch", "next_epoch", "snapshot_count"});
  for (const Json& line : report["missing_servers"]) {
    text += fmt::format("missing    {}\n", escape_message(line.get<std::string>()));
  }
  for (const Json& line : report["undecided"]) {
    text += fmt::format("undecided  {}\n", escape_message(line.get<std::string>()));
  }
  if (!report["is_installed"]) return text + "nothing was changed";
  return text +
         "the log is rebuilt: issue new credentials, and delete the snapshots named "
         "recovered-EPOCH once no reader needs them";
}

Status run_rebuild(Session& session, const RebuildOptions& options) {
  const auto commits = parse_commits(options.commits);
  RETURN_IF_ERROR(commits);
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const Config& config = (*admin)->get_config();
  if (config.credentials.principal.access != Access::kCluster) {
    return {ErrorCode::kPermissionDenied, "rebuilding the log needs the cluster key"};
  }
  RETURN_IF_ERROR(validate_topology(config));
  if (!options.is_dry_run) RETURN_IF_ERROR(check_coordinators_are_empty(**admin));

  Json missing_servers = Json::array();
  const auto log = coordinator::rebuild_log(fetch_inventories(**admin, missing_servers),
                                            list_configured_servers(config), *commits,
                                            (*admin)->generate_token() | 1);
  RETURN_IF_ERROR(log);
  const bool should_install = !options.is_dry_run && (log->undecided.empty() || options.is_forced);
  if (should_install) RETURN_IF_ERROR(install_log(**admin, *log));
  const Json report{{"is_installed", should_install},
                    {"containers", describe_containers(*log)},
                    {"missing_servers", missing_servers},
                    {"undecided", log->undecided}};
  std::cout << (session.use_json() ? format_json(report, 2) : format_report(report)) << '\n';
  if (should_install || options.is_dry_run) return {};
  return make_error(ErrorCode::kConflict,
                    "{} items are undecided: start any missing server, or accept the listed "
                    "consequences with --force",
                    log->undecided.size());
}

}  // namespace

void add_rebuild_log_command(CommandTable& table) {
  auto [parser, options] =
      table.add_json_command(*table.get_root().get_subcommand("cluster"), "rebuild-log",
                             "Restore the coordinators' lost state from the servers", run_rebuild);
  table.add_directory_option(parser);
  parser.add_flag("--dry-run", options.is_dry_run, "Only show what would be restored");
  parser
      .add_option(
          "--commit", options.commits,
          "CONTAINER:EPOCH, an undecided epoch whose commit returned to its job; repeatable")
      ->allow_extra_args(false);
  parser.add_flag("--force", options.is_forced, "Accept the consequences of undecided items");
}

}  // namespace epochstore::cli
