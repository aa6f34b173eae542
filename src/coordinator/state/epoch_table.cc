#include "coordinator/state/epoch_table.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxDependencyCount = 2 * kMaxOpenEpochCount;

// Includes the detail of a conflict, whose remedy the program may not have seen.
std::string describe_dependency(const wire::EpochInfo& info) {
  const bool is_aborted = info.state() == wire::EpochInfo::ABORTED;
  return fmt::format("it depends on epoch {}, which {}{}", info.epoch(),
                     is_aborted ? "was aborted" : "has no recorded commit",
                     info.has_conflict() ? ": " + info.detail() : "");
}

}  // namespace

EpochTable::EpochTable(const stored::Container& saved)
    : container_id_(saved.info().id()),
      outcomes_(saved.outcomes()),
      profiles_(saved.profiles()),
      opening_positions_(saved.opening_positions().begin(), saved.opening_positions().end()),
      contested_abort_revision_(saved.contested_abort_revision()) {
  for (const auto& epoch : saved.open_epochs()) open_epochs_.try_emplace(epoch.epoch(), epoch);
}

void EpochTable::save_state(stored::Container& saved) const {
  for (const auto& [number, epoch] : open_epochs_) *saved.add_open_epochs() = epoch.save_state();
  *saved.mutable_outcomes() = outcomes_.save_state();
  *saved.mutable_profiles() = profiles_.save_state();
  saved.mutable_opening_positions()->Add(opening_positions_.begin(), opening_positions_.end());
  saved.set_contested_abort_revision(contested_abort_revision_);
}

Status EpochTable::check_join(const wire::JoinEpochRequest& request,
                              const wire::ContainerInfo& container) const {
  const EpochNumber epoch = request.epoch();
  if (epoch <= container.highest_committed_epoch()) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: highest_committed_epoch is {}",
                      epoch, container.highest_committed_epoch());
  }
  if (outcomes_.get_state(epoch) == wire::EpochInfo::ABORTED) return make_aborted_error(epoch);
  const OpenEpoch* open = find_or_null(open_epochs_, epoch);
  // In a sealed epoch every rank is held, so only a retry passes.
  Status status = open ? open->check_join(request) : Status();
  if (open && status.is_ok()) return {};
  if (!open_epochs_.empty()) {
    const auto& [lowest_number, lowest] = *open_epochs_.begin();
    if (lowest.is_sealed() && epoch <= lowest_number) {
      return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: epoch {} is being certified",
                        epoch, lowest_number);
    }
  }
  if (!open && open_epochs_.size() >= kMaxOpenEpochCount) {
    return make_error(ErrorCode::kLimitExceeded, "container {} has {} open epochs, the limit",
                      quote_text(container.name()), kMaxOpenEpochCount);
  }
  return status;
}

OpenEpoch& EpochTable::find_or_open_epoch(const wire::JoinEpochRequest& request,
                                          const ApplyContext& context) {
  const auto [entry, is_new] = open_epochs_.try_emplace(request.epoch(), request, context.unix_ms,
                                                        context.membership.get_map().version());
  if (is_new) {
    entry->second.set_open_uptime(context.uptime_ms);
    record_opening(context.leadership);
  }
  return entry->second;
}

void EpochTable::record_opening(uint64_t leadership) {
  constexpr size_t kMaxLeadershipCount = 64;
  if (opening_positions_.empty() || opening_positions_.back().leadership() != leadership) {
    opening_positions_.emplace_back().set_leadership(leadership);
  }
  opening_positions_.back().set_epoch_count(opening_positions_.back().epoch_count() + 1);
  if (opening_positions_.size() > kMaxLeadershipCount) {
    opening_positions_.erase(opening_positions_.begin());
  }
}

EpochNumber EpochTable::find_next_epoch(EpochNumber used_epoch,
                                        const wire::ContainerInfo& container) const {
  const EpochNumber next_epoch = std::max(container.next_epoch(), used_epoch + 1);
  if (outcomes_.get_state(next_epoch) != wire::EpochInfo::ABORTED) return next_epoch;
  const auto ranges = outcomes_.list_aborted_above(container.highest_committed_epoch());
  const auto range = std::ranges::lower_bound(ranges, next_epoch, {}, &wire::EpochRange::last);
  return range != ranges.end() ? range->last() + 1 : next_epoch;
}

