// Reads from servers that other clients keep busy. All durations are simulated.
#include "common/coding.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// Reads that start at different times share no request.
Task<Status> read_element(Runtime& runtime, const SnapshotReader& snapshot,
                          const ReadableObject& array, size_t offset, char& element) {
  co_await runtime.sleep_for(std::chrono::microseconds(offset >> 16));
  const Selection selection = Hyperslab{{offset}, {1}};
  co_return co_await snapshot.read(array, selection, {&element, 1});
}

class ReadLoadTest : public ClientFaultsTest {
 protected:
  static constexpr uint32_t kReaderCount = 96;
  static constexpr size_t kDataBytes = size_t{48} << 20;
  static constexpr size_t kReadBytes = 40'000;

  // Returns the seconds in which the readers take their parts of the array, in cut chunks.
  double run_restart() {
    std::vector<Task<Status>> reads;
    for (uint32_t index = 0; index < kReaderCount; ++index) {
      SimulatedNode& node = simulation_.add_node(fmt::format("reader-{}", readers_.size()));
      reads.push_back(read_part(readers_.emplace_back(node, cluster_, CoreOptions()), index));
    }
    const Duration duration = measure_duration([&] {
      for (const Status& status : run(wait_for_all(std::move(reads)))) {
        EXPECT_EQ(status.to_string(), "ok");
      }
    });
    return std::chrono::duration<double>(duration).count();
  }

  void commit_data(std::string data, bool compression) {
    data_ = std::move(data);
    ArraySpec spec = kSpec;
    spec.shape = {kDataBytes};
    spec.compression = compression;
    const auto writer = open_epoch(1);
    const auto array = *run(writer->require_array("array", spec));
    ASSERT_TRUE(
        run(writer->write(*array, Hyperslab{{0}, {kDataBytes}}, {data_.data(), data_.size()}))
            .is_ok());
    ASSERT_TRUE(run(writer->commit()).is_ok());
  }

  void start_limited_cluster(const std::vector<uint64_t>& link_bytes_per_second) {
    start_cluster(link_bytes_per_second.size());
    for (size_t index = 0; const uint64_t rate : link_bytes_per_second) {
      server_nodes_[index++]->attach_link(
          std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{rate, 2'000'000}));
    }
  }

  // Returns the seconds in which one client reads the whole array.
  double read_array() {
    const auto snapshot = *run(container_->acquire_snapshot({}));
    const ReadableObject array = *run(snapshot->open_array("array"));
    const Selection selection = Hyperslab{{0}, {kDataBytes}};
    std::string bytes(kDataBytes, '\0');
    const Duration duration = measure_duration([&] {
      EXPECT_TRUE(run(snapshot->read(array, selection, {bytes.data(), bytes.size()})).is_ok());
    });
    EXPECT_TRUE(bytes == data_);
    return std::chrono::duration<double>(duration).count();
  }

  std::string generate_data() {
    std::string data;
    while (data.size() < kDataBytes) append_fixed(data, client_node_.generate_random());
    return data;
  }

  double get_sent_bytes(uint32_t server) {
    return server_nodes_[server]->get_metrics().get_series("client_read_bytes_total");
  }

 private:
  Task<Status> read_part(ClientCore& core, uint32_t index) {
    auto container = *co_await core.open_container("test");
    const auto snapshot = *co_await container.acquire_snapshot({});
    const ReadableObject array = *co_await snapshot->open_array("array");
    const size_t end = (index + 1) * (kDataBytes / kReaderCount);
    for (size_t offset = index * (kDataBytes / kReaderCount); offset < end; offset += kReadBytes) {
      std::string bytes(std::min(kReadBytes, end - offset), '\0');
      const Selection selection = Hyperslab{{offset}, {bytes.size()}};
      CO_RETURN_IF_ERROR(co_await snapshot->read(array, selection, {bytes.data(), bytes.size()}));
      EXPECT_TRUE(bytes == data_.substr(offset, bytes.size()));
    }
    co_return Status();
  }

  std::string data_;
  std::deque<ClientCore> readers_;
};

TEST_F(ReadLoadTest, OtherReplicasTakeTheReadsOfAServerWithABacklog) {
  start_limited_cluster({6'250'000, 25'000'000, 25'000'000});
  std::string data(kDataBytes, '\0');
  for (char& byte : data) byte = static_cast<char>(client_node_.generate_random());
  commit_data(std::move(data), false);
  simulation_.run_for(1min);
  // A third of the bytes would take the first server 2.7 s; all links together need 0.9 s.
  EXPECT_LT(run_restart(), 1.7);
  EXPECT_GT(simulation_.sum_metrics()["declined_reads_total"], 0);
  EXPECT_LT(get_sent_bytes(0) + get_sent_bytes(1) + get_sent_bytes(2), 1.05 * kDataBytes);
}

