#include "cluster/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "cluster/data_directories.h"
#include "cluster/ports.h"
#include "cluster/process.h"
#include "common/error.h"
#include "common/file.h"
#include "config/spelling.h"
#include "runtime/network/address.h"

namespace epochstore::cluster {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// A retry covers a port or a data directory that a dying process still holds.
constexpr int kMaxStartAttemptCount = 3;

std::string format_loopback_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

std::string read_last_line(const fs::path& path) {
  std::ifstream stream(path);
  std::string last_line;
  for (std::string line; std::getline(stream, line);) last_line = std::move(line);
  return last_line;
}

// Where failure domains are racks, a new host in a domain of its own could share a rack with
// another replica of its groups.
Status check_default_failure_domain(const std::vector<NodeConfig>& servers,
                                    const std::string& failure_domain) {
  if (std::ranges::count(servers, failure_domain, &NodeConfig::failure_domain) != 0) return {};
  for (uint32_t index = 0; index < servers.size(); ++index) {
    const NodeConfig& server = servers[index];
    const bool is_default =
        is_same_host(server.failure_domain, split_address(server.address)->host) ||
        server.failure_domain == get_node_name({Role::kServer, index});
    if (is_default) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "the new host {} needs --failure-domain, because other servers have one, such as {:?}",
        failure_domain, server.failure_domain);
  }
  return {};
}

// A lock does not prove it: a backup program may lock the file too, and Lustre can report the pid
// that the holder has on another host.
Status check_runs_node(const ProcessHandle& process, NodeId node) {
  const auto arguments = process.read_arguments();
  RETURN_IF_ERROR(arguments);
  const auto role = std::ranges::find(*arguments, get_role_name(node.role));
  const auto is_id_option = [](const std::string& text) {
    return text == "--id" || text.starts_with("--id=");
  };
  if (arguments->empty() || std::any_of(role, arguments->end(), is_id_option)) return {};
  return make_error(ErrorCode::kConflict,
                    "the lock of {} names pid {}, which runs {:?}: another program or another host "
                    "holds the lock",
                    get_node_name(node), process.get_pid(), arguments->front());
}

class ProcessCluster final : public LocalCluster {
 public:
  ProcessCluster(LocalClusterOptions options, Config config, PortAllocator ports,
                 std::unique_ptr<AdminClient> admin)
      : executable_(std::move(options.executable)),
        config_(std::move(config)),
        directory_(config_.path.parent_path()),
        ports_(std::move(ports)),
        admin_(std::move(admin)),
        spawner_(options.stop_with_parent) {}

  const Config& get_config() const override { return config_; }
  AdminClient& get_admin_client() override { return *admin_; }

  std::vector<NodeId> list_nodes() const override {
    auto nodes = list_configured_nodes(config_);
    std::erase_if(nodes, [this](NodeId node) { return !is_local_node(node); });
    return nodes;
  }

  std::optional<pid_t> get_pid(NodeId node) const override {
    return has_local_address(node) ? find_node_pid(config_, node) : std::nullopt;
  }

  std::optional<NodeId> find_externally_started_node() const override {
    const auto nodes = list_running_nodes();
    const auto node =
        std::ranges::find_if(nodes, [this](NodeId id) { return is_externally_started(id); });
    return node == nodes.end() ? std::nullopt : std::optional(*node);
  }

  bool should_start_node(NodeId node) const override {
    const bool has_spawned_nodes = does_path_exist(get_lock_file(config_, node).parent_path());
    return is_local_node(node) && (has_spawned_nodes || !find_externally_started_node());
  }

  bool has_local_address(NodeId node) const override {
    const auto& configs = get_node_configs(config_, node.role);
    return node.index < configs.size() && is_local_address(configs[node.index].address);
  }

  std::vector<NodeId> list_running_nodes() const override {
    auto nodes = list_configured_nodes(config_, /*include_removed=*/true);
    std::erase_if(nodes, [this](NodeId node) { return !get_pid(node); });
    return nodes;
  }

