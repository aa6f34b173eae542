#include "simulator/final_checks.h"

#include <algorithm>
#include <set>

#include "simulator/snapshot_checker.h"
#include "storage/store.h"

namespace epochstore::simulation {
namespace {

// Fails if a replica does not answer, as while it repairs damage that this check has revealed.
Task<Status> compare_replicas(TestEnvironment& environment, EpochId id) {
  wire::Message request;
  request.mutable_get_cluster_map();
  const Response response = co_await environment.administrator.call_leader(std::move(request));
  CO_RETURN_IF_ERROR(response);
  const wire::ClusterMap& map = response->message.cluster_map();
  std::vector<ReplicaProber::Replica> replicas;
  const GroupLayout& layout = environment.scenario.layout;
  for (const GroupId group : layout.get_group_ids()) {
    std::set<std::string> failure_domains;
    for (const wire::Member& member : map.groups(static_cast<int>(group.value)).members()) {
      replicas.push_back({&environment.cluster.get_server(member.server()), group.value});
      failure_domains.insert(map.servers(static_cast<int>(member.server())).failure_domain());
    }
    if (std::cmp_less(failure_domains.size(), layout.get_member_count())) {
      co_return make_error(ErrorCode::kUnavailable, "group {} is in {} failure domains", group,
                           failure_domains.size());
    }
  }
  environment.count_event("replica_comparisons");
  Duration timeout = Administrator::kNodeCallTimeout;
  if (layout.is_coded()) {
    for (const ReplicaProber::Replica& replica : replicas) {
      CO_RETURN_IF_ERROR(co_await environment.prober.probe_replicas(id, {replica}));
      ++environment.final_check_answer_count;
    }
    // Each probe loads all members of its group. Concurrent ones must not wait for each other.
    timeout *= layout.get_member_count();
  }
  co_return co_await environment.prober.probe_replicas(id, std::move(replicas), timeout);
}

}  // namespace

Task<Status> check_retained_epochs(TestEnvironment& environment, const ContainerHandle& container) {
  const auto client = co_await environment.writers.front()->open_container(container);
  CO_RETURN_IF_ERROR(client);
  const auto retained_epochs = co_await client->list_retained_epochs();
  CO_RETURN_IF_ERROR(retained_epochs);
  const ContainerOptions& policy = environment.scenario.workload.container;

  const auto& states = environment.history.get_committed_states(container.id);
  uint32_t newer_count = 0;
  for (auto state = states.rbegin(); state->first != 0; ++state, ++newer_count) {
    const EpochId id{container.id, state->first};
    const bool is_recent = newer_count < policy.retain_count;
    // The longest age rule covers the whole run.
    const bool is_aged = policy.retain_by_age && std::next(state)->first == 0;
    if (is_aged && !is_recent) environment.count_event("epochs_retained_by_age");
    const bool is_required = is_recent || is_aged;
    if (!is_required && std::ranges::count(*retained_epochs, id.epoch, &RetainedEpoch::epoch) == 0)
      continue;
    const auto snapshot = co_await client->acquire_snapshot({.epoch = id.epoch});
    // A reader may have released its pin meanwhile.
    if (!is_required && snapshot.status().code() == ErrorCode::kSnapshotReleased) continue;
    CO_RETURN_IF_ERROR(snapshot);
    SnapshotChecker checker(environment, id.container, **snapshot,
                            environment.final_check_answer_count);
    CO_RETURN_IF_ERROR(co_await checker.read_all_objects());
    while (true) {
      const Status status = co_await compare_replicas(environment, id);
      if (status.is_ok()) break;
      environment.controller.log(LogLevel::kInfo, "comparing {}: {}", id, status.to_string());
      co_await environment.controller.sleep_for(Administrator::kPollInterval);
    }
    CO_RETURN_IF_ERROR(co_await (*snapshot)->release());
  }
  co_return Status();
}

Task<Status> release_leaked_pins(TestEnvironment& environment, const ContainerHandle& container) {
  wire::Message request;
  request.mutable_list_pins()->set_container(container.id.value);
  const Response response = co_await environment.administrator.call_leader(request);
  CO_RETURN_IF_ERROR(response);
  for (const wire::PinInfo& pin : response->message.pin_list().pins()) {
    if (pin.pin() == 0) {
      request.mutable_delete_named_snapshot()->set_container(container.id.value);
      request.mutable_delete_named_snapshot()->set_name(pin.name());
    } else {
      request.mutable_release_pin()->set_container(container.id.value);
      request.mutable_release_pin()->set_pin(pin.pin());
    }
    CO_RETURN_IF_ERROR(co_await environment.administrator.call_leader(request));
    environment.count_event("leaked_pins");
  }
  co_return Status();
}

Task<> wait_for_freed_space(TestEnvironment& environment, uint64_t max_bytes_per_server) {
  for (const ClusterNode* server : environment.cluster.list_servers()) {
    SimulatedNode& node = server->get_node();
    while (node.get_disk().get_used_bytes() > max_bytes_per_server + storage::kReserveFileBytes) {
      environment.controller.log(LogLevel::kDebug, "{} uses {} bytes; expected at most {}",
                                 node.get_name(), node.get_disk().get_used_bytes(),
                                 max_bytes_per_server);
      co_await environment.controller.sleep_for(Administrator::kPollInterval);
    }
  }
}

}  // namespace epochstore::simulation
