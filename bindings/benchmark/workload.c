#include "workload.h"

#include <epochstore/epochstore.h>
#include <stdlib.h>

static double row[kRowLength];

static void check_status(epochstore_status status) {
  if (status == EPOCHSTORE_OK) return;
  fprintf(stderr, "%s\n", epochstore_get_error_message());
  exit(1);
}

static void write_elements(epochstore_array_writer* writer, uint64_t row_index, uint64_t column,
                           uint64_t length) {
  const uint64_t start[] = {row_index, column};
  const uint64_t count[] = {1, length};
  const epochstore_selection selection = {.dimension_count = 2, .start = start, .count = count};
  check_status(epochstore_write_array(writer, &selection, row, length * sizeof(double), NULL));
}

static void read_elements(const epochstore_array_reader* reader, uint64_t row_index,
                          uint64_t column, uint64_t length) {
  const uint64_t start[] = {row_index, column};
  const uint64_t count[] = {1, length};
  const epochstore_selection selection = {.dimension_count = 2, .start = start, .count = count};
  row[length - 1] = -1;
  check_status(epochstore_read_array(reader, &selection, row, length * sizeof(double), NULL));
  if (row[length - 1] != (double)(column + length - 1)) abort();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  epochstore_client* client = NULL;
  check_status(epochstore_connect(NULL, NULL, &client));
  epochstore_container* container = NULL;
  check_status(epochstore_open_container(client, arguments[1], &container));
  for (int i = 0; i < kRowLength; ++i) row[i] = i;

  const epochstore_epoch_options options = {.run_id = "run", .writer_count = 1};
  epochstore_epoch* epoch = NULL;
  check_status(epochstore_open_epoch(container, 1, &options, &epoch));
  const uint64_t shape[] = {kRowCount, kRowLength};
  const epochstore_array_spec spec = {EPOCHSTORE_FLOAT64, 0, 2, shape, NULL, NULL, NULL};
  epochstore_array_writer* writer = NULL;
  check_status(epochstore_require_array(epoch, "array", &spec, &writer));
  Stopwatch stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kRowCount; ++i) write_elements(writer, i, 0, kRowLength);
  check_status(epochstore_commit(epoch, NULL));
  print_phase("bulk_write", stopwatch);
  epochstore_close_epoch(epoch);

  epochstore_snapshot* snapshot = NULL;
  check_status(epochstore_acquire_snapshot(container, NULL, &snapshot));
  const epochstore_array_reader* reader = NULL;
  check_status(epochstore_open_array(snapshot, "array", &reader));
  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kRowCount; ++i) read_elements(reader, i, 0, kRowLength);
  print_phase("bulk_read", stopwatch);

  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kSmallReadCount; ++i) {
    read_elements(reader, 0, i * kSmallLength, kSmallLength);
  }
  print_phase("small_read", stopwatch);

  check_status(epochstore_open_epoch(container, 2, &options, &epoch));
  check_status(epochstore_open_array_writer(epoch, "array", &writer));
  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kSmallWriteCount; ++i) {
    write_elements(writer, 0, i * kSmallLength, kSmallLength);
  }
  print_phase("small_write", stopwatch);
  check_status(epochstore_commit(epoch, NULL));
  epochstore_close_epoch(epoch);
  epochstore_close_snapshot(snapshot);
  epochstore_close_container(container);
  epochstore_close_client(client);
  return 0;
}
