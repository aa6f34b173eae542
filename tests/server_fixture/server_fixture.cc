#include "server_fixture/server_fixture.h"

#include <algorithm>

#include "epochstore/limits.h"
#include "protocol/compression/region_data.h"
#include "protocol/container_record.h"
#include "protocol/group_layout.h"
#include "protocol/seal_report.h"

namespace epochstore::server {
namespace {

std::string get_address(uint32_t server) { return fmt::format("server-{}", server); }

Settings make_settings() {
  Settings settings;
  settings.server_memory_bytes = 4 << 20;
  settings.segment_bytes = 1 << 20;
  return settings;
}

}  // namespace

ServerFixture::ServerFixture(uint64_t seed)
    : simulation(seed),
      settings(make_settings()),
      coordinator_node(simulation.add_node(ScriptedCoordinator::kAddress)),
      coordinator(coordinator_node, settings),
      servers_(kServerCount) {
  coordinator.state.add_containers()->set_container(kContainer.value);
  *get_container().mutable_info()->mutable_layout() = encode_layout({0, kGroupCount});
  coordinator.state.set_next_container(kContainer.value + 1);
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    coordinator.state.mutable_map()->add_groups();
    get_container().add_groups()->set_group(group);
  }
  for (uint32_t server = 0; server < kServerCount; ++server) {
    coordinator.state.mutable_map()->add_servers()->set_address(get_address(server));
    nodes_.push_back(&simulation.add_node(get_address(server)));
  }
  set_members(kMembers);
  for (uint32_t server = 0; server < kServerCount; ++server) start_server(server);
  simulation.run_for(settings.heartbeat_interval);
}

void ServerFixture::start_server(uint32_t server) {
  simulation::SimulatedNode& node = get_node(server);
  if (!node.is_alive()) node.restart();
  ServerOptions options{.id = ServerId(server), .listen_address = get_address(server)};
  options.cluster.coordinator_addresses = {ScriptedCoordinator::kAddress};
  options.cluster.settings = settings;
  coordinator.records.erase(server);
  servers_[server] = *simulation.run_task(Server::start(node, node.get_disk(), options));
}

void ServerFixture::crash_server(uint32_t server) {
  get_node(server).crash(simulation::CrashKind::kPowerLoss);
  servers_[server].reset();
  simulation.run_for(std::chrono::milliseconds(1));
}

Status ServerFixture::shut_down_server(uint32_t server) {
  const Status status = simulation.run_task(servers_[server]->shut_down());
  crash_server(server);
  return status;
}

void ServerFixture::corrupt_value(uint32_t server, std::string_view value) {
  auto& disk = get_node(server).get_disk();
  for (const auto& [name, contents] : disk.capture_image()) {
    const size_t offset = contents.find(value);
    if (offset != std::string::npos) disk.flip_bit(name, offset);
  }
}

double ServerFixture::get_metric(uint32_t server, std::string_view name) {
  return get_node(server).get_metrics().get_series(name);
}

bool ServerFixture::wait_for_metric(uint32_t server, std::string_view name) {
  return simulation.run_until([&] { return get_metric(server, name) > 0; }, kTimeout);
}

void ServerFixture::publish_state() {
  coordinator.publish_state();
  simulation.run_for(simulation.get_network().get_options().max_latency);
}

void ServerFixture::set_members(const ServerList& servers) {
  wire::ClusterMap& map = *coordinator.state.mutable_map();
  map.set_version(map.version() + 1);
  for (wire::GroupEntry& group : *map.mutable_groups()) {
    std::map<uint32_t, uint64_t> assignments;
    for (const auto& member : group.members()) assignments[member.server()] = member.assignment();
    group.clear_members();
    for (const uint32_t server : servers) {
      wire::Member& member = *group.add_members();
      member.set_server(server);
      member.set_assignment(assignments.emplace(server, map.version()).first->second);
    }
  }
  publish_state();
}

