#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/barrier.pb.h"
#include "benchmarks/checkpoint/options.h"
#include "benchmarks/checkpoint/workload.h"
#include "epochstore/status.h"

// What the benchmark needs from a store.
namespace epochstore::bench {

using Json = nlohmann::ordered_json;

struct Decision {
  uint32_t min_copy_count = 0;
  double acknowledgement_time = 0;  // The latest among the ranks of this process.
  double decision_time = 0;         // Likewise.
};

// One attempt, for the ranks of one process, which write one after another. Any call can fail with
// kEpochAborted.
class EpochWriter {
 public:
  virtual ~EpochWriter() = default;

  virtual Status begin_rank(uint32_t rank) = 0;
  virtual Status write_array(const ArrayAccess& write, std::span<const uint64_t> elements) = 0;
  virtual Status update_keys(std::vector<KeyUpdate> updates) = 0;
  // Does not wait for acknowledgements.
  virtual Status finish_rank() = 0;
  virtual Result<Decision> wait_for_decision() = 0;
};

// Used by one thread at a time. Destruction releases the snapshot.
class SnapshotReader {
 public:
  using Values = std::vector<std::optional<std::string>>;
  virtual ~SnapshotReader() = default;

  virtual EpochNumber get_epoch() const = 0;
  // Precedes the reads. Fails with kCorruption if the stored shapes differ from `arrays`.
  virtual Status open_objects(const std::vector<ArrayDefinition>& arrays, bool has_keys) = 0;
  virtual Status read_array(const ArrayAccess& read, std::span<uint64_t> elements) = 0;
  // Like read_array() for each of `reads`, but concurrently where the system has a call for that.
  virtual Status read_arrays(std::span<const ArrayAccess> reads,
                             std::span<const std::span<uint64_t>> elements);
  virtual Result<Values> read_keys(std::span<const uint64_t> key_ids) = 0;
  virtual Status release() = 0;
};

// One worker process's connection. Thread-safe.
class Session {
 public:
  virtual ~Session() = default;

  // `commits` holds the earlier steps. An independent epoch survives the abort of an earlier one.
  virtual Result<std::unique_ptr<EpochWriter>> open_epoch(EpochNumber epoch, Range ranks,
                                                          std::vector<ArrayDefinition> arrays,
                                                          std::span<const Commit> commits,
                                                          bool is_independent) = 0;
  // Returns the newest committed epoch, which is at least `known_commit`.
  virtual Result<std::unique_ptr<SnapshotReader>> acquire_snapshot(const Commit& known_commit) = 0;
  // Of the process that works for all sessions of this host, if there is one.
  virtual double get_agent_cpu_seconds() { return 0; }
  virtual void add_read_counters(Arrival& /*result*/) {}
};

// Sums over the nodes of one role. Counters include processes that have exited, up to their last
// sample.
struct RoleUsage {
  uint32_t node_count = 0;
  double cpu_seconds = 0;
  double max_peak_resident_bytes = 0;
  double total_peak_resident_bytes = 0;  // Of the current processes.
  double message_count = 0;
  double received_bytes = 0;
  double written_bytes = 0;
  double relayed_bytes = 0;
  double overdue_transfer_count = 0;
  double overflow_count = 0;
  double client_read_bytes = 0;
  double declined_read_count = 0;
  double disk_read_bytes = 0;
  double disk_request_count = 0;
  double used_bytes = 0;
  double aggregated_record_count = 0;
  double pending_aggregation_count = 0;
  double repaired_batch_count = 0;
  double election_count = 0;
};

struct Usage {
  RoleUsage servers;
  RoleUsage coordinators;
  std::map<uint32_t, RoleUsage> by_server;
};

// The driver's view of the cluster.
class Deployment {
 public:
  virtual ~Deployment() = default;

  virtual Status create_container(const std::string& name) = 0;
  virtual Status delete_container() = 0;
  // Thread-safe. A node that does not answer in time contributes its previous sample.
  virtual Usage sample_usage(double timeout_seconds) = 0;

  // Called once all ranks have succeeded, and counted as checkpoint time.
  virtual Result<Commit> complete_epoch(EpochNumber epoch) = 0;
  // These two enclose the step of the fault. `expected_seconds` is its duration without one.
  virtual Status begin_fault(EpochNumber /*epoch*/, double /*expected_seconds*/) { return {}; }
  virtual Status end_fault() { return {}; }
  // These three add their measurements to `report`; its times are relative to `start_time`.
  virtual Status finish_checkpoints(Json& /*report*/, double /*start_time*/) { return {}; }
  virtual Status prepare_restart(Json& report) = 0;
  virtual Status measure_rebuild(Json& /*report*/) { return {}; }
};

struct Backend {
  std::string name;
  // Without pins, a snapshot can be removed while it is read, once kRetainCount newer ones exist.
  bool has_pins = true;
  // In the driver, after the workers have forked.
  std::function<Result<std::unique_ptr<Deployment>>()> deploy;
  // In a worker.
  std::function<Result<std::unique_ptr<Session>>(const std::string& container_name)> connect;
};

inline constexpr uint32_t kRetainCount = 2;

// Returns chunks of about `chunk_bytes` that span all levels, or one time step, of `array`.
Shape choose_chunk_shape(const ArrayDefinition& array, uint64_t chunk_bytes);

}  // namespace epochstore::bench
