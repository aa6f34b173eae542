#include "client/host/process_identity.h"

#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <string>

#include "common/file.h"

namespace epochstore::client {
namespace {

uint64_t read_start_time_ticks() {
  constexpr int kStartTimeField = 22;
  const Result<std::string> text = read_whole_file("/proc/self/stat", 4096);
  if (!text.is_ok()) return 0;
  // The second field is the command name, in parentheses, which may contain any character.
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string skipped_field;
  for (int field = 3; field < kStartTimeField; ++field) fields >> skipped_field;
  uint64_t ticks = 0;
  fields >> ticks;
  return ticks;
}

}  // namespace

wire::ProcessIdentity get_process_identity() {
  wire::ProcessIdentity identity;
  if (utsname system{}; ::uname(&system) == 0) identity.set_host(std::string(system.nodename));
  identity.set_pid(static_cast<uint32_t>(::getpid()));
  std::ifstream("/proc/sys/kernel/random/boot_id") >> *identity.mutable_boot_id();
  if (struct stat file_status{}; ::stat("/proc/self/ns/pid", &file_status) == 0) {
    identity.set_pid_namespace(file_status.st_ino);
  }
  identity.set_start_time_ticks(read_start_time_ticks());
  return identity;
}

}  // namespace epochstore::client
