#include "coordinator/commit/deferral_balancer.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace epochstore::coordinator {
namespace {

// The cost of an uneven failover load, relative to that of an uneven load.
constexpr double kFailoverCostFactor = 0.5;
constexpr int kSinglePassCount = 3;
// Limits the search for pairs of moves to a few milliseconds of the leader's loop.
constexpr int64_t kMaxEvaluationCount = 600'000;
// In units of the squared weight. Smaller gains are not worth another pass.
constexpr double kMinGain = 0.01;

// A local search that minimizes a sum of squares: of each server's load, and of each failover load,
// which is the weight that one server would receive in place of one other.
class Balancer {
 public:
  Balancer(std::span<const DeferralChoice> choices, size_t server_count)
      : choices_(choices),
        failover_indexes_(choices.size()),
        loads_(server_count),
        memberships_(server_count),
        deferred_indexes_(choices.size()) {
    for (uint32_t group = 0; group < choices.size(); ++group) {
      const DeferralChoice& choice = choices[group];
      for (uint8_t index = 0; index < kReplicaCount; ++index) {
        loads_[choice.members[index].value] += choice.weight;
        if (!choice.eligible_members[index]) continue;
        memberships_[choice.members[index].value].push_back({group, index});
        deferred_indexes_[group] = index;
      }
    }
    number_server_pairs();
    for (uint32_t group = 0; group < choices.size(); ++group) {
      add_deferral({group, deferred_indexes_[group]}, choices[group].weight);
    }
  }

  std::vector<uint8_t> search_minimum() && {
    for (int pass = 0; pass < kSinglePassCount; ++pass) {
      for (uint32_t group = 0; group < choices_.size(); ++group) {
        for (uint8_t index = 0; index < kReplicaCount; ++index) {
          const Move move{group, index};
          if (choices_[group].eligible_members[index] && compute_cost(move) < 0) apply_move(move);
        }
      }
    }
    std::vector<uint32_t> servers(loads_.size());
    std::iota(servers.begin(), servers.end(), 0);
    for (bool has_gained = true; std::exchange(has_gained, false);) {
      // The evaluations may not suffice for all servers.
      std::ranges::sort(servers, {}, [this](uint32_t id) { return std::pair(-loads_[id], id); });
      for (const uint32_t server : servers) {
        for (const Move move : memberships_[server]) has_gained |= try_move_pair(move);
      }
    }
    return std::move(deferred_indexes_);
  }

 private:
  static constexpr size_t kPeerCount = kReplicaCount - 1;

  // Defers a member in place of the group's deferred one.
  struct Move {
    uint32_t group = 0;
    uint8_t member_index = 0;
  };

  uint32_t get_server(Move move) const {
    return choices_[move.group].members[move.member_index].value;
  }

  void number_server_pairs() {
    std::vector<uint32_t> indexes_by_peer(loads_.size());
    uint32_t next_index = 1;
    for (const std::vector<Move>& moves : memberships_) {
      const uint32_t first_index = next_index;  // Lower ones belong to earlier servers.
      for (const auto [group, member_index] : moves) {
        for (size_t peer_index = 0; peer_index < kPeerCount; ++peer_index) {
          const ServerId peer =
              choices_[group].members[(member_index + 1 + peer_index) % kReplicaCount];
          uint32_t& index = indexes_by_peer[peer.value];
          if (index < first_index) index = next_index++;
          failover_indexes_[group][member_index][peer_index] = index;
        }
      }
    }
    failover_loads_.resize(next_index);
  }

  Move get_current_choice(uint32_t group) const { return {group, deferred_indexes_[group]}; }

  void add_deferral(Move move, double weight) {
    loads_[get_server(move)] -= weight;
    for (const uint32_t index : failover_indexes_[move.group][move.member_index]) {
      failover_loads_[index] += weight;
    }
  }

  void apply_move(Move move) {
    add_deferral(get_current_choice(move.group), -choices_[move.group].weight);
    add_deferral(move, choices_[move.group].weight);
    deferred_indexes_[move.group] = move.member_index;
  }

  // Half of the change of the sum of squares.
  double compute_cost(Move move) const {
    const Move current = get_current_choice(move.group);
    if (current.member_index == move.member_index) return 0;
    const double weight = choices_[move.group].weight;
    const auto& indexes = failover_indexes_[move.group];
    double failover_cost = 0;
    for (size_t peer_index = 0; peer_index < kPeerCount; ++peer_index) {
      failover_cost += weight + failover_loads_[indexes[move.member_index][peer_index]] -
                       failover_loads_[indexes[current.member_index][peer_index]];
    }
    return weight * (weight + loads_[get_server(current)] - loads_[get_server(move)] +
                     kFailoverCostFactor * failover_cost);
  }

  // A single move shifts a whole group, which is too coarse. Here the server that would receive the
  // group is deferred in another one, so that its load changes only by the difference.
  bool try_move_pair(Move move) {
    const Move previous = get_current_choice(move.group);
    if (previous.member_index == move.member_index || remaining_evaluation_count_ <= 0)
      return false;
    const double weight = choices_[move.group].weight;
    const double max_cost = -kMinGain * weight * weight - compute_cost(move);
    apply_move(move);
    if (max_cost > 0) return true;
    const std::vector<Move>& second_moves = memberships_[get_server(previous)];
    remaining_evaluation_count_ -= std::ssize(second_moves);
    const Move best =
        std::ranges::min(second_moves, {}, [this](Move second) { return compute_cost(second); });
    const bool has_gained = compute_cost(best) < max_cost;
    apply_move(has_gained ? best : previous);
    return has_gained;
  }

  const std::span<const DeferralChoice> choices_;
  // By group and deferred member: the entries of `failover_loads_` for its two peers.
  std::vector<std::array<std::array<uint32_t, kPeerCount>, kReplicaCount>> failover_indexes_;
  std::vector<double> failover_loads_;
  std::vector<double> loads_;                   // By server.
  std::vector<std::vector<Move>> memberships_;  // By server; the eligible ones.
  std::vector<uint8_t> deferred_indexes_;       // By group.
  int64_t remaining_evaluation_count_ = kMaxEvaluationCount;
};

}  // namespace

std::vector<uint8_t> balance_deferred_members(std::span<const DeferralChoice> choices,
                                              size_t server_count) {
  return Balancer(choices, server_count).search_minimum();
}

}  // namespace epochstore::coordinator
