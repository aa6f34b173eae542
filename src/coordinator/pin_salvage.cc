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
    stored::SalvagedPins::Releases& releases = *salvage.add_releases();
    releases.set_container(id);
    *releases.mutable_pins() = container.get_retention().save_state().released_pins();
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
  for (stored::SalvagedPins::Releases& releases : *salvage.mutable_releases()) {
    const Container* container = find_or_null(state.get_containers(), releases.container());
    if (!container) continue;
    auto& pins = *releases.mutable_pins();
    const auto has_ended = [&](uint64_t pin) {
      return !container->get_retention().get_pins().contains(pin);
    };
    pins.erase(std::remove_if(pins.begin(), pins.end(), has_ended), pins.end());
    if (!pins.empty()) *report.mutable_lost()->add_releases() = releases;
  }
  return report;
}

}  // namespace epochstore::coordinator
