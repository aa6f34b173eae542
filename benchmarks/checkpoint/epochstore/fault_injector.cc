#include "benchmarks/checkpoint/epochstore/fault_injector.h"

#include <csignal>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/epochstore/usage_monitor.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

constexpr double kPollSeconds = 0.001;
// Peak load is reached once this share of the ranks has finished, or of the expected time passed.
constexpr double kPeakLoadFraction = 1.0 / 3;

}  // namespace

Status remove_server(cluster::LocalCluster& cluster, cluster::NodeId server) {
  cluster::AdminClient& admin = cluster.get_admin_client();
  wire::Message request;
  request.mutable_set_server_state()->add_servers(server.index);
  request.mutable_set_server_state()->set_state(wire::ServerEntry::REMOVED);
  RETURN_IF_ERROR(admin.call_leader(std::move(request)));
  return cluster.retire_servers({server.index});
}

Status wait_for_rebuild(cluster::LocalCluster& cluster, double timeout_seconds) {
  const double deadline = get_time() + timeout_seconds;
  while (true) {
    const auto status =
        cluster.get_admin_client().get_cluster_status(convert_to_duration(timeout_seconds));
    RETURN_IF_ERROR(status);
    if (status->degraded_group_count() + status->moving_group_count() == 0) return {};
    if (get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "{} groups are degraded and {} moving after {} s",
                        status->degraded_group_count(), status->moving_group_count(),
                        timeout_seconds);
    }
    sleep_seconds(20 * kPollSeconds);
  }
}

Result<std::unique_ptr<FaultInjector>> FaultInjector::start(const CheckpointOptions& options,
                                                            cluster::LocalCluster& cluster,
                                                            const Target& target) {
  cluster::NodeId target_node = kTargetServer;
  if (options.fault == Fault::kKillLeader) {
    const auto leader =
        cluster.get_admin_client().get_health(cluster::AdminClient::kCallTimeout).find_leader();
    if (!leader) return Status(ErrorCode::kUnavailable, "there is no leader to kill");
    target_node = *leader;
  }
  std::unique_ptr<FaultInjector> injector(new FaultInjector(options, cluster, target, target_node));
  injector->status_ = std::async(std::launch::async, &FaultInjector::inject_fault, injector.get());
  return injector;
}

Status FaultInjector::inject_fault() {
  if (options_.fault == Fault::kLoseServer) return lose_server();
  if (options_.fault == Fault::kSlowServer) return throttle_server();
  if (options_.fault == Fault::kKillServerInAggregation) {
    const auto is_aggregating = wait_for_aggregation();
    if (!is_aggregating.is_ok() || !*is_aggregating) return is_aggregating.status();
    injection_time_ = get_time();
    RETURN_IF_ERROR(cluster_.kill_node(target_node_));
    RETURN_IF_ERROR(cluster_.start_node(target_node_));
    RETURN_IF_ERROR(cluster_.wait_until_healthy(convert_to_duration(options_.timeout_seconds)));
    end_time_ = get_time();
    return {};
  }
  RETURN_IF_ERROR(wait_for_epoch_progress());
  injection_time_ = get_time();
  if (options_.fault == Fault::kPauseServer) return cluster_.signal_node(target_node_, SIGSTOP);
  return cluster_.kill_node(target_node_);
}

Status FaultInjector::wait_for_epoch_progress() {
  const bool is_at_commit = options_.fault == Fault::kKillServerAtCommit;
  const double peak_time = get_time() + kPeakLoadFraction * target_.expected_seconds;
  const double required_rank_count =
      options_.workload.writer_count * (is_at_commit ? 1 : kPeakLoadFraction);
  wire::Message request;
  request.mutable_get_epoch()->set_container(target_.container_id);
  request.mutable_get_epoch()->set_epoch(target_.epoch);
  for (; !is_finishing_; sleep_seconds(kPollSeconds)) {
    const auto response = cluster_.get_admin_client().call_leader(
        request, convert_to_duration(options_.timeout_seconds));
    RETURN_IF_ERROR(response);
    const wire::EpochInfo& epoch = response->epoch_info();
    if (epoch.state() == wire::EpochInfo::UNKNOWN) continue;
    if (epoch.state() != wire::EpochInfo::OPEN || epoch.finished_count() >= required_rank_count ||
        (!is_at_commit && get_time() >= peak_time)) {
      details_["epoch_state"] = wire::EpochInfo::State_Name(epoch.state());
      details_["finished_rank_count"] = epoch.finished_count();
      return {};
    }
  }
  return {ErrorCode::kInterrupted, "the run ended before the fault"};
}

Result<bool> FaultInjector::wait_for_aggregation() {
  const std::string address = get_node_config(cluster_.get_config(), target_node_).address;
  wire::Message request;
  request.mutable_get_node_status();
  for (; !is_finishing_; sleep_seconds(kPollSeconds)) {
    const auto response = cluster_.get_admin_client().call_node(address, request);
    RETURN_IF_ERROR(response);
    if (parse_node_usage(response->node_status()).pending_aggregation_count != 0) return true;
  }
  return false;
}

Status FaultInjector::lose_server() {
  const double start_time = get_time();
  injection_time_ = start_time;
  RETURN_IF_ERROR(cluster_.kill_node(target_node_));
  RETURN_IF_ERROR(remove_server(cluster_, target_node_));
  RETURN_IF_ERROR(wait_for_rebuild(cluster_, options_.timeout_seconds));
  end_time_ = get_time();
  details_["rebuild_seconds"] = end_time_ - start_time;
  return {};
}

Status FaultInjector::throttle_server() {
  injection_time_ = get_time();
  while (!is_finishing_) {
    RETURN_IF_ERROR(cluster_.signal_node(target_node_, SIGSTOP));
    sleep_seconds(options_.slow_stop_ms / 1000.0);
    RETURN_IF_ERROR(cluster_.signal_node(target_node_, SIGCONT));
    sleep_seconds(options_.slow_run_ms / 1000.0);
  }
  end_time_ = get_time();
  return {};
}

Status FaultInjector::end_fault() {
  // These continue beside the following epochs.
  if (options_.fault == Fault::kLoseServer || options_.fault == Fault::kKillServerInAggregation ||
      options_.fault == Fault::kSlowServer) {
    return {};
  }
  RETURN_IF_ERROR(status_.get());
  end_time_ = get_time();
  if (options_.fault == Fault::kPauseServer) return cluster_.signal_node(target_node_, SIGCONT);
  return cluster_.start_node(target_node_);
}

Status FaultInjector::finish(Json& report, double start_time) {
  is_finishing_ = true;
  if (status_.valid()) RETURN_IF_ERROR(status_.get());
  if (!injection_time_) {
    return make_error(ErrorCode::kNotFound, "{} was never seen aggregating: raise --epochs",
                      get_node_name(target_node_));
  }
  details_["node"] = get_node_name(target_node_);
  details_["time"] = *injection_time_ - start_time;
  details_["end_time"] = end_time_ - start_time;
  report["fault"] = details_;
  return cluster_.wait_until_healthy(convert_to_duration(options_.timeout_seconds));
}

}  // namespace epochstore::bench
