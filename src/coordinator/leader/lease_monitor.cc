#include "coordinator/leader/lease_monitor.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMinCleanupEntryCount = 1024;

stored::AbortEpoch make_abort(std::string reason) {
  stored::AbortEpoch abort;
  abort.set_reason(std::move(reason));
  abort.set_blames_unfinished_ranks(true);
  return abort;
}

}  // namespace

void LeaseMonitor::record_contact(const Principal& principal, uint64_t client_id) {
  const uint64_t credential = principal.access == Access::kCluster ? 0 : principal.credential_id;
  contacts_[{credential, client_id}] = {get_time(), context_.runtime.get_unix_milliseconds()};
}

LeaseMonitor::Watch& LeaseMonitor::get_watch(EpochId id) {
  const Duration now = get_time();
  return watches_.try_emplace(id, Watch{now, now}).first->second;
}

void LeaseMonitor::record_progress(EpochId id) {
  if (!context_.state.find_open_epoch(id)) return;
  Watch& watch = get_watch(id);
  watch.progress_time = get_time();
  watch.lease_check_time = {};  // A new process may have a shorter lease.
}

void LeaseMonitor::record_heartbeat(const Principal& principal,
                                    const wire::HeartbeatRequest& heartbeat) {
  record_contact(principal, heartbeat.client_id());
  for (const auto& entry : heartbeat.epochs()) {
    const bool may_write =
        principal.access == Access::kCluster ||
        (principal.access == Access::kReadWrite && principal.container.value == entry.container());
    const EpochId id{entry.container(), entry.epoch()};
    const OpenEpoch* epoch = context_.state.find_open_epoch(id);
    if (!may_write || !entry.has_progress() || !epoch) continue;
    const auto* process = find_or_null(epoch->get_processes(), heartbeat.client_id());
    if (process && process->unfinished_count > 0) get_watch(id).progress_time = get_time();
  }
}

void LeaseMonitor::handle_changes(const Changes& changes) {
  for (const EpochId& id : changes.decided_epochs) watches_.erase(id);
}

void LeaseMonitor::handle_tick(bool is_isolated) {
  const Duration previous_tick_time = std::exchange(tick_time_, context_.get_time());
  if (is_isolated) isolated_duration_ += tick_time_ - previous_tick_time;
  for (const auto& [id, container] : context_.state.get_containers()) check_epochs(container);
  if (contacts_.size() > cleanup_entry_count_) erase_unused_entries();
}

void LeaseMonitor::check_epochs(const Container& container) {
  bool is_any_rank_waiting = false;  // In this epoch or a later one.
  const auto& epochs = container.get_open_epochs();
  // A rank that has not reached an epoch may be writing, or awaiting the decision of, a lower one.
  Duration progress_time{};
  for (const auto& [number, epoch] : epochs) {
    Watch& watch = get_watch({container.get_id(), number});
    progress_time = epoch.is_sealed() ? get_time() : std::max(progress_time, watch.progress_time);
    watch.progress_time = progress_time;
  }
  for (auto entry = epochs.rbegin(); entry != epochs.rend(); ++entry) {
    const auto& [number, epoch] = *entry;
    is_any_rank_waiting |= epoch.get_finished_count() > 0;
    if (epoch.is_sealed()) continue;
    const EpochId id{container.get_id(), number};
    Watch& watch = get_watch(id);
    if (!is_any_rank_waiting) watch.progress_time = get_time();
    if (watch.is_abort_proposed) continue;
    std::optional<stored::AbortEpoch> abort = find_silent_writers(epoch, watch);
    if (!abort) abort = find_timeout(container.get_settings(), watch);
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

std::optional<stored::AbortEpoch> LeaseMonitor::find_silent_writers(const OpenEpoch& epoch,
                                                                    Watch& watch) const {
  const Duration now = get_time();
  if (now < watch.lease_check_time) return std::nullopt;
  watch.lease_check_time = Duration::max();
  uint64_t expired_timeout_ms = 0;
  std::vector<uint64_t> expired_clients;
  std::vector<uint64_t> expiring_clients;
  for (const auto& [client_id, process] : epoch.get_processes()) {
    if (process.unfinished_count == 0) continue;
    const Contact* contact =
        find_or_null(contacts_, ClientKey{process.record.credential(), client_id});
    const Duration contact_time = std::max(watch.start_time, contact ? contact->time : Duration());
    const milliseconds timeout(process.record.writer_timeout_ms());
    watch.lease_check_time = std::min<Duration>(watch.lease_check_time, contact_time + timeout);
    if (now - contact_time >= timeout) {
      expired_timeout_ms = timeout.count();
      expired_clients.push_back(client_id);
    } else if (now - contact_time >= timeout / 2) {
      expiring_clients.push_back(client_id);
    }
  }
  if (expired_clients.empty()) return std::nullopt;
  context_.increment_metric("writer_timeouts_total");
  stored::AbortEpoch abort = make_abort(
      fmt::format("writer_timeout of {} ms passed without a heartbeat", expired_timeout_ms));
  // The processes of a lost job fall silent a heartbeat apart, and one abort names them all.
  abort.mutable_silent_clients()->Add(expired_clients.begin(), expired_clients.end());
  abort.mutable_silent_clients()->Add(expiring_clients.begin(), expiring_clients.end());
  return abort;
}

std::optional<stored::AbortEpoch> LeaseMonitor::find_timeout(
    const wire::ContainerSettings& settings, const Watch& watch) const {
  const Duration now = get_time();
  if (now - watch.progress_time >= milliseconds(settings.stall_timeout_ms())) {
    context_.increment_metric("stall_timeouts_total");
    return make_abort(fmt::format("stall_timeout of {} ms passed without write progress",
                                  settings.stall_timeout_ms()));
  }
  if (now - watch.start_time < milliseconds(settings.epoch_timeout_ms())) return std::nullopt;
  context_.increment_metric("epoch_timeouts_total");
  return make_abort(fmt::format("epoch_timeout of {} ms passed with unfinished ranks",
                                settings.epoch_timeout_ms()));
}

// Runs when the entry count has doubled, so its cost per entry is constant.
void LeaseMonitor::erase_unused_entries() {
  auto previous_contacts = std::exchange(contacts_, {});
  size_t visited_count = 0;
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& [pin_id, pin] : container.get_retention().get_pins()) {
      contacts_.insert(
          previous_contacts.extract({pin.credential(), pin.info().holder().client_id()}));
      ++visited_count;
    }
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      for (const auto& [client_id, process] : epoch.get_processes()) {
        contacts_.insert(previous_contacts.extract({process.record.credential(), client_id}));
        ++visited_count;
      }
    }
  }
  cleanup_entry_count_ = 4 * visited_count + kMinCleanupEntryCount;
}

uint64_t LeaseMonitor::get_last_contact_unix_ms(const stored::Pin& pin) const {
  const Contact* contact =
      find_or_null(contacts_, ClientKey{pin.credential(), pin.info().holder().client_id()});
  return std::max(pin.info().acquire_unix_ms(), contact ? contact->unix_ms : 0);
}

}  // namespace epochstore::coordinator
