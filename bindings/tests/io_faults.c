// Preloaded into a command under test. Environment variables select what it does:
//   SYNC_LOG_PATH       appends the path of each successful fsync() to this file
//   FAILING_SYNC_PATH   fsync() fails with EIO for a path that contains this text
//   SLOW_READ_PATH      pread() takes 100 ms for a path that contains this text
//   SLOW_STAT_PATH      likewise for lstat()
//   SIGNAL_TRIGGER      raises SIGTERM when readv() first returns this text
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kDelayMicroseconds = 100000 };

static void read_descriptor_path(int descriptor, char path[PATH_MAX]) {
  char link_path[32];
  (void)snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link_path, path, PATH_MAX - 1);
  path[length < 0 ? 0 : length] = '\0';
}

static bool is_selected(const char* path, const char* variable) {
  const char* text = getenv(variable);
  return text != NULL && strstr(path, text) != NULL;
}

int fsync(int descriptor) {
  char path[PATH_MAX];
  read_descriptor_path(descriptor, path);
  if (is_selected(path, "FAILING_SYNC_PATH")) {
    errno = EIO;
    return -1;
  }
  if (syscall(SYS_fsync, descriptor) != 0) return -1;
  const char* log_path = getenv("SYNC_LOG_PATH");
  if (log_path == NULL) return 0;
  const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  dprintf(log, "%s\n", path);
  return close(log);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char path[PATH_MAX];
  read_descriptor_path(descriptor, path);
  if (is_selected(path, "SLOW_READ_PATH")) usleep(kDelayMicroseconds);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

int lstat(const char* path, struct stat* status) {
  if (is_selected(path, "SLOW_STAT_PATH")) usleep(kDelayMicroseconds);
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

ssize_t readv(int descriptor, const struct iovec* buffers, int count) {
  static atomic_flag has_raised = ATOMIC_FLAG_INIT;
  const ssize_t size = syscall(SYS_readv, descriptor, buffers, count);
  const char* text = getenv("SIGNAL_TRIGGER");
  if (text == NULL || size <= 0) return size;
  const size_t length = (size_t)size < buffers->iov_len ? (size_t)size : buffers->iov_len;
  if (memmem(buffers->iov_base, length, text, strlen(text)) != NULL &&
      !atomic_flag_test_and_set(&has_raised)) {
    (void)kill(getpid(), SIGTERM);
  }
  return size;
}
