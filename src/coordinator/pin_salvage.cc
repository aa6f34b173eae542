#include "coordinator/pin_salvage.h"

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/log_approver.h"

namespace epochstore::coordinator {

std::string salvage_pins(const consensus::LogState& log) {
  VersionedState replayed;
  const StateMachine& state = replayed.get_state();
  // A log without a roster starts no such hold.
  if (!replay_log(log, replayed).is_ok() ||
      state.get_lineage().get_roster().coordinator_count() == 0) {
    return {};
  }
  stored::SalvagedPins salvage;
  *salvage.add_revisions() = state.get_revision();
  for (const auto& [id, container] : state.get_containers()) {
    for (const auto& [pin_id, pin] : container.get_retention().get_pins()) {
      stored::SalvagedPins::Entry& entry = *salvage.add_entries();
      entry.set_container(id);
      *entry.mutable_pin() = pin;
      entry.set_remaining_ms(pin.expiry_uptime_ms() -
                             std::min(pin.expiry_uptime_ms(), state.get_uptime_ms()));
    }
    // Those after the last commit, which is never lost once it is published.
    for (const EpochNumber epoch : container.get_outcomes().list_recent_epochs(SIZE_MAX)) {
      if (epoch <= container.get_visible_epoch() ||
          container.get_outcomes().get_state(epoch) != wire::EpochInfo::ABORTED) {
        continue;
      }
      stored::SalvagedPins::Abort& abort = *salvage.add_aborts();
      abort.set_container(id);
      abort.set_epoch(epoch);
    }
  }
  return salvage.SerializeAsString();
}

std::optional<stored::RestorePins> report_lost_pins(uint32_t coordinator, const StateMachine& state,
                                                    consensus::ReplicatedLog& log) {
  // An earlier state may be that of the lost entries.
  if (!log.has_applied_current_term()) return std::nullopt;
  const Lineage& lineage = state.get_lineage();
  if (!lineage.awaits_coordinator(coordinator)) {
    log.clear_salvage();
    return std::nullopt;
  }
  stored::SalvagedPins salvage;
  EPOCHSTORE_CHECK(salvage.ParseFromString(log.get_state().salvage));  // Its frame has a checksum.
  stored::RestorePins report;
  report.set_coordinator(coordinator);
  report.set_restart_count(state.get_revision().majority_restart_count());
  for (const wire::LogRevision& revision : salvage.revisions()) {
    if (lineage.has_revision(revision.number(), revision.leadership())) continue;
    *report.mutable_lost()->add_revisions() = revision;
  }
  for (const stored::SalvagedPins::Entry& entry : salvage.entries()) {
    if (lineage.has_revision(entry.pin().revision(), entry.pin().leadership())) continue;
    *report.mutable_lost()->add_entries() = entry;
  }
  for (const stored::SalvagedPins::Abort& abort : salvage.aborts()) {
    const Container* container = find_or_null(state.get_containers(), abort.container());
    if (container && container->is_unused(abort.epoch()))
      *report.mutable_lost()->add_aborts() = abort;
  }
  return report;
}

}  // namespace epochstore::coordinator
