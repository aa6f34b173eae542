#include "simulated_runtime/simulated_node.h"

#include <array>
#include <cstdio>

#include "common/error.h"

namespace epochstore::simulation {
namespace {

class SimulatedTimer final : public Timer {
 public:
  explicit SimulatedTimer(std::shared_ptr<Callback<>> callback) : callback_(std::move(callback)) {}

 private:
  std::shared_ptr<Callback<>> callback_;  // The scheduled event holds a weak reference.
};

}  // namespace

SimulatedNode::SimulatedNode(EventQueue& queue, SimulatedNetwork& network,
                             const std::optional<LogLevel>& log_level, std::string name, Host host)
    : queue_(queue),
      network_(network),
      log_level_(log_level),
      name_(std::move(name)),
      host_(std::move(host)),
      disk_(queue, host_.process),
      // Monotonic clocks of different machines are unrelated.
      monotonic_clock_offset_(
          queue.get_random().generate_duration(std::chrono::hours(1), std::chrono::hours(1000))) {}

SimulatedNode::~SimulatedNode() { host_.process->deferred_callbacks.clear(); }

Time SimulatedNode::get_time() const {
  return Time(queue_.get_elapsed() + monotonic_clock_offset_);
}

uint64_t SimulatedNode::get_unix_milliseconds() const {
  return (queue_.get_elapsed() + wall_clock_offset_) / std::chrono::milliseconds(1);
}

std::unique_ptr<Timer> SimulatedNode::start_timer(Duration delay, Callback<> callback) {
  auto shared_callback = std::make_shared<Callback<>>(std::move(callback));
  auto run_callback = [reference = std::weak_ptr(shared_callback)] {
    if (const auto pending = reference.lock()) std::exchange(*pending, nullptr)();
  };
  if (host_.processor) {
    queue_.schedule(host_.process, delay, [this, run_callback] {
      host_.processor->enqueue_event(SimulatedProcessor::kTimer, run_callback);
    });
  } else {
    queue_.schedule(host_.process, delay, std::move(run_callback));
  }
  return std::make_unique<SimulatedTimer>(std::move(shared_callback));
}

void SimulatedNode::write_log(LogLevel level, std::string_view message) {
  if (!is_logging(level)) return;
  constexpr std::array kLevelLetters = {'D', 'I', 'W', 'E'};
  fmt::print(stderr, "{:11.6f} {} {:<14} {}\n",
             std::chrono::duration<double>(queue_.get_elapsed()).count(),
             kLevelLetters.at(static_cast<size_t>(level)), name_, message);
}

void SimulatedNode::stop_with_error(const Status& error) {
  if (!is_alive()) return;
  log(LogLevel::kError, "stopping: {}", error.to_string());
  stop_error_ = error;
  crash(CrashKind::kProcess);
}

void SimulatedNode::crash(CrashKind kind) {
  if (kind == CrashKind::kPowerLoss) host_.has_power = false;
  host_.process->is_alive = false;
  host_.process->is_paused = false;
  host_.process->deferred_callbacks.clear();
  network_.close_endpoints(host_);
  disk_.interrupt_operations();
  if (kind == CrashKind::kPowerLoss) disk_.lose_power();
}

void SimulatedNode::restart() {
  EPOCHSTORE_CHECK(!is_alive());
  host_.process = std::make_shared<Process>();
  host_.has_power = true;
  if (host_.processor) limit_processor(host_.processor->get_costs());
  network_.resume_deliveries();
  stop_error_ = {};
}

void SimulatedNode::pause() { host_.process->is_paused = is_alive(); }

void SimulatedNode::resume() {
  host_.process->is_paused = false;
  for (Callback<>& callback : std::exchange(host_.process->deferred_callbacks, {})) {
    queue_.schedule(host_.process, {}, std::move(callback));
  }
}

void SimulatedNode::advance_monotonic_clock(Duration amount) {
  EPOCHSTORE_CHECK(amount >= Duration::zero());
  monotonic_clock_offset_ += amount;
}

std::unique_ptr<Connection> SimulatedNode::connect(const std::string& address) {
  return network_.connect(host_, address);
}

Result<std::unique_ptr<Listener>> SimulatedNode::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return network_.listen(host_, address, std::move(on_accept));
}

}  // namespace epochstore::simulation
