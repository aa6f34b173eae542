// Preloaded into the harness's servers. The sync of a directory, which every new segment needs,
// blocks while the directory contains a file named HANG.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int fsync(int descriptor) {
  while (faccessat(descriptor, "HANG", F_OK, 0) == 0) usleep(10000);
  return (int)syscall(SYS_fsync, descriptor);
}
