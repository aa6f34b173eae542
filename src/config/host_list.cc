#include "config/host_list.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <sstream>

#include "common/error.h"
#include "config/byte_order_mark.h"
#include "config/spelling.h"
#include "runtime/network/address.h"

namespace epochstore {
namespace {

// Orders the hosts so that every failure domain appears once before any appears twice.
std::vector<const Host*> interleave_failure_domains(const std::vector<Host>& hosts) {
  std::map<std::string_view, size_t> host_counts;
  std::multimap<size_t, const Host*> hosts_by_round;
  for (const Host& host : hosts) hosts_by_round.emplace(host_counts[host.failure_domain]++, &host);
  std::vector<const Host*> ordered_hosts;
  ordered_hosts.reserve(hosts.size());
  for (const auto& [round, host] : hosts_by_round) ordered_hosts.push_back(host);
  return ordered_hosts;
}

NodeConfig make_node(const Host& host, const HostLayout& layout, uint32_t port, uint32_t drive,
                     const std::string& node_name) {
  constexpr std::string_view kPlaceholder = "{drive}";
  std::string parent = layout.data_directory;
  if (const size_t offset = parent.find(kPlaceholder); offset != std::string::npos) {
    parent.replace(offset, kPlaceholder.size(), std::to_string(drive));
  }
  NodeConfig node{.address = fmt::format("{}:{}", host.name, port),
                  .data_directory = std::filesystem::path(parent) / node_name};
  if (!layout.listen_host.empty()) {
    node.listen_address = fmt::format("{}:{}", layout.listen_host, port);
  }
  return node;
}

Status validate_layout(const HostLayout& layout, size_t host_count) {
  if (host_count * layout.servers_per_host > kMaxServerCount) {
    return make_error(ErrorCode::kLimitExceeded, "server count is {}: the limit is {}",
                      host_count * layout.servers_per_host, kMaxServerCount);
  }
  if (layout.base_port == 0 || uint64_t{layout.base_port} + layout.servers_per_host > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "ports {} to {} are not within 1 to 65535",
                      layout.base_port, uint64_t{layout.base_port} + layout.servers_per_host);
  }
  if (layout.listen_host.empty()) return {};
  return split_address(fmt::format("{}:{}", layout.listen_host, layout.base_port)).status();
}

}  // namespace

Result<std::vector<Host>> parse_host_list(std::string_view text) {
  text = remove_byte_order_mark(text);
  std::istringstream lines{std::string(text)};
  std::vector<Host> hosts;
  std::multimap<std::string, std::string> names_by_first_label;
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream stream(line.substr(0, line.find('#')));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
    // With CR line endings, the next host would be read as a failure domain or part of a comment.
    const bool has_inner_return = line.find_first_not_of("\r \t", line.find('\r')) != line.npos;
    if (fields.empty() && !has_inner_return) continue;
    if (fields.size() > 2 || has_inner_return || !std::ranges::all_of(fields, is_valid_host_name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: expected HOST [FAILURE_DOMAIN] in ASCII letters, digits, '.', "
                        "'-' and '_', with LF or CRLF line endings, but found {:?}",
                        line_number, line.substr(0, 80));
    }
    const std::string name = normalize_host(fields.front());
    // The first label of an IP address is no name.
    const std::string label = name.find_first_not_of("0123456789.") == std::string::npos
                                  ? name
                                  : name.substr(0, name.find('.'));
    for (auto [other, end] = names_by_first_label.equal_range(label); other != end; ++other) {
      if (!is_same_host(other->second, name)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: host {} is listed twice, first as {}", line_number,
                        fields.front(), other->second);
    }
    names_by_first_label.emplace(label, fields.front());
    hosts.push_back({fields.front(), fields.back()});
  }
  if (hosts.empty()) return make_error(ErrorCode::kInvalidArgument, "the host list is empty");
  return hosts;
}

Status assign_nodes_to_hosts(const std::vector<Host>& hosts, const HostLayout& layout,
                             Config& config) {
  RETURN_IF_ERROR(validate_layout(layout, hosts.size()));
  const auto ordered_hosts = interleave_failure_domains(
      layout.coordinator_hosts.empty() ? hosts : layout.coordinator_hosts);
  size_t coordinator_count = layout.coordinator_count;
  if (coordinator_count == 0) {
    coordinator_count = std::min<size_t>(5, ordered_hosts.size() - (ordered_hosts.size() + 1) % 2);
  }
  if (coordinator_count > ordered_hosts.size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} coordinators need as many hosts: found {}",
                      coordinator_count, ordered_hosts.size());
  }
  for (size_t index = 0; index < coordinator_count; ++index) {
    config.coordinators.push_back(make_node(*ordered_hosts[index], layout, layout.base_port, 0,
                                            fmt::format("coordinator-{}", index)));
    if (!layout.coordinator_hosts.empty()) {
      config.coordinators.back().failure_domain = ordered_hosts[index]->failure_domain;
    }
  }
  auto servers = make_host_servers(hosts, layout, /*first_id=*/0);
  RETURN_IF_ERROR(servers);
  config.servers = *std::move(servers);
  return {};
}

Result<std::vector<NodeConfig>> make_host_servers(const std::vector<Host>& hosts,
                                                  const HostLayout& layout, size_t first_id) {
  RETURN_IF_ERROR(validate_layout(layout, hosts.size()));
  std::vector<NodeConfig> servers;
  for (const Host& host : hosts) {
    for (uint32_t drive = 0; drive < layout.servers_per_host; ++drive) {
      servers.push_back(make_node(host, layout, layout.base_port + 1 + drive, drive,
                                  fmt::format("server-{}", first_id + servers.size())));
      servers.back().failure_domain = host.failure_domain;
    }
  }
  return servers;
}

}  // namespace epochstore