  Status start(Duration timeout, const HealthCallback& on_poll) override {
    const auto start_time = Clock::now();
    const std::vector<NodeId> running_nodes = list_running_nodes();
    RETURN_IF_ERROR(start_missing_nodes());
    std::map<NodeId, int> retry_counts;
    return poll_health(start_time, timeout, [&](const ClusterHealth& health) -> Result<bool> {
      if (on_poll && !health.is_healthy()) on_poll(health);
      for (const wire::Problem& problem : health.problems) {
        if (problem.kind() != "log_missing" && problem.kind() != "log_stale") continue;
        return make_error(ErrorCode::kUnavailable, "{}: {}", problem.cause(), problem.remedy());
      }
      bool is_starting = false;
      for (const NodeHealth& node : health.nodes) {
        if (node.status.is_ok() || !is_local_node(node.id)) continue;
        if (get_pid(node.id)) {
          is_starting |= !std::ranges::binary_search(running_nodes, node.id);
        } else if (node.id.role == Role::kCoordinator ||
                   (health.cluster_status.is_ok() && !node.is_vacated)) {
          if (++retry_counts[node.id] == kMaxStartAttemptCount) return describe_exit(node.id);
          RETURN_IF_ERROR(start_node(node.id));
        }
      }
      return health.is_redundant() && !is_starting;
    });
  }

  Status wait_until_healthy(Duration timeout, const HealthCallback& on_poll) override {
    return poll_health(Clock::now(), timeout, [&](const ClusterHealth& health) -> Result<bool> {
      if (on_poll && !health.is_healthy()) on_poll(health);
      return health.is_redundant();
    });
  }

  Status start_missing_nodes() override {
    const auto nodes = list_nodes();
    if (nodes.empty()) {
      const auto failure = std::ranges::find_if(
          host_locality_, [](const auto& entry) { return !entry.second.is_ok(); });
      return make_error(
          ErrorCode::kNotFound, "no node in {} has an address of this host{}",
          config_.path.native(),
          failure == host_locality_.end() ? "" : "; " + failure->second.status().message());
    }
    for (const NodeId node : nodes) RETURN_IF_ERROR(spawn_node(node));
    return {};
  }

  Status start_node(NodeId node) override {
    RETURN_IF_ERROR(check_local_node(node));
    spawner_.reap_exited_children();
    return spawn_node(node);
  }

  Status signal_node(NodeId node, int signal_number) override {
    const auto process = open_process(node);
    RETURN_IF_ERROR(process);
    return process->send_signal(signal_number);
  }

  Status kill_node(NodeId node) override { return end_nodes({node}, SIGKILL); }
  Status stop_node(NodeId node) override { return end_nodes({node}, SIGTERM); }
  Status stop() override {
    auto nodes = list_configured_nodes(config_, /*include_removed=*/true);
    std::erase_if(nodes, [this](NodeId node) { return !has_local_address(node); });
    return end_nodes(nodes, SIGTERM);
  }

  Result<std::vector<NodeId>> add_servers(std::vector<NodeConfig> servers) override {
    const auto lock = lock_and_reload_config();
    RETURN_IF_ERROR(lock);
    const auto status = admin_->get_cluster_status(AdminClient::kCallTimeout);
    RETURN_IF_ERROR(status);
    Config extended_config = config_;
    std::vector<NodeId> nodes;
    for (NodeConfig& server : servers) {
      if (const std::optional<NodeId> node = find_unregistered_server(server, *status)) {
        nodes.push_back(*node);
        continue;
      }
      nodes.push_back({Role::kServer, static_cast<uint32_t>(extended_config.servers.size())});
      RETURN_IF_ERROR(fill_server_defaults(nodes.back(), server));
      extended_config.servers.push_back(server);
    }
    RETURN_IF_ERROR(validate_topology(extended_config));
    RETURN_IF_ERROR(check_host_addresses(extended_config.servers));
    RETURN_IF_ERROR(check_server_ids(extended_config, *status));
    // A server id cannot be taken back, so the local steps that can fail come first.
    RETURN_IF_ERROR(check_config_is_writable());
    look_up_hosts(extended_config);
    for (const NodeId node : nodes) {
      if (node.index < config_.servers.size() ||
          !is_local_address(get_node_config(extended_config, node).address)) {
        continue;
      }
      RETURN_IF_ERROR(check_data_directory_identity(extended_config, node));
      RETURN_IF_ERROR(format_data_directory(extended_config, node));
    }
    // A restored log can lack the config's last servers.
    for (uint32_t id = std::min<uint32_t>(status->servers_size(), config_.servers.size());
         id < extended_config.servers.size(); ++id) {
      RETURN_IF_ERROR(register_server({Role::kServer, id}, extended_config.servers[id]));
    }
    RETURN_IF_ERROR(save_config(extended_config));
    config_ = std::move(extended_config);
    return nodes;
  }

