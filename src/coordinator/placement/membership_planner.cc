#include "coordinator/placement/membership_planner.h"

#include <algorithm>
#include <limits>

#include "coordinator/placement/server_loads.h"

namespace epochstore::coordinator {
namespace {

constexpr auto kMapDistributionTimePerServer = std::chrono::milliseconds(1);
constexpr size_t kUrgentLearnersPerServer = 2;
// A removal's witnesses cover every container, so this bounds the time to plan and apply an entry.
constexpr size_t kMaxWitnessedContainerCount = size_t{1} << 15;

using Members = std::vector<const wire::Member*>;

bool is_departing(const wire::Member& member) { return member.departure_version() != 0; }

class Planner {
 public:
  Planner(const LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor), membership_(context.get_membership()) {
    classify_servers();
    for (const auto& [id, container] : context.state.get_containers()) {
      for (const auto& [number, epoch] : container.get_open_epochs()) {
        oldest_open_version_ = std::min(oldest_open_version_, epoch.get_open_map_version());
      }
    }
    can_unblock_commits_ = oldest_open_version_ != kNoOpenEpoch &&
                           (!monitor.is_majority_down() || has_live_member_in_every_group());
  }

  MembershipPlan make_plan(bool may_rebalance) {
    plan_.changes.set_map_version(membership_.get_map().version());
    std::vector<GroupId> settled_groups;
    std::vector<std::pair<GroupId, Members>> unsettled_groups;
    for (const GroupId group : membership_.get_group_ids()) {
      if (is_settled(group)) {
        settled_groups.push_back(group);
      } else {
        unsettled_groups.emplace_back(group, choose_kept_members(group));
      }
    }
    may_rebalance &= !has_missing_server_ && unsettled_groups.empty();
    if (unsettled_groups.empty() && !may_rebalance) return std::move(plan_);

    ServerLoads loads(membership_.get_map(), membership_.list_weights());
    for (const GroupId group : settled_groups) {
      for (const auto& member : membership_.get_group(group).members()) {
        loads.add_replicas(ServerId(member.server()), 1);
      }
    }
    for (const auto& [group, kept] : unsettled_groups) {
      for (const wire::Member* member : kept) loads.add_replicas(ServerId(member->server()), 1);
      urgent_learner_count_ += has_urgent_learner(group);
    }
    for (const ServerId server : servers_.get_ids()) {
      if (servers_[server].is_up && !servers_[server].is_leaving &&
          !monitor_.has_stuck_learners(server)) {
        loads.add_candidate(server);
      }
    }
    if (unsettled_groups.empty() && loads.is_balanced()) return std::move(plan_);

    for (const auto& [group, kept] : unsettled_groups) {
      promote_learners(group);
      const bool has_cancelled_departure = update_departures(group, kept);
      if (!add_learner(group, kept, loads) && !has_cancelled_departure) remove_member(group, kept);
    }
    if (may_rebalance) rebalance_groups(settled_groups, loads);
    return std::move(plan_);
  }

 private:
  struct Server {
    bool is_up = false;
    bool is_down = false;     // For long enough that a commit should not wait for its return.
    bool is_lost = false;     // For rebuild_delay.
    bool is_leaving = false;  // Lost, draining or removed.
  };

  void classify_servers() {
    const Settings& settings = context_.settings;
    // Widespread suspicion usually means overload, which the transfers of learners would add to.
    const Duration down_timeout = monitor_.is_suspicion_widespread()
                                      ? context_.timeouts.overload_learner_delay
                                      : settings.suspect_timeout;
    for (const ServerId id : membership_.get_server_ids()) {
      Server& server = servers_.emplace_back();
      server.is_up = monitor_.is_up(id);
      server.is_lost = monitor_.is_lost(id);
      server.is_down = monitor_.get_down_duration(id) >= down_timeout || server.is_lost;
      server.is_leaving =
          server.is_lost || membership_.get_server(id).state() != wire::ServerEntry::ACTIVE;
      has_missing_server_ |=
          !server.is_up && !server.is_leaving && !membership_.get_groups_of(id).empty();
    }
  }

