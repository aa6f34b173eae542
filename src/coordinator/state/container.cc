#include "coordinator/state/container.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/validation.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"
#include "protocol/name_digest.h"

namespace epochstore::coordinator {
namespace {

constexpr uint32_t kDefaultRetainCount = 2;
constexpr uint64_t kDefaultWriterTimeoutMs = 30'000;
constexpr uint64_t kDefaultEpochTimeoutMs = 600'000;
constexpr size_t kMaxReasonBytes = 4096;
constexpr size_t kMaxDependencyCount = 2 * kMaxOpenEpochCount;

std::string describe_rank(const wire::EpochInfo::Rank& rank) {
  if (rank.host().empty() && rank.pid() == 0)
    return fmt::format("rank {} (never joined)", rank.rank());
  return fmt::format("rank {} (pid {} on host {})", rank.rank(), rank.pid(),
                     quote_text(rank.host()));
}

// Includes the detail of a conflict, whose remedy the program may not have seen.
std::string describe_dependency(const wire::EpochInfo& info) {
  const bool is_aborted = info.state() == wire::EpochInfo::ABORTED;
  return fmt::format("it depends on epoch {}, which {}{}", info.epoch(),
                     is_aborted ? "was aborted" : "has no recorded commit",
                     info.has_conflict() ? ": " + info.detail() : "");
}

wire::CommitTime make_commit_time(EpochNumber epoch, const ApplyContext& context) {
  wire::CommitTime time;
  time.set_epoch(epoch);
  time.set_unix_ms(context.unix_ms);
  time.set_uptime_ms(context.uptime_ms - context.outage_ms);
  return time;
}

// Whether `epoch` skips more than half of the remaining numbers. Its abort must not use them up.
bool exhausts_numbers(EpochNumber epoch, EpochNumber next_epoch) {
  return epoch > next_epoch && epoch - next_epoch > kMaxEpoch - epoch;
}

}  // namespace

Container::Container(uint64_t id, std::string name, const GroupLayout& layout,
                     uint64_t original_id) {
  info_.set_id(id);
  *info_.mutable_layout() = encode_layout(layout);
  info_.set_original_id(original_id);
  info_.set_name(std::move(name));
  info_.set_next_epoch(1);
  wire::ContainerSettings& settings = *info_.mutable_settings();
  settings.set_retain_count(kDefaultRetainCount);
  settings.set_writer_timeout_ms(kDefaultWriterTimeoutMs);
  settings.set_stall_timeout_ms(kDefaultStallTimeoutMs);
  settings.set_epoch_timeout_ms(kDefaultEpochTimeoutMs);
}

Container::Container(const stored::Container& saved)
    : info_(saved.info()),
      outcomes_(saved.outcomes()),
      profiles_(saved.profiles()),
      retention_(saved.retention()),
      write_history_(saved),
      runs_(saved.ownership()),
      opening_positions_(saved.opening_positions().begin(), saved.opening_positions().end()),
      histories_(saved.histories()) {
  for (const auto& epoch : saved.open_epochs()) open_epochs_.try_emplace(epoch.epoch(), epoch);
  total_digest_ = decode_digest(saved.total());
  published_epoch_ = saved.published_epoch();
  contested_abort_revision_ = saved.contested_abort_revision();
  unpublished_commits_.assign(saved.unpublished_commits().begin(),
                              saved.unpublished_commits().end());
  for (const auto& commit : saved.superseded_commits()) {
    superseded_commits_.push_back(commit);
    retention_.add_reference(commit.epoch());
    for (const EpochNumber epoch : commit.dropped_epochs()) retention_.add_reference(epoch);
  }
  // `cluster rebuild-log --commit` can have added a commit.
  if (info_.restart_choice().highest_committed_epoch() != get_committed_epoch()) {
    info_.clear_restart_choice();
  }
  if (info_.restart_choice().has_epoch()) retention_.add_reference(info_.restart_choice().epoch());
}

stored::Container Container::save_state() const {
  stored::Container saved;
  *saved.mutable_info() = info_;
  for (const auto& [number, epoch] : open_epochs_) *saved.add_open_epochs() = epoch.save_state();
  *saved.mutable_outcomes() = outcomes_.save_state();
  *saved.mutable_profiles() = profiles_.save_state();
  *saved.mutable_retention() = retention_.save_state();
  *saved.mutable_write_history() = write_history_.save_state();
  *saved.mutable_ownership() = runs_.get_state();
  saved.mutable_opening_positions()->Add(opening_positions_.begin(), opening_positions_.end());
  *saved.mutable_total() = encode_digest(total_digest_);
  saved.set_published_epoch(published_epoch_);
  saved.set_contested_abort_revision(contested_abort_revision_);
  saved.mutable_unpublished_commits()->Add(unpublished_commits_.begin(),
                                           unpublished_commits_.end());
  for (const auto& commit : superseded_commits_) *saved.add_superseded_commits() = commit;
  return saved;
}

Status Container::adopt_control_state(const Container& original) {
  for (const Container* container : {&original, &std::as_const(*this)}) {
    if (container->open_epochs_.empty() && !container->has_unpublished_commit()) continue;
    return make_error(ErrorCode::kConflict, "container {} has an open or unpublished epoch",
                      quote_text(container->get_name()));
  }
  if (!retention_.get_pins().empty() || !retention_.get_named_snapshots().empty()) {
    return make_error(
        ErrorCode::kConflict,
        "the copy {} has pins or named snapshots, which its replacement of the original would end",
        quote_text(get_name()));
  }
  const auto is_copied = [this](EpochNumber epoch) {
    return epoch == 0 || retention_.is_retained(epoch);
  };
  if (get_committed_epoch() != original.get_committed_epoch() ||
      !std::ranges::all_of(original.retention_.list_retained_epochs(), is_copied)) {
    return make_error(ErrorCode::kConflict, "the copy does not have the retained epochs of {}",
                      quote_text(original.get_name()));
  }
  stored::Container saved = original.save_state();
  saved.mutable_info()->set_id(get_id());
  saved.mutable_info()->set_original_id(original.get_id());
  saved.mutable_info()->clear_last_legacy_epoch();
  *saved.mutable_total() = encode_digest(total_digest_);
  Container merged(saved);
  merged.histories_ = std::move(histories_);
  *this = std::move(merged);
  return {};
}

Status Container::update_settings(const wire::ContainerSettings& settings, ApplyContext& context) {
  RETURN_IF_ERROR(validate_settings(settings, get_layout().data_count));
  wire::ContainerSettings updated = get_settings();
  if (settings.has_retain_by_age()) updated.clear_retain_by_age();
  updated.MergeFrom(settings);  // Copies the fields that are not 0.
  RETURN_IF_ERROR(admit_settings(updated, context));
  *info_.mutable_settings() = std::move(updated);
  retention_.extend_newest_epochs(get_settings().retain_count());
  retention_.apply_settings(get_settings(),
                            [&](EpochNumber epoch) { retain_until_publication(epoch); });
  if (!get_settings().is_replication_deferred()) retention_.set_replicated_epoch(std::nullopt);
  context.changes.broadcast_container(get_id());
  return {};
}

Status Container::make_aborted_error(EpochNumber epoch) const {
  return make_error(ErrorCode::kEpochAborted, "epoch {} was aborted: {}", epoch,
                    outcomes_.describe_epoch(epoch).detail());
}

Status Container::check_epoch_is_joinable(const wire::JoinEpochRequest& request) const {
  const EpochNumber epoch = request.epoch();
  if (epoch <= get_committed_epoch()) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: highest_committed_epoch is {}",
                      epoch, get_committed_epoch());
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
                      quote_text(get_name()), kMaxOpenEpochCount);
  }
  return status;
}

