#include "runtime/process_limits.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace epochstore {
namespace {

TEST(ProcessLimitsTest, ReservesTheDescriptorTable) {
  reserve_descriptor_table();
  std::ifstream status("/proc/self/status");
  uint64_t slot_count = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> slot_count;
  }
  EXPECT_GE(slot_count, std::min<uint64_t>(raise_descriptor_limit(), 32'768));
}

}  // namespace
}  // namespace epochstore
