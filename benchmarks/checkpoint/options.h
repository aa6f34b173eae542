#pragma once

#include <cstdlib>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/workload.h"
#include "epochstore/status.h"

namespace CLI {
class App;
}

namespace epochstore::bench {

enum class Fault : uint8_t {
  kNone,
  kKillServer,
  kPauseServer,
  kKillServerAtCommit,
  kKillLeader,
  kPauseWriter,
  kKillWriter,
  kKillServerInAggregation,
  kLoseServer,
  kSlowServer,
};

std::string get_fault_name(Fault fault);

// `epochstore-bench checkpoint --help` describes each field.
struct CheckpointOptions {
  WorkloadOptions workload;
  double min_checkpoint_seconds = 0;
  double epoch_interval_seconds = 0;
  uint32_t writer_process_count = 0;
  uint32_t reader_count = 8;
  uint32_t reader_process_count = 0;
  std::optional<uint32_t> holding_reader_count;
  double reads_per_second = 20;
  uint32_t hot_position_count = 0;
  double idle_read_seconds = 0;
  uint32_t restart_rank_count = 0;
  bool should_skip_restart = false;
  bool should_corrupt_write = false;
  uint64_t chunk_bytes = 0;
  std::filesystem::path payload_directory;
  bool should_disable_compression = false;
  double timeout_seconds = 600;
  bool should_print_json = false;

  std::filesystem::path config_path;
  uint32_t host_index = 0;
  uint32_t host_count = 1;
  std::string rendezvous_address;
  uint16_t link_sink_port = 0;
  std::vector<std::string> link_sink_addresses;  // One per server; derived from the config.

  uint32_t server_count = 12;
  uint32_t coordinator_count = 3;
  uint32_t group_count = 0;
  std::filesystem::path directory = "/var/tmp";
  bool should_keep_data = false;
  Fault fault = Fault::kNone;
  uint32_t slow_stop_ms = 80;
  uint32_t slow_run_ms = 20;
  uint32_t writer_timeout_ms = 0;
  std::string replication = "immediate";
  std::string code = "1+2";
  bool has_ready_successor = false;
  bool should_measure_rebuild = false;

  // Workers are indexed in this order: writers, readers, and the replacement of writer process 0.
  uint32_t get_replacement_index() const { return writer_process_count + reader_process_count; }
  uint32_t get_worker_count() const {
    return get_replacement_index() + (has_ready_successor ? 1 : 0);
  }
  bool has_writer_fault() const {
    return fault == Fault::kPauseWriter || fault == Fault::kKillWriter;
  }
  bool has_node_fault() const { return fault != Fault::kNone && !has_writer_fault(); }
  // The bytes that the container's code stores per byte of large records.
  double get_redundancy() const { return 1 + 2 / std::strtod(code.c_str(), nullptr); }
  uint32_t get_fault_step() const { return workload.step_count / 2; }
};

// The options of every back end, and those that only EpochStore has.
void add_workload_options(CLI::App& command, CheckpointOptions& options);
void add_cluster_options(CLI::App& command, CheckpointOptions& options);

// Derives the defaults that depend on other options, and checks the combination.
Status complete_options(CheckpointOptions& options);
// Covers the options on which all hosts must agree.
uint64_t hash_options(const CheckpointOptions& options);

}  // namespace epochstore::bench