Status EpochTable::add_dependencies(const wire::JoinEpochRequest& request,
                                    const wire::ContainerInfo& container,
                                    const Retention& retention, ApplyContext& context) {
  OpenEpoch& epoch = open_epochs_.at(request.epoch());
  for (const auto& claim : request.ranks()) {
    for (int index = 0; index < claim.dependencies_size(); ++index) {
      const EpochNumber dependency = claim.dependencies(index);
      if (index < claim.dependency_open_unix_ms_size() &&
          claim.dependency_open_unix_ms(index) != 0) {
        wire::EpochOrigin origin;
        origin.set_rebuild_id(request.rebuild_id());
        origin.set_open_unix_ms(claim.dependency_open_unix_ms(index));
        if (describe_lost_epoch(dependency, origin, container)) {
          return abort_for_dependency(request.epoch(), dependency, context);
        }
      }
      const auto state = outcomes_.get_state(dependency);
      // A retained epoch can be so old that its outcome is forgotten.
      if (state == wire::EpochInfo::COMMITTED || retention.is_retained(dependency)) continue;
      if (state == wire::EpochInfo::ABORTED || dependency <= container.highest_committed_epoch() ||
          epoch.get_dependencies().size() >= kMaxDependencyCount) {
        return abort_for_dependency(request.epoch(), dependency, context);
      }
      epoch.add_dependency(dependency);
    }
  }
  return {};
}

Status EpochTable::add_late_dependencies(const wire::FinishEpochRequest& request,
                                         const wire::ContainerInfo& container,
                                         ApplyContext& context) {
  for (const auto& finish : request.ranks()) {
    for (const auto& dependency : finish.late_dependencies()) {
      const EpochNumber number = dependency.epoch();
      const bool is_undecided = open_epochs_.contains(number);
      if (number >= request.epoch() ||
          describe_lost_epoch(number, dependency.origin(), container) ||
          (!is_undecided && outcomes_.get_state(number) != wire::EpochInfo::COMMITTED)) {
        return abort_for_dependency(request.epoch(), number, context);
      }
      if (is_undecided) open_epochs_.at(request.epoch()).add_dependency(number);
    }
  }
  return {};
}

Status EpochTable::abort_for_dependency(EpochNumber epoch, EpochNumber dependency,
                                        ApplyContext& context) {
  wire::EpochInfo info = open_epochs_.at(epoch).describe_epoch();
  info.set_detail(describe_dependency(outcomes_.describe_epoch(dependency)));
  abort_with_dependents(std::move(info), context);
  return make_aborted_error(epoch);
}

void EpochTable::abort_open_epochs(std::string_view reason, ApplyContext& context) {
  while (!open_epochs_.empty()) {
    wire::EpochInfo info = open_epochs_.rbegin()->second.describe_epoch();
    info.set_detail(std::string(reason));
    close_epoch(std::move(info), wire::EpochInfo::ABORTED, context);
  }
}

void EpochTable::abort_with_dependents(wire::EpochInfo info, ApplyContext& context) {
  std::set<EpochNumber> aborted = {info.epoch()};
  close_epoch(std::move(info), wire::EpochInfo::ABORTED, context);
  // Dependencies point to lower epochs, so one ascending pass finds the transitive ones.
  for (auto next = open_epochs_.upper_bound(*aborted.begin()); next != open_epochs_.end();) {
    const OpenEpoch& epoch = (next++)->second;
    const auto& dependencies = epoch.get_dependencies();
    const auto cause = std::ranges::find_if(
        dependencies, [&](EpochNumber base) { return aborted.contains(base); });
    if (cause == dependencies.end()) continue;
    wire::EpochInfo dependent = epoch.describe_epoch();
    dependent.set_detail(describe_dependency(outcomes_.describe_epoch(*cause)));
    aborted.insert(dependent.epoch());
    close_epoch(std::move(dependent), wire::EpochInfo::ABORTED, context);
  }
}

void EpochTable::close_epoch(wire::EpochInfo info, wire::EpochInfo::State state,
                             ApplyContext& context) {
  info.set_state(state);
  info.set_decision_unix_ms(context.unix_ms);
  info.set_decision_uptime_ms(context.uptime_ms);
  record_profile(info, context);
  if (auto epoch = open_epochs_.extract(info.epoch())) {
    if (state == wire::EpochInfo::ABORTED && epoch.mapped().is_sealed() &&
        epoch.mapped().get_seal_leadership() != context.leadership) {
      contested_abort_revision_ = context.revision;
    }
    context.changes.closed_epochs.push_back(std::move(epoch.mapped()));
  }
  context.changes.decided_epochs.push_back({container_id_, info.epoch()});
  if (state == wire::EpochInfo::COMMITTED) {
    context.changes.containers.insert(container_id_);
    outcomes_.add_commit(std::move(info));
    return;
  }
  context.changes.broadcast_container(container_id_);  // Any server may hold batches to discard.
  outcomes_.add_abort(std::move(info), [this](EpochNumber low, EpochNumber high) {
    const auto next = open_epochs_.upper_bound(low);
    return next != open_epochs_.end() && next->first < high;
  });
}

