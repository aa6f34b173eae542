// Production nodes with default settings on rate-limited links. All durations are simulated.
#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <deque>

#include "client/client_core.h"
#include "common/coding.h"
#include "coordinator/coordinator.h"
#include "protocol/rpc/leader_channel.h"
#include "protocol/schema/message.pb.h"
#include "server/server.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::client {

inline constexpr uint64_t kDeepQueueBytes = 20'000'000;
inline constexpr uint64_t kShallowQueueBytes = 100'000;

struct LinkShape {
  std::string name;
  uint32_t server_count = 6;
  uint32_t writer_count = 24;
  uint32_t writer_host_count = 3;
  uint64_t server_mbit = 100;
  uint64_t writer_host_mbit = 100'000;
  uint64_t first_host_mbit = writer_host_mbit;
  uint32_t writer_copy_count = 3;  // What CheckpointResult::link_share expects a writer to send.
  uint64_t queue_bytes = kDeepQueueBytes;
  uint64_t writer_queue_bytes = kDeepQueueBytes;
  double loss_probability = 0;  // Of every machine's packets.
  double first_host_loss_probability = loss_probability;
  double reorder_probability = 0;  // Of the writers' packets.
  Duration round_trip_time{};
  // One frame in four is delayed by up to this time, as if its receiver were short of CPU.
  Duration max_frame_delay{};
  uint64_t disk_mbit = 0;          // 0: unlimited.
  uint32_t slow_server_count = 0;  // Their links have a quarter of the rate.
  uint64_t epoch_bytes = 75'000'000;
  uint64_t chunk_bytes = 16'000;
  size_t write_buffer_bytes = CoreOptions().write_buffer_bytes;
  uint32_t servers_per_host = 1;  // They share a link of `server_mbit`.
  uint32_t rack_count = 0;  // Host i is in rack i % rack_count. 0: each host is a failure domain.
  std::vector<uint64_t> host_rate_percents;  // Of `server_mbit`, for the first hosts.
  // The processors of the first hosts' servers receive or send this percentage of `server_mbit`.
  std::vector<uint64_t> processor_rate_percents;
};

struct CheckpointResult {
  double seconds = 0;
  double commit_seconds = 0;  // From the last acknowledgement.
  // The time that the busiest server link or disk needs for its bytes, or the slowest writer host
  // for its copies, over `seconds`.
  double link_share = 0;
  uint32_t min_copy_count = 0;
};

class LinkFixture : public testing::Test {
 protected:
  using Nodes = std::vector<simulation::SimulatedNode*>;

  void start_cluster(const LinkShape& shape) {
    shape_ = shape;
    rank_bytes_ = round_up(shape.epoch_bytes / shape.writer_count, shape.chunk_bytes);
    cluster_.group_count = 10 * shape.server_count;
    for (uint32_t index = 0; index < 3; ++index) {
      add_node(coordinator_nodes_, "coordinator", make_link(1000));
      cluster_.coordinator_addresses.push_back(coordinator_nodes_.back()->get_name());
    }
    for (uint32_t host = 0; host < shape.server_count / shape.servers_per_host; ++host) {
      add_server_host(host);
    }
    for (uint32_t index = 0; auto* const node : coordinator_nodes_) {
      coordinators_.push_back(*simulation_.run_task(coordinator::Coordinator::start(
          *node, node->get_disk(), {cluster_, index++, node->get_name()})));
    }
    servers_.resize(shape.server_count);
    for (uint32_t index = 0; index < shape.server_count; ++index) start_server(index);
    start_clients();
    if (shape.max_frame_delay != Duration::zero()) {
      simulation_.get_network().get_options().stall_probability = 0.25;
      simulation_.get_network().get_options().max_stall = shape.max_frame_delay;
    }
    simulation_.get_network().set_frame_observer(
        [this](const simulation::Host&, const simulation::Host& target, std::string_view header) {
          wire::Message message;
          if (!message.ParseFromString(std::string(header))) return;
          if (message.has_write_response()) acknowledgement_seconds_ = get_seconds();
          if (message.has_ping() && target.link == server_nodes_[0]->get_host().link) {
            ++first_server_ping_count_;
          }
        });
  }

  void start_server(uint32_t index) {
    simulation::SimulatedNode& node = *server_nodes_[index];
    if (!node.is_alive()) node.restart();
    servers_[index] = *simulation_.run_task(
        server::Server::start(node, node.get_disk(), {cluster_, ServerId(index), node.get_name()}));
  }

  void cut_server_power(uint32_t index) {
    server_nodes_[index]->crash(simulation::CrashKind::kPowerLoss);
    servers_[index].reset();
  }

