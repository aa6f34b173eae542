#include "coordinator/placement/server_loads.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/error.h"
#include "common/hash.h"
#include "common/letter_case.h"
#include "coordinator/state/membership.h"

namespace epochstore::coordinator {

IdVector<ServerId, uint32_t> number_domains(const wire::ClusterMap& map) {
  std::map<std::string, uint32_t> numbers;
  IdVector<ServerId, uint32_t> domains;
  for (const wire::ServerEntry& server : map.servers()) {
    domains.push_back(
        numbers.try_emplace(to_lower_case(server.failure_domain()), numbers.size()).first->second);
  }
  return domains;
}

ServerLoads::ServerLoads(const wire::ClusterMap& map)
    : map_(map), domains_(number_domains(map)), loads_(map.servers_size()) {}

ServerLoads::Key ServerLoads::get_key(ServerId server) const {
  const uint64_t seed = uint64_t{server.value} << 32 | static_cast<uint32_t>(loads_[server]);
  return {loads_[server], compute_hash64("placement", seed), server};
}

void ServerLoads::add_candidate(ServerId server) { candidates_.insert(get_key(server)); }

void ServerLoads::add_load(ServerId server, int amount) {
  const bool is_candidate = !candidates_.empty() && candidates_.erase(get_key(server)) != 0;
  loads_[server] += amount;
  if (is_candidate) add_candidate(server);
}

std::optional<ServerId> ServerLoads::choose_server(const wire::GroupEntry& group,
                                                   std::span<const ServerId> peers, int max_load,
                                                   const Limits& limits) const {
  for (const auto& [load, hash, server] : candidates_) {
    if (load > max_load) break;
    if (!limits.empty() && load >= limits[server]) continue;
    const auto get_domain = [this](ServerId peer) { return domains_[peer]; };
    if (std::ranges::find(peers, domains_[server], get_domain) == peers.end() &&
        !find_member(group, server)) {
      return server;
    }
  }
  return std::nullopt;
}

bool ServerLoads::is_balanced() const {
  return candidates_.empty() ||
         std::get<0>(*candidates_.rbegin()) - std::get<0>(*candidates_.begin()) <= 1;
}

std::vector<ServerLoads::Move> ServerLoads::plan_moves(std::vector<GroupId> groups,
                                                       const Limits& limits) {
  std::vector<Move> moves;
  if (is_balanced()) return moves;
  // Replicas move from the most loaded servers first, so that none moves twice.
  for (int load = std::get<0>(*candidates_.rbegin()); load >= std::get<0>(*candidates_.begin()) + 2;
       --load) {
    std::erase_if(groups, [&](GroupId group) {
      const std::optional<Move> move = plan_move(group, load, limits);
      if (move) moves.push_back(*move);
      return move.has_value();
    });
  }
  return moves;
}

std::optional<ServerLoads::Move> ServerLoads::plan_move(GroupId id, int min_source_load,
                                                        const Limits& limits) {
  const wire::GroupEntry& group = map_.groups(id.value);
  for (const wire::Member& member : group.members()) {
    const ServerId source(member.server());
    // A server that kept a higher load has already found no target.
    if (loads_[source] != min_source_load) continue;
    std::vector<ServerId> peers;
    for (const wire::Member& peer : group.members()) {
      if (peer.server() != source.value) peers.push_back(ServerId(peer.server()));
    }
    if (const auto target = choose_server(group, peers, loads_[source] - 2, limits)) {
      add_load(source, -1);
      add_load(*target, 1);
      return Move{id, source, *target};
    }
  }
  return std::nullopt;
}

Result<wire::ClusterMap> make_initial_map(const ClusterDefinition& cluster) {
  if (cluster.group_count == 0) return Status(ErrorCode::kInvalidArgument, "group_count is 0");
  wire::ClusterMap map;
  map.set_version(1);
  for (const ServerLocation& location : cluster.initial_servers) {
    wire::ServerEntry& server = *map.add_servers();
    server.set_address(location.address);
    server.set_failure_domain(location.failure_domain);
  }
  ServerLoads loads(map);
  for (const ServerId server : list_ids<ServerId>(map.servers_size())) loads.add_candidate(server);
  for (uint32_t id = 0; id < cluster.group_count; ++id) {
    wire::GroupEntry& group = *map.add_groups();
    std::vector<ServerId> peers;
    while (peers.size() < kReplicaCount) {
      const auto server = loads.choose_server(group, peers, std::numeric_limits<int>::max());
      if (!server) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the servers span {} failure domains, and {} are required", peers.size(),
                          kReplicaCount);
      }
      wire::Member& member = *group.add_members();
      member.set_server(server->value);
      member.set_assignment(map.version());
      peers.push_back(*server);
      loads.add_load(*server, 1);
    }
  }
  // Makes the moves that the leader would otherwise start on the new cluster.
  const auto group_ids = list_ids<GroupId>(cluster.group_count);
  const std::vector<GroupId> groups(group_ids.begin(), group_ids.end());
  for (auto moves = loads.plan_moves(groups); !moves.empty(); moves = loads.plan_moves(groups)) {
    for (const ServerLoads::Move& move : moves) {
      auto& members = *map.mutable_groups(move.group.value)->mutable_members();
      std::ranges::find(members, move.source.value, &wire::Member::server)
          ->set_server(move.target.value);
    }
  }
  return map;
}

}  // namespace epochstore::coordinator
