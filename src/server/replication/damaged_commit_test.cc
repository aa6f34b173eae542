#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

void remove_segment_with(simulation::SimulatedNode& node, const std::string& value) {
  simulation::DiskImage image = node.get_disk().capture_image();
  const auto has_value = [&](const auto& file) {
    return file.second.find(value) != std::string::npos;
  };
  // A power loss can also have restored the input of a compaction.
  ASSERT_GE(std::erase_if(image, has_value), 1);
  node.get_disk().restore_image(image);
}

wire::LossList list_losses(ServerFixture& cluster, uint32_t server) {
  wire::Message request;
  request.mutable_list_losses()->set_container(ServerFixture::kContainer.value);
  return cluster.call_server(server, request)->message.loss_list();
}

void accept_loss(ServerFixture& cluster, uint32_t server) {
  const wire::LossList losses = list_losses(cluster, server);
  ASSERT_EQ(losses.reports_size(), 1);
  wire::Message request;
  request.mutable_accept_loss()->set_container(ServerFixture::kContainer.value);
  request.mutable_accept_loss()->set_fingerprint(losses.reports(0).fingerprint());
  ASSERT_TRUE(cluster.call_server(server, request).is_ok());
}

// A member that ends its own salvage first has other records, and a tombstone horizon above the
// others'.
TEST(ConcurrentSalvageTest, RepairOfAPeerDuringASalvageIsNoLoss) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ServerFixture cluster(seed);
    cluster.settings.segment_bytes = 16 << 10;  // Each value fills a segment.
    for (const uint32_t server : ServerFixture::kMembers) {
      cluster.crash_server(server);
      cluster.start_server(server);
    }
    cluster.simulation.run_for(1s);
    const auto make_value = [](uint32_t server) {
      return std::string(20'000, static_cast<char>('a' + server));
    };
    for (const uint32_t server : ServerFixture::kMembers) {
      cluster.write_to_servers(ServerFixture::kMembers,
                               cluster.make_put(1, std::to_string(server), make_value(server)));
    }
    cluster.commit_put(1, "key", "value");
    for (const uint32_t server : ServerFixture::kMembers) {
      cluster.crash_server(server);
      remove_segment_with(cluster.get_node(server), make_value(server));
    }
    cluster.drop_digests();
    for (const uint32_t server : ServerFixture::kMembers) {
      cluster.start_server(server);
    }
    for (simulation::Random& random = cluster.simulation.get_random();
         cluster.simulation.sum_metrics()["salvaged_replicas_total"] == 0;) {
      ASSERT_LT(cluster.simulation.get_elapsed(), ServerFixture::kTimeout);
      simulation::SimulatedNode& node = cluster.get_node(random.pick_value({0U, 0U, 1U, 2U}));
      node.pause();
      cluster.simulation.run_for(random.generate_below(20) * 1ms);
      node.resume();
      cluster.simulation.run_for(100us);
    }
    cluster.simulation.run_for(20s);
    for (const uint32_t server : ServerFixture::kMembers) {
      EXPECT_EQ(cluster.get_metric(server, "detected_losses_total"), 0);
      EXPECT_EQ(cluster.read_value(server, 1, std::to_string(server)), make_value(server));
    }
  }
}

