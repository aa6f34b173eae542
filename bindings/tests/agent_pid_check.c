// Prints the name of the process that epochstore_get_agent_pid() reports, or "none".

#include <epochstore/epochstore.h>
#include <stdio.h>

int main(void) {
  epochstore_client* client = NULL;
  int32_t pid = -1;
  if (epochstore_connect(NULL, NULL, &client) ||
      epochstore_get_agent_pid(client, NULL) != EPOCHSTORE_INVALID_ARGUMENT ||
      epochstore_get_agent_pid(client, &pid)) {
    return 1;
  }
  char path[32];
  char name[32] = "none";
  snprintf(path, sizeof path, "/proc/%d/comm", pid);
  FILE* file = pid == 0 ? NULL : fopen(path, "r");
  if (pid != 0 && (file == NULL || fgets(name, sizeof name, file) == NULL)) return 1;
  if (file != NULL) fclose(file);
  fputs(name, stdout);
  epochstore_close_client(client);
  return 0;
}
