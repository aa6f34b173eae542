#include "coordinator/leader/contact_table.h"

#include <algorithm>
#include <ranges>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMinCleanupEntryCount = 1024;
// A live process sends five heartbeats per timeout, so a shorter silence is not logged.
constexpr int kLoggedSilencesPerTimeout = 4;
// Without a limit, a gateway that stalls repeatedly would postpone the timeouts for good.
constexpr int kMaxGatewayFailoverCount = 2;

ContactTable::ClientKey make_key(const Principal& principal, uint64_t client_id) {
  return {principal.access == Access::kCluster ? 0 : principal.credential_id, client_id};
}

}  // namespace

ContactTable::ContactTable(LeaderContext& context) : context_(context) {
  for (const stored::Timers::Timer& timer : context.state.get_timers().timers()) {
    if (timer.kind() != stored::Timers::CLIENT_SILENCE) continue;
    contacts_[{timer.scope(), timer.id()}].time = -std::chrono::milliseconds(timer.elapsed_ms());
  }
}

void ContactTable::record_contact(const Requester& requester, uint64_t client_id) {
  const bool reports_disconnections = requester.principal.protocol_version >= 9;
  contacts_[make_key(requester.principal, client_id)] = {
      get_time(), context_.get_time(), context_.runtime.get_time(),
      context_.runtime.get_unix_milliseconds(), reports_disconnections ? requester.connection : 0};
}

// The client may have left the agent for a connection of its own.
void ContactTable::record_disconnection(const Requester& agent, uint64_t client_id) {
  Contact* contact = find_or_null(contacts_, make_key(agent.principal, client_id));
  if (contact && contact->connection == agent.connection) contact->connection = 0;
}

ContactTable::Contact ContactTable::get_contact(const ClientKey& client) const {
  const Contact* contact = find_or_null(contacts_, client);
  return contact ? *contact : Contact();
}

// A failover continues while get_time() pauses, and only get_time() includes an inherited silence.
bool ContactTable::may_be_failing_over(const ClientKey& client) const {
  const Contact contact = get_contact(client);
  const Duration silence = contact.monotonic_time ? context_.get_time() - contact.active_time
                                                  : get_time() - contact.time;
  return silence < context_.timeouts.min_lease;
}

void ContactTable::collect_silence(const ClientKey& client, Duration timeout,
                                   TimerSet& timers) const {
  const Duration contact_time = get_contact(client).time;
  const Duration silence = get_time() - contact_time;
  const bool was_heard_in_this_term = contact_time > Duration::zero();
  if (was_heard_in_this_term && silence < timeout / kLoggedSilencesPerTimeout) return;
  // The upper limit ends the log entries for a run that has ended.
  const Duration max_silence = std::max(2 * timeout, context_.timeouts.min_lease);
  const TimerSet::Key key{stored::Timers::CLIENT_SILENCE, client.first, client.second};
  timers.set_elapsed(key, std::max(timers.get_elapsed(key), std::min(silence, max_silence)));
}

void ContactTable::handle_tick(bool is_isolated) {
  const Duration previous_tick_time = std::exchange(tick_time_, context_.get_time());
  const Duration elapsed = tick_time_ - previous_tick_time;
  if (is_isolated) isolated_duration_ += elapsed;
  gateway_allowance_ = std::clamp(
      gateway_allowance_ + (context_.connections.is_relay_interrupted() ? elapsed : -elapsed),
      Duration::zero(), kMaxGatewayFailoverCount * context_.timeouts.max_relay_interruption);
  if (contacts_.size() > cleanup_entry_count_) erase_unused_entries();
}

// Runs when the entry count has doubled, so its cost per entry is constant.
void ContactTable::erase_unused_entries() {
  auto previous_contacts = std::exchange(contacts_, {});
  size_t visited_count = 0;
  const auto keep_contact = [&](uint64_t credential, uint64_t client_id) {
    contacts_.insert(previous_contacts.extract({credential, client_id}));
    ++visited_count;
  };
  for (const auto& [id, container] : context_.state.get_containers()) {
    const stored::Ownership& ownership = container.get_runs().get_state();
    for (const auto& process : container.get_runs().list_monitored_processes())
      keep_contact(process.credential(), process.identity().client_id());
    keep_contact(ownership.owner_process().credential(),
                 ownership.owner_process().identity().client_id());
    for (const auto& [pin_id, pin] : container.get_retention().get_pins())
      keep_contact(pin.credential(), pin.info().holder().client_id());
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      for (const auto& [client_id, process] : epoch.get_processes())
        keep_contact(process.record.credential(), client_id);
    }
  }
  const auto& directory = context_.state.get_run_directory().get_containers();
  for (const RunDirectory::Run& run : directory | std::views::values | std::views::join) {
    for (const RunDirectory::Rank& rank : run.ranks | std::views::values | std::views::join)
      keep_contact(rank.credential(), rank.client_id());
  }
  cleanup_entry_count_ = 4 * visited_count + kMinCleanupEntryCount;
}

}  // namespace epochstore::coordinator
