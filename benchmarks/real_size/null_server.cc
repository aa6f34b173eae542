#include "benchmarks/real_size/null_server.h"

#include "benchmarks/server/null_disk.h"
#include "cluster/node.h"
#include "runtime/process_limits.h"
#include "runtime/run_task.h"
#include "server/server.h"

namespace epochstore::rank_benchmark {

Status run_null_server(const std::filesystem::path& config_path, uint32_t index) {
  const Result<Config> config = load_config(config_path);
  RETURN_IF_ERROR(config);
  const NodeConfig& node = config->servers.at(index);
  const std::string name = get_node_name(cluster::NodeId{cluster::Role::kServer, index});
  retain_freed_memory(config->settings.server_memory_bytes / 4);
  const auto runtime = SystemRuntime::create({config->credentials, name});
  RETURN_IF_ERROR(runtime);
  const auto disk = (*runtime)->open_disk(node.data_directory, name);
  RETURN_IF_ERROR(disk);
  server_benchmark::NullDisk null_disk(**runtime, **disk);
  const auto server =
      run_task(**runtime, server::Server::start(**runtime, null_disk,
                                                {.cluster = config->get_cluster_definition(),
                                                 .id = ServerId(index),
                                                 .listen_address = node.address}));
  RETURN_IF_ERROR(server);
  return (*runtime)->run();
}

}  // namespace epochstore::rank_benchmark
