#include "cli/metric_help.h"

#include <algorithm>
#include <utility>

namespace epochstore::cli {
namespace {

// The families on which dashboards and alerts may rely.
constexpr std::pair<std::string_view, std::string_view> kHelpTexts[] = {
    {"certification_seconds", "Time from the start of an epoch's certification to its commit."},
    {"cluster_degraded_groups",
     "Groups with fewer than three complete replicas up, unless they are replicating."},
    {"cluster_groups", "Groups in the cluster map."},
    {"cluster_has_leader", "1 if a coordinator leader answers."},
    {"cluster_healthy", "1 if `cluster status` reports a healthy cluster."},
    {"cluster_moving_groups", "Groups that have a learner, or wait for one."},
    {"cluster_problem_info", "The cause and remedy of the first problem of each kind."},
    {"cluster_problems", "Problems in `cluster status`, by kind."},
    {"cluster_rebuild_bytes_per_second", "Rate of rebuild and catch-up transfers."},
    {"cluster_rebuild_remaining_bytes", "Bytes that rebuild and catch-up have yet to transfer."},
    {"cluster_replicating_groups",
     "Groups whose deferred or skipped copy is outstanding, but on time."},
    {"cluster_unavailable_groups", "Groups with no complete replica up."},
    {"container_aborted_epochs_total", "Aborted epochs."},
    {"container_committed_epoch", "The highest committed epoch."},
    {"container_committed_epoch_age_seconds", "Time since the last commit."},
    {"container_committed_epochs_total", "Committed epochs."},
    {"container_committed_logical_bytes_total", "Elements, keys and values of committed epochs."},
    {"container_committed_stored_bytes_total", "One copy of committed epochs, after compression."},
    {"container_held_bytes", "Bytes that pins and named snapshots hold, over all replicas."},
    {"container_last_abort_age_seconds", "Time since the last abort; infinite if there was none."},
    {"container_last_commit_logical_bytes", "Elements, keys and values of the last commit."},
    {"container_last_commit_phase_seconds", "Duration of each phase of the last committed epoch."},
    {"container_last_commit_stored_bytes", "One copy of the last commit, after compression."},
    {"container_missing_ranks", "Unfinished ranks of undecided epochs."},
    {"container_oldest_open_epoch_age_seconds", "Age of the oldest undecided epoch, or 0."},
    {"container_oldest_pin_age_seconds", "Age of the oldest pin, or 0."},
    {"container_open_epochs", "Undecided epochs."},
    {"container_pins", "Pins of readers."},
    {"container_quota_bytes", "The container's quota; infinite if it has none."},
    {"container_used_bytes", "One compressed copy of the retained epochs, as the quota counts it."},
    {"disk_written_bytes_total", "Bytes that the node has written to its disk."},
    {"is_overloaded", "1 while so many servers report late that the leader waits longer for all."},
    {"longest_step_cpu_seconds", "CPU time of the costliest event loop step in 1 to 2 minutes."},
    {"longest_step_seconds", "Duration of the longest event loop step in 1 to 2 minutes."},
    {"network_keys", "Cluster keys that the node accepts: 2 during a rotation, otherwise 1."},
    {"network_received_bytes_total", "Bytes that the node has received."},
    {"network_sent_bytes_total", "Bytes that the node has sent."},
    {"node_available_bytes", "Space that the server can still use."},
    {"node_disk_failed", "1 if the server answers, but reports a failed drive."},
    {"node_groups", "Groups of which the server is a member."},
    {"node_in_maintenance", "1 while an operator has allowed the node to stop."},
    {"node_ready", "1 once a server has synchronized, or a coordinator has recovered."},
    {"node_slow", "1 while writers skip the server because of its low write rate."},
    {"node_up", "1 if the node answers the exporter."},
    {"node_used_bytes", "Space that the server uses."},
    {"process_cpu_seconds_total", "CPU time of the node's process."},
    {"process_resident_bytes", "Resident memory of the node's process."},
    {"waiting_seals", "Finished epochs that wait for their turn to be certified."},
    {"seal_flush_seconds", "Duration of a server's flush of a sealed epoch."},
};

}  // namespace

std::string_view get_metric_help(std::string_view name) {
  const auto* const entry =
      std::ranges::find(kHelpTexts, name, [](const auto& candidate) { return candidate.first; });
  if (entry != std::end(kHelpTexts)) return entry->second;
  return "Internal metric of a node; it may change between releases.";
}

}  // namespace epochstore::cli
