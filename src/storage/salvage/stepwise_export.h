#pragma once

#include "storage/salvage/gap_finder.h"
#include "storage/transfer.h"

namespace epochstore::storage {

// The base of the streams that a salvage reads, which fill each part in bounded steps.
class StepwiseExport : public Export {
 public:
  StepwiseExport(Runtime& runtime, ReplicaReader source, const PendingBatches& pending,
                 const SalvageRequest& request)
      : runtime_(runtime),
        source_(std::move(source)),
        epochs_(request.epochs),
        gap_finder_(source_, pending, request) {
    EPOCHSTORE_CHECK(!epochs_.empty() && std::ranges::is_sorted(epochs_));
  }

  TransferRange get_range() const final { return {0, epochs_.back(), epochs_.back()}; }
  uint64_t get_estimated_bytes() const final {
    return estimate_group_bytes(gap_finder_.get_segments());
  }

  Task<Result<Buffer>> read_part(size_t max_bytes) final {
    // A part ends early after this long, so that slow reads of a damaged disk time out no request.
    constexpr auto kMaxPartDuration = std::chrono::milliseconds(20);
    if (is_finished_) co_return Buffer();
    const Time deadline = runtime_.get_time() + kMaxPartDuration;
    for (size_t step_count = 1;
         !is_finished_ && part_.get_size() < max_bytes && runtime_.get_time() < deadline;
         ++step_count) {
      CO_RETURN_IF_ERROR(co_await source_.watch_for_damage(run_step()));
      if (step_count % kStepsPerYield == 0) co_await runtime_.sleep_for({});
    }
    co_return part_.take_part();
  }

 protected:
  static constexpr size_t kStepsPerYield = 1024;

  // Adds records to `part_`, or sets `is_finished_`.
  virtual Task<Status> run_step() = 0;

  KeyRange make_key_range(const std::string& prefix) const {
    return {prefix, prefix, AccessPattern::kLookup, &gap_finder_.get_skipped_blocks()};
  }

  Runtime& runtime_;
  ReplicaReader source_;
  const std::vector<EpochNumber> epochs_;
  GapFinder gap_finder_;
  TransferPartBuilder part_;
  bool is_finished_ = false;
};

}  // namespace epochstore::storage