Result<wire::JoinEpochResponse> Container::join_epoch(const wire::JoinEpochRequest& request,
                                                      ApplyContext& context) {
  RETURN_IF_ERROR(check_join(request));
  const bool is_new_epoch = !open_epochs_.contains(request.epoch());
  OpenEpoch& epoch = open_epochs_
                         .try_emplace(request.epoch(), request, context.unix_ms,
                                      context.membership.get_map().version())
                         .first->second;
  if (is_new_epoch) {
    epoch.set_open_uptime(context.uptime_ms);
    record_opening(context.leadership);
  }
  if (!exhausts_numbers(request.epoch(), info_.next_epoch())) {
    advance_next_epoch(request.epoch());
  }
  const uint64_t timeout_ms = request.writer_timeout_ms() != 0 ? request.writer_timeout_ms()
                                                               : get_settings().writer_timeout_ms();
  if (is_new_epoch) defer_replication(epoch, context);
  wire::JoinEpochResponse response;
  if (epoch.get_deferral()) *response.mutable_deferral() = *epoch.get_deferral();
  response.set_highest_committed_epoch(get_committed_epoch());
  response.set_has_accepted_loss(info_.has_accepted_loss());
  response.set_lacks_name_digest(lacks_name_digest(info_));
  response.set_map_version(epoch.get_open_map_version());
  response.set_open_unix_ms(epoch.describe_epoch().open_unix_ms());
  if (!opening_positions_.empty()) *response.mutable_opening_position() = opening_positions_.back();
  response.set_writer_timeout_ms(
      epoch.join_ranks(request, timeout_ms, context.principal.credential_id, context.unix_ms));
  RETURN_IF_ERROR(add_dependencies(request, context));
  epoch.get_writes().add_conditions(request, get_default_read_epoch(epoch), get_committed_epoch());
  // The updates of finished ranks are not checked again for each of the others' joins.
  RETURN_IF_ERROR(abort_on_conflict(epoch, {}, epoch.get_writes().read_epoch, context));
  response.set_may_conflict(may_conflict(epoch));
  if (request.has_run()) {
    if (is_new_epoch) {
      runs_.record_new_epoch(request, timeout_ms, context.principal.credential_id);
    }
    response.set_is_active_process(runs_.is_active_client(request.process().client_id()));
  }
  return response;
}

