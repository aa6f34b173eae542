#include "coordinator/leader/server_monitor.h"

#include <algorithm>
#include <ranges>

#include "coordinator/leader/routine_lag.h"
#include "coordinator/leader/space_problems.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {
namespace {

constexpr std::chrono::milliseconds kMillisecond(1);
constexpr int kMaxReportDelayFactor = 4;
constexpr auto kTransferRateWindow = std::chrono::seconds(1);

wire::Problem describe_stuck_learners(ServerId server) {
  wire::Problem problem = make_problem(
      "move_stuck", fmt::format("server-{} fails to copy the groups that move to it", server),
      fmt::format("check its log and its links to the other servers, or retire it with `epochstore "
                  "node remove {}`",
                  server));
  problem.set_allows_restart(true);
  return problem;
}

wire::Problem describe_excess_backlog(ServerId server) {
  wire::Problem problem = make_problem(
      "server_too_slow",
      fmt::format("server-{} is slow and does not catch up between epochs, so writers wait for it",
                  server),
      fmt::format("repair its link or disk, or move its replicas with `epochstore node drain {}`",
                  server));
  problem.set_allows_restart(true);
  return problem;
}

}  // namespace

ServerMonitor::ServerMonitor(LeaderContext& context) : context_(context) { handle_changes({}); }

void ServerMonitor::handle_changes(const Changes& changes) {
  servers_.resize(
      context_.get_membership().get_server_count(),
      Server{.max_report_delay = {context_.timeouts.overdue_report, kMaxReportDelayFactor},
             .due_time = context_.get_time()});
  replicas_.handle_changes(changes);
  for (const AppliedCommit& commit : changes.commits) {
    for (const CommitCopies::MissingCopy& copy : commit.copies.missing_copies) {
      if (copy.is_group_degraded && !skip_planner_.may_be_skipped(copy.server)) {
        servers_[copy.server].last_missed_commit = commit.id;
      }
    }
    skip_planner_.record_commit(commit);
  }
  for (const uint64_t container : changes.containers) {
    if (!context_.state.get_containers().contains(container))
      space_.handle_container_deletion(container);
  }
}

