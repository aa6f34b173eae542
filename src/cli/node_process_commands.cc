#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <map>

#include "cli/audit_file.h"
#include "cli/command.h"
#include "cluster/data_directories.h"
#include "cluster/host_aliases.h"
#include "cluster/key_watcher.h"
#include "cluster/ports.h"
#include "cluster/process.h"
#include "common/version.h"
#include "coordinator/coordinator.h"
#include "runtime/network/address.h"
#include "runtime/process_limits.h"
#include "runtime/small_block_cache.h"
#include "server/server.h"

namespace epochstore::cli {
namespace {

using cluster::NodeId;
using cluster::Role;

struct NodeOptions {
  NodeId node;
  std::string log_level = "info";
};

const std::map<std::string, LogLevel>& get_log_levels() {
  static const std::map<std::string, LogLevel> levels{{"debug", LogLevel::kDebug},
                                                      {"info", LogLevel::kInfo},
                                                      {"warning", LogLevel::kWarning},
                                                      {"error", LogLevel::kError}};
  return levels;
}

wire::NodeStatus get_identity(const NodeConfig& node) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  wire::NodeStatus identity;
  identity.set_pid(static_cast<uint32_t>(::getpid()));
  identity.set_version(std::string(get_build_version()));
  identity.set_protocol_version(get_formats().protocol_version);
  identity.set_host(host.data());
  identity.set_data_directory(node.data_directory.native());
  identity.set_failure_domain(node.failure_domain);
  return identity;
}

std::vector<uint64_t> list_generations(const Config& config) {
  std::vector<uint64_t> generations;
  generations.reserve(config.coordinators.size());
  for (const NodeConfig& node : config.coordinators) generations.push_back(node.generation);
  return generations;
}

// Runs one node until a termination signal or a fatal error.
class NodeProcess {
 public:
  NodeProcess(SystemRuntime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  Status run_node(const Config& config, NodeId node) {
    runtime_.set_termination_handler([this] { handle_termination(); });
    runtime_.post([&] {
      tasks_.spawn(start_node(config, node), [this](const Status& status) {
        if (!status.is_ok()) stop_loop(status);
      });
    });
    RETURN_IF_ERROR(runtime_.run());
    return exit_status_;
  }

 private:
  Task<Status> start_node(const Config& config, NodeId id) {
    const NodeConfig& node = get_node_config(config, id);
    const std::string& address = node.listen_address.empty() ? node.address : node.listen_address;
    if (id.role == Role::kServer) {
      auto server = co_await server::Server::start(runtime_, disk_,
                                                   {.cluster = config.get_cluster_definition(),
                                                    .id = ServerId(id.index),
                                                    .listen_address = address,
                                                    .identity = get_identity(node)});
      CO_RETURN_IF_ERROR(server);
      server_ = *std::move(server);
    } else {
      CO_RETURN_IF_ERROR(
          audit_file_.emplace(node.data_directory, get_node_name(id)).start_thread());
      auto coordinator = co_await coordinator::Coordinator::start(
          runtime_, disk_,
          {.cluster = config.get_cluster_definition(),
           .index = id.index,
           .listen_address = address,
           .identity = get_identity(node),
           .generations = list_generations(config),
           .resize_count = config.coordinator_resize_count,
           .has_local_address =
               node.generation == 0 || cluster::is_local_host(split_address(node.address)->host),
           .audit_sink = &*audit_file_});
      CO_RETURN_IF_ERROR(coordinator);
      coordinator_ = *std::move(coordinator);
    }
    release_freed_memory();  // Parsing the config of a large cluster takes megabytes.
    runtime_.log(LogLevel::kInfo, "listening on {} with pid {}", address, ::getpid());
    co_return Status();
  }

  // Only a started server has anything to flush. A second signal does not wait for the flush.
  void handle_termination() {
    runtime_.log(LogLevel::kInfo, "shutting down");
    if (!server_ || std::exchange(is_shutting_down_, true)) return stop_loop({});
    tasks_.spawn(server_->shut_down(), [this](const Status& status) { stop_loop(status); });
  }

  void stop_loop(const Status& status) {
    if (exit_status_.is_ok()) exit_status_ = status;
    runtime_.stop();
  }

  SystemRuntime& runtime_;
  Disk& disk_;
  std::optional<AuditFile> audit_file_;
  std::unique_ptr<server::Server> server_;
  std::unique_ptr<coordinator::Coordinator> coordinator_;
  bool is_shutting_down_ = false;
  Status exit_status_;
  TaskScope tasks_;
};

Status check_node_config(const Config& config, NodeId node) {
  RETURN_IF_ERROR(validate_topology(config));
  const auto& nodes = get_node_configs(config, node.role);
  std::string_view problem;
  if (node.index >= nodes.size()) {
    problem = "is not listed";
  } else if (nodes[node.index].is_removed) {
    problem = "is marked as removed";
  } else if (nodes[node.index].data_directory.empty()) {
    problem = "has no data_directory";
  } else {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} {} in {}", get_node_name(node), problem,
                    config.path.native());
}

// The server's registration then changes its domain in the cluster map.
void adopt_machine_domain(Runtime& runtime, NodeId node, Config& config) {
  const NodeConfig& alias = cluster::find_domain_source(config.servers, node.index);
  NodeConfig& server = config.servers[node.index];
  if (alias.failure_domain == server.failure_domain) return;
  runtime.log(LogLevel::kWarning,
              "{} and {} are addresses of this machine: using the failure domain {:?}, not {:?}",
              server.address, alias.address, alias.failure_domain, server.failure_domain);
  server.failure_domain = alias.failure_domain;
}

Status run_node_process(Session& session, const NodeOptions& options) {
  auto config = load_config(session.get_config_path());
  // A missing config or key file gets the exit code after which the systemd units do not restart.
  if (config.status().code() == ErrorCode::kNotFound) {
    return {ErrorCode::kInvalidArgument, config.status().message()};
  }
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(check_node_config(*config, options.node));
  RETURN_IF_ERROR(check_data_directory(*config, options.node));
  if (const uint64_t limit = raise_descriptor_limit(); limit < kMinNodeDescriptorLimit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the hard limit of `ulimit -n` is {}; a node needs at least {}", limit,
                      kMinNodeDescriptorLimit);
  }
  retain_freed_memory(config->settings.server_memory_bytes / 4);
  const SmallBlockCache small_block_cache;
  reserve_descriptor_table();
  std::signal(SIGPIPE, SIG_IGN);
  const std::string name = get_node_name(options.node);
  const auto runtime = SystemRuntime::create({.credentials = config->credentials,
                                              .log_name = name,
                                              .log_level = get_log_levels().at(options.log_level)});
  RETURN_IF_ERROR(runtime);
  const auto disk = (*runtime)->open_disk(get_node_config(*config, options.node).data_directory,
                                          name, /*defers_sync=*/options.node.role == Role::kServer);
  RETURN_IF_ERROR(disk);
  const auto lock = cluster::become_lock_holder(get_identity_lock(*config, options.node));
  RETURN_IF_ERROR(lock);
  record_separate_drive(*config, options.node);
  if (options.node.role == Role::kServer) adopt_machine_domain(**runtime, options.node, *config);
  cluster::KeyWatcher watcher(**runtime, config->credentials, make_credential_loader(*config));
  RETURN_IF_ERROR(watcher.start_thread());
  return NodeProcess(**runtime, **disk).run_node(*config, options.node);
}

}  // namespace

void add_node_process_commands(CommandTable& table) {
  for (const Role role : {Role::kServer, Role::kCoordinator}) {
    const std::string name(get_role_name(role));
    auto [parser, options] =
        table.add_command(table.get_root(), name, fmt::format("Run one {} in the foreground", name),
                          run_node_process);
    options.node.role = role;
    CLI::Option* id_option =
        add_number(parser, "--id", options.node.index, "The node's id in the config", 0, UINT32_MAX)
            ->required();
    if (role == Role::kCoordinator) {
      add_coordinator_commands(table, parser);
      for (CLI::App* command : parser.get_subcommands({})) {
        command->preparse_callback([id_option](size_t) { id_option->required(false); });
      }
    }
    parser.add_option("--log-level", options.log_level)
        ->check(CLI::IsMember(get_log_levels()))
        ->envname("EPOCHSTORE_LOG_LEVEL")
        ->capture_default_str();
  }
}

}  // namespace epochstore::cli
