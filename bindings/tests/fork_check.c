// Forks while other threads connect. Each child connects too, and must not hang.
// Usage: fork_check closing_clients|first_connection
#include <epochstore/epochstore.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kChildTimeoutSeconds = 30 };

static bool connect_and_close(void) {
  epochstore_client* client = NULL;
  if (epochstore_connect(NULL, NULL, &client) != 0) return false;
  epochstore_close_client(client);
  return true;
}

static bool connect_with_timeout(void) {
  alarm(kChildTimeoutSeconds);
  return connect_and_close();
}

static void* connect_repeatedly(void* argument) {
  while (connect_and_close()) {
  }
  return argument;
}

// Runs `function` in `child_count` concurrent children. Returns whether it succeeded in all.
static bool run_children(int child_count, bool (*function)(void)) {
  for (int index = 0; index < child_count; ++index) {
    const pid_t pid = fork();
    if (pid < 0) return false;
    if (pid == 0) _exit(!function());
  }
  bool has_succeeded = true;
  for (int status = 0; wait(&status) > 0; has_succeeded &= status == 0) {
    if (WIFSIGNALED(status)) fprintf(stderr, "a child ended with signal %d\n", WTERMSIG(status));
  }
  return has_succeeded;
}

static bool start_connecting_thread(void) {
  pthread_t thread;
  return pthread_create(&thread, NULL, connect_repeatedly, NULL) == 0;
}

static bool fork_during_first_connection(void) {
  return start_connecting_thread() && run_children(16, connect_with_timeout);
}

int main(int argument_count, char** arguments) {
  bool has_succeeded = argument_count == 2;
  if (has_succeeded && strcmp(arguments[1], "first_connection") == 0) {
    for (int round = 0; has_succeeded && round < 300; ++round) {
      has_succeeded = run_children(1, fork_during_first_connection);
    }
  } else {
    has_succeeded &= connect_and_close();
    for (int index = 0; index < 4; ++index) has_succeeded &= start_connecting_thread();
    for (int round = 0; has_succeeded && round < 1500; ++round) {
      has_succeeded = run_children(1, connect_with_timeout);
    }
  }
  _exit(!has_succeeded);  // Threads still use the library.
}
