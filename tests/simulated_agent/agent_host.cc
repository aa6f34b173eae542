#include "simulated_agent/agent_host.h"

#include "agent/worker.h"
#include "simulated_agent/memory_channel.h"

namespace epochstore::simulation {

struct AgentHost::Agent {
  Agent(SimulatedNode& node, const agent::WorkerOptions& options, uint32_t worker_count)
      : dispatcher(node), relay(node, options.cluster) {
    const agent::Poster post = [this](Callback<> callback) {
      dispatcher.post(std::move(callback));
    };
    while (workers.size() < worker_count) {
      workers.push_back(std::make_unique<agent::Worker>(
          node, options, std::make_unique<agent::RelayClient>(relay, post, post), group, post,
          [] {}));
      workers.back()->join_group();
    }
  }

  client::DirectDispatcher dispatcher;
  agent::CoordinatorRelay relay;
  agent::WorkerGroup group{/*sender_count=*/1};  // As in a large cluster.
  std::vector<std::unique_ptr<agent::Worker>> workers;
  size_t accepted_count = 0;
};

class AgentHost::Connector final : public client::AgentConnector {
 public:
  Connector(AgentHost& host, const SimulatedNode& process) : host_(host), process_(process) {}

  Result<ChannelPointer> connect(uint32_t generation, size_t /*server_count*/) override {
    return host_.connect_process(process_, generation);
  }
  std::string get_token() const override { return host_.name_; }

 private:
  AgentHost& host_;
  const SimulatedNode& process_;
};

AgentHost::AgentHost(Simulation& simulation, std::string name, const ClusterDefinition& cluster,
                     AgentHostOptions options)
    : simulation_(simulation),
      name_(std::move(name)),
      cluster_(cluster),
      options_(std::move(options)) {}

AgentHost::~AgentHost() = default;

std::shared_ptr<client::AgentConnector> AgentHost::make_connector(const SimulatedNode& process) {
  return std::make_shared<Connector>(*this, process);
}

ChannelPointer AgentHost::connect_process(const SimulatedNode& process, uint32_t generation) {
  auto& [node, agent] = generations_[generation];
  if (node == nullptr) {
    node = &simulation_.add_node(fmt::format("{}-agent-{}", name_, generation));
    node->attach_link(options_.link);
    if (options_.processor) node->limit_processor(*options_.processor);
  }
  if (!agent) {
    if (!node->is_alive()) node->restart();
    node->log(LogLevel::kInfo, "process starts");
    agent = std::make_unique<Agent>(
        *node, agent::WorkerOptions{cluster_, options_.unreachable_timeout, name_, ++last_pid_},
        options_.worker_count);
  }
  auto [process_end, agent_end] = make_memory_channel(simulation_, process, *node);
  agent->workers[agent->accepted_count++ % agent->workers.size()]->add_process(
      std::move(agent_end));
  return std::move(process_end);
}

std::vector<SimulatedNode*> AgentHost::list_agents() const {
  std::vector<SimulatedNode*> nodes;
  for (const auto& [number, generation] : generations_) {
    if (generation.agent) nodes.push_back(generation.node);
  }
  return nodes;
}

void AgentHost::kill_agent(SimulatedNode& node) {
  node.crash(CrashKind::kProcess);
  for (auto& [number, generation] : generations_) {
    if (generation.node == &node) generation.agent.reset();
  }
}

}  // namespace epochstore::simulation