void Container::advance_next_epoch(EpochNumber used_epoch) {
  EpochNumber next_epoch = std::max(info_.next_epoch(), used_epoch + 1);
  if (outcomes_.get_state(next_epoch) == wire::EpochInfo::ABORTED) {
    const auto ranges = outcomes_.list_aborted_above(get_committed_epoch());
    const auto range = std::ranges::lower_bound(ranges, next_epoch, {}, &wire::EpochRange::last);
    if (range != ranges.end()) next_epoch = range->last() + 1;
  }
  info_.set_next_epoch(next_epoch);
}

Status Container::add_dependencies(const wire::JoinEpochRequest& request, ApplyContext& context) {
  OpenEpoch& epoch = open_epochs_.at(request.epoch());
  for (const auto& claim : request.ranks()) {
    for (int index = 0; index < claim.dependencies_size(); ++index) {
      const EpochNumber dependency = claim.dependencies(index);
      if (index < claim.dependency_open_unix_ms_size() &&
          claim.dependency_open_unix_ms(index) != 0) {
        wire::EpochOrigin origin;
        origin.set_rebuild_id(request.rebuild_id());
        origin.set_open_unix_ms(claim.dependency_open_unix_ms(index));
        if (describe_lost_epoch(dependency, origin)) {
          return abort_for_dependency(request.epoch(), dependency, context);
        }
      }
      const auto state = outcomes_.get_state(dependency);
      // A retained epoch can be so old that its outcome is forgotten.
      if (state == wire::EpochInfo::COMMITTED || retention_.is_retained(dependency)) continue;
      if (state == wire::EpochInfo::ABORTED || dependency <= get_committed_epoch() ||
          epoch.get_dependencies().size() >= kMaxDependencyCount) {
        return abort_for_dependency(request.epoch(), dependency, context);
      }
      epoch.add_dependency(dependency);
    }
  }
  return {};
}

Status Container::add_late_dependencies(const wire::FinishEpochRequest& request,
                                        ApplyContext& context) {
  for (const auto& finish : request.ranks()) {
    for (const auto& dependency : finish.late_dependencies()) {
      const EpochNumber number = dependency.epoch();
      const bool is_undecided = open_epochs_.contains(number);
      if (number >= request.epoch() || describe_lost_epoch(number, dependency.origin()) ||
          (!is_undecided && outcomes_.get_state(number) != wire::EpochInfo::COMMITTED)) {
        return abort_for_dependency(request.epoch(), number, context);
      }
      if (is_undecided) open_epochs_.at(request.epoch()).add_dependency(number);
    }
  }
  return {};
}

Status Container::abort_for_dependency(EpochNumber epoch, EpochNumber dependency,
                                       ApplyContext& context) {
  wire::EpochInfo info = open_epochs_.at(epoch).describe_epoch();
  info.set_detail(describe_dependency(outcomes_.describe_epoch(dependency)));
  abort_with_dependents(std::move(info), context);
  return make_aborted_error(epoch);
}

