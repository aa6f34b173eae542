#include "runtime/memory_budget.h"

#include <gtest/gtest.h>

#include "runtime/semaphore.h"
#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;

class MemoryBudgetTest : public ::testing::Test {
 protected:
  simulation::Simulation simulation_{1};
  Runtime& runtime_ = simulation_.add_node("server");
  MemoryBudget budget_{runtime_, 1000};
};

TEST_F(MemoryBudgetTest, QueueWaitsForTheOversizedRequestOfAnother) {
  Semaphore first_queue(runtime_, 100, &budget_);
  Semaphore second_queue(runtime_, 100, &budget_);
  std::optional oversized_permit(simulation_.run_task(first_queue.acquire_permit(990)));
  const Semaphore::Permit permit = simulation_.run_task(second_queue.acquire_permit(40));
  const auto next_permit = second_queue.acquire_permit(40);
  simulation_.run_for(1s);
  EXPECT_FALSE(next_permit.await_ready());
  oversized_permit.reset();
  simulation_.run_for(50ms);
  EXPECT_TRUE(next_permit.await_ready());
}

TEST_F(MemoryBudgetTest, FullBudgetLeavesAQueueAQuarterOfItsSize) {
  const MemoryBudget::Charge charge(&budget_, 2000);
  EXPECT_TRUE(budget_.can_admit(500, /*held_bytes=*/0, /*queue_bytes=*/100));
  EXPECT_TRUE(budget_.can_admit(5, 20, 100));
  EXPECT_FALSE(budget_.can_admit(6, 20, 100));
}

TEST_F(MemoryBudgetTest, PeakOutlastsItsCharge) {
  size_t peak_bytes = 0;
  budget_.set_peak_handler(500, [&](size_t byte_count) { peak_bytes = byte_count; });
  MemoryBudget::Charge charge(&budget_, 500);
  simulation_.run_for(1s);
  EXPECT_EQ(peak_bytes, 0);
  charge.set_size(900);
  charge.set_size(0);
  simulation_.run_for(19s);
  EXPECT_EQ(peak_bytes, 900);
  simulation_.run_for(22s);
  EXPECT_EQ(peak_bytes, 500);
}

}  // namespace
}  // namespace epochstore
