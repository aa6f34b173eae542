#include "coordinator/leader/replica_problems.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "protocol/data/catalog.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxListedIdCount = 8;

template <typename Id>
std::string format_ids(const std::set<Id>& ids) {
  std::vector<Id> listed(ids.begin(), ids.end());
  listed.resize(std::min(ids.size(), kMaxListedIdCount));
  if (listed.size() == ids.size()) return fmt::format("{}", listed);
  return fmt::format("{} and {} more", listed, ids.size() - listed.size());
}

struct AffectedReplicas {
  std::set<GroupId> groups;
  std::set<ServerId> servers;
  std::set<EpochNumber> epochs;

  void add_missing_data(const wire::ContainerReport::Group& replica) {
    groups.insert(GroupId(replica.group()));
    servers.insert(replica.awaited_servers().begin(), replica.awaited_servers().end());
    epochs.insert({replica.missing_epochs().first(), replica.missing_epochs().last()});
  }

  std::string format_epochs() const {
    if (epochs.size() == 1) return fmt::format("epoch {}", *epochs.begin());
    return fmt::format("epochs {} to {}", *epochs.begin(), *epochs.rbegin());
  }
};

}  // namespace

std::vector<wire::Problem> find_replica_problems(const ServerMonitor& monitor,
                                                 const Container& container) {
  AffectedReplicas lost;
  AffectedReplicas unreachable;
  AffectedReplicas damaged;
  AffectedReplicas failed;
  std::string repair_error;
  const auto is_up = [&](ServerId server) {
    return server.value >= monitor.get_server_count() || monitor.is_up(server);
  };
  for (const auto& [server, replicas] :
       monitor.get_replicas().get_impaired_replicas(container.get_id())) {
    if (!monitor.is_up(server)) continue;
    for (const auto& replica : replicas) {
      if (!replica.repair_error().empty()) {
        failed.groups.insert(GroupId(replica.group()));
        failed.servers.insert(server);
        repair_error = fmt::format("server {}: {}", server, replica.repair_error());
      } else if (!replica.has_missing_epochs()) {
        damaged.groups.insert(GroupId(replica.group()));
        damaged.servers.insert(server);
      } else if (replica.awaited_servers().empty()) {
        lost.add_missing_data(replica);
      } else if (std::ranges::none_of(view_as_ids<ServerId>(replica.awaited_servers()), is_up)) {
        unreachable.add_missing_data(replica);
      }
    }
  }
  const std::string name = quote_text(container.get_name());
  std::vector<wire::Problem> problems;
  if (!lost.groups.empty()) {
    problems.push_back(make_problem(
        "data_lost",
        fmt::format("container {}: no replica of groups {} has all data of {}, so these groups "
                    "commit nothing",
                    name, format_ids(lost.groups), lost.format_epochs()),
        "`epochstore loss show CONTAINER` names the objects; put the original disks back, or go on "
        "without the data with `epochstore loss accept CONTAINER`"));
  }
  if (!unreachable.groups.empty()) {
    problems.push_back(make_problem(
        "data_unreachable",
        fmt::format("container {}: some data of {} in groups {} can exist only on servers {}, "
                    "which are down",
                    name, unreachable.format_epochs(), format_ids(unreachable.groups),
                    format_ids(unreachable.servers)),
        "bring one of these servers back with its disk; only if their disks are destroyed, retire "
        "them with `epochstore node remove`"));
  }
  if (!failed.groups.empty()) {
    problems.push_back(make_problem(
        "repair_failed",
        fmt::format("container {}: servers {} fail to repair groups {}; {}", name,
                    format_ids(failed.servers), format_ids(failed.groups), repair_error),
        "for no_space, free space on that server; for another error that persists, keep the drive "
        "that it names and start its server on an empty one, so that the other copies are used"));
  }
  if (!damaged.groups.empty()) {
    problems.push_back(make_problem(
        "replicas_damaged",
        fmt::format("container {}: servers {} have damaged data in groups {}", name,
                    format_ids(damaged.servers), format_ids(damaged.groups)),
        "the servers repair it from the intact copies; if it recurs, replace their drives"));
  }
  return problems;
}

std::string describe_replica_problems(const LeaderContext& context, const ServerMonitor& monitor,
                                      const Container& container) {
  std::vector<wire::Problem> problems = find_replica_problems(monitor, container);
  std::set<ServerId> failed_servers;
  std::set<ServerId> down_servers;
  for (const ServerId server : monitor.get_suspected_servers()) {
    if (context.get_membership().get_groups_of(server).empty()) continue;
    (monitor.has_failed_disk(server) ? failed_servers : down_servers).insert(server);
  }
  std::string text;
  for (const wire::Problem& problem : problems) {
    text += fmt::format("; {} (remedy: {})", problem.cause(), problem.remedy());
  }
  if (!failed_servers.empty()) {
    text +=
        fmt::format("; the disks of servers {} have failed (remedy: repair or replace the drives)",
                    format_ids(failed_servers));
  }
  if (!down_servers.empty()) {
    text += fmt::format("; servers {} are down (remedy: start them)", format_ids(down_servers));
  }
  return text;
}

}  // namespace epochstore::coordinator
