// Dependencies, aborts, pins, interruption, threads and fork().
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "client/copy/work_share.h"
#include "common/file.h"
#include "integration/cluster_fixture.h"

namespace epochstore::integration {
namespace {

using LifecycleTest = ClusterTest;
using cluster::Role;

TEST_F(LifecycleTest, LaterEpochSeesDeclarationsOfItsUndecidedDependency) {
  Epoch first = open_epoch(1);
  ArrayWriter array = *first.require_array("series", {DataType::kInt32, {0}});
  ASSERT_OK(array.resize({1}));
  ASSERT_OK(array.write(IndexList{{0}}, make_view(std::vector{10})));

  Epoch second = open_epoch(2);
  array = *second.open_array("series");
  EXPECT_EQ(array.get_spec().shape, Shape{1});
  ASSERT_OK(array.resize({2}));
  ASSERT_OK(array.write(IndexList{{1}}, make_view(std::vector{20})));
  const auto decision = second.commit_async();
  ASSERT_OK(first.commit());
  ASSERT_OK(decision.get());
  EXPECT_EQ(*read_array<int32_t>(*container_->acquire_snapshot(), "series"), (std::vector{10, 20}));
}

TEST_F(LifecycleTest, UnobservedAbortFailsDependentEpochsOnly) {
  Epoch finished = open_rank(1, 0, 2);
  const auto decision = finished.commit_async();
  Epoch dependent = open_epoch(2);
  Epoch independent = *container_->open_epoch(9, {.run_id = "run", .independent = true});
  ASSERT_OK(open_rank(1, 1, 2).abort("model diverged"));

  EXPECT_ERROR(dependent.commit(), kEpochAborted, "depends on epoch 1");
  // The decision is known to the library, but the application has not seen it.
  while (!decision.wait_for(std::chrono::seconds(1))) continue;
  EXPECT_ERROR(container_->open_epoch(3, {"run"}), kEpochAborted,
               "not observed the outcome of epoch 1");
  EXPECT_ERROR(decision.get(), kEpochAborted, "model diverged");
  ASSERT_OK(commit_value(4, "key", "value"));
  ASSERT_OK(independent.commit());
}

TEST_F(LifecycleTest, CommittedIndependentEpochReplacesAnUnobservedAbort) {
  static_cast<void>(open_rank(1, 0, 2).commit_async());
  ASSERT_OK(open_rank(1, 1, 2).abort());
  EXPECT_ERROR(container_->open_epoch(2, {"run"}), kEpochAborted, "epoch 1");
  ASSERT_OK(open_epoch(3, /*independent=*/true).commit());
  ASSERT_OK(commit_value(4, "key", "value"));
}

TEST_F(LifecycleTest, DestroyedHandleAbortsAndWritersLearnTheReason) {
  Epoch survivor = open_rank(1, 0, 2);
  KeyValueWriter values = *survivor.require_key_value("values");
  KeyValueWriter orphan = *open_rank(1, 1, 2).require_key_value("values");
  EXPECT_ERROR(orphan.put("key", "value"), kEpochAborted, "destroyed before commit()");
  EXPECT_ERROR(values.put("key", "value"), kEpochAborted, fmt::format("pid {}", ::getpid()));
  EXPECT_EQ(*container_->get_next_epoch(), 2);
}

TEST_F(LifecycleTest, DeletionErasesWhatAnUndecidedEpochOfAnotherClientCreates) {
  Epoch creator = *connect().open_container("test")->open_epoch(1, {"run"});
  for (const char* name : {"deleted", "replaced"}) {
    ASSERT_OK(creator.require_array(name, {DataType::kInt32, {3}, {1}})
                  ->write(Hyperslab{{0}, {3}}, make_view(std::vector{1, 2, 3})));
    ASSERT_OK(creator.set_attribute(name, "units", {.bytes = "m"}));
  }
  Epoch deleter = open_epoch(2);
  for (const char* name : {"deleted", "replaced", "absent", "absent"}) {
    ASSERT_OK(deleter.delete_object(name));
  }
  ASSERT_OK(deleter.require_array("replaced", {DataType::kInt32, {4}, {1}}));
  const auto decision = deleter.commit_async();
  ASSERT_OK(creator.commit());
  ASSERT_OK(decision.get());

  const Snapshot snapshot = *container_->acquire_snapshot();
  EXPECT_EQ(snapshot.list_objects()->entries.size(), 1);
  EXPECT_EQ(*read_array<int32_t>(snapshot, "replaced"), std::vector<int32_t>(4));
  EXPECT_THAT(*snapshot.get_attributes("replaced"), testing::IsEmpty());
}

TEST_F(LifecycleTest, WriterOfDeletedObjectFails) {
  Epoch epoch = open_epoch(1);
  KeyValueWriter deleted = *epoch.require_key_value("values");
  ASSERT_OK(epoch.delete_object("values"));
  ASSERT_OK(epoch.require_array("values", {}));
  EXPECT_ERROR(deleted.put("key", "value"), kNotFound, "deleted");
}

TEST_F(LifecycleTest, PinLastsUntilItsLastReaderIsDestroyed) {
  ASSERT_OK(commit_value(1, "key", "old"));
  std::optional<KeyValueReader> reader =
      *connect().open_container("test")->acquire_snapshot()->open_key_value("values");
  for (EpochNumber epoch = 2; epoch < 6; ++epoch) ASSERT_OK(commit_value(epoch, "key", "new"));
  EXPECT_EQ(*reader->get("key"), "old");
  EXPECT_EQ(*container_->open_unpinned_snapshot(1)->open_key_value("values")->get("key"), "old");
  EXPECT_EQ(count_pins(), 1);
  reader.reset();  // Shuts its client down, which waits for the release.
  EXPECT_EQ(count_pins(), 0);
  EXPECT_ERROR(container_->open_unpinned_snapshot(1), kSnapshotReleased, "epoch 1");
}

TEST_F(LifecycleTest, NamedSnapshotRetainsItsEpoch) {
  ASSERT_OK(commit_value(1, "key", "old"));
  EXPECT_EQ(*container_->create_named_snapshot("start"), 1);
  for (EpochNumber epoch = 2; epoch < 6; ++epoch) ASSERT_OK(commit_value(epoch, "key", "new"));
  Snapshot snapshot = *container_->acquire_snapshot({.name = "start"});
  EXPECT_EQ(*snapshot.open_key_value("values")->get("key"), "old");
  ASSERT_OK(snapshot.release());
  ASSERT_OK(container_->delete_named_snapshot("start"));
  EXPECT_EQ(*client_->list_containers(), std::vector<std::string>{"test"});
  ASSERT_OK(client_->delete_container("test"));
  EXPECT_THAT(*client_->list_containers(), testing::IsEmpty());
}

TEST_F(LifecycleTest, InterruptedCallsLeakNothing) {
  std::atomic<bool> is_interrupted = false;
  {
    const Container container =
        *connect({.connect_timeout = std::chrono::minutes(2),
                  .should_interrupt = [&] { return is_interrupted.load(); }})
             .open_container("test");
    Epoch epoch = *container.open_epoch(1, {"run"});
    signal_nodes(Role::kCoordinator, SIGSTOP);
    is_interrupted = true;
    EXPECT_ERROR(container.acquire_snapshot(), kInterrupted, "");
    EXPECT_ERROR(container.open_epoch(2, {"run"}), kInterrupted, "");
    EXPECT_ERROR(epoch.commit(), kInterrupted, "");
    is_interrupted = false;
    signal_nodes(Role::kCoordinator, SIGCONT);
    ASSERT_OK(epoch.commit());
  }
  EXPECT_EQ(count_pins(), 0);
  EXPECT_ERROR(container_->open_epoch(2, {"run"}), kEpochAborted, "interrupted");
}

TEST_F(LifecycleTest, InterruptedWriteAbortsItsEpoch) {
  std::atomic<bool> is_interrupted = false;
  Epoch epoch = *connect({.write_buffer_bytes = 64 << 10,
                          .should_interrupt = [&] { return is_interrupted.load(); }})
                     .open_container("test")
                     ->open_epoch(1, {"run"});
  const std::vector<double> values(1 << 20);
  ArrayWriter array =
      *epoch.require_array("array", {.shape = {values.size()}, .compression = false});
  signal_nodes(Role::kServer, SIGSTOP);
  is_interrupted = true;
  EXPECT_ERROR(array.write(Hyperslab{{0}, {values.size()}}, make_view(values)), kInterrupted, "");
  is_interrupted = false;
  signal_nodes(Role::kServer, SIGCONT);
  EXPECT_ERROR(epoch.commit(), kEpochAborted, "interrupted");
}

TEST_F(LifecycleTest, OneInterruptEndsAllThreadsOfParallelWork) {
  constexpr uint32_t kThreadCount = 4;
  std::atomic<bool> is_interrupt_pending = false;
  const Container container = *connect({.should_interrupt = [&] {
                                 return is_interrupt_pending.exchange(false);
                               }}).open_container("test");
  std::atomic<uint32_t> started_count = 0;
  const auto run_task = [&](uint32_t /*thread_index*/, uint64_t /*task_index*/) {
    if (++started_count == kThreadCount) is_interrupt_pending = true;
    const auto result = container.wait_for_epoch(1, std::chrono::seconds(30));
    EXPECT_ERROR(result, kInterrupted, "");
    return result.status();
  };
  EXPECT_ERROR(client::run_tasks({.thread_count = kThreadCount}, kThreadCount, run_task),
               kInterrupted, "");
  // Later calls, such as those that clean up, are not interrupted.
  EXPECT_ERROR(container.wait_for_epoch(1, std::chrono::milliseconds(200)), kTimeout, "");
}

TEST_F(LifecycleTest, BackgroundThreadsNeverPollForAnInterrupt) {
  const std::thread::id caller_id = std::this_thread::get_id();
  const Container container = *connect({.should_interrupt = [&] {
                                 return std::this_thread::get_id() != caller_id;
                               }}).open_container("test");
  const TemporaryDirectory output_directory;
  const std::array<std::string, 1> paths{"state"};
  const std::string contents(size_t{32} << 20, 'a');
  Checkpointer checkpointer = *container.start_checkpointer();
  for (const FileMode mode : {FileMode::kMove, FileMode::kCopy}) {
    ASSERT_OK(replace_file(output_directory.get_path() / "state", contents, 0600));
    Checkpoint checkpoint = *checkpointer.open_checkpoint();
    ASSERT_OK(checkpoint.epoch.add_files(output_directory.get_path(), paths, mode));
    ASSERT_OK(checkpoint.epoch.commit_async().get());
  }
  ASSERT_OK(container.acquire_snapshot()->restore_files(output_directory.get_path() / "in", paths));
}

TEST_F(LifecycleTest, WaitsForEpoch) {
  using std::chrono::milliseconds;
  const Container observer = *connect().open_container("test");
  EXPECT_ERROR(observer.wait_for_epoch(1, milliseconds(1)), kTimeout,
               "highest_committed_epoch is 0");
  std::jthread waiter([&] { EXPECT_EQ(*observer.wait_for_epoch(1), 3); });
  ASSERT_OK(commit_value(3, "key", "value"));
  EXPECT_EQ(*connect().open_container("test")->wait_for_epoch(2, milliseconds(0)), 3);
}

TEST_F(LifecycleTest, ThreadsShareOneSmallWriteBuffer) {
  constexpr uint32_t kThreadCount = 8;
  constexpr uint64_t kRowLength = 50'000;
  const Container container = *connect({.write_buffer_bytes = 64 << 10}).open_container("test");
  const auto run_rank = [&](uint32_t rank) {
    for (uint32_t number = 1; number <= 3; ++number) {
      Epoch epoch = *container.open_epoch(number, {"run", rank, kThreadCount});
      // A row exceeds the buffer only if it does not compress.
      std::vector<uint32_t> row(kRowLength);
      std::ranges::generate(row, std::mt19937(100 * number + rank));
      const Hyperslab slab{{rank, 0}, {1, kRowLength}};
      ASSERT_OK(epoch.require_array("rows", {DataType::kUint32, {kThreadCount, kRowLength}})
                    ->write(slab, make_view(row)));
      KeyValueWriter values = *epoch.require_key_value("values");
      for (int index = 0; index < 500; ++index) {
        ASSERT_OK(values.put(fmt::format("{}/{}", rank, index), std::to_string(number)));
      }
      ASSERT_OK(epoch.commit());

      const Snapshot snapshot = *container.acquire_snapshot({.epoch = number});
      std::vector<uint32_t> read_row(kRowLength);
      ASSERT_OK(snapshot.open_array("rows")->read(slab, {read_row.data(), 4 * kRowLength}));
      EXPECT_TRUE(read_row == row);
      const auto page =
          *snapshot.open_key_value("values")->list_keys({.limit = 10'000, .include_values = true});
      EXPECT_EQ(std::ranges::count(page.entries, std::to_string(number), &KeyValuePair::value),
                500 * kThreadCount);
    }
  };
  std::vector<std::jthread> threads;
  for (uint32_t rank = 0; rank < kThreadCount; ++rank) threads.emplace_back(run_rank, rank);
}

TEST_F(LifecycleTest, FutureOutlivesItsHandlesAndRefusesBlockingCallbacks) {
  Epoch last_rank = open_rank(1, 1, 2);
  const auto decision =
      connect().open_container("test")->open_epoch(1, {"run", 0, 2})->commit_async();
  Epoch later = open_epoch(2);
  const Future<Status> nested_call;
  later.commit_async().call_when_ready([&, nested_call](const Result<CommitResult>&) {
    nested_call.set_value(container_->get_committed_epoch().status());
  });
  ASSERT_OK(last_rank.commit());
  ASSERT_OK(decision.get());
  EXPECT_ERROR(nested_call.get(), kInvalidArgument, "callback");
}

TEST_F(LifecycleTest, ForkedChildCannotActForItsParent) {
  std::optional<Epoch> epoch = open_epoch(1);
  std::optional<Snapshot> snapshot = *container_->acquire_snapshot();
  const pid_t child = ::fork();
  if (child == 0) {
    const bool has_failed = !container_->get_committed_epoch().is_ok() &&
                            !epoch->commit_async().get().is_ok() && !snapshot->release().is_ok();
    epoch.reset();
    snapshot.reset();
    container_.reset();
    client_.reset();
    ::_exit(has_failed ? 0 : 1);
  }
  int wait_status = -1;
  ASSERT_EQ(::waitpid(child, &wait_status, 0), child);
  EXPECT_EQ(wait_status, 0);
  ASSERT_OK(epoch->commit());
  EXPECT_EQ(count_pins(), 1);
}

}  // namespace
}  // namespace epochstore::integration
