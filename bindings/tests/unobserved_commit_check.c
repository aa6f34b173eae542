// Calls epochstore_commit_async() as rank 0 of 2 in epoch 1, and exits. Usage: CONTAINER ENDING,
// where ENDING is "leak" (the handles), "close" (the handles), "observe" (the outcome) or
// "join" (as rank 1, without finishing).
#include <epochstore/epochstore.h>
#include <stdio.h>
#include <string.h>

int main(int argument_count, char** arguments) {
  const epochstore_epoch_options options = {.run_id = "job", .writer_count = 2};
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  epochstore_epoch* epoch = NULL;
  if (argument_count != 3 || epochstore_connect(NULL, NULL, &client) != EPOCHSTORE_OK ||
      epochstore_open_container(client, arguments[1], &container) != EPOCHSTORE_OK ||
      epochstore_open_epoch(container, 1, &options, &epoch) != EPOCHSTORE_OK ||
      epochstore_commit_async(epoch) != EPOCHSTORE_OK || puts("finished") < 0 ||
      fflush(stdout) != 0) {
    return 1;
  }
  if (strcmp(arguments[2], "leak") == 0) return 0;
  if (strcmp(arguments[2], "join") == 0) {
    const epochstore_epoch_options other = {.run_id = "job", .rank = 1, .writer_count = 2};
    return epochstore_open_epoch(container, 1, &other, &epoch) != EPOCHSTORE_OK;
  }
  if (strcmp(arguments[2], "observe") == 0) epochstore_commit(epoch, NULL);
  epochstore_close_epoch(epoch);
  epochstore_close_container(container);
  epochstore_close_client(client);
  return 0;
}
