#include "coordinator/leader/server_monitor.h"

#include <algorithm>

#include "common/lookup.h"
#include "coordinator/leader/space_problems.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {
namespace {

constexpr int kMaxReportDelayFactor = 4;
constexpr auto kTransferRateWindow = std::chrono::seconds(1);

wire::Problem describe_stuck_learners(ServerId server) {
  wire::Problem problem = make_problem(
      "move_stuck", fmt::format("server-{} fails to copy the groups that move to it", server),
      "check its log and its links to the other servers, or retire it with `epochstore node "
      "remove`");
  problem.set_allows_restart(true);
  return problem;
}

}  // namespace

ServerMonitor::ServerMonitor(LeaderContext& context) : context_(context) { handle_map_change(); }

void ServerMonitor::handle_map_change() {
  servers_.resize(
      context_.get_membership().get_server_count(),
      Server{.max_report_delay = {context_.timeouts.overdue_report, kMaxReportDelayFactor},
             .due_time = context_.get_time()});
}

void ServerMonitor::handle_container_deletion(uint64_t container) {
  space_.handle_container_deletion(container);
  for (Server& server : servers_) {
    if (server.session) server.session->containers.erase(container);
  }
}

void ServerMonitor::handle_tick() {
  const std::vector<ServerId> previous_servers = std::exchange(suspected_servers_, {});
  size_t active_count = 0;
  size_t down_count = 0;
  for (const ServerId server : servers_.get_ids()) {
    const Membership& membership = context_.get_membership();
    if (membership.is_retired(server)) continue;
    if (is_suspected(server)) {
      suspected_servers_.push_back(server);
      if (!std::ranges::binary_search(previous_servers, server)) record_suspicion(server);
    }
    if (membership.get_server(server).state() == wire::ServerEntry::REMOVED ||
        membership.get_groups_of(server).empty()) {
      continue;
    }
    ++active_count;
    down_count += is_suspected(server);
  }
  if (down_count > std::max<size_t>(kMinCopyCount, active_count / 10)) {
    widespread_suspicion_end_time_ = context_.get_time() + context_.settings.lag_timeout;
  }
  is_majority_down_ = 2 * down_count > active_count;
  if (is_majority_down_) outage_end_time_ = context_.get_time();
  const std::chrono::duration<double> window = context_.get_time() - window_start_time_;
  if (window < kTransferRateWindow) return;
  transfer_bytes_per_second_ =
      static_cast<double>(std::exchange(window_transferred_bytes_, 0)) / window.count();
  record_learner_waits(context_.get_time() - window_start_time_);
  window_start_time_ = context_.get_time();
}

void ServerMonitor::record_learner_waits(Duration elapsed) {
  const Membership& membership = context_.get_membership();
  std::optional<IdVector<GroupId, MemberMask>> lagging_members;
  IdVector<ServerId, uint8_t> has_waiting_learner(servers_.size());
  for (const GroupId group : membership.get_group_ids()) {
    const auto& members = membership.get_group(group).members();
    for (int index = 0; index < members.size(); ++index) {
      if (!members[index].is_learner()) continue;
      if (!lagging_members) lagging_members = find_lagging_members();
      const MemberMask mask = (*lagging_members)[group];
      // With a single source, the fault may be the source's, and any other learner would wait too.
      if (mask[index] && members.size() - static_cast<int>(mask.count()) >= kMinCopyCount)
        has_waiting_learner[ServerId(members[index].server())] = 1;
    }
  }
  for (const ServerId id : servers_.get_ids()) {
    std::optional<Session>& session = servers_[id].session;
    if (!session) continue;
    session->has_waiting_learner = has_waiting_learner[id] != 0;
    session->learner_wait =
        session->has_waiting_learner ? session->learner_wait + elapsed : Duration();
  }
}

// A closed session and a failed disk have log lines of their own.
void ServerMonitor::record_suspicion(ServerId server) const {
  if (!servers_[server].session || has_failed_disk(server)) return;
  context_.increment_metric("overdue_servers_total");
  context_.runtime.log(LogLevel::kInfo, "server {} is suspected: its report is overdue by {} ms",
                       server, get_report_delay(server) / std::chrono::milliseconds(1));
}

void ServerMonitor::start_session(ServerId id) {
  Server& server = servers_[id];
  slow_server_detector_.end_session(id);
  server.session = Session{context_.get_membership().get_process(id).incarnation()};
  server.contact_time = server.progress_time = context_.get_time();
  server.due_time = server.contact_time + context_.settings.heartbeat_interval;
  if (!std::exchange(server.was_seen, true)) first_contact_time_ = context_.get_time();
  if (!server.disk_failure_time) std::erase(suspected_servers_, id);
}

