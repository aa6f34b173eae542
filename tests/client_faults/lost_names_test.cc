// Names that a lost epoch created, after a replacement by an earlier release.
#include "client/cluster/lost_names.h"

#include "common/coding.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class LostNamesTest : public ClientFaultsTest {
 protected:
  LostNamesTest() {
    start_cluster(4);
    for (int index = 0; index < 32; ++index) names_.push_back(fmt::format("table-{}", index));
  }

  // Commits epoch 1, which creates `names_`, and loses it in the groups that server 3 lacks.
  void lose_creations() {
    std::vector<simulation::DiskImage> images;
    for (const uint32_t server : {0, 1, 2}) {
      images.push_back(server_nodes_[server]->get_disk().capture_image());
    }
    const auto writer = open_epoch(1);
    for (const std::string& name : names_) {
      const auto table = *run(writer->require_key_value(name));
      for (int key = 0; key < 20; ++key) {
        ASSERT_TRUE(run(writer->put(*table, std::to_string(key), "value")).is_ok());
      }
    }
    ASSERT_TRUE(run(writer->commit()).is_ok());
    simulation_.run_for(5s);
    for (const uint32_t server : {0, 1, 2}) {
      server_nodes_[server]->crash(simulation::CrashKind::kPowerLoss);
      servers_[server].reset();
      server_nodes_[server]->get_disk().restore_image(images[server]);
      server_nodes_[server]->restart();
    }
    for (const uint32_t server : {0, 1, 2}) start_server(server);
    simulation_.run_for(1min);
    for (const uint32_t server : {0, 1, 2}) accept_losses(server);
    simulation_.run_for(1min);
  }

  Response call_server(uint32_t server, wire::Message request) {
    const std::string address = server_nodes_[server]->get_name() + ":1";
    Channel channel(client_node_, client_node_.get_network().connect(address), cluster_.settings,
                    {});
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return simulation_.run_task(std::move(completion));
  }

  void accept_losses(uint32_t server) {
    wire::Message request;
    request.mutable_list_losses()->set_container(container_->get_id().value);
    const wire::LossList losses = call_server(server, request)->message.loss_list();
    for (const wire::LossReport& report : losses.reports()) {
      request.mutable_accept_loss()->set_container(container_->get_id().value);
      request.mutable_accept_loss()->set_group(report.group());
      request.mutable_accept_loss()->set_fingerprint(report.fingerprint());
      EXPECT_EQ(call_server(server, request).status().to_string(), "ok");
    }
  }

  // As a release that stored only the epoch number, and erased no record of a lost name.
  void commit_old_replacement(EpochNumber epoch) {
    const auto writer = open_epoch(epoch);
    WritableObject object{.id = get_replacement_object_id(), .is_declared = true};
    std::string value;
    append_varint(value, epoch);
    ASSERT_TRUE(run(writer->put(object, kReplacementKey, value)).is_ok());
    ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  }

  std::vector<std::string> names_;
};

TEST_F(LostNamesTest, CreationErasesTheRecordsThatAnOldReplacementLeft) {
  ASSERT_NO_FATAL_FAILURE(lose_creations());
  ASSERT_NO_FATAL_FAILURE(commit_old_replacement(2));
  ClientCore core(simulation_.add_node("new-client"), cluster_, CoreOptions());
  const ContainerClient container = *run(core.open_container("test"));
  const auto before = *run(container.acquire_snapshot({}));
  std::erase_if(names_, [&](const std::string& name) {
    return run(before->open_key_value(name)).status().code() != ErrorCode::kNotFound;
  });
  ASSERT_THAT(names_, testing::Not(testing::IsEmpty()));

  const auto writer = *run(container.open_epoch(3, {"run"}));
  for (const std::string& name : names_) ASSERT_TRUE(run(writer->require_key_value(name)).is_ok());
  ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  const auto after = *run(container.acquire_snapshot({}));
  for (const std::string& name : names_) {
    const ReadableObject table = *run(after->open_key_value(name));
    const auto page = run(after->list_keys(table, {}));
    ASSERT_EQ(page.status().to_string(), "ok") << name;
    EXPECT_EQ(page->entries.size(), 0) << name;
  }
}

}  // namespace
}  // namespace epochstore::client
