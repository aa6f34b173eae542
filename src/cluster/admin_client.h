#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_health.h"
#include "cluster/node.h"
#include "config/config.h"
#include "protocol/rpc/call_sequencer.h"
#include "protocol/rpc/leader_channel.h"
#include "runtime/system_runtime.h"

namespace epochstore::cluster {

struct NodeCall {
  std::string address;
  wire::Message request;
};

// Blocking requests to a cluster, for operators and tests. It runs an event loop on the calling
// thread during each call. Timeouts exclude name lookups. Not thread-safe.
class AdminClient {
 public:
  static constexpr Duration kCallTimeout = std::chrono::seconds(10);
  static constexpr Duration kStatusTimeout = std::chrono::seconds(2);

  static Result<std::unique_ptr<AdminClient>> create(Config config);
  // With a null `loader`, the client uses only the secrets in `config`.
  static Result<std::unique_ptr<AdminClient>> create(Config config, CredentialLoader loader);

  const Config& get_config() const { return config_; }
  uint64_t generate_token() { return runtime_->generate_random(); }

  // After kTimeout the request may still take effect.
  Result<wire::Message> call_leader(wire::Message request, Duration timeout = kCallTimeout);
  Result<wire::Message> call_node(const std::string& address, wire::Message request,
                                  Duration timeout = kCallTimeout);
  // Runs `calls` concurrently, with one connection per address. Results are in the order of
  // `calls`. Without `timeout`, a call fails only if its node is silent for kCallTimeout.
  std::vector<Result<wire::Message>> call_nodes(std::vector<NodeCall> calls,
                                                std::optional<Duration> timeout);
  // The same, with the responses' payloads.
  std::vector<Response> exchange_with_nodes(std::vector<NodeCall> calls,
                                            std::optional<Duration> timeout);

  Result<wire::ClusterStatus> get_cluster_status(Duration timeout = kStatusTimeout);
  // Asks the leader, then every node concurrently. Works without a leader.
  ClusterHealth get_health(Duration timeout = kStatusTimeout);

 private:
  AdminClient(Config config, std::unique_ptr<SystemRuntime> runtime);

  Config config_;
  std::unique_ptr<SystemRuntime> runtime_;
  ClusterDefinition cluster_;
  LeaderChannel leader_;
  CallSequencer sequencer_{*runtime_, leader_};
};

}  // namespace epochstore::cluster
