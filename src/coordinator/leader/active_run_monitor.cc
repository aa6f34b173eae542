#include "coordinator/leader/active_run_monitor.h"

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

using std::chrono::milliseconds;

ContactTable::ClientKey get_client(const stored::Ownership::Process& process) {
  return {process.credential(), process.identity().client_id()};
}

}  // namespace

// An inherited silence can be far above `timeout`, and the process may still be looking for this
// leader.
bool ActiveRunMonitor::has_timed_out(const ContactTable::ClientKey& client,
                                     Duration timeout) const {
  return get_silence(client) >= timeout && !contacts_.may_be_failing_over(client) &&
         context_.extend_timeout(timeout, contacts_.get_time()) == timeout;
}

// The allowance can grow, so it only postpones a verdict, and resumes no owner.
bool ActiveRunMonitor::is_presumed_dead(const stored::Ownership::Process& process) const {
  const ContactTable::ClientKey client = get_client(process);
  const milliseconds timeout(process.timeout_ms());
  return has_timed_out(client, timeout) &&
         get_silence(client) >= timeout + contacts_.get_gateway_allowance();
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
    if (is_presumed_dead(process)) continue;
    is_dead = false;
    const std::optional<Time> time = contacts_.get_contact(get_client(process)).monotonic_time;
    if (time && get_age_ms(*time) < liveness.waited_ms()) liveness.set_is_alive(true);
  }
  liveness.set_client_id(is_dead || liveness.is_alive() ? runs.get_active_client() : 0);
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
  if (!runs.get_state().has_displaced_run() || !is_presumed_dead(owner)) {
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
  }
}

void ActiveRunMonitor::collect_timers(TimerSet& timers) const {
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& process : container.get_runs().list_monitored_processes()) {
      contacts_.collect_silence(get_client(process), milliseconds(process.timeout_ms()), timers);
    }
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
    status = container->check_takeover(
        request.take_over(), context_.state.list_calling_runs(*container, request.take_over()));
  }
  return status.code() == ErrorCode::kUnavailable ? status : Status();
}

}  // namespace epochstore::coordinator
