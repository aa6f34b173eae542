#include "client/api/restart.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <set>

#include "client/api/collective.h"
#include "client/api/collective_copy.h"
#include "client/api/library_thread.h"
#include "client/api/warning.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

// All methods are collective.
class RunStarter {
 public:
  RunStarter(std::shared_ptr<Container::State> core, const TakeoverOptions& options,
             const Communicator& communicator)
      : core_(std::move(core)), options_(options), communicator_(communicator) {}

  Result<Restart> start_run() {
    Result<Restart> restart = take_over_and_recover();
    if (!restart.is_ok() && granted_generation_) {
      core_->container.abandon_ownership(options_.run_id, *granted_generation_);
    }
    return restart;
  }

 private:
  Result<Restart> take_over_and_recover() {
    RETURN_IF_ERROR(request_takeover(core_->container.take_over(options_)));
    if (options_.replaces_contents || candidates_.empty()) return restart_;
    const Status status = recover_from_loss();
    if (status.is_ok()) return restart_;
    return make_error(status.code(), "the restart after a loss failed: {}", status.message());
  }

  // Only rank 0 runs `request`.
  Status request_takeover(Task<Result<Takeover>> request) {
    Status status;
    std::array<int64_t, 5> values{};
    if (communicator_.rank == 0) {
      Result<Takeover> takeover = core_->client->run(std::move(request));
      status = takeover.status();
      if (status.is_ok()) {
        granted_generation_ = takeover->owner_generation;
        restart_.pin.emplace(std::make_shared<Snapshot::State>(core_->client, takeover->snapshot));
        candidates_ = std::move(takeover->restart_candidates);
        values = {static_cast<int64_t>(restart_.pin->get_epoch()),
                  static_cast<int64_t>(takeover->next_epoch),
                  static_cast<int64_t>(takeover->owner_generation),
                  static_cast<int64_t>(takeover->highest_committed_epoch), std::ssize(candidates_)};
      }
    }
    RETURN_IF_ERROR(share_error(communicator_, status, values));
    restart_.epoch = static_cast<EpochNumber>(values[0]);
    restart_.next_epoch = static_cast<EpochNumber>(values[1]);
    restart_.owner_generation = static_cast<uint64_t>(values[2]);
    committed_epoch_ = static_cast<EpochNumber>(values[3]);
    candidates_.resize(static_cast<size_t>(values[4]));
    return {};
  }

  Status recover_from_loss() {
    const Status status = communicator_.rank == 0 ? add_omitted_candidates() : Status();
    int64_t candidate_count = std::ssize(candidates_);
    RETURN_IF_ERROR(share_error(communicator_, status, {&candidate_count, 1}));
    candidates_.resize(static_cast<size_t>(candidate_count));
    const Result<EpochNumber> epoch = find_intact_epoch();
    RETURN_IF_ERROR(epoch);
    if (*epoch != restart_.epoch) {
      RETURN_IF_ERROR(request_takeover(
          core_->container.change_restart_epoch(options_, restart_.owner_generation, *epoch)));
    }
    if (*epoch == committed_epoch_) return {};
    if (communicator_.rank == 0) {
      print_warning(fmt::format(
          "restarting from epoch {}, because epoch {} has lost data; epoch {} becomes a copy of it",
          *epoch, committed_epoch_, restart_.next_epoch));
    }
    const Result<Source> source = open_source(*epoch);
    RETURN_IF_ERROR(source);
    return commit_copy(container_, restart_.next_epoch++, options_.run_id,
                       restart_.owner_generation, source->snapshot, source->plan, communicator_,
                       share_)
        .status();
  }

  // The coordinator omits the epochs after a snapshot with `has_lost_names`. That flag precedes the
  // acceptance of the loss, so the servers may have recovered the names instead. It can also be
  // that of an earlier loss after the same snapshot. Only rank 0 runs this.
  Status add_omitted_candidates() {
    const auto retained_epochs = core_->client->run(core_->container.list_retained_epochs());
    RETURN_IF_ERROR(retained_epochs);
    const auto full_epoch = core_->client->run(core_->container.get_last_full_epoch());
    RETURN_IF_ERROR(full_epoch);
    const Result<EpochNumber> copy_epoch = find_copy_epoch(*full_epoch);
    RETURN_IF_ERROR(copy_epoch);
    const std::set initial_candidates(candidates_.begin(), candidates_.end());
    // The job needs no name that an earlier epoch has lost. Empty after a later loss of names.
    std::optional<EpochNumber> min_epoch;
    EpochNumber epoch = 0;
    for (const RetainedEpoch& retained : *retained_epochs) {
      const EpochNumber previous_epoch = std::exchange(epoch, retained.epoch);
      if (epoch < *initial_candidates.begin() || epoch > committed_epoch_) continue;
      if (initial_candidates.contains(epoch)) {
        min_epoch = epoch + 1;
        continue;
      }
      Status status;
      if (previous_epoch < *full_epoch && *full_epoch <= epoch) {
        min_epoch = *full_epoch;
      } else if (initial_candidates.contains(previous_epoch)) {
        // The epoch of `loss discard` lists completely, but follows a retained one that does not.
        status = check_names(previous_epoch, previous_epoch);
      }
      if (!min_epoch) continue;
      if (*copy_epoch <= epoch) min_epoch = std::max(*min_epoch, *copy_epoch);
      if (status.is_ok() || status.code() == ErrorCode::kSnapshotReleased)
        status = check_names(epoch, *min_epoch);
      if (status.is_ok()) {
        candidates_.push_back(epoch);
      } else if (status.code() == ErrorCode::kDataLost) {
        min_epoch.reset();
      } else if (status.code() != ErrorCode::kSnapshotReleased) {
        return status;
      }
    }
    std::ranges::sort(candidates_, std::greater());
    return {};
  }