void ServerFixture::seal_epoch(EpochNumber epoch) {
  get_container().add_seals()->set_epoch(epoch);
  publish_state();
}

void ServerFixture::order_repair(uint32_t group, const ServerList& sources, uint64_t attempt) {
  wire::SealOrder& seal = *get_container().mutable_seals(0);
  seal.clear_repairs();
  wire::RepairOrder& repair = *seal.add_repairs();
  repair.set_group(group);
  repair.set_attempt(attempt);
  repair.mutable_sources()->Add(sources.begin(), sources.end());
  publish_state();
}

void ServerFixture::commit_epoch(EpochNumber epoch,
                                 const std::vector<EpochNumber>& retained_epochs) {
  wire::ContainerDirective& container = get_container();
  container.set_highest_committed_epoch(epoch);
  container.mutable_retained_epochs()->Assign(retained_epochs.begin(), retained_epochs.end());
  container.add_retained_epochs(epoch);
  while (!container.seals().empty() && container.seals(0).epoch() <= epoch) {
    container.mutable_seals()->DeleteSubrange(0, 1);
  }
  for (const auto& [group, digest] : digests_[epoch]) {
    if (digest.batch_count == 0) continue;
    auto& commit = *container.mutable_groups(static_cast<int>(group))->add_digests();
    commit.set_epoch(epoch);
    *commit.mutable_digest() = encode_digest(digest);
  }
  publish_state();
}

void ServerFixture::drop_digests() {
  for (wire::GroupHistory& history : *get_container().mutable_groups()) {
    for (const auto& commit : history.digests()) history.set_digest_floor(commit.epoch());
    history.clear_digests();
  }
  publish_state();
}

void ServerFixture::drop_missed_digests(EpochNumber lagging_epoch) {
  for (wire::GroupHistory& history : *get_container().mutable_groups()) {
    drop_missed_digests_through(kMaxEpoch, lagging_epoch, history);
  }
  publish_state();
}

std::optional<wire::SealReport::Group> ServerFixture::find_seal_report(uint32_t server,
                                                                       EpochNumber epoch,
                                                                       uint32_t group) {
  const auto& seals = coordinator.records[server].seals;
  if (!seals.contains(epoch)) return std::nullopt;
  std::optional<wire::SealReport::Group> report;
  visit_seal_entries(seals.at(epoch), [&](const SealEntry& entry) {
    if (entry.group.value != group) return;
    report = entry.details ? *entry.details : wire::SealReport::Group();
    report->set_assignment(entry.assignment);
    report->set_is_complete(entry.is_complete);
    if (entry.digest.batch_count != 0) *report->mutable_digest() = encode_digest(entry.digest);
    report->set_estimated_bytes(entry.estimated_bytes);
    report->set_data_bytes(entry.data_bytes);
  });
  return report;
}

bool ServerFixture::wait_for_certificate(uint32_t server, EpochNumber epoch) {
  const auto has_certificate = [&] {
    const auto report = find_seal_report(server, epoch);
    return report && report->is_complete() && !report->has_error() &&
           decode_digest(report->digest()) == get_digest(epoch) &&
           coordinator.records[server].seals[epoch].base_epoch() ==
               get_container().highest_committed_epoch();
  };
  return simulation.run_until(has_certificate, kTimeout);
}

bool ServerFixture::wait_for_install(uint32_t server, EpochNumber epoch, uint32_t group) {
  const auto is_installed = [&] {
    const auto& report = coordinator.records[server].container;
    if (!report) return false;
    const auto entry =
        std::ranges::find(report->groups(), group, &wire::ContainerReport::Group::group);
    return (entry != report->groups().end() ? entry->durable_through()
                                            : report->durable_through()) == epoch;
  };
  return simulation.run_until(is_installed, kTimeout);
}

