// How long a process waits for a host budget that another process has filled.
#include <random>

#include "client/epoch/write_buffer.h"
#include "client/write/batch_memory.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

Task<> wait_and_set_flag(WriteBuffer& buffer, const EpochSession& epoch, bool& flag) {
  co_await buffer.wait_for_space(epoch);
  flag = true;
}

// The table counts a process as paused after 5 s of real time without a heartbeat.
Task<> send_heartbeats(Runtime& runtime, HostBudget& budget) {
  while (true) {
    budget.record_heartbeat();
    co_await runtime.sleep_for(100ms);
  }
}

TEST_F(ClientFaultsTest, InterruptedWaitForTheHostBudgetDoesNotShortenTheNext) {
  constexpr size_t kBudgetBytes = 64 << 20;
  AgentOptions agent_options;
  agent_options.host_buffer_bytes = kBudgetBytes;
  agent_options.job.job_key = fmt::format("test-{:x}", std::random_device()());
  const auto holder = *BatchMemory::create(client_node_, agent_options, kBudgetBytes);
  ASSERT_TRUE(holder->is_budget_full(kBudgetBytes, 4096));
  CoreOptions options{kBudgetBytes, 1min};
  options.batch_memory = *BatchMemory::create(client_node_, agent_options, kBudgetBytes);
  DirectDispatcher dispatcher(client_node_);
  WriteBuffer buffer(client_node_, dispatcher, options, {});
  buffer.announce_record(8 << 20);
  const EpochSession epoch(
      std::make_shared<ContainerState>(ContainerId(1), "test", 0, GroupLayout(0, 1)), 1);

  bool has_space = false;
  TaskScope heartbeats;
  heartbeats.spawn(send_heartbeats(client_node_, *holder->get_budget()));
  std::optional<TaskScope> wait(std::in_place);
  wait->spawn(wait_and_set_flag(buffer, epoch, has_space));
  simulation_.run_for(1s);
  wait.emplace();
  simulation_.run_for(10s);
  wait->spawn(wait_and_set_flag(buffer, epoch, has_space));
  simulation_.run_for(19s);
  EXPECT_FALSE(has_space);
  simulation_.run_for(2s);
  EXPECT_TRUE(has_space);
}

}  // namespace
}  // namespace epochstore::client
