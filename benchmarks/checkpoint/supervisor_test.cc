#include "benchmarks/checkpoint/supervisor.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "benchmarks/checkpoint/clock.h"

namespace epochstore::bench {
namespace {

int exit_before_descendant() {
  const pid_t parent = ::getpid();
  if (::fork() != 0) return kViolationExitCode;
  while (::getppid() == parent) sleep_seconds(0.001);
  sleep_seconds(0.1);
  return 0;
}

TEST(SupervisorDeathTest, KeepsTheExitCodeWhileDescendantsRemain) {
  EXPECT_EXIT(std::_Exit(supervise_child(exit_before_descendant)),
              testing::ExitedWithCode(kViolationExitCode), "");
}

TEST(SupervisorDeathTest, ReportsACrash) {
  EXPECT_EXIT(std::_Exit(supervise_child([] { return ::raise(SIGKILL); })),
              testing::ExitedWithCode(128 + SIGKILL), "");
}

}  // namespace
}  // namespace epochstore::bench
