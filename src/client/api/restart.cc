#include "client/api/restart.h"

#include <array>

#include "client/api/collective_copy.h"
#include "client/api/warning.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

// All methods are collective.
class RunStarter {
 public:
  RunStarter(std::shared_ptr<Container::State> core, const TakeoverOptions& options,
             const Communicator& communicator, std::span<const uint64_t> calling_openers)
      : core_(std::move(core)),
        options_(options),
        communicator_(communicator),
        calling_openers_(calling_openers.begin(), calling_openers.end()) {}

  Result<Restart> start_run() {
    const Status status = take_over_and_copy();
    if (status.is_ok()) return restart_;
    if (granted_generation_)
      core_->container.abandon_ownership(options_.run_id, *granted_generation_);
    return status;
  }

 private:
  Status take_over_and_copy() {
    RETURN_IF_ERROR(request_takeover(options_));
    while (choice_ && !options_.replaces_contents) {
      if (!choice_->epoch) {
        return make_error(
            ErrorCode::kDataLost,
            "epoch {0} may lack objects, because of a loss that was accepted before the upgrade to "
            "0.9.0. Choose the epoch to restart from with `epochstore container set "
            "--restart-from EPOCH`, or confirm epoch {0} with `--restart-from none`",
            restart_.epoch);
      }
      const EpochNumber source_epoch = *choice_->epoch;
      if (const Status status = copy_epoch(source_epoch, choice_->omits_lost); !status.is_ok()) {
        return make_error(status.code(),
                          "the copy of epoch {}, the chosen restart epoch, failed: {}",
                          source_epoch, status.message());
      }
      // The copy has ended the choice, so this takeover pins the copy. It fails if another launch
      // has taken over meanwhile.
      TakeoverOptions options = options_;
      options.force = true;
      options.replaced_run_id.clear();
      options.expected_generation = restart_.owner_generation;
      RETURN_IF_ERROR(request_takeover(options));
    }
    return {};
  }

  // Only rank 0 sends the request.
  Status request_takeover(const TakeoverOptions& options) {
    constexpr int64_t kNoChoice = -2;
    constexpr int64_t kNoChosenEpoch = -1;
    Status status;
    std::array<int64_t, 5> values{0, 0, 0, kNoChoice, 0};
    auto& [epoch, next_epoch, owner_generation, chosen_epoch, omits_lost] = values;
    if (communicator_.rank == 0) {
      const Result<Takeover> takeover =
          core_->client->run(core_->container.take_over(options, calling_openers_));
      status = takeover.status();
      if (status.is_ok()) {
        granted_generation_ = takeover->owner_generation;
        restart_.pin.emplace(std::make_shared<Snapshot::State>(core_->client, takeover->snapshot));
        epoch = static_cast<int64_t>(restart_.pin->get_epoch());
        next_epoch = static_cast<int64_t>(takeover->next_epoch);
        owner_generation = static_cast<int64_t>(takeover->owner_generation);
        if (const auto& choice = takeover->restart_choice) {
          chosen_epoch = choice->epoch ? static_cast<int64_t>(*choice->epoch) : kNoChosenEpoch;
          omits_lost = choice->omits_lost ? 1 : 0;
        }
      }
    }
    RETURN_IF_ERROR(share_error(communicator_, status, values));
    restart_.epoch = static_cast<EpochNumber>(epoch);
    restart_.next_epoch = static_cast<EpochNumber>(next_epoch);
    restart_.owner_generation = static_cast<uint64_t>(owner_generation);
    choice_.reset();
    if (chosen_epoch != kNoChoice) choice_ = {.omits_lost = omits_lost != 0};
    if (choice_ && chosen_epoch >= 0) choice_->epoch = static_cast<EpochNumber>(chosen_epoch);
    return {};
  }

  // The choice retains `source_epoch` until the copy commits.
  Status copy_epoch(EpochNumber source_epoch, bool omit_lost) {
    if (communicator_.rank == 0) {
      print_warning(fmt::format(
          "an operator has chosen to restart from epoch {}; epoch {} becomes a copy of it",
          source_epoch, restart_.next_epoch));
    }
    const Container container(core_);
    const Result<Snapshot> source = container.open_unpinned_snapshot(source_epoch);
    const Result<CopyPlan> plan = source.is_ok() ? plan_copy(*source, omit_lost) : source.status();
    RETURN_IF_ERROR(share_error(communicator_, plan.status()));
    return commit_copy(container, restart_.next_epoch, options_.run_id, restart_.owner_generation,
                       *source, *plan, communicator_, make_work_share(communicator_))
        .status();
  }

  const std::shared_ptr<Container::State> core_;
  const TakeoverOptions& options_;
  const Communicator& communicator_;
  const std::vector<uint64_t> calling_openers_;
  Restart restart_;
  std::optional<RestartChoice> choice_;
  std::optional<uint64_t> granted_generation_;  // Only on rank 0.
};

}  // namespace

Result<Restart> start_run(const std::shared_ptr<Container::State>& container,
                          const TakeoverOptions& options, const Communicator& communicator,
                          std::span<const uint64_t> calling_openers) {
  return RunStarter(container, options, communicator, calling_openers).start_run();
}

}  // namespace epochstore::client