  bool has_live_member_in_every_group() const {
    return std::ranges::all_of(membership_.get_map().groups(), [this](const auto& group) {
      return std::ranges::any_of(group.members(), [this](const wire::Member& member) {
        return servers_[ServerId(member.server())].is_up;
      });
    });
  }

  // These take time in proportion to the cluster's size, and a server that is merely down needs
  // neither.
  const ServerLoads::Limits& get_forecast_limits() {
    return get_limits(forecast_limits_, &SpaceMonitor::Forecast::required_bytes);
  }
  const ServerLoads::Limits& get_retained_limits() {
    return get_limits(retained_limits_, &SpaceMonitor::Forecast::retained_bytes);
  }
  const ServerLoads::Limits& get_limits(ServerLoads::Limits& limits,
                                        double SpaceMonitor::Forecast::* demand) const {
    if (limits.empty()) limits = monitor_.get_space().list_max_group_counts(demand);
    return limits;
  }

  bool is_caught_up(GroupId group, const wire::Member& member) const {
    return servers_[ServerId(member.server())].is_up &&
           monitor_.get_replicas().get_lag(group, member) == ReplicaTracker::Lag::kNone;
  }

  bool is_live(const wire::Member& member) const {
    return !servers_[ServerId(member.server())].is_down && !is_stuck(member);
  }

  bool is_stuck(const wire::Member& member) const {
    return member.is_learner() && monitor_.has_stuck_learners(ServerId(member.server()));
  }

  // A move that only balances the load keeps a stuck learner, so that its problem stays visible.
  bool is_abandoned(GroupId group, const wire::Member& member) const {
    if (!is_stuck(member) || is_caught_up(group, member)) return false;
    const auto& members = membership_.get_group(group).members();
    return !member.has_replaced_server() || members.size() != kReplicaCount + 1 ||
           std::ranges::any_of(members, [this](const wire::Member& other) {
             return servers_[ServerId(other.server())].is_leaving;
           });
  }

  int count_live_domains(GroupId group) const {
    return membership_.count_domains(group, [this](const auto& member) { return is_live(member); });
  }

  // Whether one of the group's only two live failure domains has just a learner.
  bool has_urgent_learner(GroupId group) const {
    const auto is_live_and_promoted = [this](const wire::Member& member) {
      return is_live(member) && !member.is_learner();
    };
    return count_live_domains(group) == kMinCopyCount &&
           membership_.count_domains(group, is_live_and_promoted) < kMinCopyCount;
  }

  bool is_settled(GroupId group) const {
    const auto& members = membership_.get_group(group).members();
    // A server may have moved into another member's failure domain.
    return members.size() == kReplicaCount &&
           membership_.count_domains(group, ~MemberMask()) == kReplicaCount &&
           std::ranges::none_of(members, [this](const wire::Member& member) {
             const Server& server = servers_[ServerId(member.server())];
             return member.is_learner() || is_departing(member) || server.is_down ||
                    server.is_leaving;
           });
  }

