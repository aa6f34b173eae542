#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/simulated_disk.h"
#include "simulated_runtime/simulated_network.h"

namespace epochstore::simulation {

enum class CrashKind : uint8_t {
  kProcess,    // Peers see their connections close; unsynced writes stay unsynced.
  kPowerLoss,  // Peers see silence; unsynced writes are dropped or torn.
};

// One machine with one process and one disk. To restart it: crash(), destroy the objects that use
// the node, restart(), and create them again. Metrics accumulate across restarts.
class SimulatedNode final : public Runtime, private Network {
 public:
  // Nothing is logged while `log_level` is empty.
  SimulatedNode(EventQueue& queue, SimulatedNetwork& network,
                const std::optional<LogLevel>& log_level, std::string name, Host host);
  ~SimulatedNode() override;

  Time get_time() const override;
  uint64_t get_unix_milliseconds() const override;
  uint64_t generate_random() override { return queue_.get_random().generate(); }
  std::unique_ptr<Timer> start_timer(Duration delay, Callback<> callback) override;
  Network& get_network() override { return *this; }
  Metrics& get_metrics() override { return metrics_; }
  BufferPool& get_buffer_pool() override { return buffer_pool_; }
  bool is_logging(LogLevel level) const override { return log_level_ && level >= *log_level_; }
  void write_log(LogLevel level, std::string_view message) override;
  // Records `error` and crashes the process.
  void stop_with_error(const Status& error) override;

  const std::string& get_name() const { return name_; }
  const Host& get_host() const { return host_; }
  SimulatedDisk& get_disk() { return disk_; }
  bool is_alive() const { return host_.process->is_alive; }
  bool is_paused() const { return host_.process->is_paused; }
  // The first argument of stop_with_error() since the last restart, or success.
  const Status& get_stop_error() const { return stop_error_; }

  // Both precede the node's first connection. Several nodes may share a link.
  void attach_link(std::shared_ptr<SimulatedLink> link) { host_.link = std::move(link); }
  void limit_processor(const ProcessorCosts& costs) {
    host_.processor = std::make_shared<SimulatedProcessor>(queue_, host_.process, costs);
  }

  // No callback of this process runs afterwards, and its calls have no effect.
  void crash(CrashKind kind);
  void restart();
  void pause();
  void resume();
  // New connections between this node and one with the right key are refused.
  void set_wrong_key(bool has_wrong_key) { host_.has_wrong_key = has_wrong_key; }
  // `amount` is not negative: the clock is monotonic.
  void advance_monotonic_clock(Duration amount);
  void shift_wall_clock(Duration amount) { wall_clock_offset_ += amount; }

 private:
  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;
  bool has_egress_backlog() override {
    return host_.link && host_.link->outbound.has_backlog(queue_.get_elapsed());
  }

  EventQueue& queue_;
  SimulatedNetwork& network_;
  const std::optional<LogLevel>& log_level_;
  std::string name_;
  Host host_;
  SimulatedDisk disk_;
  Metrics metrics_;
  BufferPool buffer_pool_{0};  // A simulation is too short to reuse huge pages.
  Status stop_error_;
  Duration monotonic_clock_offset_;
  Duration wall_clock_offset_ = std::chrono::seconds(1'800'000'000);
};

}  // namespace epochstore::simulation
