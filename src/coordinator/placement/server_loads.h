#pragma once

#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "epochstore/status.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"

namespace epochstore::coordinator {

// Returns each server's failure domain as a small integer. Letter case is ignored, since
// earlier releases accepted two spellings of one domain.
std::vector<uint32_t> number_domains(const wire::ClusterMap& map);

// Chooses servers for replicas by their replica counts. Ties break by a hash that changes with the
// count, which spreads each server's peers over the cluster.
class ServerLoads {
 public:
  struct Move {
    uint32_t group = 0;
    uint32_t source = 0;
    uint32_t target = 0;
  };

  // `map` must outlive this object. No server is a candidate at first.
  explicit ServerLoads(const wire::ClusterMap& map);

  void add_candidate(uint32_t server);
  void add_load(uint32_t server, int amount);
  // Returns the least loaded candidate that is not in `group` and shares no failure domain with
  // `peers`, if its load is at most `max_load` and below its entry of `limits`, if there are any.
  std::optional<uint32_t> choose_server(const wire::GroupEntry& group,
                                        std::span<const uint32_t> peers, int max_load,
                                        std::span<const int> limits = {}) const;
  // Whether the candidates' loads differ by one at most.
  bool is_balanced() const;
  // Plans at most one move in each of `groups`, each to a server whose load is lower by two or
  // more, and counts them.
  std::vector<Move> plan_moves(std::vector<uint32_t> groups, std::span<const int> limits = {});

 private:
  using Key = std::tuple<int /*load*/, uint64_t /*hash*/, uint32_t /*server*/>;

  Key get_key(uint32_t server) const;
  std::optional<Move> plan_move(uint32_t group, int min_source_load, std::span<const int> limits);

  const wire::ClusterMap& map_;
  std::vector<uint32_t> domains_;
  std::vector<int> loads_;
  std::set<Key> candidates_;
};

// The map of a new cluster: three failure domains in each group, and even loads as far as the
// domains' sizes allow.
Result<wire::ClusterMap> make_initial_map(const ClusterDefinition& cluster);

}  // namespace epochstore::coordinator