  // Starts `process_count` processes on one further host, each of which writes `byte_count` to a
  // container of its own.
  void start_other_job(uint64_t mbit, uint32_t process_count, uint64_t byte_count) {
    const auto link = make_link(mbit);
    for (uint32_t index = 0; index < process_count; ++index) {
      add_node(other_job_nodes_, "other-job", link);
      ClientCore& core = cores_.emplace_back(*other_job_nodes_.back(), cluster_, CoreOptions());
      const std::string name = fmt::format("other-{}", index);
      tasks_.spawn(write_other_job(*simulation_.run_task(core.create_container(name)), byte_count));
    }
  }

  // Commits one value a second to another container, until the test ends.
  void start_periodic_job() {
    tasks_.spawn(commit_periodically(*simulation_.run_task(cores_.back().create_container("log"))));
  }

  // Starts one job of `rank_count` processes, each on a host of its own. `rank_bytes` is at
  // most that of the shape's ranks.
  void start_large_job(uint32_t rank_count, uint64_t rank_bytes) {
    for (uint32_t rank = 0; rank < rank_count; ++rank) {
      add_node(other_job_nodes_, "other-job", make_link(shape_.writer_host_mbit));
      ClientCore& core = cores_.emplace_back(*other_job_nodes_.back(), cluster_, CoreOptions());
      const ContainerClient container = *simulation_.run_task(
          rank == 0 ? core.create_container("large") : core.open_container("large"));
      large_job_containers_.push_back(container);
      tasks_.spawn(write_other_job(container, rank_bytes, rank, rank_count));
    }
  }

  // Waits for the checkpoint of start_large_job(), and lets each of its processes read a part.
  void start_large_restart(uint64_t rank_bytes) {
    ASSERT_TRUE(simulation_.run_until([this] { return tasks_.get_task_count() == 0; }));
    for (uint32_t rank = 0; const ContainerClient& container : large_job_containers_) {
      tasks_.spawn(read_other_job(container, rank_bytes, rank++));
    }
  }

  CheckpointResult run_checkpoint() {
    const std::vector<double> initial_bytes = list_server_metric("client_write_bytes_total");
    ++epoch_;
    CheckpointResult result{.seconds = run_on_all_ranks(&LinkFixture::commit_rank)};
    result.min_copy_count = min_copy_count_;
    result.commit_seconds = get_seconds() - acknowledgement_seconds_;
    double link_seconds = static_cast<double>(shape_.writer_copy_count * get_array_bytes()) /
                          convert_to_rate(shape_.writer_host_count * shape_.first_host_mbit);
    const double server_rate =
        convert_to_rate(shape_.disk_mbit != 0 ? shape_.disk_mbit : shape_.server_mbit);
    for (size_t index = 0; const double bytes : list_server_metric("client_write_bytes_total")) {
      link_seconds = std::max(link_seconds, (bytes - initial_bytes[index++]) / server_rate);
    }
    result.link_share = link_seconds / result.seconds;
    return result;
  }

  // Every writer reads another rank's part. Returns the seconds.
  double run_restart() { return run_on_all_ranks(&LinkFixture::read_rank); }

  // Reads 64 KiB of the last checkpoint 20 times a second, until the test ends.
  void start_reader() { tasks_.spawn(read_repeatedly()); }

  double get_read_seconds(double quantile) {
    std::ranges::sort(read_seconds_);
    return read_seconds_.at(
        static_cast<size_t>(quantile * static_cast<double>(read_seconds_.size() - 1)));
  }

  Response call_leader(const std::string& text) {
    wire::Message request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    LeaderChannel channel(*coordinator_nodes_[0], cluster_);
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return simulation_.run_task(std::move(completion));
  }

