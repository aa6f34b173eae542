#include "agent/agent.h"

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "agent/acceptor.h"
#include "client/agent/agent_launcher.h"
#include "client/host/agent_options.h"
#include "common/system_calls.h"
#include "config/key_file.h"
#include "runtime/process_limits.h"

namespace epochstore::agent {
namespace {

// Each thread has its own connections.
constexpr int kCpusPerThread = 4;
// A thread sends about 1.5 GB/s, so this many fill a link of 200 Gbit/s.
constexpr int kMaxDefaultThreadCount = 20;
// Per thread. Regrowing a heap for each checkpoint takes a lock that all threads' page faults need.
constexpr uint64_t kRetainedHeapBytes = uint64_t{16} << 20;

// MPI binds the rank that starts the agent to one core, but the agent works for all ranks. The
// job's cpuset still limits it. Returns the number of usable CPUs.
int reset_cpu_affinity() {
  cpu_set_t cpus;
  std::memset(&cpus, 0xff, sizeof cpus);
  ::sched_setaffinity(0, sizeof cpus, &cpus);
  return ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

Result<AcceptorOptions> load_options(std::span<char*> arguments) {
  if (arguments.size() != 5) {
    return Status(ErrorCode::kInvalidArgument,
                  "only the EpochStore client library starts this program");
  }
  const Result<Config> config = load_config(arguments[1]);
  RETURN_IF_ERROR(config);
  Result<client::AgentOptions> options = client::read_agent_options();
  RETURN_IF_ERROR(options);
  const std::chrono::milliseconds unreachable_timeout(std::strtoll(arguments[2], nullptr, 10));
  options->job.job_key = arguments[3];  // The scheduler may have moved this process's cgroup.
  // The client derived the token from the secret that it read, which a rotation may have replaced.
  Secret token{};
  if (!decode_hex(client::read_environment_variable(client::kAgentTokenVariable), token) ||
      compute_agent_name(*config, *options, unreachable_timeout, token) != arguments[4]) {
    return Status(ErrorCode::kVersionMismatch, "the client has another version or configuration");
  }
  const auto default_thread_count = static_cast<uint32_t>(
      std::clamp(reset_cpu_affinity() / kCpusPerThread, 1, kMaxDefaultThreadCount));
  return AcceptorOptions{
      .worker = {config->get_cluster_definition(), unreachable_timeout, encode_hex(token)},
      .credentials = config->credentials,
      .credential_loader = make_credential_loader(*config),
      .limits = client::read_agent_limits(options->job.local_rank_count),
      .max_thread_count =
          options->thread_count != 0 ? options->thread_count : default_thread_count};
}

Status serve_processes(AcceptorOptions options) {
  ::prctl(PR_SET_NAME, std::string(client::kAgentProgramName).c_str());
  // A scheduler sends these to all processes of a job, to ask for a last checkpoint.
  for (const int signal_number : {SIGUSR1, SIGUSR2})
    std::ignore = std::signal(signal_number, SIG_IGN);
  raise_address_space_limit();
  reserve_descriptor_table();
  retain_freed_memory(kRetainedHeapBytes);
  options.worker.pid = static_cast<uint32_t>(::getpid());
  const auto runtime = create_agent_runtime(options, UINT64_MAX, /*transfer_thread_count=*/0);
  RETURN_IF_ERROR(runtime);
  const Acceptor acceptor(**runtime, ScopedDescriptor(client::kAgentListenerDescriptor),
                          std::move(options));
  return (*runtime)->run();
}

}  // namespace

int run_agent(std::span<char*> arguments) {
  // The agent outlives the process that started it, and must not keep that one's files open.
  if (!close_descriptors_from(client::kAgentListenerDescriptor + 1) || ::chdir("/") != 0) return 1;
  Result<AcceptorOptions> options = load_options(arguments);
  if (!options.is_ok()) {
    fmt::print(stderr, "{}: {}\n", client::kAgentProgramName, options.status().message());
    return 2;
  }
  // The application must not find the agent among its children, for example in wait().
  if (const pid_t pid = ::fork(); pid != 0) return pid < 0 ? 1 : 0;
  return serve_processes(*std::move(options)).is_ok() ? 0 : 1;
}

void embed_agent(std::span<char*> arguments) {
  if (!arguments.empty() && arguments[0] == client::kAgentProgramName) {
    std::_Exit(run_agent(arguments));
  }
  client::use_own_executable_as_agent();
}

}  // namespace epochstore::agent
