// Each MPI rank puts one key in epoch 1 of the container that the argument names.

#include <epochstore/epochstore_mpi.h>

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  char run_id[EPOCHSTORE_RUN_ID_BYTES];
  epochstore_epoch_options options = {0};
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  epochstore_epoch* epoch = NULL;
  epochstore_key_value_writer* table = NULL;
  if (epochstore_derive_epoch_options(MPI_COMM_WORLD, run_id, &options) != EPOCHSTORE_OK) return 1;
  const char key = (char)('0' + options.rank);
  if (epochstore_connect(NULL, NULL, &client) ||
      epochstore_open_container(client, arguments[1], &container) ||
      epochstore_open_epoch(container, 1, &options, &epoch) ||
      epochstore_require_key_value(epoch, "ranks", &table) ||
      epochstore_put_value(table, &key, 1, NULL, 0) || epochstore_commit(epoch, NULL)) {
    return 1;
  }
  return MPI_Finalize();
}
