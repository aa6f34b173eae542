#include "coordinator/leader/space_monitor.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <ranges>

#include "common/lookup.h"
#include "coordinator/state/age_rules.h"
#include "coordinator/state/request_traits.h"
#include "protocol/failure_domains.h"

namespace epochstore::coordinator {
namespace {

// Compaction leaves this much dead space on a nearly full disk.
constexpr double kSpaceAmplification = 1.1;
// A container without a commit for this long is not expected to write another checkpoint.
constexpr uint64_t kActivityPeriodMs = uint64_t{48} * 3'600'000;
constexpr double kUnlimitedCount = 1 << 30;
// In the units of RoundRobin. It limits the checks of unchanged plans to 128 per tick.
constexpr size_t kPlanCost = RoundRobin::kMaxCostPerStep / 128;

// How many items of `item_bytes` fit into `free_bytes`; negative if `free_bytes` is.
double count_fitting_items(double free_bytes, double item_bytes) {
  return item_bytes > 0 ? std::floor(free_bytes / item_bytes) : kUnlimitedCount;
}

int clamp_count(double count) { return static_cast<int>(std::clamp(count, 0.0, kUnlimitedCount)); }

}  // namespace

void SpaceMonitor::Demand::add_demand(const Demand& other, double sign) {
  for (const auto member : {&Demand::retained_bytes, &Demand::required_bytes, &Demand::unheld_bytes,
                            &Demand::unfilled_bytes}) {
    this->*member += sign * other.*member;
  }
}

void SpaceMonitor::ServerSpace::add_demand(const ContainerSpace& container, double sign) const {
  total_demand.add_demand(container.demand, sign);
  if (container.demand.required_bytes == 0) return;
  const auto entry = demands.try_emplace(container.groups).first;
  entry->second.add_demand(container.demand, sign);
  if (entry->second.required_bytes == 0) demands.erase(entry);
}

void SpaceMonitor::record_report(ServerId server, const wire::ServerReport& report) {
  if (!spaces_.contains(server)) spaces_.resize(server.value + 1);
  ServerSpace& space = spaces_[server];
  space.map_version = report.map_version();
  if (std::exchange(space.capacity_bytes, report.capacity_bytes()) == 0) {
    forecast_log_index_.reset();
  }
  if (report.is_manifest_full()) {
    full_manifest_servers_.insert(server);
  } else {
    full_manifest_servers_.erase(server);
  }
  for (const wire::ContainerReport& container : report.containers()) {
    const Container* state = find_or_null(context_.state.get_containers(), container.container());
    if (!state) continue;
    ContainerSpace& entry = space.containers[container.container()];
    const bool had_bytes = entry.has_bytes();
    if (entry.replica_sizes != container.replica_sizes()) used_bytes_.erase(container.container());
    if (!container.keeps_retained_bytes()) entry.retained_bytes.clear();
    auto retained_bytes = std::move(entry.retained_bytes);
    entry = {.groups = {state->get_layout().first_group, state->get_layout().get_end_group()},
             .retained_bytes = std::move(retained_bytes),
             .checkpoint_bytes = container.checkpoint_bytes(),
             .max_checkpoint_bytes = container.max_checkpoint_bytes(),
             .stored_bytes = container.stored_bytes(),
             .logical_bytes = container.logical_bytes(),
             .live_bytes = container.live_bytes(),
             .counts_dropped_replica = container.counts_dropped_replica(),
             .uncharged_epochs = {container.uncharged_epochs().begin(),
                                  container.uncharged_epochs().end()},
             .replica_sizes = container.replica_sizes(),
             .demand = entry.demand};
    entry.retained_bytes.reserve(container.retained_bytes_size());
    for (const auto& epoch : container.retained_bytes()) {
      entry.retained_bytes.emplace_back(epoch.epoch(), epoch.byte_count());
    }
    if (entry.has_bytes() != had_bytes) update_holders(container.container(), server, !had_bytes);
    if (const RetentionPlan* plan = find_or_null(plans_, container.container())) {
      update_demand(server, entry, *plan);
    }
  }
}

bool SpaceMonitor::has_full_manifests() const {
  DomainSet domains;
  for (const ServerId server : full_manifest_servers_) {
    if (is_up_(server)) domains.add_domain(context_.get_membership().get_domain(server));
  }
  return domains.get_count() > kReplicaCount - kMinCopyCount;
}

bool SpaceMonitor::ContainerSpace::has_bytes() const {
  return checkpoint_bytes != 0 || max_checkpoint_bytes != 0 ||
         std::ranges::any_of(retained_bytes, [](const auto& entry) { return entry.second != 0; });
}

void SpaceMonitor::update_holders(uint64_t container, ServerId server, bool is_holder) {
  std::vector<ServerId>& holders = holders_[container];
  const auto position = std::ranges::lower_bound(holders, server);
  if (is_holder) {
    holders.insert(position, server);
  } else {
    holders.erase(position);
  }
}

void SpaceMonitor::handle_container_deletion(uint64_t container) {
  for (ServerSpace& space : spaces_) {
    if (const ContainerSpace* entry = find_or_null(space.containers, container)) {
      space.add_demand(*entry, -1);
      space.containers.erase(container);
    }
  }
  plans_.erase(container);
  holders_.erase(container);
  used_bytes_.erase(container);
}

std::map<EpochNumber, uint64_t> SpaceMonitor::sum_retained_bytes(uint64_t container) const {
  std::map<EpochNumber, uint64_t> sums;
  for (const ServerId server : spaces_.get_ids()) {
    const ContainerSpace* space = find_or_null(spaces_[server].containers, container);
    if (!space || !is_up_(server)) continue;
    for (const auto& [epoch, byte_count] : space->retained_bytes) sums[epoch] += byte_count;
  }
  return sums;
}

// A group's current copies are those with its last installed epoch, which leaves out learners and
// deferred copies. The last report of a server that is down counts only if there is no other.
double SpaceMonitor::sum_charged_bytes(uint64_t container) const {
  context_.increment_metric("copy_count_scans_total");
  struct Copies {
    std::pair<bool /*is up*/, EpochNumber> priority;
    int count = 0;
    double total_bytes = 0;
  };
  wire::ReplicaSizes sizes;
  std::vector<Copies> current_copies;
  boost::unordered_flat_map<uint32_t /*group*/, size_t> indexes;  // Never iterated.
  for (const ServerId server : spaces_.get_ids()) {
    const ContainerSpace* space = find_or_null(spaces_[server].containers, container);
    if (!space) continue;
    const bool is_up = is_up_(server);
    if (!sizes.ParseFromString(space->replica_sizes)) continue;
    const int count =
        std::min({sizes.groups_size(), sizes.installed_epochs_size(), sizes.charged_bytes_size()});
    for (int index = 0; index < count; ++index) {
      const auto [position, is_new] = indexes.try_emplace(sizes.groups(index), indexes.size());
      Copies& copies = is_new ? current_copies.emplace_back() : current_copies[position->second];
      const std::pair priority(is_up, sizes.installed_epochs(index));
      if (priority > copies.priority) copies = {priority};
      if (priority != copies.priority) continue;
      ++copies.count;
      copies.total_bytes += static_cast<double>(sizes.charged_bytes(index));
    }
  }
  double byte_count = 0;
  for (const Copies& copies : current_copies) byte_count += copies.total_bytes / copies.count;
  return byte_count;
}

uint64_t SpaceMonitor::estimate_used_bytes(uint64_t container) const {
  std::vector<ServerId> down_servers;
  for (const ServerId server : spaces_.get_ids()) {
    if (!is_up_(server)) down_servers.push_back(server);
  }
  if (std::exchange(down_servers_, down_servers) != down_servers) used_bytes_.clear();
  const auto [position, is_new] = used_bytes_.try_emplace(container);
  if (is_new) {
    position->second = static_cast<uint64_t>(
        std::min(std::round(sum_charged_bytes(container)), static_cast<double>(kMaxQuotaBytes)));
  }
  return position->second;
}

bool SpaceMonitor::is_analyzed(const Container& container) const {
  const std::vector<EpochNumber> retained_epochs = container.get_retention().list_retained_epochs();
  const std::vector<EpochNumber> uncharged_epochs =
      container.get_retention().list_uncharged_epochs();
  return std::ranges::all_of(spaces_.get_ids(), [&](ServerId server) {
    const ContainerSpace* space = find_or_null(spaces_[server].containers, container.get_id());
    if (!space || !is_up_(server) || space->live_bytes == 0) return true;
    const auto analyzed_epochs = std::views::keys(space->retained_bytes);
    return !space->counts_dropped_replica && space->uncharged_epochs == uncharged_epochs &&
           spaces_[server].map_version >=
               context_.get_membership().get_process(server).removal_version() &&
           !analyzed_epochs.empty() && analyzed_epochs.back() == container.get_committed_epoch() &&
           std::ranges::includes(retained_epochs, analyzed_epochs);
  });
}

void SpaceMonitor::describe_usage(wire::ContainerInfo& info) const {
  info.set_used_bytes(estimate_used_bytes(info.id()));
  for (const ServerId server : spaces_.get_ids()) {
    const ContainerSpace* space = find_or_null(spaces_[server].containers, info.id());
    if (!space || !is_up_(server)) continue;
    info.set_stored_bytes(info.stored_bytes() + space->stored_bytes);
    info.set_logical_bytes(info.logical_bytes() + space->logical_bytes);
  }
}

// A server's last analysis can predate commits and releases. Its newest epoch has all bytes that
// are visible there; the next retained epoch inherits them if that one is released.
double SpaceMonitor::estimate_stored_bytes(const ContainerSpace& space,
                                           const std::vector<EpochNumber>& retained_epochs) {
  const auto& sizes = space.retained_bytes;
  const EpochNumber analyzed_epoch = sizes.empty() ? 0 : sizes.rbegin()->first;
  uint64_t byte_count = 0;
  auto next = retained_epochs.begin();
  for (const auto& [epoch, size] : sizes) {
    // A server has bytes of few epochs, or of nearly all.
    if (next != retained_epochs.end() && *next < epoch) {
      next = std::lower_bound(next, retained_epochs.end(), epoch);
    }
    const bool is_retained = next != retained_epochs.end() && *next == epoch;
    next += is_retained;
    if (is_retained || epoch == analyzed_epoch) byte_count += size;
  }
  auto later_count =
      retained_epochs.end() - std::ranges::lower_bound(retained_epochs, analyzed_epoch);
  if (!sizes.empty() && later_count > 0) --later_count;
  return static_cast<double>(byte_count + later_count * space.checkpoint_bytes);
}

bool SpaceMonitor::is_active(const Container& container) const {
  return !container.get_open_epochs().empty() ||
         context_.runtime.get_unix_milliseconds() <
             container.get_commit_unix_ms() + kActivityPeriodMs;
}

SpaceMonitor::RetentionPlan SpaceMonitor::make_plan(const Container& container) const {
  const Retention& retention = container.get_retention();
  const std::vector<EpochNumber> policy_epochs = retention.list_policy_epochs();
  const auto held_count = static_cast<double>(std::ranges::count_if(
      policy_epochs, [&](EpochNumber epoch) { return retention.is_held(epoch); }));
  const auto unfilled_count = static_cast<double>(
      count_max_retained_epochs(container.get_settings()) - policy_epochs.size());
  // While a server is down, the newest epoch with three copies falls behind the newest epochs.
  // A held one stays when a later epoch takes its place, so it does not count as that extra epoch.
  const EpochNumber replicated_epoch = retention.get_replicated_epoch().value_or(0);
  const bool has_extra_epoch = replicated_epoch != 0 && !retention.is_held(replicated_epoch) &&
                               std::ranges::count(policy_epochs, replicated_epoch) == 0;
  const double reserved_count =
      container.get_settings().is_replication_deferred() && !has_extra_epoch ? 1 : 0;
  return {container.list_epochs_retained_after_publication(), policy_epochs,
          held_count + reserved_count, unfilled_count, is_active(container)};
}

void SpaceMonitor::update_demand(ServerId server, const ContainerSpace& space,
                                 const RetentionPlan& plan) const {
  const double checkpoint_bytes =
      plan.has_next_checkpoint ? kSpaceAmplification * static_cast<double>(space.checkpoint_bytes)
                               : 0;
  const double next_bytes =
      plan.has_next_checkpoint ? static_cast<double>(space.max_checkpoint_bytes) : 0;
  const double retained_bytes =
      kSpaceAmplification * estimate_stored_bytes(space, plan.retained_epochs);
  spaces_[server].add_demand(space, -1);
  space.demand = {
      .retained_bytes = std::round(retained_bytes),
      .required_bytes =
          std::round(next_bytes + retained_bytes + plan.extra_count * checkpoint_bytes),
      .unheld_bytes = std::round(next_bytes + kSpaceAmplification *
                                                  estimate_stored_bytes(space, plan.policy_epochs)),
      .unfilled_bytes = std::round(plan.unfilled_count * checkpoint_bytes)};
  spaces_[server].add_demand(space, 1);
}

size_t SpaceMonitor::update_plan(uint64_t id, const std::vector<ServerId>& holders) const {
  const Container* container = find_or_null(context_.state.get_containers(), id);
  if (!container) return 0;
  const RetentionPlan plan = make_plan(*container);
  const auto [entry, is_new] = plans_.try_emplace(id, plan);
  if (!is_new && std::exchange(entry->second, plan) == plan) return 0;
  for (const ServerId server : holders) {
    update_demand(server, spaces_[server].containers.at(id), plan);
  }
  return holders.size();
}

void SpaceMonitor::record_term_count(size_t count) const {
  if (count == 0) return;
  context_.runtime.get_metrics().set_gauge("space_forecast_terms", static_cast<double>(count));
}

void SpaceMonitor::update_next_plans() const {
  size_t term_count = 0;
  round_robin_.visit_entries(holders_, [&](uint64_t id, const std::vector<ServerId>& holders) {
    const size_t count = update_plan(id, holders);
    term_count += count;
    const RetentionPlan* plan = find_or_null(plans_, id);
    return kPlanCost + count + (plan ? plan->retained_epochs.size() : 0);
  });
  record_term_count(term_count);
}

const IdVector<ServerId, SpaceMonitor::Forecast>& SpaceMonitor::get_forecasts() const {
  if (forecast_log_index_ == context_.applied_index &&
      context_.get_time() < forecast_time_ + context_.clock.get_tick_interval()) {
    return forecasts_;
  }
  forecast_log_index_ = context_.applied_index;
  size_t term_count = 0;
  for (const auto& [id, holders] : holders_) term_count += update_plan(id, holders);
  record_term_count(term_count);
  const Membership& membership = context_.get_membership();
  forecasts_.assign(membership.get_server_count(), {});
  const IdVector<ServerId, double> weights = membership.list_weights();
  for (const ServerId server : spaces_.get_ids()) {
    forecasts_[server].add_demand(spaces_[server].total_demand, 1);
    forecasts_[server].weight = weights[server];
    if (is_up_(server) && membership.get_server(server).state() == wire::ServerEntry::ACTIVE) {
      forecasts_[server].capacity_bytes = static_cast<double>(spaces_[server].capacity_bytes);
    }
  }
  forecast_time_ = context_.get_time();
  return forecasts_;
}

// The last report of a server that is down gets outdated with each commit. So it counts only while
// too few of the container's servers are up for one.
std::vector<ServerId> SpaceMonitor::list_limiting_servers(const Container& container) const {
  const Membership& membership = context_.get_membership();
  const auto& forecasts = get_forecasts();
  const std::vector<ServerId>* holders = find_or_null(holders_, container.get_id());
  DomainSet domains;
  for (size_t index = 0; holders && index < holders->size() && domains.get_count() < kMinCopyCount;
       ++index) {
    if (is_up_((*holders)[index])) domains.add_domain(membership.get_domain((*holders)[index]));
  }
  const bool counts_down_servers =
      holders && !holders->empty() && domains.get_count() < kMinCopyCount;
  std::vector<ServerId> servers;
  for (const ServerId server : spaces_.get_ids()) {
    if (forecasts[server].capacity_bytes != 0 ||
        (counts_down_servers && spaces_[server].capacity_bytes != 0 &&
         membership.get_server(server).state() == wire::ServerEntry::ACTIVE &&
         !membership.get_groups_of(server).empty())) {
      servers.push_back(server);
    }
  }
  return servers;
}

// The part of its capacity that each of `servers` keeps for the replicas of the largest one.
double SpaceMonitor::compute_rebuild_fraction(const std::vector<ServerId>& servers) const {
  const auto& forecasts = get_forecasts();
  double max_weight = 0;
  double total_weight = 0;
  for (const ServerId server : servers) {
    max_weight = std::max(max_weight, forecasts[server].weight);
    total_weight += forecasts[server].weight;
  }
  // A server has at most one of a group's replicas.
  return servers.size() > kReplicaCount ? std::min(max_weight / total_weight, 1.0 / kReplicaCount)
                                        : 0;
}

// Returns `epoch_count` plus the container's further checkpoints that fit on the fullest server,
// after it has taken its share of a lost server's replicas.
std::optional<stored::SpaceLimit> SpaceMonitor::find_limit(const Container& container,
                                                           int64_t epoch_count,
                                                           bool is_retention_change) const {
  const IdVector<ServerId, Forecast>& forecasts = get_forecasts();
  const std::vector<ServerId> servers = list_limiting_servers(container);
  const double usable_fraction = 1 - compute_rebuild_fraction(servers);
  const bool can_grow = is_retention_change || is_active(container);
  std::optional<stored::SpaceLimit> limit;
  bool has_skipped_server = false;
  for (const ServerId server : servers) {
    const Forecast& forecast = forecasts[server];
    const auto capacity_bytes = static_cast<double>(spaces_[server].capacity_bytes);
    double free_bytes = usable_fraction * capacity_bytes - forecast.required_bytes;
    // A retention policy that can never fit fills the disk with or without pins.
    if (is_retention_change || forecast.unfilled_bytes <= capacity_bytes) {
      free_bytes -= forecast.unfilled_bytes;
    }
    const ContainerSpace* space = find_or_null(spaces_[server].containers, container.get_id());
    const double epoch_bytes =
        space && can_grow ? kSpaceAmplification * static_cast<double>(space->checkpoint_bytes) : 0;
    // No refusal helps a server that is full even without held epochs, and commits survive one.
    if (forecast.unheld_bytes > capacity_bytes && !std::exchange(has_skipped_server, true)) {
      continue;
    }
    const auto count = static_cast<uint32_t>(clamp_count(
        static_cast<double>(epoch_count) + count_fitting_items(free_bytes, epoch_bytes)));
    if (limit && limit->max_epoch_count() <= count) continue;
    limit.emplace().set_max_epoch_count(count);
    limit->set_server(server.value);
  }
  return limit;
}

std::optional<stored::SpaceLimit> SpaceMonitor::find_held_epoch_limit(
    const Container& container) const {
  return find_limit(container, static_cast<int64_t>(container.get_retention().get_held_count()),
                    /*is_retention_change=*/false);
}

std::optional<stored::SpaceLimit> SpaceMonitor::find_request_limit(
    const wire::Message& request) const {
  if (!request.has_acquire_pin() && !request.has_create_named_snapshot() &&
      !request.has_update_container()) {
    return std::nullopt;
  }
  const Container* container = find_or_null(context_.state.get_containers(),
                                            get_request_traits(request)->container.value_or(0));
  if (!container) return std::nullopt;
  const Retention& retention = container->get_retention();
  if (request.has_update_container()) {
    // The first pin is never refused, so it needs room too.
    const int64_t reserved_count = retention.get_pins().empty() ? 1 : 0;
    return find_limit(
        *container,
        static_cast<int64_t>(count_max_retained_epochs(container->get_settings())) - reserved_count,
        /*is_retention_change=*/true);
  }
  if (request.has_acquire_pin()) {
    const wire::AcquirePinRequest& pin = request.acquire_pin();
    const EpochNumber epoch = pin.has_epoch() ? pin.epoch() : container->get_visible_epoch();
    if (pin.has_name() || retention.is_held(epoch)) return std::nullopt;
  }
  return find_held_epoch_limit(*container);
}

bool SpaceMonitor::lacks_reports_for(const wire::Message& request) const {
  const Container* container =
      find_or_null(context_.state.get_containers(), request.update_container().container());
  if (!container) return false;
  const wire::ContainerSettings& current = container->get_settings();
  const wire::ContainerSettings& requested = request.update_container().settings();
  if (requested.retain_count() <= current.retain_count() &&
      count_max_aged_epochs(requested.retain_by_age()) <=
          count_max_aged_epochs(current.retain_by_age())) {
    return false;
  }
  const auto has_report = [&](const Membership::Replica& replica) {
    return spaces_.contains(replica.server) &&
           spaces_[replica.server].containers.contains(container->get_id());
  };
  return std::ranges::any_of(container->get_histories().get_entries(), [&](const auto& entry) {
    return std::ranges::none_of(context_.get_membership().get_replicas(entry.group), has_report);
  });
}

// A container spreads its data evenly over its own groups, so each counts with their mean.
IdVector<GroupId, double> SpaceMonitor::estimate_replica_bytes(double Demand::* demand) const {
  const Membership& membership = context_.get_membership();
  ServerMask is_up(membership.get_server_count());
  std::map<GroupRange, double> total_bytes;
  for (const ServerId server : spaces_.get_ids()) {
    is_up[server] = is_up_(server);
    if (!is_up[server]) continue;
    const auto& groups = membership.get_groups_of(server);
    for (const auto& [range, sum] : spaces_[server].demands) {
      // A server still reports the size of a checkpoint after it has dropped the replicas.
      const auto group = std::ranges::lower_bound(groups, GroupId(range.first));
      if (group != groups.end() && group->value < range.second) total_bytes[range] += sum.*demand;
    }
  }
  std::vector<int> counts_below = {0};  // By group: the complete replicas of all lower ones.
  for (const GroupId group : membership.get_group_ids()) {
    int count = counts_below.back();
    for (const Membership::Replica& replica : membership.get_replicas(group))
      count += !replica.is_learner && is_up[replica.server];
    counts_below.push_back(count);
  }
  IdVector<GroupId, double> replica_bytes(membership.get_group_count());
  for (const auto& [range, byte_count] : total_bytes) {
    const auto [first, end] = range;
    const double mean_bytes = byte_count / std::max(counts_below[end] - counts_below[first], 1);
    for (uint32_t group = first; group < end; ++group) replica_bytes[GroupId(group)] += mean_bytes;
  }
  return replica_bytes;
}

SpaceBudget SpaceMonitor::make_budget(double Demand::* demand, const GroupLayout& layout,
                                      const stored::ChangeMembers& planned) const {
  const Membership& membership = context_.get_membership();
  const IdVector<ServerId, Forecast>& forecasts = get_forecasts();
  SpaceBudget budget{estimate_replica_bytes(demand), IdVector<ServerId, double>(forecasts.size())};
  if (std::ranges::all_of(layout.get_group_ids(),
                          [&](GroupId group) { return budget.replica_bytes[group] == 0; })) {
    return {};
  }
  // A server reports no checkpoint size for a replica that it has only copied.
  IdVector<ServerId, double> expected_bytes(forecasts.size());
  for (const GroupId group : membership.get_group_ids()) {
    for (const Membership::Replica& replica : membership.get_replicas(group)) {
      if (replica.is_learner) {
        budget.reserve_replica(group, replica.server);
      } else {
        expected_bytes[replica.server] += budget.replica_bytes[group];
      }
    }
  }
  for (const stored::ChangeMembers::Addition& addition : planned.additions())
    budget.reserve_replica(GroupId(addition.group()), ServerId(addition.server()));
  for (const ServerId server : forecasts.get_ids()) {
    const Forecast& forecast = forecasts[server];
    budget.free_bytes[server] +=
        (forecast.capacity_bytes == 0 ? HUGE_VAL : forecast.capacity_bytes) -
        std::max(forecast.*demand, expected_bytes[server]);
  }
  return budget;
}

}  // namespace epochstore::coordinator