  Status check_config_is_writable() const override {
    Config trial_config = config_;
    trial_config.path = resolve_symbolic_links(config_.path).native() + ".new";
    RETURN_IF_ERROR(save_config(trial_config));
    ::unlink(trial_config.path.c_str());
    return {};
  }

  Status retire_servers(const std::vector<uint32_t>& indexes) override {
    const auto lock = lock_and_reload_config();
    RETURN_IF_ERROR(lock);
    std::vector<NodeId> local_nodes;
    for (const uint32_t index : indexes) {
      if (has_local_address({Role::kServer, index})) local_nodes.push_back({Role::kServer, index});
    }
    RETURN_IF_ERROR(end_nodes(local_nodes, SIGTERM));
    for (const uint32_t index : indexes) {
      if (index < config_.servers.size()) config_.servers[index].is_removed = true;
    }
    return save_config(config_);
  }

 private:
  fs::path get_log_file(NodeId node) const {
    return directory_ / "logs" / (get_node_name(node) + ".log");
  }

  bool is_local_node(NodeId node) const {
    return has_local_address(node) && !get_node_config(config_, node).is_removed;
  }

  // Looks up all new names at once, since each can take seconds.
  void look_up_hosts(const Config& config) const {
    std::set<std::string> hosts;
    for (const NodeId node : list_configured_nodes(config, /*include_removed=*/true)) {
      std::string host = split_address(get_node_config(config, node).address)->host;
      if (!host_locality_.contains(host)) hosts.insert(std::move(host));
    }
    host_locality_.merge(check_local_hosts(hosts));
  }

  // `address` is in `config_`, or look_up_hosts() has covered it.
  bool is_local_address(const std::string& address) const {
    const std::string host = split_address(address)->host;
    if (!host_locality_.contains(host)) look_up_hosts(config_);
    const Result<bool>& is_local = host_locality_.at(host);
    return is_local.is_ok() && *is_local;
  }

  bool is_externally_started(NodeId node) const {
    return !find_lock_holder({get_lock_file(config_, node)}) &&
           find_lock_holder(get_identity_lock(config_, node));
  }

  Result<ProcessHandle> open_process(NodeId node) const {
    if (!has_local_address(node)) return check_local_node(node);
    auto process = ProcessHandle::open_lock_holder({get_lock_file(config_, node)});
    if (process.status().code() == ErrorCode::kNotFound) {
      process = ProcessHandle::open_lock_holder(get_identity_lock(config_, node));
    }
    RETURN_IF_ERROR(process);
    RETURN_IF_ERROR(check_runs_node(*process, node));
    return process;
  }