void ServerMonitor::end_session(ServerId server) {
  servers_[server].session.reset();
  expect_report(server);
  slow_server_detector_.end_session(server);
}

void ServerMonitor::record_report(ServerId id, const wire::ServerReport& report,
                                  absl::FunctionRef<void(uint64_t, GroupId)> on_progress) {
  Server& server = servers_[id];
  Session& session = *server.session;
  report_time_ = context_.get_time();
  server.max_report_delay.record_silence(get_report_delay(id), report_time_);
  server.contact_time = report_time_;
  server.due_time = report_time_ + context_.timeouts.idle_report_interval;
  server.reported_incarnation = session.incarnation;
  if (report.disk_error().empty()) {
    server.disk_failure_time.reset();
    server.was_working = true;
  } else if (!server.disk_failure_time) {
    server.disk_failure_time = report_time_;
    context_.runtime.log(LogLevel::kWarning, "the disk of server {} has failed: {:?}", id,
                         report.disk_error());
  }
  if (std::exchange(session.progress_counter, report.progress_counter()) !=
      report.progress_counter()) {
    server.progress_time = server.contact_time;
  }
  if (session.has_report && report.transferred_bytes() > session.transferred_bytes) {
    window_transferred_bytes_ += report.transferred_bytes() - session.transferred_bytes;
    session.learner_wait = {};
  }
  space_.record_report(id, report);
  const bool was_slow = slow_server_detector_.is_slow(id);
  slow_server_detector_.record_load(id, report.inbound_load());
  if (!was_slow && slow_server_detector_.is_slow(id)) {
    context_.increment_metric("slow_servers_total");
    context_.runtime.log(
        LogLevel::kWarning,
        "server {} accepts writes much more slowly than the others; writers skip it", id);
  }
  session.has_report = true;
  session.map_version = report.map_version();
  session.used_bytes = report.used_bytes();
  session.available_bytes = report.available_bytes();
  session.transferred_bytes = report.transferred_bytes();
  session.has_failing_learner = report.has_failing_learner();
  session.remaining_transfer_bytes = report.remaining_transfer_bytes();
  for (const auto& container : report.containers()) {
    if (!context_.state.get_containers().contains(container.container())) continue;
    record_container(session, container, on_progress);
  }
}

void ServerMonitor::expect_report(ServerId server) {
  servers_[server].due_time = std::min(servers_[server].due_time, context_.get_time());
}

void ServerMonitor::record_container(Session& session, const wire::ContainerReport& report,
                                     absl::FunctionRef<void(uint64_t, GroupId)> on_progress) const {
  ContainerProgress& progress = session.containers[report.container()];
  const auto previous_replicas = std::exchange(progress.replicas, {});
  progress.impaired_replicas.clear();
  // The report omits a replica that has installed nothing, although it may have certified a commit.
  for (const auto& [group, replica] : previous_replicas) {
    if (replica.durable_through == 0) progress.replicas.emplace(group, replica);
  }
  for (const auto& group : report.groups()) {
    if (group.group() >= context_.get_membership().get_group_count()) continue;
    if (group.is_damaged() || group.has_missing_epochs() || !group.repair_error().empty())
      progress.impaired_replicas.push_back(group);
    const Replica* previous = find_or_null(previous_replicas, GroupId(group.group()));
    if (!previous && group.durable_through() == 0) continue;
    Replica& replica = progress.replicas[GroupId(group.group())] = {};
    // A lower durable_through means damage, which voids an earlier certificate.
    if (previous && previous->assignment == group.assignment() &&
        previous->durable_through <= group.durable_through()) {
      replica = *previous;
    }
    replica.assignment = group.assignment();
    if (std::exchange(replica.durable_through, group.durable_through()) !=
        group.durable_through()) {
      on_progress(report.container(), GroupId(group.group()));
    }
  }
}

void ServerMonitor::record_commit(const stored::CommitEpoch& commit) {
  const Duration now = context_.get_time();
  for (const auto& certificate : commit.certificates()) {
    const GroupId group(certificate.group());
    const auto has_certified = [&](const wire::Member& member) {
      return std::ranges::count(certificate.servers(), member.server()) != 0;
    };
    if (context_.get_membership().count_domains(group, has_certified) < kReplicaCount) {
      for (const wire::Member& member : context_.get_membership().get_group(group).members()) {
        if (has_certified(member)) continue;
        servers_[ServerId(member.server())].last_missed_commit = {commit.container(),
                                                                  commit.epoch()};
      }
    }
    for (int index = 0; index < certificate.servers_size(); ++index) {
      const ServerId server(certificate.servers(index));
      std::optional<Session>& session = servers_[server].session;
      if (!session || session->incarnation != commit.incarnations(server.value)) continue;
      Replica& replica =
          session->containers[commit.container()].replicas[GroupId(certificate.group())];
      if (replica.assignment != certificate.assignments(index)) {
        replica = {certificate.assignments(index)};
      }
      replica.certified_through = commit.epoch();
      replica.certified_time = now;
    }
  }
}

