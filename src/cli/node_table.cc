#include "cli/node_table.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace epochstore::cli {
namespace {

constexpr size_t kMaxFullListingNodeCount = 40;
constexpr size_t kMaxClusterRowCount = 6;  // Of each table that summarizes the whole cluster.

bool needs_attention(const Json& server) {
  return server["state"] != "up" || server.value("incomplete_group_count", 0) != 0;
}

Json make_row(Json node) {
  if (node.contains("maintenance_seconds") && (node["state"] == "up" || node["state"] == "down")) {
    node["state"] = node["state"] == "up" ? "may_stop" : "maintenance";
  }
  if (node.value("is_draining", false) && node["state"] == "up") node["state"] = "draining";
  if (node.value("is_slow", false) && node["state"] == "up") node["state"] = "slow";
  if (node.value("is_leader", false)) node["state"] = "leader";
  node["groups"] = node["group_count"];
  node["incomplete"] = node["incomplete_group_count"];
  node["rack"] = node["failure_domain"];
  node["host"] = node["address_host"];
  if (node["incomplete"].is_null()) node.erase("incomplete_group_count");
  return node;
}

std::string format_nodes(const Json& rows) {
  return format_table(rows, {"name", "address", "state", "version", "pid", "groups", "incomplete",
                             "used_bytes", "available_bytes", "rack"});
}

// The servers of one rack or host, or of several.
struct Summary {
  std::string name;
  std::vector<const Json*> servers;
  size_t abnormal_count = 0;
};

Json make_summary_row(const std::string& unit, const Summary& summary) {
  std::map<std::string, size_t> state_counts;
  std::set<std::string> hosts;
  for (const Json* server : summary.servers) {
    ++state_counts[(*server)["state"]];
    hosts.insert((*server)["host"]);
  }
  Json row{{unit, summary.name}, {"hosts", hosts.size()}, {"servers", summary.servers.size()}};
  for (const auto& [state, count] : state_counts) {
    row["states"].push_back(fmt::format("{} {}", count, state));
  }
  for (const char* field : {"incomplete", "remaining_bytes", "used_bytes", "available_bytes"}) {
    uint64_t sum = 0;
    for (const Json* server : summary.servers) {
      if (const Json value = server->value(field, Json()); value.is_number())
        sum += value.get<uint64_t>();
    }
    row[field] = sum;
  }
  return row;
}

// The units with the most servers that need attention go first, and the last row sums the rest.
std::string format_summaries(const std::vector<const Json*>& servers, const std::string& unit,
                             size_t max_row_count) {
  std::map<std::string, Summary> summaries_by_name;
  for (const Json* server : servers) {
    Summary& summary = summaries_by_name[(*server)[unit]];
    summary.name = (*server)[unit];
    summary.servers.push_back(server);
    summary.abnormal_count += needs_attention(*server);
  }
  const auto values = std::views::values(summaries_by_name);
  std::vector<Summary> summaries(values.begin(), values.end());
  std::ranges::sort(summaries, [](const Summary& left, const Summary& right) {
    return std::tie(right.abnormal_count, left.name) < std::tie(left.abnormal_count, right.name);
  });
  if (summaries.size() > max_row_count) {
    const size_t kept_count = std::min<size_t>(
        max_row_count - 1, std::ranges::count_if(summaries, &Summary::abnormal_count));
    Summary others{fmt::format("({} {}s)", summaries.size() - kept_count, unit)};
    for (const Summary& summary : std::views::drop(summaries, kept_count)) {
      std::ranges::copy(summary.servers, std::back_inserter(others.servers));
    }
    summaries.resize(kept_count);
    summaries.push_back(std::move(others));
  }
  Json rows = Json::array();
  for (const Summary& summary : summaries) rows.push_back(make_summary_row(unit, summary));
  Columns columns{unit,         "servers",        "states", "incomplete", "remaining_bytes",
                  "used_bytes", "available_bytes"};
  if (unit == "rack") columns.insert(columns.begin() + 1, "hosts");
  return '\n' + format_table(rows, columns);
}

}  // namespace

std::string format_node_table(const Json& nodes, const NodeTableOptions& options) {
  const NodeSelection& selection = options.selection;
  Json rows = Json::array();
  for (const Json& node : nodes) {
    if (selection.is_empty() || selection.covers_location(node["address_host"].get<std::string>(),
                                                          node.value("failure_domain", ""))) {
      rows.push_back(make_row(node));
    }
  }
  if (options.include_all_nodes || rows.size() <= kMaxFullListingNodeCount) {
    return format_nodes(rows);
  }
  std::vector<const Json*> servers;
  Json listed_rows = Json::array();
  Json abnormal_rows = Json::array();
  for (const Json& row : rows) {
    if (row["role"] != "server") {
      listed_rows.push_back(row);
      continue;
    }
    servers.push_back(&row);
    if (needs_attention(row)) abnormal_rows.push_back(row);
  }
  if (abnormal_rows.size() <= kMaxClusterRowCount) {
    listed_rows.insert(listed_rows.end(), abnormal_rows.begin(), abnormal_rows.end());
  }
  return (listed_rows.empty() ? "" : format_nodes(listed_rows)) +
         (selection.is_empty() ? format_summaries(servers, "rack", kMaxClusterRowCount)
                               : format_summaries(servers, "host", kMaxFullListingNodeCount)) +
         "--rack and --host show details, and --all lists every server\n";
}

}  // namespace epochstore::cli
