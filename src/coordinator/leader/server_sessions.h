#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/leader/catalog_monitor.h"
#include "coordinator/leader/container_encoder.h"
#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/server_monitor.h"
#include "protocol/map_delta.h"

namespace epochstore::coordinator {

// The leader's connection to each server, and the directives that it sends there. A session keeps
// only the ids of what changed, so a slow server costs bounded memory.
//
// Each directive has all changes since the previous one. A commit triggers one only for the
// witnesses and the members of its groups. The others get it with a later heartbeat, when a pin, a
// catalog lookup or their next seal report depends on it, or when they ask
// (journal/design/commit-cost.md).
class ServerSessions {
 public:
  // Adds the seal orders for one server and container.
  using SealSource = Callback<ServerId, const Container&, wire::ContainerDirective&>;

  ServerSessions(LeaderContext& context, ServerMonitor& monitor, const CatalogMonitor& catalogs,
                 SealSource add_seals);

  // The server has no session. The caller sends encode_complete_directive() at once.
  void open_session(ServerId server, ConnectionId connection);
  void erase_session(ServerId server);
  void close_all_connections();
  std::optional<ServerId> find_server(ConnectionId connection) const;
  std::optional<ConnectionId> find_connection(ServerId server) const;
  // Whether the server has a session of its current incarnation.
  bool is_current(ServerId server) const;
  // The server has a session.
  bool has_unread_report(ServerId server) const;

  // The number of containers that encode_complete_directive() would describe now.
  size_t count_changed_containers(const wire::RegisterServerRequest& request);
  // Returns its pages.
  std::vector<std::string> encode_complete_directive(const wire::RegisterServerRequest& request);
  wire::Message make_map_response(const wire::GetClusterMapRequest& request);

  // These send a directive at the end of the loop iteration, or of a later one if many are due.
  void publish_changes(const Changes& changes, bool has_map_changed);
  void publish_container(uint64_t container);
  void publish_container(uint64_t container, ServerId server);
  void publish_container(uint64_t container, const ServerMask& servers);
  void request_directive(ServerId server);
  void request_directives(const ServerMask& servers);
  void request_postponed_directive(ServerId server);
  // Only for those of `servers` that have not been sent the container's last change.
  void request_container_directives(uint64_t container, const ServerMask& servers);
  // The report is due from the moment at which the directive is sent.
  void request_report(ServerId server);
  void request_revision_record(ServerId server);
  // Sends changes of the suspected servers, deferred directives, and further snapshot pages.
  void handle_tick();

 private:
  struct Session {
    ConnectionId connection = 0;
    uint64_t incarnation = 0;
    uint64_t map_version = 0;
    // These four are the values of the last directive.
    Duration directive_time{};
    uint64_t revision = 0;
    uint64_t leadership = 0;  // Of `revision`.
    uint64_t change_count = 0;
    uint64_t suspicion_change_count = 0;
    std::set<uint64_t> changed_containers;  // Besides those of `changed_containers_`.
    // By container, the first snapshot name that the server still needs; empty if it needs all.
    std::map<uint64_t, std::string> snapshot_cursors;
    std::set<SnapshotId> changed_snapshots;
    std::vector<uint64_t> revoked_credentials;
    std::vector<uint64_t> changed_credentials;
    ContainerEncoder::SessionState sent_containers;
    bool needs_all_containers = false;
    bool needs_report = false;
    bool needs_revision_record = false;
    bool is_deferred = false;  // The last directive was not sent.
  };

  struct ContainerChanges {
    uint64_t change_number = 0;  // Of its last change.
    bool is_broadcast = false;   // A directive with that change was requested for every server.
    EpochNumber published_epoch = 0;  // As of the last publish_changes().
    // By recent retained epoch, the servers that the next commit wrote to. Its release frees space
    // there.
    std::map<EpochNumber, std::vector<bool>> overwritten_servers;
  };

  struct EncodedMap {
    uint64_t version = 0;
    std::string bytes;
  };

  Session* find_session(ServerId server);
  const Session* find_session(ServerId server) const;
  std::vector<ServerId> list_session_servers() const;
  void record_change(uint64_t container);
  void record_snapshot_changes(const Changes& changes, Session& session) const;
  void broadcast_changes(const std::set<uint64_t>& containers);
  // Returns the containers whose publication a reader or a writer may need on any server.
  std::set<uint64_t> record_publications(const Changes& changes);
  void publish_releases(const Container& container);
  void schedule_directives();
  void send_directives();
  // Returns the bytes that it has sent.
  size_t send_directive(ServerId server);
  // Completes `directive`, returns its pages, and marks its contents as sent.
  std::vector<std::string> encode_directive(ServerId server, Session& session,
                                            wire::Directive directive);
  std::vector<std::string> encode_containers(ServerId server, Session& session,
                                             wire::Directive& directive);
  // The result has only the fields for named snapshots, by container.
  std::map<uint64_t, wire::ContainerDirective> take_snapshot_pages(Session& session) const;
  const std::string& encode_map(bool is_packed);
  const std::string& encode_map_delta(uint64_t base_version);
  std::string encode_new_groups(ServerId server, uint64_t base_version) const;

  LeaderContext& context_;
  ServerMonitor& monitor_;
  const CatalogMonitor& catalogs_;
  SealSource add_seals_;
  ContainerEncoder encoder_{context_};
  IdVector<ServerId, std::optional<Session>> sessions_;
  uint64_t change_count_ = 0;
  std::map<uint64_t, ContainerChanges> containers_;
  std::map<uint64_t, uint64_t> changed_containers_;  // By ContainerChanges::change_number.
  boost::unordered_flat_map<ConnectionId, ServerId> servers_;  // Never iterated.
  std::set<ServerId> pending_servers_;
  std::set<ServerId> urgent_servers_;  // Clients wait for their record, so they are served first.
  ServerId last_served_server_;
  bool is_after_decision_ = false;  // Until `pending_servers_` is empty.
  std::unique_ptr<Timer> timer_;
  std::vector<ServerId> published_suspected_servers_;
  std::vector<ServerId> published_slow_servers_;
  uint64_t suspicion_change_count_ = 0;  // Of either set.
  Duration next_page_time_{};
  EncodedMap encoded_map_;
  EncodedMap encoded_packed_map_;
  MapChangeTracker map_changes_;
  std::string encoded_delta_;
  std::pair<uint64_t, uint64_t> encoded_delta_versions_;  // From and to.
};

}  // namespace epochstore::coordinator
