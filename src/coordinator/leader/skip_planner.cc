#include "coordinator/leader/skip_planner.h"

#include <algorithm>
#include <ranges>

#include "common/hash.h"
#include "common/lookup.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {
namespace {

using std::chrono::milliseconds;
using stored::Timers;

// An update visits every group of the slow servers. A new verdict or suspicion does not wait.
constexpr int kHeartbeatsPerUpdate = 2;
// An epoch that stays open for this multiple of a server's delay loses little by its repair, and
// must not keep other containers' writers from skipping the other members.
constexpr int kMaxGapAgeFactor = 100;
// Slow servers whose delays differ by less than this factor divide their common groups.
constexpr int kSimilarDelayFactor = 2;

}  // namespace

SkipPlanner::SkipPlanner(const LeaderContext& context, SlowServerDetector& detector,
                         const ReplicaTracker& replicas)
    : context_(context), detector_(detector), replicas_(replicas) {
  for (const Timers::Timer& timer : context.state.get_timers().timers()) {
    const ServerId id(static_cast<uint32_t>(timer.id()));
    const milliseconds elapsed(timer.elapsed_ms());
    if (timer.kind() == Timers::SERVER_BACKLOG) {
      servers_[id].missed_duration = servers_[id].longest_missed_duration = elapsed;
    } else if (timer.kind() == Timers::SERVER_SLOW) {
      servers_[id].delay = elapsed;
      detector.restore_verdict(id);
    } else if (timer.kind() == Timers::SERVER_FAILED) {
      servers_[id].failure_duration = elapsed;
      servers_[id].failure_time = get_uptime();
    } else if (timer.kind() == Timers::MEMBER_SKIPPED) {
      servers_[id].delay = elapsed;
      servers_[id].skip_times[GroupId(static_cast<uint32_t>(timer.scope()))] = get_uptime();
    }
  }
}

void SkipPlanner::collect_timers(TimerSet& timers) const {
  if (!allows_protocol_9(context_.get_membership().get_map())) return;
  for (const auto& [id, server] : servers_) {
    timers.set_elapsed({Timers::SERVER_BACKLOG, 0, id.value}, server.missed_duration);
    if (detector_.is_slow(id)) timers.set_elapsed({Timers::SERVER_SLOW, 0, id.value}, server.delay);
    timers.set_elapsed({Timers::SERVER_FAILED, 0, id.value}, server.failure_duration);
    for (const auto& [group, time] : server.skip_times) {
      timers.set_elapsed({Timers::MEMBER_SKIPPED, group.value, id.value}, server.delay);
    }
  }
}

void SkipPlanner::record_heartbeat(const wire::HeartbeatRequest& heartbeat) {
  for (const ServerId id : view_as_ids<ServerId>(heartbeat.skipped_failed_servers())) {
    if (id.value >= context_.get_membership().get_server_count()) continue;
    servers_[id].failure_report_end_time =
        get_uptime() + context_.timeouts.writer_heartbeat_interval;
  }
  for (const ServerId id : view_as_ids<ServerId>(heartbeat.skipped_slow_servers())) {
    if (Server* const server = find_or_null(servers_, id)) server->has_skip_report = true;
  }
}

void SkipPlanner::record_backlog(ServerId server, uint64_t byte_count) {
  if (Server* const entry = find_or_null(servers_, server)) entry->backlog_bytes = byte_count;
}

// A slow server may lack one checkpoint, since it can usually fetch that before the next. Its last
// report precedes this commit, and so has what remains of the earlier ones.
void SkipPlanner::record_commit(const AppliedCommit& commit) {
  const Container* const container =
      find_or_null(context_.state.get_containers(), commit.id.container);
  for (auto& [id, server] : servers_) {
    if (container == nullptr || !detector_.is_slow(id) ||
        !std::ranges::binary_search(commit.copies.missing_copies, id, {},
                                    &CommitCopies::MissingCopy::server)) {
      continue;
    }
    const wire::EpochInfo info = container->describe_epoch(commit.id.epoch);
    if (!info.has_open_uptime_ms()) continue;
    const Duration duration = milliseconds(info.decision_uptime_ms() - info.open_uptime_ms());
    server.missed_duration += duration;
    server.longest_missed_duration = std::max(server.longest_missed_duration, duration);
    if (server.missed_duration - server.longest_missed_duration >= context_.settings.lag_timeout &&
        static_cast<double>(server.backlog_bytes) >=
            detector_.estimate_received_bytes(server.longest_missed_duration / 2) &&
        !std::exchange(server.has_excess_backlog, true)) {
      context_.increment_metric("slow_server_backlogs_total");
      context_.runtime.log(LogLevel::kWarning,
                           "server {} does not catch up between epochs; writers now wait for it",
                           id);
    }
  }
}

