#include "agent/worker_group.h"

#include <gtest/gtest.h>

namespace epochstore::agent {
namespace {

using namespace std::chrono_literals;

TEST(WorkerGroupTest, OnlyASmallClusterGetsSeveralSenders) {
  EXPECT_EQ(WorkerGroup::choose_sender_count(/*server_count=*/3200, /*worker_count=*/20), 1);
  EXPECT_EQ(WorkerGroup::choose_sender_count(/*server_count=*/8, /*worker_count=*/20), 4);
  EXPECT_EQ(WorkerGroup::choose_sender_count(/*server_count=*/3, /*worker_count=*/2), 2);
  EXPECT_EQ(WorkerGroup::choose_sender_count(/*server_count=*/0, /*worker_count=*/1), 1);
}

TEST(WorkerGroupTest, AWorkerSendsItsOwnBatchesOnlyWhileTheSendersAreBusy) {
  WorkerGroup group(/*sender_count=*/2);
  Time time;
  for (int index = 0; index < 1000; ++index)
    ASSERT_EQ(group.assign_batches(5, time += 1ms, 300), 1);
  EXPECT_EQ(group.assign_batches(5, time, 100'000), 5);
  EXPECT_EQ(group.assign_batches(4, time, 1), 4);
  EXPECT_EQ(group.assign_batches(4, time + 1s, 1), 0);
}

}  // namespace
}  // namespace epochstore::agent
