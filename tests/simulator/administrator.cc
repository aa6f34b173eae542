#include "simulator/administrator.h"

namespace epochstore::simulation {

Task<Response> Administrator::call_leader(wire::Message request) {
  Completion<Response> completion;
  sequencer_.call(std::move(request), std::nullopt, completion.make_callback());
  co_return co_await completion;
}

Task<Response> Administrator::call_node(const ClusterNode& node, wire::Message request,
                                        BufferList payload, Duration timeout) {
  Channel channel(runtime_, runtime_.get_network().connect(node.get_address()),
                  definition_.settings, {});
  Completion<Response> completion;
  channel.call(std::move(request), std::move(payload), completion.make_callback());
  const auto timer = runtime_.start_timer(timeout, [complete = completion.make_callback()] {
    complete(Status(ErrorCode::kTimeout, "the node did not answer"));
  });
  co_return co_await completion;
}

Task<Result<wire::NodeStatus>> Administrator::get_node_status(const ClusterNode& node) {
  wire::Message request;
  request.mutable_get_node_status();
  const Response response = co_await call_node(node, std::move(request));
  CO_RETURN_IF_ERROR(response);
  co_return response->message.node_status();
}

Task<Result<wire::ClusterStatus>> Administrator::get_cluster_status() {
  wire::Message request;
  request.mutable_get_cluster_status();
  const Response response = co_await call_leader(std::move(request));
  CO_RETURN_IF_ERROR(response);
  co_return response->message.cluster_status();
}

Task<Status> Administrator::set_server_state(uint32_t server, wire::ServerEntry::State state) {
  wire::Message request;
  request.mutable_set_server_state()->add_servers(server);
  request.mutable_set_server_state()->set_state(state);
  co_return (co_await call_leader(std::move(request))).status();
}

Task<ClusterNode*> Administrator::find_leader() {
  for (ClusterNode* coordinator : cluster_.list_coordinators()) {
    if (!coordinator->get_node().is_alive() || coordinator->get_node().is_paused()) continue;
    const auto status = co_await get_node_status(*coordinator);
    if (status.is_ok() && status->is_leader()) co_return coordinator;
  }
  co_return nullptr;
}

Task<> Administrator::wait_until_ready(const ClusterNode& node) {
  while (!node.is_retired()) {
    const auto status = co_await get_node_status(node);
    if (status.is_ok() && status->is_ready()) break;
    co_await runtime_.sleep_for(kPollInterval);
  }
}

Task<> Administrator::wait_until_replicated() {
  while (true) {
    const auto status = co_await get_cluster_status();
    if (status.is_ok() && status->degraded_group_count() + status->replicating_group_count() == 0)
      break;
    co_await runtime_.sleep_for(kPollInterval);
  }
}

Task<> Administrator::wait_until_healthy() {
  while (true) {
    health_problem_ = co_await find_health_problem();
    if (health_problem_.empty()) break;
    co_await runtime_.sleep_for(kPollInterval);
  }
}

Task<std::string> Administrator::find_health_problem() {
  for (const ClusterNode* node : cluster_.list_nodes()) {
    const auto status = co_await get_node_status(*node);
    if (status.is_ok() && status->is_ready()) continue;
    co_return fmt::format("{} is not ready: {}", node->get_node().get_name(),
                          status.is_ok() ? status->detail() : status.status().to_string());
  }
  const auto status = co_await get_cluster_status();
  if (!status.is_ok()) co_return status.status().to_string();
  for (const wire::Problem& problem : status->problems()) {
    if (problem.kind() == "witness_removed") co_return problem.cause();
  }
  if (status->degraded_group_count() + status->replicating_group_count() +
          status->moving_group_count() ==
      0) {
    co_return "";
  }
  co_return fmt::format(
      "degraded_group_count={} replicating_group_count={} unavailable_group_count={} "
      "moving_group_count={}",
      status->degraded_group_count(), status->replicating_group_count(),
      status->unavailable_group_count(), status->moving_group_count());
}

}  // namespace epochstore::simulation
