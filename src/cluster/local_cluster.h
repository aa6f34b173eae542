#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/admin_client.h"
#include "cluster/node.h"
#include "config/config.h"

namespace epochstore::cluster {

// The shape of a new cluster on loopback.
struct ClusterShape {
  uint32_t server_count = 3;
  uint32_t coordinator_count = 3;
  uint32_t group_count = 0;  // 0: get_default_group_count(server_count).
  Settings settings;
};

struct LocalClusterOptions {
  std::filesystem::path directory;
  // The `epochstore` executable. Empty: the one in the directory of the running executable.
  std::filesystem::path executable;
  // Kills the nodes when the LocalCluster is destroyed or this process dies.
  bool stop_with_parent = false;
  std::filesystem::path config_file_name = kConfigFileName;  // For open() only.
};

// The nodes of directory/cluster.toml whose addresses belong to this host, as processes. Each logs
// to directory/logs/<node name>.log. Not thread-safe, but any thread may use it.
class LocalCluster {
 public:
  using HealthCallback = std::function<void(const ClusterHealth&)>;
  static constexpr Duration kStartTimeout = std::chrono::minutes(2);
  static constexpr Duration kStopTimeout = std::chrono::seconds(20);

  // Writes the config and the key, with free ports. Starts nothing.
  static Result<std::unique_ptr<LocalCluster>> create(LocalClusterOptions options,
                                                      const ClusterShape& shape);
  static Result<std::unique_ptr<LocalCluster>> open(LocalClusterOptions options);
  virtual ~LocalCluster() = default;

  // Clients connect with get_config().path.
  virtual const Config& get_config() const = 0;
  virtual AdminClient& get_admin_client() = 0;
  // Coordinators, then servers that are not removed.
  virtual std::vector<NodeId> list_nodes() const = 0;
  // These two also cover removed servers, whose processes may still run.
  virtual std::vector<NodeId> list_running_nodes() const = 0;
  virtual bool has_local_address(NodeId node) const = 0;
  // Empty if the node has no process.
  virtual std::optional<pid_t> get_pid(NodeId node) const = 0;
  // A running node that no LocalCluster started, such as that of a systemd unit.
  virtual std::optional<NodeId> find_externally_started_node() const = 0;
  // False if a new node is not local, or if only a service manager has started this host's nodes.
  virtual bool should_start_node(NodeId node) const = 0;

  // Starts the missing nodes and waits until the cluster is healthy. Fails early, with the last
  // line of the node's log, if a node exits that is not a vacated server.
  virtual Status start(Duration timeout = kStartTimeout, const HealthCallback& on_poll = {}) = 0;
  virtual Status wait_until_healthy(Duration timeout = kStartTimeout,
                                    const HealthCallback& on_poll = {}) = 0;
  // These two return once the processes exist, and skip nodes that have one.
  virtual Status start_missing_nodes() = 0;
  virtual Status start_node(NodeId node) = 0;

  // Fails with kNotFound if the node has no process.
  virtual Status signal_node(NodeId node, int signal_number) = 0;
  // These wait for the exit, and accept a node that has no process. Stopping sends SIGTERM and
  // SIGCONT, and SIGKILL after kStopTimeout. An externally started node gets no SIGKILL from it,
  // after which a service manager would restart the node.
  virtual Status kill_node(NodeId node) = 0;
  virtual Status stop_node(NodeId node) = 0;
  virtual Status stop() = 0;

  // Adds servers to the cluster map and to the config. The defaults are a free loopback port, a
  // data directory under `directory`, and as failure domain the given host or else the node name.
  // Formats the data directories of the local ones, but starts nothing.
  virtual Result<std::vector<NodeId>> add_servers(std::vector<NodeConfig> servers) = 0;
  // Fails if the config cannot be rewritten. Call it before a change that the config must follow.
  virtual Status check_config_is_writable() const = 0;
  // Stops servers that the cluster map lists as removed, and marks them so in the config.
  virtual Status retire_servers(const std::vector<uint32_t>& indexes) = 0;
};

}  // namespace epochstore::cluster
