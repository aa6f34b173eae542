#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "common/error.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/simulated_network.h"
#include "simulated_runtime/simulated_node.h"

namespace epochstore::simulation {

// Nodes, a network and a clock on one thread, determined by `seed`. It must outlive every object
// that uses one of its nodes.
//
//   Simulation simulation(seed);
//   SimulatedNode& node = simulation.add_node("server-0");
//   auto server = simulation.run_task(Server::start(node, node.get_disk(), options));
class Simulation : public EventQueue {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::minutes(30);

  explicit Simulation(uint64_t seed) : EventQueue(seed), network_(*this) {}
  ~Simulation() { drop_events(); }
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;

  // Peers see `principal` on the connections that the node opens.
  SimulatedNode& add_node(std::string name, Principal principal = {});
  const std::vector<std::unique_ptr<SimulatedNode>>& get_nodes() const { return nodes_; }
  SimulatedNetwork& get_network() { return network_; }
  // Prints the nodes' log lines at `level` and above to standard error.
  void enable_logging(LogLevel level) { log_level_ = level; }

  void isolate_node(const SimulatedNode& node) { network_.isolate_host(node.get_host()); }
  void reconnect_node(const SimulatedNode& node) { network_.reconnect_host(node.get_host()); }
  // The sum of each series over all nodes.
  Metrics::Values sum_metrics() const;

  void run_for(Duration duration);
  // Evaluates `condition` after each event. Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition,
                               Duration timeout = kDefaultTimeout);

  // Runs until a Task or Completion finishes and returns its result. Aborts after `timeout`.
  template <typename Awaitable>
  auto run_task(Awaitable awaitable, Duration timeout = kDefaultTimeout) {
    using Value = decltype(awaitable.await_resume());
    std::optional<std::conditional_t<std::is_void_v<Value>, bool, Value>> result;
    TaskScope scope;
    scope.spawn(store_result(std::move(awaitable), result));
    const bool has_finished_before_timeout = run_until([&] { return result.has_value(); }, timeout);
    EPOCHSTORE_CHECK(has_finished_before_timeout);
    if constexpr (!std::is_void_v<Value>) return std::move(*result);
  }

 private:
  template <typename Awaitable, typename Value>
  static Task<> store_result(Awaitable awaitable, std::optional<Value>& result) {
    if constexpr (std::is_void_v<decltype(awaitable.await_resume())>) {
      co_await awaitable;
      result.emplace();
    } else {
      result.emplace(co_await awaitable);
    }
  }

  std::optional<LogLevel> log_level_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace epochstore::simulation
