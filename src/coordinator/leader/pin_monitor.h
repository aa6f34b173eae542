#pragma once

#include <map>
#include <string>
#include <tuple>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Ends the pins that no reader needs any more. The leader expires a pin after its time_to_live.
// Only a process on a holder's host can prove that the holder has exited, so the leader asks
// clients that open the container there to check.
class PinMonitor {
 public:
  explicit PinMonitor(LeaderContext& context);

  // Call after an AcquirePinRequest or a TakeOverRequest has applied.
  void record_pin(uint64_t container, uint64_t pin);
  // Requires a current log.
  void restore_pins(const stored::RestorePins& report);
  // Fills `info.pins_to_check` for a client. A pin is listed at most once per second, however many
  // clients open the container by name on its host. A request by id follows a refused pin, and has
  // no such limit.
  void add_pins_to_check(const Principal& principal, const wire::GetContainerRequest& request,
                         const Container& container, wire::ContainerInfo& info);
  void handle_tick();

 private:
  using HostKey =
      std::tuple<uint64_t /*container*/, uint64_t /*credential*/, uint64_t /*pid_namespace*/,
                 std::string /*boot_id*/, std::string /*host*/>;
  using CheckQueue = std::multimap<Duration /*next check*/, uint64_t /*pin*/>;

  static HostKey make_host_key(uint64_t container, uint64_t credential,
                               const wire::ProcessIdentity& process);
  void queue_pin(uint64_t container, const stored::Pin& pin);
  void rebuild_queues();
  void expire_pins(const Container& container);

  LeaderContext& context_;
  std::map<HostKey, CheckQueue> queues_;  // May list released pins.
  size_t queued_count_ = 0;               // Since the last rebuild began.
  size_t rebuild_count_ = 0;              // The value of `queued_count_` that causes the next.
  size_t proposed_expiry_count_ = 0;
};

}  // namespace epochstore::coordinator
