// A process that hosts a range of ranks. Processes agree on epochs only through the store: each
// tries the numbers in ascending order, and skips those that it may not join.
#include <map>

#include "common/error.h"
#include "fault_harness/rank_writer.h"

namespace epochstore::fault_harness {
namespace {

constexpr std::string_view kRunId = "fault-harness";

class WriterProcess {
 public:
  explicit WriterProcess(Workload& workload) : workload_(workload), options_(workload.options) {}

  void run_epochs() {
    EpochNumber number = workload_.observe_committed_epoch();
    while (!workload_.is_stopping) {
      number += kEpochStep;
      const bool has_finished = write_epoch(number);
      // One epoch in four overlaps the next one. All processes make the same choice.
      const bool overlaps_next = has_finished && number / kEpochStep % 4 == 1;
      if (overlaps_next) continue;
      wait_for_decisions();
      const EpochNumber committed_epoch = workload_.observe_committed_epoch();
      if (committed_epoch != 0 && workload_.generate_below(4) == 0) join_stale(committed_epoch);
      number = std::max(number, committed_epoch);
      if (has_finished) workload_.pause();
    }
    wait_for_decisions();
  }

 private:
  struct FinishedEpoch {
    std::vector<Epoch> ranks;
    std::vector<Future<Result<CommitResult>>> decisions;
  };

  uint32_t get_first_rank(uint64_t process_index) const {
    return process_index * options_.rank_count / options_.writer_process_count;
  }

  // Returns whether all ranks of this process have called commit.
  bool write_epoch(EpochNumber number) {
    const bool is_independent = number / kEpochStep % 8 == 2;
    const uint32_t first_rank = get_first_rank(options_.index);
    std::vector<EpochOptions> joins;
    for (uint32_t rank = first_rank; rank < get_first_rank(options_.index + 1); ++rank) {
      joins.push_back({std::string(kRunId), rank, options_.rank_count, is_independent});
    }
    Result<std::vector<Epoch>> ranks = workload_.container.open_epochs(number, joins);
    workload_.history.record_outcome("join", ranks.status(), {{"epoch", number}});
    if (!ranks.is_ok()) return false;

    // A resize conflicts with that of an undecided predecessor that the epoch does not depend on.
    const bool should_append =
        !is_independent || !has_committed_ || workload_.generate_below(4) == 0;
    Json operations = Json::array();
    Status status;
    for (size_t offset = 0; offset < ranks->size() && status.is_ok(); ++offset) {
      status = write_rank(workload_, (*ranks)[offset], first_rank + offset, should_append,
                          operations.emplace_back(Json::array()));
    }
    workload_.history.record_outcome(
        "write", status,
        {{"epoch", number}, {"first_rank", first_rank}, {"operations", std::move(operations)}});
    if (!status.is_ok()) return false;
    if (workload_.generate_below(uint64_t{12} * options_.writer_process_count) == 0) {
      workload_.history.record_outcome("abort", ranks->back().abort(), {{"epoch", number}});
      return false;
    }

    const EpochNumber dependency =
        is_independent || finished_epochs_.empty() ? 0 : finished_epochs_.rbegin()->first;
    workload_.history.record_event(
        "finish", {{"epoch", number}, {"first_rank", first_rank}, {"dependency", dependency}});
    FinishedEpoch& finished = finished_epochs_[number] = {*std::move(ranks)};
    for (Epoch& rank : finished.ranks) finished.decisions.push_back(rank.commit_async());
    return true;
  }

  void wait_for_decisions() {
    for (auto& [number, finished] : std::exchange(finished_epochs_, {})) {
      // Ranks with the outcome of their predecessor share its event.
      std::optional<ErrorCode> code;
      for (const auto& decision : finished.decisions) {
        const Result<CommitResult>& result = decision.get();
        if (std::exchange(code, result.status().code()) == result.status().code()) continue;
        workload_.history.record_outcome(
            "commit", result.status(),
            {{"epoch", number}, {"copy_count", result.is_ok() ? result->min_copy_count : 0}});
      }
      if (code != ErrorCode::kOk) continue;
      has_committed_ = true;
      write_after_commit(finished.ranks.front());
      if (options_.index == 0 && number % kNamedSnapshotInterval == 0) name_snapshot();
    }
  }

  void write_after_commit(Epoch& epoch) {
    Result<KeyValueWriter> table = epoch.require_key_value(kTableName);
    const Status status = table.is_ok() ? table->put(make_key("rank", 0), "stale") : table.status();
    workload_.history.record_outcome("stale_write", status, {{"epoch", epoch.get_number()}});
  }

  // Tries the committed epoch, unused odd numbers and earlier epochs, as a rank or as a new job.
  void join_stale(EpochNumber committed_epoch) {
    const EpochNumber number =
        committed_epoch - workload_.generate_below(std::min<EpochNumber>(committed_epoch, 8));
    const EpochOptions options =
        workload_.generate_below(2) == 0
            ? EpochOptions{"stale"}
            : EpochOptions{std::string(kRunId), get_first_rank(options_.index),
                           options_.rank_count};
    const Status status = workload_.container.open_epoch(number, options).status();
    workload_.history.record_outcome("stale_write", status, {{"epoch", number}});
  }

  void name_snapshot() {
    const std::string name = fmt::format("snapshot-{}", get_nanoseconds());
    const Result<EpochNumber> epoch = workload_.container.create_named_snapshot(name);
    workload_.history.record_outcome("name", epoch.status(),
                                     {{"epoch", epoch.is_ok() ? *epoch : 0}});
  }

  Workload& workload_;
  const WorkloadOptions& options_;
  bool has_committed_ = false;
  std::map<EpochNumber, FinishedEpoch> finished_epochs_;  // Their outcomes are not yet observed.
};

}  // namespace

void run_writer(Workload& workload) { WriterProcess(workload).run_epochs(); }

}  // namespace epochstore::fault_harness