  // Returns the restart, rollback or import that last ended a loss of names, or 0. Each is a full
  // checkpoint, so a replacement above `full_epoch` is a `loss discard`.
  Result<EpochNumber> find_copy_epoch(EpochNumber full_epoch) const {
    const Result<Snapshot> snapshot = container_.borrow_snapshot(committed_epoch_);
    RETURN_IF_ERROR(snapshot);
    Result<EpochNumber> epoch =
        core_->client->run(snapshot->get_state().object->read_replacement_epoch());
    if (epoch.is_ok() ? *epoch > full_epoch : epoch.status().code() == ErrorCode::kDataLost)
      return EpochNumber{0};
    return epoch;
  }

  Status check_names(EpochNumber epoch, EpochNumber min_lost_name_epoch) const {
    const Result<Snapshot> snapshot = container_.borrow_snapshot(epoch);
    RETURN_IF_ERROR(snapshot);
    return core_->client->run(snapshot->get_state().object->check_names(min_lost_name_epoch));
  }

  // If no candidate is intact, the job may still find all that it needs in the newest epoch.
  Result<EpochNumber> find_intact_epoch() {
    for (const EpochNumber own_value : candidates_) {
      auto candidate = static_cast<int64_t>(own_value);
      RETURN_IF_ERROR(share_error(communicator_, {}, {&candidate, 1}));
      const Status status = read_epoch(static_cast<EpochNumber>(candidate));
      if (status.is_ok()) return static_cast<EpochNumber>(candidate);
      // A reader's pin may have been all that retained the candidate.
      if (status.code() != ErrorCode::kDataLost && status.code() != ErrorCode::kSnapshotReleased) {
        return status;
      }
    }
    return committed_epoch_;
  }

  struct Source {
    Snapshot snapshot;
    CopyPlan plan;
  };

  Result<Source> open_source(EpochNumber epoch) const {
    const Result<Snapshot> snapshot = container_.borrow_snapshot(epoch);
    Result<CopyPlan> plan = snapshot.is_ok() ? plan_copy(*snapshot) : snapshot.status();
    // A candidate with lost names has a full checkpoint after their loss, so the job needs none.
    if (snapshot.is_ok() && plan.status().code() == ErrorCode::kDataLost) {
      plan = plan_copy(*snapshot, /*may_omit_lost_names=*/true);
    }
    RETURN_IF_ERROR(share_error(communicator_, plan.status()));
    return Source{*snapshot, *std::move(plan)};
  }

  Status read_epoch(EpochNumber epoch) {
    const Result<Source> source = open_source(epoch);
    RETURN_IF_ERROR(source);
    const SnapshotSource reader(source->snapshot);
    std::vector<Block> blocks(share_.thread_count);
    const auto run_task = [&](uint32_t thread_index, uint64_t task_index) {
      Status status = core_->client->run(
          reader.read_part(source->plan.get_task(task_index), blocks[thread_index]));
      if (!status.is_ok()) failed_task_index_ = task_index;
      return status;
    };
    // Consecutive epochs mostly lack the same data, which avoids reading each one whole.
    const bool has_failed_task = failed_task_index_ < source->plan.task_count;
    RETURN_IF_ERROR(
        share_error(communicator_, has_failed_task ? run_task(0, failed_task_index_) : Status()));
    return share_error(communicator_,
                       run_tasks(share_, source->plan.task_count, run_task, core_->client.get()));
  }

  const std::shared_ptr<Container::State> core_;
  const Container container_{core_};
  const TakeoverOptions& options_;
  const Communicator& communicator_;
  const WorkShare share_ = make_work_share(communicator_);
  Restart restart_;
  std::optional<uint64_t> granted_generation_;  // Only on rank 0.
  EpochNumber committed_epoch_ = 0;
  std::vector<EpochNumber> candidates_;  // Ranks other than 0 have one zero for each.
  std::atomic<uint64_t> failed_task_index_ = kMaxCopyTaskCount;
};

}  // namespace

Result<Restart> start_run(const std::shared_ptr<Container::State>& container,
                          const TakeoverOptions& options, const Communicator& communicator) {
  return RunStarter(container, options, communicator).start_run();
}

}  // namespace epochstore::client
