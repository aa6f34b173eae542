// A thread makes its first call of a library that dlopen() has loaded, while the heap is exhausted.
#include <dlfcn.h>
#include <epochstore/epochstore.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

static void* library;

static void* make_first_call(void* unused) {
  __typeof__(epochstore_run_queued_reads)* run_reads =
      dlsym(library, "epochstore_run_queued_reads");
  __typeof__(epochstore_get_error_message)* get_message =
      dlsym(library, "epochstore_get_error_message");
  struct rlimit limit;
  getrlimit(RLIMIT_AS, &limit);
  setrlimit(RLIMIT_AS, &(struct rlimit){0, limit.rlim_max});
  for (size_t size = 1 << 12; size > 0; size -= 8) {
    while (malloc(size)) continue;
  }
  if (*get_message() != '\0') abort();  // No allocation precedes its thread-local variable.
  const epochstore_status status = run_reads(NULL);
  setrlimit(RLIMIT_AS, &limit);
  printf("%d %s\n", status == EPOCHSTORE_INVALID_ARGUMENT, get_message());
  return unused;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || !(library = dlopen(arguments[1], RTLD_NOW))) return 2;
  __typeof__(epochstore_connect)* connect = dlsym(library, "epochstore_connect");
  epochstore_client* client;
  pthread_t thread;
  if (connect(NULL, NULL, &client) != EPOCHSTORE_OK) return 3;
  return pthread_create(&thread, NULL, make_first_call, NULL) || pthread_join(thread, NULL);
}
