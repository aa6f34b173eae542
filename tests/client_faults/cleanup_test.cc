// What a client completes before it shuts down.
#include "client/epoch/container_registry.h"
#include "client/session/cleanup_tasks.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// As on a real event loop, a timer without a delay can fire before an earlier posted callback.
class DelayingDispatcher : public DirectDispatcher {
 public:
  explicit DelayingDispatcher(Runtime& runtime) : DirectDispatcher(runtime), loop_(runtime) {}
  void post(Callback<> callback) override {
    timers_.push_back(loop_.start_timer(1ms, std::move(callback)));
  }

 private:
  Runtime& loop_;
  std::vector<std::unique_ptr<Timer>> timers_;
};

Task<> set_flag(bool& flag) {
  flag = true;
  co_return;
}

TEST_F(ClientFaultsTest, ShutdownWaitsForCleanupThatIsOnlyPosted) {
  DelayingDispatcher dispatcher(client_node_);
  CleanupTasks cleanup(client_node_, dispatcher);
  bool has_run = false;
  dispatcher.post([&] { cleanup.spawn(set_flag(has_run)); });
  EXPECT_TRUE(run(cleanup.wait_until_idle(10s)));
  EXPECT_TRUE(has_run);
}

TEST_F(ClientFaultsTest, ClientFreesTheStateOfADeletedContainer) {
  start_cluster(3);
  auto writer = open_epoch(1);
  const std::weak_ptr<ContainerState> state = writer->get_session()->epoch->container;
  ASSERT_TRUE(run(writer->commit()).is_ok());
  writer.reset();
  container_.reset();
  ASSERT_TRUE(run(core_->delete_container("test", /*force=*/true)).is_ok());
  simulation_.run_for(1min);
  EXPECT_TRUE(state.expired());
}

TEST_F(ClientFaultsTest, ClientDeletesAContainerThatItOpenedUnderAnEarlierName) {
  start_cluster(3);
  call_leader("update_container <container: 1 name: 'renamed'>");
  EXPECT_EQ(run(core_->delete_container("renamed")).to_string(), "ok");
}

TEST_F(ClientFaultsTest, ClientFreesTheStateOfAContainerThatAnotherHasDeleted) {
  start_cluster(3);
  auto writer = open_epoch(1);
  const std::weak_ptr<ContainerState> state = writer->get_session()->epoch->container;
  ASSERT_TRUE(run(writer->commit()).is_ok());
  writer.reset();
  container_.reset();
  ClientCore other_core(client_node_, cluster_, CoreOptions{kWriteBufferBytes, 1min});
  ASSERT_TRUE(run(other_core.delete_container("test", /*force=*/true)).is_ok());
  for (size_t index = 0; index < ContainerRegistry::kMinSweepEntryCount; ++index) {
    ASSERT_TRUE(run(core_->create_container(std::to_string(index))).is_ok());
  }
  simulation_.run_for(1min);
  EXPECT_TRUE(state.expired());
}

}  // namespace
}  // namespace epochstore::client
