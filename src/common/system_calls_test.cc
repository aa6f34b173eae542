#include "common/system_calls.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

namespace epochstore {
namespace {

// 500 entries need several reads of the directory.
bool close_full_descriptor_table() {
  constexpr int kDescriptorLimit = 500;
  constexpr int kFirstClosedDescriptor = 100;
  const rlimit limit{kDescriptorLimit, kDescriptorLimit};
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) return false;
  while (::dup(STDERR_FILENO) >= 0) continue;
  if (!close_descriptors_from(kFirstClosedDescriptor)) return false;
  for (int descriptor = 0; descriptor < kDescriptorLimit; ++descriptor) {
    if ((::fcntl(descriptor, F_GETFD) >= 0) != (descriptor < kFirstClosedDescriptor)) return false;
  }
  return true;
}

TEST(SystemCallsDeathTest, ClosesExactlyTheHigherDescriptorsOfAFullTable) {
  EXPECT_EXIT(::_exit(close_full_descriptor_table() ? 0 : 1), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace epochstore
