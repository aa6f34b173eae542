#include "benchmarks/checkpoint/verifier.h"

#include <fmt/ranges.h>

#include "benchmarks/checkpoint/clock.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

constexpr int kMaxDescriptionCount = 10;

}  // namespace

void record_violation(Arrival& result, const std::string& description) {
  result.set_violation_count(result.violation_count() + 1);
  if (result.violations_size() < kMaxDescriptionCount) result.add_violations(description);
}

void merge_results(Arrival& total, const Arrival& source) {
  total.set_verified_bytes(total.verified_bytes() + source.verified_bytes());
  total.set_violation_count(total.violation_count() + source.violation_count());
  for (const std::string& description : source.violations()) {
    if (total.violations_size() < kMaxDescriptionCount) total.add_violations(description);
  }
  total.mutable_read_seconds()->MergeFrom(source.read_seconds());
  total.mutable_read_start_times()->MergeFrom(source.read_start_times());
  total.mutable_observed_epochs()->MergeFrom(source.observed_epochs());
  total.mutable_held_steps()->MergeFrom(source.held_steps());
}

Verifier::Verifier(const Workload& workload, std::unique_ptr<SnapshotReader> snapshot,
                   std::vector<EpochNumber> history)
    : workload_(&workload),
      snapshot_(std::move(snapshot)),
      history_(std::move(history)),
      arrays_(workload.list_arrays(get_step())) {}

Result<Verifier> Verifier::create(const Workload& workload,
                                  std::unique_ptr<SnapshotReader> snapshot,
                                  std::vector<EpochNumber> history) {
  Verifier verifier(workload, std::move(snapshot), std::move(history));
  const bool has_keys = workload.get_key_space().get_key_count() != 0;
  RETURN_IF_ERROR(verifier.snapshot_->open_objects(verifier.arrays_, has_keys));
  return verifier;
}

Result<double> Verifier::verify_arrays(std::span<const ArrayAccess> reads, Arrival& result) {
  size_t element_count = 0;
  for (const ArrayAccess& read : reads) element_count += count_elements(read.selection);
  // A read that skips an element must not pass with the fill value or an earlier result.
  actual_.assign(element_count, ~uint64_t{0});
  std::vector<std::span<uint64_t>> destinations;
  for (std::span<uint64_t> rest = actual_; const ArrayAccess& read : reads) {
    destinations.push_back(rest.first(count_elements(read.selection)));
    rest = rest.subspan(destinations.back().size());
  }
  const double start_time = get_time();
  RETURN_IF_ERROR(snapshot_->read_arrays(reads, destinations));
  const double seconds = get_time() - start_time;

  for (size_t index = 0; const ArrayAccess& read : reads) {
    const std::span<const uint64_t> actual = destinations[index++];
    const ArrayDefinition& array = arrays_[read.array];
    const auto mismatch = workload_->find_mismatch(history_, read, array.shape, actual);
    if (!mismatch) {
      result.set_verified_bytes(result.verified_bytes() + actual.size_bytes());
      continue;
    }
    const auto& box = std::get<Hyperslab>(read.selection);
    record_violation(
        result,
        fmt::format("epoch {}, array {}, start {}, count {}: element {} is {:#x}, expected {:#x}",
                    history_.back(), array.name, box.start, box.count, mismatch->offset,
                    actual[mismatch->offset], mismatch->expected_element));
  }
  return seconds;
}

Result<double> Verifier::verify_keys(std::span<const uint64_t> key_ids, Arrival& result) {
  if (key_ids.empty()) return 0.0;
  const double start_time = get_time();
  const auto values = snapshot_->read_keys(key_ids);
  RETURN_IF_ERROR(values);
  const double seconds = get_time() - start_time;
  for (size_t index = 0; index < key_ids.size(); ++index) {
    const auto expected = workload_->get_key_space().get_expected_value(history_, key_ids[index]);
    if (index >= values->size() || (*values)[index] != expected) {
      record_violation(
          result, fmt::format("epoch {}, key {}: the value is wrong, expected {}", history_.back(),
                              KeySpace::format_key(key_ids[index]), expected ? "another" : "none"));
    } else if (expected) {
      result.set_verified_bytes(result.verified_bytes() + expected->size());
    }
  }
  return seconds;
}

}  // namespace epochstore::bench