bool ServerMonitor::is_suspected(ServerId id) const {
  const Server& server = servers_[id];
  if (server.disk_failure_time) return true;
  const Duration delay = get_report_delay(id);
  if (server.session) return delay >= server.max_report_delay.get_timeout();
  // A server needs time to find a new leader.
  return server.was_seen || delay >= context_.timeouts.server_registration;
}

bool ServerMonitor::is_up(ServerId server) const {
  return has_report(server) && !is_suspected(server);
}

Duration ServerMonitor::get_down_duration(ServerId server) const {
  const Duration now = context_.get_time();
  const bool may_be_starting =
      !servers_[server].was_seen && now - first_contact_time_ < context_.settings.lag_timeout;
  if (may_be_starting || !is_suspected(server)) return {};
  // A server that is suspected for its silence counts as down for suspect_timeout already.
  const Duration silence_start_time =
      servers_[server].due_time - context_.settings.heartbeat_interval;
  return now - servers_[server].disk_failure_time.value_or(silence_start_time);
}

Duration ServerMonitor::get_down_duration_excluding_outages(ServerId server) const {
  if (is_majority_down_) return {};
  const Duration inherited =
      is_suspected(server) ? get_inherited_down_duration(server) : Duration::zero();
  return inherited + std::min(get_down_duration(server), context_.get_time() - outage_end_time_);
}

Duration ServerMonitor::get_inherited_down_duration(ServerId server) const {
  if (servers_[server].was_working || outage_end_time_ != Duration::zero()) return {};
  return context_.inherited_timers.get_elapsed({stored::Timers::SERVER_DOWN, 0, server.value});
}

void ServerMonitor::collect_timers(TimerSet& timers) const {
  for (const ServerId id : servers_.get_ids()) {
    if (context_.get_membership().get_groups_of(id).empty()) continue;
    // The time in which a server may still be starting counts too, or short terms would add none.
    const Duration silence = context_.get_time() - outage_end_time_;
    timers.set_elapsed({stored::Timers::SERVER_DOWN, 0, id.value},
                       servers_[id].was_working || is_majority_down_
                           ? get_down_duration_excluding_outages(id)
                           : get_inherited_down_duration(id) + silence);
  }
}

bool ServerMonitor::has_reported_incarnation(ServerId server) const {
  return servers_.contains(server) &&
         servers_[server].reported_incarnation ==
             context_.get_membership().get_process(server).incarnation();
}

const ServerMonitor::Replica* ServerMonitor::find_replica(uint64_t container, GroupId group,
                                                          const wire::Member& member) const {
  const std::optional<Session>& session = servers_[ServerId(member.server())].session;
  const auto* progress = session ? find_or_null(session->containers, container) : nullptr;
  const Replica* replica = progress ? find_or_null(progress->replicas, group) : nullptr;
  return replica && replica->assignment == member.assignment() ? replica : nullptr;
}

EpochNumber ServerMonitor::get_durable_through(uint64_t container, GroupId group,
                                               const wire::Member& member) const {
  const Replica* replica = find_replica(container, group, member);
  return replica ? replica->durable_through : 0;
}

EpochNumber ServerMonitor::find_epoch_in_domains(uint64_t container, GroupId group,
                                                 int domain_count) const {
  const Membership& membership = context_.get_membership();
  absl::InlinedVector<std::pair<EpochNumber, uint32_t>, kMaxMemberCount> replicas;
  for (const wire::Member& member : membership.get_group(group).members()) {
    replicas.emplace_back(get_durable_through(container, group, member),
                          membership.get_domain(ServerId(member.server())));
  }
  std::ranges::sort(replicas, std::greater());
  DomainSet domains;
  for (const auto& [epoch, domain] : replicas) {
    domains.add_domain(domain);
    if (domains.get_count() == domain_count) return epoch;
  }
  return 0;
}

bool ServerMonitor::is_caught_up(const Container& container, GroupId group,
                                 const wire::Member& member) const {
  const EpochNumber last_written = container.get_histories().get_last_written(group);
  if (last_written == 0) return true;
  const Replica* replica = find_replica(container.get_id(), group, member);
  if (!replica) return false;
  return replica->durable_through >= last_written ||
         (replica->certified_through >= last_written &&
          context_.get_time() - replica->certified_time < context_.settings.lag_timeout);
}

