// The operator's requests among the faults.
#include "simulator/fault_injector.h"

namespace epochstore::simulation {
namespace {

constexpr uint32_t kMaxServerCount = 10;  // With three copies.

}  // namespace

Task<> FaultInjector::add_server() {
  const uint32_t index = cluster_.get_next_server_index();
  if (index >= kMaxServerCount + environment_.scenario.layout.data_count - 1 ||
      std::exchange(is_changing_membership_, true))
    co_return;
  ClusterNode& server = cluster_.add_server();
  wire::Message request;
  request.mutable_add_server()->set_address(server.get_address());
  request.mutable_add_server()->set_failure_domain(
      fmt::format("domain-{}", random_.generate_below(index + 1)));
  const Response response = co_await administrator_.call_leader(std::move(request));
  if (!response.is_ok() || response->message.add_server_response().server() != index) {
    environment_.history.report_violation("add_server did not return id {}: {}", index,
                                          response.status().to_string());
  }
  server.start();
  is_changing_membership_ = false;
}

Task<> FaultInjector::drain_server(ClusterNode& server) {
  if (std::exchange(is_changing_membership_, true)) co_return;
  const Status status =
      co_await administrator_.set_server_state(server.get_index(), wire::ServerEntry::DRAINING);
  log_fault("drains: " + status.to_string(), server.get_node());
  co_await wait_for_fault_duration();
  if (status.is_ok() && random_.generate_bool()) {
    const Status reactivation =
        co_await administrator_.set_server_state(server.get_index(), wire::ServerEntry::ACTIVE);
    log_fault("is active again: " + reactivation.to_string(), server.get_node());
  }
  is_changing_membership_ = false;
}

Task<> FaultInjector::remove_server(ClusterNode& server) {
  if (std::exchange(is_changing_membership_, true)) co_return;
  environment_.history.begin_server_removal();
  const Status status =
      co_await administrator_.set_server_state(server.get_index(), wire::ServerEntry::REMOVED);
  log_fault("is removed: " + status.to_string(), server.get_node());
  if (status.is_ok()) {
    co_await wait_for_fault_duration();
    server.retire();
    if (corrupted_server_ == &server) corrupted_server_ = nullptr;
  }
  environment_.history.end_server_removal();
  is_changing_membership_ = false;
}

// The operator's abort races with the commit, and both must report the same outcome.
Task<> FaultInjector::abort_epoch() {
  History& history = environment_.history;
  const ContainerId container = random_.pick_element(environment_.containers).id;
  const EpochId id{container, history.get_highest_joined_epoch(container)};
  if (id.epoch == 0) co_return;
  const AbortingFault fault(history);
  wire::Message request;
  request.mutable_abort_epoch()->set_container(container.value);
  request.mutable_abort_epoch()->set_epoch(id.epoch);
  const Response response = co_await administrator_.call_leader(std::move(request));
  if (!response.is_ok()) {
    history.report_violation("the operator's abort of {}: {}", id, response.status().to_string());
  } else if (const auto& info = response->message.epoch_info();
             info.state() == wire::EpochInfo::COMMITTED) {
    history.record_commit(id, info.min_copy_count());
  } else {
    history.record_abort(id, info.detail());
  }
}

// An epoch that has left the retained set must not return when retain_count grows.
Task<> FaultInjector::change_retention() {
  wire::Message request;
  wire::UpdateContainerRequest& update = *request.mutable_update_container();
  update.set_container(random_.pick_element(environment_.containers).id.value);
  const uint32_t retain_count = environment_.scenario.workload.container.retain_count.value();
  for (const uint32_t count : {retain_count + 4, retain_count}) {
    update.mutable_settings()->set_retain_count(count);
    // Epochs of both modes then overlap.
    if (environment_.scenario.workload.container.replication) {
      update.mutable_settings()->set_is_replication_deferred(count == retain_count);
    }
    const Response response = co_await administrator_.call_leader(request);
    const bool is_refused_increase = count > retain_count && environment_.has_filled_disks &&
                                     response.status().code() == ErrorCode::kNoSpace;
    if (!response.is_ok() && !is_refused_increase) {
      environment_.history.report_violation("update_container: {}", response.status().to_string());
    }
    co_await wait_for_fault_duration();
  }
}

}  // namespace epochstore::simulation
