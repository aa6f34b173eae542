#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {

SimulatedNode& Simulation::add_node(std::string name, Principal principal) {
  Host host{.index = nodes_.size(), .principal = principal};
  return *nodes_.emplace_back(std::make_unique<SimulatedNode>(*this, network_, log_level_,
                                                              std::move(name), std::move(host)));
}

Metrics::Values Simulation::sum_metrics() const {
  Metrics::Values sums;
  for (const auto& node : nodes_) {
    for (const auto& [name, value] : node->get_metrics().get_values()) sums[name] += value;
  }
  return sums;
}

void Simulation::run_for(Duration duration) {
  const Duration deadline = get_elapsed() + duration;
  while (run_next_event(deadline)) {
  }
}

bool Simulation::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = get_elapsed() + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) return false;
  }
  return true;
}

}  // namespace epochstore::simulation
