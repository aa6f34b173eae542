// Takeovers, conflicts and the checkpointer, on at least two MPI ranks. The argument names a
// new container. fortran_checkpointer_check.f90 makes the same calls.

#include <epochstore/epochstore_mpi.h>
#include <stdio.h>
#include <string.h>

#include "mpi_check.h"

static void put_step(epochstore_epoch* epoch, int rank, int step) {
  const char key = (char)('0' + rank);
  const char value = (char)('0' + step);
  epochstore_key_value_writer* table = NULL;
  CHECK_OK(epochstore_require_key_value(epoch, "steps", &table));
  CHECK_OK(epochstore_put_value(table, &key, 1, &value, 1));
}

// Rank 1 aborts the checkpoint of step 2.
static void write_checkpoints(epochstore_checkpointer* checkpointer, int rank) {
  for (int step = 1; step <= 4; ++step) {
    epochstore_epoch* epoch = NULL;
    bool is_full = false;
    CHECK_OK(epochstore_open_checkpoint(checkpointer, &epoch, &is_full));
    CHECK(is_full == (step == 1 || step == 3));
    const bool should_abort = step == 2 && rank == 1;
    if (should_abort) CHECK_OK(epochstore_abort(epoch, "planned"));
    MPI_Barrier(MPI_COMM_WORLD);
    if (!should_abort) {
      put_step(epoch, rank, step);
      CHECK_OK(epochstore_commit_async(epoch));
    }
    epochstore_close_epoch(epoch);
    epochstore_checkpoint_outcome outcome;
    CHECK_OK(epochstore_wait_for_checkpoint(checkpointer, &outcome));
    CHECK(outcome.epoch == (uint64_t)step && outcome.is_aborted == (step == 2));
    CHECK((strstr(outcome.abort_reason, "planned") != NULL) == outcome.is_aborted);
  }
}

static epochstore_status commit_deletion(const epochstore_container* container, uint64_t number,
                                         const char* run_id,
                                         epochstore_epoch_conditions conditions) {
  const epochstore_epoch_options options = {.run_id = run_id, .writer_count = 1};
  epochstore_epoch* epoch = NULL;
  CHECK_OK(epochstore_open_conditional_epoch(container, number, &options, &conditions, &epoch));
  CHECK_OK(epochstore_delete_object(epoch, "scratch"));
  const epochstore_status status = epochstore_commit(epoch, NULL);
  epochstore_close_epoch(epoch);
  return status;
}

static void check_explicit_calls(const epochstore_container* container) {
  epochstore_takeover takeover;
  CHECK_OK(epochstore_take_over(container, "explicit", false, &takeover));
  CHECK(takeover.next_epoch == 5 && takeover.owner_generation == 3);
  epochstore_close_snapshot(takeover.snapshot);
  const epochstore_epoch_options options = {.run_id = "explicit", .writer_count = 1};
  epochstore_epoch_conditions conditions = {.has_base_epoch = true, .owner_generation = 2};
  epochstore_epoch* epoch = NULL;
  CHECK(epochstore_open_conditional_epoch(container, 5, &options, &conditions, &epoch) ==
        EPOCHSTORE_FENCED);
  conditions.owner_generation = takeover.owner_generation;
  CHECK(epochstore_open_conditional_epoch(container, 5, &options, &conditions, &epoch) ==
        EPOCHSTORE_EPOCH_ABORTED);
  CHECK_OK(epochstore_release_ownership(container, "explicit", takeover.owner_generation));

  CHECK_OK(commit_deletion(container, 6, "first", (epochstore_epoch_conditions){0}));
  CHECK(commit_deletion(container, 7, "second", (epochstore_epoch_conditions){0}) ==
        EPOCHSTORE_EPOCH_ABORTED);
  CHECK_OK(commit_deletion(container, 8, "second",
                           (epochstore_epoch_conditions){.has_read_epoch = true, .read_epoch = 6}));
  CHECK_OK(
      commit_deletion(container, 9, "third", (epochstore_epoch_conditions){.overwrite = true}));
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  CHECK_OK(epochstore_connect(NULL, NULL, &client));
  CHECK_OK(epochstore_open_container(client, arguments[1], &container));
  epochstore_checkpointer* first = NULL;
  const epochstore_communicator incomplete = {.size = 2};
  CHECK(epochstore_start_checkpointer(container, &incomplete, NULL, &first) ==
        EPOCHSTORE_INVALID_ARGUMENT);
  MPI_Comm model_ranks = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &model_ranks);
  CHECK_OK(epochstore_start_mpi_checkpointer(container, model_ranks, NULL, &first));
  MPI_Comm_free(&model_ranks);
  write_checkpoints(first, rank);

  epochstore_checkpointer* second = NULL;
  const epochstore_checkpointer_options options = {.force = true};
  CHECK_OK(epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD, &options, &second));
  epochstore_epoch* epoch = NULL;
  CHECK(epochstore_open_checkpoint(first, &epoch, NULL) == EPOCHSTORE_FENCED);
  uint64_t restart_epoch = 0;
  uint64_t snapshot_epoch = 0;
  epochstore_snapshot* snapshot = NULL;
  CHECK_OK(epochstore_get_restart_epoch(second, &restart_epoch));
  CHECK_OK(epochstore_open_restart(second, &snapshot));
  CHECK_OK(epochstore_get_snapshot_epoch(snapshot, &snapshot_epoch));
  CHECK(restart_epoch == 4 && snapshot_epoch == 4);
  uint64_t write_epoch = 0;
  CHECK_OK(epochstore_get_write_epoch(snapshot, "steps", &write_epoch));
  CHECK(write_epoch == 4);
  CHECK(epochstore_get_write_epoch(snapshot, "absent", &write_epoch) == EPOCHSTORE_NOT_FOUND);
  epochstore_close_snapshot(snapshot);
  CHECK_OK(epochstore_finish_restart(second));
  CHECK_OK(epochstore_finish_run(second));
  epochstore_close_checkpointer(first);
  epochstore_close_checkpointer(second);

  if (rank == 0) check_explicit_calls(container);

  // Leaks two pins, whose time to live the caller checks.
  CHECK_OK(epochstore_start_mpi_checkpointer_with_time_to_live(container, MPI_COMM_WORLD, NULL,
                                                               3600000, &first));
  epochstore_takeover takeover;
  if (rank == 0) {
    CHECK_OK(epochstore_take_over_with_time_to_live(container, "last", true, 7200000, &takeover));
  }
  epochstore_close_container(container);
  epochstore_close_client(client);
  return MPI_Finalize();
}