  Status check_local_node(NodeId node) const {
    if (is_local_node(node)) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} is not a node of this host in {}",
                      get_node_name(node), config_.path.native());
  }

  Status spawn_node(NodeId node) {
    if (get_pid(node)) return {};
    const SpawnRequest request{
        .arguments = {executable_, std::string(get_role_name(node.role)), "--config", config_.path,
                      "--id", std::to_string(node.index)},
        .lock_file = get_lock_file(config_, node),
        .log_file = get_log_file(node)};
    RETURN_IF_ERROR(ensure_directory(request.lock_file.parent_path()));
    RETURN_IF_ERROR(ensure_directory(request.log_file.parent_path()));
    const Status status = spawner_.spawn_process(request);
    return status.code() == ErrorCode::kAlreadyExists ? Status() : status;
  }

  Status describe_exit(NodeId node) const {
    return make_error(ErrorCode::kUnavailable, "{} exited; {} ends with: {}", get_node_name(node),
                      get_log_file(node).native(), read_last_line(get_log_file(node)));
  }

  Status poll_health(Clock::time_point start_time, Duration timeout,
                     const std::function<Result<bool>(const ClusterHealth&)>& is_finished) {
    while (true) {
      const ClusterHealth health = admin_->get_health();
      const Result<bool> outcome = is_finished(health);
      if (!outcome.is_ok() || *outcome) return outcome.status();
      if (Clock::now() >= start_time + timeout) {
        return make_error(
            ErrorCode::kTimeout, "the cluster is not healthy after {} s: {}",
            std::chrono::duration<double>(timeout).count(),
            health.is_healthy() ? "a started server does not answer" : summarize_problems(health));
      }
      // A poll connects to every node, so the interval grows with the cluster.
      std::this_thread::sleep_for(std::chrono::milliseconds(25 + health.nodes.size() / 2));
    }
  }

  Status end_nodes(const std::vector<NodeId>& nodes, int signal_number) {
    std::vector<std::pair<NodeId, ProcessHandle>> processes;
    for (const NodeId node : nodes) {
      auto process = open_process(node);
      if (process.status().code() == ErrorCode::kNotFound) continue;
      RETURN_IF_ERROR(process);
      RETURN_IF_ERROR(process->send_signal(signal_number));
      RETURN_IF_ERROR(process->send_signal(SIGCONT));
      processes.emplace_back(node, *std::move(process));
    }
    const auto deadline = Clock::now() + kStopTimeout;
    for (const auto& [node, process] : processes) {
      if (process.wait_for_exit(deadline) || is_externally_started(node)) continue;
      RETURN_IF_ERROR(process.send_signal(SIGKILL));
    }
    for (const auto& [node, process] : processes) {
      if (process.wait_for_exit(Clock::now() + kStopTimeout)) continue;
      return make_error(
          ErrorCode::kTimeout, "{} has not exited after {}", get_node_name(node),
          is_externally_started(node) ? "SIGTERM: stop it through its service manager" : "SIGKILL");
    }
    spawner_.reap_exited_children();
    return {};
  }

  Result<ScopedDescriptor> lock_and_reload_config() {
    auto lock = lock_directory(directory_);
    RETURN_IF_ERROR(lock);
    auto config = load_config(config_.path);
    RETURN_IF_ERROR(config);
    config_ = *std::move(config);
    return lock;
  }

  Status fill_server_defaults(NodeId node, NodeConfig& server) {
    if (server.data_directory.empty()) {
      server.data_directory = get_default_data_directory(config_, node);
    }
    if (!server.listen_address.empty()) RETURN_IF_ERROR(split_address(server.listen_address));
    if (!server.address.empty()) {
      const auto address = split_address(server.address);
      RETURN_IF_ERROR(address);
      if (server.listen_address.empty()) {
        server.listen_address = inherit_wildcard_address(config_.servers.back(), address->port);
      }
      if (!server.failure_domain.empty()) return {};
      server.failure_domain = choose_failure_domain(config_.servers, address->host);
      return check_default_failure_domain(config_.servers, server.failure_domain);
    }
    std::set<uint16_t> used_ports;
    for (const NodeId other_node : list_configured_nodes(config_)) {
      const auto address = split_address(get_node_config(config_, other_node).address);
      if (!address->host.starts_with("127.")) {
        return {ErrorCode::kInvalidArgument, "a server of a multi-host cluster needs an address"};
      }
      used_ports.insert(address->port);
    }
    const auto ports = ports_.allocate_ports(1, used_ports);
    RETURN_IF_ERROR(ports);
    server.address = format_loopback_address(ports->front());
    if (server.failure_domain.empty()) server.failure_domain = get_node_name(node);
    return {};
  }

  // Returns the config's entry for `server`, if the cluster map lacks it.
  std::optional<NodeId> find_unregistered_server(const NodeConfig& server,
                                                 const wire::ClusterStatus& status) const {
    for (uint32_t id = status.servers_size(); id < config_.servers.size(); ++id) {
      const NodeConfig& entry = config_.servers[id];
      if (entry.address == server.address &&
          (server.failure_domain.empty() || server.failure_domain == entry.failure_domain)) {
        return NodeId{Role::kServer, id};
      }
    }
    return std::nullopt;
  }

  // Fails if the config lacks servers of the cluster map, except for a retry whose first attempt
  // reached the map but not the file.
  Status check_server_ids(const Config& extended_config, const wire::ClusterStatus& status) const {
    for (size_t id = config_.servers.size(); std::cmp_less(id, status.servers_size()); ++id) {
      const std::string& address = status.servers(static_cast<int>(id)).entry().address();
      if (id >= extended_config.servers.size()) break;
      if (address == extended_config.servers[id].address) continue;
      return make_error(ErrorCode::kConflict,
                        "{} lacks server {} of the cluster map: use the newest config, or add its "
                        "address {} again",
                        config_.path.native(), id, address);
    }
    return {};
  }

  Status register_server(NodeId node, const NodeConfig& server) {
    wire::Message request;
    request.mutable_add_server()->set_address(server.address);
    request.mutable_add_server()->set_failure_domain(server.failure_domain);
    const auto response = admin_->call_leader(std::move(request));
    RETURN_IF_ERROR(response);
    const uint32_t assigned_id = response->add_server_response().server();
    if (assigned_id == node.index) return {};
    return make_error(ErrorCode::kConflict, "{} got server id {}, but the next id in {} is {}",
                      server.address, assigned_id, config_.path.native(), node.index);
  }

  const fs::path executable_;
  Config config_;
  const fs::path directory_;
  PortAllocator ports_;
  std::unique_ptr<AdminClient> admin_;
  mutable std::map<std::string, Result<bool>> host_locality_;
  ProcessSpawner spawner_;
};

