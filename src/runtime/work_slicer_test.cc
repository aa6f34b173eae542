#include "runtime/work_slicer.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;

TEST(WorkSlicerTest, SliceGrowsWithTheLatenessOfItsStart) {
  simulation::Simulation simulation(1);
  simulation::SimulatedNode& node = simulation.add_node("server");
  WorkSlicer slicer(node);
  const auto count_entries_after = [&](Duration stall) {
    TaskScope tasks;
    tasks.spawn(slicer.start_next_slice());
    node.pause();
    simulation.run_for(stall);
    node.resume();
    simulation.run_for(1s);
    int entry_count = 1;
    while (!slicer.add_cost(WorkSlicer::kEntryCost)) ++entry_count;
    return entry_count;
  };
  const int min_entry_count = count_entries_after(0ms);
  EXPECT_EQ(count_entries_after(1ms), 3 * min_entry_count);
  EXPECT_EQ(count_entries_after(100ms), 16 * min_entry_count);
}

}  // namespace
}  // namespace epochstore
