// Writes one checkpoint to the container named on the command line and reads it back.
// Build: cc checkpoint.c $(pkg-config --cflags --libs epochstore)

#include <epochstore/epochstore.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(epochstore_status status) {
  if (status == EPOCHSTORE_OK) return;
  fprintf(stderr, "checkpoint: %s\n", epochstore_get_error_message());
  exit(1);
}

static void write_checkpoint(const epochstore_container* container) {
  // An MPI program calls epochstore_start_mpi_checkpointer() instead.
  epochstore_checkpointer* checkpointer = NULL;
  exit_on_error(epochstore_start_checkpointer(container, NULL, NULL, &checkpointer));
  epochstore_epoch* epoch = NULL;
  exit_on_error(epochstore_open_checkpoint(checkpointer, &epoch, NULL));

  const uint64_t shape[] = {2, 3};
  const double values[2][3] = {{1, 2, 3}, {4, 5, 6}};
  const epochstore_array_spec spec = {
      .data_type = EPOCHSTORE_FLOAT64, .dimension_count = 2, .shape = shape};
  epochstore_array_writer* array = NULL;
  exit_on_error(epochstore_require_array(epoch, "temperature", &spec, &array));
  exit_on_error(epochstore_write_array(array, NULL, values, sizeof(values), NULL));
  exit_on_error(epochstore_commit_async(epoch));
  epochstore_close_epoch(epoch);

  exit_on_error(epochstore_finish_run(checkpointer));
  epochstore_close_checkpointer(checkpointer);
}

static void print_second_row(const epochstore_container* container) {
  epochstore_snapshot* snapshot = NULL;
  exit_on_error(epochstore_acquire_snapshot(container, NULL, &snapshot));
  uint64_t number = 0;
  exit_on_error(epochstore_get_snapshot_epoch(snapshot, &number));
  const epochstore_array_reader* array = NULL;
  exit_on_error(epochstore_open_array(snapshot, "temperature", &array));

  const uint64_t start[] = {1, 0};
  const uint64_t count[] = {1, 3};
  const epochstore_selection selection = {.dimension_count = 2, .start = start, .count = count};
  double row[3];
  exit_on_error(epochstore_read_array(array, &selection, row, sizeof(row), NULL));
  printf("epoch %" PRIu64 ": %g %g %g\n", number, row[0], row[1], row[2]);
  epochstore_close_snapshot(snapshot);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "Usage: checkpoint CONTAINER\n");
    return 2;
  }
  epochstore_client* client = NULL;
  exit_on_error(epochstore_connect(NULL, NULL, &client));
  epochstore_container* container = NULL;
  exit_on_error(epochstore_open_container(client, arguments[1], &container));
  write_checkpoint(container);
  print_second_row(container);
  epochstore_close_container(container);
  epochstore_close_client(client);
  return 0;
}
