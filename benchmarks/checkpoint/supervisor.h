#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "epochstore/status.h"

// The caller of these functions must have no other thread.
namespace epochstore::bench {

inline constexpr int kViolationExitCode = 1;
inline constexpr int kErrorExitCode = 2;

// Prints `status` and returns kErrorExitCode.
int print_error(const Status& status);

// Runs `body` in a child process that exits with its result, and dies with the caller.
Result<pid_t> fork_child(const std::function<int()>& body);

// Runs `body` in a child process, and returns its exit code once all its descendants have exited,
// however it ended. SIGINT, SIGTERM and SIGHUP kill it.
int supervise_child(const std::function<int()>& body);

// Like supervise_child(), with a new directory in `parent`, which is removed afterwards unless
// `should_keep` is set.
int supervise_with_directory(const std::filesystem::path& parent, bool should_keep,
                             const std::function<int(const std::filesystem::path&)>& body);

}  // namespace epochstore::bench
