// No step of the event loop may take long, at ten times the usual counts of records and segments.
#include <gtest/gtest.h>

#include "simulated_runtime/step_watchdog.h"
#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;
using simulation::StepWatchdog;

// The watchdog sees only events, so `start` gets an event of its own.
void check_steps(simulation::Simulation& simulation, const TestStore& store,
                 std::string_view subject, absl::FunctionRef<void()> start,
                 absl::FunctionRef<void()> finish) {
  const StepWatchdog watchdog(simulation);
  const auto timer = store.get_runtime().start_timer({}, [start] { start(); });
  simulation.run_for(1ms);
  finish();
  fmt::print("{}: longest step {:.1f} ms, total {:.0f} ms\n", subject,
             watchdog.get_longest_step_ms(), watchdog.get_total_ms());
  EXPECT_LT(watchdog.get_longest_step_ms(), StepWatchdog::kMaxStepMs) << subject;
}

// Each epoch appends to two objects, and stays one segment with records of every group.
class ManySegmentsTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kGroupCount = 30;
  static constexpr ObjectId kDeletedObject{6, 6};

  ManySegmentsTest() {
    const char* const count_text = std::getenv("STORAGE_TEST_SEGMENT_COUNT");
    const EpochNumber segment_count = count_text != nullptr ? std::stoull(count_text) : 2000;
    while (epoch_ < segment_count) {
      commit_records([&](uint32_t group) {
        std::vector records{make_write(epoch_, 0, "kept")};
        if (group == epoch_ % kGroupCount) {
          records.push_back(make_write(epoch_, 0, std::string(48 << 10, 'd')));
          records.back().object = kDeletedObject;
        }
        return records;
      });
    }
  }

  void commit_records(absl::FunctionRef<std::vector<OwnedRecord>(uint32_t group)> make_records) {
    ++epoch_;
    std::vector<Batch> batches;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      std::vector<OwnedRecord> records = make_records(group);
      batches.push_back(make_batch({kContainer, epoch_, GroupId(group), {0, 1, 0}}, records));
      ASSERT_TRUE(store_->append_batch(batches.back()).is_ok());
    }
    ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, epoch_)).is_ok());
    for (const Batch& batch : batches) {
      const ReplicaId replica{kContainer, batch.header.group};
      ASSERT_TRUE(store_->install_epoch(replica, epoch_, compute_digest({batch})));
      store_->retain_batches(replica, epoch_, epoch_);
    }
  }

  void check_background_work(std::string_view subject, absl::FunctionRef<void()> start) {
    check_steps(simulation_, store_, subject, start, [&] {
      simulation_.run_for(1min);
      ASSERT_TRUE(
          simulation_.run_until([&] { return !store_->get_usage().has_background_work; }, 1h));
    });
  }
  void retain_last_epoch() { store_->set_retained_epochs(kContainer, epoch_, {epoch_}); }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", {.memory_bytes = 1 << 30, .segment_bytes = 256 << 10}};
  EpochNumber epoch_ = 0;
};

TEST_F(ManySegmentsTest, NoStepIsLong) {
  check_background_work("analysis", [&] { retain_last_epoch(); });
  TestStore target(simulation_, "target");
  check_steps(
      simulation_, store_, "transfer", [] {},
      [&] { EXPECT_TRUE(target.import_replica(store_, kReplica, 0).is_ok()); });
  check_steps(
      simulation_, store_, "salvage", [] {},
      [&] {
        const auto stream = store_->open_salvage_export(kReplica, {{epoch_}, epoch_});
        while (!simulation_.run_task(stream->read_part(1 << 20))->empty()) continue;
      });
  const double segment_count = store_.get_metric("storage_segment_count");
  commit_records([](uint32_t) {
    return std::vector<OwnedRecord>{{RecordKind::kEraseObject, kDeletedObject}};
  });
  check_background_work("deletion", [&] { retain_last_epoch(); });
  EXPECT_GT(store_.get_metric("storage_punched_segments_total"), 0.9 * segment_count);
  check_background_work("rewind", [&] { store_->rewind_replica(kReplica, epoch_ / 2); });
  for (uint32_t group = 0; group < kGroupCount; group += kGroupCount / 2) {
    check_background_work("drop", [&] {
      for (uint32_t index = 0; index < kGroupCount / 2; ++index) {
        store_->drop_replica({kContainer, GroupId(group + index)});
      }
    });
  }
}

TEST_F(ManySegmentsTest, OneStepRemovesABoundedNumberOfSegments) {
  commit_records([](uint32_t /*group*/) {
    return std::vector<OwnedRecord>{{RecordKind::kEraseObject, kObject},
                                    {RecordKind::kEraseObject, kDeletedObject}};
  });
  retain_last_epoch();
  double segment_count = store_.get_metric("storage_segment_count");
  double max_removed_count = 0;
  ASSERT_TRUE(simulation_.run_until(
      [&] {
        const double count = store_.get_metric("storage_segment_count");
        max_removed_count =
            std::max(max_removed_count, std::exchange(segment_count, count) - count);
        return count <= 1;
      },
      1h));
  EXPECT_LE(max_removed_count, 1024);
}

using ManyRecordsTest = CodedStoreTest;

TEST_F(ManyRecordsTest, TransferOmitsTheFreedColumnsOfAChunkInShortSteps) {
  constexpr uint32_t kColumnCount = 2048;
  constexpr uint32_t kRowCount = 256;
  start_group(4, {.memory_bytes = 1 << 30});
  coding_.chunk_cell_bytes = kColumnCount * 4;
  std::vector<OwnedRecord> columns;
  for (uint32_t column = 0; column < kColumnCount; ++column) {
    RunList runs;
    while (runs.size() < kRowCount) {
      runs.push_back({(static_cast<uint32_t>(runs.size()) * kColumnCount + column) * 4, 4});
    }
    columns.push_back(make_write(0, 0, generate_bytes(random_, count_bytes(runs))));
    columns.back().region = encode_region(runs);
  }
  commit_epoch(columns);
  const TestStore& source = members_[1]->store;
  const auto output = source->open_export(kReplica, 0, kMaxEpoch, ExportTarget{0});
  commit_epoch(columns);
  measure_used_bytes();

  const StepWatchdog watchdog(simulation_);
  EXPECT_TRUE(simulation_.run_task(output->read_part(256 << 10))->empty());
  EXPECT_EQ(sum_metric("storage_omitted_coded_records_total"), kColumnCount);
  fmt::print("longest step {:.1f} ms, total {:.0f} ms\n", watchdog.get_longest_step_ms(),
             watchdog.get_total_ms());
  EXPECT_LT(watchdog.get_longest_step_ms(), StepWatchdog::kMaxStepMs);
  // An overlay per record would take seconds.
  EXPECT_LT(watchdog.get_total_ms(), 10 * StepWatchdog::kMaxStepMs);
}

}  // namespace
}  // namespace epochstore::storage::testing
