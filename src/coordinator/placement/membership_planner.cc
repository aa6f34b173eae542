#include "coordinator/placement/membership_planner.h"

#include <algorithm>
#include <limits>

#include "common/hash.h"
#include "coordinator/placement/server_loads.h"

namespace epochstore::coordinator {
namespace {

constexpr auto kMapDistributionTimePerServer = std::chrono::milliseconds(1);
constexpr size_t kUrgentLearnersPerServer = 2;
// A removal's witnesses cover every container, so this bounds the time to plan and apply an entry.
constexpr size_t kMaxWitnessedContainerCount = size_t{1} << 15;
// A new learner's server gets a directive and sends a report for every container. These bound that
// work for one entry, except in groups with one live copy.
constexpr size_t kMaxAddedContainerReplicaCount = size_t{1} << 16;
constexpr size_t kMinAdditionLimit = 256;

using Members = std::vector<const wire::Member*>;
// The sort keys of a group's members, each ending with the member's index.
using Ranking = std::vector<std::tuple<bool, bool, bool, bool, uint64_t, int>>;

bool is_departing(const wire::Member& member) { return member.departure_version() != 0; }

bool has_slot(const Members& members, uint32_t slot) {
  return std::ranges::count(members, slot, &wire::Member::slot) != 0;
}

class Planner {
 public:
  Planner(const LeaderContext& context, const ServerMonitor& monitor, uint64_t recorded_map_version)
      : context_(context),
        monitor_(monitor),
        membership_(context.get_membership()),
        recorded_map_version_(recorded_map_version) {
    classify_servers();
    for (const auto& [id, container] : context.state.get_containers()) {
      for (const auto& [number, epoch] : container.get_open_epochs()) {
        oldest_open_version_ = std::min(oldest_open_version_, epoch.get_open_map_version());
      }
    }
    can_unblock_commits_ = oldest_open_version_ != kNoOpenEpoch &&
                           (!monitor.is_majority_down() || has_live_copy_of_every_group());
  }

  MembershipPlan make_plan(bool may_rebalance) {
    plan_.changes.set_map_version(membership_.get_map().version());
    std::vector<LayoutGroups> layouts;
    for (const GroupLayout& layout : membership_.get_layouts()) {
      LayoutGroups& groups = layouts.emplace_back(layout);
      for (const GroupId group : layout.get_group_ids()) {
        if (is_settled(group)) {
          groups.settled.push_back(group);
        } else {
          groups.unsettled.emplace_back(group, choose_kept_members(group));
          urgent_learner_count_ += has_urgent_learner(group);
        }
      }
      may_rebalance &= !has_missing_server_ && groups.unsettled.empty();
    }
    for (const LayoutGroups& groups : layouts) {
      if (may_rebalance || !groups.unsettled.empty()) plan_layout(groups, may_rebalance);
    }
    return std::move(plan_);
  }

 private:
  struct LayoutGroups {
    GroupLayout layout;
    std::vector<GroupId> settled;
    std::vector<std::pair<GroupId, Members>> unsettled;  // With their kept members.
  };
  struct Server {
    bool is_up = false;
    bool is_down = false;     // For long enough that a commit should not wait for its return.
    bool is_lost = false;     // For rebuild_delay.
    bool is_leaving = false;  // Lost, draining or removed.
    // It gets no new replica, since its stop was judged safe only for the groups that it has.
    bool is_in_maintenance = false;
  };

  // Each layout is balanced by itself, since a checkpoint loads the replicas of only one.
  void plan_layout(const LayoutGroups& groups, bool may_rebalance) {
    forecast_budget_.reset();
    retained_budget_.reset();
    ServerLoads loads(membership_.get_map(), membership_.list_weights());
    for (const GroupId group : groups.settled) {
      for (const auto& replica : membership_.get_replicas(group))
        loads.add_replicas(replica.server, 1);
    }
    for (const auto& [group, kept] : groups.unsettled) {
      for (const wire::Member* member : kept) loads.add_replicas(ServerId(member->server()), 1);
    }
    for (const ServerId server : servers_.get_ids()) {
      // A rebalance reserves the share of a server in maintenance, but a rebuild cannot wait.
      if (servers_[server].is_up && !servers_[server].is_leaving &&
          (may_rebalance || !servers_[server].is_in_maintenance) &&
          !monitor_.has_stuck_learners(server)) {
        loads.add_candidate(server);
      }
    }
    for (const auto& [group, kept] : groups.unsettled) {
      plan_.needs_record |=
          std::ranges::any_of(membership_.get_group(group).members(),
                              [this](const wire::Member& member) { return may_be_lost(member); });
      promote_learners(group);
      const bool has_cancelled_departure = update_departures(group, kept);
      if (!add_learner(group, kept, loads) && !has_cancelled_departure) remove_member(group, kept);
    }
    if (may_rebalance && !loads.is_balanced()) rebalance_groups(groups.settled, loads);
  }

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
      server.is_in_maintenance = monitor_.get_remaining_maintenance(id) != Duration::zero();
      server.is_down = monitor_.get_down_duration(id) >= down_timeout || server.is_lost;
      server.is_leaving =
          server.is_lost || membership_.get_server(id).state() != wire::ServerEntry::ACTIVE;
      has_missing_server_ |=
          !server.is_up && !server.is_leaving && !membership_.get_groups_of(id).empty();
    }
  }

