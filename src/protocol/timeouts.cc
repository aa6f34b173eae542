#include "protocol/timeouts.h"

#include <algorithm>

#include "common/error.h"
#include "common/hash.h"

namespace epochstore {
namespace {

// Supplies the factors by which the timeouts exceed the settings.
class FactorSource {
 public:
  explicit FactorSource(uint64_t seed) : seed_(seed) {}

  // Returns `standard` unless Settings::timeout_seed is set. Any value in [min, max] must work.
  int choose_factor(int standard, int min, int max) {
    if (seed_ == 0) return standard;
    const uint64_t hash = compute_hash64({}, seed_ + call_count_++);
    return min + static_cast<int>(hash % static_cast<uint64_t>(max - min + 1));
  }

 private:
  const uint64_t seed_;
  uint64_t call_count_ = 0;
};

void check_order(const Timeouts& timeouts, Duration heartbeat, Duration election) {
  // A connection is replaced only after its peer was judged silent.
  for (const PeerTimeouts& peer :
       {timeouts.client_to_server, timeouts.client_to_gateway, timeouts.gateway_to_leader,
        timeouts.server_to_leader, timeouts.server_to_server, timeouts.between_coordinators,
        timeouts.server_to_coordinator}) {
    EPOCHSTORE_CHECK(peer.silence <= peer.reconnect);
  }
  // A read tries another replica before the first counts as silent, and so does a shared listing
  // before its waiters time out.
  EPOCHSTORE_CHECK(timeouts.max_hedge_delay < timeouts.client_to_server.silence);
  EPOCHSTORE_CHECK(timeouts.client_to_server.silence < timeouts.catalog_listing);
  // Clients wait at their gateway through an ordinary election.
  EPOCHSTORE_CHECK(election < timeouts.gateway_to_leader.silence);
  // A stalled gateway closes only sessions whose clients have looked for another one, and their
  // leases pause until they have found it.
  EPOCHSTORE_CHECK(timeouts.max_gateway_silence <= timeouts.max_gateway_stall);
  EPOCHSTORE_CHECK(timeouts.max_gateway_stall < timeouts.max_relay_interruption);
  // A client does not take a wait that it asked for as proof of a leader.
  EPOCHSTORE_CHECK(timeouts.max_leader_wait < timeouts.max_leaderless_hold);
  EPOCHSTORE_CHECK(timeouts.writer_heartbeat_interval <= timeouts.idle_client_heartbeat_interval);
  // A busy server is not suspected if only the probe is delayed, on its saturated inbound link.
  EPOCHSTORE_CHECK(timeouts.busy_report_interval <= timeouts.overdue_report);
  EPOCHSTORE_CHECK(timeouts.busy_report_interval <= timeouts.idle_report_interval);
  EPOCHSTORE_CHECK(timeouts.min_probe_silence < timeouts.idle_report_interval);
  // The leader has two ticks to probe a server before it considers itself isolated.
  EPOCHSTORE_CHECK(heartbeat + 2 * timeouts.leader_tick_interval <= timeouts.isolation);
  EPOCHSTORE_CHECK(timeouts.server_to_leader.silence < timeouts.server_registration);
  EPOCHSTORE_CHECK(timeouts.server_to_server.reconnect < timeouts.peer_call);
  EPOCHSTORE_CHECK(timeouts.disk_recovery < timeouts.disk_operation);
}

}  // namespace

Timeouts::Timeouts(const Settings& settings) {
  // Multiples of a longer setting would overflow.
  const auto limit = [](Duration setting) {
    return std::min<Duration>(setting, std::chrono::days(100));
  };
  const Duration heartbeat = limit(settings.heartbeat_interval);
  const Duration suspect = limit(settings.suspect_timeout);
  const Duration election = limit(settings.election_timeout);
  const Duration lag = limit(settings.lag_timeout);
  const Duration stall = std::max(lag, suspect);
  FactorSource factors(settings.timeout_seed);
  const auto scale = [&](Duration base, int standard, int min, int max) {
    return base * factors.choose_factor(standard, min, max);
  };

  // A new connection sends the frames in transit again, so this one is kept longest.
  client_to_server = {
      .silence = suspect, .reconnect = scale(suspect, 20, 4, 20), .max_backoff = 5 * heartbeat};
  // Probes find any working gateway, so with several a new connection is rarely needed.
  client_to_gateway = {.silence = suspect,
                       .max_silence_factor = factors.choose_factor(4, 1, 4),
                       .reconnect = scale(suspect, 16, 4, 16),
                       .max_backoff = suspect};
  // Raft names a new leader a moment before that leader serves requests, hence the short backoff.
  gateway_to_leader = {.silence = suspect + election,
                       .max_silence_factor = factors.choose_factor(4, 1, 4),
                       .reconnect = scale(suspect + election, 3, 2, 4),
                       .max_backoff = election / 20};
  server_to_leader = {
      .silence = suspect, .reconnect = scale(suspect, 4, 2, 6), .max_backoff = suspect};
  server_to_server = {.silence = suspect, .reconnect = stall, .max_backoff = suspect};
  between_coordinators = {
      .silence = suspect, .reconnect = scale(suspect, 1, 1, 3), .max_backoff = election / 10};
  server_to_coordinator = {
      .silence = suspect, .reconnect = scale(suspect, 4, 1, 4), .max_backoff = 2 * suspect};

  writer_heartbeat_interval = 10 * heartbeat;
  idle_client_heartbeat_interval = scale(heartbeat, 100, 10, 100);
  max_gateway_silence = client_to_gateway.max_silence_factor * client_to_gateway.silence;
  max_leader_wait = scale(suspect, 8, 1, 8);
  max_leaderless_hold = scale(suspect, 10, 9, 12);
  agent_silence = stall;
  write_tick_interval = heartbeat / 2;
  lag_penalty = 4 * lag;
  min_hedge_delay = heartbeat / 10;
  max_hedge_delay = suspect / 4;
  read_queue_delay = heartbeat;
  catalog_listing = 2 * suspect;

  coordinator_ping_interval = suspect / 2;
  majority_restart = std::max(2 * lag, 16 * std::max(suspect, election));
  max_gateway_stall = scale(suspect, 4, 4, 6);

  overdue_report = std::max(suspect - heartbeat, suspect / 2);
  idle_report_interval = scale(heartbeat, 10, 3, 20);
  // The detection of slow servers needs eight samples per slow_server_timeout.
  busy_report_interval =
      std::min({overdue_report, idle_report_interval, limit(settings.slow_server_timeout) / 8});
  peer_call = 6 * stall;
  commit_notice = suspect / 2;
  repair_source = suspect / 2;
  stalled_reader = 2 * lag;
  disk_recovery = stall;
  disk_operation = 6 * stall;

  leader_tick_interval = heartbeat / 2;
  min_probe_silence = scale(heartbeat, 2, 1, 2);
  isolation = scale(heartbeat, 2, 2, 3);
  max_relay_interruption = scale(suspect, 8, 7, 10);
  server_registration = scale(suspect, 2, 2, 4);
  min_lease = kSilencesPerLease * suspect;
  server_failover = idle_report_interval + server_to_leader.reconnect + min_lease;
  client_reconnection = scale(suspect, 6, 6, 8);
  max_third_copy_wait = 3 * lag;
  overload_learner_delay = 6 * lag;
  stuck_learner = peer_call;
  certification_slot = scale(suspect, 2, 1, 2);

  max_sealing_group_count = factors.choose_factor(48'000, 1, 48);
  report_window_bytes = factors.choose_factor(4 << 20, 1, 4000);

  postponed_directive_interval_per_server = scale(heartbeat / 40, 1, 1, 40);
  container_report_interval_per_server = scale(heartbeat / 400, 1, 1, 200);

  check_order(*this, heartbeat, election);
}

}  // namespace epochstore
