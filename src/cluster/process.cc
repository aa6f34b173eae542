#include "cluster/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <sstream>
#include <thread>

#include "common/error.h"
#include "common/system_calls.h"

namespace epochstore::cluster {
namespace {

constexpr int kLockDescriptor = 3;
constexpr int kReportDescriptor = 4;
constexpr auto kExitPollInterval = std::chrono::milliseconds(1);
constexpr size_t kMaxStatusBytes = size_t{1} << 20;

// Sent through a pipe that exec closes. Shared memory would not do: ThreadSanitizer replaces
// vfork() with fork().
struct ChildFailure {
  int error_number = 0;
  int is_lock_busy = 0;
};

struct ChildContext {
  char* const* arguments;
  // Become descriptors 0 to 4 in the child. All are above 4, so that no dup3() overwrites one.
  std::array<int, 5> descriptors;
  pid_t required_parent;  // 0 if the child may outlive its parent.
  int report_descriptor = descriptors[kReportDescriptor];
  bool is_lock_busy = false;
};

// Runs between vfork() and exec, so it makes only system calls. Returns on failure.
void execute_child(ChildContext& context) {
  ::setsid();
  if (context.required_parent != 0 &&
      (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != context.required_parent)) {
    return;
  }
  for (int target = 0; target <= kReportDescriptor; ++target) {
    const int flags = target == kReportDescriptor ? O_CLOEXEC : 0;
    if (::dup3(context.descriptors[target], target, flags) < 0) return;
  }
  context.report_descriptor = kReportDescriptor;
  // Closing any descriptor of a file releases the lock on it, so the duplicates are closed first.
  if (!close_descriptors_from(kReportDescriptor + 1) || ::chdir("/") != 0) return;
  struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(kLockDescriptor, F_SETLK, &lock) != 0) {
    context.is_lock_busy = errno == EAGAIN || errno == EACCES;
    return;
  }
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::execv(context.arguments[0], context.arguments);
}

// posix_spawn() can neither take the lock nor set the parent-death signal, and fork() would copy
// the page tables of a large parent for each node.
Result<pid_t> start_child(ChildContext& context) {
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  const pid_t pid = ::vfork();
  if (pid == 0) {
    execute_child(context);
    const ChildFailure failure{errno, context.is_lock_busy ? 1 : 0};
    std::ignore = ::write(context.report_descriptor, &failure, sizeof failure);
    ::_exit(127);
  }
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  if (pid < 0) return make_system_error(errno, "vfork");
  return pid;
}

Result<ScopedDescriptor> duplicate_for_child(const ScopedDescriptor& descriptor) {
  ScopedDescriptor duplicate(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, kReportDescriptor + 1));
  if (!duplicate.is_open()) return make_system_error(errno, "duplicate a descriptor");
  return duplicate;
}

// Returns once the child has executed its program, or has failed.
ChildFailure read_child_failure(const ScopedDescriptor& pipe) {
  ChildFailure failure;
  while (::read(pipe.get(), &failure, sizeof failure) < 0 && errno == EINTR) {
  }
  return failure;
}

Result<ScopedDescriptor> open_for_child(const std::filesystem::path& path, int flags) {
  const auto file = open_file(path, flags, 0600);
  RETURN_IF_ERROR(file);
  return duplicate_for_child(*file);
}

// The pid is not positive if the holder is in another PID namespace or on another host.
std::optional<pid_t> query_lock(const ScopedDescriptor& file, off_t offset) {
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

}  // namespace

std::optional<pid_t> find_lock_holder(const LockLocation& location) {
  const auto file = open_file(location.path, O_RDONLY);
  const auto pid = file.is_ok() ? query_lock(*file, location.offset) : std::nullopt;
  return pid > 0 ? pid : std::nullopt;
}

Result<ScopedDescriptor> become_lock_holder(const LockLocation& location) {
  auto file = open_file(location.path, O_RDONLY);
  RETURN_IF_ERROR(file);
  struct flock lock = {.l_type = F_RDLCK, .l_start = location.offset, .l_len = 1};
  if (::fcntl(file->get(), F_SETLK, &lock) == 0) return file;
  return make_system_error(errno, "lock " + location.path.native());
}

