#include "simulator/client_process.h"

#include "client/host/backlog_budget.h"

namespace epochstore::simulation {
namespace {

// It allows one mapping, so that writers both use the backlog and wait for it.
class SimulatedBacklogBudget final : public client::BacklogBudget {
 public:
  bool try_reserve(size_t byte_count, size_t /*added_bytes*/) override { return byte_count == 0; }
  Result<Duration> check_pressure(size_t /*byte_count*/) override {
    return Duration(std::chrono::milliseconds(100));
  }
};

}  // namespace

void ClientProcess::restart(CrashKind kind) {
  node_.crash(kind);
  state_.reset();
  node_.restart();
  start();
}

Task<Result<client::ContainerClient>> ClientProcess::open_container(
    const ContainerHandle& container) {
  if (!state_->containers.contains(container.id)) {
    const auto opened = co_await state_->core.open_container(container.name);
    CO_RETURN_IF_ERROR(opened);
    state_->containers.emplace(container.id, *opened);
  }
  co_return state_->containers.at(container.id);
}

void ClientProcess::start() {
  client::CoreOptions options{.write_buffer_bytes = scenario_.workload.write_buffer_bytes,
                              .unreachable_timeout = kUnreachableTimeout};
  options.backlog_budget = std::make_shared<SimulatedBacklogBudget>();
  options.process.set_host(node_.get_name());
  options.process.set_pid(++pid_);
  if (host_ != nullptr) options.agent_connector = host_->make_connector(node_);
  options.is_proven_dead = [this](const wire::ProcessIdentity& holder) {
    return holder.host() == node_.get_name() && holder.pid() < pid_;
  };
  state_ = std::make_unique<State>(node_, scenario_.cluster, std::move(options));
}

}  // namespace epochstore::simulation
