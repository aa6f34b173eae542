// A pin is confirmed even if no witness can record it. A majority restart with an old disk can then
// lose it, but an absent coordinator has it. The restart therefore holds all retained epochs, until
// each coordinator has sent the leader the pins, and the releases, that only its earlier log had.
#pragma once

#include <optional>
#include <string>

#include "consensus/replicated_log.h"
#include "coordinator/state/state_machine.h"

namespace epochstore::coordinator {

// For consensus::LogListener::salvage_log(). Returns a stored::SalvagedPins, so the results of
// several calls parse as one.
std::string salvage_pins(const consensus::LogState& log);

// Returns this coordinator's report while `state` awaits it, and then clears the salvage of `log`.
// `state` is the one that `log` has applied.
std::optional<stored::RestorePins> report_lost_pins(uint32_t coordinator, const StateMachine& state,
                                                    consensus::ReplicatedLog& log);

}  // namespace epochstore::coordinator
