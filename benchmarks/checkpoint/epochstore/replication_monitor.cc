#include "benchmarks/checkpoint/epochstore/replication_monitor.h"

#include <algorithm>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/report.h"

namespace epochstore::bench {
namespace {

constexpr double kPollSeconds = 0.02;

}  // namespace

ReplicationMonitor::ReplicationMonitor(cluster::AdminClient& admin, uint64_t container_id)
    : admin_(admin),
      container_id_(container_id),
      thread_([this](const std::stop_token& stop) { poll_commits(stop); }) {}

void ReplicationMonitor::add_commit(EpochNumber epoch) {
  const std::lock_guard lock(mutex_);
  commits_.push_back({epoch, get_time()});
}

std::optional<ReplicationMonitor::WatchedCommit> ReplicationMonitor::find_oldest_commit() {
  const std::lock_guard lock(mutex_);
  return commits_.empty() ? std::nullopt : std::optional(commits_.front());
}

// The missing copies then wait for that server's return, or for a rebuild after rebuild_delay.
bool ReplicationMonitor::is_replication_blocked() {
  wire::Message request;
  request.mutable_get_cluster_status();
  const auto response = admin_.call_leader(std::move(request));
  if (!response.is_ok()) return false;
  const wire::ClusterStatus& status = response->cluster_status();
  return status.replicating_group_count() == 0 &&
         std::ranges::any_of(status.servers(), [](const wire::ClusterStatus::Server& server) {
           return !server.is_up() && server.group_count() != 0;
         });
}

void ReplicationMonitor::poll_commits(const std::stop_token& stop) {
  for (; !stop.stop_requested(); sleep_seconds(kPollSeconds)) {
    while (const std::optional<WatchedCommit> commit = find_oldest_commit()) {
      wire::Message request;
      request.mutable_get_epoch()->set_container(container_id_);
      request.mutable_get_epoch()->set_epoch(commit->epoch);
      const auto response = admin_.call_leader(std::move(request));
      if (!response.is_ok()) break;
      if (response->epoch_info().unreplicated_group_count() != 0) {
        if (is_finishing_ && !response->epoch_info().is_replication_under_way() &&
            is_replication_blocked())
          is_blocked_ = true;
        break;
      }
      const std::lock_guard lock(mutex_);
      seconds_.push_back(get_time() - commit->time);
      deferred_count_ += response->epoch_info().is_replication_deferred();
      commits_.pop_front();
    }
  }
}

void ReplicationMonitor::finish(Json& report, double timeout_seconds) {
  const double deadline = get_time() + timeout_seconds;
  is_finishing_ = true;
  while (find_oldest_commit() && !is_blocked_ && get_time() < deadline) sleep_seconds(kPollSeconds);
  thread_.request_stop();
  thread_.join();
  report["replication_seconds"] = summarize_values(seconds_);
  report["deferred_epoch_count"] = deferred_count_;
  report["unreplicated_epoch_count"] = commits_.size();
}

}  // namespace epochstore::bench
