#include "coordinator/leader/active_run_monitor.h"

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

using std::chrono::milliseconds;

ContactTable::ClientKey get_client(const stored::Ownership::Process& process) {
  return {process.credential(), process.identity().client_id()};
}

// Calls `visit` with the id, the holder and the holder's timeout of each one that is still held.
void visit_fenced_pins(const Container& container, auto visit) {
  for (const uint64_t id : container.get_runs().get_state().fenced_pins()) {
    const stored::Pin* pin = find_or_null(container.get_retention().get_pins(), id);
    if (!pin) continue;
    visit(id, ContactTable::ClientKey(pin->credential(), pin->info().holder().client_id()),
          milliseconds(container.get_settings().epoch_timeout_ms()));
  }
}

}  // namespace

// An inherited silence can be far above `timeout`, and the process may still be looking for this
// leader.
bool ActiveRunMonitor::has_timed_out(const ContactTable::ClientKey& client,
                                     Duration timeout) const {
  return get_silence(client) >= timeout && !contacts_.may_be_failing_over(client) &&
         context_.extend_timeout(timeout, contacts_.get_time()) == timeout;
}

void ActiveRunMonitor::set_verdict(const RunTable& runs, wire::LivenessCheck& liveness) const {
  // The margin excludes a heartbeat that was in transit when the requester began to wait.
  const auto get_age_ms = [&](Time time) -> uint64_t {
    return (context_.runtime.get_time() - time + context_.settings.suspect_timeout) /
           milliseconds(1);
  };
  // After a silent owner's suspension, the displaced run gets a verdict of its own.
  bool is_dead = !runs.get_state().has_displaced_run();
  liveness.set_is_alive(false);
  for (const stored::Ownership::Process& process : runs.list_active_processes()) {
    if (has_timed_out(get_client(process), milliseconds(process.timeout_ms()))) continue;
    is_dead = false;
    const std::optional<Time> time = contacts_.get_contact(get_client(process)).monotonic_time;
    if (time && get_age_ms(*time) < liveness.waited_ms()) liveness.set_is_alive(true);
  }
  liveness.set_client_id(is_dead || liveness.is_alive() ? runs.get_active_client() : 0);
}

bool ActiveRunMonitor::needs_space(const Container& container) const {
  const std::optional<stored::SpaceLimit> limit = space_.find_held_epoch_limit(container);
  if (limit && container.get_retention().get_held_count() >= limit->max_epoch_count()) return true;
  // Other containers, rebuilds and a larger checkpoint need space that no forecast includes.
  return space_.has_half_full_server();
}

std::vector<uint64_t> ActiveRunMonitor::list_silent_pins(const Container& container) const {
  std::vector<uint64_t> pins;
  visit_fenced_pins(container, [&](uint64_t pin, const auto& holder, Duration timeout) {
    if (has_timed_out(holder, timeout)) pins.push_back(pin);
  });
  return pins;
}

SpaceMonitor::ReleasableEpochs ActiveRunMonitor::list_releasable_epochs() const {
  SpaceMonitor::ReleasableEpochs releasable;
  for (const auto& [id, container] : context_.state.get_containers()) {
    const Retention& retention = container.get_retention();
    std::map<EpochNumber, size_t> pin_counts;
    for (const uint64_t pin : list_silent_pins(container)) {
      ++pin_counts[retention.get_pins().at(pin).info().epoch()];
    }
    for (const auto& [epoch, pin_count] : pin_counts) {
      if (retention.get_reference_count(epoch) == pin_count) releasable[id].push_back(epoch);
    }
  }
  return releasable;
}

void ActiveRunMonitor::propose_expiries(const Container& container,
                                        const std::vector<uint64_t>& pins) {
  if (proposed_expiry_count_ != 0) return;  // The next tick repeats the call.
  for (const uint64_t pin : pins) {
    stored::Command command;
    command.mutable_expire_pin()->set_container(container.get_id());
    command.mutable_expire_pin()->set_pin(pin);
    command.mutable_expire_pin()->set_is_fenced(true);
    ++proposed_expiry_count_;
    context_.proposer.propose_command(std::move(command), [this](const Reply& reply) {
      --proposed_expiry_count_;
      if (reply.is_ok()) context_.increment_metric("expired_pins_total");
    });
  }
}

