// Quotas with slow coordinators, and with a client that misreports its size.
#include <gtest/gtest-spi.h>

#include "client/epoch/sessions.h"
#include "common/coding.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

TEST_F(ClientFaultsTest, QueuedEpochAwaitsTheSpaceThatAPublicationFrees) {
  start_cluster(3);
  call_leader(
      fmt::format("update_container <container: 1 settings <retain_count: 1 quota_bytes: {}>>",
                  kArrayBytes * 5 / 2));
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto first = open_epoch(2);
  const auto second = open_epoch(3);
  for (RankWriter* writer : {first.get(), second.get()}) ASSERT_TRUE(write_array(*writer).is_ok());
  auto& disk = coordinator_node_.get_disk().get_options();
  disk.min_latency = disk.max_latency = 120ms;
  second->finish();
  first->finish();
  EXPECT_EQ(run(second->commit()).status().to_string(), "ok");
}

// A server with millions of entries would otherwise start that analysis only after minutes.
TEST_F(ClientFaultsTest, QueuedEpochRequestsAnAnalysisAfterThePublication) {
  start_cluster(3);
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 7 / 2));
  for (const EpochNumber epoch : {1, 2}) ASSERT_TRUE(commit_array(epoch).is_ok());
  const auto first = open_epoch(3);
  const auto second = open_epoch(4);
  for (RankWriter* writer : {first.get(), second.get()}) ASSERT_TRUE(write_array(*writer).is_ok());
  std::vector<EpochNumber> requested_epochs;
  simulation_.get_network().set_frame_observer(
      [&](const auto& /*source*/, const auto& /*target*/, std::string_view header) {
        wire::Message message;
        message.ParseFromString(std::string(header));
        for (const wire::ContainerDirective& entry : message.directive().containers()) {
          if (!entry.requests_analysis()) continue;
          requested_epochs.assign(entry.retained_epochs().begin(), entry.retained_epochs().end());
        }
      });
  auto& disk = coordinator_node_.get_disk().get_options();
  disk.min_latency = disk.max_latency = 120ms;
  server_nodes_[2]->pause();  // So no drop of digests causes a further directive.
  second->finish();
  first->finish();
  EXPECT_EQ(run(second->commit()).status().to_string(), "ok");
  simulation_.get_network().set_frame_observer({});
  EXPECT_THAT(requested_epochs, testing::ElementsAre(2, 3));
}

