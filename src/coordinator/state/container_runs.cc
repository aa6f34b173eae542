// How a container keeps runs apart: the base rule and the takeover.
#include "common/error.h"
#include "coordinator/state/container.h"
#include "coordinator/state/validation.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {

Status Container::check_join(const wire::JoinEpochRequest& request) const {
  RETURN_IF_ERROR(validate_join(request));
  RETURN_IF_ERROR(ownership_.check_not_fenced(request));
  RETURN_IF_ERROR(check_epoch_is_joinable(request));
  return open_epochs_.contains(request.epoch()) ? Status() : ownership_.check_new_epoch(request);
}

Status Container::apply_base_rule(const OpenEpoch& epoch, ApplyContext& context) {
  const std::optional<EpochWrites>& writes = epoch.get_writes();
  if (!writes || !writes->base_epoch) return {};
  const std::optional<WriteConflict> conflict =
      write_history_.find_conflict(*writes, epoch.get_author(), epoch.get_dependencies());
  if (!conflict) return {};
  const std::string other_run_id = outcomes_.describe_epoch(conflict->epoch).run_id();
  wire::EpochInfo info = epoch.describe_epoch();
  info.set_conflicting_object(conflict->object);
  info.set_detail(fmt::format(
      "conflict: its base is epoch {}, but epoch {} of {} has since updated {}; read the newest "
      "snapshot and write again, or open an independent epoch",
      conflict->base_epoch, conflict->epoch,
      other_run_id.empty() ? "another run" : "run " + quote_text(other_run_id),
      conflict->object == 0 ? "the container" : "an array, key or attribute that it updates"));
  const EpochNumber number = info.epoch();
  abort_with_dependents(std::move(info), context);
  return make_aborted_error(number);
}

void Container::record_writes(const OpenEpoch& epoch, wire::EpochInfo& info) {
  const EpochNumber number = info.epoch();
  if (const std::optional<EpochWrites>& writes = epoch.get_writes()) {
    const Author author = epoch.get_author();
    info.set_other_run_epoch(write_history_.get_epoch_of_others(author.run));
    write_history_.add_commit(number, author, writes->writes);
    if (!writes->base_epoch && epoch.get_run_id() == ownership_.get_state().owner_run_id()) {
      info_.set_last_full_epoch(number);
    }
  } else {
    write_history_.add_unknown_commit(number);
  }
}

void Container::record_lost_epoch(EpochNumber number, const OpenEpoch& epoch) {
  // Entries of an older format must leave the state that a snapshot of that format restores.
  if (epoch.get_writes()) ownership_.record_lost_epoch(epoch.get_run_id(), number);
}

// Lost data affects every epoch until the next full checkpoint. If no owner has written one, later
// epochs may have replaced the data, and an error is better than discarding them unnoticed.
EpochNumber Container::find_restart_epoch() const {
  const EpochNumber full_epoch =
      info_.last_full_epoch() != 0 ? info_.last_full_epoch() : get_committed_epoch();
  EpochNumber restart_epoch = get_committed_epoch();
  for (const auto& [name, snapshot] : retention_.get_named_snapshots()) {
    if (snapshot.last_lost_epoch() < full_epoch) continue;
    restart_epoch = std::min(restart_epoch, snapshot.epoch());
  }
  return restart_epoch;
}

Result<wire::TakeOverResponse> Container::take_over(const wire::TakeOverRequest& request,
                                                    ApplyContext& context) {
  wire::AcquirePinRequest pin;
  pin.set_pin(request.pin());
  pin.set_epoch(find_restart_epoch());
  *pin.mutable_holder() = request.process();
  RETURN_IF_ERROR(validate_name("run_id", request.run_id()));
  RETURN_IF_ERROR(validate_acquire(pin));
  if (ownership_.is_applied(request)) return ownership_.get_state().takeover();
  RETURN_IF_ERROR(ownership_.check_takeover(request));
  RETURN_IF_ERROR(acquire_pin(pin, context, /*may_refuse_for_space=*/false));

  while (!open_epochs_.empty()) {
    wire::EpochInfo info = open_epochs_.begin()->second.describe_epoch();
    ownership_.fence_run(info.run_id());
    info.set_is_fenced(true);
    info.set_detail(fmt::format("run {} (pid {} on host {}) took the container over",
                                quote_text(request.run_id()), request.process().pid(),
                                quote_text(request.process().host())));
    close_epoch(std::move(info), wire::EpochInfo::ABORTED, context);
  }
  wire::TakeOverResponse response;
  response.set_restart_epoch(pin.epoch());
  response.set_next_epoch(info_.next_epoch());
  response.set_writer_timeout_ms(get_settings().writer_timeout_ms());
  ownership_.record_takeover(request, response, context.principal.credential_id);
  return response;
}

}  // namespace epochstore::coordinator
