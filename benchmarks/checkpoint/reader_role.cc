// A reader process: one thread per reader, which reads the newest snapshot at a fixed rate.
#include <atomic>
#include <future>
#include <list>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/verifier.h"
#include "benchmarks/checkpoint/worker.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

constexpr uint32_t kReadsPerSnapshot = 32;
constexpr uint32_t kFinalHeldReadCount = 16;
constexpr uint32_t kKeyRunCount = 16;  // With 256-byte values, a read of at most 64 KiB.

class Reader {
 public:
  Reader(const WorkerContext& context, uint32_t index, const std::atomic<bool>& is_stopping)
      : context_(context),
        workload_(*context.workload),
        index_(index),
        is_stopping_(is_stopping),
        random_(hash_numbers(context.options.workload.seed, index, kReadsPerSnapshot)) {}

  Status read_until_stopped() {
    const double interval = 1 / context_.options.reads_per_second;
    double next_time = get_time() + interval * convert_to_fraction(random_.generate());
    for (uint64_t read_count = 0;; ++read_count) {
      while (!is_stopping_ && get_time() < next_time) {
        sleep_seconds(std::min(next_time - get_time(), 0.05));
      }
      if (is_stopping_) break;
      RETURN_IF_ERROR(classify_failure(read_next(read_count)));
      next_time = std::max(next_time + interval, get_time());
    }
    if (held_) result_.add_held_steps(held_->get_step());
    return replace_snapshot(newest_, std::nullopt);
  }

  // Checks that aggregation has preserved the held snapshot.
  Status release_held_snapshot() {
    for (uint32_t count = 0; held_ && count < kFinalHeldReadCount; ++count) {
      RETURN_IF_ERROR(classify_failure(read_once(*held_, result_).status()));
    }
    return replace_snapshot(held_, std::nullopt);
  }

  Arrival take_result() { return std::exchange(result_, {}); }

 private:
  // A committed object that is missing or damaged, or a lost pin, breaks a promise.
  Status classify_failure(const Status& status) {
    if (status.code() != ErrorCode::kCorruption && status.code() != ErrorCode::kNotFound &&
        status.code() != ErrorCode::kSnapshotReleased) {
      return status;
    }
    record_violation(result_, status.to_string());
    return {};
  }

  static Status replace_snapshot(std::optional<Verifier>& slot, std::optional<Verifier> verifier) {
    std::swap(slot, verifier);
    return verifier ? verifier->release_snapshot() : Status();
  }

  Status acquire_snapshot(std::optional<Verifier>& slot) {
    const Commit known_commit = context_.progress.get_last_commit();
    auto snapshot = context_.session->acquire_snapshot(known_commit);
    RETURN_IF_ERROR(snapshot);
    const EpochNumber epoch = (*snapshot)->get_epoch();
    if (epoch < std::max(highest_epoch_, known_commit.epoch())) {
      record_violation(result_, fmt::format("the newest snapshot has epoch {}, after epoch {} was "
                                            "observed and epoch {} committed",
                                            epoch, highest_epoch_, known_commit.epoch()));
    }
    if (epoch == 0) return (*snapshot)->release();
    if (epoch != highest_epoch_) result_.add_observed_epochs(epoch);
    highest_epoch_ = std::max(highest_epoch_, epoch);
    auto history = context_.progress.get_history(epoch, context_.options.timeout_seconds);
    RETURN_IF_ERROR(history);
    auto verifier = Verifier::create(workload_, *std::move(snapshot), *std::move(history));
    RETURN_IF_ERROR(verifier);
    return replace_snapshot(slot, *std::move(verifier));
  }

  // Holding reader 0 keeps its first snapshot; reader n replaces its own after 3 * n steps.
  bool should_replace_held_snapshot(uint32_t step) const {
    if (index_ >= context_.options.holding_reader_count) return false;
    return !held_ || (index_ != 0 && step > held_->get_step() + 3 * index_);
  }

