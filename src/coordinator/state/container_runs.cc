// How a container keeps runs apart: the takeover, and the restart choice.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/error.h"
#include "coordinator/state/container.h"
#include "coordinator/state/validation.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {

Status Container::check_rebuild_id(uint64_t rebuild_id) const {
  if (rebuild_id == get_rebuild_id(info_)) return {};
  return make_error(ErrorCode::kFenced,
                    "the coordinators' log was rebuilt after this client opened container {}: "
                    "restart the job, or connect again",
                    quote_text(get_name()));
}

Status Container::check_join(const wire::JoinEpochRequest& request) const {
  RETURN_IF_ERROR(validate_join(request));
  RETURN_IF_ERROR(check_rebuild_id(request.rebuild_id()));
  RETURN_IF_ERROR(runs_.check_not_fenced(request));
  RETURN_IF_ERROR(runs_.check_not_outdated(request, get_open_epochs()));
  RETURN_IF_ERROR(epochs_.check_join(request, info_));
  if (get_open_epochs().contains(request.epoch())) return {};
  return runs_.check_new_epoch(request, get_open_epochs());
}

// Any commit ends the choice, and only a takeover proves that a run began after it.
Status Container::check_restart_choice(const wire::JoinEpochRequest& request) const {
  if (!info_.restart_choice().has_epoch() || request.run().owner_generation() != 0 ||
      runs_.is_owner(request.run_id())) {
    return {};
  }
  return make_error(ErrorCode::kFenced,
                    "an operator has chosen to restart from epoch {}, and run {} has not taken the "
                    "container over since: start a checkpointer, call take_over, or end the choice "
                    "with `epochstore container set --restart-from none`",
                    info_.restart_choice().epoch(), quote_text(request.run_id()));
}

void Container::record_writes(const OpenEpoch& epoch, const stored::CommitEpoch& command) {
  WriteSet creations;
  creations.add_writes(command.implicit_creations());
  write_history_.add_commit(command.epoch(), epoch.get_run(), epoch.get_writes().writes);
  write_history_.add_commit(command.epoch(), epoch.get_run(), creations);
}

void Container::replace_restart_choice(std::optional<wire::RestartChoice> choice) {
  if (choice) retention_.add_reference(choice->epoch());
  if (info_.restart_choice().has_epoch()) {
    retain_until_publication(info_.restart_choice().epoch());
    retention_.drop_reference(info_.restart_choice().epoch());
  }
  info_.clear_restart_choice();
  if (!choice) return;
  choice->set_highest_committed_epoch(get_committed_epoch());
  *info_.mutable_restart_choice() = *std::move(choice);
}

Status Container::update_container(const wire::UpdateContainerRequest& request,
                                   ApplyContext& context) {
  const wire::RestartChoice& choice = request.restart_choice();
  if (request.has_expected_generation() &&
      request.expected_generation() != runs_.get_generation()) {
    return {ErrorCode::kConflict, "a launch has taken the container over meanwhile"};
  }
  // Without the groups' counts, a returning disk would undo the acceptance.
  if (request.has_accepted_loss() && request.lost_groups().empty() && context.allows_protocol_9()) {
    return {ErrorCode::kVersionMismatch,
            "the acceptance has no lost_groups; run `loss accept` of the cluster's release"};
  }
  if (choice.has_epoch()) RETURN_IF_ERROR(check_epoch_is_retained(choice.epoch()));
  // The new settings may release the chosen epoch.
  if (choice.has_epoch()) retention_.add_reference(choice.epoch());
  const absl::Cleanup release_epoch = [&] {
    if (choice.has_epoch()) retention_.drop_reference(choice.epoch());
  };
  RETURN_IF_ERROR(update_settings(request.settings(), context));
  if (!request.name().empty()) info_.set_name(request.name());
  if (request.has_restart_choice()) {
    const bool needs_copy =
        choice.has_epoch() && (choice.epoch() != get_committed_epoch() || choice.omits_lost());
    replace_restart_choice(needs_copy ? std::optional(choice) : std::nullopt);
  }
  if (request.has_accepted_loss()) {
    info_.set_has_accepted_loss(true);
    histories_.accept_losses(request.lost_groups(), get_committed_epoch());
    // The operator has seen and confirmed only the omissions of earlier losses.
    if (info_.has_restart_choice()) info_.mutable_restart_choice()->clear_omits_lost();
  }
  return {};
}

Result<wire::TakeOverResponse> Container::take_over(const wire::TakeOverRequest& request,
                                                    const RunTable::RunSet& calling_runs,
                                                    ApplyContext& context) {
  wire::AcquirePinRequest pin;
  pin.set_pin(request.pin());
  pin.set_epoch(get_committed_epoch());
  *pin.mutable_holder() = request.process();
  pin.set_time_to_live_ms(request.pin_time_to_live_ms());
  RETURN_IF_ERROR(validate_takeover(request));
  RETURN_IF_ERROR(validate_acquire(pin));
  RETURN_IF_ERROR(check_rebuild_id(request.rebuild_id()));
  if (runs_.is_applied(request)) return runs_.get_takeover();
  RETURN_IF_ERROR(check_takeover(request, calling_runs));
  RETURN_IF_ERROR(acquire_pin(pin, context, /*may_refuse_for_space=*/false));

  wire::TakeOverResponse response;
  response.set_restart_epoch(pin.epoch());
  response.set_next_epoch(info_.next_epoch());
  if (info_.has_restart_choice()) *response.mutable_restart_choice() = info_.restart_choice();
  response.set_writer_timeout_ms(request.writer_timeout_ms() != 0
                                     ? request.writer_timeout_ms()
                                     : get_settings().writer_timeout_ms());
  if (request.replaces_contents()) runs_.fence_earlier_runs(calling_runs);
  runs_.record_takeover(request, get_open_epochs(), std::move(response),
                        context.principal.credential_id);
  if (context.allows_protocol_9()) runs_.record_recent_run(request);
  while (!get_open_epochs().empty()) {
    wire::EpochInfo info = get_open_epochs().begin()->second.describe_epoch();
    info.set_is_fenced(true);
    info.set_detail(fmt::format("run {} (pid {} on host {}) took the container over",
                                quote_text(request.run_id()), request.process().pid(),
                                quote_text(request.process().host())));
    epochs_.close_epoch(std::move(info), wire::EpochInfo::ABORTED, context);
  }
  // Servers then refuse a restored log that lacks the takeover.
  context.changes.broadcast_container(get_id());
  return runs_.get_takeover();
}

}  // namespace epochstore::coordinator
