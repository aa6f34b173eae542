#include "client/agent/agent_launcher.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <vector>

#include "common/error.h"

namespace epochstore::client {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOwnExecutablePath = "/proc/self/exe";
std::atomic<bool> is_own_executable_agent = false;

// Searches relative to the library or executable that contains this code, and never in PATH, where
// the agent may be of another version.
Result<fs::path> find_agent_executable() {
  if (is_own_executable_agent) return fs::path(kOwnExecutablePath);
  Dl_info symbol{};
  link_map* module = nullptr;
  ::dladdr1(&is_own_executable_agent, &symbol, reinterpret_cast<void**>(&module), RTLD_DL_LINKMAP);
  const bool is_library = module != nullptr && *module->l_name != '\0';
  std::error_code error;
  const fs::path directory =
      fs::canonical(is_library ? module->l_name : kOwnExecutablePath, error).parent_path();
  if (error) return make_system_error(error.value(), "locate the client library");
  std::vector<fs::path> directories{directory};  // A wheel, or bin/.
  // PREFIX/lib, PREFIX/lib64 or PREFIX/lib/ARCHITECTURE.
  for (const fs::path& parent : {directory, directory.parent_path()}) {
    if (parent.filename() == "lib" || parent.filename() == "lib64") {
      directories.push_back(parent.parent_path() / "bin");
    }
  }
  for (const fs::path& candidate : directories) {
    if (fs::path path = candidate / kAgentProgramName; ::access(path.c_str(), X_OK) == 0)
      return path;
  }
  return make_error(ErrorCode::kIoError, "{} is not in {}", kAgentProgramName,
                    directories.back().native());
}

Result<pid_t> spawn_process(const fs::path& path, char* const* arguments, char* const* environment,
                            int listener) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, listener, kAgentListenerDescriptor);
  for (int descriptor = 0; descriptor < kAgentListenerDescriptor; ++descriptor) {
    ::posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_RDWR, 0);
  }

  // In a session of its own, the agent gets no signal that is meant for one process's group.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);

  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, path.c_str(), &actions, &attributes, arguments, environment);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(error_number, "start " + path.native());
  return pid;
}

}  // namespace

void use_own_executable_as_agent() { is_own_executable_agent = true; }

Status launch_agent(const fs::path& config_path, std::chrono::milliseconds unreachable_timeout,
                    std::string_view job_key, const AgentIdentity& identity, int listener) {
  const Result<fs::path> path = find_agent_executable();
  RETURN_IF_ERROR(path);
  std::array texts{std::string(kAgentProgramName), config_path.native(),
                   std::to_string(unreachable_timeout.count()), std::string(job_key),
                   identity.name};
  std::array<char*, texts.size() + 1> arguments{};
  std::ranges::transform(texts, arguments.begin(), [](std::string& text) { return text.data(); });
  // Other users can read a process's arguments, but not its environment.
  std::string token_variable = fmt::format("{}={}", kAgentTokenVariable, identity.token);
  std::vector<char*> environment{token_variable.data()};
  for (char** entry = environ; entry && *entry; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  const Result<pid_t> pid = spawn_process(*path, arguments.data(), environment.data(), listener);
  RETURN_IF_ERROR(pid);

  // If the application ignores SIGCHLD or reaps the child, a failure shows as a closed socket.
  int wait_status = 0;
  while (::waitpid(*pid, &wait_status, 0) < 0 && errno == EINTR) continue;
  if (wait_status == 0) return {};
  return make_error(ErrorCode::kIoError,
                    "{} ended with wait status {}: it may be of another version, or {} has changed",
                    path->native(), wait_status, config_path.native());
}

}  // namespace epochstore::client