  // The members that the group should end with: up to three, in distinct failure domains. Complete
  // ones go first, and then older ones, so a learner is undone if the members it covered return.
  // With `may_keep_leaving`, live members that are leaving fill the remaining domains.
  Members choose_kept_members(GroupId group, bool may_keep_leaving = false) const {
    const auto& members = membership_.get_group(group).members();
    const auto is_being_replaced = [&](ServerId server) {
      return std::ranges::any_of(members, [&](const wire::Member& member) {
        return member.has_replaced_server() && member.replaced_server() == server.value &&
               !servers_[ServerId(member.server())].is_leaving && !is_abandoned(group, member);
      });
    };
    std::vector<std::tuple<bool, bool, bool, bool, uint64_t, int>> ranking;
    for (int index = 0; index < members.size(); ++index) {
      const wire::Member& member = members[index];
      const Server& server = servers_[ServerId(member.server())];
      if (server.is_leaving && !(may_keep_leaving && server.is_up)) continue;
      if (is_abandoned(group, member)) continue;
      ranking.emplace_back(server.is_leaving,
                           is_departing(member) || is_being_replaced(ServerId(member.server())),
                           !is_caught_up(group, member), !server.is_up, member.assignment(), index);
    }
    std::ranges::sort(ranking);
    Members kept;
    for (const auto& rank : ranking) {
      const wire::Member& member = members[std::get<int>(rank)];
      if (kept.size() < kReplicaCount && std::ranges::none_of(kept, [&](const wire::Member* other) {
            return membership_.get_domain(ServerId(other->server())) ==
                   membership_.get_domain(ServerId(member.server()));
          })) {
        kept.push_back(&member);
      }
    }
    return kept;
  }

  void promote_learners(GroupId group) {
    for (const wire::Member& member : membership_.get_group(group).members()) {
      if (!member.is_learner() || !is_caught_up(group, member)) continue;
      auto& promotion = *plan_.changes.add_promotions();
      promotion.set_group(group.value);
      promotion.set_server(member.server());
    }
  }

  void add_departure(GroupId group, const wire::Member& member, bool is_cancelled) {
    context_.increment_metric(is_cancelled ? "cancelled_departures_total" : "departures_total");
    auto& departure = *plan_.changes.add_departures();
    departure.set_group(group.value);
    departure.set_server(member.server());
    departure.set_is_cancelled(is_cancelled);
  }

  // Cancels the departure of a member that is kept after all, or without which writes have no
  // quorum, and returns whether there is one. A server that cannot return departs ahead of its
  // rebuild, which then ends one map change sooner.
  bool update_departures(GroupId group, const Members& kept) {
    const auto& members = membership_.get_group(group).members();
    const bool has_quorum = membership_.count_domains(group, [this](const wire::Member& member) {
      return !is_departing(member) && is_live(member);
    }) >= kMinCopyCount;
    bool has_cancelled = false;
    for (const wire::Member& member : members) {
      const Server& server = servers_[ServerId(member.server())];
      if (!is_departing(member)) {
        if (is_removed_and_down(ServerId(member.server()))) add_departure(group, member, false);
      } else if (std::ranges::count(kept, &member) != 0 || (server.is_up && !has_quorum)) {
        add_departure(group, member, true);
        has_cancelled = true;
      }
    }
    return has_cancelled;
  }

  bool is_removed_and_down(ServerId server) const {
    return !servers_[server].is_up &&
           membership_.get_server(server).state() == wire::ServerEntry::REMOVED;
  }

  // A server that has yet to apply its removal from a group would acknowledge batches of the new
  // assignment, and then drop them with the old one.
  bool can_join_group(ServerId server) const {
    return monitor_.get_map_version(server) >= membership_.get_process(server).removal_version();
  }

  bool add_learner(GroupId group, const Members& kept, ServerLoads& loads) {
    const wire::GroupEntry& entry = membership_.get_group(group);
    if (entry.members_size() >= kMaxMemberCount) return false;
    std::vector<ServerId> peers;
    for (const wire::Member& member : entry.members()) {
      if (is_live(member)) peers.push_back(ServerId(member.server()));
    }
    const int live_count = count_live_domains(group);
    const bool blocks_commit = live_count == 1 && can_unblock_commits_;
    if (blocks_commit && urgent_learner_count_ >= kUrgentLearnersPerServer * servers_.size()) {
      return false;
    }
    if (!blocks_commit) {
      if (kept.size() == kReplicaCount) return false;
      peers.clear();
      for (const wire::Member* member : kept) peers.push_back(ServerId(member->server()));
    }
    const auto choose_server = [&](const ServerLoads::Limits& limits) {
      return loads.choose_server(entry, peers, limits);
    };
    // A missing copy of committed data outranks a checkpoint that is only forecast. A group with
    // one live failure domain stops all checkpoints, so it takes any space.
    auto server = choose_server(get_forecast_limits());
    if (!server && live_count < kReplicaCount) server = choose_server(get_retained_limits());
    if (!server && live_count == 1) server = choose_server({});
    if (!server || !can_join_group(*server)) return false;
    context_.increment_metric(blocks_commit ? "urgent_learners_total" : "rebuild_learners_total");
    urgent_learner_count_ += blocks_commit;
    loads.add_replicas(*server, 1);
    auto& addition = *plan_.changes.add_additions();
    addition.set_group(group.value);
    addition.set_server(server->value);
    return true;
  }