Status Container::finish_epoch(const wire::FinishEpochRequest& request, ApplyContext& context) {
  OpenEpoch* epoch = find_or_null(open_epochs_, request.epoch());
  if (!epoch) {
    if (request.epoch() <= get_committed_epoch() ||
        outcomes_.get_state(request.epoch()) == wire::EpochInfo::ABORTED) {
      return {};
    }
    return make_error(ErrorCode::kNotFound, "epoch {} was never opened", request.epoch());
  }
  RETURN_IF_ERROR(epoch->check_finish(request));
  if (epoch->is_sealed()) return {};
  RETURN_IF_ERROR(write_history_.collect_writes(request, epoch->get_writes().writes));
  if (!add_late_dependencies(request, context).is_ok()) return {};  // The epoch has aborted.
  // The commit checks all updates. Those of rank 0 mostly reveal a conflict sooner.
  const bool has_first_rank =
      std::ranges::any_of(request.ranks(), [](const auto& rank) { return rank.rank() == 0; });
  if (has_first_rank && !abort_on_conflict(*epoch, context).is_ok()) return {};
  epoch->finish_ranks(request, context.unix_ms);
  if (!epoch->is_sealed()) return {};
  epoch->set_seal_leadership(context.leadership);
  context.changes.sealed_epochs.push_back({get_id(), request.epoch()});
  return {};
}

Result<wire::EpochInfo> Container::abort_epoch(const wire::AbortEpochRequest& request,
                                               ApplyContext& context) {
  if (request.has_origin()) {
    if (auto lost = describe_lost_epoch(request.epoch(), request.origin())) return *std::move(lost);
  }
  if (const OpenEpoch* epoch = find_or_null(open_epochs_, request.epoch())) {
    wire::EpochInfo info = epoch->describe_epoch();
    std::string detail = "an operator aborted it";
    if (request.has_rank()) {
      RETURN_IF_ERROR(epoch->check_session(request.rank(), request.session()));
      epoch->list_rank(request.rank(), info);
      detail = describe_rank(info.ranks(0)) + " aborted it";
    } else {
      runs_.record_lost_epoch(epoch->get_run_id(), request.epoch());
    }
    if (!request.reason().empty()) detail += ": " + request.reason().substr(0, kMaxReasonBytes);
    // The server that has refused the rank's write does not know the pins.
    if (request.reason().starts_with("no_space:")) detail += "; " + retention_.describe_holders();
    info.set_detail(std::move(detail));
    abort_with_dependents(std::move(info), context);
  }
  wire::EpochInfo info = describe_epoch(request.epoch());
  if (info.state() != wire::EpochInfo::UNKNOWN) return info;
  return make_error(ErrorCode::kNotFound, "epoch {} is not open and has no recorded outcome",
                    request.epoch());
}

Status Container::abort_epoch(const stored::AbortEpoch& command, ApplyContext& context) {
  const OpenEpoch* epoch = find_or_null(open_epochs_, command.epoch());
  if (!epoch) return make_error(ErrorCode::kEpochClosed, "epoch {} is decided", command.epoch());
  wire::EpochInfo info = epoch->describe_epoch();
  std::string detail = command.reason().substr(0, kMaxReasonBytes);
  if (command.blames_unfinished_ranks()) {
    epoch->list_blamed_ranks(command, info);
    if (info.ranks().empty()) return {ErrorCode::kConflict, "the blamed ranks have finished"};
    detail += ": " + describe_rank(info.ranks(0));
    if (info.rank_count() > 1) detail += fmt::format(" and {} more", info.rank_count() - 1);
    runs_.record_lost_epoch(epoch->get_run_id(), command.epoch());
  }
  info.set_detail(std::move(detail));
  abort_with_dependents(std::move(info), context);
  return {};
}

void Container::abort_open_epochs(std::string_view reason, ApplyContext& context) {
  while (!open_epochs_.empty()) {
    wire::EpochInfo info = open_epochs_.rbegin()->second.describe_epoch();
    info.set_detail(std::string(reason));
    close_epoch(std::move(info), wire::EpochInfo::ABORTED, context);
  }
}