  static double convert_to_rate(uint64_t mbit) { return 125'000.0 * static_cast<double>(mbit); }
  uint64_t get_array_bytes() const { return shape_.writer_count * rank_bytes_; }
  double sum_metric(const std::string& name) { return simulation_.sum_metrics()[name]; }

  simulation::Simulation simulation_{1};
  ClusterDefinition cluster_;
  ContainerOptions container_options_;
  Nodes coordinator_nodes_;
  Nodes server_nodes_;
  Nodes client_nodes_;  // The writers, and then the reader.
  double first_server_ping_count_ = 0;

 private:
  simulation::LinkOptions make_link_options(uint64_t mbit, uint64_t queue_bytes) const {
    return {.bytes_per_second = static_cast<uint64_t>(convert_to_rate(mbit)),
            .queue_bytes = queue_bytes,
            .loss_probability = shape_.loss_probability,
            .delay = shape_.round_trip_time / 2};
  }

  std::shared_ptr<simulation::SimulatedLink> make_link(
      uint64_t mbit, uint64_t queue_bytes = kDeepQueueBytes) const {
    return std::make_shared<simulation::SimulatedLink>(make_link_options(mbit, queue_bytes));
  }

  std::shared_ptr<simulation::SimulatedLink> make_writer_link(uint64_t mbit,
                                                              double loss_probability) const {
    simulation::LinkOptions options = make_link_options(mbit, shape_.writer_queue_bytes);
    options.loss_probability = loss_probability;
    options.reorder_probability = shape_.reorder_probability;
    return std::make_shared<simulation::SimulatedLink>(options);
  }

  void add_node(Nodes& nodes, std::string_view role,
                std::shared_ptr<simulation::SimulatedLink> link) {
    nodes.push_back(&simulation_.add_node(fmt::format("{}-{}:1", role, nodes.size())));
    nodes.back()->attach_link(std::move(link));
  }

  void add_server_host(uint32_t host) {
    uint64_t percent = host < shape_.slow_server_count ? 25 : 100;
    if (host < shape_.host_rate_percents.size()) percent = shape_.host_rate_percents[host];
    const auto link = make_link(shape_.server_mbit * percent / 100, shape_.queue_bytes);
    for (uint32_t port = 1; port <= shape_.servers_per_host; ++port) {
      auto& node = simulation_.add_node(fmt::format("server-{}:{}", host, port));
      node.attach_link(link);
      if (host < shape_.processor_rate_percents.size()) {
        const uint64_t mbit_percent = shape_.server_mbit * shape_.processor_rate_percents[host];
        node.limit_processor({.per_copied_byte = std::chrono::nanoseconds(800'000 / mbit_percent)});
      }
      node.get_disk().get_options().write_bytes_per_second =
          static_cast<uint64_t>(convert_to_rate(shape_.disk_mbit));
      server_nodes_.push_back(&node);
      const uint32_t domain = shape_.rack_count == 0 ? host : host % shape_.rack_count;
      cluster_.initial_servers.push_back({node.get_name(), fmt::format("server-{}:1", domain)});
    }
  }

  void start_clients() {
    std::vector<std::shared_ptr<simulation::SimulatedLink>> links(shape_.writer_host_count);
    for (auto& link : links)
      link = make_writer_link(shape_.writer_host_mbit, shape_.loss_probability);
    links.front() = make_writer_link(shape_.first_host_mbit, shape_.first_host_loss_probability);
    for (uint32_t index = 0; index <= shape_.writer_count; ++index) {
      add_node(client_nodes_, "client",
               index == shape_.writer_count ? make_link(1000) : links[index % links.size()]);
      ClientCore& core =
          cores_.emplace_back(*client_nodes_.back(), cluster_,
                              CoreOptions{.write_buffer_bytes = shape_.write_buffer_bytes});
      containers_.push_back(
          *simulation_.run_task(index == 0 ? core.create_container("test", container_options_)
                                           : core.open_container("test")));
    }
    simulation_.run_for(std::chrono::seconds(2));
  }

  std::vector<double> list_server_metric(std::string_view name) {
    std::vector<double> values;
    values.reserve(server_nodes_.size());
    for (auto* const node : server_nodes_) values.push_back(node->get_metrics().get_series(name));
    return values;
  }

  double get_seconds() const {
    return std::chrono::duration<double>(simulation_.get_elapsed()).count();
  }

  double run_on_all_ranks(Task<Status> (LinkFixture::*step)(uint32_t)) {
    const double start_seconds = get_seconds();
    std::vector<Task<Status>> ranks;
    ranks.reserve(shape_.writer_count);
    for (uint32_t rank = 0; rank < shape_.writer_count; ++rank) {
      ranks.push_back((this->*step)(rank));
    }
    for (const Status& status : simulation_.run_task(wait_for_all(std::move(ranks)))) {
      EXPECT_EQ(status.to_string(), "ok");
    }
    return get_seconds() - start_seconds;
  }

  Task<Status> commit_rank(uint32_t rank) {
    const EpochOptions options{"run", rank, shape_.writer_count};
    const auto writer = co_await containers_[rank].open_epoch(epoch_, options);
    CO_RETURN_IF_ERROR(writer);
    const ArraySpec spec{DataType::kUint8, {get_array_bytes()}, {shape_.chunk_bytes}};
    const auto array = co_await (*writer)->require_array("array", spec);
    CO_RETURN_IF_ERROR(array);
    const Selection selection = Hyperslab{{rank * rank_bytes_}, {rank_bytes_}};
    const MemoryView source{get_payload(epoch_).data(), rank_bytes_};
    CO_RETURN_IF_ERROR(co_await (*writer)->write(**array, selection, source));
    const auto commit = co_await (*writer)->commit();
    if (commit.is_ok()) min_copy_count_ = commit->min_copy_count;
    co_return commit.status();
  }

  Task<> write_other_job(ContainerClient container, uint64_t byte_count, uint32_t rank = 0,
                         uint32_t rank_count = 1) {
    const EpochOptions options{"run", rank, rank_count};
    const auto writer = *co_await container.open_epoch(1, options);
    const ArraySpec spec{DataType::kUint8, {rank_count * byte_count}, {shape_.chunk_bytes}};
    const auto array = *co_await writer->require_array("array", spec);
    const Selection selection = Hyperslab{{rank * byte_count}, {byte_count}};
    const MemoryView source{get_payload(1).data(), byte_count};
    EXPECT_EQ((co_await writer->write(*array, selection, source)).to_string(), "ok");
    EXPECT_EQ((co_await writer->commit()).status().to_string(), "ok");
  }

  Task<> commit_periodically(ContainerClient container) {
    const EpochOptions options{"run"};
    for (EpochNumber epoch = 1;; ++epoch) {
      const auto writer = *co_await container.open_epoch(epoch, options);
      const ArraySpec spec{DataType::kUint8, {1}, {1}};
      const auto array = *co_await writer->require_array("array", spec);
      const Selection selection = Hyperslab{{0}, {1}};
      const MemoryView source{"x", 1};
      EXPECT_EQ((co_await writer->write(*array, selection, source)).to_string(), "ok");
      EXPECT_EQ((co_await writer->commit()).status().to_string(), "ok");
      co_await client_nodes_.back()->sleep_for(std::chrono::seconds(1));
    }
  }

  Task<> read_other_job(ContainerClient container, uint64_t byte_count, uint32_t rank) {
    const auto snapshot = *co_await container.acquire_snapshot({});
    const ReadableObject array = *co_await snapshot->open_array("array");
    std::string bytes(byte_count, '\0');
    const Selection selection = Hyperslab{{rank * byte_count}, {byte_count}};
    const MutableMemoryView destination{bytes.data(), bytes.size()};
    EXPECT_EQ((co_await snapshot->read(array, selection, destination)).to_string(), "ok");
  }

  // What every rank writes in `epoch`; incompressible.
  const std::string& get_payload(EpochNumber epoch) {
    std::string& payload = payloads_[epoch];
    while (payload.size() < rank_bytes_) {
      append_fixed(payload, client_nodes_.back()->generate_random());
    }
    return payload;
  }

  Task<Status> verify_prefix(const SnapshotReader& snapshot, const ReadableObject& array,
                             uint32_t rank, uint64_t byte_count) {
    std::string bytes(byte_count, '\0');
    const Selection selection = Hyperslab{{rank * rank_bytes_}, {byte_count}};
    const MutableMemoryView destination{bytes.data(), bytes.size()};
    CO_RETURN_IF_ERROR(co_await snapshot.read(array, selection, destination));
    EXPECT_TRUE(get_payload(snapshot.get_epoch()).starts_with(bytes));
    co_return Status();
  }

  Task<Status> read_rank(uint32_t rank) {
    const auto snapshot = co_await containers_[rank].acquire_snapshot({});
    CO_RETURN_IF_ERROR(snapshot);
    const auto array = co_await (*snapshot)->open_array("array");
    CO_RETURN_IF_ERROR(array);
    co_return co_await verify_prefix(**snapshot, *array, (rank + 1) % shape_.writer_count,
                                     rank_bytes_);
  }

  Task<> read_repeatedly() {
    const auto snapshot = *co_await containers_.back().acquire_snapshot({});
    const ReadableObject array = *co_await snapshot->open_array("array");
    for (uint32_t rank = 0;; rank = (rank + 1) % shape_.writer_count) {
      const double start_seconds = get_seconds();
      const Status status =
          co_await verify_prefix(*snapshot, array, rank, std::min<uint64_t>(rank_bytes_, 64 << 10));
      EXPECT_EQ(status.to_string(), "ok");
      read_seconds_.push_back(get_seconds() - start_seconds);
      co_await client_nodes_.back()->sleep_for(std::chrono::milliseconds(50));
    }
  }

  LinkShape shape_;
  Nodes other_job_nodes_;
  uint64_t rank_bytes_ = 0;
  std::vector<std::unique_ptr<coordinator::Coordinator>> coordinators_;
  std::vector<std::unique_ptr<server::Server>> servers_;
  std::deque<ClientCore> cores_;
  std::vector<ContainerClient> containers_;
  std::vector<ContainerClient> large_job_containers_;
  std::map<EpochNumber, std::string> payloads_;
  EpochNumber epoch_ = 0;
  uint32_t min_copy_count_ = 0;
  double acknowledgement_seconds_ = 0;
  std::vector<double> read_seconds_;
  TaskScope tasks_;
};

}  // namespace epochstore::client
