#include "coordinator/state/container.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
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

std::string describe_rank(const wire::EpochInfo::Rank& rank) {
  if (rank.host().empty() && rank.pid() == 0)
    return fmt::format("rank {} (never joined)", rank.rank());
  return fmt::format("rank {} (pid {} on host {})", rank.rank(), rank.pid(),
                     quote_text(rank.host()));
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

Container::Container(uint64_t id, std::string name, const GroupLayout& layout, uint64_t original_id)
    : epochs_(id) {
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
      epochs_(saved),
      retention_(saved.retention()),
      write_history_(saved),
      runs_(saved.ownership()),
      histories_(saved.histories()) {
  total_digest_ = decode_digest(saved.total());
  published_epoch_ = saved.published_epoch();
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
  epochs_.save_state(saved);
  *saved.mutable_retention() = retention_.save_state();
  *saved.mutable_write_history() = write_history_.save_state();
  *saved.mutable_ownership() = runs_.get_state();
  *saved.mutable_total() = encode_digest(total_digest_);
  saved.set_published_epoch(published_epoch_);
  saved.mutable_unpublished_commits()->Add(unpublished_commits_.begin(),
                                           unpublished_commits_.end());
  for (const auto& commit : superseded_commits_) *saved.add_superseded_commits() = commit;
  return saved;
}

Status Container::adopt_control_state(const Container& original, const ApplyContext& context) {
  for (const Container* container : {&original, &std::as_const(*this)}) {
    if (container->get_open_epochs().empty() && !container->has_unpublished_commit()) continue;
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
  if (context.allows_protocol_9()) {
    merged.set_replicated_through(get_replicated_through(), get_committed_epoch(),
                                  merged.get_settings().is_replication_deferred());
  }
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
  // The other settings may release the newest epoch with all copies.
  if (context.allows_protocol_9() && get_settings().is_replication_deferred()) {
    set_replicated_through(get_replicated_through(), get_committed_epoch(), /*is_deferred=*/true);
  }
  retention_.extend_newest_epochs(get_settings().retain_count());
  retention_.apply_settings(get_settings(),
                            [&](EpochNumber epoch) { retain_until_publication(epoch); });
  if (!context.allows_protocol_9() && !get_settings().is_replication_deferred()) {
    retention_.set_replicated_epoch(std::nullopt);
  }
  context.changes.broadcast_container(get_id());
  return {};
}

Result<wire::JoinEpochResponse> Container::join_epoch(const wire::JoinEpochRequest& request,
                                                      ApplyContext& context) {
  RETURN_IF_ERROR(check_join(request));
  const bool is_new_epoch = !get_open_epochs().contains(request.epoch());
  if (is_new_epoch && context.allows_protocol_9()) RETURN_IF_ERROR(check_restart_choice(request));
  OpenEpoch& epoch = epochs_.find_or_open_epoch(request, context);
  if (!exhausts_numbers(request.epoch(), info_.next_epoch())) {
    info_.set_next_epoch(epochs_.find_next_epoch(request.epoch(), info_));
  }
  const uint64_t timeout_ms = request.writer_timeout_ms() != 0 ? request.writer_timeout_ms()
                                                               : get_settings().writer_timeout_ms();
  if (is_new_epoch) {
    defer_replication(epoch, context);
    epoch.set_exclusive(context.allows_protocol_9() && runs_.is_owner(request.run_id()));
  }
  wire::JoinEpochResponse response;
  if (epoch.get_deferral()) *response.mutable_deferral() = *epoch.get_deferral();
  response.set_highest_committed_epoch(get_committed_epoch());
  response.set_has_accepted_loss(info_.has_accepted_loss());
  response.set_lacks_name_digest(lacks_name_digest(info_));
  response.set_map_version(epoch.get_open_map_version());
  response.set_open_unix_ms(epoch.describe_epoch().open_unix_ms());
  if (const auto& positions = epochs_.get_opening_positions(); !positions.empty()) {
    wire::OpeningPosition& position = *response.mutable_opening_position() = positions.back();
    if (context.allows_protocol_9() && position.leadership() == context.leadership) {
      position.set_next_revision(context.revision);
    }
  }
  response.set_writer_timeout_ms(
      epoch.join_ranks(request, timeout_ms, context.principal.credential_id, context.unix_ms));
  RETURN_IF_ERROR(epochs_.add_dependencies(request, info_, retention_, context));
  epoch.get_writes().add_conditions(request, get_default_read_epoch(epoch), get_committed_epoch());
  // The updates of finished ranks are not checked again for each of the others' joins.
  RETURN_IF_ERROR(abort_on_conflict(epoch, {}, epoch.get_writes().read_epoch, context));
  response.set_may_conflict(may_conflict(epoch));
  if (request.has_run()) {
    if (is_new_epoch) {
      runs_.record_new_epoch(request, timeout_ms, context.principal.credential_id);
      if (context.allows_protocol_9()) runs_.record_recent_run(request);
    }
    response.set_is_active_process(runs_.is_active_client(request.process().client_id()));
  }
  return response;
}

Status Container::finish_epoch(const wire::FinishEpochRequest& request, ApplyContext& context) {
  OpenEpoch* epoch = epochs_.find_open_epoch(request.epoch());
  if (!epoch) {
    if (request.epoch() <= get_committed_epoch() ||
        get_outcomes().get_state(request.epoch()) == wire::EpochInfo::ABORTED) {
      return {};
    }
    return make_error(ErrorCode::kNotFound, "epoch {} was never opened", request.epoch());
  }
  RETURN_IF_ERROR(epoch->check_finish(request));
  if (epoch->is_sealed()) return {};
  RETURN_IF_ERROR(write_history_.collect_writes(request, epoch->get_writes().writes));
  if (!epochs_.add_late_dependencies(request, info_, context).is_ok()) return {};  // It aborted.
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
  if (const OpenEpoch* epoch = epochs_.find_open_epoch(request.epoch())) {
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
    epochs_.abort_with_dependents(std::move(info), context);
  }
  wire::EpochInfo info = describe_epoch(request.epoch());
  if (info.state() != wire::EpochInfo::UNKNOWN) return info;
  return make_error(ErrorCode::kNotFound, "epoch {} is not open and has no recorded outcome",
                    request.epoch());
}

Status Container::abort_epoch(const stored::AbortEpoch& command, ApplyContext& context) {
  // Epoch 0 stands for those that the log has lost. They have no state, so only a revision remains.
  if (command.epoch() == 0) {
    context.changes.broadcast_container(get_id());
    return {};
  }
  const OpenEpoch* epoch = epochs_.find_open_epoch(command.epoch());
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
  epochs_.abort_with_dependents(std::move(info), context);
  return {};
}

Status Container::commit_epoch(const stored::CommitEpoch& command, ApplyContext& context) {
  if (get_open_epochs().empty() || get_open_epochs().begin()->first != command.epoch()) {
    return make_error(ErrorCode::kConflict, "epoch {} is not the lowest undecided epoch",
                      command.epoch());
  }
  const OpenEpoch& epoch = get_open_epochs().begin()->second;
  if (!epoch.is_sealed()) {
    return make_error(ErrorCode::kConflict, "epoch {} has unfinished ranks", command.epoch());
  }
  if (command.base_epoch() != get_committed_epoch()) {
    return make_error(ErrorCode::kConflict, "base_epoch is {}, but highest_committed_epoch is {}",
                      command.base_epoch(), get_committed_epoch());
  }
  for (const EpochNumber dependency : epoch.get_dependencies()) {
    if (get_outcomes().get_state(dependency) == wire::EpochInfo::COMMITTED) continue;
    return epochs_.abort_for_dependency(command.epoch(), dependency, context);
  }
  RETURN_IF_ERROR(abort_on_conflict(epoch, context));
  Result<CommitCopies> copies =
      check_certificates(command, epoch.get_digest(), context.membership, get_layout());
  RETURN_IF_ERROR(copies);

  total_digest_ += epoch.get_digest();
  histories_.append_commit(command.epoch(), command.digests());
  retain_replicated_epoch(epoch, command, copies->min_copy_count, context);
  add_unpublished_commit(command.epoch(), context);
  apply_name_change(command.epoch(), command.name_change());
  replace_restart_choice(std::nullopt);
  info_.set_highest_committed_epoch(command.epoch());
  info_.set_next_epoch(epochs_.find_next_epoch(command.epoch(), info_));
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
  epochs_.close_epoch(std::move(info), wire::EpochInfo::COMMITTED, context);
  return {};
}

Status Container::drop_digests(const stored::DropDigests& command) {
  if (command.groups_size() != command.through_epochs_size()) {
    return {ErrorCode::kInvalidArgument, "groups and through_epochs differ in length"};
  }
  histories_.drop_digests(command);
  return {};
}

void Container::restore_histories(const stored::RestoreHistories& command, ApplyContext& context) {
  histories_.restore_histories(command, total_digest_);
  context.changes.broadcast_container(get_id());
}

Status Container::check_deletion(const wire::DeleteContainerRequest& request,
                                 uint64_t unix_ms) const {
  if (!request.expected_name().empty() && request.expected_name() != get_name()) {
    return make_error(ErrorCode::kConflict, "container {} was renamed to {}, and is not deleted",
                      quote_text(request.expected_name()), quote_text(get_name()));
  }
  const auto& snapshots = retention_.get_named_snapshots();
  for (const auto& [name, snapshot] : snapshots) RETURN_IF_ERROR(check_lock(snapshot, unix_ms));
  if (const size_t pin_count = retention_.get_pins().size(); pin_count > 0) {
    return make_error(ErrorCode::kConflict, "container {} has {} pins; release them first",
                      quote_text(get_name()), pin_count);
  }
  if (request.force() || (snapshots.empty() && get_open_epochs().empty())) return {};
  std::vector<std::string> uses;
  if (!snapshots.empty()) {
    uses.push_back(fmt::format("{} named snapshots (first: {})", snapshots.size(),
                               quote_text(snapshots.begin()->first)));
  }
  if (!get_open_epochs().empty()) {
    uses.push_back(fmt::format("{} open epochs (first: {})", get_open_epochs().size(),
                               get_open_epochs().begin()->first));
  }
  return make_error(ErrorCode::kConflict,
                    "container {} has {}; to delete them too, set force (--force)",
                    quote_text(get_name()), fmt::join(uses, " and "));
}

wire::ContainerInfo Container::describe_container() const {
  wire::ContainerInfo info = info_;
  for (const EpochNumber epoch : retention_.list_retained_epochs()) info.add_retained_epochs(epoch);
  for (const auto& [number, epoch] : get_open_epochs()) info.add_open_epochs(number);
  if (!get_open_epochs().empty()) {
    info.set_next_epoch(std::max(info.next_epoch(), get_open_epochs().rbegin()->first + 1));
  }
  if (const auto epoch = find_replicated_epoch()) info.set_replicated_epoch(*epoch);
  runs_.describe_ownership(info);
  return info;
}

void Container::add_commit_times(wire::ContainerInfo& info) const {
  for (const EpochNumber epoch : info.retained_epochs())
    info.add_retained_commit_unix_ms(retention_.get_commit_unix_ms(epoch));
}

}  // namespace epochstore::coordinator
