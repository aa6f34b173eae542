#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "client/session/coordinator_transport.h"
#include "client/session/core_options.h"
#include "protocol/group_layout.h"
#include "protocol/rpc/call_sequencer.h"

namespace epochstore::client {

// The client's session with the coordinators: requests, the one heartbeat of the process, and the
// cluster map. Used on the loop only.
class ClusterMonitor {
 public:
  struct Handlers {
    Callback<> on_map_change;
    // These two may be empty.
    Callback<wire::HeartbeatRequest&> fill_heartbeat;
    Callback<Status> on_unreachable;  // A heartbeat failed with kTimeout.
  };

  ClusterMonitor(Runtime& runtime, const Settings& settings, const CoreOptions& options,
                 std::unique_ptr<CoordinatorTransport> transport, Handlers handlers);

  // A response whose body is not `expected` is an error. Cancelling the task drops the call.
  Task<Response> call(wire::Message request, wire::Message::BodyCase expected);
  // As above, with another unreachable timeout or none.
  Task<Response> call(wire::Message request, wire::Message::BodyCase expected,
                      std::optional<Duration> unreachable_timeout);

  // Returns at once if a map is loaded. Heartbeats start with the first map.
  Task<Status> load_map(Duration unreachable_timeout);
  // Returns once the map has the groups of a container's `layout`, which may be newer.
  Task<Status> load_layout(GroupLayout layout);
  // Takes a packed map from another source than the coordinators, unless a newer one is loaded.
  Status adopt_map(wire::ClusterMap map);
  // Its groups are packed.
  const wire::ClusterMap& get_map() const { return map_; }
  // Of all layouts. A container's records are placed by its own layout.
  uint32_t count_all_groups() const { return count_groups(map_); }
  // The reference is valid until the map changes. A group has no members if a majority restart or
  // a rebuild of the log has lost its layout.
  const google::protobuf::RepeatedPtrField<wire::Member>& get_members(GroupId group) const;
  bool is_suspected(ServerId server) const { return suspected_servers_.contains(server); }
  // Whether the coordinators denied the last heartbeat.
  bool is_denied() const { return is_denied_; }
  bool is_slow(ServerId server) const { return awaited_groups_.contains(server); }
  // The server is slow, and is the member that the leader lets `group` give up.
  bool may_skip(ServerId server, GroupId group) const;

  // Fetches the map if `version` is newer than the loaded one.
  void observe_map_version(uint64_t version);
  // Sends a heartbeat soon, which refreshes the map and the suspected servers.
  void request_refresh();
  // Asks the leader to probe a server that owes this client a response.
  void report_silent_server(ServerId server);
  // Tells the leader that the server lacks a batch, since it has failed or as may_skip() allows.
  void report_skipped_server(ServerId server, bool has_failed);
  // Sets the shortest writer_timeout of the open epochs; empty if there is none.
  void set_lease_timeout(std::optional<Duration> writer_timeout);

 private:
  Task<Status> fetch_map(std::optional<Duration> unreachable_timeout);
  Task<> send_heartbeat();
  void schedule_heartbeat();
  void adopt_skip_plan(const wire::HeartbeatResponse& heartbeat);

  Runtime& runtime_;
  const Settings& settings_;
  const CoreOptions& options_;
  Handlers handlers_;
  const std::unique_ptr<CoordinatorTransport> transport_;
  CallSequencer sequencer_{runtime_, *transport_};

  wire::ClusterMap map_;
  mutable std::unordered_map<uint32_t, wire::GroupEntry> unpacked_groups_;  // Those in use.
  bool is_fetching_map_ = false;
  uint64_t deferred_map_version_ = 0;  // The highest observed during the running fetch.
  std::set<ServerId> suspected_servers_;
  // By slow server; see wire::HeartbeatResponse::SlowServer.
  std::map<ServerId, google::protobuf::RepeatedField<uint32_t>> awaited_groups_;
  std::map<ServerId, uint32_t> skip_orders_;  // Only from a leader of protocol version 8.
  // These two are for the next heartbeat.
  std::set<ServerId> silent_servers_;
  std::set<std::pair<ServerId, bool /*has_failed*/>> skipped_servers_;

  std::optional<Duration> lease_timeout_;
  Duration min_lease_timeout_ = Duration::max();  // Of all epochs that this client has joined.

  Time last_heartbeat_time_;
  bool is_denied_ = false;
  bool is_refresh_requested_ = false;
  // An agent may hold a periodic heartbeat, so a refresh does not wait for it.
  bool is_periodic_outstanding_ = false;
  bool is_refresh_outstanding_ = false;
  std::unique_ptr<Timer> heartbeat_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::client
