#include "client/api/restart.h"

#include <array>
#include <atomic>
#include <map>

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
    if (options_.replaces_contents || candidate_count_ == 0) return restart_;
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
        for (const EpochNumber epoch : takeover->restart_candidates)
          candidates_[epoch] = {.may_omit_lost_names = true};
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
    candidate_count_ = values[4];
    return {};
  }

  Status recover_from_loss() {
    const Status status = communicator_.rank == 0 ? add_omitted_candidates() : Status();
    candidate_count_ = std::ssize(candidates_);
    RETURN_IF_ERROR(share_error(communicator_, status, {&candidate_count_, 1}));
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
    const Result<Source> source = open_source(*epoch, /*may_omit_lost_names=*/true);
    RETURN_IF_ERROR(source);
    return commit_copy(container_, restart_.next_epoch++, options_.run_id,
                       restart_.owner_generation, source->snapshot, source->plan, communicator_,
                       share_)
        .status();
  }

  // The coordinator omits the epochs after a snapshot with `has_lost_names`. That flag precedes the
  // acceptance of the loss, so the servers may have recovered the names instead. Only rank 0 runs
  // this.
  Status add_omitted_candidates() {
    const auto retained_epochs = core_->client->run(core_->container.list_retained_epochs());
    RETURN_IF_ERROR(retained_epochs);
    std::optional<EpochNumber> previous_candidate;
    for (const RetainedEpoch& retained : *retained_epochs) {
      const EpochNumber epoch = retained.epoch;
      if (epoch > committed_epoch_) break;
      if (previous_candidate && !candidates_.contains(epoch)) {
        const Status status = check_names_were_kept(*previous_candidate, epoch);
        if (status.code() == ErrorCode::kSnapshotReleased) continue;
        if (status.code() != ErrorCode::kDataLost) RETURN_IF_ERROR(status);
        if (status.is_ok()) candidates_[epoch] = {.may_omit_lost_names = false};
      }
      previous_candidate = candidates_.contains(epoch) ? std::optional(epoch) : std::nullopt;
    }
    return {};
  }

  Status check_names_are_complete(EpochNumber epoch) const {
    const Result<Snapshot> snapshot = container_.borrow_snapshot(epoch);
    RETURN_IF_ERROR(snapshot);
    for (std::optional<std::string> start_key = ""; start_key;) {
      auto page = snapshot->list_objects({.start_key = *start_key});
      RETURN_IF_ERROR(page);
      start_key = std::move(page->next_start_key);
    }
    return snapshot->get_attributes("").status();
  }

  // Fails with kDataLost if `loss discard` can have deleted objects after `previous_epoch`, which
  // no listing of `epoch` would show. A discard retains the epoch before it, whose listing fails.
  Status check_names_were_kept(EpochNumber previous_epoch, EpochNumber epoch) const {
    const Status status = check_names_are_complete(previous_epoch);
    if (status.code() != ErrorCode::kSnapshotReleased) RETURN_IF_ERROR(status);
    const Result<Snapshot> snapshot = container_.borrow_snapshot(epoch);
    RETURN_IF_ERROR(snapshot);
    const Result<EpochNumber> replacement_epoch =
        core_->client->run(snapshot->get_state().object->read_replacement_epoch());
    RETURN_IF_ERROR(replacement_epoch);
    if (*replacement_epoch <= previous_epoch) return {};
    return make_error(ErrorCode::kDataLost, "epoch {} has discarded lost names",
                      *replacement_epoch);
  }

  // If no candidate is intact, the job may still find all that it needs in the newest epoch.
  Result<EpochNumber> find_intact_epoch() {
    auto candidate = candidates_.rbegin();
    for (int64_t index = 0; index < candidate_count_; ++index) {
      std::array<int64_t, 2> values{};
      if (communicator_.rank == 0) {
        values = {static_cast<int64_t>(candidate->first), candidate->second.may_omit_lost_names};
        ++candidate;
      }
      RETURN_IF_ERROR(share_error(communicator_, {}, values));
      const auto epoch = static_cast<EpochNumber>(values[0]);
      const Status status = read_epoch(epoch, /*may_omit_lost_names=*/values[1] != 0);
      if (status.is_ok()) return epoch;
      // A reader's pin may have been all that retained the candidate.
      if (status.code() != ErrorCode::kDataLost && status.code() != ErrorCode::kSnapshotReleased) {
        return status;
      }
    }
    return committed_epoch_;
  }

  struct Candidate {
    // Holds for the coordinator's candidates: a full checkpoint has followed any loss of their
    // names, so the job needs none of those.
    bool may_omit_lost_names = false;
  };

  struct Source {
    Snapshot snapshot;
    CopyPlan plan;
  };

  Result<Source> open_source(EpochNumber epoch, bool may_omit_lost_names) const {
    const Result<Snapshot> snapshot = container_.borrow_snapshot(epoch);
    Result<CopyPlan> plan = snapshot.is_ok() ? plan_copy(*snapshot) : snapshot.status();
    if (may_omit_lost_names && snapshot.is_ok() && plan.status().code() == ErrorCode::kDataLost) {
      plan = plan_copy(*snapshot, /*may_omit_lost_names=*/true);
    }
    RETURN_IF_ERROR(share_error(communicator_, plan.status()));
    return Source{*snapshot, *std::move(plan)};
  }

  Status read_epoch(EpochNumber epoch, bool may_omit_lost_names) {
    const Result<Source> source = open_source(epoch, may_omit_lost_names);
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
  std::map<EpochNumber, Candidate> candidates_;  // Only on rank 0.
  int64_t candidate_count_ = 0;
  std::atomic<uint64_t> failed_task_index_ = kMaxCopyTaskCount;
};

}  // namespace

Result<Restart> start_run(const std::shared_ptr<Container::State>& container,
                          const TakeoverOptions& options, const Communicator& communicator) {
  return container->restore_base_on_failure(
      [&] { return RunStarter(container, options, communicator).start_run(); });
}

}  // namespace epochstore::client