TEST_F(ClientFaultsTest, ConsecutiveCommitsKeepTheQuotaOnManyServers) {
  start_cluster(400, 5min, 400);
  call_leader("update_container <container: 1 settings <quota_bytes: 150000>>");
  int commit_count = 0;
  for (const EpochNumber epoch : {1, 2, 3}) {
    const auto writer = open_epoch(epoch);
    const ArraySpec spec{DataType::kUint8, {100'000}, {100'000}};
    const auto array = *run(writer->require_array(std::to_string(epoch), spec));
    std::string bytes;
    while (bytes.size() < 100'000) append_fixed(bytes, client_node_.generate_random());
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    ASSERT_TRUE(run(writer->write(*array, selection, {bytes.data(), bytes.size()})).is_ok());
    if (run(writer->commit()).is_ok()) ++commit_count;
  }
  EXPECT_EQ(commit_count, 1);
}

class ReadOnlyPinTest : public ClientFaultsTest {
 protected:
  // `write_epoch` replaces the previous epoch's data with data of the same size.
  void expect_pin_uses_no_quota(auto write_epoch) {
    start_cluster(3);
    call_leader("update_container <container: 1 settings <retain_count: 1>>");
    const auto commit_and_fetch_used_bytes = [&](EpochNumber epoch) {
      const auto writer = open_epoch(epoch);
      write_epoch(*writer, epoch);
      EXPECT_TRUE(run(writer->commit()).is_ok());
      simulation_.run_for(1min);
      return run(container_->get_quota())->used_bytes;
    };
    const uint64_t epoch_bytes = commit_and_fetch_used_bytes(1);
    ClientCore reader(simulation_.add_node("reader", {Access::kReadOnly, ContainerId(1), 1}),
                      cluster_, {});
    const auto snapshot = run(run(reader.open_container("test"))->acquire_snapshot({}));
    ASSERT_TRUE(snapshot.is_ok());
    const uint64_t used_bytes = commit_and_fetch_used_bytes(2);
    EXPECT_LT(used_bytes, epoch_bytes * 5 / 4);
    EXPECT_GT(used_bytes, epoch_bytes * 3 / 4);
  }

  void put_keys(RankWriter& writer, std::string_view value, int first_index = 0) {
    const auto table = *run(writer.require_key_value("table"));
    for (int index = first_index; index < first_index + 5000; ++index) {
      EXPECT_TRUE(run(writer.put(*table, std::to_string(index), value)).is_ok());
    }
  }
};

TEST_F(ReadOnlyPinTest, OverwrittenKeysUseNoQuota) {
  expect_pin_uses_no_quota([this](RankWriter& writer, EpochNumber) { put_keys(writer, "value"); });
}

// See journal/bugs/pins/read-only-pin-hides-named-data.md.
TEST_F(ReadOnlyPinTest, KnownIssueDataThatAnOlderNamedSnapshotSharesUsesQuota) {
  start_cluster(3);
  call_leader("update_container <container: 1 settings <retain_count: 1>>");
  const auto commit_keys = [&](EpochNumber epoch, bool has_keys) {
    const auto writer = open_epoch(epoch);
    if (has_keys) put_keys(*writer, std::to_string(epoch));
    EXPECT_TRUE(run(writer->commit()).is_ok());
    simulation_.run_for(1min);
    return run(container_->get_quota())->used_bytes;
  };
  const uint64_t epoch_bytes = commit_keys(1, /*has_keys=*/true);
  call_leader("create_named_snapshot <container: 1 name: 'paper'>");
  commit_keys(2, /*has_keys=*/false);
  ClientCore reader(simulation_.add_node("reader", {Access::kReadOnly, ContainerId(1), 1}),
                    cluster_, {});
  const auto snapshot = run(run(reader.open_container("test"))->acquire_snapshot({}));
  ASSERT_TRUE(snapshot.is_ok());
  const uint64_t used_bytes = commit_keys(3, /*has_keys=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(used_bytes, epoch_bytes * 7 / 4), "used_bytes");
}

TEST_F(ReadOnlyPinTest, SmallChunksUseNoQuota) {
  expect_pin_uses_no_quota([this](RankWriter& writer, EpochNumber epoch) {
    const std::string bytes(20'000, static_cast<char>(epoch));
    const auto array = *run(writer.require_array(
        "array", {.data_type = DataType::kUint8, .shape = {bytes.size()}, .chunk_shape = {4}}));
    if (epoch == 2) {
      EXPECT_TRUE(run(writer.clear(*array)).is_ok());
    }
    EXPECT_TRUE(
        run(writer.write(*array, Hyperslab{{0}, {bytes.size()}}, {bytes.data(), bytes.size()}))
            .is_ok());
  });
}

TEST_F(ReadOnlyPinTest, KeysOfADeletedObjectUseNoQuota) {
  expect_pin_uses_no_quota([this](RankWriter& writer, EpochNumber epoch) {
    if (epoch == 2) {
      EXPECT_TRUE(run(writer.delete_object("table")).is_ok());
    }
    put_keys(writer, "");
  });
}

TEST_F(ReadOnlyPinTest, DeletedKeysAndTheirTombstonesUseNoQuota) {
  expect_pin_uses_no_quota([this](RankWriter& writer, EpochNumber epoch) {
    put_keys(writer, "", static_cast<int>(epoch) * 10'000);
    const auto table = *run(writer.require_key_value("table"));
    for (int index = 10'000; epoch == 2 && index < 15'000; ++index) {
      EXPECT_TRUE(run(writer.delete_keys(*table, std::vector{std::to_string(index)})).is_ok());
    }
  });
}

TEST_F(ReadOnlyPinTest, TombstonesOfDeletedObjectsUseNoQuota) {
  start_cluster(3);
  call_leader("update_container <container: 1 settings <retain_count: 1>>");
  const auto replace_tables = [this](EpochNumber epoch) {
    const auto writer = open_epoch(epoch);
    for (int index = 0; index < 50; ++index) {
      EXPECT_TRUE(run(writer->delete_object(fmt::format("{}-{}", epoch - 1, index))).is_ok());
      const auto table = *run(writer->require_key_value(fmt::format("{}-{}", epoch, index)));
      for (int key = 0; key < 8; ++key) {
        EXPECT_TRUE(run(writer->put(*table, std::to_string(key), "value")).is_ok());
      }
    }
    EXPECT_TRUE(run(writer->commit()).is_ok());
    simulation_.run_for(1min);
  };
  replace_tables(1);
  const uint64_t first_epoch_bytes = run(container_->get_quota())->used_bytes;
  for (EpochNumber epoch = 2; epoch <= 12; ++epoch) replace_tables(epoch);
  const uint64_t bytes_without_pins = run(container_->get_quota())->used_bytes;

  ClientCore reader(simulation_.add_node("reader", {Access::kReadOnly, ContainerId(1), 1}),
                    cluster_, {});
  const auto container = *run(reader.open_container("test"));
  std::vector<decltype(run(container.acquire_snapshot({})))> snapshots;
  for (EpochNumber epoch = 13; epoch <= 24; ++epoch) {
    ASSERT_TRUE(snapshots.emplace_back(run(container.acquire_snapshot({}))).is_ok());
    replace_tables(epoch);
  }
  const uint64_t bytes_with_pins = run(container_->get_quota())->used_bytes;
  EXPECT_LT(bytes_with_pins, bytes_without_pins * 5 / 4);
  EXPECT_GT(bytes_with_pins, first_epoch_bytes * 3 / 4);
}

TEST_F(ClientFaultsTest, QuotaStopsAClientThatReportsNoBytes) {
  start_cluster(3);
  const ContainerClient container = *run(core_->create_container("small", {.quota_bytes = 1000}));
  const auto commit_elements = [&](EpochNumber epoch, bool reports_bytes) {
    const auto writer = *run(container.open_epoch(epoch, {"run"}));
    const std::string bytes(2000, 'x');
    const auto array = *run(writer->require_array("array", kSpec));
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    EXPECT_TRUE(run(writer->write(*array, selection, {bytes.data(), bytes.size()})).is_ok());
    writer->get_session()->adds_data = reports_bytes;
    return run(writer->commit()).status().to_string();
  };
  EXPECT_THAT(commit_elements(1, /*reports_bytes=*/true), testing::HasSubstr("quota_exceeded"));
  EXPECT_THAT(commit_elements(2, /*reports_bytes=*/false), testing::HasSubstr("quota_exceeded"));
}

