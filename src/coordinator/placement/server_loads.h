#pragma once

#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "common/id_vector.h"
#include "epochstore/status.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"

namespace epochstore::coordinator {

// Returns each server's failure domain as a small integer. Letter case is ignored, since
// earlier releases accepted two spellings of one domain.
IdVector<ServerId, uint32_t> number_domains(const wire::ClusterMap& map);

// Chooses servers for replicas by their replica counts. Ties break by a hash that changes with the
// count, which spreads each server's peers over the cluster.
class ServerLoads {
 public:
  // The highest replica count of each server. Empty: no server has a limit.
  using Limits = IdVector<ServerId, int>;

  struct Move {
    GroupId group;
    ServerId source;
    ServerId target;
  };

  // `map` must outlive this object. No server is a candidate at first.
  explicit ServerLoads(const wire::ClusterMap& map);

  void add_candidate(ServerId server);
  void add_load(ServerId server, int amount);
  // Returns the least loaded candidate that is not in `group` and shares no failure domain with
  // `peers`, if its load is at most `max_load` and below its entry of `limits`, if there are any.
  std::optional<ServerId> choose_server(const wire::GroupEntry& group,
                                        std::span<const ServerId> peers, int max_load,
                                        const Limits& limits = {}) const;
  // Whether the candidates' loads differ by one at most.
  bool is_balanced() const;
  // Plans at most one move in each of `groups`, each to a server whose load is lower by two or
  // more, and counts them.
  std::vector<Move> plan_moves(std::vector<GroupId> groups, const Limits& limits = {});

 private:
  using Key = std::tuple<int /*load*/, uint64_t /*hash*/, ServerId>;

  Key get_key(ServerId server) const;
  std::optional<Move> plan_move(GroupId group, int min_source_load, const Limits& limits);

  const wire::ClusterMap& map_;
  IdVector<ServerId, uint32_t> domains_;
  IdVector<ServerId, int> loads_;
  std::set<Key> candidates_;
};

// The map of a new cluster: three failure domains in each group, and even loads as far as the
// domains' sizes allow.
Result<wire::ClusterMap> make_initial_map(const ClusterDefinition& cluster);

}  // namespace epochstore::coordinator
