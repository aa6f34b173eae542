#include "coordinator/leader/replica_tracker.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

using MissingCopy = CommitCopies::MissingCopy;

// A deferred third copy takes half of the epoch's duration on idle links, and 1.5 times it beside
// the next epoch's writes.
constexpr uint64_t kLateDurationFactor = 2;
constexpr size_t kMaxSparseGroupCount = 16;

bool is_impaired(const wire::ContainerReport::Group& replica) {
  return replica.is_damaged() || replica.has_missing_epochs() || !replica.repair_error().empty();
}

}  // namespace

const ReplicaTracker::Reports::Exception* ReplicaTracker::Reports::Report::find_exception(
    GroupId group) const {
  const auto found = std::ranges::lower_bound(exceptions, group, {}, &Exception::group);
  return found != exceptions.end() && found->group == group ? &*found : nullptr;
}

const ReplicaTracker::Reports::Report* ReplicaTracker::Reports::find_report(
    ServerId server, uint64_t assignment) const {
  const bool is_covered =
      reports_.contains(server) && assignment <= reports_[server].last_assignment;
  return is_covered ? &reports_[server] : nullptr;
}

EpochNumber ReplicaTracker::Reports::get_durable_through(GroupId group, ServerId server,
                                                         uint64_t assignment) const {
  const Report* report = find_report(server, assignment);
  if (!report) return 0;
  const Exception* exception = report->find_exception(group);
  return exception ? exception->durable_through : report->durable_through;
}

bool ReplicaTracker::ServerProgress::has_lagging_group(uint64_t container) const {
  return std::ranges::any_of(lagging_containers, [container](const auto& entry) {
    return std::ranges::binary_search(entry.second, container);
  });
}

void ReplicaTracker::ServerProgress::set_lagging_groups(uint64_t container,
                                                        const std::vector<GroupId>& groups) {
  for (const GroupId group : groups) lagging_containers.try_emplace(group);
  for (auto& [group, containers] : lagging_containers) {
    const auto [first, last] = std::ranges::equal_range(containers, container);
    if (!std::ranges::binary_search(groups, group)) {
      containers.erase(first, last);
    } else if (first == last) {
      containers.insert(first, container);
    }
  }
  std::erase_if(lagging_containers, [](const auto& entry) { return entry.second.empty(); });
}

ReplicaTracker::ReplicaTracker(const StateMachine& state, std::chrono::milliseconds lag_timeout,
                               std::function<uint64_t()> get_uptime_ms)
    : state_(state),
      lag_timeout_ms_(lag_timeout.count()),
      get_uptime_ms_(std::move(get_uptime_ms)) {
  handle_changes({});
}

const ReplicaTracker::ContainerProgress& ReplicaTracker::get_progress(uint64_t container) const {
  static const ContainerProgress kNoProgress;
  const ContainerProgress* progress = find_or_null(containers_, container);
  return progress ? *progress : kNoProgress;
}

void ReplicaTracker::handle_changes(const Changes& changes) {
  servers_.resize(state_.get_membership().get_server_count());
  for (const AppliedCommit& commit : changes.commits) record_commit(commit);
  written_containers_.reset();
  for (const ServerId server : changes.servers) add_new_assignments(server);
  for (const uint64_t id : changes.containers) {
    if (state_.get_containers().contains(id)) continue;
    containers_.erase(id);
    for (ServerProgress& server : servers_) {
      server.backlogs.erase(id);
      server.set_lagging_groups(id, {});
    }
  }
}

const ReplicaTracker::WrittenContainers& ReplicaTracker::get_written_containers() {
  if (written_containers_) return *written_containers_;
  WrittenContainers& written = written_containers_.emplace();
  for (const auto& [id, container] : state_.get_containers()) {
    const GroupHistories& histories = container.get_histories();
    if (histories.get_entry_count() == 0) continue;
    written.ids.push_back(id);
    if (histories.get_entry_count() > kMaxSparseGroupCount) {
      written.other_layouts.emplace_back(id, container.get_layout());
      continue;
    }
    for (const GroupHistories::Entry& entry : histories.get_entries()) {
      written.sparse_ids[entry.group.value].push_back(id);
    }
  }
  return written;
}

std::vector<uint64_t> ReplicaTracker::WrittenContainers::list_containers_of(GroupId group) const {
  std::vector<uint64_t> containers;
  for (const auto& [container, layout] : other_layouts) {
    if (layout.contains_group(group)) containers.push_back(container);
  }
  const auto* sparse_containers = find_or_null(sparse_ids, group.value);
  if (!sparse_containers) return containers;
  std::vector<uint64_t> merged;
  std::ranges::merge(containers, *sparse_containers, std::back_inserter(merged));
  return merged;
}

