// A writer process: hosts a range of ranks, and a range of the restart's ranks.
#include <atomic>
#include <csignal>
#include <future>
#include <numeric>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/link_roofline.h"
#include "benchmarks/checkpoint/verifier.h"
#include "benchmarks/checkpoint/worker.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

constexpr uint32_t kRestartThreadCount = 4;
// A rank reads its arrays together. This limit keeps the benchmark's memory small.
constexpr uint64_t kRestartBatchBytes = uint64_t{32} << 20;
constexpr uint64_t kRestartKeyBatchCount = 4096;

class WriterRole final : public WorkerRole {
 public:
  explicit WriterRole(WorkerContext& context)
      : context_(context),
        options_(context.options),
        workload_(*context.workload),
        link_source_(options_, context.process_index) {}

  Status run_phase(const Release& release, Arrival& result) override {
    if (release.phase() == Release::CONNECT_TO_SINKS && !context_.is_replacement) {
      return link_source_.connect_to_sinks();
    }
    if (release.phase() == Release::SEND_TO_SINKS) return link_source_.send_shares();
    if (release.phase() == Release::CONNECT) cache_writes();
    if (release.phase() == Release::RESTART) return read_checkpoint(result);
    if (release.phase() == Release::REPORT_READ_COUNTERS && context_.session) {
      context_.session->add_read_counters(result);
    }
    if (release.phase() != Release::CHECKPOINT) return {};
    if (release.abandoned_epoch() == 0 || context_.is_replacement) {
      return wait_for_decision(write_epoch(release, release.epoch(), result), result);
    }
    Arrival abandoned_result;
    const auto abandoned = write_epoch(release, release.abandoned_epoch(), abandoned_result);
    if (is_fault_target()) return wait_for_decision(abandoned, result);
    const auto successor = write_epoch(release, release.epoch(), result);
    RETURN_IF_ERROR(wait_for_decision(abandoned, abandoned_result));
    if (!abandoned_result.is_aborted()) {
      return make_error(ErrorCode::kCorruption, "epoch {} committed with an unfinished rank",
                        release.abandoned_epoch());
    }
    result.set_abort_reason(abandoned_result.abort_reason());
    result.set_abort_time(abandoned_result.abort_time());
    return wait_for_decision(successor, result);
  }

 private:
  using WriterResult = Result<std::unique_ptr<EpochWriter>>;

  Range get_ranks(uint32_t rank_count) const {
    return get_even_part(rank_count, options_.writer_process_count, context_.process_index);
  }

  // Like a model, which computes its decomposition before the first checkpoint.
  void cache_writes() {
    if (!workload_.should_cache_writes()) return;
    const Range ranks = get_ranks(options_.workload.writer_count);
    for (uint32_t rank = ranks.begin; rank < ranks.end; ++rank) {
      cached_writes_[rank] = workload_.list_writes(0, rank);
    }
  }

  bool is_fault_target() const {
    return options_.has_writer_fault() && context_.process_index == 0 && !context_.is_replacement;
  }

  // An abort, also one that a write has reported, is a result and not an error.
  static Status wait_for_decision(const WriterResult& writer, Arrival& result) {
    const Result<Decision> decision =
        writer.is_ok() ? (*writer)->wait_for_decision() : writer.status();
    if (decision.status().code() == ErrorCode::kEpochAborted) {
      result.set_is_aborted(true);
      result.set_abort_reason(decision.status().message());
      result.set_abort_time(get_time());
      return {};
    }
    RETURN_IF_ERROR(decision);
    result.set_min_copy_count(decision->min_copy_count);
    result.set_acknowledgement_time(decision->acknowledgement_time);
    result.set_decision_time(decision->decision_time);
    return {};
  }