TEST_F(ReadLoadTest, CutRecordsAreCompressedWhileTheLinksAreTheLimit) {
  start_limited_cluster({12'500'000, 12'500'000, 12'500'000});
  std::string data(kDataBytes, '\0');
  for (char& byte : data) byte = static_cast<char>(client_node_.generate_random() % 4);
  commit_data(std::move(data), true);
  run_restart();
  EXPECT_LT(get_sent_bytes(0) + get_sent_bytes(1) + get_sent_bytes(2), 0.65 * kDataBytes);
}

// Requests to all servers at once would fill the link for seconds, and make them seem silent.
TEST_F(ReadLoadTest, AReaderWithASlowLinkReceivesItsDataOnce) {
  start_cluster(100, 5min, 300);
  commit_data(generate_data(), false);
  client_node_.attach_link(
      std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{5'000'000, 2'000'000}));
  EXPECT_LT(read_array(), 13);  // The link needs 10 s.
  EXPECT_LT(simulation_.sum_metrics()["client_read_bytes_total"], 1.15 * kDataBytes);
}

// Once the other members have finished, only this one supplies latency samples, so it is not late.
TEST_F(ReadLoadTest, IdleMembersDecodeTheCellsOfASlowDisk) {
  container_options_.code = "4+2";
  start_cluster(7);
  commit_data(generate_data(), false);
  simulation_.run_for(10s);
  for (SimulatedNode* const node : server_nodes_) {
    auto& options = node->get_disk().get_options();
    options.min_latency = options.max_latency = node == server_nodes_[0] ? 250ms : 25ms;
  }
  EXPECT_LT(read_array(), 2.5);  // The slow disk needs 7.5 s for its share.
}

// The servers answer pings late, and so are often silent.
TEST_F(ReadLoadTest, EvenlyStarvedServersFetchLessThanTheySend) {
  container_options_.code = "4+2";
  start_cluster(12, 5min, 36);
  commit_data(generate_data(), false);
  for (SimulatedNode* const node : server_nodes_) {
    node->limit_processor({.per_system_call = 5ms, .per_frame = 5ms, .per_copied_byte = 4us});
  }
  run_restart();
  EXPECT_LT(simulation_.sum_metrics()["fetched_fragment_bytes_total"], kDataBytes);
}

TEST_F(ReadLoadTest, DeferredReadsDoNotBackOffWhileOthersAreServed) {
  cluster_.settings.server_memory_bytes = 65536;  // One request at a time.
  start_cluster(3);
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const ReadableObject array = *run(snapshot->open_array("array"));
  std::string bytes(120, '\0');
  const auto read_byte = [&](size_t index) {
    return read_element(client_node_, *snapshot, array, index << 16, bytes[index]);
  };
  std::vector<Task<Status>> reads;
  for (size_t index = 0; index < bytes.size(); ++index) reads.push_back(read_byte(index));
  const Duration duration =
      measure_duration([&] { EXPECT_TRUE(run(wait_for_success(std::move(reads))).is_ok()); });
  EXPECT_LT(duration, 1s);
  EXPECT_EQ(bytes, std::string(bytes.size(), 1));
  EXPECT_GT(simulation_.sum_metrics()["deferred_reads_total"], 0);
}

TEST_F(ReadLoadTest, StuckReadIsAbandonedWhileItsServerAnswersOthers) {
  start_cluster(3);
  ASSERT_TRUE(commit_array(1).is_ok());
  simulation_.run_for(10s);
  ClientCore other_core(simulation_.add_node("other"), cluster_, CoreOptions());
  auto other_container = *run(other_core.open_container("test"));
  const auto other_snapshot = *run(other_container.acquire_snapshot({}));
  const ReadableObject other_array = *run(other_snapshot->open_array("array"));
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const ReadableObject array = *run(snapshot->open_array("array"));
  const auto set_disk_latency = [&](Duration latency) {
    for (SimulatedNode* const node : server_nodes_) {
      auto& options = node->get_disk().get_options();
      options.min_latency = options.max_latency = latency;
    }
  };
  // The other client's reads are stuck too, so every server declines hedges.
  set_disk_latency(25s);
  std::string bytes(kArrayBytes, '\0');
  const MutableMemoryView target{bytes.data(), bytes.size()};
  char stuck_element = 0;
  TaskScope tasks;
  tasks.spawn(other_snapshot->read(other_array, kEverything, target), [](const Status&) {});
  simulation_.run_for(10ms);
  tasks.spawn(read_element(client_node_, *snapshot, array, kArrayBytes - 1, stuck_element),
              [](const Status&) {});
  simulation_.run_for(10ms);
  set_disk_latency(100us);
  const Time start_time = client_node_.get_time();
  for (size_t index = 0; stuck_element == 0; ++index) {
    char element = 0;
    const size_t offset = kArrayBytes / 2 + (index % 32 << 16);
    ASSERT_TRUE(run(read_element(client_node_, *snapshot, array, offset, element)).is_ok());
    simulation_.run_for(50ms);
  }
  EXPECT_LT(client_node_.get_time() - start_time, 2 * cluster_.settings.lag_timeout);
}

}  // namespace
}  // namespace epochstore::client