void ReplicaTracker::add_new_assignments(ServerId id) {
  ServerProgress& server = servers_[id];
  if (server.session_number == 0) return;
  const Membership& membership = state_.get_membership();
  const uint64_t previous_assignment = std::exchange(server.last_assignment, 0);
  for (const GroupId group : membership.get_groups_of(id)) {
    const uint64_t assignment = membership.get_assignment(group, id);
    server.last_assignment = std::max(server.last_assignment, assignment);
    if (assignment <= previous_assignment) continue;
    std::vector<uint64_t> containers = get_written_containers().list_containers_of(group);
    if (!containers.empty()) server.lagging_containers[group] = std::move(containers);
  }
}

void ReplicaTracker::record_commit(const AppliedCommit& commit) {
  const uint64_t uptime_ms = get_uptime_ms_();
  const CommitCopies& copies = commit.copies;
  ContainerProgress& progress = containers_[commit.id.container];
  std::deque<RecentCommit>& commits = progress.commits;
  while (!commits.empty() && commits.front().timeout_uptime_ms <= uptime_ms) commits.pop_front();
  commits.push_back({commit.id.epoch, uptime_ms + lag_timeout_ms_, session_count_,
                     copies.map_version, copies.missing_copies});
  for (const ServerId server : list_servers(copies.servers)) {
    if (servers_[server].session_number == 0) continue;
    Backlog& backlog = servers_[server]
                           .backlogs.try_emplace(commit.id.container, uptime_ms + lag_timeout_ms_)
                           .first->second;
    backlog.last_epoch = commit.id.epoch;
    const Reports::Report* report = progress.reports.find_report(server, /*assignment=*/0);
    if (std::ranges::binary_search(copies.missing_copies, server, {}, &MissingCopy::server) ||
        (report && !report->exceptions.empty())) {
      backlog.certified_until_uptime_ms = 0;
    }
  }
}

void ReplicaTracker::start_session(ServerId id) {
  ServerProgress& server = servers_[id];
  if (server.session_number != 0) end_session(id);
  server.session_number = ++session_count_;
  const Membership& membership = state_.get_membership();
  for (const GroupId group : membership.get_groups_of(id)) {
    server.last_assignment = std::max(server.last_assignment, membership.get_assignment(group, id));
  }
  const std::vector<uint64_t>& containers = get_written_containers().ids;
  server.backlogs.reserve(containers.size());
  for (const uint64_t container : containers) server.backlogs.try_emplace(container);
}

void ReplicaTracker::end_session(ServerId server) {
  servers_[server] = {};
  for (auto& [id, progress] : containers_) {
    if (!progress.reports.reports_.contains(server)) continue;
    progress.reports.reports_[server] = {};
    progress.impaired_replicas.erase(server);
    ++progress.version;
  }
}

bool ReplicaTracker::record_report(ServerId server, const wire::ContainerReport& report) {
  const Container* container = find_or_null(state_.get_containers(), report.container());
  if (!container) return false;
  ContainerProgress& progress = containers_[report.container()];
  progress.impaired_replicas.erase(server);
  Reports::Report current{report.durable_through(), report.last_assignment()};
  for (const wire::ContainerReport::Group& replica : report.groups()) {
    current.exceptions.push_back(
        {GroupId(replica.group()), replica.is_damaged(), replica.durable_through()});
    if (is_impaired(replica)) progress.impaired_replicas[server].push_back(replica);
  }
  std::ranges::sort(current.exceptions, {}, &Reports::Exception::group);
  progress.reports.reports_.resize(servers_.size());
  Reports::Report& kept = progress.reports.reports_[server];
  const bool has_changed = kept != current;
  if (!current.exceptions.empty() || current.durable_through < kept.durable_through) {
    servers_[server].backlogs[report.container()].certified_until_uptime_ms = 0;
  }
  kept = std::move(current);
  update_backlog(*container, server, kept);
  progress.version += has_changed;
  return has_changed;
}

// Only a report that is behind the container, without a certificate for the difference, makes this
// visit the server's groups.
void ReplicaTracker::update_backlog(const Container& container, ServerId id,
                                    const Reports::Report& report) {
  ServerProgress& server = servers_[id];
  const auto entry = server.backlogs.find(container.get_id());
  const bool has_backlog = entry != server.backlogs.end();
  if (!has_backlog && !server.has_lagging_group(container.get_id())) return;
  std::vector<GroupId> groups;
  const auto add_if_behind = [&](GroupId group, EpochNumber durable_through) {
    if (durable_through < container.get_histories().get_last_written(group)) {
      groups.push_back(group);
    }
  };
  const bool has_all_groups = report.last_assignment >= server.last_assignment;
  if (has_all_groups && report.durable_through >= container.get_committed_epoch()) {
    for (const auto& exception : report.exceptions) {
      add_if_behind(exception.group, exception.durable_through);
    }
  } else if (has_backlog && get_uptime_ms_() < entry->second.certified_until_uptime_ms &&
             report.durable_through < entry->second.last_epoch) {
    return;
  } else {
    const Membership& membership = state_.get_membership();
    for (const GroupId group : membership.get_groups_of(id)) {
      if (!has_all_groups && membership.get_assignment(group, id) > report.last_assignment) {
        add_if_behind(group, 0);
        continue;
      }
      const Reports::Exception* exception = report.find_exception(group);
      add_if_behind(group, exception ? exception->durable_through : report.durable_through);
    }
  }
  server.set_lagging_groups(container.get_id(), groups);
  if (!has_backlog) return;
  server.backlogs.erase(entry);
  if (server.backlogs.empty()) server.backlogs.rehash(0);  // Iteration visits the whole capacity.
}

