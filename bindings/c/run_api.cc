// Takeovers, rollbacks and checkpointers.
#include "conversion.h"
#include "epochstore/rollback.h"
#include "handles.h"

using namespace epochstore;
using namespace epochstore::c_api;

struct epochstore_checkpointer {
  Checkpointer checkpointer;
  CheckpointOutcome last_outcome;
  void (*finalizer)(intptr_t context) = nullptr;
  intptr_t finalizer_context = 0;
};

namespace {

Communicator to_communicator(const epochstore_communicator* source) {
  if (source == nullptr) return {};
  Communicator communicator{source->rank, source->size};
  if (source->reduce_max == nullptr) return communicator;
  communicator.reduce_max = [copy = *source](std::span<int64_t> values) {
    const int code = copy.reduce_max(copy.context, values.data(), values.size());
    if (code == 0) return Status();
    return make_error(ErrorCode::kIoError, "the communicator's reduce_max returned {}", code);
  };
  return communicator;
}

epochstore_status run_rollback(const epochstore_container* container,
                               const epochstore_snapshot* source,
                               const epochstore_communicator* communicator,
                               const RollbackOptions& options, epochstore_commit_result* result) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(source);
    const Result<CommitResult> commit =
        rollback(container->container, source->snapshot, to_communicator(communicator), options);
    RETURN_IF_ERROR(commit);
    if (result != nullptr) *result = {commit->epoch, commit->min_copy_count};
    return {};
  });
}

}  // namespace

epochstore_status epochstore_take_over(const epochstore_container* container, const char* run_id,
                                       bool force, epochstore_takeover* takeover) {
  return epochstore_take_over_with_time_to_live(container, run_id, force, 0, takeover);
}

epochstore_status epochstore_take_over_with_time_to_live(const epochstore_container* container,
                                                         const char* run_id, bool force,
                                                         uint64_t restart_time_to_live_ms,
                                                         epochstore_takeover* takeover) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(run_id);
    RETURN_IF_NULL(takeover);
    const Result<Takeover> result = container->container.take_over(
        {.run_id = run_id,
         .force = force,
         .restart_time_to_live = to_optional_timeout(restart_time_to_live_ms)});
    RETURN_IF_ERROR(result);
    *takeover = {new epochstore_snapshot{result->snapshot}, result->next_epoch,
                 result->owner_generation};
    return {};
  });
}

epochstore_status epochstore_release_ownership(const epochstore_container* container,
                                               const char* run_id, uint64_t owner_generation) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(run_id);
    return container->container.release_ownership(run_id, owner_generation);
  });
}

epochstore_status epochstore_rollback(const epochstore_container* container,
                                      const epochstore_snapshot* source,
                                      const epochstore_communicator* communicator, bool force,
                                      epochstore_commit_result* result) {
  return run_rollback(container, source, communicator, {.force = force}, result);
}

epochstore_status epochstore_rollback_omitting_lost(const epochstore_container* container,
                                                    const epochstore_snapshot* source,
                                                    const epochstore_communicator* communicator,
                                                    bool force, epochstore_commit_result* result) {
  return run_rollback(container, source, communicator, {.force = force, .omit_lost = true}, result);
}

epochstore_status epochstore_start_checkpointer(const epochstore_container* container,
                                                const epochstore_communicator* communicator,
                                                const epochstore_checkpointer_options* options,
                                                epochstore_checkpointer** checkpointer) {
  return epochstore_start_checkpointer_with_time_to_live(container, communicator, options, 0,
                                                         checkpointer);
}

epochstore_status epochstore_start_checkpointer_with_time_to_live(
    const epochstore_container* container, const epochstore_communicator* communicator,
    const epochstore_checkpointer_options* options, uint64_t restart_time_to_live_ms,
    epochstore_checkpointer** checkpointer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(checkpointer);
    CheckpointerOptions converted;
    if (options != nullptr) {
      converted = {options->force, to_optional_timeout(options->writer_timeout_ms)};
    }
    converted.restart_time_to_live = to_optional_timeout(restart_time_to_live_ms);
    return store_handle(
        container->container.start_checkpointer(to_communicator(communicator), converted),
        checkpointer);
  });
}

epochstore_status epochstore_get_restart_epoch(const epochstore_checkpointer* checkpointer,
                                               uint64_t* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    RETURN_IF_NULL(epoch);
    *epoch = checkpointer->checkpointer.get_restart_epoch();
    return {};
  });
}

epochstore_status epochstore_open_restart(const epochstore_checkpointer* checkpointer,
                                          epochstore_snapshot** snapshot) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    RETURN_IF_NULL(snapshot);
    return store_handle(checkpointer->checkpointer.open_restart(), snapshot);
  });
}

epochstore_status epochstore_finish_restart(epochstore_checkpointer* checkpointer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    return checkpointer->checkpointer.finish_restart();
  });
}

epochstore_status epochstore_open_checkpoint(epochstore_checkpointer* checkpointer,
                                             epochstore_epoch** epoch, bool* is_full) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    RETURN_IF_NULL(epoch);
    Result<Checkpoint> checkpoint =
        checkpointer->checkpointer.open_checkpoint(/*incremental=*/is_full != nullptr);
    RETURN_IF_ERROR(checkpoint);
    if (is_full != nullptr) *is_full = checkpoint->is_full;
    return store_handle(Result(std::move(checkpoint->epoch)), epoch);
  });
}

epochstore_status epochstore_wait_for_checkpoint(epochstore_checkpointer* checkpointer,
                                                 epochstore_checkpoint_outcome* outcome) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    RETURN_IF_NULL(outcome);
    CheckpointOutcome& last = checkpointer->last_outcome;
    RETURN_IF_ERROR(store_value(checkpointer->checkpointer.wait_for_checkpoint(), &last));
    *outcome = {last.epoch, last.is_aborted, last.abort_reason.c_str()};
    return {};
  });
}

epochstore_status epochstore_finish_run(epochstore_checkpointer* checkpointer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    return checkpointer->checkpointer.finish_run();
  });
}

epochstore_status epochstore_set_checkpointer_finalizer(epochstore_checkpointer* checkpointer,
                                                        void (*finalizer)(intptr_t context),
                                                        intptr_t context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(checkpointer);
    checkpointer->finalizer = finalizer;
    checkpointer->finalizer_context = context;
    return {};
  });
}

void epochstore_close_checkpointer(epochstore_checkpointer* checkpointer) {
  if (checkpointer == nullptr) return;
  const auto finalizer = checkpointer->finalizer;
  const intptr_t context = checkpointer->finalizer_context;
  delete checkpointer;
  if (finalizer != nullptr) finalizer(context);
}