  // Writes and finishes all ranks of this process in `epoch`, one of the two of `release`.
  WriterResult write_epoch(const Release& release, EpochNumber epoch, Arrival& result) {
    const std::vector<Commit> commits = context_.progress.list_commits();
    auto history = context_.progress.get_history(release.epoch(), 0);
    RETURN_IF_ERROR(history);
    history->back() = epoch;
    const uint32_t step = commits.size();
    const Range ranks = get_ranks(options_.workload.writer_count);
    arrays_ = workload_.list_arrays(step);
    has_pending_corruption_ = options_.should_corrupt_write && context_.process_index == 0 &&
                              step + 1 == options_.workload.step_count;
    const double open_time = get_time();
    auto writer = context_.session->open_epoch(epoch, ranks, arrays_, commits,
                                               /*is_independent=*/release.abandoned_epoch() != 0);
    RETURN_IF_ERROR(writer);
    result.set_join_time(get_time());
    for (uint32_t rank = ranks.begin; rank < ranks.end; ++rank) {
      blocked_seconds_ = result.join_time() - open_time;
      RETURN_IF_ERROR(time_call([&] { return (*writer)->begin_rank(rank); }));
      RETURN_IF_ERROR(write_arrays(**writer, *history, rank, result));
      RETURN_IF_ERROR(write_keys(**writer, *history, rank, result));
      if (rank == std::midpoint(ranks.begin, ranks.end))
        RETURN_IF_ERROR(fail_if_fault_target(step));
      RETURN_IF_ERROR(time_call([&] { return (*writer)->finish_rank(); }));
      result.set_blocked_seconds(std::max(result.blocked_seconds(), blocked_seconds_));
    }
    return writer;
  }

  // Adds the duration of a call into the store to the current rank's blocked time.
  Status time_call(const auto& call) {
    const double start_time = get_time();
    Status status = call();
    blocked_seconds_ += get_time() - start_time;
    return status;
  }

  Status write_arrays(EpochWriter& writer, History history, uint32_t rank, Arrival& result) {
    std::vector<ArrayAccess> writes;
    if (cached_writes_.empty()) writes = workload_.list_writes(history.size() - 1, rank);
    for (const ArrayAccess& write : cached_writes_.empty() ? writes : cached_writes_.at(rank)) {
      const uint64_t element_count = count_elements(write.selection);
      if (buffer_.size() < element_count) buffer_.resize(element_count);
      const std::span elements(buffer_.data(), element_count);
      workload_.fill_written_elements(history.back(), write, arrays_[write.array].shape, elements);
      if (std::exchange(has_pending_corruption_, false)) elements.front() ^= 1;
      RETURN_IF_ERROR(time_call([&] { return writer.write_array(write, elements); }));
      result.set_written_bytes(result.written_bytes() + elements.size_bytes());
    }
    return {};
  }

  Status write_keys(EpochWriter& writer, History history, uint32_t rank, Arrival& result) {
    std::vector<KeyUpdate> updates = workload_.get_key_space().list_updates(history, rank);
    if (updates.empty()) return {};
    uint64_t byte_count = 0;
    // In reverse, so that a corruption does not hit a hot key, which a higher rank overwrites.
    for (auto update = updates.rbegin(); update != updates.rend(); ++update) {
      byte_count += KeySpace::kKeyBytes;
      if (!update->value) continue;
      byte_count += update->value->size();
      if (std::exchange(has_pending_corruption_, false)) update->value->front() ^= 1;
    }
    result.set_written_bytes(result.written_bytes() + byte_count);
    return time_call([&] { return writer.update_keys(std::move(updates)); });
  }

  // The process signals itself, so that it certainly has a joined and unfinished rank.
  Status fail_if_fault_target(uint32_t step) {
    if (!is_fault_target() || step != options_.get_fault_step() ||
        std::exchange(has_failed_, true)) {
      return {};
    }
    Arrival notice;
    notice.set_is_failing(true);
    RETURN_IF_ERROR(send_arrival(context_.socket, notice));
    const int signal_number = options_.fault == Fault::kKillWriter ? SIGKILL : SIGSTOP;
    return ::raise(signal_number) == 0 ? Status() : make_system_error(errno, "raise a signal");
  }