  Status read_next(uint64_t read_count) {
    const uint32_t step = context_.progress.get_commit_count();
    const uint32_t visible_step_count = newest_ ? newest_->get_step() + 1 : 0;
    if (visible_step_count < step || read_count % kReadsPerSnapshot == 0) {
      RETURN_IF_ERROR(acquire_snapshot(newest_));
      if (newest_ && newest_->has_arrays()) {
        const auto key_ids = workload_.get_key_space().choose_keys(random_, 1);
        RETURN_IF_ERROR(newest_->verify_keys(key_ids, result_));
      }
    }
    if (!newest_) return {};
    if (should_replace_held_snapshot(step)) RETURN_IF_ERROR(acquire_snapshot(held_));
    Verifier& verifier = held_ && read_count % 2 == 0 ? *held_ : *newest_;
    Arrival read_result;
    const double start_time = get_time();
    const auto seconds = read_once(verifier, read_result);
    RETURN_IF_ERROR(seconds);
    if (context_.backend.has_pins ||
        context_.progress.get_commit_count() <= verifier.get_step() + kRetainCount) {
      merge_results(result_, read_result);
    }
    result_.add_read_seconds(static_cast<float>(*seconds));
    result_.add_read_start_times(start_time);
    return {};
  }

  Result<double> read_once(Verifier& verifier, Arrival& result) {
    const CheckpointOptions& options = context_.options;
    // All readers derive a hot position from the same seed.
    Random random(options.hot_position_count == 0
                      ? random_.generate()
                      : hash_numbers(options.workload.seed,
                                     random_.generate_below(options.hot_position_count)));
    if (verifier.has_arrays()) {
      const ArrayAccess read = workload_.choose_read(random, verifier.get_step());
      return verifier.verify_arrays({&read, 1}, result);
    }
    return verifier.verify_keys(workload_.get_key_space().choose_keys(random, kKeyRunCount),
                                result);
  }

  const WorkerContext& context_;
  const Workload& workload_;
  const uint32_t index_;
  const std::atomic<bool>& is_stopping_;
  Random random_;
  std::optional<Verifier> newest_;
  std::optional<Verifier> held_;
  EpochNumber highest_epoch_ = 0;
  Arrival result_;
};

class ReaderRole final : public WorkerRole {
 public:
  explicit ReaderRole(WorkerContext& context) : context_(context) {}

  Status run_phase(const Release& release, Arrival& result) override {
    if (release.phase() == Release::CONNECT) create_readers();
    if (release.phase() == Release::CONNECT || release.phase() == Release::RESUME_READING) {
      start_readers();
    }
    if (release.phase() == Release::STOP_READING) {
      is_stopping_ = true;
      for (std::future<Status>& status : statuses_) RETURN_IF_ERROR(status.get());
    } else if (release.phase() == Release::RELEASE_SNAPSHOTS) {
      for (Reader& reader : readers_) RETURN_IF_ERROR(reader.release_held_snapshot());
    } else {
      return {};
    }
    for (Reader& reader : readers_) merge_results(result, reader.take_result());
    return {};
  }

 private:
  void create_readers() {
    const CheckpointOptions& options = context_.options;
    for (uint32_t index = context_.process_index; index < options.reader_count;
         index += options.reader_process_count) {
      readers_.emplace_back(context_, index, is_stopping_);
    }
  }

  void start_readers() {
    is_stopping_ = false;
    statuses_.clear();
    for (Reader& reader : readers_) {
      statuses_.push_back(std::async(std::launch::async, &Reader::read_until_stopped, &reader));
    }
  }

  WorkerContext& context_;
  std::atomic<bool> is_stopping_ = false;
  std::list<Reader> readers_;
  std::vector<std::future<Status>> statuses_;
};

}  // namespace

std::unique_ptr<WorkerRole> create_reader_role(WorkerContext& context) {
  return std::make_unique<ReaderRole>(context);
}

}  // namespace epochstore::bench
