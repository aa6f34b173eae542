// The servers, hosts and racks that a command names.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace epochstore::cli {

struct NodeSelection {
  std::vector<uint32_t> server_ids;
  std::vector<std::string> hosts;
  std::vector<std::string> racks;

  bool is_empty() const { return server_ids.empty() && hosts.empty() && racks.empty(); }
  bool covers_location(std::string_view host, std::string_view rack) const;
};

void add_location_options(CLI::App& parser, NodeSelection& selection);
// Also adds the positional server ids.
void add_selection_options(CLI::App& parser, NodeSelection& selection);

// Fails if one of the selection's hosts or racks has none of `nodes`.
Status check_locations(const NodeSelection& selection,
                       const std::vector<cluster::NodeHealth>& nodes);
// Returns ascending ids, those of removed servers included. Fails if the selection is empty, or if
// one of its parts has neither a server nor one of `coordinators`.
Result<std::vector<uint32_t>> select_servers(const NodeSelection& selection,
                                             const wire::ClusterStatus& status,
                                             std::vector<cluster::NodeHealth> coordinators = {});
// Such as "server 3 is" or "8 servers are".
std::string format_subject(const std::vector<uint32_t>& server_ids);

}  // namespace epochstore::cli
