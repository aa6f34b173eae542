// Preloaded into a command under test. Environment variables select what it does:
// - SYNC_LOG_PATH: appends the path of each successful fsync() to this file.
// - FAILING_SYNC_PATH: fsync() fails with EIO for a path that contains this text.
// - FULL_DISK_PATH: write() to such a path fails with ENOSPC once remaining_write_count is 0.
// - FAILING_RENAME_INDEX: the call of rename() or its variants with this index fails with EPERM.
// - STOPPING_RENAME_INDEX: raises SIGSTOP before the call with this index.
// - STOPPING_SEND_INDEX: likewise for sendmsg().
// - UNSUPPORTED_CALLS: if it contains "renameat2", that call fails with EINVAL for any flag. If
//   it contains "flock", that call fails with ENOSYS.
// - SLOW_READ_PATH: pread() takes 100 ms for a path that contains this text.
// - SLOW_STAT_PATH: likewise for lstat().
// - STOPPING_STAT_PATH: raises SIGSTOP in the first lstat() of such a path.
// - HIDDEN_PATH: lstat() fails for such a path.
// - FAILING_STAT_PATH: likewise, but with EIO.
// - STOPPING_ISATTY: if set, isatty() raises SIGSTOP; a new progress bar calls it.
// - FILE_SYSTEM_TYPE: fstatfs() reports this number, and every lease is granted.
// - ONLY_THREAD_INDEX: pthread_create() fails with EAGAIN, except in the call with this index.
// - FAILING_EPOLL_PATH: every other EPOLL_CTL_ADD of such a descriptor fails with ENOSPC.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <termios.h>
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

static bool is_selected_index(long index, const char* variable) {
  const char* text = getenv(variable);
  return text != NULL && index == strtol(text, NULL, 0);
}

static bool is_unsupported(const char* name) {
  const char* names = getenv("UNSUPPORTED_CALLS");
  return names != NULL && strstr(names, name) != NULL;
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

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  static atomic_long call_count = 0;
  if (is_selected_index(call_count++, "STOPPING_SEND_INDEX")) (void)raise(SIGSTOP);
  return syscall(SYS_sendmsg, descriptor, message, flags);
}

int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path,
              unsigned flags) {
  static atomic_long call_count = 0;
  const long index = call_count++;
  if (is_selected_index(index, "STOPPING_RENAME_INDEX")) (void)raise(SIGSTOP);
  if (flags != 0 && is_unsupported("renameat2")) {
    errno = EINVAL;
    return -1;
  }
  if (is_selected_index(index, "FAILING_RENAME_INDEX")) {
    errno = EPERM;
    return -1;
  }
  return (int)syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, flags);
}

int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) {
  return renameat2(old_directory, old_path, new_directory, new_path, 0);
}

int rename(const char* old_path, const char* new_path) {
  return renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
}

int flock(int descriptor, int operation) {
  if (!is_unsupported("flock")) return (int)syscall(SYS_flock, descriptor, operation);
  errno = ENOSYS;
  return -1;
}

int remaining_write_count = 0;  // A test sets it through ctypes.

ssize_t write(int descriptor, const void* buffer, size_t size) {
  char path[PATH_MAX];
  read_descriptor_path(descriptor, path);
  if (is_selected(path, "FULL_DISK_PATH") && remaining_write_count-- <= 0) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, descriptor, buffer, size);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char path[PATH_MAX];
  read_descriptor_path(descriptor, path);
  if (is_selected(path, "SLOW_READ_PATH")) usleep(kDelayMicroseconds);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

int lstat(const char* path, struct stat* status) {
  static atomic_flag has_stopped = ATOMIC_FLAG_INIT;
  if (is_selected(path, "STOPPING_STAT_PATH") && !atomic_flag_test_and_set(&has_stopped)) {
    (void)raise(SIGSTOP);
  }
  if (is_selected(path, "SLOW_STAT_PATH")) usleep(kDelayMicroseconds);
  if (is_selected(path, "FAILING_STAT_PATH")) {
    errno = EIO;
    return -1;
  }
  if (is_selected(path, "HIDDEN_PATH")) path = "";
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int isatty(int descriptor) {
  if (getenv("STOPPING_ISATTY") != NULL) (void)raise(SIGSTOP);
  struct termios attributes;
  return tcgetattr(descriptor, &attributes) == 0;
}

int fstatfs(int descriptor, struct statfs* status) {
  const int result = (int)syscall(SYS_fstatfs, descriptor, status);
  const char* type = getenv("FILE_SYSTEM_TYPE");
  if (type != NULL) status->f_type = strtol(type, NULL, 0);
  return result;
}

int fcntl(int descriptor, int command, ...) {
  if (command == F_SETLEASE && getenv("FILE_SYSTEM_TYPE") != NULL) return 0;
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  return (int)syscall(SYS_fcntl, descriptor, command, argument);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) {
  static atomic_long call_count = 0;
  const char* index = getenv("ONLY_THREAD_INDEX");
  if (index != NULL && call_count++ != strtol(index, NULL, 0)) return EAGAIN;
  __typeof__(pthread_create)* create_thread = NULL;
  *(void**)&create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, body, argument);
}

int epoll_ctl(int epoll, int operation, int descriptor, struct epoll_event* event) {
  static atomic_int call_count = 0;
  char path[PATH_MAX];
  read_descriptor_path(descriptor, path);
  if (operation == EPOLL_CTL_ADD && is_selected(path, "FAILING_EPOLL_PATH") &&
      call_count++ % 2 == 0) {
    errno = ENOSPC;
    return -1;
  }
  return (int)syscall(SYS_epoll_ctl, epoll, operation, descriptor, event);
}
