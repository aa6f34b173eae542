// The checkpoint logic of all languages. Their MPI helpers supply only Communicator::reduce_max.
#include "epochstore/checkpointer.h"

#include <array>
#include <random>

#include "client/api/restart.h"
#include "client/api/warning.h"
#include "client/context.h"
#include "client/epoch/sessions.h"
#include "client/files/staged_files.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "client/session/validation.h"
#include "common/error.h"

namespace epochstore {
namespace {

using client::print_warning;
using client::reduce_status;
using client::share_error;

constexpr int kMaxJoinAttemptCount = 4;
constexpr size_t kMaxCachedPageCount = 8;  // As many objects as the cache keeps of lookups.

// Another epoch number can succeed: the epoch aborted during the joins, or another run took it.
bool is_retryable_join(const Status& status) {
  return status.code() == ErrorCode::kEpochAborted || status.code() == ErrorCode::kEpochClosed ||
         status.code() == ErrorCode::kConflict;
}

// During an outage of the servers, a checkpoint can open only the arrays that its client knows. The
// restart has usually listed them already.
Task<Status> cache_catalog(const client::RankWriter& writer) {
  client::Context& context = writer.get_context();
  const client::ContainerState& container = *writer.get_session()->epoch->container;
  client::CatalogVersion version{container.id, container.layout,
                                 container.find_lookup_epoch(container.observed_epoch),
                                 writer.get_epoch()};
  if (container.catalog.has_complete_listing() &&
      container.catalog.find_object("", version.epoch)) {
    co_return Status();
  }
  client::CatalogPages pages;
  if (version.epoch == 0) pages.append_page(std::make_shared<Page<KeyValuePair>>());
  while (const std::optional<std::string> start_name = pages.find_next_start()) {
    version.start_name = *start_name;
    const auto page = co_await context.dispatcher.call(context.catalogs.get_listing(version));
    CO_RETURN_IF_ERROR(page);
    if (*page == nullptr) break;
    pages.append_page(*page);
    if (pages.get_page_count() == kMaxCachedPageCount) break;
  }
  if (pages.get_page_count() != 0) container.catalog.add_listing(version.epoch, std::move(pages));
  co_return Status();
}

Result<std::string> generate_run_id(const Communicator& communicator) {
  std::array<int64_t, 2> words{};
  if (communicator.rank == 0) {
    std::random_device device;
    for (int64_t& word : words) word = std::uniform_int_distribution<int64_t>()(device);
  }
  RETURN_IF_ERROR(share_error(communicator, {}, words));
  return fmt::format("{:016x}{:016x}", words[0], words[1]);
}

}  // namespace

struct Checkpointer::State : std::enable_shared_from_this<State> {
  State(std::shared_ptr<Container::State> container_state, Communicator job_communicator)
      : core(std::move(container_state)), communicator(std::move(job_communicator)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (!is_owner || core->client->is_forked()) return;
    core->container.abandon_ownership(options.run_id, options.owner_generation);
  }

  Status take_over(const CheckpointerOptions& takeover);
  Status check_running() const;
  Result<Checkpoint> join_next_epoch(bool incremental);
  // Begins a call. A signal handler's call may run inside a wait for a checkpoint, as if it had
  // preceded that call, but not between the collective operations of a step.
  Result<std::unique_lock<std::recursive_timed_mutex>> acquire_lock();
  auto begin_collective_step() {
    is_in_collective_step = true;
    return absl::Cleanup([this] { is_in_collective_step = false; });
  }
  Status wait_for_decision();

  const std::shared_ptr<Container::State> core;
  const Container container{core};
  const Communicator communicator;
  EpochOptions options;
  bool is_owner = false;                // Only on rank 0.
  std::optional<Snapshot> restart_pin;  // Only on rank 0.
  std::recursive_timed_mutex mutex;
  bool is_in_collective_step = false;

