#include "cli/cluster_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/layout_options.h"
#include "cli/version_report.h"
#include "cluster/data_directories.h"

namespace epochstore::cli {
namespace {

using cluster::ClusterHealth;
using cluster::NodeHealth;
using cluster::Role;

constexpr size_t kMaxPrintedProblemCount = 3;  // Of one kind.

std::string_view get_node_state(const NodeHealth& node) {
  if (!node.status.is_ok()) return "down";
  if (node.has_failed_disk()) return "disk_failed";
  if (node.status->is_ready()) return "up";
  return node.id.role == Role::kCoordinator ? "recovering" : "starting";
}

std::optional<double> estimate_rebuild_seconds(const wire::ClusterStatus& status) {
  if (status.rebuild_remaining_bytes() == 0 || status.rebuild_bytes_per_second() <= 0) return {};
  return static_cast<double>(status.rebuild_remaining_bytes()) / status.rebuild_bytes_per_second();
}

void add_server_fields(const wire::ClusterStatus::Server& server, Json& record) {
  record["is_draining"] = server.entry().state() == wire::ServerEntry::DRAINING;
  record["is_slow"] = server.is_slow();
  record["is_witness"] = server.is_witness();
  record["group_count"] = server.group_count();
  record["incomplete_group_count"] = server.incomplete_group_count();
  record["weight_bytes"] = server.weight_bytes();
  record["used_bytes"] = server.used_bytes();
  record["available_bytes"] = server.available_bytes();
  record["remaining_bytes"] = server.remaining_transfer_bytes();
}

Json describe_node(const Config& config, const ClusterHealth& health, const NodeHealth& node) {
  Json record{{"name", get_node_name(node.id)},
              {"role", get_role_name(node.id.role)},
              {"id", node.id.index},
              {"address", node.address},
              {"state", get_node_state(node)},
              {"version", nullptr},
              {"pid", nullptr},
              {"data_directory", nullptr}};
  record["address_host"] = node.host;
  if (!node.rack.empty()) record["failure_domain"] = node.rack;
  if (node.is_in_maintenance()) {
    record["maintenance_seconds"] =
        std::chrono::duration<double>(node.remaining_maintenance).count();
  }
  if (node.status.is_ok()) {
    record["pid"] = node.status->pid();
    record["data_directory"] = node.status->data_directory();
    record["version"] = node.status->version();
    record["host"] = node.status->host();
    record["detail"] = node.status->detail();
  } else {
    // A paused process does not answer, but still holds its lock.
    if (node.id.index < get_node_configs(config, node.id.role).size()) {
      if (const auto pid = cluster::find_node_pid(config, node.id)) record["pid"] = *pid;
      record["data_directory"] = get_node_config(config, node.id).data_directory.native();
    }
    record["detail"] = node.status.status().message();
  }
  if (node.id.role == Role::kCoordinator) {
    record["is_leader"] = node.status.is_ok() && node.status->is_leader();
  } else if (health.cluster_status.is_ok()) {
    add_server_fields(health.cluster_status->servers(static_cast<int>(node.id.index)), record);
  }
  return record;
}

Json describe_problems(const std::vector<wire::Problem>& problems) {
  Json records = Json::array();
  for (const wire::Problem& problem : problems) {
    records.push_back(
        {{"kind", problem.kind()}, {"cause", problem.cause()}, {"remedy", problem.remedy()}});
  }
  return records;
}

void add_problem_fields(const std::vector<wire::Problem>& problems, Json& report) {
  report["problems"] = Json::array();
  for (const wire::Problem& problem : problems) report["problems"].push_back(problem.cause());
  report["problem_details"] = describe_problems(problems);
  report["hint"] = problems.empty() ? Json() : Json(problems.front().remedy());
}

// Prints the first `max_count` problems of each kind, and a remedy after the last problem that
// shares it.
std::string format_problems(const Json& problems, std::string_view label, size_t max_count) {
  std::map<std::string, size_t> kind_counts;
  std::vector<const Json*> printed;
  for (const Json& problem : problems) {
    if (++kind_counts[problem["kind"]] <= max_count) printed.push_back(&problem);
  }
  std::string text;
  for (size_t index = 0; index < printed.size(); ++index) {
    const Json& problem = *printed[index];
    text += fmt::format("{:9}{}\n", label, escape_message(problem["cause"].get<std::string>()));
    if (index + 1 < printed.size() && (*printed[index + 1])["remedy"] == problem["remedy"])
      continue;
    text += fmt::format("remedy   {}\n", escape_message(problem["remedy"].get<std::string>()));
  }
  if (printed.size() < problems.size()) {
    text += fmt::format("{:9}and {} more; --json lists them\n", label,
                        problems.size() - printed.size());
  }
  return text;
}

std::string format_maintenance(const Json& nodes) {
  std::multiset<double> remaining_seconds;
  for (const Json& node : nodes) {
    if (node.contains("maintenance_seconds"))
      remaining_seconds.insert(node["maintenance_seconds"].get<double>());
  }
  if (remaining_seconds.empty()) return {};
  return fmt::format("planned  {} nodes are in maintenance; the first ends in {}\n",
                     remaining_seconds.size(), format_seconds(*remaining_seconds.begin()));
}

Json describe_rebuild(const wire::ClusterStatus& status) {
  const auto seconds = estimate_rebuild_seconds(status);
  return {{"remaining_bytes", status.rebuild_remaining_bytes()},
          {"bytes_per_second", status.rebuild_bytes_per_second()},
          {"remaining_seconds", seconds ? Json(*seconds) : Json()},
          {"summary", format_rebuild_progress(status)}};
}

bool has_different_drives(const Json& nodes) {
  std::set<uint64_t> weights;
  for (const Json& node : nodes) weights.insert(node.value("weight_bytes", uint64_t{0}));
  weights.erase(0);
  return weights.size() > 1;
}

std::string format_transfers(const wire::ClusterStatus& status) {
  const auto receiver_count = std::ranges::count_if(
      status.servers(), [](const auto& server) { return server.remaining_transfer_bytes() != 0; });
  std::string text = status.moving_group_count() != 0
                         ? fmt::format("{} groups moving", status.moving_group_count())
                         : fmt::format("{} servers catching up", receiver_count);
  text += fmt::format(", {} remaining",
                      format_bytes(static_cast<double>(status.rebuild_remaining_bytes())));
  if (const auto seconds = estimate_rebuild_seconds(status)) {
    text += fmt::format(" at {}/s, about {}", format_bytes(status.rebuild_bytes_per_second()),
                        format_seconds(*seconds));
  }
  return text;
}

}  // namespace

std::string format_rebuild_progress(const wire::ClusterStatus& status) {
  std::vector<std::string> parts;
  if (status.moving_group_count() != 0 || status.rebuild_remaining_bytes() != 0) {
    parts.push_back(format_transfers(status));
  }
  std::multiset<uint64_t> waits_ms;
  for (const wire::ClusterStatus::Server& server : status.servers()) {
    if (server.rebuild_wait_ms() != 0) waits_ms.insert(server.rebuild_wait_ms());
  }
  if (!waits_ms.empty()) {
    parts.push_back(fmt::format("starts in {} unless {} servers return",
                                format_seconds(static_cast<double>(*waits_ms.begin()) / 1000),
                                waits_ms.size()));
  }
  return parts.empty() ? "idle" : fmt::format("{}", fmt::join(parts, "; another "));
}

Json describe_cluster(const Config& config, const ClusterHealth& health) {
  const auto leader = health.find_leader();
  Json report{{"healthy", health.is_healthy()},
              {"leader", leader ? Json(get_node_name(*leader)) : Json()}};
  add_problem_fields(health.problems, report);
  report["versions"] = describe_versions(health);
  report["notices"] = describe_problems(health.notices);
  if (const auto& status = health.cluster_status; status.is_ok()) {
    report["map_version"] = status->map_version();
    report["placement"] = status->placement() == wire::BY_DRIVE_SIZE ? "drive-size" : "equal";
    report["group_count"] = status->group_count();
    for (const wire::ClusterStatus::Layout& layout : status->layouts()) {
      report["layouts"].emplace_back(describe_layout(layout.layout()))["container_count"] =
          layout.container_count();
    }
    report["degraded_group_count"] = cluster::count_degraded_groups(*status);
    report["replicating_group_count"] = cluster::count_replicating_groups(*status);
    report["unavailable_group_count"] = status->unavailable_group_count();
    report["moving_group_count"] = status->moving_group_count();
    report["rebuild"] = describe_rebuild(*status);
  }
  Json& nodes = report["nodes"] = Json::array();
  for (const NodeHealth& node : health.nodes) nodes.push_back(describe_node(config, health, node));
  return report;
}

std::string format_cluster_report(const Json& report, const NodeTableOptions& options) {
  std::string text = fmt::format("cluster  {}\n", report["healthy"] ? "healthy" : "not healthy");
  if (report.contains("rebuild")) {
    text += fmt::format("groups   {} ({} degraded, {} unavailable)\nrebuild  {}\n",
                        report["group_count"].dump(), report["degraded_group_count"].dump(),
                        report["unavailable_group_count"].dump(),
                        report["rebuild"]["summary"].get<std::string>());
  }
  if (const Json layouts = report.value("layouts", Json::array()); layouts.size() > 1) {
    for (const Json& layout : layouts) {
      text += fmt::format("layout   code {}, {} groups, {} containers\n",
                          layout["code"].get<std::string>(), layout["group_count"].dump(),
                          layout["container_count"].dump());
    }
  }
  if (const int count = report.value("replicating_group_count", 0); count != 0) {
    text += fmt::format("copying  {} groups are getting their last copy\n", count);
  }
  if (report.value("placement", "") == "equal" && has_different_drives(report["nodes"])) {
    text +=
        "drives   differ in size, but get equal shares; see `epochstore cluster set-placement`\n";
  }
  text += format_versions(report["versions"]);
  text += format_maintenance(report["nodes"]);
  text += format_problems(report["problem_details"], "problem", kMaxPrintedProblemCount);
  text += format_problems(report["notices"], "notice", /*max_count=*/1);
  return text + '\n' + format_node_table(report["nodes"], options);
}

}  // namespace epochstore::cli
