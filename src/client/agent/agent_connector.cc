#include "client/agent/agent_connector.h"

#include <thread>

#include "client/agent/agent_launcher.h"
#include "client/agent/local_socket.h"
#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// So few clients per host cost the servers little, and are faster without the extra hop.
constexpr uint32_t kMaxDirectClientCount = 4;
constexpr uint32_t kGenerationCount = 8;
constexpr Duration kPollInterval = 1s;
// After this many failures that are less than kFailureInterval apart, the client connects directly
// for kRetryInterval.
constexpr uint32_t kMaxFailureCount = 3;
constexpr Duration kFailureInterval = 15s;
constexpr Duration kRetryInterval = 60s;
constexpr Duration kMaxListenDelay = 512ms;

// A client has up to two connections per server, and leaves half of the limit to the application.
bool exceeds_descriptor_limit(size_t server_count) {
  return 2 * server_count > get_descriptor_limit() / 2;
}

}  // namespace

AgentConnector::AgentConnector(Runtime& runtime, const Config& config, const AgentOptions& options,
                               std::chrono::milliseconds unreachable_timeout)
    : runtime_(runtime),
      config_path_(config.path),
      mode_(options.mode),
      unreachable_timeout_(unreachable_timeout),
      identity_(compute_agent_identity(config, options, unreachable_timeout)) {}

ScopedDescriptor AgentConnector::try_connect(size_t server_count) {
  const Time now = runtime_.get_time();
  const bool has_new_servers = std::exchange(last_server_count_, server_count) < server_count;
  if (now < next_attempt_time_ && (!has_new_servers || failure_count_ != 0)) {
    return ScopedDescriptor();
  }
  next_attempt_time_ = now + kPollInterval;

  const std::string socket_name = fmt::format("{}-agent-{}", identity_.name, generation_);
  Result<ScopedDescriptor> socket = connect_to_local_socket(socket_name);
  if (socket.status().code() == ErrorCode::kNotFound) {
    if (!needs_agent(server_count)) return ScopedDescriptor();
    socket = connect_or_launch(socket_name);
  }
  if (!socket.is_ok()) {
    // Another attempt would fail in the same way.
    failure_count_ = std::max(failure_count_, kMaxFailureCount - 1);
    last_failure_time_ = now;
    record_failure(socket.status(), /*is_silent=*/false);
    return ScopedDescriptor();
  }
  direct_slot_ = ScopedDescriptor();
  has_used_agent_ = true;
  return *std::move(socket);
}

bool AgentConnector::needs_agent(size_t server_count) {
  if (mode_ == AgentOptions::Mode::kOn || has_used_agent_ ||
      exceeds_descriptor_limit(server_count)) {
    return true;
  }
  for (uint32_t slot = 0; slot < kMaxDirectClientCount && !direct_slot_.is_open(); ++slot) {
    auto socket = listen_on_local_socket(fmt::format("{}-direct-{}", identity_.name, slot));
    if (socket.is_ok()) direct_slot_ = *std::move(socket);
  }
  return !direct_slot_.is_open();
}

// Binding the name elects the one client that starts the agent. The others' connections wait in the
// socket's backlog, except between that client's bind() and listen().
Result<ScopedDescriptor> AgentConnector::connect_or_launch(const std::string& socket_name) {
  for (Duration delay = 1ms;; delay *= 2) {
    if (const Result<ScopedDescriptor> listener = listen_on_local_socket(socket_name);
        listener.is_ok()) {
      RETURN_IF_ERROR(
          launch_agent(config_path_, unreachable_timeout_, identity_.name, listener->get()));
    } else if (listener.status().code() != ErrorCode::kAlreadyExists) {
      return listener.status();
    }
    Result<ScopedDescriptor> socket = connect_to_local_socket(socket_name);
    if (socket.status().code() != ErrorCode::kNotFound || delay > kMaxListenDelay) return socket;
    std::this_thread::sleep_for(delay);
  }
}

void AgentConnector::record_failure(const Status& reason, bool is_silent) {
  runtime_.get_metrics().increment("client_agent_failures_total");
  const Time now = runtime_.get_time();
  if (now - std::exchange(last_failure_time_, now) > kFailureInterval) failure_count_ = 0;
  if (is_silent) generation_ = (generation_ + 1) % kGenerationCount;
  next_attempt_time_ = ++failure_count_ < kMaxFailureCount ? now : now + kRetryInterval;
  if (failure_count_ != kMaxFailureCount) return;
  runtime_.log(LogLevel::kWarning, "connecting to the servers without an agent: {}",
               reason.message());
}

}  // namespace epochstore::client