  // The surplus member may hold one of the two acknowledged copies of an undecided epoch's batch.
  // So it first departs, and is removed once the epochs that opened before that are decided.
  void remove_member(GroupId group, Members kept) {
    const auto& members = membership_.get_group(group).members();
    if (members.size() <= kReplicaCount) return;
    // A full group has to make room for a learner. So leaving members serve as witnesses, and two
    // suffice for a dead member or if the group has no third domain.
    const bool is_full = members.size() >= kMaxMemberCount;
    if (is_full) kept = choose_kept_members(group, /*may_keep_leaving=*/true);
    const auto get_priority = [this](const wire::Member& member) {
      return std::tuple(!servers_[ServerId(member.server())].is_up, is_departing(member),
                        is_stuck(member));
    };
    const wire::Member* surplus = nullptr;
    for (const wire::Member& member : members) {
      if (std::ranges::find(kept, &member) != kept.end()) continue;
      if (!surplus || get_priority(member) > get_priority(*surplus)) surplus = &member;
    }
    const bool needs_fewer_witnesses =
        is_full && (servers_[ServerId(surplus->server())].is_down || kept.size() < kReplicaCount);
    const int required_count = needs_fewer_witnesses ? kMinCopyCount : kReplicaCount;
    if (oldest_open_version_ < surplus->departure_version()) return;

    std::erase_if(kept, [&](const wire::Member* member) { return !is_caught_up(group, *member); });
    if (std::ssize(kept) < required_count) return;
    if (!is_departing(*surplus)) {
      if (!is_removed_and_down(ServerId(surplus->server()))) add_departure(group, *surplus, false);
      return;
    }
    if (witnessed_container_count_ >= kMaxWitnessedContainerCount) return;
    witnessed_container_count_ += context_.state.get_containers().size();
    stored::ChangeMembers::Removal removal;
    for (const wire::Member* member : kept) {
      stored::Witness witness = monitor_.make_witness(group, *member);
      if (context_.state.is_complete(group, witness)) *removal.add_witnesses() = std::move(witness);
    }
    if (removal.witnesses_size() < required_count) {
      plan_.has_delayed_removal = true;
      return;
    }
    removal.set_group(group.value);
    removal.set_server(surplus->server());
    *plan_.changes.add_removals() = std::move(removal);
  }

  // A group's only lagging member may move, and goes first: after the change to a smaller drive,
  // its server has no room to catch up. Other members wait until the group has none.
  std::vector<ServerLoads::Replica> list_movable_replicas(
      const std::vector<GroupId>& groups) const {
    IdVector<GroupId, MemberMask> lagging_members(membership_.get_group_count());
    for (const GroupId group : groups)
      lagging_members[group] = monitor_.find_lagging_members(group);
    std::vector<ServerLoads::Replica> replicas;
    for (const size_t lagging_count : {1, 0}) {
      for (const GroupId group : groups) {
        if (lagging_members[group].count() != lagging_count) continue;
        const auto& members = membership_.get_group(group).members();
        for (int index = 0; index < members.size(); ++index) {
          if (lagging_count == 1 && !lagging_members[group][index]) continue;
          replicas.push_back({group, ServerId(members[index].server())});
        }
      }
    }
    return replicas;
  }

