#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <iostream>

#include "cli/data_access.h"
#include "cli/output.h"
#include "common/file.h"
#include "mount/fuse_server.h"
#include "mount/netcdf_file.h"
#include "mount/stored_files.h"

namespace epochstore::cli {
namespace {

namespace fs = std::filesystem;

struct MountOptions {
  SnapshotSelector selector;
  std::string directory;
  std::vector<std::string> command;
  bool allow_earlier_epoch = false;
};

// Mounts on one directory stack, and the last one would answer for the paths of all. The result
// excludes any other mount there for as long as it is open.
Result<ScopedDescriptor> lock_empty_directory(const fs::path& directory) {
  ScopedDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open() && errno == ENOTCONN) {
    return make_error(ErrorCode::kConflict,
                      "{:?} has a mount whose process was killed: remove it with `fusermount3 -u`",
                      directory.native());
  }
  if (!descriptor.is_open()) {
    RETURN_IF_ERROR(ensure_directory(directory));
    auto created = open_file(directory, O_RDONLY | O_DIRECTORY);
    RETURN_IF_ERROR(created);
    descriptor = *std::move(created);
  }
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error(errno, "lock " + directory.native());
    return make_error(ErrorCode::kConflict, "another mount is using the directory {:?}",
                      directory.native());
  }
  // This lists what was locked, even if that is the root of a mount that has ended meanwhile.
  std::error_code error;
  if (fs::is_empty(fmt::format("/proc/self/fd/{}", descriptor.get()), error)) return descriptor;
  if (error) return make_system_error(error.value(), "list " + directory.native());
  return make_error(ErrorCode::kConflict, "the directory {:?} is not empty", directory.native());
}

// Takes the signals that end a mount from their handlers. All other threads block them already.
class SignalQueue {
 public:
  SignalQueue() {
    ::sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGQUIT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) {
      struct sigaction action{};
      ::sigaction(signal_number, nullptr, &action);
      if (action.sa_handler != SIG_IGN) ::sigaddset(&signals_, signal_number);  // As under nohup.
    }
    std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, the command's exit status is discarded.
    ::sigaddset(&signals_, SIGCHLD);
    ::pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
  }
  SignalQueue(const SignalQueue&) = delete;
  SignalQueue& operator=(const SignalQueue&) = delete;
  ~SignalQueue() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  const sigset_t& get_previous_mask() const { return previous_mask_; }
  siginfo_t wait_for_signal() const {
    siginfo_t signal{};
    while (::sigwaitinfo(&signals_, &signal) < 0) {
    }
    return signal;
  }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
};

// Returns the exit status as a shell reports it.
Result<int> run_command(std::vector<std::string> command, const fs::path& epoch_directory,
                        const SignalQueue& signals) {
  std::vector<char*> arguments;
  for (std::string& word : command) {
    if (word == "{}" || word.starts_with("{}/")) word.replace(0, 2, epoch_directory);
    arguments.push_back(word.data());
  }
  arguments.push_back(nullptr);
  std::string variable = "EPOCHSTORE_MOUNT=" + epoch_directory.native();
  std::vector<char*> environment{variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with("EPOCHSTORE_MOUNT=")) environment.push_back(*entry);
  }
  environment.push_back(nullptr);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_attributes = [&] { ::posix_spawnattr_destroy(&attributes); };
  ::posix_spawnattr_setsigmask(&attributes, &signals.get_previous_mask());
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t pid = 0;
  if (const int error_number = ::posix_spawnp(&pid, arguments[0], nullptr, &attributes,
                                              arguments.data(), environment.data())) {
    return make_system_error(error_number, "run " + command[0]);
  }
  int status = 0;
  while (::waitpid(pid, &status, WNOHANG) == 0) {
    const siginfo_t signal = signals.wait_for_signal();
    // A terminal sends the signals of its keys to the command too, which may survive them.
    const bool is_from_keyboard =
        signal.si_code == SI_KERNEL && (signal.si_signo == SIGINT || signal.si_signo == SIGQUIT);
    if (signal.si_signo != SIGCHLD && !is_from_keyboard) ::kill(pid, signal.si_signo);
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

Result<int> serve_snapshot(const Snapshot& snapshot, const fs::path& directory,
                           const MountOptions& options) {
  // Every path has the epoch, so it cannot lead to another one after a remount or on another host.
  const std::string epoch_name = std::to_string(snapshot.get_epoch());
  mount::NodeTree tree;
  const uint64_t inode = tree.add_directory(mount::NodeTree::kRootInode, epoch_name);
  RETURN_IF_ERROR(mount::add_netcdf_file(snapshot, tree, inode, print_warning));
  RETURN_IF_ERROR(
      mount::add_stored_files(snapshot, tree, inode, options.allow_earlier_epoch, print_warning));

  std::atomic<bool> is_unmounted = false;
  const SignalQueue signals;
  RETURN_IF_ERROR(check_interrupt());
  const auto server = mount::FuseServer::start(std::move(tree), directory, print_warning, [&] {
    is_unmounted = true;
    ::kill(::getpid(), SIGCHLD);
  });
  RETURN_IF_ERROR(server);
  // Otherwise the server's end would wait for reads from unreachable nodes.
  const absl::Cleanup cancel_reads = [] { interrupt_command(); };
  if (!options.command.empty())
    return run_command(options.command, directory / epoch_name, signals);
  std::cout << escape_message((directory / epoch_name).native()) << '\n' << std::flush;
  while (!is_unmounted && signals.wait_for_signal().si_signo == SIGCHLD) {
  }
  return 0;
}

Status run_mount(Session& session, const MountOptions& options) {
  const auto directory_lock = lock_empty_directory(options.directory);
  RETURN_IF_ERROR(directory_lock);
  const fs::path directory = resolve_symbolic_links(get_absolute_path(options.directory));
  Result<int> exit_status = 0;
  RETURN_IF_ERROR(read_snapshot(session, options.selector, [&](const Snapshot& snapshot) {
    exit_status = serve_snapshot(snapshot, directory, options);
    return exit_status.status();
  }));
  if (*exit_status != 0) std::exit(*exit_status);  // NOLINT(concurrency-mt-unsafe)
  return {};
}

}  // namespace

void add_mount_command(CommandTable& table) {
  const auto [parser, options] =
      table.add_command(table.get_root(), "mount",
                        "Show a snapshot as NetCDF and stored files, read-only", run_mount);
  add_snapshot_selector(parser, options.selector);
  parser.add_option("directory", options.directory, "A new or empty directory")->required();
  parser.add_flag("--allow-earlier-epoch", options.allow_earlier_epoch,
                  "Show the files that a job added to an earlier checkpoint");
  parser.add_option("command", options.command,
                    "After --, a command to run; a leading {} in its arguments is DIRECTORY/EPOCH");
}

}  // namespace epochstore::cli
