#pragma once

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <random>

#include "common/hash.h"
#include "epochstore/client.h"
#include "fault_harness/history.h"

// A job on the public client that records what it sends and receives, and judges nothing.
namespace epochstore::fault_harness {

inline constexpr std::string_view kArrayName = "array";
inline constexpr std::string_view kTilesName = "tiles";
inline constexpr std::string_view kBulkName = "bulk";
inline constexpr std::string_view kSeriesName = "series";
inline constexpr std::array kArrayNames{kArrayName, kTilesName, kBulkName, kSeriesName};
inline constexpr std::string_view kTableName = "table";
inline constexpr std::string_view kRecordsName = "records";
// Histories list the container's attributes like a key-value object of this name.
inline constexpr std::string_view kAttributesName = "attributes";
// One key per epoch, never deleted. It reveals the outcome of an epoch whose writers all died.
inline constexpr std::string_view kLogName = "log";
inline constexpr uint64_t kColumnCount = 512;    // Of every array.
inline constexpr uint64_t kBulkRowCount = 6144;  // 24 MiB.
inline constexpr uint64_t kFieldRowCount = 8;
inline constexpr uint64_t kRecordCount = 5000;
// Writers use even epochs, which leaves unused numbers below the highest committed epoch.
inline constexpr EpochNumber kEpochStep = 2;
inline constexpr EpochNumber kNamedSnapshotInterval = 50;

struct WorkloadOptions {
  uint64_t seed = 1;
  uint32_t rank_count = 64;
  uint32_t writer_process_count = 1;
  uint32_t index = 0;  // Of this writer or reader process.
  uint32_t max_value_bytes = 20'000;
  uint32_t field_count = 0;  // Of small arrays with similar names, as a model has.
  uint32_t pause_ms = 20;    // Between epochs, or between rounds of reads.
  uint32_t seconds = 0;      // 0: until SIGTERM.

  uint64_t get_row_count() const { return std::max<uint64_t>(128, rank_count / 2); }
};

struct Workload {
  const WorkloadOptions options;
  const Container container;
  History& history;
  const std::atomic<bool>& is_stopping;
  std::mt19937_64 random;

  uint64_t generate_below(uint64_t limit) { return random() % limit; }
  // One box in eight has steps above 1. `array_row_count` must be positive.
  Hyperslab generate_box(uint64_t array_row_count, uint64_t max_row_count,
                         uint64_t max_column_count);
  IndexList generate_points(uint64_t array_row_count, size_t point_count);
  // Records the highest committed epoch and returns it, or 0 after an error.
  EpochNumber observe_committed_epoch();
  void record_observation(std::string_view source, int64_t start_time,
                          const Result<EpochNumber>& epoch);
  void pause() const;
};

// Returns the row-major indexes of the selected elements, in selection order.
std::vector<uint64_t> list_element_indexes(const Selection& selection);

// An element holds a stamp that names its write, mixed with its index so that a misplaced element
// differs too. The function is its own inverse, and keeps the fill value 0.
inline uint64_t mix_with_index(uint64_t value, uint64_t index) {
  // Bands of compressible and incompressible rows alternate.
  const bool is_compressible = index / (24 * kColumnCount) % 2 == 0;
  return value == 0 ? 0 : value ^ (index * (is_compressible ? 0x9e3779 : 0x9e3779b97f4a7c15));
}

// Values start with "<epoch>/<rank>#", which the digest keeps for diagnosis. A short value is its
// own digest.
inline std::string compute_value_digest(std::string_view value) {
  if (value.size() <= 32) return std::string(value);
  return fmt::format("{}#{:x}", value.substr(0, std::min<size_t>(value.find('#'), 20)),
                     compute_hash64(value));
}

inline std::string make_key(std::string_view kind, uint64_t number) {
  return fmt::format("{}/{:07}", kind, number);
}

inline std::string make_field_name(uint64_t number) {
  constexpr std::array kVariables{"u", "v", "w", "temp", "salt", "dtemp", "dsalt", "tke"};
  return fmt::format("ocean/member{:03}/{}", number / kVariables.size(),
                     kVariables[number % kVariables.size()]);
}

void run_writer(Workload& workload);
void run_reader(Workload& workload);
// Reads all of every retained epoch. It runs after the writers have stopped.
void run_audit(Workload& workload);

}  // namespace epochstore::fault_harness
