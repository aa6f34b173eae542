#include "coordinator/leader/lease_monitor.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

using std::chrono::milliseconds;
using stored::Timers;

constexpr int kMaxAbsentRankCount = 1 << 16;  // In one abort.

stored::AbortEpoch make_abort(std::string reason) {
  stored::AbortEpoch abort;
  abort.set_reason(std::move(reason));
  abort.set_blames_unfinished_ranks(true);
  return abort;
}

// A job may start a new process or client for each epoch, or be launched again with its run_id. The
// silence of an absent rank's last client then says nothing about the rank, unless that client is
// still connected.
bool keeps_its_clients(const RunDirectory::Run& run, const OpenEpoch& epoch, EpochNumber number) {
  size_t kept_count = 0;
  size_t replaced_count = 0;
  for (const auto& [rank, processes] : run.ranks) {
    if (!epoch.has_joined(rank)) continue;
    const RunDirectory::Rank& process = RunDirectory::select_process(processes, number);
    kept_count += process.epoch() < number;
    replaced_count += process.epoch() == number && &process != &processes.front();
  }
  return kept_count >= replaced_count;
}

}  // namespace

LeaseMonitor::Watch& LeaseMonitor::get_watch(EpochId id) {
  if (Watch* watch = find_or_null(watches_, id)) return *watch;
  const auto get_start_time = [&](Timers::Kind kind) {
    return get_time() - context_.inherited_timers.get_elapsed({kind, id.container, id.epoch});
  };
  return watches_[id] = {get_start_time(Timers::EPOCH_AGE), get_start_time(Timers::EPOCH_IDLE),
                         get_start_time(Timers::EPOCH_STALL)};
}

bool LeaseMonitor::has_expired(Duration start_time, Duration timeout) const {
  return get_time() - start_time >=
         context_.extend_timeout(timeout, get_time()) + contacts_.get_gateway_allowance();
}

bool LeaseMonitor::has_progress_timed_out(Duration start_time, uint64_t timeout_ms) const {
  return get_time() - start_time >= context_.timeouts.min_lease &&
         has_expired(start_time, milliseconds(timeout_ms));
}

uint64_t LeaseMonitor::get_progress_timeout_ms(uint64_t container) const {
  const Container* state = find_or_null(context_.state.get_containers(), container);
  if (!state) return 0;
  const wire::ContainerSettings& settings = state->get_settings();
  return std::max<uint64_t>(std::min(settings.stall_timeout_ms(), settings.epoch_timeout_ms()),
                            context_.timeouts.min_lease / milliseconds(1));
}

void LeaseMonitor::record_progress(EpochId id, std::optional<Duration> lease_timeout) {
  if (!context_.state.find_open_epoch(id)) return;
  const auto& epochs = context_.state.get_containers().at(id.container).get_open_epochs();
  for (const auto& [number, epoch] : epochs) {
    Watch& watch = get_watch({id.container, number});
    // Later epochs wait for the same rank, and this one may be decided before the next tick.
    if (number >= id.epoch) watch.progress_time = get_time();
    // The process gets a lease in each open epoch that lacks its rank.
    if (lease_timeout)
      watch.lease_check_time = std::min(watch.lease_check_time, get_time() + *lease_timeout);
  }
}

void LeaseMonitor::record_heartbeat(const Principal& principal,
                                    const wire::HeartbeatRequest& heartbeat) {
  for (const auto& entry : heartbeat.epochs()) {
    const bool may_write = principal.access == Access::kCluster ||
                           (principal.access == Access::kReadWrite &&
                            context_.state.covers_container(principal, entry.container()));
    const EpochId id{entry.container(), entry.epoch()};
    const OpenEpoch* epoch = context_.state.find_open_epoch(id);
    if (!may_write || !entry.has_progress() || !epoch) continue;
    const auto* process = find_or_null(epoch->get_processes(), heartbeat.client_id());
    if (!process || process->unfinished_count == 0) continue;
    if (!entry.is_only_waiting()) get_watch(id).progress_time = get_time();
    const auto& epochs = context_.state.get_containers().at(id.container).get_open_epochs();
    for (auto later = epochs.find(id.epoch); later != epochs.end(); ++later) {
      get_watch({id.container, later->first}).stall_start_time = get_time();
    }
  }
}

void LeaseMonitor::handle_changes(const Changes& changes) {
  for (const EpochId& id : changes.decided_epochs) watches_.erase(id);
}

void LeaseMonitor::handle_tick() {
  for (const auto& [id, container] : context_.state.get_containers()) check_epochs(container);
}

void LeaseMonitor::collect_timers(TimerSet& timers) const {
  const Duration now = get_time();
  for (const auto& [id, watch] : watches_) {
    const OpenEpoch* epoch = context_.state.find_open_epoch(id);
    if (!epoch || epoch->is_sealed()) continue;
    timers.set_elapsed({Timers::EPOCH_AGE, id.container, id.epoch}, now - watch.start_time);
    timers.set_elapsed({Timers::EPOCH_IDLE, id.container, id.epoch}, now - watch.progress_time);
    timers.set_elapsed({Timers::EPOCH_STALL, id.container, id.epoch}, now - watch.stall_start_time);
    for (const Lease& lease : list_leases(id)) {
      contacts_.collect_silence(lease.client, lease.timeout, timers);
    }
  }
}