void Container::abort_with_dependents(wire::EpochInfo info, ApplyContext& context) {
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

void Container::close_epoch(wire::EpochInfo info, wire::EpochInfo::State state,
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
  context.changes.decided_epochs.push_back({get_id(), info.epoch()});
  if (state == wire::EpochInfo::COMMITTED) {
    context.changes.containers.insert(get_id());
    outcomes_.add_commit(std::move(info));
    return;
  }
  context.changes.broadcast_container(get_id());  // Any server may hold batches to discard.
  outcomes_.add_abort(std::move(info), [this](EpochNumber low, EpochNumber high) {
    const auto next = open_epochs_.upper_bound(low);
    return next != open_epochs_.end() && next->first < high;
  });
}

Status Container::commit_epoch(const stored::CommitEpoch& command, ApplyContext& context) {
  if (open_epochs_.empty() || open_epochs_.begin()->first != command.epoch()) {
    return make_error(ErrorCode::kConflict, "epoch {} is not the lowest undecided epoch",
                      command.epoch());
  }
  const OpenEpoch& epoch = open_epochs_.begin()->second;
  if (!epoch.is_sealed()) {
    return make_error(ErrorCode::kConflict, "epoch {} has unfinished ranks", command.epoch());
  }
  if (command.base_epoch() != get_committed_epoch()) {
    return make_error(ErrorCode::kConflict, "base_epoch is {}, but highest_committed_epoch is {}",
                      command.base_epoch(), get_committed_epoch());
  }
  for (const EpochNumber dependency : epoch.get_dependencies()) {
    if (outcomes_.get_state(dependency) == wire::EpochInfo::COMMITTED) continue;
    return abort_for_dependency(command.epoch(), dependency, context);
  }
  RETURN_IF_ERROR(abort_on_conflict(epoch, context));
  Result<CommitCopies> copies =
      check_certificates(command, epoch.get_digest(), context.membership, get_layout());
  RETURN_IF_ERROR(copies);

  total_digest_ += epoch.get_digest();
  histories_.append_commit(command.epoch(), command.digests());
  retain_replicated_epoch(epoch, command);
  add_unpublished_commit(command.epoch(), context);
  apply_name_change(command.epoch(), command.name_change());
  replace_restart_choice(std::nullopt);
  info_.set_highest_committed_epoch(command.epoch());
  advance_next_epoch(command.epoch());
  info_.set_commit_unix_ms(context.unix_ms);
  retention_.add_committed_epoch(
      command.epoch(), make_commit_time(command.epoch(), context), get_settings(),
      [&](EpochNumber dropped_epoch) { retain_until_publication(dropped_epoch); });
  wire::EpochInfo info = epoch.describe_epoch();
  info.set_min_copy_count(copies->min_copy_count);
  context.changes.commits.push_back(
      {{get_id(), command.epoch()}, command.base_epoch(), *std::move(copies)});
  record_writes(epoch, command);
  runs_.record_commit(epoch.get_run_id(), command.epoch());
  close_epoch(std::move(info), wire::EpochInfo::COMMITTED, context);
  return {};
}

Status Container::drop_digests(const stored::DropDigests& command) {
  if (command.groups_size() != command.through_epochs_size()) {
    return {ErrorCode::kInvalidArgument, "groups and through_epochs differ in length"};
  }
  histories_.drop_digests(command);
  return {};
}

Status Container::check_deletion(bool force, uint64_t unix_ms) const {
  const auto& snapshots = retention_.get_named_snapshots();
  for (const auto& [name, snapshot] : snapshots) RETURN_IF_ERROR(check_lock(snapshot, unix_ms));
  if (const size_t pin_count = retention_.get_pins().size(); pin_count > 0) {
    return make_error(ErrorCode::kConflict, "container {} has {} pins; release them first",
                      quote_text(get_name()), pin_count);
  }
  if (force || (snapshots.empty() && open_epochs_.empty())) return {};
  std::vector<std::string> uses;
  if (!snapshots.empty()) {
    uses.push_back(fmt::format("{} named snapshots (first: {})", snapshots.size(),
                               quote_text(snapshots.begin()->first)));
  }
  if (!open_epochs_.empty()) {
    uses.push_back(fmt::format("{} open epochs (first: {})", open_epochs_.size(),
                               open_epochs_.begin()->first));
  }
  return make_error(ErrorCode::kConflict,
                    "container {} has {}; to delete them too, set force (--force)",
                    quote_text(get_name()), fmt::join(uses, " and "));
}

wire::ContainerInfo Container::describe_container() const {
  wire::ContainerInfo info = info_;
  for (const EpochNumber epoch : retention_.list_retained_epochs()) info.add_retained_epochs(epoch);
  for (const auto& [number, epoch] : open_epochs_) info.add_open_epochs(number);
  if (!open_epochs_.empty()) {
    info.set_next_epoch(std::max(info.next_epoch(), open_epochs_.rbegin()->first + 1));
  }
  if (const auto epoch = retention_.get_replicated_epoch()) info.set_replicated_epoch(*epoch);
  runs_.describe_ownership(info);
  return info;
}

void Container::add_commit_times(wire::ContainerInfo& info) const {
  for (const EpochNumber epoch : info.retained_epochs())
    info.add_retained_commit_unix_ms(retention_.get_commit_unix_ms(epoch));
}

wire::EpochInfo Container::describe_epoch(EpochNumber epoch) const {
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

}  // namespace epochstore::coordinator