TEST_F(ClientFaultsTest, QuotaBoundsTheTombstonesOfAbsentKeys) {
  start_cluster(3);
  const ContainerClient container = *run(core_->create_container("small", {.quota_bytes = 1000}));
  const auto writer = *run(container.open_epoch(1, {"run"}));
  for (int index = 0; index < 1000; ++index) {
    const std::string key = fmt::format("{:1000}", index);
    const Record record{.kind = RecordKind::kDeleteKey, .object = {1, 1}, .key = key};
    ASSERT_TRUE(run(writer->add_record(GroupId(0), record)).is_ok());
  }
  EXPECT_THAT(run(writer->commit()).status().to_string(), testing::HasSubstr("quota_exceeded"));
}

TEST_F(ClientFaultsTest, QuotaBoundsRepeatedEpochsOfMaintenancePuts) {
  start_cluster(3);
  const ContainerClient container = *run(core_->create_container("small", {.quota_bytes = 1000}));
  const std::string value(50'000, 'v');
  Status status;
  EpochNumber epoch = 0;
  while (status.is_ok() && epoch < 40) {
    const auto writer = *run(container.open_epoch(++epoch, {"run"}));
    const std::string key = std::to_string(epoch);
    ASSERT_TRUE(
        run(writer->add_record(GroupId(0), make_maintenance_put({1, 1}, key, value))).is_ok());
    status = run(writer->commit()).status();
  }
  EXPECT_THAT(status.to_string(), testing::HasSubstr("quota_exceeded"));
  EXPECT_LT(epoch, 20);
  EXPECT_TRUE(run((*run(container.open_epoch(++epoch, {"run"})))->commit()).is_ok());
}

TEST_F(ClientFaultsTest, ContainerFarAboveALoweredQuotaDeletesAllItsKeys) {
  constexpr int kKeyCount = 20'000;
  start_cluster(3);
  const auto change_keys = [&](EpochNumber epoch, int first_index, int end_index) {
    const auto writer = open_epoch(epoch);
    const auto table = *run(writer->require_key_value("table"));
    for (int index = first_index; index < end_index; ++index) {
      const std::string key = fmt::format("{:40}", index);
      EXPECT_TRUE(run(epoch == 1 ? writer->put(*table, key, std::string(40, 'v'))
                                 : writer->delete_keys(*table, {&key, 1}))
                      .is_ok());
    }
    return run(writer->commit()).status().to_string();
  };
  ASSERT_EQ(change_keys(1, 0, kKeyCount), "ok");
  ASSERT_TRUE(run(container_->set_quota(1)).is_ok());
  EXPECT_EQ(change_keys(2, 0, 1), "ok");
  simulation_.run_for(1min);
  EXPECT_EQ(change_keys(3, 1, kKeyCount), "ok");
}

// See journal/bugs/space/modified-client-bypasses-quota.md.
TEST_F(ClientFaultsTest, KnownIssueQuotaBoundsTheTombstonesOfAnUnfinishedEpoch) {
  start_cluster(3);
  const ContainerClient container = *run(core_->create_container("small", {.quota_bytes = 1000}));
  const auto writer = *run(container.open_epoch(1, {"run"}));
  Status status;
  for (int index = 0; index < 5000 && status.is_ok(); ++index) {
    const std::string key = fmt::format("{:1000}", index);
    const Record record{.kind = RecordKind::kDeleteKey, .object = {1, 1}, .key = key};
    status = run(writer->add_record(GroupId(0), record));
    if (index % 100 == 0) simulation_.run_for(1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.is_ok()), "status.is_ok()");
}

}  // namespace
}  // namespace epochstore::client
