#include "simulator/roster_phase.h"

#include <set>

#include "protocol/timeouts.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using NodeList = SimulatedCluster::NodeList;

class RosterPhase {
 public:
  explicit RosterPhase(TestEnvironment& environment)
      : environment_(environment), cluster_(environment.cluster), random_(environment.random) {}

  Task<Status> run() {
    wire::Message request;
    request.mutable_create_container()->set_name("pins");
    const Response response = co_await environment_.administrator.call_leader(std::move(request));
    CO_RETURN_IF_ERROR(response);
    container_ = response->message.container_info().id();

    // An earlier phase may have removed coordinators, whose ids the simulator cannot add again.
    const auto count = static_cast<uint32_t>(cluster_.list_coordinators().size());
    if (cluster_.get_resize_count() == 0 && (count < 5 || random_.generate_bool())) {
      co_await partition_coordinators();
      for (ClusterNode* node : cluster_.resize_coordinators(count + 2)) node->start();
      CO_RETURN_IF_ERROR(co_await check_leaders_until_recovery(count + 2));
    }
    const NodeList nodes = cluster_.list_coordinators();
    if (random_.generate_bool(0.3)) {
      co_await partition_coordinators();
      random_.pick_element(nodes)->replace_coordinator();
      CO_RETURN_IF_ERROR(co_await check_leaders_until_recovery(nodes.size()));
    }
    if (nodes.size() < 5) co_return Status();
    co_await partition_coordinators();
    const auto new_count = static_cast<uint32_t>(nodes.size() - 2);
    cluster_.resize_coordinators(new_count);
    wire::Message removal;
    removal.mutable_replace_coordinators()->set_coordinator_count(new_count);
    removal.mutable_replace_coordinators()->set_resize_count(cluster_.get_resize_count());
    CO_RETURN_IF_ERROR(co_await environment_.administrator.call_node(*nodes[0], removal));
    co_return co_await check_leaders_until_recovery(new_count);
  }

 private:
  // The coordinators from a random index on reach only each other and the client. They keep the
  // servers for a while, so that their leader serves.
  Task<> partition_coordinators() {
    const NodeList nodes = cluster_.list_coordinators();
    const auto middle = nodes.begin() + static_cast<ptrdiff_t>(random_.generate_between(
                                            nodes.size() / 2, nodes.size() / 2 + 2));
    const NodeList isolated_nodes(middle, nodes.end());
    block_links(isolated_nodes, {nodes.begin(), middle});
    co_await environment_.controller.sleep_for(random_.generate_duration({}, 5s));
    if (random_.generate_bool(0.7)) block_links(isolated_nodes, cluster_.list_servers());
  }

  void block_links(const NodeList& nodes, const NodeList& other_nodes) {
    SimulatedNetwork& network = environment_.simulation.get_network();
    for (const ClusterNode* node : nodes) {
      for (const ClusterNode* other : other_nodes) {
        network.block_link(node->get_node().get_host(), other->get_node().get_host());
        network.block_link(other->get_node().get_host(), node->get_node().get_host());
      }
    }
  }

  // The faults last long enough for a majority restart.
  Task<Status> check_leaders_until_recovery(size_t coordinator_count) {
    Runtime& controller = environment_.controller;
    const Duration interval = Timeouts(environment_.scenario.cluster.settings).majority_restart / 4;
    for (int round = 0; round < 7; ++round) {
      if (round < 2 && random_.generate_bool(0.3)) {
        ClusterNode& node =
            *cluster_.list_coordinators()[random_.generate_below(coordinator_count)];
        node.crash(CrashKind::kPowerLoss);
        node.start();
      }
      co_await controller.sleep_for(interval);
      CO_RETURN_IF_ERROR(co_await check_leaders());
    }
    environment_.simulation.get_network().unblock_all_links();
    while (cluster_.list_coordinators().size() != coordinator_count) {
      co_await controller.sleep_for(Administrator::kPollInterval);
    }
    co_await environment_.administrator.wait_until_healthy();
    co_return check_pins(co_await environment_.administrator.call_leader(make_listing()));
  }

  Task<Status> check_leaders() {
    for (const ClusterNode* node : cluster_.list_coordinators()) {
      wire::Message request;
      request.set_requires_leader(true);
      const uint64_t pin = random_.generate() | 1;
      request.mutable_acquire_pin()->set_container(container_);
      request.mutable_acquire_pin()->set_pin(pin);
      request.mutable_acquire_pin()->mutable_holder()->set_client_id(1);
      if (!(co_await call_node(*node, std::move(request))).is_ok()) continue;
      confirmed_pins_.insert(pin);
      environment_.count_event("pins_during_roster_changes");
      request = make_listing();
      request.set_requires_leader(true);
      const Response response = co_await call_node(*node, std::move(request));
      if (response.is_ok()) CO_RETURN_IF_ERROR(check_pins(response));
    }
    co_return Status();
  }

  Task<Response> call_node(const ClusterNode& node, wire::Message request) {
    return environment_.administrator.call_node(node, std::move(request), {}, /*timeout=*/1s);
  }

  wire::Message make_listing() const {
    wire::Message request;
    request.mutable_list_pins()->set_container(container_);
    return request;
  }

  Status check_pins(const Response& listing) const {
    RETURN_IF_ERROR(listing);
    std::set<uint64_t> missing_pins = confirmed_pins_;
    for (const wire::PinInfo& info : listing->message.pin_list().pins()) {
      missing_pins.erase(info.pin());
    }
    if (missing_pins.empty()) return {};
    return make_error(ErrorCode::kNotFound, "a leader lacks the confirmed pin {:016x}",
                      *missing_pins.begin());
  }

  TestEnvironment& environment_;
  SimulatedCluster& cluster_;
  Random& random_;
  uint64_t container_ = 0;
  std::set<uint64_t> confirmed_pins_;
};

}  // namespace

Task<Status> change_roster_with_faults(TestEnvironment& environment) {
  RosterPhase phase(environment);
  co_return co_await phase.run();
}

}  // namespace epochstore::simulation
