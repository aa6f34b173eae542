#include "benchmarks/checkpoint/supervisor.h"

#include <linux/magic.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "common/error.h"
#include "common/file.h"

namespace epochstore::bench {
namespace {

constexpr int kSignalExitCodeBase = 128;

int wait_for_descendants(pid_t child, const sigset_t& signals) {
  int exit_code = 0;
  int received_signal = 0;
  while (true) {
    int status = 0;
    const pid_t pid = ::waitpid(-1, &status, WNOHANG);
    if (pid < 0) return received_signal != 0 ? kSignalExitCodeBase + received_signal : exit_code;
    if (pid > 0 && pid == child) {
      exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
      child = 0;
    }
    if (pid > 0) continue;
    const int signal_number = ::sigwaitinfo(&signals, nullptr);
    if (signal_number < 0 || signal_number == SIGCHLD) continue;
    received_signal = signal_number;
    if (child != 0) ::kill(child, SIGKILL);
  }
}

}  // namespace

int print_error(const Status& status) {
  fmt::print(stderr, "epochstore-bench: {}\n", status.to_string());
  return kErrorExitCode;
}

Result<pid_t> fork_child(const std::function<int()>& body) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return make_system_error(errno, "fork");
  if (child > 0) return child;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(kErrorExitCode);
  const int exit_code = body();
  ::_exit(std::fflush(stdout) == 0 ? exit_code : kErrorExitCode);
}

int supervise_child(const std::function<int()>& body) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) ::sigaddset(&signals, number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const auto child = fork_child([&] {
    ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
    return body();
  });
  return child.is_ok() ? wait_for_descendants(*child, signals) : print_error(child.status());
}

int supervise_with_directory(const std::filesystem::path& parent, bool should_keep,
                             const std::function<int(const std::filesystem::path&)>& body) {
  if (const Status status = ensure_directory(parent); !status.is_ok()) return print_error(status);
  std::string directory = get_absolute_path(parent) / "epochstore-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return print_error(make_system_error(errno, "create a directory in " + parent.native()));
  }
  struct statfs file_system = {};
  if (::statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    fmt::print(stderr, "warning: {} is on tmpfs, so no disk is measured\n", parent.native());
  }
  const int exit_code = supervise_child([&] { return body(directory); });
  if (should_keep) {
    fmt::print(stderr, "data and logs are in {}\n", directory);
    return exit_code;
  }
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return error ? print_error(make_system_error(error.value(), "remove " + directory)) : exit_code;
}

}  // namespace epochstore::bench
