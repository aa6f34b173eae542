#include "simulator/disk_failure_phases.h"

#include <set>

#include "common/coding.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaxAwaitedRebuildDelay = 10s;
constexpr size_t kValueBytes = 64;  // Too large to be stored in the index.
constexpr size_t kCodedValueBytes = 2048;

Task<> write_undisturbed_epochs(const TestEnvironment& environment, WriterWorkload& job) {
  WorkloadOptions options = environment.scenario.workload;
  options.rank_failure_probability = options.pipeline_probability = 0;
  co_await job.write_epochs(2, options);
}

bool can_replace_server(const wire::ClusterStatus& status, const GroupLayout& layout, int server) {
  std::set<std::string> domains;
  for (int index = 0; index < status.servers_size(); ++index) {
    const wire::ServerEntry& entry = status.servers(index).entry();
    if (index != server && entry.state() == wire::ServerEntry::ACTIVE)
      domains.insert(entry.failure_domain());
  }
  return std::cmp_greater_equal(domains.size(), layout.get_member_count());
}

void flip_bit_in_copies(SimulatedDisk& disk, const DiskImage& image, const std::string& value) {
  for (const auto& [name, contents] : image) {
    for (size_t offset = contents.find(value); offset != std::string::npos;
         offset = contents.find(value, offset + 1)) {
      disk.flip_bit(name, offset);
    }
  }
}

}  // namespace

Task<Status> write_with_failed_disk(TestEnvironment& environment, ClusterNode& server,
                                    WriterWorkload& job) {
  DiskOptions& disk = server.get_node().get_disk().get_options();
  disk.failure = environment.random.pick_value(
      {DiskFailure::kReadOnly, DiskFailure::kDead, DiskFailure::kHung});
  server.get_node().log(LogLevel::kInfo, "disk failure {}", static_cast<int>(disk.failure));
  co_await write_undisturbed_epochs(environment, job);
  const auto index = static_cast<int>(server.get_index());
  const bool is_rebuild_due =
      environment.scenario.cluster.settings.rebuild_delay <= kMaxAwaitedRebuildDelay;
  while (true) {
    const auto status = co_await environment.administrator.get_cluster_status();
    CO_RETURN_IF_ERROR(status);
    const bool must_move =
        is_rebuild_due && can_replace_server(*status, environment.scenario.layout, index);
    const bool has_moved =
        status->servers(index).group_count() == 0 && status->degraded_group_count() == 0;
    if (!status->servers(index).is_up() && (has_moved || !must_move)) {
      if (must_move) environment.count_event("replaced_failed_disks");
      break;
    }
    co_await environment.controller.sleep_for(Administrator::kPollInterval);
  }
  co_await write_undisturbed_epochs(environment, job);
  disk.failure = DiskFailure::kNone;
  co_return Status();
}

Task<Status> erase_two_domains(TestEnvironment& environment, const ClusterNode* corrupted_server) {
  const auto status = co_await environment.administrator.get_cluster_status();
  CO_RETURN_IF_ERROR(status);
  const auto get_domain = [&](const ClusterNode* server) {
    return status->servers(static_cast<int>(server->get_index())).entry().failure_domain();
  };
  const SimulatedCluster::NodeList servers = environment.cluster.list_servers();
  std::set<std::string> domains;
  if (corrupted_server != nullptr) domains.insert(get_domain(corrupted_server));
  while (domains.size() < 2) domains.insert(get_domain(environment.random.pick_element(servers)));
  for (ClusterNode* server : servers) server->crash(CrashKind::kPowerLoss);
  for (ClusterNode* server : servers) {
    if (domains.contains(get_domain(server))) {
      server->get_node().log(LogLevel::kInfo, "gets an empty disk");
      server->get_node().get_disk().restore_image({});
    }
    server->start();
  }
  environment.count_event("erasures_of_two_domains");
  co_return Status();
}

Task<Status> write_after_disjoint_corruption(TestEnvironment& environment, WriterWorkload& job) {
  const SimulatedCluster::NodeList servers = environment.cluster.list_servers();
  const GroupLayout& layout = environment.scenario.layout;
  // Coded values lose their first and last fragment, and the others one copy.
  const double coded_probability =
      layout.is_coded() ? environment.random.pick_value({0.5, 1.0}) : 0;
  OperationList operations{{.kind = Operation::Kind::kDeclare, .object = "corrupted"}};
  while (operations.size() <= 3 * servers.size() * layout.group_count) {
    Operation put{.kind = Operation::Kind::kPut,
                  .object = "corrupted",
                  .key = std::to_string(operations.size())};
    const bool is_coded = layout.is_coded() && environment.random.generate_bool(coded_probability);
    const size_t value_bytes = is_coded ? kCodedValueBytes : kValueBytes;
    while (put.data.size() < value_bytes) append_fixed(put.data, environment.random.generate());
    operations.push_back(std::move(put));
  }
  co_await job.write_epoch(operations);
  co_await environment.administrator.wait_until_healthy();

  std::vector<ReplicaProber::Replica> replicas;
  for (size_t server = 0; server < servers.size(); ++server) {
    SimulatedDisk& disk = servers[server]->get_node().get_disk();
    const DiskImage image = disk.capture_image();
    for (size_t index = 1; index < operations.size(); ++index) {
      const std::string& value = operations[index].data;
      if (value.size() == kCodedValueBytes) {
        flip_bit_in_copies(disk, image, value.substr(0, kValueBytes));
        flip_bit_in_copies(disk, image, value.substr(value.size() - kValueBytes));
      } else if ((index - 1) % servers.size() == server) {
        flip_bit_in_copies(disk, image, value);
      }
    }
    for (const GroupId group : layout.get_group_ids()) {
      replicas.push_back({servers[server], group.value});
    }
  }
  // These reads fail, and make each server notice its damage.
  const ContainerId container = environment.containers.front().id;
  std::ignore = co_await environment.prober.probe_replicas(
      {container, environment.history.get_observed_epoch(container)}, std::move(replicas));
  co_await write_undisturbed_epochs(environment, job);
  co_return Status();
}

}  // namespace epochstore::simulation
