#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/rpc/channel.h"

namespace epochstore::server {

// A leader that decides nothing: it sends the state that a test writes, and records the reports.
class ScriptedCoordinator {
 public:
  static constexpr char kAddress[] = "coordinator";

  struct ServerRecord {
    std::vector<wire::RegisterServerRequest> registrations;
    std::map<uint64_t, wire::SealReport> seals;  // Of the current session, by epoch.
    std::optional<wire::ContainerReport> container;
    size_t report_count = 0;
    size_t heartbeat_count = 0;
    uint64_t capacity_bytes = 0;
  };

  ScriptedCoordinator(Runtime& runtime, Settings settings);

  // Advances the log index and sends `state` to the servers that are not in `lagging_servers`.
  void publish_state();

  wire::Directive state;               // Always complete.
  std::set<uint32_t> lagging_servers;  // Their heartbeats get the log index that they already have.
  Status registration_status;
  std::map<uint32_t, ServerRecord> records;

 private:
  struct Session {
    std::unique_ptr<Channel> channel;
    std::optional<uint32_t> server;
    uint64_t log_index = 0;
  };

  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_message(Session& session, const wire::Message& message);

  Runtime& runtime_;
  Settings settings_;
  std::list<Session> sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace epochstore::server