Result<ProcessHandle> ProcessHandle::open_lock_holder(const LockLocation& location) {
  // An unreadable lock file must not be mistaken for a stopped process.
  const auto file = open_file(location.path, O_RDONLY);
  RETURN_IF_ERROR(file);
  while (const auto pid = query_lock(*file, location.offset)) {
    if (*pid <= 0) {
      return make_error(ErrorCode::kUnavailable,
                        "{} is held by a process in another PID namespace or on another host",
                        location.path.native());
    }
    auto status_file = open_file(fmt::format("/proc/{}/status", *pid), O_RDONLY);
    // If the pid still holds the lock, it was not recycled before the open.
    if (query_lock(*file, location.offset) != pid) continue;
    if (!status_file.is_ok()) return Status(ErrorCode::kIoError, status_file.status().message());
    return ProcessHandle(*pid, *std::move(status_file));
  }
  return make_error(ErrorCode::kNotFound, "no process holds {}", location.path.native());
}

Result<std::vector<std::string>> ProcessHandle::read_arguments() const {
  const auto text = read_whole_file(fmt::format("/proc/{}/cmdline", pid_), kMaxStatusBytes);
  std::vector<std::string> arguments;
  if (has_exited()) return arguments;
  if (!text.is_ok()) return Status(ErrorCode::kIoError, text.status().message());
  std::istringstream stream(*text);
  for (std::string argument; std::getline(stream, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

Status ProcessHandle::send_signal(int signal_number) const {
  if (has_exited() || ::kill(pid_, signal_number) == 0 || errno == ESRCH) return {};
  return make_system_error(errno, fmt::format("send signal {} to pid {}", signal_number, pid_));
}

// The lock does not tell, because an exiting process can release it before its ports.
bool ProcessHandle::has_exited() const {
  ::lseek(status_file_.get(), 0, SEEK_SET);
  const auto text = read_all(status_file_.get(), kMaxStatusBytes, "process status");
  if (!text.is_ok()) return true;  // The process has been reaped.
  // The main thread is a zombie already while other threads exit.
  return text->find("\nState:\tZ") != std::string::npos &&
         text->find("\nThreads:\t1\n") != std::string::npos;
}

bool ProcessHandle::wait_for_exit(std::chrono::steady_clock::time_point deadline) const {
  while (!has_exited()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return true;
}

ProcessSpawner::ProcessSpawner(bool kill_with_parent) : kill_with_parent_(kill_with_parent) {}

ProcessSpawner::~ProcessSpawner() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  thread_.reset();
  if (!kill_with_parent_) return;
  for (const pid_t child : children_) {
    while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
    }
  }
}

// A Thread blocks all signals, so the parent's handlers cannot run in a child that shares its
// memory.
void ProcessSpawner::run_jobs() {
  MutexLock lock(mutex_);
  while (true) {
    while (!is_stopping_ && !job_) changed_.wait(lock.get_native_lock());
    if (is_stopping_) return;
    std::exchange(job_, {})();
    changed_.notify_all();
  }
}

Status ProcessSpawner::spawn_process(const SpawnRequest& request) {
  if (!thread_->is_started()) RETURN_IF_ERROR(thread_->start([this] { run_jobs(); }));
  const auto input = open_for_child("/dev/null", O_RDONLY);
  RETURN_IF_ERROR(input);
  const auto log = open_for_child(request.log_file, O_WRONLY | O_CREAT | O_APPEND);
  RETURN_IF_ERROR(log);
  const auto lock_file = open_for_child(request.lock_file, O_RDWR | O_CREAT);
  RETURN_IF_ERROR(lock_file);
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const ScopedDescriptor report_input(pipe_ends[0]);
  auto report_output = duplicate_for_child(ScopedDescriptor(pipe_ends[1]));
  RETURN_IF_ERROR(report_output);
  std::vector<std::string> arguments = request.arguments;
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  ChildContext context{
      .arguments = pointers.data(),
      .descriptors = {input->get(), log->get(), log->get(), lock_file->get(), report_output->get()},
      .required_parent = kill_with_parent_ ? ::getpid() : 0};

  Result<pid_t> pid = -1;
  MutexLock lock(mutex_);
  job_ = [&] { pid = start_child(context); };
  changed_.notify_all();
  while (job_) changed_.wait(lock.get_native_lock());
  RETURN_IF_ERROR(pid);
  children_.push_back(*pid);
  *report_output = ScopedDescriptor();
  const ChildFailure failure = read_child_failure(report_input);
  if (failure.is_lock_busy != 0) {
    return make_error(ErrorCode::kAlreadyExists, "{} is locked", request.lock_file.native());
  }
  if (failure.error_number == 0) return {};
  return make_system_error(failure.error_number, "execute " + arguments.front());
}

void ProcessSpawner::reap_exited_children() {
  std::erase_if(children_, [](pid_t child) { return ::waitpid(child, nullptr, WNOHANG) != 0; });
}

}  // namespace epochstore::cluster
