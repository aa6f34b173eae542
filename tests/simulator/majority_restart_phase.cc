#include "simulator/majority_restart_phase.h"

#include <set>

#include "protocol/timeouts.h"
#include "simulator/log_restore_phase.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using NodeList = SimulatedCluster::NodeList;

class MajorityRestartPhase {
 public:
  explicit MajorityRestartPhase(TestEnvironment& environment)
      : environment_(environment), random_(environment.random) {
    NodeList nodes = environment.cluster.list_coordinators();
    std::ranges::rotate(nodes, nodes.begin() + random_.generate_between(0, nodes.size() - 1));
    const auto middle = nodes.begin() + std::ssize(nodes) / 2;
    lagging_nodes_.assign(nodes.begin(), middle);
    restored_node_ = *middle;
    absent_nodes_.assign(middle + 1, nodes.end());
  }

  Task<Status> run() {
    Administrator& administrator = environment_.administrator;
    const Response container = co_await administrator.call_leader(make_creation("epochs"));
    CO_RETURN_IF_ERROR(container);
    container_ = container->message.container_info().id();
    co_await decide_epoch(/*should_commit=*/true);
    co_await make_changes();
    restart_majority();
    co_await environment_.controller.sleep_for(
        Timeouts(environment_.scenario.cluster.settings).majority_restart + 5s);
    wire::Message request;
    request.mutable_list_containers();
    const bool is_serving = (co_await call_leader_once(environment_, request)).is_ok();
    environment_.count_event(is_serving ? "serving_majorities" : "waiting_majorities");
    if (is_serving) {
      // Only a pin or a hold keeps an earlier epoch now.
      for (int count = 0; count < 3; ++count) co_await decide_epoch(/*should_commit=*/true);
      CO_RETURN_IF_ERROR(co_await check_state());
    }

    set_partitioned(false);
    for (ClusterNode* node : environment_.cluster.list_nodes()) {
      node->get_node().resume();
      node->start();
    }
    CO_RETURN_IF_ERROR(co_await check_state());
    // The state of each coordinator must be right, whichever leads.
    for (const ClusterNode* node : environment_.cluster.list_coordinators()) {
      co_await administrator.wait_until_ready(*node);
    }
    co_await environment_.controller.sleep_for(3s);
    for (ClusterNode* node : lagging_nodes_) node->crash(CrashKind::kProcess);
    co_return co_await check_state();
  }

 private:
  wire::Message make_creation(const std::string& name) {
    wire::Message request;
    request.mutable_create_container()->set_name(name);
    return request;
  }

  Task<> capture_domain_images() {
    wire::Message request;
    request.mutable_get_cluster_map();
    const Response response = co_await environment_.administrator.call_leader(std::move(request));
    const auto get_domain = [&](const ClusterNode* server) {
      return response->message.cluster_map()
          .servers(static_cast<int>(server->get_index()))
          .failure_domain();
    };
    const NodeList servers = environment_.cluster.list_servers();
    const std::string domain = get_domain(random_.pick_element(servers));
    for (ClusterNode* server : servers) {
      if (get_domain(server) != domain) continue;
      server_images_.emplace_back(server, server->get_node().get_disk().capture_image());
    }
  }

  Task<> make_changes() {
    co_await capture_domain_images();
    log_image_ = restored_node_->get_node().get_disk().capture_image();
    if (random_.generate_bool(0.3)) {
      ClusterNode& node = *random_.pick_element(lagging_nodes_);
      node.replace_coordinator();
      co_await environment_.administrator.wait_until_ready(node);
    }
    const uint64_t round_count = random_.generate_between(1, 3);
    const uint64_t lag_round = random_.generate_below(round_count);
    for (uint64_t round = 0; round < round_count; ++round) {
      if (round == lag_round) {
        for (ClusterNode* node : lagging_nodes_) node->crash(CrashKind::kPowerLoss);
      }
      if (random_.generate_bool(0.7)) {
        log_image_ = restored_node_->get_node().get_disk().capture_image();
      }
      if (random_.generate_bool(0.7)) co_await change_servers(environment_, /*may_drain=*/true);
      if (random_.generate_bool(0.3)) co_await force_election();
      co_await environment_.controller.sleep_for(random_.generate_duration({}, 2s));
      co_await send_random_request(round);
    }
    if (random_.generate_bool(0.3)) co_await make_unconfirmed_change(round_count);
  }

