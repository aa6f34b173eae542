// Opens 15,000 client connections to one node of a real cluster, which must keep serving.
#include <gtest/gtest.h>

#include <list>

#include "cluster/local_cluster.h"
#include "common/file.h"
#include "common/temporary_directory.h"
#include "epochstore/client.h"
#include "runtime/process_limits.h"
#include "runtime/test_support.h"

namespace epochstore {
namespace {

using cluster::Role;

constexpr size_t kConnectionCount = 15'000;
constexpr size_t kSufficientDescriptorLimit = kConnectionCount + 2000;

// The parameter is the role of the node that receives the connections.
class ConnectionLimitTest : public ::testing::TestWithParam<Role> {
 protected:
  void SetUp() override {
    if (raise_descriptor_limit() < kSufficientDescriptorLimit) {
      GTEST_SKIP() << "the hard RLIMIT_NOFILE is below " << kSufficientDescriptorLimit;
    }
  }

  void start_cluster(size_t descriptor_limit) {
    const auto executable =
        std::filesystem::read_symlink("/proc/self/exe").parent_path() / "epochstore";
    const auto wrapper = directory_.get_path() / "epochstore.sh";
    const std::string script = fmt::format("#!/bin/sh\nulimit -n {} && exec '{}' \"$@\"\n",
                                           descriptor_limit, executable.native());
    EPOCHSTORE_CHECK(replace_file(wrapper, script, 0700).is_ok());
    cluster_ = *cluster::LocalCluster::create(
        {.directory = directory_.get_path(), .executable = wrapper, .stop_with_parent = true},
        {.coordinator_count = 1, .group_count = 16});
    EXPECT_EQ(cluster_->start().to_string(), "ok");
    runtime_ = *SystemRuntime::create({cluster_->get_config().credentials});
    container_ = *Client::connect(cluster_->get_config().path)->create_container("ocean");
  }

  const std::string& get_address() const {
    return cluster::get_node_config(cluster_->get_config(), {GetParam(), 0}).address;
  }

  void send_ping(Channel& channel) {
    wire::Message ping;
    ping.mutable_ping();
    ++outstanding_count_;
    channel.call(ping, {}, [this](const Response& response) {
      --outstanding_count_;
      if (response.is_ok()) ++answer_count_;
    });
  }

  void wait_for_pings() {
    EXPECT_TRUE(run_until({runtime_.get()}, [&] { return outstanding_count_ == 0; }));
  }

  void open_connections(size_t count) {
    constexpr size_t kConcurrentHandshakeCount = 250;
    for (size_t index = 1; index <= count; ++index) {
      send_ping(channels_.emplace_back(*runtime_, runtime_->get_network().connect(get_address()),
                                       Settings(), Channel::Handlers()));
      if (index % kConcurrentHandshakeCount == 0 || index == count) wait_for_pings();
    }
  }

  void check_commit_and_read(EpochNumber number) {
    const std::string value = generate_bytes(100'000, number);
    Epoch epoch = *container_->open_epoch(number, {.run_id = "run", .rank = 0, .writer_count = 1});
    ASSERT_EQ(epoch.require_key_value("table")->put("key", value).to_string(), "ok");
    ASSERT_EQ(epoch.commit().status().to_string(), "ok");
    EXPECT_TRUE(*container_->acquire_snapshot()->open_key_value("table")->get("key") == value);
  }

  double get_node_metric(std::string_view name) {
    wire::Message request;
    request.mutable_get_node_status();
    const wire::Message response = *cluster_->get_admin_client().call_node(get_address(), request);
    for (const auto& metric : response.node_status().metrics()) {
      if (metric.name() == name) return metric.value();
    }
    return 0;
  }

  const TemporaryDirectory directory_;
  std::unique_ptr<cluster::LocalCluster> cluster_;
  std::optional<Container> container_;
  std::unique_ptr<SystemRuntime> runtime_;
  std::list<Channel> channels_;
  size_t outstanding_count_ = 0;
  size_t answer_count_ = 0;
};

TEST_P(ConnectionLimitTest, HoldsAllConnectionsBelowTheDescriptorLimit) {
  start_cluster(kSufficientDescriptorLimit);
  const double initial_bytes = get_node_metric("process_resident_bytes");
  open_connections(kConnectionCount);
  const double added_bytes = get_node_metric("process_resident_bytes") - initial_bytes;
  fmt::print("resident bytes per connection: {:.0f}\n", added_bytes / kConnectionCount);
  check_commit_and_read(1);
  for (Channel& channel : channels_) send_ping(channel);
  wait_for_pings();
  EXPECT_EQ(answer_count_, 2 * kConnectionCount);
  EXPECT_GE(get_node_metric("network_connections"), kConnectionCount);
  EXPECT_EQ(get_node_metric("network_evicted_connections_total"), 0);
}

TEST_P(ConnectionLimitTest, KeepsServingAtTheDescriptorLimit) {
  constexpr size_t kDescriptorLimit = 4096;
  constexpr EpochNumber kEpochCount = 3;
  start_cluster(kDescriptorLimit);
  // Each round also evicts the idle connections of the client that commits.
  for (EpochNumber number = 1; number <= kEpochCount; ++number) {
    open_connections(kConnectionCount / kEpochCount);
    check_commit_and_read(number);
  }
  EXPECT_EQ(answer_count_, kConnectionCount);
  EXPECT_GE(get_node_metric("network_evicted_connections_total"),
            kConnectionCount - kDescriptorLimit);
  EXPECT_EQ(cluster_->wait_until_healthy().to_string(), "ok");
}

INSTANTIATE_TEST_SUITE_P(Roles, ConnectionLimitTest,
                         ::testing::Values(Role::kServer, Role::kCoordinator),
                         [](const auto& info) { return std::string(get_role_name(info.param)); });

}  // namespace
}  // namespace epochstore
