#include "client/agent/socket_connector.h"

#include <sys/socket.h>

#include <thread>

#include "client/agent/agent_launcher.h"
#include "client/agent/local_socket.h"
#include "client/agent/socket_channel.h"
#include "common/error.h"
#include "runtime/process_limits.h"
#include "runtime/thread.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// So few clients per host cost the servers little, and are faster without the extra hop.
constexpr uint32_t kMaxDirectClientCount = 4;
constexpr Duration kMaxListenDelay = 512ms;

// A client has up to two connections per server, and leaves half of the limit to the application.
bool exceeds_descriptor_limit(size_t server_count) {
  return 2 * server_count > get_descriptor_limit() / 2;
}

}  // namespace

SocketConnector::SocketConnector(SystemRuntime& runtime, const Config& config,
                                 const AgentOptions& options,
                                 std::chrono::milliseconds unreachable_timeout,
                                 std::shared_ptr<BatchMemory> memory)
    : runtime_(runtime),
      config_path_(config.path),
      options_(options),
      unreachable_timeout_(unreachable_timeout),
      identity_(compute_agent_identity(config, options, unreachable_timeout)),
      memory_(std::move(memory)) {}

Result<std::unique_ptr<LocalChannel>> SocketConnector::connect(uint32_t generation,
                                                               size_t server_count) {
  const std::string socket_name = fmt::format("{}-agent-{}", identity_.name, generation);
  Result<ScopedDescriptor> socket = connect_to_local_socket(socket_name);
  if (socket.status().code() == ErrorCode::kNotFound) {
    if (!needs_agent(server_count)) return std::unique_ptr<LocalChannel>();
    socket = connect_or_launch(socket_name);
  }
  RETURN_IF_ERROR(socket);
  auto pool = memory_->ensure_pool();
  RETURN_IF_ERROR(pool);
  direct_slot_ = ScopedDescriptor();
  has_used_agent_ = true;
  auto channel = std::make_unique<SocketChannel>(runtime_, *std::move(socket), *std::move(pool));
  if (HostBudget* const budget = memory_->get_budget()) {
    channel->set_attachment(budget->get_table_descriptor());
    channel->set_attachment_handler(std::bind_front(&HostBudget::move_to_table, budget));
  }
  return std::unique_ptr<LocalChannel>(std::move(channel));
}

bool SocketConnector::needs_agent(size_t server_count) {
  if (options_.mode == AgentOptions::Mode::kOn || has_used_agent_ ||
      exceeds_descriptor_limit(server_count)) {
    return true;
  }
  for (uint32_t slot = 0; slot < kMaxDirectClientCount && !direct_slot_.is_open(); ++slot) {
    auto socket = listen_on_local_socket(fmt::format("{}-direct-{}", identity_.name, slot));
    if (socket.is_ok()) direct_slot_ = *std::move(socket);
  }
  return !direct_slot_.is_open();
}

// The executable and the config may be on a stalled file system, which must not stop the loop and
// its heartbeats. After a failure, the waiting processes get the reason in place of a hello.
Status SocketConnector::start_launch(ScopedDescriptor listener) const {
  auto run_launch = [listener = std::move(listener), config_path = config_path_,
                     timeout = unreachable_timeout_, job_key = options_.job.job_key,
                     identity = identity_] {
    const Status status = launch_agent(config_path, timeout, job_key, identity, listener.get());
    while (!status.is_ok()) {
      const ScopedDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!socket.is_open()) break;
      if (authenticate_peer(socket.get()).is_ok())
        SocketChannel::send_refusal(socket.get(), status);
    }
  };
  Thread thread;
  RETURN_IF_ERROR(thread.start(std::move(run_launch)));
  thread.detach();
  return {};
}

// Binding the name elects the one client that starts the agent. The others' connections wait in the
// socket's backlog, except between that client's bind() and listen().
Result<ScopedDescriptor> SocketConnector::connect_or_launch(const std::string& socket_name) {
  for (Duration delay = 1ms;; delay *= 2) {
    Result<ScopedDescriptor> listener = listen_on_local_socket(socket_name);
    if (listener.status().code() != ErrorCode::kAlreadyExists) RETURN_IF_ERROR(listener);
    Result<ScopedDescriptor> socket = connect_to_local_socket(socket_name);
    if (listener.is_ok() && socket.is_ok()) RETURN_IF_ERROR(start_launch(*std::move(listener)));
    if (socket.status().code() != ErrorCode::kNotFound || delay > kMaxListenDelay) return socket;
    std::this_thread::sleep_for(delay);
  }
}

Status configure_agent(SystemRuntime& runtime, const Config& config, CoreOptions& core_options) {
  const Result<AgentOptions> options = read_agent_options();
  RETURN_IF_ERROR(options);
  if (options->mode == AgentOptions::Mode::kOff) return {};
  auto memory = BatchMemory::create(runtime, *options, core_options.write_buffer_bytes);
  RETURN_IF_ERROR(memory);
  core_options.batch_memory = *memory;
  if (options->host_buffer_bytes != 0) core_options.backlog_budget = nullptr;
  core_options.agent_connector = std::make_shared<SocketConnector>(
      runtime, config, *options,
      std::chrono::ceil<std::chrono::milliseconds>(core_options.unreachable_timeout), *memory);
  return {};
}

}  // namespace epochstore::client