IdVector<GroupId, MemberMask> ServerMonitor::find_lagging_members() const {
  return find_lagging_members(
      [this](const auto& container, const auto& history, const auto& member) {
        return is_caught_up(container, history.group, member);
      });
}

IdVector<GroupId, MemberMask> ServerMonitor::find_lagging_members(
    absl::FunctionRef<bool(const Container&, const GroupHistories::Entry&, const wire::Member&)>
        is_current) const {
  const Membership& membership = context_.get_membership();
  IdVector<GroupId, MemberMask> masks(membership.get_group_count());
  const auto mark_members = [&](GroupId group, auto is_lagging) {
    const auto& members = membership.get_group(group).members();
    for (int index = 0; index < members.size(); ++index) {
      if (is_lagging(members[index])) masks[group].set(index);
    }
  };
  for (const GroupId group : masks.get_ids()) {
    mark_members(group,
                 [this](const wire::Member& member) { return !is_up(ServerId(member.server())); });
  }
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& history : container.get_histories().get_entries()) {
      mark_members(history.group,
                   [&](const auto& member) { return !is_current(container, history, member); });
    }
  }
  return masks;
}

std::span<const wire::ContainerReport::Group> ServerMonitor::list_impaired_replicas(
    ServerId server, uint64_t container) const {
  const std::optional<Session>& session = servers_[server].session;
  const auto* progress = session ? find_or_null(session->containers, container) : nullptr;
  if (!progress || !is_up(server)) return {};
  return progress->impaired_replicas;
}

stored::Witness ServerMonitor::make_witness(GroupId group, const wire::Member& member) const {
  stored::Witness witness;
  witness.set_server(member.server());
  witness.set_assignment(member.assignment());
  const std::optional<Session>& session = servers_[ServerId(member.server())].session;
  if (!session) return witness;
  witness.set_incarnation(session->incarnation);
  for (const auto& [container, progress] : session->containers) {
    const Replica* replica = find_or_null(progress.replicas, group);
    if (!replica || replica->assignment != member.assignment() || replica->durable_through == 0)
      continue;
    witness.add_containers(container);
    witness.add_durable_through(replica->durable_through);
  }
  return witness;
}

wire::ClusterStatus ServerMonitor::describe_cluster() const {
  const Membership& membership = context_.get_membership();
  wire::ClusterStatus status;
  status.set_map_version(membership.get_map().version());
  status.set_placement(membership.get_map().placement());
  status.set_group_count(membership.get_group_count());
  status.set_rebuild_bytes_per_second(transfer_bytes_per_second_);
  for (const ServerId id : servers_.get_ids()) {
    auto& server = *status.add_servers();
    *server.mutable_entry() = membership.get_server(id);
    server.set_is_up(is_up(id));
    server.set_may_be_registering(!is_up(id) && !is_suspected(id));
    server.set_is_slow(slow_server_detector_.is_slow(id));
    server.set_pid(membership.get_process(id).pid());
    server.set_weight_bytes(membership.get_process(id).weight_bytes());
    server.set_group_count(static_cast<uint32_t>(membership.get_groups_of(id).size()));
    if (const std::optional<Session>& session = servers_[id].session) {
      server.set_used_bytes(session->used_bytes);
      server.set_available_bytes(session->available_bytes);
      status.set_rebuild_remaining_bytes(status.rebuild_remaining_bytes() +
                                         session->remaining_transfer_bytes);
    }
    if (has_stuck_learners(id)) *status.add_problems() = describe_stuck_learners(id);
  }
  const IdVector<GroupId, MemberMask> lagging_members = find_lagging_members();
  for (const GroupId group : membership.get_group_ids()) {
    const auto& members = membership.get_group(group).members();
    const int complete_count = membership.count_domains(group, ~lagging_members[group]);
    bool is_moving = members.size() > kReplicaCount;
    for (int index = 0; index < members.size(); ++index) {
      const wire::Member& member = members[index];
      auto& server = *status.mutable_servers(member.server());
      is_moving |=
          server.entry().state() != wire::ServerEntry::ACTIVE || is_lost(ServerId(member.server()));
      if (lagging_members[group][index]) {
        server.set_incomplete_group_count(server.incomplete_group_count() + 1);
      }
    }
    status.set_degraded_group_count(status.degraded_group_count() +
                                    (complete_count < kReplicaCount));
    status.set_unavailable_group_count(status.unavailable_group_count() + (complete_count == 0));
    status.set_moving_group_count(status.moving_group_count() + is_moving);
  }
  add_space_problems(context_, space_, status);
  return status;
}

}  // namespace epochstore::coordinator
