#pragma once

#include <memory>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

void record_violation(Arrival& result, const std::string& description);
// Adds the verification results and read samples of `source` to `total`.
void merge_results(Arrival& total, const Arrival& source);

// Reads one snapshot, and compares every byte with the workload's model.
class Verifier {
 public:
  // `history` ends with the snapshot's epoch.
  static Result<Verifier> create(const Workload& workload, std::unique_ptr<SnapshotReader> snapshot,
                                 std::vector<EpochNumber> history);

  uint32_t get_step() const { return history_.size() - 1; }
  bool has_arrays() const { return !arrays_.empty(); }

  // These add verified bytes or a violation to `result`, and return the latency of the read.
  Result<double> verify_arrays(std::span<const ArrayAccess> reads, Arrival& result);
  Result<double> verify_keys(std::span<const uint64_t> key_ids, Arrival& result);
  Status release_snapshot() { return snapshot_->release(); }

 private:
  Verifier(const Workload& workload, std::unique_ptr<SnapshotReader> snapshot,
           std::vector<EpochNumber> history);

  const Workload* workload_;
  std::unique_ptr<SnapshotReader> snapshot_;
  std::vector<EpochNumber> history_;
  std::vector<ArrayDefinition> arrays_;
  std::vector<uint64_t> actual_;
};

}  // namespace epochstore::bench