// All members are down, and each has lost another segment of epoch 1.
class DifferentMissingSegmentsTest : public ServerFixture {
 protected:
  void SetUp() override {
    settings.segment_bytes = 16 << 10;  // Each value fills a segment.
    for (const uint32_t server : kMembers) {
      crash_server(server);
      start_server(server);
    }
    simulation.run_for(1s);
    for (const uint32_t server : kMembers) {
      values_.emplace_back(500'000, static_cast<char>('a' + server));
      write_to_servers(kMembers, make_put(1, std::to_string(server), values_[server]));
    }
    commit_put(1, "key", "value");
    for (const uint32_t server : kMembers) {
      crash_server(server);
      remove_segment_with(get_node(server), values_[server]);
    }
    drop_digests();
  }

  void set_free_bytes(uint32_t server, uint64_t free_bytes) {
    simulation::SimulatedDisk& disk = get_node(server).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes() + free_bytes;
  }

  void expect_repair() {
    ASSERT_TRUE(wait_for_metric(0, "salvaged_replicas_total"));
    ASSERT_EQ(get_metric(0, "accepted_losses_total"), 0);
    EXPECT_TRUE(read_value(0, 1, "0") == values_[0]);
  }

  void expect_no_loss_with_free_bytes(uint64_t free_bytes) {
    for (const uint32_t server : kMembers) {
      set_free_bytes(server, free_bytes);
      start_server(server);
    }
    simulation.run_for(60s);
    for (const uint32_t server : kMembers)
      EXPECT_EQ(get_metric(server, "detected_losses_total"), 0);
    set_free_bytes(0, 1 << 30);
    expect_repair();
  }

  std::vector<std::string> values_;
};

TEST_F(DifferentMissingSegmentsTest, UnionWithoutSpaceForItsPayloadsIsNoLoss) {
  expect_no_loss_with_free_bytes(1 << 20);
}

TEST_F(DifferentMissingSegmentsTest, UnionWithoutSpaceForItsIndexIsNoLoss) {
  expect_no_loss_with_free_bytes(0);
}

TEST_F(DifferentMissingSegmentsTest, AcceptanceDoesNotDiscardDataThatHasReturned) {
  const simulation::DiskImage image = get_node(1).get_disk().capture_image();
  for (const uint32_t server : {1U, 2U}) remove_segment_with(get_node(server), values_[0]);
  for (const uint32_t server : kMembers) start_server(server);
  ASSERT_TRUE(wait_for_metric(0, "detected_losses_total"));
  crash_server(1);
  get_node(1).get_disk().restore_image(image);
  set_free_bytes(1, 1 << 20);  // So it cannot repair itself first.
  set_free_bytes(2, 1 << 20);
  start_server(1);
  simulation.run_for(2s);  // The next salvage is due after lag_timeout.
  accept_loss(*this, 0);
  expect_repair();
}

// All members are down, and have lost the segment of epoch 2.
class LostSegmentTest : public ServerFixture {
 protected:
  void SetUp() override {
    for (int index = 0; index < 100; ++index) {
      write_to_servers(kMembers, make_put(1, std::to_string(index), std::string(50'000, 'a')));
    }
    commit_put(1, "key", "value");
    commit_put(2, "lost", lost_value_);
    for (const uint32_t server : kMembers) crash_server(server);
    drop_digests();
    intact_image_ = get_node(0).get_disk().capture_image();
    for (const uint32_t server : kMembers) remove_segment_with(get_node(server), lost_value_);
  }

  const std::string lost_value_ = std::string(100, 'b');
  simulation::DiskImage intact_image_;  // Of server 0.
};

TEST_F(LostSegmentTest, LackOfSpaceDoesNotHideTheLoss) {
  for (const uint32_t server : kMembers) {
    simulation::SimulatedDisk& disk = get_node(server).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes() + (2 << 20);
    start_server(server);
  }
  EXPECT_TRUE(wait_for_metric(1, "detected_losses_total"));
  get_node(1).get_disk().get_options().capacity_bytes = 1 << 30;
  simulation.run_for(2s);
  accept_loss(*this, 1);
  EXPECT_TRUE(wait_for_metric(1, "accepted_losses_total"));
}

// `loss accept` addresses another member only if the report has a repair error.
TEST_F(LostSegmentTest, FailingFlushOfAnAcceptedLossIsReported) {
  for (const uint32_t server : kMembers) start_server(server);
  ASSERT_TRUE(wait_for_metric(0, "detected_losses_total"));
  auto& options = get_node(0).get_disk().get_options();
  options.min_latency = options.max_latency = 100ms;
  accept_loss(*this, 0);
  // The installation makes the group readable before it syncs the manifest.
  for (int count = 0; read_value(0, 2, "lost") != "<data_lost>"; ++count) {
    ASSERT_LT(count, 100'000);
    simulation.run_for(1ms);
  }
  options.sync_failure_probability = 1;
  ASSERT_TRUE(wait_for_metric(0, "transfer_flush_retries_total"));
  const wire::LossList losses = list_losses(*this, 0);
  ASSERT_EQ(losses.reports_size(), 1);
  EXPECT_TRUE(losses.reports(0).has_repair_error());
  options.sync_failure_probability = 0;
  ASSERT_TRUE(wait_for_metric(0, "salvaged_replicas_total"));
  EXPECT_EQ(list_losses(*this, 0).reports_size(), 0);
}

TEST_F(LostSegmentTest, PauseAfterALongSalvageDoesNotDelayATransfer) {
  for (const uint32_t server : kMembers) start_server(server);
  auto& options = get_node(1).get_disk().get_options();
  const auto initial_options = options;
  options.min_latency = options.max_latency = 100ms;
  ASSERT_TRUE(
      simulation.run_until([&] { return get_metric(1, "detected_losses_total") != 0; }, 600s));
  options = initial_options;
  crash_server(0);
  get_node(0).get_disk().restore_image(intact_image_);
  start_server(0);
  simulation.run_for(20s);
  EXPECT_EQ(read_value(1, 2, "lost"), lost_value_);
}

// The parameter is the value size, which decides whether batches are packed or stored verbatim.
class DamagedCommitTest : public ServerFixture, public testing::WithParamInterface<size_t> {
 protected:
  static std::string make_value(uint32_t index) {
    return std::string(GetParam(), static_cast<char>('a' + index));
  }

  // Epoch 1 has one key per member. With `divides_segments`, each is in a segment of its own.
  void certify_epoch(const ServerList& servers, bool divides_segments = false) {
    for (const uint32_t index : kMembers) {
      write_to_servers(servers, make_put(1, std::to_string(index), make_value(index)));
      if (!divides_segments) continue;
      for (const uint32_t server : servers) {
        ASSERT_TRUE(shut_down_server(server).is_ok());
        start_server(server);
      }
      simulation.run_for(1s);
    }
    seal_epoch(1);
    for (const uint32_t server : servers) ASSERT_TRUE(wait_for_certificate(server, 1));
  }

  void remove_different_segments() {
    for (const uint32_t server : kMembers)
      remove_segment_with(get_node(server), make_value(server));
  }

  void expect_intact_replicas() {
    simulation.run_for(kTimeout);
    for (const uint32_t server : kMembers) {
      for (const uint32_t index : kMembers) {
        EXPECT_TRUE(read_value(server, 1, std::to_string(index)) == make_value(index))
            << "server " << server << ", key " << index;
      }
    }
  }
};

TEST_P(DamagedCommitTest, SurvivesDifferentBitFlipsOnAllMembersBeforeTheInstallation) {
  certify_epoch(kMembers);
  for (const uint32_t server : kMembers) crash_server(server);
  commit_epoch(1);
  for (const uint32_t server : kMembers) corrupt_value(server, make_value(server));
  for (const uint32_t server : kMembers) start_server(server);
  expect_intact_replicas();
}

TEST_P(DamagedCommitTest, SurvivesDifferentMissingSegmentsBeforeTheInstallation) {
  certify_epoch(kMembers, /*divides_segments=*/true);
  for (const uint32_t server : kMembers) crash_server(server);
  commit_epoch(1);
  remove_different_segments();
  for (const uint32_t server : kMembers) start_server(server);
  expect_intact_replicas();
}

TEST_P(DamagedCommitTest, SurvivesDifferentMissingSegmentsAfterTheInstallation) {
  certify_epoch(kMembers, /*divides_segments=*/true);
  commit_epoch(1);
  for (const uint32_t server : kMembers) ASSERT_TRUE(wait_for_install(server, 1));
  simulation.run_for(1s);
  for (const uint32_t server : kMembers) crash_server(server);
  drop_digests();
  remove_different_segments();
  for (const uint32_t server : kMembers) start_server(server);
  expect_intact_replicas();
  for (const uint32_t server : kMembers) EXPECT_EQ(get_metric(server, "detected_losses_total"), 0);
}

TEST_P(DamagedCommitTest, SurvivesDamageToEitherManifestAfterItsDigestWasDropped) {
  certify_epoch(kMembers);
  commit_epoch(1);
  for (const uint32_t server : kMembers) ASSERT_TRUE(wait_for_install(server, 1));
  for (const uint32_t server : kMembers) crash_server(server);
  drop_digests();
  const simulation::DiskImage image = get_node(0).get_disk().capture_image();
  for (const char* name : {"MANIFEST-0", "MANIFEST-1"}) {
    get_node(0).get_disk().restore_image(image);
    get_node(0).get_disk().flip_bit(name, 0);
    start_server(0);
    simulation.run_for(1s);
    EXPECT_TRUE(read_value(0, 1, "0") == make_value(0)) << name;
    crash_server(0);
  }
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, DamagedCommitTest, testing::Values(100, 20'000));

}  // namespace
}  // namespace epochstore::server