  // The remaining fields agree on all ranks.
  client::Launch launch;
  EpochNumber restart_epoch = 0;
  bool is_restart_finished = false;
  bool is_run_finished = false;
  bool is_ownership_released = false;
  bool has_unreported_abort = false;
  std::shared_ptr<Epoch::State> undecided_epoch;
  CheckpointOutcome last_outcome;
};

Status Checkpointer::State::take_over(const CheckpointerOptions& takeover) {
  Result<client::Restart> restart =
      client::start_run(core,
                        {.run_id = options.run_id,
                         .force = takeover.force,
                         .writer_timeout = takeover.writer_timeout,
                         .restart_time_to_live = takeover.restart_time_to_live},
                        communicator);
  RETURN_IF_ERROR(restart);
  is_owner = communicator.rank == 0;
  restart_pin = std::move(restart->pin);
  options.owner_generation = restart->owner_generation;
  restart_epoch = restart->epoch;
  launch = {files::hash_container({core->client->get_cluster_id(), core->container.get_id()}),
            restart->owner_generation, restart->next_epoch};
  files::remove_abandoned_staging(".", launch.container_id, launch.first_epoch);
  return {};
}

Status Checkpointer::State::check_running() const {
  if (is_run_finished) return {ErrorCode::kInvalidArgument, "finish_run() was already called"};
  return core->client->check_process();
}

Result<std::unique_lock<std::recursive_timed_mutex>> Checkpointer::State::acquire_lock() {
  auto lock = core->client->acquire_lock(mutex);
  if (!lock.is_ok() || !is_in_collective_step) return lock;
  return Status(ErrorCode::kInvalidArgument,
                "the checkpointer was called during one of its collective steps, such as from a "
                "signal handler");
}

Status Checkpointer::State::wait_for_decision() {
  while (const std::shared_ptr<Epoch::State> epoch = undecided_epoch) {
    RETURN_IF_ERROR(check_running());
    {
      const auto lock = core->client->acquire_lock(epoch->mutex);
      RETURN_IF_ERROR(lock);
      epoch->abandon();
      epoch->finish();
    }
    Status own_status = epoch->wait_for_outcome().status();
    if (epoch != undecided_epoch) {  // A signal handler's call has completed this step.
      if (own_status.code() == ErrorCode::kInterrupted) return own_status;
      continue;
    }
    const auto step = begin_collective_step();
    // A rank that cannot reach the coordinators learns the decision from one that can.
    const Status status = reduce_status(communicator, own_status,
                                        own_status.is_ok() || client::is_abort(own_status) ? 1 : 0);
    if (!status.is_ok() && status.code() != ErrorCode::kEpochAborted) return status;
    last_outcome = {epoch->object->get_epoch(), !status.is_ok(), status.message()};
    has_unreported_abort = last_outcome.is_aborted;
    undecided_epoch.reset();
  }
  return {};
}

// Rank 0 asks for the number each time, since another run can write while this one seems dead.
Result<Checkpoint> Checkpointer::State::join_next_epoch(bool incremental) {
  const Result<EpochNumber> next =
      communicator.rank == 0 ? container.get_next_epoch() : Result<EpochNumber>(0);
  auto shared_number = static_cast<int64_t>(next.is_ok() ? *next : 0);
  RETURN_IF_ERROR(share_error(communicator, next.status(), {&shared_number, 1}));
  const auto number = static_cast<EpochNumber>(shared_number);

  EpochOptions join = options;
  join.independent = !incremental || last_outcome.epoch == 0 || last_outcome.is_aborted ||
                     number != last_outcome.epoch + 1;
  if (!join.independent) join.base_epoch = last_outcome.epoch;
  auto writer = core->client->run(core->container.open_epoch(number, join));
  if (writer.is_ok() && last_outcome.epoch == 0) {
    if (Status status = core->client->run(cache_catalog(**writer)); !status.is_ok()) {
      writer = std::move(status);
    }
  }
  const uint8_t priority = writer.is_ok() ? 0 : is_retryable_join(writer.status()) ? 1 : 2;
  RETURN_IF_ERROR(reduce_status(communicator, writer.status(), priority));
  (*writer)->defer_abort_to_commit();
  undecided_epoch = std::make_shared<Epoch::State>(core->client, *std::move(writer));
  undecided_epoch->run_collective_step = [weak_self =
                                              weak_from_this()](const auto& run_step) -> Status {
    const std::shared_ptr<State> self = weak_self.lock();
    if (!self) return {ErrorCode::kInvalidArgument, "the checkpointer is closed"};
    const auto lock = self->acquire_lock();
    RETURN_IF_ERROR(lock);
    const auto step = self->begin_collective_step();
    return run_step(self->communicator);
  };
  return Checkpoint{Epoch(undecided_epoch), join.independent};
}

Result<Checkpointer> Container::start_checkpointer(Communicator communicator,
                                                   const CheckpointerOptions& options) const {
  RETURN_IF_ERROR(client::validate_communicator(communicator));
  // A takeover that an invalid option would make useless must not fence the running job.
  RETURN_IF_ERROR(share_error(communicator,
                              client::validate_timeout("writer_timeout", options.writer_timeout)));
  Result<std::string> run_id = generate_run_id(communicator);
  RETURN_IF_ERROR(run_id);
  const auto state = std::make_shared<Checkpointer::State>(state_, std::move(communicator));
  state->options = {.run_id = *std::move(run_id),
                    .rank = state->communicator.rank,
                    .writer_count = state->communicator.size,
                    .writer_timeout = options.writer_timeout};
  RETURN_IF_ERROR(state->take_over(options));
  Checkpointer checkpointer(state);
  if (state->restart_epoch == 0) RETURN_IF_ERROR(checkpointer.finish_restart());
  return checkpointer;
}

EpochNumber Checkpointer::get_restart_epoch() const { return state_->restart_epoch; }

Result<Snapshot> Checkpointer::open_restart() const {
  const auto lock = state_->acquire_lock();
  RETURN_IF_ERROR(lock);
  if (state_->is_restart_finished && state_->restart_epoch != 0) {
    return make_error(ErrorCode::kSnapshotReleased, "the restart from epoch {} has finished",
                      state_->restart_epoch);
  }
  const Result<Snapshot> snapshot = state_->container.open_unpinned_snapshot(state_->restart_epoch);
  RETURN_IF_ERROR(snapshot);
  const auto restart =
      std::make_shared<Snapshot::State>(state_->core->client, snapshot->get_state().object);
  restart->launch = state_->launch;
  return Snapshot(restart);
}

Status Checkpointer::finish_restart() {
  const auto lock = state_->acquire_lock();
  RETURN_IF_ERROR(lock);
  if (state_->is_restart_finished) return {};
  const auto step = state_->begin_collective_step();
  RETURN_IF_ERROR(share_error(state_->communicator, {}));  // All ranks have read.
  state_->is_restart_finished = true;
  std::optional<Snapshot> pin = std::exchange(state_->restart_pin, {});
  return share_error(state_->communicator, pin ? pin->release() : Status());
}

Result<Checkpoint> Checkpointer::open_checkpoint(bool incremental) {
  const auto lock = state_->acquire_lock();
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(finish_restart());
  RETURN_IF_ERROR(state_->wait_for_decision());
  RETURN_IF_ERROR(state_->check_running());
  if (std::exchange(state_->has_unreported_abort, false) && state_->communicator.rank == 0) {
    print_warning(state_->last_outcome.abort_reason + "; the next checkpoint is a full one");
  }
  state_->core->client->publish_peak_margin();  // Before any rank can write.
  const auto step = state_->begin_collective_step();
  for (int attempt = 1;; ++attempt) {
    Result<Checkpoint> checkpoint = state_->join_next_epoch(incremental);
    if (attempt == kMaxJoinAttemptCount || !is_retryable_join(checkpoint.status())) {
      return checkpoint;
    }
  }
}

Result<CheckpointOutcome> Checkpointer::wait_for_checkpoint() {
  const auto lock = state_->acquire_lock();
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(state_->wait_for_decision());
  state_->has_unreported_abort = false;
  return state_->last_outcome;
}

Status Checkpointer::finish_run() {
  const auto lock = state_->acquire_lock();
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(finish_restart());
  RETURN_IF_ERROR(state_->wait_for_decision());
  state_->is_run_finished = true;
  if (!state_->is_ownership_released) {
    const auto step = state_->begin_collective_step();
    Status status;
    if (state_->is_owner) {
      status = state_->container.release_ownership(state_->options.run_id,
                                                   state_->options.owner_generation);
      state_->is_owner = !status.is_ok();
    }
    RETURN_IF_ERROR(share_error(state_->communicator, status));
    state_->is_ownership_released = true;
  }
  if (!state_->has_unreported_abort) return {};
  RETURN_IF_ERROR(
      state_->core->client->check_interrupt());  // See Epoch::State::wait_for_outcome().
  state_->has_unreported_abort = false;
  return {ErrorCode::kEpochAborted, state_->last_outcome.abort_reason};
}

}  // namespace epochstore
