#include "coordinator/placement/server_loads.h"

#include <algorithm>
#include <queue>
#include <ranges>

#include "common/error.h"
#include "common/hash.h"
#include "coordinator/state/membership.h"

namespace epochstore::coordinator {
namespace {

void add_active_candidates(const wire::ClusterMap& map, ServerLoads& loads) {
  for (const ServerId server : list_ids<ServerId>(map.servers_size())) {
    if (map.servers(server.value).state() == wire::ServerEntry::ACTIVE) loads.add_candidate(server);
  }
}

wire::ClusterMap copy_servers(const wire::ClusterMap& map) {
  wire::ClusterMap copy;
  *copy.mutable_servers() = map.servers();
  return copy;
}

}  // namespace

ServerLoads::ServerLoads(const wire::ClusterMap& map, IdVector<ServerId, double> weights)
    : map_(map),
      domains_(number_domains(map)),
      weights_(std::move(weights)),
      replica_counts_(map.servers_size()),
      candidates_(map.servers_size()) {}

double ServerLoads::get_load(ServerId server, int added_count) const {
  return (replica_counts_[server] + added_count) / weights_[server];
}

ServerLoads::Key ServerLoads::get_key(ServerId server, int added_count) const {
  const uint64_t seed =
      uint64_t{server.value} << 32 | static_cast<uint32_t>(replica_counts_[server]);
  return {get_load(server, added_count), compute_hash64("placement", seed), server};
}

double ServerLoads::get_min_next_load() const {
  return first_candidates_.empty() ? HUGE_VAL : std::get<double>(*first_candidates_.begin());
}

void ServerLoads::add_candidate(ServerId server) {
  std::set<Key>& domain = candidates_[domains_[server]];
  if (!domain.empty()) first_candidates_.erase(*domain.begin());
  domain.insert(get_key(server, 1));
  first_candidates_.insert(*domain.begin());
}

bool ServerLoads::remove_candidate(ServerId server) {
  std::set<Key>& domain = candidates_[domains_[server]];
  if (domain.empty()) return false;
  const Key key = get_key(server, 1);
  if (domain.erase(key) == 0) return false;
  first_candidates_.erase(key);
  if (!domain.empty()) first_candidates_.insert(*domain.begin());
  return true;
}

void ServerLoads::add_replicas(ServerId server, int count) {
  const bool is_candidate = remove_candidate(server);
  replica_counts_[server] += count;
  if (is_candidate) add_candidate(server);
}

std::optional<ServerId> ServerLoads::choose_server(GroupId group, std::span<const ServerId> peers,
                                                   const SpaceBudget& budget,
                                                   double load_limit) const {
  const auto get_domain = [this](ServerId server) { return domains_[server]; };
  Key bound{load_limit, 0, ServerId(0)};  // Then the key of `chosen`.
  std::optional<ServerId> chosen;
  for (const Key& first : first_candidates_) {
    if (first >= bound) break;
    const uint32_t domain = get_domain(std::get<ServerId>(first));
    if (std::ranges::find(peers, domain, get_domain) != peers.end()) continue;
    for (const Key& key : candidates_[domain]) {
      if (key >= bound) break;
      if (!final_loads_.empty() && std::get<double>(key) > final_loads_[domain]) break;
      const ServerId server = std::get<ServerId>(key);
      if (!budget.has_room(group, server) || find_member(map_.groups(group.value), server))
        continue;
      bound = key;
      chosen = server;
    }
  }
  return chosen;
}

bool ServerLoads::is_balanced() const {
  return std::ranges::all_of(std::views::join(candidates_), [this](const Key& key) {
    return get_load(std::get<ServerId>(key)) <= get_min_next_load();
  });
}

std::vector<ServerLoads::Move> ServerLoads::plan_moves(std::span<const Replica> replicas,
                                                       SpaceBudget budget) {
  std::vector<Move> moves;
  if (is_balanced()) return moves;
  IdVector<ServerId, std::vector<GroupId>> untried_groups(replica_counts_.size());
  for (const Replica& replica : std::views::reverse(replicas)) {
    untried_groups[replica.server].push_back(replica.group);
  }
  // Replicas move from the most loaded server first, so that none moves twice.
  std::priority_queue<Key> sources;
  for (const Key& key : std::views::join(candidates_))
    sources.push(get_key(std::get<ServerId>(key), 0));
  std::vector<bool> has_moved(map_.groups_size());
  while (!sources.empty() && std::get<double>(sources.top()) > get_min_next_load()) {
    const ServerId source = std::get<ServerId>(sources.top());
    sources.pop();
    if (!final_loads_.empty() && get_load(source) <= final_loads_[domains_[source]]) continue;
    for (std::vector<GroupId>& groups = untried_groups[source]; !groups.empty();
         groups.pop_back()) {
      const GroupId group = groups.back();
      const auto target =
          has_moved[group.value] ? std::nullopt : choose_target(group, source, budget);
      if (!target) continue;
      has_moved[group.value] = true;
      moves.push_back({group, source, *target});
      add_replicas(source, -1);
      add_replicas(*target, 1);
      budget.reserve_replica(group, *target);
      sources.push(get_key(source, 0));
      break;
    }
  }
  return moves;
}

std::vector<ServerLoads::Move> ServerLoads::plan_direct_moves(std::span<const Replica> replicas,
                                                              uint32_t group_count,
                                                              SpaceBudget budget) {
  final_loads_ = compute_final_loads(group_count);
  std::vector<Move> moves = plan_moves(replicas, std::move(budget));
  final_loads_.clear();
  return moves;
}

// A domain holds at most one replica of each group, so the largest ones may have a lower load.
std::vector<double> ServerLoads::compute_final_loads(uint32_t group_count) const {
  constexpr double kRoundingMargin = 1 + 1e-9;
  std::vector<std::pair<double /*weight*/, size_t /*domain*/>> domains;
  double remaining_weight = 0;
  double remaining_count = 0;
  for (size_t domain = 0; domain < candidates_.size(); ++domain) {
    double weight = 0;
    for (const auto& [load, hash, server] : candidates_[domain]) {
      weight += weights_[server];
      remaining_count += replica_counts_[server];
    }
    remaining_weight += weight;
    if (weight != 0) domains.emplace_back(weight, domain);
  }
  std::ranges::sort(domains, std::greater());
  std::vector<double> loads(candidates_.size());
  for (const auto& [weight, domain] : domains) {
    const double load = std::min(remaining_count / remaining_weight, group_count / weight);
    remaining_count -= load * weight;
    remaining_weight -= weight;
    loads[domain] = load * kRoundingMargin;
  }
  return loads;
}

std::optional<ServerId> ServerLoads::choose_target(GroupId id, ServerId source,
                                                   const SpaceBudget& budget) const {
  const wire::GroupEntry& group = map_.groups(id.value);
  std::vector<ServerId> peers;
  for (const wire::Member& peer : group.members()) {
    if (peer.server() != source.value) peers.push_back(ServerId(peer.server()));
  }
  return choose_server(id, peers, budget, get_load(source));
}

void balance_map(const IdVector<ServerId, double>& weights, wire::ClusterMap& map) {
  while (true) {
    ServerLoads loads(map, weights);
    std::vector<ServerLoads::Replica> replicas;
    for (const GroupId group : list_ids<GroupId>(map.groups_size())) {
      for (const wire::Member& member : map.groups(group.value).members()) {
        replicas.push_back({group, ServerId(member.server())});
        loads.add_replicas(ServerId(member.server()), 1);
      }
    }
    add_active_candidates(map, loads);
    const std::vector<ServerLoads::Move> moves = loads.plan_moves(replicas);
    if (moves.empty()) return;
    for (const ServerLoads::Move& move : moves) {
      auto& members = *map.mutable_groups(move.group.value)->mutable_members();
      std::ranges::find(members, move.source.value, &wire::Member::server)
          ->set_server(move.target.value);
    }
  }
}

GroupPlacer::GroupPlacer(const wire::ClusterMap& map, IdVector<ServerId, double> weights,
                         const GroupLayout& layout)
    : weights_(std::move(weights)),
      layout_(layout),
      placed_(copy_servers(map)),
      loads_(placed_, weights_) {
  add_active_candidates(placed_, loads_);
}

Status GroupPlacer::place_next_groups(uint32_t max_count) {
  for (uint32_t count = 0; count < max_count && !is_finished(); ++count) {
    const GroupId id(placed_.groups_size());
    wire::GroupEntry& group = *placed_.add_groups();
    std::vector<ServerId> peers;
    while (group.members_size() < layout_.get_member_count()) {
      const auto server = loads_.choose_server(id, peers);
      if (!server) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the servers span {} failure domains, and {} are required", peers.size(),
                          layout_.get_member_count());
      }
      const uint32_t slot = layout_.get_slot(group.members_size());
      wire::Member& member = *group.add_members();
      member.set_server(server->value);
      member.set_slot(slot);
      peers.push_back(*server);
      loads_.add_replicas(*server, 1);
    }
  }
  return {};
}

