// Restores the files of the previous launch, and adds files in every mode that hold the restart
// epoch. The argument names the container.

#include <epochstore/epochstore_mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "mpi_check.h"

static void write_file(const char* path, uint64_t value) {
  FILE* const file = fopen(path, "w");
  CHECK(file != NULL && fprintf(file, "%d", (int)value) > 0 && fclose(file) == 0);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  epochstore_checkpointer* checkpointer = NULL;
  CHECK_OK(epochstore_connect(NULL, NULL, &client));
  CHECK_OK(epochstore_open_container(client, argv[1], &container));
  CHECK_OK(epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD, NULL, &checkpointer));

  const char* const paths[] = {rank == 0 ? "copied.0" : "copied.1", "shared",
                               rank == 0 ? "moved.0" : "moved.1"};
  uint64_t restart_epoch = 0;
  epochstore_snapshot* snapshot = NULL;
  CHECK_OK(epochstore_get_restart_epoch(checkpointer, &restart_epoch));
  CHECK_OK(epochstore_open_restart(checkpointer, &snapshot));
  CHECK(epochstore_restore_files(snapshot, "input", paths, 3, false) ==
        (restart_epoch == 0 ? EPOCHSTORE_NOT_FOUND : EPOCHSTORE_OK));
  CHECK(epochstore_restore_files(snapshot, "input", NULL, 1, true) == EPOCHSTORE_INVALID_ARGUMENT);
  epochstore_close_snapshot(snapshot);

  epochstore_epoch* epoch = NULL;
  CHECK_OK(epochstore_open_checkpoint(checkpointer, &epoch, NULL));
  write_file(paths[0], restart_epoch);
  if (rank == 1) write_file(paths[1], restart_epoch);
  write_file(paths[2], restart_epoch);
  CHECK_OK(epochstore_add_files(epoch, ".", &paths[2], 1, EPOCHSTORE_MOVE_FILES));
  CHECK_OK(epochstore_add_files(epoch, ".", &paths[0], 1, EPOCHSTORE_COPY_FILES));
  CHECK_OK(epochstore_add_files(epoch, ".", &paths[1], 1, EPOCHSTORE_SHARED_FILES));
  CHECK(access(paths[0], F_OK) == 0 && access(paths[2], F_OK) != 0);
  CHECK_OK(epochstore_commit_async(epoch));
  epochstore_close_epoch(epoch);

  CHECK_OK(epochstore_finish_run(checkpointer));
  epochstore_close_checkpointer(checkpointer);
  epochstore_close_container(container);
  epochstore_close_client(client);
  MPI_Finalize();
  return 0;
}
