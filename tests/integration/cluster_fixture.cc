#include "integration/cluster_fixture.h"

namespace epochstore::integration {

void ClusterTest::SetUp() {
  cluster_ = *cluster::LocalCluster::create(
      {.directory = directory_.get_path(), .stop_with_parent = true},
      {.server_count = 4, .coordinator_count = 3, .group_count = 16});
  ASSERT_OK(cluster_->start());
  client_ = connect();
  container_ = *client_->create_container("test");
}

Client ClusterTest::connect(const ClientOptions& options) const {
  return *Client::connect(cluster_->get_config().path, options);
}

Epoch ClusterTest::open_epoch(EpochNumber epoch, bool independent) const {
  return *container_->open_epoch(epoch, {.run_id = "run", .independent = independent});
}

Epoch ClusterTest::open_rank(EpochNumber epoch, uint32_t rank, uint32_t writer_count) const {
  return *container_->open_epoch(epoch, {"run", rank, writer_count});
}

Status ClusterTest::commit_value(EpochNumber epoch, std::string_view key,
                                 std::string_view value) const {
  Epoch writer = open_epoch(epoch);
  RETURN_IF_ERROR(writer.require_key_value("values")->put(key, value));
  return writer.commit().status();
}

int ClusterTest::count_pins() {
  cluster::AdminClient& admin = cluster_->get_admin_client();
  wire::Message request;
  request.mutable_get_container()->set_name("test");
  const uint64_t container = admin.call_leader(request)->container_info().id();
  request.mutable_list_pins()->set_container(container);
  return admin.call_leader(request)->pin_list().pins_size();
}

void ClusterTest::signal_nodes(cluster::Role role, int signal_number) {
  for (const cluster::NodeId node : cluster_->list_nodes()) {
    if (node.role == role) ASSERT_OK(cluster_->signal_node(node, signal_number));
  }
}

}  // namespace epochstore::integration
