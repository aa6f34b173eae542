#include "cli/command.h"
#include "cli/output.h"

namespace epochstore::cli {
namespace {

struct NoOptions {};

// Returns the protocol version of all coordinators. The log checks those of the servers. A
// coordinator that goes back after this check stops when it applies the finalization.
Result<uint32_t> find_protocol_version(const cluster::ClusterHealth& health) {
  uint32_t version = 0;
  for (const cluster::NodeHealth& node : health.nodes) {
    if (node.status.is_ok()) version = std::max(version, node.status->protocol_version());
  }
  for (const cluster::NodeHealth& node : health.nodes) {
    if (node.id.role != cluster::Role::kCoordinator) continue;
    if (!node.status.is_ok()) {
      return make_error(ErrorCode::kUnavailable, "the release of {} is unknown: {}",
                        get_node_name(node.id), node.status.status().message());
    }
    if (node.status->protocol_version() == version) continue;
    return make_error(ErrorCode::kConflict, "{} runs release {}: start it with the new release",
                      get_node_name(node.id), node.status->version());
  }
  return version;
}

Status run_finalize_upgrade(Session& session, const NoOptions& /*options*/) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const cluster::ClusterHealth health = (*admin)->get_health(cluster::AdminClient::kCallTimeout);
  RETURN_IF_ERROR(health.cluster_status);
  const Result<uint32_t> version = find_protocol_version(health);
  RETURN_IF_ERROR(version);
  wire::Message request;
  request.mutable_finalize_upgrade()->set_protocol_version(*version);
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  const bool is_changed = *version != health.cluster_status->cluster_version();
  print_result({{"cluster_version", *version}, {"is_changed", is_changed}}, session.use_json(),
               fmt::format("the cluster {} uses protocol version {}",
                           is_changed ? "now" : "already", *version));
  return {};
}

}  // namespace

void add_finalize_upgrade_command(CommandTable& table) {
  const auto command = table.add_json_command(
      *table.get_root().get_subcommand("cluster"), "finalize-upgrade",
      "Start the new release's formats, after which no node can go back", run_finalize_upgrade);
  table.add_directory_option(command.parser);
}

}  // namespace epochstore::cli
