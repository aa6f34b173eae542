#include "cluster/problems.h"

#include <fmt/ranges.h>

#include <set>

#include "cluster/outages.h"
#include "common/letter_case.h"
#include "protocol/group_layout.h"
#include "protocol/problem.h"
#include "protocol/quorum.h"
#include "runtime/network/refusal.h"

namespace epochstore::cluster {
namespace {

using Problems = std::vector<wire::Problem>;

bool has_no_majority_with_logs(const ClusterHealth& health) {
  size_t coordinator_count = 0;
  size_t log_count = 0;
  for (const NodeHealth& node : health.nodes) {
    if (node.id.role != Role::kCoordinator) continue;
    ++coordinator_count;
    log_count += node.status.is_ok() && !node.status->has_no_log();
  }
  return log_count <= coordinator_count / 2;
}

std::string describe_down_node_remedy(const ClusterHealth& health, const NodeHealth& node) {
  const std::string name = get_node_name(node.id);
  if (is_handshake_refusal(node.status.status())) {
    return fmt::format("restart {} with the key file, config and version of the other nodes", name);
  }
  // The silent coordinators may then still serve behind a partition.
  const bool needs_hosts_off = has_no_majority_with_logs(health);
  return fmt::format(
      "start {0}, or if its host or disk is lost, {1}run `epochstore coordinator replace {0} "
      "--address HOST:PORT{2}`",
      name, needs_hosts_off ? "switch off the hosts of all silent coordinators and " : "",
      needs_hosts_off ? " --lost-hosts-are-off" : "");
}

std::string describe_missing_leader(const ClusterHealth& health) {
  size_t coordinator_count = 0;
  size_t running_count = 0;
  size_t ready_count = 0;
  for (const NodeHealth& node : health.nodes) {
    if (node.id.role != Role::kCoordinator) continue;
    ++coordinator_count;
    running_count += node.status.is_ok();
    ready_count += node.status.is_ok() && node.status->is_ready();
  }
  std::string cause =
      fmt::format("{}: {} of {} coordinators answer", health.cluster_status.status().message(),
                  running_count, coordinator_count);
  const size_t majority = coordinator_count / 2 + 1;
  if (running_count < majority) cause += fmt::format("; an election needs {}", majority);
  const size_t recovery_count = get_recovery_quorum(coordinator_count) + 1;
  if (ready_count < majority && running_count < recovery_count) {
    cause += fmt::format(
        "; a restarted coordinator recovers once {} are running, or {} with intact logs that the "
        "witness servers approve",
        recovery_count, majority);
  }
  return cause;
}

std::string describe_leader_remedy(const ClusterHealth& health) {
  std::vector<std::string> remedies;
  for (const NodeHealth& node : health.nodes) {
    if (node.status.is_ok() && node.status->has_no_log() && !node.status->problems().empty()) {
      return node.status->problems(0).remedy();
    }
    if (node.id.role == Role::kCoordinator && !node.status.is_ok()) {
      remedies.push_back(describe_down_node_remedy(health, node));
    }
  }
  if (remedies.empty()) return "if it persists, check the links to and between the coordinators";
  return fmt::format("{}", fmt::join(remedies, "; "));
}

void add_node_problems(const ClusterHealth& health, const NodeHealth& node, Problems& problems) {
  const std::string name = get_node_name(node.id);
  const bool is_server = node.id.role == Role::kServer;
  if (!node.status.is_ok()) {
    problems.push_back(make_problem(
        "node_down", fmt::format("{} is down: {}", name, node.status.status().message()),
        describe_down_node_remedy(health, node)));
    return;
  }
  bool is_explained = false;
  for (const wire::Problem& problem : node.status->problems()) {
    problems.emplace_back(problem).set_cause(fmt::format("{}: {}", name, problem.cause()));
    is_explained |= !problem.allows_restart();
  }
  if (is_explained) return;
  if (!node.status->is_ready()) {
    problems.push_back(make_problem("node_not_ready",
                                    fmt::format("{} is not ready: {}", name, node.status->detail()),
                                    describe_leader_remedy(health)));
    return;
  }
  if (node.is_log_lagging) {
    problems.push_back(make_problem(
        "coordinator_lagging", name + " does not store the leader's newest log entries",
        "restart no other coordinator; if it persists, check this one's drive and its links to the "
        "others, or replace it with `epochstore coordinator replace`"));
  }
  if (!is_server || !health.cluster_status.is_ok()) return;
  // With another pid, the leader's replica counts describe the server's previous process.
  const auto& server = health.cluster_status->servers(static_cast<int>(node.id.index));
  if (server.is_up() && server.pid() == node.status->pid()) return;
  problems.push_back(
      make_problem("server_not_reporting", name + " is not reporting to the leader",
                   "if it persists, check the server's log and its link to the leader"));
}

void add_group_problems(const wire::ClusterStatus& status, Problems& problems) {
  const bool has_code = std::ranges::any_of(
      status.layouts(), [](const auto& entry) { return entry.layout().data_count() > 1; });
  if (const uint32_t count = status.unavailable_group_count(); count != 0) {
    problems.push_back(
        make_problem("groups_unavailable",
                     fmt::format("{} groups have no complete replica up{}", count,
                                 has_code ? ", or fewer than k of a code k+2" : ""),
                     "bring back the servers and disks that are missing, and erase none of them"));
  }
  if (const uint32_t count = count_degraded_groups(status); count != 0) {
    problems.push_back(make_problem(
        "groups_degraded",
        fmt::format("{} of {} groups have fewer than three complete replicas up{}", count,
                    status.group_count(), has_code ? ", or not all slots of a code" : ""),
        "wait: replicas catch up, and those of a lost server are rebuilt after rebuild_delay_ms"));
  }
}

// A failure domain can be lost after the leader has accepted a drain.
void add_blocked_move_problem(const wire::ClusterStatus& status, Problems& problems) {
  if (status.moving_group_count() == 0) return;
  std::set<std::string_view> domains;
  for (const auto& server : status.servers()) {
    if (server.entry().state() == wire::ServerEntry::ACTIVE &&
        (server.is_up() || server.may_be_registering() || server.group_count() != 0)) {
      domains.insert(server.entry().failure_domain());
    }
  }
  int required_count = 0;
  for (const wire::ClusterStatus::Layout& entry : status.layouts()) {
    required_count = std::max(required_count, decode_layout(entry.layout()).get_member_count());
  }
  if (std::ssize(domains) >= required_count) return;
  problems
      .emplace_back(make_problem(
          "too_few_failure_domains",
          fmt::format("{} groups wait for a new replica, but the running servers that stay are in "
                      "{} failure domains, and {} are required",
                      status.moving_group_count(), domains.size(), required_count),
          "start or add servers in another failure domain, or undo the drain"))
      .set_allows_restart(true);
}

// Only a cluster that an earlier release formatted can have this problem.
void add_domain_problem(const wire::ClusterStatus& status, Problems& problems) {
  std::set<std::string> domains;
  for (const auto& server : status.servers()) {
    if (server.entry().state() != wire::ServerEntry::ACTIVE) continue;
    domains.insert(to_lower_case(server.entry().failure_domain()));
  }
  if (domains.empty() || domains.size() >= kReplicaCount) return;
  problems
      .emplace_back(make_problem(
          "too_few_failure_domains",
          fmt::format("apart from letter case, the servers have only the failure domains {}",
                      domains),
          "add servers in another failure domain"))
      .set_allows_restart(true);
}

}  // namespace

std::vector<wire::Problem> find_problems(const ClusterHealth& health) {
  Problems problems;
  const auto& status = health.cluster_status;
  if (status.is_ok()) {
    problems.assign(status->problems().begin(), status->problems().end());
  } else {
    problems.push_back(
        make_problem("no_leader", describe_missing_leader(health), describe_leader_remedy(health)));
  }
  std::ranges::move(find_outages(health), std::back_inserter(problems));
  for (const NodeHealth& node : health.nodes) {
    if (!is_part_of_outage(health, node)) add_node_problems(health, node, problems);
  }
  if (!status.is_ok()) return problems;
  if (!health.find_leader()) {
    problems.push_back(make_problem("no_leader", "a leader election is in progress",
                                    describe_leader_remedy(health)));
  }
  add_group_problems(*status, problems);
  add_blocked_move_problem(*status, problems);
  add_domain_problem(*status, problems);
  return problems;
}

}  // namespace epochstore::cluster