bool SkipPlanner::has_excess_backlog(ServerId server) const {
  return servers_.contains(server) && servers_.at(server).has_excess_backlog;
}

bool SkipPlanner::may_be_skipped(ServerId server) const {
  return detector_.is_slow(server) ||
         (servers_.contains(server) && !servers_.at(server).skip_times.empty());
}

std::vector<ServerId> SkipPlanner::list_skipped_servers() const {
  std::vector<ServerId> servers = detector_.get_slow_servers();
  for (const auto& [id, server] : servers_) {
    if (!server.skip_times.empty() && !detector_.is_slow(id)) servers.push_back(id);
  }
  return servers;
}

void SkipPlanner::handle_tick(std::span<const ServerId> suspected_servers) {
  const Duration elapsed = get_uptime() - update_time_;
  if (elapsed < kHeartbeatsPerUpdate * context_.settings.heartbeat_interval &&
      std::ranges::equal(suspected_servers, suspected_servers_) &&
      detector_.get_slow_servers() == slow_servers_) {
    return;
  }
  update_time_ = get_uptime();
  suspected_servers_.assign(suspected_servers.begin(), suspected_servers.end());
  slow_servers_ = detector_.get_slow_servers();
  for (const ServerId id : slow_servers_) servers_.try_emplace(id);
  if (!servers_.empty()) oldest_epoch_ = find_oldest_epoch();
  for (auto entry = servers_.begin(); entry != servers_.end();) {
    const bool is_needed = update_server(entry->first, entry->second, elapsed);
    entry = is_needed ? std::next(entry) : servers_.erase(entry);
  }
  update_plan();
}

SkipPlanner::OldestEpoch SkipPlanner::find_oldest_epoch() const {
  OldestEpoch oldest;
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      const milliseconds open_time(epoch.describe_epoch().open_uptime_ms());
      oldest.open_time = std::min<Duration>(oldest.open_time, open_time);
      oldest.map_version = std::min(oldest.map_version, epoch.get_open_map_version());
    }
  }
  return oldest;
}

bool SkipPlanner::is_suspected(ServerId server) const {
  return std::ranges::binary_search(suspected_servers_, server);
}

bool SkipPlanner::is_late(GroupId group, ServerId server) const {
  const wire::Member& member = *find_member(context_.get_membership().get_group(group), server);
  return !member.is_learner() && replicas_.get_lag(group, member) == ReplicaTracker::Lag::kLate;
}

bool SkipPlanner::update_server(ServerId id, Server& server, Duration elapsed) const {
  const Duration now = update_time_;
  const bool is_slow = detector_.is_slow(id);
  // The estimate ends with the server's queue, but what writers have dropped is still missing.
  if (server.skip_times.empty() && !server.has_skip_report) server.delay = {};
  if (is_slow) server.delay = std::max(server.delay, detector_.estimate_delay(id));
  if (oldest_epoch_.open_time <= now && now < server.failure_report_end_time) {
    server.failure_time = now;
    server.failure_duration += elapsed;
  }
  if (std::exchange(server.has_skip_report, false)) {
    // Writers skip at the end of an epoch, and their report often arrives in the next one.
    const Duration skip_time = now - elapsed - context_.timeouts.writer_heartbeat_interval;
    for (const GroupId group : server.skippable_groups) server.skip_times[group] = skip_time;
  }
  const auto is_obsolete = [&](Duration time) {
    return time < oldest_epoch_.open_time ||
           (now - time) / kMaxGapAgeFactor > server.delay + server.failure_duration;
  };
  if (server.failure_time && is_obsolete(*server.failure_time)) {
    server.failure_time.reset();
    server.failure_duration = {};
  }
  if (std::erase_if(server.skip_times,
                    [&](const auto& entry) { return is_obsolete(entry.second); }) != 0) {
    server.skippable_groups.clear();  // The next epoch chooses anew.
  }
  if (server.missed_duration != Duration::zero() &&
      std::ranges::none_of(context_.get_membership().get_groups_of(id),
                           [&](GroupId group) { return is_late(group, id); })) {
    server.missed_duration = server.longest_missed_duration = {};
  }
  // It catches up almost only while it is idle, and skipping it again uses that time.
  server.has_excess_backlog &= is_slow && server.missed_duration != Duration::zero();
  if (!is_slow) server.skippable_groups.clear();
  return is_slow || server.failure_time || !server.skip_times.empty() ||
         server.missed_duration != Duration::zero();
}

