// A preloaded library that counts allocations, copies and the system calls of the data path, for
// count_data_path.py. Each thread adds to its own row of the file CALL_COUNTER_FILE, so the counts
// survive SIGKILL and threads share no cache line.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum Role { kClient = 1, kServer, kCoordinator };

struct Row {
  uint64_t role;  // Row 0 has the count of rows in use instead.
  uint64_t allocation_count;
  uint64_t copied_bytes;
  uint64_t sent_bytes;
  uint64_t received_bytes;
  uint64_t transfer_call_count;
  uint64_t poll_call_count;
  uint64_t control_call_count;
};

static struct Row* rows;
static size_t max_row_count;
static enum Role process_role = kClient;
static struct Row discarded_row;  // Used before the file is mapped.
static _Thread_local struct Row* thread_row __attribute__((tls_model("initial-exec")));

static struct Row* get_row(void) {
  if (thread_row != NULL) return thread_row;
  if (rows == NULL) return &discarded_row;
  const uint64_t index = atomic_fetch_add((_Atomic uint64_t*)&rows->role, 1) + 1;
  if (index >= max_row_count) abort();
  rows[index].role = process_role;
  return thread_row = &rows[index];
}

static void forget_row(void) { thread_row = NULL; }

// glibc passes the arguments of main() to constructors.
__attribute__((constructor)) static void map_rows(int argument_count, char** arguments) {
  for (int index = 1; index < argument_count; ++index) {
    if (strcmp(arguments[index], "server") == 0) process_role = kServer;
    if (strcmp(arguments[index], "coordinator") == 0) process_role = kCoordinator;
  }
  const int descriptor = open(getenv("CALL_COUNTER_FILE"), O_RDWR);
  struct stat attributes;
  if (descriptor < 0 || fstat(descriptor, &attributes) != 0) abort();
  max_row_count = (size_t)attributes.st_size / sizeof(struct Row);
  rows = mmap(NULL, (size_t)attributes.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (rows == MAP_FAILED) abort();
  close(descriptor);
  pthread_atfork(NULL, NULL, forget_row);
}

// Calls libc's definition of the function `name`.
#define CALL_LIBC(name, ...)                                  \
  ({                                                          \
    static __typeof__(name)* function;                        \
    if (function == NULL) function = dlsym(RTLD_NEXT, #name); \
    function(__VA_ARGS__);                                    \
  })

void* malloc(size_t size) {
  ++get_row()->allocation_count;
  return CALL_LIBC(malloc, size);
}

void* aligned_alloc(size_t alignment, size_t size) {
  ++get_row()->allocation_count;
  return CALL_LIBC(aligned_alloc, alignment, size);
}

void* memmove(void* target, const void* source, size_t size) {
  get_row()->copied_bytes += size;
  return CALL_LIBC(memmove, target, source, size);
}

void* memcpy(void* target, const void* source, size_t size) {
  return memmove(target, source, size);
}

static ssize_t count_transfer(uint64_t* byte_count, ssize_t result) {
  ++get_row()->transfer_call_count;
  if (result > 0) *byte_count += (uint64_t)result;
  return result;
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  return count_transfer(&get_row()->sent_bytes, CALL_LIBC(sendmsg, descriptor, message, flags));
}

ssize_t readv(int descriptor, const struct iovec* vectors, int count) {
  return count_transfer(&get_row()->received_bytes, CALL_LIBC(readv, descriptor, vectors, count));
}

int epoll_wait(int epoll, struct epoll_event* events, int count, int timeout) {
  ++get_row()->poll_call_count;
  return CALL_LIBC(epoll_wait, epoll, events, count, timeout);
}

int epoll_ctl(int epoll, int operation, int descriptor, struct epoll_event* event) {
  ++get_row()->control_call_count;
  return CALL_LIBC(epoll_ctl, epoll, operation, descriptor, event);
}

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  ++get_row()->control_call_count;
  return CALL_LIBC(setsockopt, descriptor, level, name, value, size);
}