Result<std::unique_ptr<LocalCluster>> open_cluster(LocalClusterOptions options, Config config,
                                                   PortAllocator ports) {
  if (options.executable.empty()) {
    std::error_code error;
    options.executable = fs::read_symlink("/proc/self/exe", error).parent_path() / "epochstore";
  }
  options.executable = get_absolute_path(options.executable);
  auto admin = AdminClient::create(config);
  RETURN_IF_ERROR(admin);
  return {std::make_unique<ProcessCluster>(std::move(options), std::move(config), std::move(ports),
                                           *std::move(admin))};
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::create(LocalClusterOptions options,
                                                           const ClusterShape& shape) {
  if (shape.server_count > kMaxServerCount) {
    return make_error(ErrorCode::kLimitExceeded, "server count is {}: the limit is {}",
                      shape.server_count, kMaxServerCount);
  }
  Config config = generate_config(options.directory);
  PortAllocator allocator(config.path);
  const auto ports = allocator.allocate_ports(size_t{shape.server_count} + shape.coordinator_count);
  RETURN_IF_ERROR(ports);
  config.settings = shape.settings;
  config.group_count =
      shape.group_count != 0 ? shape.group_count : get_default_group_count(shape.server_count);
  auto port = ports->begin();
  for (uint32_t index = 0; index < shape.coordinator_count; ++index) {
    config.coordinators.push_back(
        {format_loopback_address(*port++),
         get_default_data_directory(config, {Role::kCoordinator, index})});
  }
  for (uint32_t index = 0; index < shape.server_count; ++index) {
    const NodeId node{Role::kServer, index};
    config.servers.push_back({format_loopback_address(*port++),
                              get_default_data_directory(config, node), get_node_name(node)});
  }
  RETURN_IF_ERROR(save_new_config(config));
  return open_cluster(std::move(options), std::move(config), std::move(allocator));
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::open(LocalClusterOptions options) {
  auto config = load_config(options.directory / options.config_file_name);
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(validate_topology(*config));
  PortAllocator allocator(config->path);
  return open_cluster(std::move(options), *std::move(config), std::move(allocator));
}

}  // namespace epochstore::cluster
