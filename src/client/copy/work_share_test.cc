#include "client/copy/work_share.h"

#include <gtest/gtest.h>

#include <new>

#include "common/error.h"

namespace epochstore::client {
namespace {

TEST(WorkShareTest, FailedAllocationOfATaskIsAnError) {
  const Status status = run_tasks({.thread_count = 4}, 100,
                                  [](uint32_t, uint64_t) -> Status { throw std::bad_alloc(); });
  EXPECT_TRUE(is_allocation_error(status));
}

}  // namespace
}  // namespace epochstore::client