  // Only one server learns of it, and that one misses the restart.
  Task<> make_unconfirmed_change(uint64_t round) {
    const NodeList servers = environment_.cluster.list_servers();
    paused_server_ = random_.pick_element(servers);
    log_image_ = restored_node_->get_node().get_disk().capture_image();
    for (ClusterNode* server : servers) {
      if (server != paused_server_) server->crash(CrashKind::kPowerLoss);
    }
    co_await send_random_request(round);
    paused_server_->get_node().pause();
  }

  Task<> force_election() {
    ClusterNode* leader = co_await environment_.administrator.find_leader();
    if (!leader) co_return;
    leader->get_node().pause();
    co_await environment_.controller.sleep_for(3s);
    leader->get_node().resume();
  }

  Task<> send_random_request(uint64_t round) {
    const uint64_t choice = random_.generate_below(4);
    if (choice < 2) co_return co_await decide_epoch(/*should_commit=*/choice == 0);
    if (choice == 2) {
      const std::string name = fmt::format("round-{}", round);
      if ((co_await call_leader_once(environment_, make_creation(name))).is_ok()) {
        confirmed_names_.insert(name);
      }
      co_return;
    }
    wire::Message request;
    request.mutable_acquire_pin()->set_container(container_);
    request.mutable_acquire_pin()->set_pin(random_.generate() | 1);
    request.mutable_acquire_pin()->mutable_holder()->set_client_id(1);
    const Response response = co_await call_leader_once(environment_, std::move(request));
    if (response.is_ok() && response->message.pin_info().epoch() != 0) {
      pinned_epochs_.insert(response->message.pin_info().epoch());
    }
  }

  // An epoch without data. Its outcome stays unknown if the leader does not answer.
  Task<> decide_epoch(bool should_commit) {
    const EpochNumber epoch = ++last_epoch_;
    wire::Message join;
    join.mutable_join_epoch()->set_container(container_);
    join.mutable_join_epoch()->set_epoch(epoch);
    join.mutable_join_epoch()->set_run_id("run");
    join.mutable_join_epoch()->set_writer_count(1);
    join.mutable_join_epoch()->mutable_process()->set_client_id(1);
    join.mutable_join_epoch()->add_ranks()->set_session(1);
    if (!(co_await call_leader_once(environment_, std::move(join))).is_ok()) co_return;
    wire::Message end;
    if (should_commit) {
      end.mutable_finish_epoch()->set_container(container_);
      end.mutable_finish_epoch()->set_epoch(epoch);
      end.mutable_finish_epoch()->add_ranks()->set_session(1);
    } else {
      end.mutable_abort_epoch()->set_container(container_);
      end.mutable_abort_epoch()->set_epoch(epoch);
    }
    std::ignore = co_await call_leader_once(environment_, std::move(end));
    const Response response = co_await call_leader_once(environment_, make_epoch_query(epoch));
    if (!response.is_ok()) co_return;
    outcomes_[epoch] = response->message.epoch_info().state() == wire::EpochInfo::COMMITTED;
  }

  wire::Message make_epoch_query(EpochNumber epoch) const {
    wire::Message request;
    request.mutable_get_epoch()->set_container(container_);
    request.mutable_get_epoch()->set_epoch(epoch);
    request.mutable_get_epoch()->set_wait_for_decision(true);
    return request;
  }

  void set_partitioned(bool is_partitioned) {
    SimulatedNetwork& network = environment_.simulation.get_network();
    const auto set_link =
        is_partitioned ? &SimulatedNetwork::block_link : &SimulatedNetwork::unblock_link;
    NodeList majority = lagging_nodes_;
    majority.push_back(restored_node_);
    for (const ClusterNode* absent : absent_nodes_) {
      for (const ClusterNode* node : majority) {
        (network.*set_link)(absent->get_node().get_host(), node->get_node().get_host());
        (network.*set_link)(node->get_node().get_host(), absent->get_node().get_host());
      }
    }
  }