  bool has_live_copy_of_every_group() const {
    return std::ranges::all_of(membership_.get_group_ids(), [this](GroupId group) {
      return membership_.count_copies(group, [this](const wire::Member& member) {
        return servers_[ServerId(member.server())].is_up;
      }) != 0;
    });
  }

  int get_member_count(GroupId group) const {
    return membership_.get_layout(group).get_member_count();
  }

  bool is_full(GroupId group) const {
    return membership_.get_group(group).members_size() >=
           membership_.get_layout(group).get_max_member_count();
  }

  uint32_t get_domain(const wire::Member& member) const {
    return membership_.get_domain(ServerId(member.server()));
  }

  int count_copies(GroupId group, const Members& members) const {
    return membership_.count_copies(group, [&](const wire::Member& member) {
      return std::ranges::count(members, &member) != 0;
    });
  }

  // These take time in proportion to the cluster's size, and a server that is merely down needs
  // neither.
  const SpaceBudget& get_forecast_budget(GroupId group) {
    return get_budget(group, forecast_budget_, &SpaceMonitor::Demand::required_bytes);
  }
  const SpaceBudget& get_retained_budget(GroupId group) {
    return get_budget(group, retained_budget_, &SpaceMonitor::Demand::retained_bytes);
  }
  const SpaceBudget& get_budget(GroupId group, std::optional<SpaceBudget>& budget,
                                double SpaceMonitor::Demand::* demand) const {
    if (!budget) {
      budget =
          monitor_.get_space().make_budget(demand, membership_.get_layout(group), plan_.changes);
    }
    return *budget;
  }

  bool is_caught_up(GroupId group, const wire::Member& member) const {
    return servers_[ServerId(member.server())].is_up &&
           monitor_.get_replicas().get_lag(group, member) == ReplicaTracker::Lag::kNone;
  }

  // A majority restart can still undo the member's addition, and its server then drops the replica.
  bool may_be_lost(const wire::Member& member) const {
    return member.assignment() > recorded_map_version_;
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
    return !member.has_replaced_server() || members.size() != get_member_count(group) + 1 ||
           std::ranges::any_of(members, [this](const wire::Member& other) {
             return servers_[ServerId(other.server())].is_leaving;
           });
  }

  int count_live_copies(GroupId group) const {
    return membership_.count_copies(group, [this](const auto& member) { return is_live(member); });
  }

  // Whether the group has only two live copies, and would have fewer without its learners.
  bool has_urgent_learner(GroupId group) const {
    const auto is_live_and_promoted = [this](const wire::Member& member) {
      return is_live(member) && !member.is_learner();
    };
    return count_live_copies(group) == kMinCopyCount &&
           membership_.count_copies(group, is_live_and_promoted) < kMinCopyCount;
  }

  // A group tolerates one member that is down but not yet lost.
  bool is_settled(GroupId group) const {
    int down_count = 0;
    for (const Membership::Replica& replica : membership_.get_replicas(group)) {
      if (servers_[replica.server].is_leaving) return false;
      down_count += servers_[replica.server].is_down;
    }
    return membership_.is_stable(group) && down_count <= kReplicaCount - kMinCopyCount;
  }

  bool is_plan_full() const {
    const size_t container_count = std::max<size_t>(context_.state.get_containers().size(), 1);
    return std::cmp_greater_equal(
        plan_.changes.additions_size(),
        std::max(kMinAdditionLimit, kMaxAddedContainerReplicaCount / container_count));
  }

