#include "cli/version_report.h"

#include <fmt/ranges.h>

#include <map>

namespace epochstore::cli {

Json describe_versions(const cluster::ClusterHealth& health) {
  std::map<std::pair<uint32_t, std::string>, size_t> node_counts;
  uint64_t connection_count = 0;
  for (const cluster::NodeHealth& node : health.nodes) {
    if (!node.status.is_ok()) continue;
    ++node_counts[{node.status->protocol_version(), node.status->version()}];
    connection_count += node.status->previous_version_connection_count();
  }
  Json versions{
      {"cluster_version",
       health.cluster_status.is_ok() ? Json(health.cluster_status->cluster_version()) : Json()},
      {"releases", Json::array()},
      {"previous_version_connection_count", connection_count}};
  for (const auto& [release, node_count] : node_counts) {
    versions["releases"].push_back({{"version", release.second},
                                    {"protocol_version", release.first},
                                    {"node_count", node_count}});
  }
  return versions;
}

std::string format_versions(const Json& versions) {
  const Json& releases = versions["releases"];
  if (releases.empty()) return "";
  std::vector<std::string> parts;
  for (const Json& release : releases) {
    parts.push_back(fmt::format("{} on {} nodes",
                                escape_text(release["version"].get<std::string>()),
                                release["node_count"].dump()));
  }
  std::string text = fmt::format("version  {}", fmt::join(parts, ", "));
  const Json& cluster_version = versions["cluster_version"];
  const Json& connection_count = versions["previous_version_connection_count"];
  if (cluster_version.is_null()) return text + '\n';
  if (cluster_version < releases.back()["protocol_version"]) {
    text += "; the upgrade is not finalized";
  } else if (connection_count != 0) {
    text += fmt::format("; {} connections from clients of the previous release",
                        connection_count.dump());
  }
  return text + '\n';
}

}  // namespace epochstore::cli
