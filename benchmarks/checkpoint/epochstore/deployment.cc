#include "benchmarks/checkpoint/epochstore/deployment.h"

#include <thread>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/epochstore/fault_injector.h"
#include "benchmarks/checkpoint/epochstore/replication_monitor.h"
#include "benchmarks/checkpoint/epochstore/session.h"
#include "benchmarks/checkpoint/epochstore/usage_monitor.h"
#include "client/session/container_settings.h"
#include "cluster/local_cluster.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

using cluster::AdminClient;
using cluster::LocalCluster;

class StoreDeployment final : public Deployment {
 public:
  explicit StoreDeployment(const CheckpointOptions& options)
      : options_(options), timeout_(convert_to_duration(options.timeout_seconds)) {}

  Status start(const std::filesystem::path& directory, const std::filesystem::path& config_path) {
    if (options_.config_path.empty()) RETURN_IF_ERROR(start_local_cluster(directory));
    const auto config = load_config(config_path);
    RETURN_IF_ERROR(config);
    auto admin = AdminClient::create(*config);
    RETURN_IF_ERROR(admin);
    admin_ = *std::move(admin);
    RETURN_IF_ERROR(admin_->get_cluster_status(timeout_));
    if (options_.replication == "deferred") {
      auto replication_admin = AdminClient::create(*config);
      RETURN_IF_ERROR(replication_admin);
      replication_admin_ = *std::move(replication_admin);
    }
    auto monitor_admin = AdminClient::create(*config);
    RETURN_IF_ERROR(monitor_admin);
    monitor_ =
        std::make_unique<UsageMonitor>(*std::move(monitor_admin), admin_->get_health().nodes);
    return {};
  }

  Status create_container(const std::string& name) override {
    const auto encoded = client::encode_creation(name, {.code = options_.code});
    RETURN_IF_ERROR(encoded);
    wire::Message request;
    auto& creation = *request.mutable_create_container() = *encoded;
    creation.mutable_settings()->set_retain_count(kRetainCount);
    creation.mutable_settings()->set_writer_timeout_ms(options_.writer_timeout_ms);
    creation.mutable_settings()->set_is_replication_deferred(replication_admin_ != nullptr);
    const auto response = admin_->call_leader(std::move(request), timeout_);
    RETURN_IF_ERROR(response);
    container_id_ = response->container_info().id();
    if (replication_admin_) replication_.emplace(*replication_admin_, container_id_);
    return {};
  }

  Status delete_container() override {
    if (cluster_ || options_.should_keep_data) return {};
    wire::Message request;
    request.mutable_delete_container()->set_container(container_id_);
    request.mutable_delete_container()->set_force(true);
    return admin_->call_leader(std::move(request), timeout_).status();
  }

  Usage sample_usage(double timeout_seconds) override {
    return monitor_->sample_usage(timeout_seconds);
  }

  Result<Commit> complete_epoch(EpochNumber epoch) override {
    if (replication_) replication_->add_commit(epoch);
    Commit commit;
    commit.set_epoch(epoch);
    return commit;
  }

  Status begin_fault(EpochNumber epoch, double expected_seconds) override {
    if (!options_.has_node_fault()) return {};
    auto injector =
        FaultInjector::start(options_, *cluster_, {container_id_, epoch, expected_seconds});
    RETURN_IF_ERROR(injector);
    injector_ = *std::move(injector);
    if (options_.fault == Fault::kLoseServer) monitor_->remove_node(FaultInjector::kTargetServer);
    return {};
  }

  Status end_fault() override { return injector_ ? injector_->end_fault() : Status(); }

  Status finish_checkpoints(Json& report, double start_time) override {
    if (injector_) RETURN_IF_ERROR(injector_->finish(report, start_time));
    if (replication_) replication_->finish(report, options_.timeout_seconds);
    return add_compression_ratio(report);
  }

  // Killing every server empties its caches, and shows that the data is in its files.
  Status prepare_restart(Json& report) override {
    if (!cluster_) return {};
    for (const cluster::NodeId node : cluster_->list_nodes()) {
      if (node.role == cluster::Role::kServer) RETURN_IF_ERROR(cluster_->kill_node(node));
    }
    const double start_time = get_time();
    RETURN_IF_ERROR(cluster_->start(timeout_));
    report["server_restart_seconds"] = get_time() - start_time;
    return cluster_->kill_node(kRestartTarget);
  }

  Status measure_rebuild(Json& report) override {
    const double initial_bytes = sample_usage(options_.timeout_seconds).servers.written_bytes;
    const double start_time = get_time();
    RETURN_IF_ERROR(remove_server(*cluster_, kRestartTarget));
    RETURN_IF_ERROR(wait_for_rebuild(*cluster_, options_.timeout_seconds));
    const double seconds = get_time() - start_time;
    const double written_bytes =
        sample_usage(options_.timeout_seconds).servers.written_bytes - initial_bytes;
    report["rebuild"] = {{"seconds", seconds},
                         {"written_bytes", written_bytes},
                         {"bytes_per_second", written_bytes / seconds}};
    return {};
  }

 private:
  static constexpr cluster::NodeId kRestartTarget{cluster::Role::kServer, 0};

  // Servers report an epoch's bytes shortly after its commit.
  Status add_compression_ratio(Json& report) {
    wire::Message request;
    request.mutable_get_container()->set_container(container_id_);
    request.mutable_get_container()->set_include_usage(true);
    for (const double deadline = get_time() + options_.timeout_seconds; get_time() < deadline;) {
      const auto response = admin_->call_leader(request, timeout_);
      RETURN_IF_ERROR(response);
      if (const wire::ContainerInfo& info = response->container_info(); info.stored_bytes() != 0) {
        report["compression_ratio"] =
            static_cast<double>(info.logical_bytes()) / static_cast<double>(info.stored_bytes());
        return {};
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return {ErrorCode::kTimeout, "no server reported the container's stored_bytes"};
  }

  Status start_local_cluster(const std::filesystem::path& directory) {
    auto cluster = LocalCluster::create({.directory = directory, .stop_with_parent = true},
                                        {.server_count = options_.server_count,
                                         .coordinator_count = options_.coordinator_count,
                                         .group_count = options_.group_count});
    RETURN_IF_ERROR(cluster);
    cluster_ = *std::move(cluster);
    return cluster_->start(timeout_);
  }

  const CheckpointOptions& options_;
  const std::chrono::milliseconds timeout_;
  std::unique_ptr<LocalCluster> cluster_;  // Null with --config.
  std::unique_ptr<AdminClient> admin_;
  std::unique_ptr<UsageMonitor> monitor_;
  std::unique_ptr<FaultInjector> injector_;
  std::unique_ptr<AdminClient> replication_admin_;  // Null unless replication is deferred.
  std::optional<ReplicationMonitor> replication_;
  uint64_t container_id_ = 0;
};

}  // namespace

Backend make_epochstore_backend(const CheckpointOptions& options,
                                const std::filesystem::path& directory) {
  const std::filesystem::path config_path =
      options.config_path.empty() ? directory / kConfigFileName : options.config_path;
  return {.name = "epochstore",
          .deploy = [&options, directory, config_path]() -> Result<std::unique_ptr<Deployment>> {
            auto deployment = std::make_unique<StoreDeployment>(options);
            RETURN_IF_ERROR(deployment->start(directory, config_path));
            return {std::move(deployment)};
          },
          .connect =
              [&options, config_path](const std::string& container_name) {
                return connect_session(options, config_path, container_name);
              }};
}

}  // namespace epochstore::bench
