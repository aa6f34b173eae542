// The base rule for clients that share a run, but do not all join each of its epochs.
#include "client/session/sessions.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// `container_` has committed epoch 2, and run "other" has updated the key "total" in epoch 3.
class SharedRunTest : public ClientFaultsTest {
 protected:
  SharedRunTest() {
    start_cluster(3);
    peer_core_.emplace(simulation_.add_node("peer"), cluster_, CoreOptions());
    peer_ = *run(peer_core_->open_container("test"));
    EXPECT_TRUE(commit_key(*peer_, 1, "total", {"other"}).is_ok());
    EXPECT_TRUE(commit_key(*container_, 2, "log", {"job"}).is_ok());
    EXPECT_TRUE(commit_key(*peer_, 3, "total", {"other"}).is_ok());
  }

  Status commit_key(const ContainerClient& container, EpochNumber epoch, std::string_view key,
                    const EpochOptions& options) {
    const auto writer = *run(container.open_epoch(epoch, options));
    RETURN_IF_ERROR(run(writer->put(**run(writer->require_key_value("table")), key, "value")));
    return run(writer->commit()).status();
  }

  void expect_stale_update_aborts() {
    EXPECT_THAT(commit_key(*container_, 6, "total", {"job"}).to_string(),
                testing::HasSubstr("epoch 3 of run \"other\" has since updated"));
  }

  std::optional<ClientCore> peer_core_;
  std::optional<ContainerClient> peer_;
};

TEST_F(SharedRunTest, UpdateByAPeerBeforeTheLastOwnCommitHidesNoConflict) {
  ASSERT_TRUE(commit_key(*peer_, 4, "total", {"job"}).is_ok());
  ASSERT_TRUE(commit_key(*container_, 5, "log", {"job"}).is_ok());
  expect_stale_update_aborts();
}

TEST_F(SharedRunTest, UpdateByAPeerAfterTheLastOwnCommitHidesNoConflict) {
  ASSERT_TRUE(commit_key(*container_, 4, "log", {"job"}).is_ok());
  ASSERT_TRUE(commit_key(*peer_, 5, "total", {"job"}).is_ok());
  expect_stale_update_aborts();
}

TEST_F(SharedRunTest, JoinedUpdateIsTheBaseOfAnEpochWithFewerRanks) {
  const auto writer = *run(
      peer_->open_epoch(4, {.run_id = "job", .rank = 1, .writer_count = 2, .independent = true}));
  TaskScope tasks;
  tasks.spawn(writer->commit(),
              [](const Result<CommitResult>& result) { EXPECT_TRUE(result.is_ok()); });
  ASSERT_TRUE(
      commit_key(*container_, 4, "total", {.run_id = "job", .writer_count = 2, .independent = true})
          .is_ok());
  EXPECT_EQ(commit_key(*container_, 5, "total", {"job"}).to_string(), "ok");
}

// A forked child creates the task of a call and never runs it. It may have inherited a locked
// mutex.
TEST_F(SharedRunTest, ReadIsRecordedOnlyWhenItsTaskRuns) {
  const auto writer = open_epoch(4);
  const ReadItems& read_items = writer->get_session()->epoch->container->read_items;
  const WriteSet::Item item{WriteSet::hash_object("table"), WriteSet::hash_key("total")};
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const ReadableObject table = *run(snapshot->open_key_value("table"));
  const std::vector<std::string> keys{"total"};
  auto read = snapshot->get_many(table, keys);
  const auto listing = snapshot->list_keys(table, {});
  EXPECT_FALSE(read_items.contains_item(item));
  ASSERT_TRUE(run(std::move(read)).is_ok());
  EXPECT_TRUE(read_items.contains_item(item));
}

}  // namespace
}  // namespace epochstore::client
