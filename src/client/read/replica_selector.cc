#include "client/read/replica_selector.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "protocol/packed_map.h"

namespace epochstore::client {
namespace {

// Above the number of times that a decomposition's neighbouring boxes touch one chunk.
constexpr uint32_t kHotAccessCount = 16;
constexpr int kPenaltyFactor = 4;

// Lower is better. The subtraction wraps around, which puts the lower slots last.
size_t get_slot_preference(ReplicaSelector::CellSlots cells, uint8_t slot) {
  return slot == cells.owner ? 0 : 1 + static_cast<uint8_t>(slot - cells.first_parity);
}

}  // namespace

// Greedy and deterministic: each server is the first choice of equally many groups, and the second
// choices of those groups are spread over its peers.
void ReplicaSelector::update_map(const wire::ClusterMap& map) {
  if (std::exchange(map_version_, map.version()) == map.version()) return;
  servers_.resize(std::max(servers_.size(), static_cast<size_t>(map.servers_size())));
  const wire::ClusterMap unpacked_map = unpack_map(map);
  groups_.assign(static_cast<size_t>(unpacked_map.groups_size()), {});
  std::vector<uint32_t> first_counts(servers_.size());
  std::map<std::pair<ServerId, ServerId>, uint32_t> second_counts;
  for (int group = 0; auto& members : groups_) {
    for (const wire::Member& member : unpacked_map.groups(group++).members()) {
      members.push_back(
          {ServerId(member.server()), member.is_learner(), static_cast<uint8_t>(member.slot())});
    }
    if (members.size() < 2) continue;
    const auto get_first_rank = [&](const Member& member) {
      return std::pair(member.is_learner, first_counts[member.server.value]);
    };
    std::swap(members[0], *std::ranges::min_element(members, {}, get_first_rank));
    ++first_counts[members[0].server.value];
    const auto get_second_rank = [&](const Member& member) {
      return std::pair(member.is_learner, second_counts[{members[0].server, member.server}]);
    };
    std::swap(members[1],
              *std::ranges::min_element(members.begin() + 1, members.end(), {}, get_second_rank));
    ++second_counts[{members[0].server, members[1].server}];
  }
}

std::optional<ServerId> ReplicaSelector::choose_server(const Query& query, Predicate is_avoided,
                                                       Predicate can_share_request) const {
  const std::span<const Member> members = get_members(query.group);
  if (members.empty()) return std::nullopt;
  const bool has_affinity = query.cells || query.policy == ReplicaPolicy::kAffinity;
  const size_t rotation = has_affinity ? 0 : query.random % members.size();
  std::optional<ServerId> best_server;
  std::tuple<bool, bool, bool, bool, size_t> best_rank;
  for (size_t index = 0; index < members.size(); ++index) {
    const auto [server, is_learner, slot] = members[(index + rotation) % members.size()];
    if (std::ranges::count(query.excluded_servers, server) != 0) continue;
    const ServerState& state = servers_[server.value];
    // Leaving an owner multiplies the bytes by k, so no penalty does that.
    const bool is_slow = !query.cells && state.is_slow(query.now);
    const size_t preference = query.cells ? get_slot_preference(*query.cells, slot) : index;
    const std::tuple rank(is_avoided(server), is_learner, is_slow,
                          !has_affinity && !can_share_request(server),
                          has_affinity ? preference : state.outstanding_bytes);
    if (!best_server || rank < best_rank) {
      best_server = server;
      best_rank = rank;
    }
  }
  return best_server;
}

bool ReplicaSelector::has_slot(GroupId group, ServerId server, uint8_t slot) const {
  return std::ranges::any_of(get_members(group), [&](const Member& member) {
    return member.server == server && member.slot == slot;
  });
}

bool ReplicaSelector::count_access(uint64_t item_hash) {
  AccessCounter& counter = access_counters_[item_hash % access_counters_.size()];
  const auto tag = static_cast<uint32_t>(item_hash >> 32);
  if (counter.tag != tag) counter = {tag, 0};
  if (counter.count == kHotAccessCount) return true;
  ++counter.count;
  return false;
}

void ReplicaSelector::add_outstanding_bytes(ServerId server, size_t byte_count) {
  servers_[server.value].outstanding_bytes += byte_count;
}

void ReplicaSelector::remove_outstanding_bytes(ServerId server, size_t byte_count) {
  servers_[server.value].outstanding_bytes -= byte_count;
}

// Lateness alone is no evidence: under a burst all servers are late, and leaving the preferred ones
// would add cache misses. Requests that were in flight together count once.
void ReplicaSelector::record_late_request(ServerId server, Time send_time, Time now) {
  ServerState& state = servers_[server.value];
  if (send_time < state.penalty_start) return;
  state.penalty = std::min(max_penalty_, kPenaltyFactor * std::max(state.penalty, now - send_time));
  state.penalty_start = now;
}

void ReplicaSelector::record_timely_response(ServerId server, Time send_time) {
  ServerState& state = servers_[server.value];
  if (send_time >= state.penalty_start) state.penalty /= 2;
}

}  // namespace epochstore::client
