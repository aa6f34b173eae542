#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/data/batch.h"
#include "protocol/data/digest.h"
#include "server/server.h"
#include "server_fixture/scripted_coordinator.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::server {

// Four real servers under a scripted coordinator, with one container. Servers 0 to 2 are members of
// both groups; server 3 is in neither.
class ServerFixture : public testing::Test {
 public:
  using ServerList = std::vector<uint32_t>;
  static constexpr uint32_t kServerCount = 4;
  static constexpr uint32_t kGroupCount = 2;
  static constexpr ContainerId kContainer{1};
  static constexpr ObjectId kObject{7, 7};
  static constexpr auto kTimeout = std::chrono::seconds(60);
  static inline const ServerList kMembers = {0, 1, 2};

  explicit ServerFixture(uint64_t seed = 1);

  // Nodes.
  simulation::SimulatedNode& get_node(uint32_t server) { return *nodes_.at(server); }
  void start_server(uint32_t server);
  void crash_server(uint32_t server);
  Status shut_down_server(uint32_t server);
  // Flips a bit in the first occurrence of `value` in each of the server's files.
  void corrupt_value(uint32_t server, std::string_view value);
  double get_metric(uint32_t server, std::string_view name);
  [[nodiscard]] bool wait_for_metric(uint32_t server, std::string_view name);

  // The coordinator's state. The functions that change it also publish it.
  wire::ContainerDirective& get_container() { return *coordinator.state.mutable_containers(0); }
  void publish_state();
  void set_members(const ServerList& servers);
  void seal_epoch(EpochNumber epoch);
  void order_repair(uint32_t group, const ServerList& sources, uint64_t attempt);
  // Commits the batches made for `epoch`. It and `retained_epochs` are retained.
  void commit_epoch(EpochNumber epoch, const std::vector<EpochNumber>& retained_epochs = {});
  // Moves the floor of each group above its listed digests.
  void drop_digests();
  // As the leader does while a member has installed only `lagging_epoch`.
  void drop_missed_digests(EpochNumber lagging_epoch);

  // Reports.
  std::optional<wire::SealReport::Group> find_seal_report(uint32_t server, EpochNumber epoch,
                                                          uint32_t group = 0);
  // Waits for a report of group 0 that is complete and has the digest of the batches made.
  [[nodiscard]] bool wait_for_certificate(uint32_t server, EpochNumber epoch);
  [[nodiscard]] bool wait_for_install(uint32_t server, EpochNumber epoch, uint32_t group = 0);

  // Batches. These count towards the epoch's digest; a missing `value` deletes the key.
  Batch make_batch(const Record& record, const BatchHeader& header);
  Batch make_put(EpochNumber epoch, std::string_view key, std::optional<std::string_view> value,
                 uint32_t group = 0);
  Digest get_digest(EpochNumber epoch, uint32_t group = 0) { return digests_[epoch][group]; }

  // Requests.
  std::unique_ptr<Channel> connect_client(uint32_t server, Principal principal = {});
  static Completion<Response> start_call(Channel& channel, wire::Message request,
                                         BufferList payload = {});
  Response call_server(uint32_t server, wire::Message request, BufferList payload = {});
  static wire::Message make_write();
  static wire::Message make_get(EpochNumber epoch, std::string_view key, uint32_t group = 0);
  // Returns the error of the request or of its batch.
  Status write_batch(uint32_t server, const Batch& batch);
  void write_to_servers(const ServerList& servers, const Batch& batch);
  // Writes one key to `servers` and commits the epoch once they certify it.
  void commit_put(EpochNumber epoch, std::string_view key, std::optional<std::string_view> value,
                  const ServerList& servers = kMembers);
  // Returns the value, or the error's name in angle brackets.
  static std::string describe_value(const Response& response);
  std::string read_value(uint32_t server, EpochNumber epoch, std::string_view key,
                         uint32_t group = 0);

  simulation::Simulation simulation;
  Settings settings;
  simulation::SimulatedNode& coordinator_node;
  ScriptedCoordinator coordinator;
  Principal client_principal;  // Of the requests that follow.

 private:
  void TestBody() override {}  // Lets a property create a fixture for each of its cases.

  std::vector<simulation::SimulatedNode*> nodes_;
  std::vector<std::unique_ptr<Server>> servers_;
  std::map<EpochNumber, std::map<uint32_t, Digest>> digests_;
  uint32_t next_sequence_ = 0;
};

}  // namespace epochstore::server