void EpochTable::record_profile(const wire::EpochInfo& decision, const ApplyContext& context) {
  if (auto profile = describe_profile(decision.epoch(), context.unix_ms)) {
    if (context.observation && context.observation->epoch() == decision.epoch()) {
      *profile->mutable_servers() = context.observation->servers();
    }
    profiles_.add_profile(decision, *profile);
  }
  if (open_epochs_.size() > 1 && open_epochs_.begin()->first == decision.epoch()) {
    std::next(open_epochs_.begin())->second.record_queue_end(context.unix_ms);
  }
}

Status EpochTable::make_aborted_error(EpochNumber epoch) const {
  return make_error(ErrorCode::kEpochAborted, "epoch {} was aborted: {}", epoch,
                    outcomes_.describe_epoch(epoch).detail());
}

wire::EpochInfo EpochTable::describe_epoch(EpochNumber epoch) const {
  const OpenEpoch* open = find_or_null(open_epochs_, epoch);
  if (!open) return outcomes_.describe_epoch(epoch);
  wire::EpochInfo info = open->describe_epoch();
  if (!open->is_sealed()) {
    open->list_unfinished_ranks({}, info);
    info.set_detail(
        fmt::format("waits for {} of {} ranks", info.rank_count(), info.writer_count()));
  } else if (epoch != open_epochs_.begin()->first) {
    info.set_detail(fmt::format("waits for epoch {}", open_epochs_.begin()->first));
  }
  return info;
}

std::optional<wire::EpochProfile> EpochTable::describe_profile(EpochNumber epoch,
                                                               uint64_t unix_ms) const {
  const OpenEpoch* open = find_or_null(open_epochs_, epoch);
  if (!open) return profiles_.find_profile(epoch);
  return open->describe_profile(unix_ms, /*is_queued=*/epoch != open_epochs_.begin()->first);
}

std::optional<wire::EpochInfo> EpochTable::describe_lost_epoch(
    EpochNumber epoch, const wire::EpochOrigin& origin,
    const wire::ContainerInfo& container) const {
  // The first rebuild after the join has kept only the epochs up to its highest committed one.
  uint64_t previous_id = 0;
  bool is_lost = origin.rebuild_id() != get_rebuild_id(container);
  for (const wire::LogRebuild& rebuild : container.rebuilds()) {
    if (std::exchange(previous_id, rebuild.id()) != origin.rebuild_id()) continue;
    is_lost = epoch > rebuild.highest_committed_epoch();
  }
  // A backup can lack the join, since servers do not record joins.
  const OpenEpoch* open = find_or_null(open_epochs_, epoch);
  const wire::EpochInfo current = open ? open->describe_epoch() : outcomes_.describe_epoch(epoch);
  is_lost |=
      current.state() == wire::EpochInfo::UNKNOWN && epoch > container.highest_committed_epoch();
  is_lost |= current.open_unix_ms() != 0 && origin.open_unix_ms() != 0 &&
             current.open_unix_ms() != origin.open_unix_ms();
  if (!is_lost && !has_forgotten_origin(epoch, origin, container)) return std::nullopt;
  wire::EpochInfo info;
  info.set_epoch(epoch);
  if (!is_lost) return info;
  info.set_state(wire::EpochInfo::ABORTED);
  info.set_detail("the coordinators lost their log before it committed");
  return info;
}

bool EpochTable::has_forgotten_origin(EpochNumber epoch, const wire::EpochOrigin& origin,
                                      const wire::ContainerInfo& container) const {
  // A rebuild forgets all opening times, and LogRebuild tells which commits it has kept.
  return origin.open_unix_ms() != 0 && origin.rebuild_id() == get_rebuild_id(container) &&
         outcomes_.get_state(epoch) == wire::EpochInfo::COMMITTED &&
         outcomes_.describe_epoch(epoch).open_unix_ms() == 0 &&
         std::ranges::none_of(opening_positions_, [&](const wire::OpeningPosition& position) {
           return position.leadership() == origin.opening_position().leadership() &&
                  position.epoch_count() >= origin.opening_position().epoch_count();
         });
}

}  // namespace epochstore::coordinator
