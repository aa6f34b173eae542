#pragma once

#include <cmath>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "common/id_vector.h"
#include "coordinator/leader/space_budget.h"
#include "epochstore/status.h"
#include "protocol/failure_domains.h"
#include "protocol/group_layout.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"

namespace epochstore::coordinator {

// Chooses servers for replicas by their loads, which are replica counts divided by weights. Ties
// break by a hash that changes with the count, which spreads each server's peers over the cluster.
class ServerLoads {
 public:
  struct Replica {
    GroupId group;
    ServerId server;
  };
  struct Move {
    GroupId group;
    ServerId source;
    ServerId target;
  };

  // `map` must outlive this object, and `weights` are positive. No server is a candidate at first.
  ServerLoads(const wire::ClusterMap& map, IdVector<ServerId, double> weights);

  void add_candidate(ServerId server);
  void add_replicas(ServerId server, int count);
  // Returns the candidate with the lowest load after one more replica, among those that are not in
  // `group`, share no failure domain with `peers`, have room in `budget`, and stay below
  // `load_limit`.
  std::optional<ServerId> choose_server(GroupId group, std::span<const ServerId> peers,
                                        const SpaceBudget& budget = {},
                                        double load_limit = HUGE_VAL) const;
  // Whether no move could lower the highest load of a candidate. With equal weights, their replica
  // counts then differ by one at most.
  bool is_balanced() const;
  // Plans moves of `replicas`, at most one per group and earlier ones first, and counts them. Each
  // leaves its target with a lower load than its source had, so repeated plans end.
  std::vector<Move> plan_moves(std::span<const Replica> replicas, SpaceBudget budget = {});
  // Plans only those moves that take a replica from a server above its final share of the
  // `group_count` groups to one below it. Any balance needs as many, so they waste no transfer.
  std::vector<Move> plan_direct_moves(std::span<const Replica> replicas, uint32_t group_count,
                                      SpaceBudget budget);

 private:
  using Key = std::tuple<double /*load*/, uint64_t /*hash*/, ServerId>;

  double get_load(ServerId server, int added_count = 0) const;
  Key get_key(ServerId server, int added_count) const;
  // Returns whether `server` was a candidate.
  bool remove_candidate(ServerId server);
  // The lowest load that a candidate would have after one more replica.
  double get_min_next_load() const;
  // By domain: the load of its candidates in a perfect balance.
  std::vector<double> compute_final_loads(uint32_t group_count) const;
  std::optional<ServerId> choose_target(GroupId group, ServerId source,
                                        const SpaceBudget& budget) const;

  const wire::ClusterMap& map_;
  const ServerDomains domains_;
  const IdVector<ServerId, double> weights_;
  IdVector<ServerId, int> replica_counts_;
  // By domain, and then by their load after one more replica. A search skips a domain as a whole,
  // since one with spare capacity and a replica of every group would otherwise be scanned each
  // time.
  std::vector<std::set<Key>> candidates_;
  std::set<Key> first_candidates_;   // Of each domain.
  std::vector<double> final_loads_;  // Set during plan_direct_moves().
};

// Makes all moves that plan_moves() would in successive plans, directly in `map`, which has one
// layout.
void balance_map(const IdVector<ServerId, double>& weights, wire::ClusterMap& map);

// Places the groups of `layout` on the active servers of `map`, with `assignment` 0. A group's
// members are in distinct failure domains, and the loads are as even as the domains' sizes allow.
class GroupPlacer {
 public:
  GroupPlacer(const wire::ClusterMap& map, IdVector<ServerId, double> weights,
              const GroupLayout& layout);
  GroupPlacer(const GroupPlacer&) = delete;

  // Places up to `max_count` further groups.
  Status place_next_groups(uint32_t max_count);
  bool is_finished() const { return count_groups(placed_) == layout_.group_count; }
  // Whether the servers of `map` have the states and failure domains that the placement assumed.
  bool has_same_servers(const wire::ClusterMap& map) const;
  // is_finished() holds.
  std::vector<wire::GroupEntry> take_groups();

 private:
  const IdVector<ServerId, double> weights_;
  const GroupLayout layout_;
  wire::ClusterMap placed_;  // Has only the servers and the new groups.
  ServerLoads loads_;
};

// Runs a GroupPlacer to its end.
Result<std::vector<wire::GroupEntry>> place_groups(const wire::ClusterMap& map,
                                                   const IdVector<ServerId, double>& weights,
                                                   const GroupLayout& layout);

// The map of a new cluster. The drives' sizes are not known yet, so the leader moves the empty
// replicas once the servers have registered.
Result<wire::ClusterMap> make_initial_map(const ClusterDefinition& cluster);

}  // namespace epochstore::coordinator
