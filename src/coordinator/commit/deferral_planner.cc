// The first join of a deferred epoch logs one deferred member per group. Writers skip it unless
// another member is unreachable, slow or departing, and the seal repairs only the groups with fewer
// than two copies. After the commit, the deferred members fetch their batches from both peers. The
// leader then logs that the epoch is replicated, which releases the previous replicated one.
//
// A server that is down or slow is deferred in all its groups, and a group whose members are
// changing defers none. A member that lacks the previous epoch is not deferred, so the backlog is
// one epoch. The epoch is immediate if a member that is up and not slow is late with a copy.

#include "coordinator/commit/deferral_planner.h"

#include <algorithm>

#include "common/lookup.h"
#include "protocol/deferral.h"
#include "protocol/packed_map.h"
#include "protocol/seal_report.h"

namespace epochstore::coordinator {
namespace {

// Per epoch. A checkpoint still dominates after a dozen small epochs.
constexpr double kDecayFactor = 0.75;
// Limits a weight relative to the median, in case the next epoch writes other groups.
constexpr double kMaxWeightRatio = 2;

}  // namespace

std::optional<wire::Deferral> DeferralPlanner::plan_deferral(
    const wire::JoinEpochRequest& request) {
  const Container* container = find_or_null(context_.state.get_containers(), request.container());
  if (!container || !container->get_settings().is_replication_deferred() ||
      container->get_open_epochs().contains(request.epoch())) {
    return std::nullopt;
  }
  // The commit would wait for a late member in the groups that defer another one.
  if (replication_.has_late_member(*container)) return std::nullopt;
  const auto [plan, is_new] = plans_.try_emplace({request.container(), request.epoch()});
  if (is_new) plan->second = build_deferral(*container);
  return plan->second;
}

void DeferralPlanner::record_group_bytes(uint64_t container, const SealReports& reports) {
  const auto& containers = context_.state.get_containers();
  if (!containers.at(container).get_settings().is_replication_deferred()) return;
  IdVector<GroupId, double> epoch_bytes(context_.get_membership().get_group_count());
  for (const auto& [server, report] : reports) {
    visit_seal_entries(*report, [&](const SealEntry& entry) {
      if (!epoch_bytes.contains(entry.group)) return;
      epoch_bytes[entry.group] =
          std::max(epoch_bytes[entry.group], static_cast<double>(entry.estimated_bytes));
    });
  }
  IdVector<GroupId, double>& sums = group_bytes_[container];
  sums.resize(epoch_bytes.size());
  for (const GroupId group : sums.get_ids()) {
    sums[group] = kDecayFactor * sums[group] + epoch_bytes[group];
  }
}

void DeferralPlanner::handle_tick() {
  plans_.clear();
  std::erase_if(group_bytes_, [this](const auto& entry) {
    return !context_.state.get_containers().contains(entry.first);
  });
}

wire::Deferral DeferralPlanner::build_deferral(const Container& container) const {
  const Membership& membership = context_.get_membership();
  const wire::Deferral* previous = nullptr;
  for (const auto& [number, epoch] : container.get_open_epochs()) {
    if (epoch.get_deferral()) previous = &*epoch.get_deferral();
  }
  const IdVector<GroupId, double> weights = estimate_weights(container.get_id());
  std::vector<GroupId> groups;
  std::vector<DeferralChoice> choices;
  for (const GroupId group : container.get_layout().get_group_ids()) {
    if (!are_members_regular(container.get_layout(), membership.get_group(group).members()))
      continue;
    DeferralChoice choice = list_choices(container, group, previous);
    if (choice.eligible_members.none()) continue;
    choice.weight = weights[group];
    groups.push_back(group);
    choices.push_back(choice);
  }
  wire::Deferral deferral;
  const auto member_indexes = balance_deferred_members(choices, membership.get_server_count());
  for (size_t index = 0; index < groups.size(); ++index) {
    set_deferred_member(deferral, groups[index], member_indexes[index]);
  }
  return deferral;
}

IdVector<GroupId, double> DeferralPlanner::estimate_weights(uint64_t container) const {
  IdVector<GroupId, double> weights(context_.get_membership().get_group_count(), 1);
  const IdVector<GroupId, double>* sums = find_or_null(group_bytes_, container);
  if (sums == nullptr) return weights;
  const GroupLayout layout = context_.state.get_containers().at(container).get_layout();
  std::vector<double> ordered_sums(sums->begin() + layout.first_group,
                                   sums->begin() + layout.get_end_group());
  const auto median = ordered_sums.begin() + std::ssize(ordered_sums) / 2;
  std::ranges::nth_element(ordered_sums, median);
  if (*median == 0) return weights;
  for (const GroupId group : layout.get_group_ids()) {
    weights[group] = std::clamp((*sums)[group] / *median, 1 / kMaxWeightRatio, kMaxWeightRatio);
  }
  return weights;
}

// A member certifies an epoch only once it has all earlier ones. Deferring another member than the
// one that is behind therefore makes the commit wait for its copy, which bounds the backlog.
DeferralChoice DeferralPlanner::list_choices(const Container& container, GroupId group,
                                             const wire::Deferral* previous) const {
  const auto& members = context_.get_membership().get_group(group).members();
  DeferralChoice choice;
  // Writers would skip a member that is down, or else the slow one with the highest id.
  std::array<std::pair<bool, std::optional<ServerId>>, kReplicaCount> impairments{};
  for (int index = 0; index < kReplicaCount; ++index) {
    const ServerId server = choice.members[index] = ServerId(members[index].server());
    const bool is_behind = previous != nullptr
                               ? find_deferred_member(*previous, group, members) == server
                               : !monitor_.is_caught_up(container, group, members[index]);
    choice.eligible_members[index] = !is_behind;
    impairments[index].first = monitor_.is_suspected(server);
    if (monitor_.get_slow_server_detector().is_slow(server)) impairments[index].second = server;
  }
  if (const auto worst = std::ranges::max_element(impairments); worst->first || worst->second) {
    choice.eligible_members.reset().set(worst - impairments.begin());
  }
  return choice;
}

}  // namespace epochstore::coordinator
