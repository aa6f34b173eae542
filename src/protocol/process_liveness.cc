#include "protocol/process_liveness.h"

#include <sys/stat.h>
#include <sys/utsname.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include "common/file.h"
#include "common/hash.h"

namespace epochstore {
namespace {

// Returns 0 if the namespace file is missing or unreadable.
uint64_t get_namespace_id(const std::string& path) {
  struct stat file_status{};
  return ::stat(path.c_str(), &file_status) == 0 ? file_status.st_ino : 0;
}

bool shares_pids_with(const wire::ProcessIdentity& process) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const uint64_t pid_namespace = get_namespace_id("/proc/self/ns/pid");
  // Machines that were cloned from one running image share a boot id.
  utsname system{};
  if (::uname(&system) != 0 || process.host() != system.nodename) return false;
  return !boot_id.empty() && boot_id == process.boot_id() && pid_namespace != 0 &&
         pid_namespace == process.pid_namespace();
}

// Returns the fields of /proc/<pid>/stat from the third on, or none.
std::vector<std::string> read_stat_fields(pid_t pid) {
  // /proc may be mounted for another PID namespace, where the pid names another process.
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(::getpid())) return {};
  const auto text = read_whole_file("/proc/" + std::to_string(pid) + "/stat", 4096);
  if (!text.is_ok()) return {};
  std::istringstream stream(text->substr(text->rfind(')') + 1));
  return {std::istream_iterator<std::string>(stream), {}};
}

}  // namespace

uint64_t hash_process(wire::ProcessIdentity process) {
  process.clear_client_id();
  return compute_hash64(process.SerializeAsString()) >> 1 | 1;
}

bool is_proven_dead(const wire::ProcessIdentity& process) {
  const auto pid = static_cast<pid_t>(process.pid());
  if (pid <= 0 || !shares_pids_with(process)) return false;
  if (::kill(pid, 0) != 0 && errno == ESRCH) return true;

  constexpr size_t kState = 0;
  constexpr size_t kThreadCount = 17;
  constexpr size_t kStartTime = 19;
  const auto fields = read_stat_fields(pid);
  if (fields.size() <= kStartTime) return false;
  // A process whose main thread has exited is also a zombie while its other threads run.
  if (fields[kState] == "Z" && fields[kThreadCount] == "1") return true;
  // Start times are relative to the reader's time namespace.
  return process.start_time_ticks() != 0 &&
         get_namespace_id("/proc/" + std::to_string(pid) + "/ns/time") ==
             get_namespace_id("/proc/self/ns/time") &&
         fields[kStartTime] != std::to_string(process.start_time_ticks());
}

}  // namespace epochstore