  void rebalance_groups(const std::vector<GroupId>& groups, ServerLoads& loads) {
    for (const ServerLoads::Move& move :
         loads.plan_moves(list_movable_replicas(groups), get_forecast_limits())) {
      if (!can_join_group(move.target)) continue;
      context_.increment_metric("rebalance_learners_total");
      auto& addition = *plan_.changes.add_additions();
      addition.set_group(move.group.value);
      addition.set_server(move.target.value);
      addition.set_replaced_server(move.source.value);
    }
  }

  static constexpr uint64_t kNoOpenEpoch = std::numeric_limits<uint64_t>::max();

  const LeaderContext& context_;
  const ServerMonitor& monitor_;
  const Membership& membership_;
  IdVector<ServerId, Server> servers_;
  ServerLoads::Limits forecast_limits_;  // Group counts that leave room for the next checkpoint.
  ServerLoads::Limits retained_limits_;  // Group counts at which the retained epochs fit.
  bool has_missing_server_ = false;
  size_t urgent_learner_count_ = 0;
  size_t witnessed_container_count_ = 0;
  bool can_unblock_commits_ = false;             // By a learner in each group with one live domain.
  uint64_t oldest_open_version_ = kNoOpenEpoch;  // The lowest map version at which one opened.
  MembershipPlan plan_;
};

}  // namespace

MembershipPlan plan_membership(const LeaderContext& context, const ServerMonitor& monitor,
                               bool may_rebalance) {
  return Planner(context, monitor).make_plan(may_rebalance);
}

void MembershipDriver::handle_tick() {
  const Duration now = context_.get_time();
  if (is_change_proposed_ || (now < next_plan_time_ && !is_pausing_commits())) return;
  const Membership& membership = context_.get_membership();
  const bool may_rebalance = now >= next_rebalance_time_;
  if (may_rebalance) next_rebalance_time_ = now + context_.settings.suspect_timeout;
  next_plan_time_ = now + context_.settings.heartbeat_interval;

  MembershipPlan plan = plan_membership(context_, monitor_, may_rebalance);
  if (count_changes(plan.changes) == 0) {
    record_delay(plan.has_delayed_removal);
    return;
  }
  next_plan_time_ += kMapDistributionTimePerServer * membership.get_server_count();
  propose_plan(std::move(plan));
}

void MembershipDriver::propose_plan(MembershipPlan plan) {
  const stored::ChangeMembers& changes = plan.changes;
  context_.runtime.log(
      LogLevel::kInfo,
      "changing map version {}: {} additions, {} promotions, {} departures, {} removals",
      changes.map_version(), changes.additions_size(), changes.promotions_size(),
      changes.departures_size(), changes.removals_size());
  context_.increment_metric("member_removals_total", changes.removals_size());
  stored::Command command;
  *command.mutable_change_members() = std::move(plan.changes);
  is_change_proposed_ = true;
  context_.proposer.propose_command(
      std::move(command),
      [this, has_delayed_removal = plan.has_delayed_removal](const Reply& reply) {
        is_change_proposed_ = false;
        if (!reply.is_ok()) context_.increment_metric("refused_member_changes_total");
        record_delay(has_delayed_removal || !reply.is_ok());
      });
}

void MembershipDriver::record_delay(bool is_removal_delayed) {
  const Duration now = context_.get_time();
  const bool has_pause_ended = delay_start_time_ && !is_pausing_commits() &&
                               now - *delay_start_time_ >= context_.settings.lag_timeout;
  if (!is_removal_delayed || has_pause_ended) {
    delay_start_time_.reset();
  } else if (!delay_start_time_) {
    delay_start_time_ = now;
  }
}

bool MembershipDriver::is_pausing_commits() const {
  if (!delay_start_time_) return false;
  const Duration pause = context_.get_time() - *delay_start_time_ - context_.settings.lag_timeout;
  return pause >= Duration::zero() && pause < context_.settings.suspect_timeout;
}

}  // namespace epochstore::coordinator
