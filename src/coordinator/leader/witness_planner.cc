#include "coordinator/leader/witness_planner.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace epochstore::coordinator {

void WitnessPlanner::handle_tick() {
  if (is_proposing_) return;
  if (!context_.get_membership().get_map().witnesses().next_servers().empty()) {
    finish_change();
  } else if (context_.get_time() >= next_selection_time_) {
    next_selection_time_ = context_.get_time() + context_.timeouts.idle_report_interval;
    start_change();
  }
}

void WitnessPlanner::start_change() {
  const wire::ClusterMap& map = context_.get_membership().get_map();
  const auto is_usable = [&](ServerId server) {
    if (monitor_.get_space().has_full_manifest(server)) return false;
    if (!is_witness(map, server)) {
      return tracker_.can_record(server) &&
             monitor_.get_remaining_maintenance(server) == Duration::zero();
    }
    // A witness keeps its role for as long as a server keeps its replicas.
    return !monitor_.is_lost(server) &&
           tracker_.get_record_delay(server) <= context_.settings.rebuild_delay;
  };
  const std::vector<uint32_t> servers = select_witnesses(map, is_usable);
  if (servers.empty() || std::ranges::equal(servers, map.witnesses().servers())) return;

  // A change cannot be cancelled, and commits depend on both sets until its end.
  wire::ClusterMap joint_map;
  *joint_map.mutable_servers() = map.servers();
  wire::WitnessSet& witnesses = *joint_map.mutable_witnesses() = map.witnesses();
  witnesses.mutable_next_servers()->Add(servers.begin(), servers.end());
  if (has_record_quorum(joint_map,
                        [this](ServerId server) { return tracker_.can_record(server); })) {
    propose_witnesses(witnesses);
  }
}

void WitnessPlanner::finish_change() {
  if (!change_revision_) change_revision_ = context_.state.get_revision().number();
  tracker_.request_record(*change_revision_);
  if (tracker_.get_recorded_revision() < *change_revision_) return;
  wire::WitnessSet witnesses;
  *witnesses.mutable_servers() = context_.get_membership().get_map().witnesses().next_servers();
  context_.runtime.log(LogLevel::kInfo, "the witnesses are now servers {}",
                       fmt::join(witnesses.servers(), ", "));
  context_.increment_metric("witness_changes_total");
  propose_witnesses(std::move(witnesses));
}

void WitnessPlanner::propose_witnesses(wire::WitnessSet witnesses) {
  stored::Command command;
  *command.mutable_change_witnesses() = std::move(witnesses);
  is_proposing_ = true;
  change_revision_.reset();
  context_.proposer.propose_command(std::move(command),
                                    [this](const Reply&) { is_proposing_ = false; });
}

}  // namespace epochstore::coordinator
