#pragma once

#include "protocol/settings.h"
#include "runtime/runtime.h"

namespace epochstore {

// A heartbeat is due after a fifth of a lease, and the agent holds it for a tenth. A client gives
// a silent agent or gateway this fraction of the lease, so two failovers fit into the rest.
inline constexpr int kSilencesPerLease = 4;

// How a PeerConnection judges its peer, and when it opens a new connection.
struct PeerTimeouts {
  Duration silence{};          // The peer counts as silent after this.
  int max_silence_factor = 1;  // False alarms raise `silence` and `reconnect` up to this factor.
  Duration reconnect{};        // After this silence the connection may be half-open.
  Duration max_backoff{};      // Between connection attempts.
};

// The timeouts and intervals that derive from the settings. timeouts.cc has their values, and
// checks the order on which the protocols rely. No safety property depends on them.
struct Timeouts {
  explicit Timeouts(const Settings& settings);

  // Of each kind of connection, named by its two ends.
  PeerTimeouts client_to_server;
  PeerTimeouts client_to_gateway;
  PeerTimeouts gateway_to_leader;
  PeerTimeouts server_to_leader;
  PeerTimeouts server_to_server;
  // Connections that hold no state: those of Raft, and those on which servers watch for a leader.
  PeerTimeouts between_coordinators;
  PeerTimeouts server_to_coordinator;

  // Clients.
  Duration writer_heartbeat_interval;  // While the client has an open epoch.
  Duration idle_client_heartbeat_interval;
  Duration max_gateway_silence;  // The longest wait before a client probes other gateways.
  Duration max_leader_wait;      // How long a gateway without a leader may hold a client's calls.
  Duration max_leaderless_hold;  // A gateway that holds a call for longer has a leader.
  Duration agent_silence;        // A process then abandons its agent, unless a lease is shorter.
  Duration write_tick_interval;
  Duration lag_penalty;  // How long writers skip a server after it has lagged.
  Duration min_hedge_delay;
  Duration max_hedge_delay;
  Duration read_queue_delay;  // How long a client lets its reads wait at a busy server.
  Duration catalog_listing;   // The longest wait for a shared listing.

  // Gateways and Raft.
  Duration coordinator_ping_interval;
  Duration majority_restart;   // A bare majority waits this long for the other coordinators.
  Duration max_gateway_stall;  // After a longer stall of its process, it closes its sessions.

  // Servers.
  Duration idle_report_interval;
  Duration busy_report_interval;  // While the server's counters change.
  Duration peer_call;             // For a peer that answers pings, and for idle transfers.
  Duration commit_notice;         // A read of an epoch waits this long for its commit to arrive.
  Duration repair_source;   // A source that has failed for this long is reported as unreachable.
  Duration stalled_reader;  // A reader that holds memory which others await is disconnected.
  Duration disk_recovery;   // The time without an error that ends a disk failure.
  Duration disk_operation;  // An operation that takes longer marks the disk as failed.

  // The leader.
  Duration leader_tick_interval;
  Duration min_probe_silence;       // A server that has reported more recently is not probed.
  Duration overdue_report;          // A server is suspected once a report is this late.
  Duration isolation;               // The silence of all servers, or of a gateway, pauses leases.
  Duration max_relay_interruption;  // The longest such pause for a gateway.
  Duration server_registration;     // After an election, until an absent server is suspected.
  Duration server_failover;         // A live server reports within this time, also via a follower.
  Duration min_lease;               // A live client is heard within this time, despite a failover.
  Duration client_reconnection;     // After an election, inherited timeouts are this much longer.
  Duration max_third_copy_wait;     // Even for a replica that keeps making progress.
  Duration overload_learner_delay;  // While many servers are suspected at once.
  Duration stuck_learner;           // For this long, a learner's server has copied nothing.
  Duration certification_slot;      // An epoch that is undecided for longer delays no other seal.

  // These two bound the input that waits for the leader, so that no report waits long behind it.
  size_t max_sealing_group_count;  // The epochs that are sealed at once, times the group count.
  size_t report_window_bytes;      // Of the unanswered container reports of all servers.
  // Multiplied by the server count, these two bound the rate of such messages in the whole cluster.
  Duration postponed_directive_interval_per_server;
  Duration container_report_interval_per_server;
};

}  // namespace epochstore
