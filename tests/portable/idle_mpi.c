// A preloaded library that makes waiting MPI ranks sleep. Debian's MPICH polls UCX without a pause,
// so 32 ranks would occupy every CPU of the test machine.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>
#include <unistd.h>

unsigned ucp_worker_progress(void* worker) {
  static unsigned (*poll_worker)(void*) = NULL;
  if (poll_worker == NULL) *(void**)&poll_worker = dlsym(RTLD_NEXT, "ucp_worker_progress");
  const unsigned event_count = poll_worker(worker);
  if (event_count == 0) usleep(1000);
  return event_count;
}