void LeaseMonitor::check_epochs(const Container& container) {
  std::optional<EpochNumber> waiting_epoch;  // A later one whose ranks have all finished.
  bool is_any_rank_waiting = false;          // In this epoch or a later one.
  const auto& epochs = container.get_open_epochs();
  // A rank that has not reached an epoch may be writing, or awaiting the decision of, a lower one.
  Duration progress_time = Duration::min();
  for (const auto& [number, epoch] : epochs) {
    Watch& watch = get_watch({container.get_id(), number});
    progress_time = epoch.is_sealed() ? get_time() : std::max(progress_time, watch.progress_time);
    watch.progress_time = progress_time;
  }
  for (auto entry = epochs.rbegin(); entry != epochs.rend(); ++entry) {
    const auto& [number, epoch] = *entry;
    is_any_rank_waiting |= epoch.get_finished_count() > 0;
    if (epoch.is_sealed()) {
      waiting_epoch = number;
      continue;
    }
    const EpochId id{container.get_id(), number};
    Watch& watch = get_watch(id);
    watch.stall_start_time =
        is_any_rank_waiting ? std::max(watch.stall_start_time, watch.progress_time) : get_time();
    if (watch.is_abort_proposed) continue;
    std::optional<stored::AbortEpoch> abort = find_silent_writers(id, watch);
    if (!abort) abort = find_timeout(container.get_settings(), watch, waiting_epoch);
    if (!abort) continue;
    abort->set_container(id.container);
    abort->set_epoch(id.epoch);
    stored::Command command;
    *command.mutable_abort_epoch() = *std::move(abort);
    watch.is_abort_proposed = true;
    context_.proposer.propose_command(std::move(command), [this, id](const Reply& /*reply*/) {
      if (Watch* refused = find_or_null(watches_, id)) refused->is_abort_proposed = false;
    });
  }
}

std::vector<LeaseMonitor::Lease> LeaseMonitor::list_leases(EpochId id) const {
  const OpenEpoch& epoch = *context_.state.find_open_epoch(id);
  std::vector<Lease> leases;
  // Between epochs, a process sends at most one heartbeat per heartbeat_interval.
  milliseconds max_timeout = context_.settings.suspect_timeout;
  for (const auto& [client_id, process] : epoch.get_processes()) {
    const milliseconds timeout(process.record.writer_timeout_ms());
    max_timeout = std::max(max_timeout, timeout);
    if (process.unfinished_count > 0)
      leases.push_back({{process.record.credential(), client_id}, timeout});
  }
  const auto* run =
      context_.state.get_run_directory().find_run(id.container, epoch.describe_epoch());
  if (!run) return leases;
  const bool keeps_clients = keeps_its_clients(*run, epoch, id.epoch);
  for (const auto& [number, processes] : run->ranks) {
    if (epoch.has_joined(number)) continue;
    const RunDirectory::Rank& rank = RunDirectory::select_process(processes, id.epoch);
    if (!keeps_clients && !contacts_.is_connected({rank.credential(), rank.client_id()})) continue;
    const milliseconds timeout = std::max(max_timeout, milliseconds(rank.writer_timeout_ms()));
    leases.push_back({{rank.credential(), rank.client_id()}, timeout, &rank});
  }
  return leases;
}

std::optional<stored::AbortEpoch> LeaseMonitor::find_silent_writers(EpochId id,
                                                                    Watch& watch) const {
  const Duration now = get_time();
  if (now < watch.lease_check_time) return std::nullopt;
  // An absent rank gets a lease when it connects to this leader.
  watch.lease_check_time = now + context_.timeouts.idle_client_heartbeat_interval;
  const auto get_start_time = [&](const Lease& lease) {
    return std::max(watch.start_time, contacts_.get_contact(lease.client).time);
  };
  const std::vector<Lease> leases = list_leases(id);
  const Lease* expired = nullptr;
  for (const Lease& lease : leases) {
    const Duration start_time = get_start_time(lease);
    const Duration end_time = start_time + lease.timeout;
    watch.lease_check_time = std::min(watch.lease_check_time, end_time);
    if (now >= end_time && has_expired(start_time, lease.timeout) &&
        !contacts_.may_be_failing_over(lease.client)) {
      expired = &lease;
    }
  }
  if (!expired) return std::nullopt;
  context_.increment_metric("writer_timeouts_total");
  stored::AbortEpoch abort = make_abort(
      fmt::format("writer_timeout of {} ms passed without a heartbeat", expired->timeout.count()));
  // The last heartbeats of a lost job's processes are up to one interval apart, and one abort names
  // all of those processes.
  for (const Lease& lease : leases) {
    if (now - get_start_time(lease) < lease.timeout / 2) continue;
    if (!lease.absent_rank) {
      abort.add_silent_clients(lease.client.second);
    } else if (abort.absent_ranks_size() < kMaxAbsentRankCount) {
      wire::EpochInfo::Rank& rank = *abort.add_absent_ranks();
      rank.set_rank(lease.absent_rank->rank());
      rank.set_host(lease.absent_rank->host());
      rank.set_pid(lease.absent_rank->pid());
    }
  }
  return abort;
}

std::optional<stored::AbortEpoch> LeaseMonitor::find_timeout(
    const wire::ContainerSettings& settings, const Watch& watch,
    std::optional<EpochNumber> waiting_epoch) const {
  if (has_progress_timed_out(watch.stall_start_time, settings.stall_timeout_ms())) {
    context_.increment_metric("stall_timeouts_total");
    return make_abort(fmt::format("stall_timeout of {} ms passed without write progress",
                                  settings.stall_timeout_ms()));
  }
  const uint64_t timeout_ms = settings.epoch_timeout_ms();
  if (!has_progress_timed_out(waiting_epoch ? watch.start_time : watch.progress_time, timeout_ms))
    return std::nullopt;
  context_.increment_metric("epoch_timeouts_total");
  return make_abort(fmt::format(
      "epoch_timeout of {} ms passed {}", timeout_ms,
      waiting_epoch ? fmt::format("with unfinished ranks while epoch {} waits", *waiting_epoch)
                    : "without write progress"));
}

}  // namespace epochstore::coordinator