bool GroupPlacer::has_same_servers(const wire::ClusterMap& map) const {
  return std::ranges::equal(
      map.servers(), placed_.servers(), [](const auto& left, const auto& right) {
        return left.state() == right.state() && left.failure_domain() == right.failure_domain();
      });
}

std::vector<wire::GroupEntry> GroupPlacer::take_groups() {
  balance_map(weights_, placed_);
  return {std::make_move_iterator(placed_.mutable_groups()->begin()),
          std::make_move_iterator(placed_.mutable_groups()->end())};
}

Result<std::vector<wire::GroupEntry>> place_groups(const wire::ClusterMap& map,
                                                   const IdVector<ServerId, double>& weights,
                                                   const GroupLayout& layout) {
  GroupPlacer placer(map, weights, layout);
  RETURN_IF_ERROR(placer.place_next_groups(layout.group_count));
  return placer.take_groups();
}

Result<wire::ClusterMap> make_initial_map(const ClusterDefinition& cluster) {
  if (cluster.group_count == 0) return Status(ErrorCode::kInvalidArgument, "group_count is 0");
  wire::ClusterMap map;
  map.set_version(1);
  map.set_placement(wire::BY_DRIVE_SIZE);
  for (const ServerLocation& location : cluster.initial_servers) {
    wire::ServerEntry& server = *map.add_servers();
    server.set_address(location.address);
    server.set_failure_domain(location.failure_domain);
    if (location.is_removed) server.set_state(wire::ServerEntry::REMOVED);
  }
  const IdVector<ServerId, double> weights(map.servers_size(), 1);
  Result<std::vector<wire::GroupEntry>> groups =
      place_groups(map, weights, {0, cluster.group_count});
  RETURN_IF_ERROR(groups);
  for (wire::GroupEntry& group : *groups) {
    for (wire::Member& member : *group.mutable_members()) member.set_assignment(map.version());
    *map.add_groups() = std::move(group);
  }
  return map;
}

}  // namespace epochstore::coordinator
