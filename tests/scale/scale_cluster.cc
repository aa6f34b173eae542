#include "scale/scale_cluster.h"

#include "client/client_core.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr double kBytesPerMegabit = 125'000;

}  // namespace

ScaleCluster::ScaleCluster(const ScaleOptions& options)
    : options_(options), simulation_(options.seed) {
  if (options.log_level) simulation_.enable_logging(*options.log_level);
}

ScaleCluster::Nodes ScaleCluster::add_nodes(std::string_view role, uint32_t count,
                                            uint32_t count_per_host, double host_mbit) {
  const LinkOptions link_options{static_cast<uint64_t>(host_mbit * kBytesPerMegabit),
                                 options_.queue_bytes};
  Nodes nodes;
  std::shared_ptr<SimulatedLink> link;
  for (uint32_t index = 0; index < count; ++index) {
    if (index % count_per_host == 0) link = std::make_shared<SimulatedLink>(link_options);
    nodes.push_back(&simulation_.add_node(
        fmt::format("{}-{}:{}", role, index / count_per_host, 7400 + index % count_per_host)));
    nodes.back()->attach_link(link);
  }
  return nodes;
}

std::string ScaleCluster::get_host_name(const SimulatedNode& node) {
  return node.get_name().substr(0, node.get_name().find(':'));
}

Status ScaleCluster::start_cluster() {
  coordinator_nodes_ =
      add_nodes("coordinator", options_.coordinator_count, 1, options_.coordinator_mbit);
  server_nodes_ = add_nodes("server", options_.server_count, options_.servers_per_host,
                            options_.servers_per_host * options_.server_mbit);
  cluster_.group_count =
      options_.group_count != 0 ? options_.group_count : 10 * options_.server_count;
  ProcessorCosts costs;
  for (Duration* cost : {&costs.per_handshake, &costs.per_system_call, &costs.per_frame,
                         &costs.per_copied_byte, &costs.per_parsed_byte}) {
    *cost *= options_.cost_factor;
  }
  for (SimulatedNode* node : coordinator_nodes_) {
    node->limit_processor(costs);
    cluster_.coordinator_addresses.push_back(node->get_name());
  }
  for (SimulatedNode* node : server_nodes_) {
    node->limit_processor({});
    cluster_.initial_servers.push_back({node->get_name(), get_host_name(*node)});
  }
  for (uint32_t index = 0; SimulatedNode* const node : coordinator_nodes_) {
    auto coordinator = simulation_.run_task(coordinator::Coordinator::start(
        *node, node->get_disk(), {cluster_, index++, node->get_name()}));
    RETURN_IF_ERROR(coordinator);
    coordinators_.push_back(*std::move(coordinator));
  }
  for (uint32_t index = 0; SimulatedNode* const node : server_nodes_) {
    auto server = simulation_.run_task(server::Server::start(
        *node, node->get_disk(), {cluster_, ServerId(index++), node->get_name()}));
    RETURN_IF_ERROR(server);
    servers_.push_back(*std::move(server));
  }
  client::ClientCore administrator(simulation_.add_node("administrator"), cluster_, {});
  RETURN_IF_ERROR(simulation_.run_task(administrator.create_container(kContainerName)));
  simulation_.run_for(5s);
  leader_node_ = *std::ranges::max_element(coordinator_nodes_, {}, [](SimulatedNode* node) {
    return node->get_metrics().get_series("log_entries_total");
  });
  return {};
}

}  // namespace epochstore::simulation