ReplicaTracker::Lag ReplicaTracker::get_lag(GroupId group, const wire::Member& member) const {
  const ServerProgress& server = servers_[ServerId(member.server())];
  const auto& containers = state_.get_containers();
  Lag lag = Lag::kNone;
  if (server.session_number == 0) {
    const auto has_written = [group](const auto& entry) {
      return entry.second.get_histories().find_entry(group) != nullptr;
    };
    return std::ranges::any_of(containers, has_written) ? Lag::kLate : lag;
  }
  const auto is_late_in = [&](uint64_t container) {
    lag = std::max(lag, compute_lag(containers.at(container), group, member));
    return lag == Lag::kLate;
  };
  const auto* listed_containers = find_or_null(server.lagging_containers, group);
  if (listed_containers && std::ranges::any_of(*listed_containers, is_late_in)) return lag;
  const uint64_t uptime_ms = server.backlogs.empty() ? 0 : get_uptime_ms_();
  for (const auto& [id, backlog] : server.backlogs) {
    if (uptime_ms >= backlog.certified_until_uptime_ms && is_late_in(id)) break;
  }
  return lag;
}

ReplicaTracker::Lag ReplicaTracker::compute_lag(const Container& container, GroupId group,
                                                const wire::Member& member) const {
  const GroupHistories::Entry* entry = container.get_histories().find_entry(group);
  if (!entry) return Lag::kNone;
  const ContainerProgress& progress = get_progress(container.get_id());
  const ServerId server(member.server());
  const EpochNumber durable_through =
      progress.reports.get_durable_through(group, server, member.assignment());
  if (durable_through >= entry->last_written ||
      has_certified(progress, entry->last_written, group, member)) {
    return Lag::kNone;
  }
  const bool is_deferred = container.get_retention().get_replicated_epoch() &&
                           progress.reports.find_report(server, member.assignment()) &&
                           durable_through >= entry->previous_written &&
                           get_uptime_ms_() < get_deferral_timeout(container, entry->last_written);
  return is_deferred ? Lag::kDeferred : Lag::kLate;
}

// `epoch` has written to `group`.
bool ReplicaTracker::has_certified(const ContainerProgress& progress, EpochNumber epoch,
                                   GroupId group, const wire::Member& member) const {
  const auto commit = std::ranges::lower_bound(progress.commits, epoch, {}, &RecentCommit::epoch);
  const ServerId server(member.server());
  const uint64_t session_number = servers_[server].session_number;
  if (commit == progress.commits.end() || commit->epoch != epoch || session_number == 0 ||
      session_number > commit->session_count || member.assignment() > commit->map_version) {
    return false;
  }
  const auto get_key = [](const MissingCopy& copy) { return std::pair(copy.server, copy.group); };
  const Reports::Report* report = progress.reports.find_report(server, member.assignment());
  const Reports::Exception* exception = report ? report->find_exception(group) : nullptr;
  return !std::ranges::binary_search(commit->missing_copies, std::pair(server, group), {},
                                     get_key) &&
         !(exception && exception->is_damaged) && get_uptime_ms_() < commit->timeout_uptime_ms;
}

uint64_t ReplicaTracker::get_deferral_timeout(const Container& container, EpochNumber epoch) const {
  auto& [known_epoch, timeout_uptime_ms] = containers_.at(container.get_id()).deferral_timeout;
  if (std::exchange(known_epoch, epoch) == epoch) return timeout_uptime_ms;
  const wire::EpochInfo info = container.describe_epoch(epoch);
  const uint64_t duration_ms =
      info.has_open_uptime_ms() ? info.decision_uptime_ms() - info.open_uptime_ms() : 0;
  timeout_uptime_ms =
      info.is_replication_deferred()
          ? info.decision_uptime_ms() + kLateDurationFactor * duration_ms + lag_timeout_ms_
          : 0;
  return timeout_uptime_ms;
}

}  // namespace epochstore::coordinator