Batch ServerFixture::make_batch(const Record& record, const BatchHeader& header) {
  Record ordered_record = record;
  BatchHeader unique_header = header;
  ordered_record.order.sequence = unique_header.key.sequence = next_sequence_++;
  BatchBuilder builder;
  builder.add_record(ordered_record);
  Batch batch = builder.finish(unique_header);
  digests_[header.epoch][header.group.value].add_hash(batch.hash);
  return batch;
}

Batch ServerFixture::make_put(EpochNumber epoch, std::string_view key,
                              std::optional<std::string_view> value, uint32_t group) {
  return make_batch({.kind = value ? RecordKind::kPut : RecordKind::kDeleteKey,
                     .object = kObject,
                     .key = key,
                     .payload = value.value_or("")},
                    {kContainer, epoch, GroupId(group)});
}

std::unique_ptr<Channel> ServerFixture::connect_client(uint32_t server, Principal principal) {
  Runtime& node = simulation.add_node("client", principal);
  return std::make_unique<Channel>(node, node.get_network().connect(get_address(server)), settings,
                                   Channel::Handlers());
}

Completion<Response> ServerFixture::start_call(Channel& channel, wire::Message request,
                                               BufferList payload) {
  Completion<Response> completion;
  channel.call(std::move(request), std::move(payload), completion.make_callback());
  return completion;
}

Response ServerFixture::call_server(uint32_t server, wire::Message request, BufferList payload) {
  const auto channel = connect_client(server, client_principal);
  return simulation.run_task(start_call(*channel, std::move(request), std::move(payload)));
}

wire::Message ServerFixture::make_write() {
  wire::Message message;
  message.mutable_write();
  return message;
}

wire::Message ServerFixture::make_get(EpochNumber epoch, std::string_view key, uint32_t group) {
  wire::Message message;
  wire::ReadRequest& request = *message.mutable_read();
  request.mutable_view()->set_container(kContainer.value);
  request.mutable_view()->set_epoch(epoch);
  wire::ReadRequest::Object& object = *request.add_objects();
  object.set_id_high(kObject.high);
  object.set_id_low(kObject.low);
  auto& item = *request.add_items();
  item.set_group(group);
  item.set_key(std::string(key));
  return message;
}

Status ServerFixture::write_batch(uint32_t server, const Batch& batch) {
  const Response response = call_server(server, make_write(), {batch.bytes});
  RETURN_IF_ERROR(response);
  const auto& refusals = response->message.write_response().refusals();
  return refusals.empty() ? Status() : decode_error(refusals[0].error());
}

void ServerFixture::write_to_servers(const ServerList& servers, const Batch& batch) {
  for (const uint32_t server : servers) EXPECT_EQ(write_batch(server, batch).to_string(), "ok");
}

void ServerFixture::commit_put(EpochNumber epoch, std::string_view key,
                               std::optional<std::string_view> value, const ServerList& servers) {
  write_to_servers(servers, make_put(epoch, key, value));
  seal_epoch(epoch);
  for (const uint32_t server : servers) EXPECT_TRUE(wait_for_certificate(server, epoch));
  commit_epoch(epoch);
  for (const uint32_t server : servers) EXPECT_TRUE(wait_for_install(server, epoch));
}

std::string ServerFixture::describe_value(const Response& response) {
  if (!response.is_ok()) return fmt::format("<{}>", get_error_name(response.status().code()));
  const auto& item = response->message.read_response().items().at(0);
  if (item.has_error()) return describe_value(decode_error(item.error()));
  const RegionData data = RegionData::split_bytes(item.records(), response->payload).value();
  EXPECT_TRUE(std::ranges::all_of(data.records, &StoredRecord::has_valid_checksums));
  EXPECT_EQ(item.checksum(), compute_hash64(data.bytes.view()));
  return std::string(response->payload.view());
}

std::string ServerFixture::read_value(uint32_t server, EpochNumber epoch, std::string_view key,
                                      uint32_t group) {
  return describe_value(call_server(server, make_get(epoch, key, group)));
}

}  // namespace epochstore::server