  // The members that the group should end with, in distinct failure domains, and with distinct
  // slots of a code. Complete ones go first, and then older ones, so a learner is undone if the
  // members it covered return. With `may_keep_leaving`, live members that are leaving fill the
  // remaining domains.
  Members choose_kept_members(GroupId group, bool may_keep_leaving = false) const {
    const auto& members = membership_.get_group(group).members();
    const auto is_being_replaced = [&](ServerId server) {
      return std::ranges::any_of(members, [&](const wire::Member& member) {
        return member.has_replaced_server() && member.replaced_server() == server.value &&
               !servers_[ServerId(member.server())].is_leaving && !is_abandoned(group, member);
      });
    };
    Ranking ranking;
    for (int index = 0; index < members.size(); ++index) {
      const wire::Member& member = members[index];
      const Server& server = servers_[ServerId(member.server())];
      if (server.is_leaving && !(may_keep_leaving && server.is_up)) continue;
      if (is_abandoned(group, member)) continue;
      ranking.emplace_back(server.is_leaving,
                           is_departing(member) || is_being_replaced(ServerId(member.server())),
                           /*is_lagging=*/false, !server.is_up, member.assignment(), index);
    }
    // A member's lag can take a visit to every container, and matters only if one is left out.
    Members kept = select_members(group, ranking);
    if (kept.size() == ranking.size()) return kept;
    for (auto& [is_leaving, is_replaced, is_lagging, is_down, assignment, index] : ranking) {
      is_lagging = !is_caught_up(group, members[index]);
    }
    return select_members(group, std::move(ranking));
  }

