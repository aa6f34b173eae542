#include "storage/manifest/replica_table.h"

#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

// A table on a simulated disk, whose segments have no files.
class ManifestLogTest : public ::testing::TestWithParam<int> {
 protected:
  ManifestLogTest() {
    EXPECT_TRUE(simulation_.run_task(table_.load_manifest({})).is_ok());
    table_.start();
    // Makes the snapshot large enough for about 15 edits to follow it.
    table_.set_metadata("padding", std::string(60'000, 'p'));
  }

  uint64_t draw_number(uint64_t limit) { return node_.generate_random() % limit; }

  std::shared_ptr<Segment> make_segment() {
    disk::SegmentInfo info;
    info.set_id(context_.segment_ids.allocate_id());
    info.set_container(kContainer.value);
    info.set_index_offset(1 << 20);
    info.set_directory_offset(1 << 20);
    auto segment = std::make_shared<Segment>(context_, info);
    segment->mark_durable();
    return segment;
  }

  void apply_random_change() {
    const ReplicaId id{kContainer, GroupId(static_cast<uint32_t>(draw_number(3)))};
    const Replica replica = table_.get_replica(id);
    const auto segment =
        replica.segments.empty() ? nullptr : replica.segments[draw_number(replica.segments.size())];
    switch (draw_number(12)) {
      case 0:
        return draw_number(2) == 0 ? table_.drop_replica(id) : table_.clear_replica(id);
      case 1:
        return table_.set_installed_through(id, replica.state.installed_through + 1);
      case 2:
        return table_.raise_tombstone_horizon(id, draw_number(100));
      case 3:
        return table_.set_metadata(std::to_string(draw_number(3)),
                                   std::string(draw_number(3), 'v'));
      case 4:
        if (segment) table_.remove_segments(id, {segment->info.id()});
        return;
      case 5:
        if (segment && !segment->has_pending_groups()) {
          table_.add_holes(ContainerId(segment->info.container()),
                           {{segment->info.id(), segment->info.holes() + '\1'}});
        }
        return;
      case 6:
        pending_segments_.push_back(make_segment());
        pending_segments_.back()->add_pending_group();
        if (draw_number(2) == 0) return table_.add_segments(id, {pending_segments_.back()});
        return table_.list_pending_segment(pending_segments_.back());
      case 7:
        if (pending_segments_.empty()) return;
        pending_segments_.back()->remove_pending_group();
        pending_segments_.pop_back();
        return;
      default:
        return table_.add_segments(id, {make_segment()});
    }
  }

  // Returns the expected result of load_state() once the update is durable.
  std::string start_random_update() {
    for (uint64_t count = draw_number(6); count != 0; --count) apply_random_change();
    table_.set_metadata("update", std::to_string(++update_count_));
    disk::Manifest expected;
    expected.set_next_segment_id(context_.segment_ids.get_next_id());
    std::map<uint64_t, const Segment*> segments;
    for (const auto& segment : pending_segments_) segments[segment->info.id()] = segment.get();
    for (const auto& [id, replica] : table_.get_replicas()) {
      disk::Manifest::Replica& entry = *expected.add_replicas();
      entry.set_container(id.container.value);
      entry.set_group(id.group.value);
      entry.set_installed_through(replica.state.installed_through);
      entry.set_tombstone_horizon(replica.tombstone_horizon);
      for (const auto& segment : replica.segments) {
        entry.add_segments(segment->info.id());
        segments[segment->info.id()] = segment.get();
      }
    }
    for (const auto& [id, segment] : segments) {
      disk::Manifest::Segment& entry = *expected.add_segments();
      *entry.mutable_info() = segment->info;
      entry.set_has_pending_batches(segment->has_pending_groups());
    }
    for (const auto& [key, value] : table_.get_metadata()) {
      disk::Manifest::Metadata& entry = *expected.add_metadata();
      entry.set_key(key);
      entry.set_value(value.substr(0, 8));
    }
    return expected.SerializeAsString();
  }

  std::string load_state() {
    StoreContext context{node_, disk_};
    ManifestFile file(context);
    const auto files = simulation_.run_task(disk_.list_files());
    disk::Manifest manifest = *simulation_.run_task(file.load_manifest(*files));
    for (auto& entry : *manifest.mutable_metadata()) entry.set_value(entry.value().substr(0, 8));
    return manifest.SerializeAsString();
  }

  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  simulation::SimulatedNode& node_ = simulation_.add_node("server");
  simulation::SimulatedDisk& disk_ = node_.get_disk();
  StoreContext context_{node_, disk_};
  ReplicaTable table_{context_};
  SegmentList pending_segments_;
  int update_count_ = 0;
};

// The aggregator caches its count of dead bytes under the revision.
TEST_P(ManifestLogTest, SumOfSegmentBytesRepeatsNoRevisionAfterItsLastSegment) {
  const ReplicaId id{kContainer, GroupId(0)};
  table_.add_segments(id, {make_segment()});
  const uint64_t revision = table_.get_segment_bytes(kContainer).revision;
  table_.drop_replica(id);
  EXPECT_NE(table_.get_segment_bytes(kContainer).revision, revision);
  table_.add_segments(id, {make_segment()});
  EXPECT_NE(table_.get_segment_bytes(kContainer).revision, revision);
}

TEST_P(ManifestLogTest, EditsReproduceTheTableAcrossFailedWrites) {
  while (update_count_ < 200) {
    if (draw_number(25) == 0) {
      disk_.get_options().write_failure_probability = 1;
      start_random_update();
      ASSERT_FALSE(simulation_.run_task(table_.persist_changes()).is_ok());
      disk_.get_options().write_failure_probability = 0;
    }
    const std::string expected = start_random_update();
    ASSERT_TRUE(simulation_.run_task(table_.persist_changes()).is_ok());
    ASSERT_EQ(load_state(), expected) << "update " << update_count_;
    uint64_t stored_bytes = 0;
    for (const auto& [id, replica] : table_.get_replicas()) {
      ASSERT_EQ(replica.state.durable_through, replica.state.installed_through);
      for (const auto& segment : replica.segments) stored_bytes += segment->get_stored_bytes();
    }
    ASSERT_EQ(table_.get_segment_bytes(kContainer).stored_bytes, stored_bytes);
  }
  EXPECT_LT(node_.get_metrics().get_series("storage_manifest_snapshots_total"), 50);
}

TEST_P(ManifestLogTest, DamageAnywhereLosesNoUpdate) {
  std::string state;
  while (update_count_ < 20 + 3 * GetParam()) {
    state = start_random_update();
    ASSERT_TRUE(simulation_.run_task(table_.persist_changes()).is_ok());
  }
  std::set<std::string> loaded_states;
  for (const auto& [name, contents] : disk_.capture_image()) {
    for (size_t offset = 20; offset < contents.size(); offset += kDiskBlockBytes) {
      disk_.flip_bit(name, offset);
      loaded_states.insert(load_state());
      disk_.flip_bit(name, offset);
    }
  }
  EXPECT_EQ(loaded_states, std::set{state});
}

TEST_P(ManifestLogTest, DamageToOtherBytesOfBothFilesLosesNoUpdate) {
  std::string state;
  while (update_count_ < 20 + 3 * GetParam()) {
    state = start_random_update();
    ASSERT_TRUE(simulation_.run_task(table_.persist_changes()).is_ok());
  }
  const size_t file_bytes = disk_.capture_image().at("MANIFEST-0").size();
  // The first of these offsets within a frame is in its header, which the files do not share.
  for (const size_t first_offset : {size_t{20}, size_t{30}}) {
    for (size_t block_offset = 0; block_offset < file_bytes; block_offset += kDiskBlockBytes) {
      for (const size_t second_offset : {size_t{100}, block_offset + 100}) {
        const auto flip_bits = [&] {
          disk_.flip_bit("MANIFEST-0", block_offset + first_offset);
          disk_.flip_bit("MANIFEST-1", second_offset);
        };
        flip_bits();
        ASSERT_TRUE(load_state() == state) << block_offset + first_offset << " " << second_offset;
        flip_bits();
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManifestLogTest, ::testing::Range(1, 9));

// Returns the mean over enough commits to include snapshots.
double measure_bytes_per_commit(uint64_t idle_container_count) {
  constexpr EpochNumber kCommitCount = 1000;
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server");
  const auto commit_key = [&](ContainerId container, EpochNumber epoch) {
    const ReplicaId replica{container, GroupId(0)};
    EXPECT_TRUE(
        store.commit_batches(replica, epoch, {make_put_batch(replica, epoch, 0, "key", "value")})
            .is_ok());
    store->set_metadata(std::to_string(container.value), fmt::format("{:500}", epoch));
    store->set_retained_epochs(container, epoch, {epoch});
  };
  for (uint64_t index = 0; index < idle_container_count; ++index) {
    commit_key(ContainerId(100 + index), 1);
  }
  const double initial_bytes = store.get_metric("storage_written_bytes_total");
  for (EpochNumber epoch = 1; epoch <= kCommitCount; ++epoch) {
    commit_key(kContainer, epoch);
    simulation.run_for(100ms);
  }
  return (store.get_metric("storage_written_bytes_total") - initial_bytes) / kCommitCount;
}

TEST(ManifestCostTest, BytesPerCommitDoNotGrowWithIdleContainers) {
  const double many_container_bytes = measure_bytes_per_commit(1000);
  EXPECT_LT(many_container_bytes, 1.5 * measure_bytes_per_commit(30));
  // A snapshot of a single block needs no edits.
  EXPECT_LT(many_container_bytes, 3 * measure_bytes_per_commit(0));
}

}  // namespace
}  // namespace epochstore::storage::testing