bool ActiveRunMonitor::expire_silent_pins(const Container& container) {
  const Retention& retention = container.get_retention();
  std::map<EpochNumber, std::vector<uint64_t>> pins_by_epoch;
  bool may_reconnect = false;
  visit_fenced_pins(container, [&](uint64_t pin, const auto& holder, Duration timeout) {
    if (get_silence(holder) < timeout) return;
    pins_by_epoch[retention.get_pins().at(pin).info().epoch()].push_back(pin);
    may_reconnect |= !has_timed_out(holder, timeout);
  });
  for (const auto& [epoch, pins] : pins_by_epoch) {
    if (epoch == 0 || retention.count_charged_references(epoch) != pins.size()) continue;
    if (!may_reconnect) propose_expiries(container, pins);
    return true;
  }
  return false;
}

void ActiveRunMonitor::resume_owner_if_alive(const Container& container) {
  const RunTable& runs = container.get_runs();
  const stored::Ownership::Process& owner = runs.get_state().owner_process();
  const uint64_t id = container.get_id();
  if (!runs.has_inactive_owner() || !contacts_.get_contact(get_client(owner)).monotonic_time ||
      has_timed_out(get_client(owner), milliseconds(owner.timeout_ms()))) {
    return;
  }
  stored::Command command;
  command.mutable_resume_owner()->set_container(id);
  command.mutable_resume_owner()->set_owner_generation(runs.get_generation());
  propose_run_change(id, std::move(command));
}

void ActiveRunMonitor::suspend_owner_if_silent(const Container& container) {
  const RunTable& runs = container.get_runs();
  const stored::Ownership::Process& owner = runs.get_state().owner_process();
  if (!runs.get_state().has_displaced_run() ||
      !has_timed_out(get_client(owner), milliseconds(owner.timeout_ms()))) {
    return;
  }
  stored::Command command;
  command.mutable_suspend_owner()->set_container(container.get_id());
  command.mutable_suspend_owner()->set_owner_generation(runs.get_generation());
  propose_run_change(container.get_id(), std::move(command));
}

void ActiveRunMonitor::propose_run_change(uint64_t container, stored::Command command) {
  if (!changing_containers_.insert(container).second) return;
  context_.proposer.propose_command(std::move(command), [this, container](const Reply& /*reply*/) {
    changing_containers_.erase(container);
  });
}

void ActiveRunMonitor::handle_tick() {
  for (const auto& [id, container] : context_.state.get_containers()) {
    resume_owner_if_alive(container);
    suspend_owner_if_silent(container);
    const std::vector<uint64_t> pins = list_silent_pins(container);
    if (!pins.empty() && needs_space(container)) propose_expiries(container, pins);
  }
}

void ActiveRunMonitor::collect_timers(TimerSet& timers) const {
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& process : container.get_runs().list_monitored_processes()) {
      contacts_.collect_silence(get_client(process), milliseconds(process.timeout_ms()), timers);
    }
    visit_fenced_pins(container, [&](uint64_t /*pin*/, const auto& holder, Duration timeout) {
      contacts_.collect_silence(holder, timeout, timers);
    });
  }
}

Status ActiveRunMonitor::add_verdict(wire::Message& request) const {
  const bool is_join = request.join_epoch().has_run();
  if (!is_join && !request.has_take_over()) return {};
  const Container* container =
      find_or_null(context_.state.get_containers(),
                   is_join ? request.join_epoch().container() : request.take_over().container());
  if (!container) return {};
  const RunTable& runs = container->get_runs();
  Status status;
  if (is_join) {
    set_verdict(runs, *request.mutable_join_epoch()->mutable_run()->mutable_liveness());
    status = container->check_join(request.join_epoch());
  } else {
    set_verdict(runs, *request.mutable_take_over()->mutable_liveness());
    status = container->check_takeover(request.take_over());
  }
  return status.code() == ErrorCode::kUnavailable ? status : Status();
}

}  // namespace epochstore::coordinator
