// A preloaded library that shows each Slurm task the cgroup that task/cgroup would give it with
// cgroup v2. The text is in a file of /dev/shm, whose existence shows that the task has asked.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int open_cgroup_file(void) {
  const char* job = getenv("SLURM_JOB_ID");
  const char* step = getenv("SLURM_STEP_ID");
  const char* task = getenv("SLURM_LOCALID");
  char path[128];
  snprintf(path, sizeof path, "/dev/shm/cgroup-%s-%s-%s", job, step, task);
  // The task and its agent may both write the file, with the same text.
  const int descriptor =
      (int)syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  dprintf(descriptor, "0::/system.slice/slurmstepd.scope/job_%s/step_%s/user/task_%s\n", job, step,
          task);
  lseek(descriptor, 0, SEEK_SET);
  return descriptor;
}

int open(const char* path, int flags, ...) {
  if (strcmp(path, "/proc/self/cgroup") == 0) return open_cgroup_file();
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