  Status read_checkpoint(Arrival& result) const {
    const Range ranks = get_ranks(options_.restart_rank_count);
    const double start_time = get_time();
    std::atomic<uint64_t> next_rank = ranks.begin;
    std::vector<Arrival> results(std::min<uint64_t>(kRestartThreadCount, ranks.get_length()));
    std::vector<std::future<Status>> statuses;
    statuses.reserve(results.size());
    for (Arrival& thread_result : results) {
      statuses.push_back(std::async(
          std::launch::async, [&] { return read_ranks(next_rank, ranks.end, thread_result); }));
    }
    for (size_t index = 0; index < results.size(); ++index) {
      RETURN_IF_ERROR(statuses[index].get());
      merge_results(result, results[index]);
      result.set_restart_open_seconds(
          std::max(result.restart_open_seconds(), results[index].restart_open_seconds()));
    }
    result.set_restart_seconds(get_time() - start_time);
    return {};
  }

  Status read_ranks(std::atomic<uint64_t>& next_rank, uint64_t end_rank, Arrival& result) const {
    const double start_time = get_time();
    const Commit commit = context_.progress.get_last_commit();
    auto snapshot = context_.session->acquire_snapshot(commit);
    RETURN_IF_ERROR(snapshot);
    if ((*snapshot)->get_epoch() != commit.epoch()) {
      record_violation(result, fmt::format("the restart found epoch {}, expected {}",
                                           (*snapshot)->get_epoch(), commit.epoch()));
      return {};
    }
    auto verifier = Verifier::create(workload_, *std::move(snapshot),
                                     *context_.progress.get_history(commit.epoch(), 0));
    RETURN_IF_ERROR(verifier);
    result.set_restart_open_seconds(get_time() - start_time);
    for (uint64_t rank = next_rank++; rank < end_rank; rank = next_rank++) {
      RETURN_IF_ERROR(read_rank(*verifier, rank, result));
    }
    return verifier->release_snapshot();
  }

  Status read_rank(Verifier& verifier, uint32_t rank, Arrival& result) const {
    const uint32_t rank_count = options_.restart_rank_count;
    const std::vector<ArrayAccess> reads =
        workload_.list_restart_reads(verifier.get_step(), rank, rank_count);
    for (auto begin = reads.begin(); begin != reads.end();) {
      auto end = begin;
      for (uint64_t byte_count = 0; end != reads.end() && byte_count < kRestartBatchBytes; ++end) {
        byte_count += count_elements(end->selection) * kElementBytes;
      }
      RETURN_IF_ERROR(verifier.verify_arrays({std::exchange(begin, end), end}, result));
    }
    const Range keys = get_even_part(workload_.get_key_space().get_key_count(), rank_count, rank);
    for (uint64_t first_id = keys.begin; first_id < keys.end; first_id += kRestartKeyBatchCount) {
      std::vector<uint64_t> key_ids(std::min(kRestartKeyBatchCount, keys.end - first_id));
      std::iota(key_ids.begin(), key_ids.end(), first_id);
      RETURN_IF_ERROR(verifier.verify_keys(key_ids, result));
    }
    return {};
  }

  WorkerContext& context_;
  const CheckpointOptions& options_;
  const Workload& workload_;
  LinkSource link_source_;
  double blocked_seconds_ = 0;
  std::vector<ArrayDefinition> arrays_;
  std::map<uint32_t, std::vector<ArrayAccess>> cached_writes_;  // By rank.
  std::vector<uint64_t> buffer_;
  bool has_failed_ = false;
  bool has_pending_corruption_ = false;
};

}  // namespace

std::unique_ptr<WorkerRole> create_writer_role(WorkerContext& context) {
  return std::make_unique<WriterRole>(context);
}

}  // namespace epochstore::bench
