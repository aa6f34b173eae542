#include "simulator/scenario.h"

#include <array>

#include "simulated_runtime/object_names.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kKibibyte = 1024;
constexpr uint64_t kMebibyte = 1024 * kKibibyte;

Settings generate_settings(Random& random) {
  Settings settings;
  settings.heartbeat_interval = random.pick_value({100ms, 200ms});
  settings.suspect_timeout = settings.heartbeat_interval * random.pick_value({3, 6});
  settings.lag_timeout = random.pick_value({20ms, 500ms, 5000ms});
  settings.election_timeout = random.pick_value({300ms, 600ms});
  settings.rebuild_delay = random.pick_value({300ms, 1500ms, 300'000ms});
  settings.scrub_interval = random.pick_value({3000ms, 10'000ms});
  settings.log_snapshot_entry_count = random.pick_value<uint64_t>({8, 40, 4096});
  settings.server_memory_bytes = random.pick_value({64 * kKibibyte, kMebibyte, 512 * kMebibyte});
  settings.segment_bytes = random.pick_value({8 * kKibibyte, 64 * kKibibyte, 256 * kMebibyte});
  settings.should_relay_writes = random.pick_value({false, false, true});
  settings.timeout_seed = random.generate_bool() ? random.generate() : 0;
  return settings;
}

std::vector<ServerLocation> make_servers(uint64_t server_count, uint64_t domain_count) {
  std::vector<ServerLocation> servers;
  for (uint32_t index = 0; index < server_count; ++index) {
    servers.push_back(
        {fmt::format("server-{}:1", index), fmt::format("domain-{}", index % domain_count)});
  }
  return servers;
}

ClusterDefinition generate_cluster(Random& random) {
  ClusterDefinition cluster;
  const uint32_t coordinator_count = random.pick_value({1, 1, 3, 3, 3, 5});
  for (uint32_t index = 0; index < coordinator_count; ++index) {
    cluster.coordinator_addresses.push_back(fmt::format("coordinator-{}:1", index));
  }
  const uint32_t server_count = random.pick_value({3, 4, 4, 5, 6, 7});
  const uint64_t domain_count =
      random.generate_bool() ? server_count : random.generate_between(3, server_count);
  cluster.initial_servers = make_servers(server_count, domain_count);
  cluster.group_count = random.pick_value({1, 2, 4, 7, 12});
  cluster.settings = generate_settings(random);
  return cluster;
}

NetworkOptions generate_network(Random& random) {
  NetworkOptions network;
  network.max_latency = random.pick_value<Duration>({100us, 1ms, 10ms});
  network.max_stall = 300ms;
  network.stall_probability = random.pick_value({0.0, 0.0, 0.001, 0.01});
  network.reset_probability = random.pick_value({0.0, 0.0, 0.0005, 0.005});
  network.duplication_probability = random.pick_value({0.0, 0.0, 0.02});
  network.corruption_probability = random.pick_value({0.0, 0.0, 0.02});
  return network;
}

WorkloadOptions generate_workload(Random& random) {
  WorkloadOptions workload;
  workload.container_count = random.pick_value({1, 1, 1, 2, 3});
  workload.epoch_count = random.generate_between(8, 30) / workload.container_count;
  workload.object_names = generate_object_names(random, random.generate_between(1, 4));
  workload.key_count = random.pick_value({3, 12, 40});
  workload.max_writer_count = random.pick_value({1, 3, 6});
  workload.max_operation_count = random.pick_value({1, 3, 8});
  workload.max_value_bytes = random.pick_value({40, 40, 3000, 50'000});
  workload.writer_process_count = random.generate_between(1, 3);
  workload.reader_process_count = random.generate_between(1, 2);
  workload.agent_probability = random.pick_value({0.0, 0.7, 1.0});
  workload.agent_worker_count = random.pick_value({1, 2});
  workload.write_buffer_bytes = random.pick_value({64 * kKibibyte, 128 * kMebibyte});
  workload.max_epoch_interval = random.pick_value<Duration>({5ms, 300ms, 1500ms});
  workload.pipeline_probability = random.pick_value({0.0, 0.3, 0.8});
  workload.schema_change_probability = random.pick_value({0.0, 0.15, 0.5});
  workload.rank_failure_probability = random.pick_value({0.0, 0.05, 0.2});
  workload.rollback_probability = random.pick_value({0.0, 0.0, 0.2});
  // Many keys fill several index blocks, and keep many small segments alive for tiered merges.
  if (random.generate_bool(0.04)) {
    const bool has_many_epochs = random.generate_bool();
    workload.container_count = 1;
    workload.epoch_count = has_many_epochs ? 120 : 12;
    workload.key_count = 3000;
    workload.max_operation_count = has_many_epochs ? 4 : 100;
    workload.max_value_bytes = 40;
    workload.max_epoch_interval = 100ms;
    workload.schema_change_probability /= 10;
  } else if (random.generate_bool(0.05)) {
    workload.object_names = generate_object_names(random, random.generate_between(20, 80));
    workload.container_count = 1;
    workload.epoch_count = 8;
    workload.max_value_bytes = 40;
  }
  workload.has_temporary_container = random.generate_bool(0.2);
  workload.container.retain_count = random.pick_value({1, 2, 2, 5});
  // The first rule outlasts the run, but not a jump of the wall clock. The second one releases
  // epochs.
  if (random.generate_bool(0.3)) workload.container.retain_by_age = {{{1h, 3h}, {700ms, 2s}}};
  workload.container.writer_timeout = 3s;
  workload.container.stall_timeout = kStallTimeout;
  return workload;
}

FaultOptions generate_faults(Random& random) {
  FaultOptions faults;
  const double inclusion_probability = random.pick_value({0.1, 0.25, 0.5, 1.0});
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    if (random.generate_bool(inclusion_probability)) {
      faults.kinds.push_back(static_cast<FaultKind>(index));
    }
  }
  faults.max_concurrent_count = random.pick_value({1, 2, 4});
  faults.max_interval = random.pick_value<Duration>({300ms, 1s, 4s});
  faults.max_duration = random.pick_value<Duration>({200ms, 2s, 5s});
  faults.probability_at_commit = random.pick_value({0.0, 0.2, 0.6});
  faults.replica_loss_probability_after_commit = random.pick_value({0.0, 0.0, 0.1, 0.4});
  return faults;
}

// Leaves out the faults that justify an abort, so that an abort caused by a move is a violation.
void apply_membership_profile(Random& random, Scenario& scenario) {
  using enum FaultKind;
  ClusterDefinition& cluster = scenario.cluster;
  cluster.group_count = 12;
  cluster.settings.rebuild_delay = 300ms;
  cluster.settings.lag_timeout = random.pick_value({20ms, 20ms, 500ms});
  if (cluster.initial_servers.size() == 3) {
    cluster.initial_servers.push_back({"server-3:1", "domain-3"});
  }
  scenario.workload.rank_failure_probability = scenario.workload.schema_change_probability = 0;
  scenario.workload.pipeline_probability = random.pick_value({0.3, 0.8});
  scenario.workload.max_epoch_interval = random.pick_value<Duration>({100ms, 500ms});
  FaultOptions& faults = scenario.faults;
  faults.kinds = {kCrashServer, kDrainServer, kDrainServer};
  for (const FaultKind kind : {kPauseServer, kIsolateServer, kSlowDisk, kEmptyServerDisk,
                               kCrashCoordinator, kResetConnections, kAddServer, kRemoveServer}) {
    if (random.generate_bool(0.4)) faults.kinds.push_back(kind);
  }
  faults.max_concurrent_count = 4;
  faults.max_interval = random.pick_value<Duration>({300ms, 1s});
  faults.max_duration = random.pick_value<Duration>({500ms, 2s});
  faults.replica_loss_probability_after_commit = 0;
}

void apply_sparse_profile(Random& random, Scenario& scenario) {
  ClusterDefinition& cluster = scenario.cluster;
  const uint32_t server_count = random.pick_value({16, 24});
  cluster.initial_servers = make_servers(server_count, random.pick_value({3, 4, 16}));
  cluster.group_count = random.pick_value({12, 40});
  scenario.workload.max_writer_count = std::min<uint32_t>(scenario.workload.max_writer_count, 3);
}

void apply_coded_profile(Random& random, Scenario& scenario) {
  const bool moves_groups = random.generate_bool(0.2);
  if (moves_groups) apply_membership_profile(random, scenario);
  ClusterDefinition& cluster = scenario.cluster;
  const uint32_t group_count = std::exchange(cluster.group_count, 1);
  scenario.layout = {cluster.group_count, group_count, random.pick_value({2U, 2U, 4U, 4U, 8U})};
  const auto member_count = static_cast<uint32_t>(scenario.layout.get_member_count());
  const uint64_t server_count = member_count + random.generate_between(moves_groups ? 1 : 0, 3);
  const uint64_t domain_count =
      random.generate_bool() ? server_count : random.generate_between(member_count, server_count);
  cluster.initial_servers = make_servers(server_count, domain_count);
  WorkloadOptions& workload = scenario.workload;
  workload.container.code = format_code(scenario.layout.data_count);
  // The workloads with thousands of keys or many objects keep their small records.
  if (workload.key_count > 40 || workload.object_names.size() > 4) return;
  workload.max_value_bytes = random.pick_value({3000, 50'000});
  workload.has_large_arrays = true;
}

}  // namespace

Scenario generate_scenario(Random& random, Profile profile) {
  Scenario scenario{.cluster = generate_cluster(random),
                    .network = generate_network(random),
                    .disk = {.max_latency = random.pick_value<Duration>({100us, 1ms, 10ms})},
                    .workload = generate_workload(random),
                    .faults = generate_faults(random)};
  if (profile == Profile::kMembership) apply_membership_profile(random, scenario);
  if (profile == Profile::kSparse) apply_sparse_profile(random, scenario);
  scenario.layout.group_count = scenario.cluster.group_count;
  if (profile == Profile::kCoded) {
    apply_coded_profile(random, scenario);
  } else if (random.generate_bool(0.4)) {
    scenario.workload.container.replication = Replication::kDeferred;
  }
  scenario.has_mixed_drives = random.generate_bool(0.25);
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  const Settings& settings = scenario.cluster.settings;
  std::string text = fmt::format(
      "coordinator_count={} server_count={} code={} group_count={} container_count={} "
      "retain_count={} has_age_rules={} is_replication_deferred={} "
      "suspect_timeout={}ms lag_timeout={}ms rebuild_delay={}ms log_snapshot_entry_count={} "
      "server_memory_bytes={} segment_bytes={} write_buffer_bytes={} stall_probability={} "
      "reset_probability={} duplication_probability={} corruption_probability={} faults:",
      scenario.cluster.coordinator_addresses.size(), scenario.cluster.initial_servers.size(),
      format_code(scenario.layout.data_count), scenario.layout.group_count,
      scenario.workload.container_count, scenario.workload.container.retain_count.value_or(0),
      scenario.workload.container.retain_by_age.has_value(),
      scenario.workload.container.replication.has_value(), settings.suspect_timeout.count(),
      settings.lag_timeout.count(), settings.rebuild_delay.count(),
      settings.log_snapshot_entry_count, settings.server_memory_bytes, settings.segment_bytes,
      scenario.workload.write_buffer_bytes, scenario.network.stall_probability,
      scenario.network.reset_probability, scenario.network.duplication_probability,
      scenario.network.corruption_probability);
  for (const FaultKind kind : scenario.faults.kinds)
    text += fmt::format(" {}", get_fault_name(kind));
  return text;
}

std::string_view get_fault_name(FaultKind kind) {
  static constexpr std::array<std::string_view, kFaultKindCount> kNames = {
      "crash_server",
      "restart_server_gracefully",
      "pause_server",
      "isolate_server",
      "delay_catch_up",
      "slow_disk",
      "fail_disk_writes",
      "fail_server_disk",
      "fill_disks",
      "empty_server_disk",
      "roll_back_server_disk",
      "flip_bits",
      "fail_disk_reads",
      "crash_coordinator",
      "pause_coordinator",
      "isolate_coordinator",
      "partition_coordinator",
      "roll_back_coordinator_disk",
      "lose_cluster_power",
      "block_links",
      "reset_connections",
      "jump_clock",
      "add_server",
      "drain_server",
      "remove_server",
      "abort_epoch",
      "change_retention",
      "kill_client",
      "pause_client",
      "kill_agent",
      "pause_agent",
      "isolate_client"};
  return kNames.at(static_cast<size_t>(kind));
}

}  // namespace epochstore::simulation
