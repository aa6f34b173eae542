#include "agent/agent.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <thread>

#include "agent/worker.h"
#include "client/agent/agent_launcher.h"
#include "client/agent/shared_memory.h"
#include "common/system_calls.h"
#include "runtime/process_limits.h"

namespace epochstore::agent {
namespace {

constexpr int kIdleTimeoutMs = 500;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(10);
// Each thread has its own connections.
constexpr int kCpusPerThread = 4;
constexpr int kMaxDefaultThreadCount = 12;

// MPI binds the rank that starts the agent to one core, but the agent works for all ranks. The
// job's cpuset still limits it. Returns the number of usable CPUs.
int reset_cpu_affinity() {
  cpu_set_t cpus;
  std::memset(&cpus, 0xff, sizeof cpus);
  ::sched_setaffinity(0, sizeof cpus, &cpus);
  return ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

Result<std::unique_ptr<HostState>> load_host_state(std::span<char*> arguments) {
  if (arguments.size() != 4) {
    return Status(ErrorCode::kInvalidArgument,
                  "only the EpochStore client library starts this program");
  }
  auto host = std::make_unique<HostState>();
  Result<Config> config = load_config(arguments[1]);
  RETURN_IF_ERROR(config);
  host->config = *std::move(config);
  const Result<client::AgentOptions> options = client::read_agent_options();
  RETURN_IF_ERROR(options);
  host->unreachable_timeout = std::chrono::milliseconds(std::strtoll(arguments[2], nullptr, 10));
  client::AgentIdentity identity =
      compute_agent_identity(host->config, *options, host->unreachable_timeout);
  if (identity.name != arguments[3]) {
    return Status(ErrorCode::kVersionMismatch, "the client has another version or configuration");
  }
  host->token = std::move(identity.token);
  const int default_thread_count =
      std::clamp(reset_cpu_affinity() / kCpusPerThread, 1, kMaxDefaultThreadCount);
  host->thread_count = options->thread_count != 0 ? options->thread_count
                                                  : static_cast<uint32_t>(default_thread_count);
  return host;
}

Status create_counters(HostState& host) {
  auto descriptor = client::create_shared_memory(sizeof(client::HostBudgetCounters));
  RETURN_IF_ERROR(descriptor);
  Result<Buffer> mapping = client::map_shared_memory(descriptor->get(), /*is_writable=*/true);
  RETURN_IF_ERROR(mapping);
  host.counter_descriptor = *std::move(descriptor);
  host.counter_mapping = *std::move(mapping);
  return {};
}

// Gives each process to the worker with the fewest, and returns once none is left.
void accept_processes(HostState& host) {
  std::vector<std::unique_ptr<Worker>> workers;
  while (true) {
    pollfd listener{client::kAgentListenerDescriptor, POLLIN};
    if (::poll(&listener, 1, kIdleTimeoutMs) <= 0) {
      if (host.get_counters().process_count == 0) break;
      continue;
    }
    ScopedDescriptor socket(::accept4(listener.fd, nullptr, nullptr, SOCK_NONBLOCK));
    if (!socket.is_open()) {
      if (host.get_counters().process_count == 0) break;
      std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    if (workers.size() < host.thread_count) {
      // The hard descriptor limit of the job can be below two connections per server.
      auto runtime = SystemRuntime::create({.credentials = host.config.credentials,
                                            .log_name = "epochstore-agent",
                                            .is_library = true});
      if (!runtime.is_ok()) continue;
      workers.push_back(std::make_unique<Worker>(host, *std::move(runtime)));
    }
    (*std::ranges::min_element(workers, {}, &Worker::get_process_count))
        ->add_process(std::move(socket));
  }
  ::close(client::kAgentListenerDescriptor);
}

}  // namespace

int run_agent(std::span<char*> arguments) {
  // The agent outlives the process that started it, and must not keep that one's files open.
  if (!close_descriptors_from(client::kAgentListenerDescriptor + 1) || ::chdir("/") != 0) return 1;
  const Result<std::unique_ptr<HostState>> host = load_host_state(arguments);
  if (!host.is_ok()) {
    fmt::print(stderr, "{}: {}\n", client::kAgentProgramName, host.status().message());
    return 2;
  }
  // The application must not find the agent among its children, for example in wait().
  if (const pid_t pid = ::fork(); pid != 0) return pid < 0 ? 1 : 0;
  ::prctl(PR_SET_NAME, std::string(client::kAgentProgramName).c_str());
  reserve_descriptor_table();
  if (!create_counters(**host).is_ok()) return 1;
  accept_processes(**host);
  return 0;
}

void embed_agent(std::span<char*> arguments) {
  if (!arguments.empty() && arguments[0] == client::kAgentProgramName) {
    std::_Exit(run_agent(arguments));
  }
  client::use_own_executable_as_agent();
}

}  // namespace epochstore::agent