// A member that is down or catches up cannot certify, whatever it receives. The others need their
// delay to become complete, or k + 1 times as much if that takes a repair. The current choice
// counts as needing one, since writers report their skips later. A slow server's report is often
// late, so only the writers decide whether it has failed.
ServerId SkipPlanner::choose_omitted_member(GroupId group) const {
  const Membership& membership = context_.get_membership();
  const int repair_factor = static_cast<int>(membership.get_layout(group).data_count) + 1;
  struct Candidate {
    bool is_suspected = false;
    bool is_catching_up = false;
    Duration cost{};
    bool is_slow = false;
    ServerId server;

    auto operator<=>(const Candidate&) const = default;
  };
  const auto hash_member = [group](const Membership::Replica& replica) {
    return compute_hash64({}, uint64_t{group.value} << 32 | replica.server.value);
  };
  auto slow_replicas =
      membership.get_replicas(group) |
      std::views::filter([this](const auto& replica) { return detector_.is_slow(replica.server); });
  const ServerId preferred_server = std::ranges::max(slow_replicas, {}, hash_member).server;
  Candidate choice;
  for (const Membership::Replica& replica : membership.get_replicas(group)) {
    if (replica.is_learner) continue;
    const ServerId id = replica.server;
    Candidate candidate{
        .is_suspected = is_suspected(id) && !detector_.is_slow(id),
        .is_catching_up = replica.assignment > oldest_epoch_.map_version || is_late(group, id),
        .is_slow = detector_.is_slow(id),
        .server = id};
    if (const Server* const server = find_or_null(servers_, id)) {
      if (server->skip_times.contains(group) ||
          std::ranges::binary_search(server->skippable_groups, group)) {
        candidate.cost = repair_factor * server->delay;
      } else if (candidate.is_slow) {
        candidate.cost = server->delay / (id == preferred_server ? 1 : kSimilarDelayFactor);
      }
      candidate.cost += repair_factor * server->failure_duration;
    }
    choice = std::max(choice, candidate);
  }
  return choice.server;
}

// The next commit then waits for that catch-up, which the writes of its other groups would delay.
bool SkipPlanner::has_needed_catch_up(ServerId server) const {
  return std::ranges::any_of(context_.get_membership().get_groups_of(server), [&](GroupId group) {
    return is_late(group, server) && choose_omitted_member(group) != server;
  });
}

void SkipPlanner::update_plan() {
  const Membership& membership = context_.get_membership();
  plan_.Clear();
  std::map<ServerId, std::vector<GroupId>> skippable_groups;
  for (const ServerId id : slow_servers_) {
    wire::HeartbeatResponse::SlowServer& entry = *plan_.add_slow_server_plans();
    entry.set_server(id.value);
    const bool may_skip = !has_excess_backlog(id) || has_needed_catch_up(id);
    for (const GroupId group : membership.get_groups_of(id)) {
      const bool is_learner = find_member(membership.get_group(group), id)->is_learner();
      if (may_skip && (is_learner || choose_omitted_member(group) == id)) {
        skippable_groups[id].push_back(group);
      } else {
        entry.add_awaited_groups(group.value);
      }
    }
  }
  for (const ServerId id : slow_servers_) {
    servers_.at(id).skippable_groups = std::move(skippable_groups[id]);
  }
  if (!slow_servers_.empty()) add_skip_orders();
}

// Clients of protocol version 8 know only one order for all groups, which approximates the plan.
void SkipPlanner::add_skip_orders() {
  // Those clients use 0 for a stalled server.
  enum SkipOrder : uint32_t { kAlwaysOmitted = 1, kLacksBatches, kPartlyAwaited };
  std::map<ServerId, SkipOrder> orders;
  for (const wire::HeartbeatResponse::SlowServer& entry : plan_.slow_server_plans()) {
    const ServerId id(entry.server());
    if (!servers_.at(id).skippable_groups.empty()) plan_.add_slow_servers(id.value);
    orders.emplace(id, entry.awaited_groups().empty() ? kAlwaysOmitted : kPartlyAwaited);
  }
  for (const ServerId id : suspected_servers_) orders.emplace(id, kLacksBatches);
  for (const auto& [id, server] : servers_) orders.emplace(id, kLacksBatches);
  for (const auto& [id, order] : orders) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
    plan_.add_skipped_servers(id.value);
    plan_.add_skip_orders(order);
#pragma GCC diagnostic pop
  }
}

}  // namespace epochstore::coordinator