void ServerMonitor::handle_tick() {
  overload_.handle_tick(servers_.size(), context_.get_time());
  context_.runtime.get_metrics().set_gauge("is_overloaded", is_overloaded());
  const std::vector<ServerId> previous_servers = std::exchange(suspected_servers_, {});
  const Duration now = context_.get_time();
  size_t active_count = 0;
  size_t down_count = 0;
  for (const ServerId server : servers_.get_ids()) {
    const Membership& membership = context_.get_membership();
    if (membership.is_retired(server)) continue;
    const bool is_down = is_suspected(server, now);
    if (is_down) {
      suspected_servers_.push_back(server);
      servers_[server].up_since_ms = context_.get_uptime_ms();
      if (!std::ranges::binary_search(previous_servers, server)) record_suspicion(server);
      // It may have the previous leader's verdict.
      if (!servers_[server].was_seen && get_down_duration(server) != Duration::zero()) {
        slow_server_detector_.end_session(server);
      }
    }
    if (membership.get_server(server).state() == wire::ServerEntry::REMOVED ||
        membership.get_groups_of(server).empty()) {
      continue;
    }
    ++active_count;
    down_count += is_down;
  }
  skip_planner_.handle_tick(suspected_servers_);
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

void ServerMonitor::record_heartbeat(const Principal& principal,
                                     const wire::HeartbeatRequest& heartbeat) {
  if (principal.access == Access::kCluster || principal.access == Access::kReadWrite) {
    skip_planner_.record_heartbeat(heartbeat);
  }
}

void ServerMonitor::record_learner_waits(Duration elapsed) {
  const Membership& membership = context_.get_membership();
  IdVector<ServerId, uint8_t> has_waiting_learner(servers_.size());
  for (const GroupId group : membership.get_group_ids()) {
    if (std::ranges::none_of(membership.get_replicas(group), &Membership::Replica::is_learner)) {
      continue;
    }
    const auto& members = membership.get_group(group).members();
    for (int index = 0; index < members.size(); ++index) {
      if (!members[index].is_learner()) continue;
      const MemberMask mask = find_lagging_members(group);
      // Without a spare source, the fault may be a source's, and any other learner would wait too.
      if (mask[index] && members.size() - mask.count() > membership.get_layout(group).data_count)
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
  // The servers of a loopback cluster are separate failure domains, and share no link.
  const wire::ServerEntry& entry = context_.get_membership().get_server(id);
  const std::string_view address = entry.address();
  slow_server_detector_.start_session(
      id, fmt::format("{} {}", address.substr(0, address.rfind(':')), entry.failure_domain()));
  replicas_.start_session(id);
  server.session = Session{context_.get_membership().get_process(id).incarnation()};
  server.contact_time = server.progress_time = context_.get_time();
  server.up_since_ms = context_.get_uptime_ms();
  server.due_time = server.contact_time + context_.settings.heartbeat_interval;
  if (!std::exchange(server.was_seen, true)) first_contact_time_ = context_.get_time();
  if (!server.disk_failure_time) std::erase(suspected_servers_, id);
  if (!server.disk_failure_time && context_.get_membership().get_groups_of(id).empty()) {
    arrival_end_time_ = context_.get_time() + context_.settings.rebuild_delay;
  }
}

void ServerMonitor::end_session(ServerId server) {
  servers_[server].session.reset();
  replicas_.end_session(server);
  expect_report(server);
  slow_server_detector_.end_session(server);
}

void ServerMonitor::record_report(ServerId id, const wire::ServerReport& report,
                                  absl::FunctionRef<void(uint64_t)> on_progress) {
  Server& server = servers_[id];
  Session& session = *server.session;
  report_time_ = context_.get_time();
  if (get_report_delay(id) >= context_.timeouts.overdue_report)
    overload_.record_late_report(id, report_time_);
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
  clocks_.record_report(id, report);
  const size_t previous_slow_count = slow_server_detector_.get_slow_servers().size();
  slow_server_detector_.record_load(id, report.inbound_load(), report.transferred_bytes());
  for (const ServerId slow_server :
       slow_server_detector_.get_slow_servers() | std::views::drop(previous_slow_count)) {
    context_.increment_metric("slow_servers_total");
    context_.runtime.log(LogLevel::kWarning,
                         "server {} accepts writes more slowly than the others; writers skip it",
                         slow_server);
  }
  session.has_report = true;
  session.map_version = report.map_version();
  session.used_bytes = report.used_bytes();
  session.available_bytes = report.available_bytes();
  session.transferred_bytes = report.transferred_bytes();
  session.has_failing_learner = report.has_failing_learner();
  session.remaining_transfer_bytes = report.remaining_transfer_bytes();
  skip_planner_.record_backlog(id, report.remaining_transfer_bytes());
  for (const auto& container : report.containers()) {
    if (replicas_.record_report(id, container)) on_progress(container.container());
  }
}

void ServerMonitor::expect_report(ServerId server) {
  servers_[server].due_time = std::min(servers_[server].due_time, context_.get_time());
}

bool ServerMonitor::is_suspected(ServerId id, Duration now) const {
  const Server& server = servers_[id];
  if (server.disk_failure_time) return true;
  const Duration delay = std::max(now - server.due_time, Duration::zero());
  if (is_overloaded() && (server.session || !server.was_seen) &&
      delay < context_.settings.lag_timeout)
    return false;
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

Duration ServerMonitor::get_remaining_maintenance(ServerId server) const {
  const uint64_t end_ms = context_.state.get_maintenance().get_server_end_ms(server);
  if (end_ms == 0) return {};
  return std::chrono::milliseconds(end_ms - std::min(end_ms, context_.get_uptime_ms()));
}

Duration ServerMonitor::get_rebuild_wait(ServerId server) const {
  Duration elapsed = get_down_duration_excluding_outages(server);
  if (const uint64_t end_ms = context_.state.get_maintenance().get_server_end_ms(server)) {
    using std::chrono::milliseconds;
    elapsed =
        std::min<Duration>(elapsed, milliseconds(context_.get_uptime_ms()) - milliseconds(end_ms));
  }
  return context_.settings.rebuild_delay - elapsed;
}

Duration ServerMonitor::get_inherited_down_duration(ServerId server) const {
  if (servers_[server].was_working || outage_end_time_ != Duration::zero()) return {};
  return context_.inherited_timers.get_elapsed({stored::Timers::SERVER_DOWN, 0, server.value});
}

void ServerMonitor::collect_timers(TimerSet& timers) const {
  skip_planner_.collect_timers(timers);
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

EpochNumber ServerMonitor::find_epoch_with_copies(uint64_t container, GroupId group,
                                                  int copy_count) const {
  const Membership& membership = context_.get_membership();
  const ReplicaTracker::Reports& reports = replicas_.get_reports(container);
  absl::InlinedVector<std::tuple<EpochNumber, uint32_t, uint32_t>, kMaxMemberCount> replicas;
  for (const Membership::Replica& replica : membership.get_replicas(group)) {
    replicas.emplace_back(reports.get_durable_through(group, replica.server, replica.assignment),
                          replica.slot, replica.domain);
  }
  std::ranges::sort(replicas, std::greater());
  CopySet copies(membership.get_layout(group).data_count);
  for (const auto& [epoch, slot, domain] : replicas) {
    copies.add_member(slot, domain);
    if (copies.count_copies() >= copy_count) return epoch;
  }
  return 0;
}

MemberMask ServerMonitor::find_lagging_members(GroupId group, ReplicaTracker::Lag max_lag) const {
  return find_lagging_members(group, max_lag, [this](ServerId server) { return is_up(server); });
}

MemberMask ServerMonitor::find_lagging_members(
    GroupId group, ReplicaTracker::Lag max_lag,
    absl::FunctionRef<bool(ServerId)> is_server_up) const {
  const auto& members = context_.get_membership().get_group(group).members();
  MemberMask mask;
  for (int index = 0; index < members.size(); ++index) {
    mask[index] = !is_server_up(ServerId(members[index].server())) ||
                  replicas_.get_lag(group, members[index]) > max_lag;
  }
  return mask;
}

stored::Witness ServerMonitor::make_witness(GroupId group, const wire::Member& member) const {
  stored::Witness witness;
  witness.set_server(member.server());
  witness.set_assignment(member.assignment());
  const std::optional<Session>& session = servers_[ServerId(member.server())].session;
  if (!session) return witness;
  witness.set_incarnation(session->incarnation);
  for (const auto& [id, container] : context_.state.get_containers()) {
    const EpochNumber epoch = get_durable_through(id, group, member);
    if (epoch == 0) continue;
    witness.add_containers(id);
    witness.add_durable_through(epoch);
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
    server.set_remaining_maintenance_ms(get_remaining_maintenance(id) / kMillisecond);
    if (is_suspected(id) && server.group_count() != 0) {
      const bool is_active = server.entry().state() == wire::ServerEntry::ACTIVE;
      server.set_rebuild_wait_ms(
          is_active ? std::max(get_rebuild_wait(id), Duration::zero()) / kMillisecond : 0);
    }
    if (const std::optional<Session>& session = servers_[id].session) {
      server.set_remaining_transfer_bytes(session->remaining_transfer_bytes);
      server.set_used_bytes(session->used_bytes);
      server.set_available_bytes(session->available_bytes);
      status.set_rebuild_remaining_bytes(status.rebuild_remaining_bytes() +
                                         session->remaining_transfer_bytes);
    }
    if (has_stuck_learners(id)) *status.add_problems() = describe_stuck_learners(id);
    if (skip_planner_.has_excess_backlog(id)) *status.add_problems() = describe_excess_backlog(id);
  }
  const uint64_t uptime_ms = context_.get_uptime_ms();
  for (const uint64_t end_ms :
       context_.state.get_maintenance().save_state().coordinator_end_uptime_ms()) {
    status.add_remaining_coordinator_maintenance_ms(end_ms - std::min(end_ms, uptime_ms));
  }
  const auto is_server_up = [&](ServerId id) { return status.servers(id.value).is_up(); };
  const auto get_up_since_ms = [&](ServerId id) {
    return is_server_up(id) ? std::optional(servers_[id].up_since_ms) : std::nullopt;
  };
  for (const GroupId group : membership.get_group_ids()) {
    const auto& members = membership.get_group(group).members();
    const MemberMask lagging_members =
        find_lagging_members(group, ReplicaTracker::Lag::kNone, is_server_up);
    const int complete_count = membership.count_copies(group, ~lagging_members);
    bool is_moving = members.size() > membership.get_layout(group).get_member_count();
    for (int index = 0; index < members.size(); ++index) {
      const wire::Member& member = members[index];
      auto& server = *status.mutable_servers(member.server());
      is_moving |= server.entry().state() != wire::ServerEntry::ACTIVE ||
                   (!server.is_up() && is_lost(ServerId(member.server())));
      if (lagging_members[index]) {
        server.set_incomplete_group_count(server.incomplete_group_count() + 1);
      }
    }
    if (complete_count < kReplicaCount) {
      const MemberMask late_members =
          find_lagging_members(group, ReplicaTracker::Lag::kDeferred, is_server_up);
      if (complete_count >= kMinCopyCount &&
          membership.count_copies(group, ~late_members) >= kReplicaCount) {
        status.set_replicating_group_count(status.replicating_group_count() + 1);
      } else {
        status.set_degraded_group_count(status.degraded_group_count() + 1);
        if (complete_count >= kMinCopyCount &&
            is_routine_lag(context_, replicas_, group, late_members, get_up_since_ms)) {
          status.set_catching_up_group_count(status.catching_up_group_count() + 1);
        }
      }
    }
    status.set_unavailable_group_count(status.unavailable_group_count() + (complete_count == 0));
    status.set_moving_group_count(status.moving_group_count() + is_moving);
  }
  for (const GroupLayout& layout : membership.get_layouts()) {
    wire::ClusterStatus::Layout& entry = *status.add_layouts();
    *entry.mutable_layout() = encode_layout(layout);
    entry.set_container_count(
        std::ranges::count_if(context_.state.get_containers(), [&](const auto& container) {
          return layout.contains_group(GroupId(container.second.get_layout().first_group));
        }));
  }
  add_space_problems(context_, space_, status);
  return status;
}

}  // namespace epochstore::coordinator