  void restart_majority() {
    set_partitioned(true);
    for (ClusterNode* node : absent_nodes_) {
      const uint64_t choice = random_.generate_below(3);
      if (choice == 0) node->crash(CrashKind::kPowerLoss);
      if (choice == 1) node->get_node().pause();
    }
    restored_node_->crash(CrashKind::kPowerLoss);
    const bool has_old_log = random_.generate_bool(0.8);
    if (has_old_log) restored_node_->get_node().get_disk().restore_image(log_image_);
    // The servers that were down are the likeliest to accept an old log.
    const double crash_probability = random_.pick_value({0.0, 0.0, 0.3, 1.0});
    for (ClusterNode* server : environment_.cluster.list_servers()) {
      if (has_old_log) server->expect_lost_revision();
      if (server == paused_server_) continue;
      if (server->get_node().is_alive() && random_.generate_bool(crash_probability)) {
        server->crash(CrashKind::kPowerLoss);
      } else {
        server->start();
      }
    }
    if (random_.generate_bool()) {
      for (const auto& [server, image] : server_images_) {
        server->crash(CrashKind::kPowerLoss);
        server->get_node().get_disk().restore_image(image);
        server->start();
      }
    }
    restored_node_->start();
    for (ClusterNode* node : lagging_nodes_) node->start();
  }

  Task<Status> check_state() {
    wire::Message request;
    request.mutable_list_containers();
    Response response = co_await call_leader_once(environment_, request);
    // A server with a lost revision makes the log stale until the restart is confirmed.
    while (!response.is_ok()) {
      co_await environment_.controller.sleep_for(1s);
      response = co_await call_leader_once(environment_, request);
    }
    std::set<std::string> missing_names = confirmed_names_;
    std::set<EpochNumber> released_epochs = pinned_epochs_;
    for (const wire::ContainerInfo& info : response->message.container_list().containers()) {
      missing_names.erase(info.name());
      if (info.id() != container_) continue;
      for (const EpochNumber epoch : info.retained_epochs()) released_epochs.erase(epoch);
    }
    if (!missing_names.empty()) {
      co_return make_error(ErrorCode::kNotFound, "container {} is lost", *missing_names.begin());
    }
    if (!released_epochs.empty()) {
      co_return make_error(ErrorCode::kNotFound, "the pinned epoch {} is released",
                           *released_epochs.begin());
    }
    for (const auto& [epoch, is_committed] : outcomes_) {
      response = co_await call_leader_once(environment_, make_epoch_query(epoch));
      if (!response.is_ok()) continue;
      const wire::EpochInfo& info = response->message.epoch_info();
      if ((info.state() == wire::EpochInfo::COMMITTED) == is_committed) continue;
      co_return make_error(ErrorCode::kConflict, "the outcome of epoch {} has changed to {}", epoch,
                           wire::EpochInfo::State_Name(info.state()));
    }
    co_return Status();
  }

  TestEnvironment& environment_;
  Random& random_;
  NodeList lagging_nodes_;  // With `restored_node_`, they are the bare majority.
  ClusterNode* restored_node_ = nullptr;
  NodeList absent_nodes_;
  ClusterNode* paused_server_ = nullptr;
  DiskImage log_image_;
  std::vector<std::pair<ClusterNode*, DiskImage>> server_images_;  // Of one failure domain.

  uint64_t container_ = 0;
  EpochNumber last_epoch_ = 0;
  std::set<std::string> confirmed_names_;
  std::set<EpochNumber> pinned_epochs_;
  std::map<EpochNumber, bool> outcomes_;  // True for a commit.
};

}  // namespace

Task<Status> restart_bare_majority(TestEnvironment& environment) {
  MajorityRestartPhase phase(environment);
  co_return co_await phase.run();
}

}  // namespace epochstore::simulation