  Members select_members(GroupId group, Ranking ranking) const {
    std::ranges::sort(ranking);
    const GroupLayout& layout = membership_.get_layout(group);
    Members kept;
    for (const auto& rank : ranking) {
      const wire::Member& member = membership_.get_group(group).members(std::get<int>(rank));
      const auto is_in_conflict = [&](const wire::Member* other) {
        return get_domain(*other) == get_domain(member) ||
               (layout.is_coded() && other->slot() == member.slot());
      };
      if (std::ssize(kept) < layout.get_member_count() &&
          std::ranges::none_of(kept, is_in_conflict)) {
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
    const bool has_quorum = membership_.count_copies(group, [this](const wire::Member& member) {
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

  Members list_live_members(GroupId group) const {
    Members members;
    for (const wire::Member& member : membership_.get_group(group).members()) {
      if (is_live(member)) members.push_back(&member);
    }
    return members;
  }

  // Returns a slot that `holders` lack. That of a member in the same failure domain goes first,
  // since a domain keeps only one slot, then one that the group will lack in the end, and then one
  // that it lacks now.
  uint32_t choose_slot(GroupId group, ServerId server, const Members& holders,
                       const Members& kept) const {
    const GroupLayout& layout = membership_.get_layout(group);
    if (!layout.is_coded()) return 0;
    const Members live_members = list_live_members(group);
    const auto get_rank = [&](int slot) {
      const auto is_in_domain = [&](const Membership::Replica& replica) {
        return std::cmp_equal(replica.slot, slot) &&
               replica.domain == membership_.get_domain(server);
      };
      return std::tuple(has_slot(holders, slot),
                        std::ranges::none_of(membership_.get_replicas(group), is_in_domain),
                        has_slot(kept, slot), has_slot(live_members, slot));
    };
    return std::ranges::min(std::views::iota(0, layout.get_member_count()), {}, get_rank);
  }

  bool add_learner(GroupId group, const Members& kept, ServerLoads& loads) {
    if (is_full(group)) return false;
    const int live_count = count_live_copies(group);
    const bool blocks_commit = live_count == 1 && can_unblock_commits_;
    if (blocks_commit && urgent_learner_count_ >= kUrgentLearnersPerServer * servers_.size()) {
      return false;
    }
    if (!blocks_commit && std::ssize(kept) == get_member_count(group)) return false;
    if (live_count >= kMinCopyCount && is_plan_full()) return false;
    const Members holders = blocks_commit ? list_live_members(group) : kept;
    std::vector<ServerId> peers;
    for (const wire::Member* member : holders) peers.push_back(ServerId(member->server()));
    const auto choose_server = [&](const SpaceBudget& budget) {
      return loads.choose_server(group, peers, budget);
    };
    // A missing copy of committed data outranks a checkpoint that is only forecast. A group with
    // one live copy stops all checkpoints, so it takes any space.
    auto server = choose_server(get_forecast_budget(group));
    if (!server && live_count < kReplicaCount) server = choose_server(get_retained_budget(group));
    if (!server && live_count == 1) server = choose_server({});
    if (!server || !can_join_group(*server)) return false;
    context_.increment_metric(blocks_commit ? "urgent_learners_total" : "rebuild_learners_total");
    urgent_learner_count_ += blocks_commit;
    loads.add_replicas(*server, 1);
    for (auto* budget : {&forecast_budget_, &retained_budget_}) {
      if (*budget) (*budget)->reserve_replica(group, *server);
    }
    auto& addition = *plan_.changes.add_additions();
    addition.set_group(group.value);
    addition.set_server(server->value);
    addition.set_slot(choose_slot(group, *server, holders, kept));
    return true;
  }

  // A replica never changes its slot. So if a group lacks a slot, and no server outside it can
  // take that, a second holder of another slot has to leave before it can rejoin.
  const wire::Member* find_reusable_member(GroupId group, const Members& kept) const {
    if (!membership_.get_layout(group).is_coded() || std::ssize(kept) == get_member_count(group)) {
      return nullptr;
    }
    for (const wire::Member& member : membership_.get_group(group).members()) {
      const Server& server = servers_[ServerId(member.server())];
      const auto holder = std::ranges::find(kept, member.slot(), &wire::Member::slot);
      if (server.is_up && !server.is_leaving && holder != kept.end() && *holder != &member &&
          is_caught_up(group, **holder)) {
        return &member;
      }
    }
    return nullptr;
  }

  // Returns a member that is not in `kept`, and the number of copies that its removal must leave.
  std::pair<const wire::Member*, int> choose_surplus_member(GroupId group,
                                                            const Members& kept) const {
    if (const wire::Member* member = find_reusable_member(group, kept)) {
      return {member, kMinCopyCount};
    }
    const auto& members = membership_.get_group(group).members();
    if (members.size() <= get_member_count(group)) return {};
    const auto get_priority = [this](const wire::Member& member) {
      return std::tuple(!servers_[ServerId(member.server())].is_up, is_departing(member),
                        is_stuck(member));
    };
    const wire::Member* surplus = nullptr;
    for (const wire::Member& member : members) {
      if (std::ranges::find(kept, &member) != kept.end()) continue;
      if (!surplus || get_priority(member) > get_priority(*surplus)) surplus = &member;
    }
    // A full group has to make room for a learner. So two copies suffice for a dead member, or if
    // the group has too few domains for a third.
    const bool needs_fewer_copies =
        is_full(group) && (servers_[ServerId(surplus->server())].is_down ||
                           std::ssize(kept) < get_member_count(group));
    return {surplus, needs_fewer_copies ? kMinCopyCount : kReplicaCount};
  }

  // The surplus member may hold one of the two acknowledged copies of an undecided epoch's batch.
  // So it first departs, and is removed once the epochs that opened before that are decided.
  void remove_member(GroupId group, Members kept) {
    // Leaving members serve as witnesses too if no replacement can join before this removal.
    if (is_full(group) || find_reusable_member(group, kept))
      kept = choose_kept_members(group, /*may_keep_leaving=*/true);
    const auto [surplus, required_count] = choose_surplus_member(group, kept);
    if (!surplus) return;
    if (oldest_open_version_ < surplus->departure_version()) return;

    // A lagging learner is found quickly, and usually decides.
    for (const bool is_learner : {true, false}) {
      std::erase_if(kept, [&](const wire::Member* member) {
        return member->is_learner() == is_learner && !is_caught_up(group, *member);
      });
      if (count_copies(group, kept) < required_count) return;
    }
    if (!is_departing(*surplus)) {
      if (!is_removed_and_down(ServerId(surplus->server()))) add_departure(group, *surplus, false);
      return;
    }
    const size_t unrecorded_count =
        std::erase_if(kept, [this](const wire::Member* member) { return may_be_lost(*member); });
    if (unrecorded_count != 0 && count_copies(group, kept) < required_count) return;
    if (witnessed_container_count_ >= kMaxWitnessedContainerCount) return;
    witnessed_container_count_ +=
        context_.state.get_containers().size() * get_member_count(group) / kReplicaCount;
    stored::ChangeMembers::Removal removal;
    Members witnesses;
    for (const wire::Member* member : kept) {
      stored::Witness witness = monitor_.make_witness(group, *member);
      if (!context_.state.is_complete(group, witness)) continue;
      *removal.add_witnesses() = std::move(witness);
      witnesses.push_back(member);
    }
    if (count_copies(group, witnesses) < required_count) {
      plan_.has_delayed_removal = true;
      return;
    }
    removal.set_group(group.value);
    removal.set_server(surplus->server());
    *plan_.changes.add_removals() = std::move(removal);
  }

  // A group's only lagging member may move, and goes first: after the change to a smaller drive,
  // its server has no room to catch up. Other members wait until the group has none.
  // They follow in a hashed order, since small containers use the lowest groups.
  std::vector<ServerLoads::Replica> list_movable_replicas(
      const std::vector<GroupId>& groups) const {
    std::vector<std::tuple<bool /*is_complete*/, uint64_t /*hash*/, GroupId, ServerId>> keys;
    for (const GroupId group : groups) {
      const MemberMask lagging_members = monitor_.find_lagging_members(group);
      if (lagging_members.count() > 1) continue;
      const auto& members = membership_.get_group(group).members();
      for (int index = 0; index < members.size(); ++index) {
        if (lagging_members.any() && !lagging_members[index]) continue;
        const uint32_t server = members[index].server();
        keys.emplace_back(lagging_members.none(),
                          compute_hash64("move", uint64_t{group.value} << 32 | server), group,
                          ServerId(server));
      }
    }
    std::ranges::sort(keys);
    std::vector<ServerLoads::Replica> replicas;
    replicas.reserve(keys.size());
    for (const auto& [is_complete, hash, group, server] : keys) replicas.push_back({group, server});
    return replicas;
  }

  void rebalance_groups(const std::vector<GroupId>& groups, ServerLoads& loads) {
    // The servers of a host or rack start one after another. The plan reserves the shares of those
    // that are still down, or the first ones would take replicas only to pass them on.
    if (monitor_.has_recent_arrival()) {
      for (const ServerId server : servers_.get_ids()) {
        if (!servers_[server].is_up &&
            membership_.get_server(server).state() == wire::ServerEntry::ACTIVE) {
          loads.add_candidate(server);
        }
      }
    }
    const std::vector<ServerLoads::Replica> replicas = list_movable_replicas(groups);
    const SpaceBudget& budget = get_forecast_budget(groups.front());
    std::vector<ServerLoads::Move> moves = loads.plan_direct_moves(replicas, groups.size(), budget);
    if (moves.empty()) moves = loads.plan_moves(replicas, budget);
    for (const ServerLoads::Move& move : moves) {
      if (is_plan_full()) return;
      const Server& target = servers_[move.target];
      if (!target.is_up || target.is_in_maintenance || !can_join_group(move.target)) continue;
      context_.increment_metric("rebalance_learners_total");
      auto& addition = *plan_.changes.add_additions();
      addition.set_group(move.group.value);
      addition.set_server(move.target.value);
      addition.set_replaced_server(move.source.value);
      addition.set_slot(find_member(membership_.get_group(move.group), move.source)->slot());
    }
  }

  static constexpr uint64_t kNoOpenEpoch = std::numeric_limits<uint64_t>::max();

  const LeaderContext& context_;
  const ServerMonitor& monitor_;
  const Membership& membership_;
  const uint64_t recorded_map_version_;
  IdVector<ServerId, Server> servers_;
  // These two are for the layout that is being planned.
  std::optional<SpaceBudget> forecast_budget_;  // It leaves room for the next checkpoint.
  std::optional<SpaceBudget> retained_budget_;  // It counts only the retained epochs.
  bool has_missing_server_ = false;
  size_t urgent_learner_count_ = 0;
  size_t witnessed_container_count_ = 0;
  bool can_unblock_commits_ = false;             // By a learner in each group with one live copy.
  uint64_t oldest_open_version_ = kNoOpenEpoch;  // The lowest map version at which one opened.
  MembershipPlan plan_;
};

}  // namespace

MembershipPlan plan_membership(const LeaderContext& context, const ServerMonitor& monitor,
                               uint64_t recorded_map_version, bool may_rebalance) {
  return Planner(context, monitor, recorded_map_version).make_plan(may_rebalance);
}

void MembershipDriver::handle_tick() {
  const Duration now = context_.get_time();
  if (is_change_proposed_ || (now < next_plan_time_ && !is_pausing_commits())) return;
  const Membership& membership = context_.get_membership();
  const bool may_rebalance = now >= next_rebalance_time_;
  if (may_rebalance) next_rebalance_time_ = now + context_.settings.suspect_timeout;
  next_plan_time_ = now + context_.settings.heartbeat_interval;

  if (record_request_ && record_request_->revision <= witnesses_.get_recorded_revision()) {
    recorded_map_version_ = std::exchange(record_request_, std::nullopt)->map_version;
  }
  MembershipPlan plan = plan_membership(context_, monitor_, recorded_map_version_, may_rebalance);
  if (plan.needs_record && !record_request_) request_map_record();
  if (count_changes(plan.changes) == 0) {
    record_delay(plan.has_delayed_removal);
    return;
  }
  next_plan_time_ += kMapDistributionTimePerServer * membership.get_server_count();
  propose_plan(std::move(plan));
}

void MembershipDriver::request_map_record() {
  record_request_ = {context_.state.get_revision().number(),
                     context_.get_membership().get_map().version()};
  witnesses_.request_record(record_request_->revision);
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
