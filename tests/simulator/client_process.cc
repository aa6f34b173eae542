#include "simulator/client_process.h"

namespace epochstore::simulation {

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
  options.process.set_host(node_.get_name());
  options.process.set_pid(++pid_);
  if (host_ != nullptr) options.agent_connector = host_->make_connector(node_);
  options.is_proven_dead = [this](const wire::ProcessIdentity& holder) {
    return holder.host() == node_.get_name() && holder.pid() < pid_;
  };
  state_ = std::make_unique<State>(node_, scenario_.cluster, std::move(options));
}

}  // namespace epochstore::simulation
