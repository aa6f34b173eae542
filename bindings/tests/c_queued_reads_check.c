// Reads the array "a", which holds 1 to 4, through the queue. The arguments are the container and
// the name of a check.

#include <epochstore/epochstore.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition) check_condition(condition, #condition, __LINE__)
#define CHECK_OK(call) CHECK((call) == EPOCHSTORE_OK)

enum { kElementCount = 4, kThreadCount = 4, kRoundCount = 200 };
static const double kExpected[kElementCount] = {1, 2, 3, 4};
static epochstore_snapshot* snapshot;
static const epochstore_array_reader* reader;

static void check_condition(bool condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "line %d: %s is false; last error: %s\n", line, text,
          epochstore_get_error_message());
  exit(1);
}

static bool is_filled(const double* values) {
  for (int index = 0; index < kElementCount; ++index) {
    if (values[index] != kExpected[index]) return false;
  }
  return true;
}

static void* queue_read(void* values) {
  CHECK_OK(epochstore_queue_read(reader, NULL, values, sizeof kExpected, NULL));
  return NULL;
}

static void* queue_and_run_reads(void* values) {
  for (int round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < kElementCount; ++index) ((double*)values)[index] = 0;
    queue_read(values);
    CHECK_OK(epochstore_run_queued_reads(snapshot));
    CHECK(is_filled(values));
  }
  return NULL;
}

static void check_threads(void* (*run_thread)(void*)) {
  double values[kThreadCount][kElementCount] = {{0}};
  pthread_t threads[kThreadCount];
  for (int index = 0; index < kThreadCount; ++index) {
    CHECK(pthread_create(&threads[index], NULL, run_thread, values[index]) == 0);
  }
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
  CHECK_OK(epochstore_run_queued_reads(snapshot));
  for (int index = 0; index < kThreadCount; ++index) CHECK(is_filled(values[index]));
}

static pthread_barrier_t barrier;
static double shared_values[kElementCount];

// As in an OpenMP loop whose only iteration goes to one thread.
static void* run_shared_read(void* values) {
  for (int round = 0; round < kRoundCount; ++round) {
    // NOLINTNEXTLINE(bugprone-posix-return): one thread gets a negative result.
    if (pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD) {
      for (int index = 0; index < kElementCount; ++index) shared_values[index] = 0;
      queue_read(shared_values);
    }
    pthread_barrier_wait(&barrier);
    CHECK_OK(epochstore_run_queued_reads(snapshot));
    CHECK(is_filled(shared_values));
  }
  pthread_barrier_wait(&barrier);
  return queue_read(values);
}

static void wait_for_test(void) {
  puts("ready");
  fflush(stdout);
  CHECK(getchar() == '\n');
}

static void* run_dropped_reads(void* unused) {
  CHECK(epochstore_run_queued_reads(snapshot) == EPOCHSTORE_INVALID_ARGUMENT);
  return unused;
}

// The test pauses the servers between the two calls of wait_for_test().
static void check_timeout(void) {
  double first[kElementCount] = {0};
  double second[kElementCount] = {0};
  queue_read(first);
  wait_for_test();
  CHECK(epochstore_run_queued_reads(snapshot) == EPOCHSTORE_TIMEOUT);
  wait_for_test();
  run_dropped_reads(NULL);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, run_dropped_reads, NULL) == 0);
  pthread_join(thread, NULL);
  epochstore_status status = EPOCHSTORE_TIMEOUT;
  while (status == EPOCHSTORE_TIMEOUT) {
    queue_read(second);
    status = epochstore_run_queued_reads(snapshot);
  }
  CHECK_OK(status);
  CHECK(!is_filled(first) && is_filled(second));
}

static void check_retry_by_another_thread(void) {
  double values[kElementCount] = {0};
  queue_read(values);
  wait_for_test();
  CHECK(epochstore_run_queued_reads(snapshot) == EPOCHSTORE_TIMEOUT);
  wait_for_test();
  epochstore_status status = EPOCHSTORE_TIMEOUT;
  while (status == EPOCHSTORE_TIMEOUT) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, queue_read, values) == 0);
    pthread_join(thread, NULL);
    status = epochstore_run_queued_reads(snapshot);
  }
  CHECK_OK(status);
  CHECK(is_filled(values));
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 3);
  const char* const check_name = arguments[2];
  const bool has_outage = strstr(check_name, "timeout") != NULL;
  const epochstore_client_options options = {.unreachable_timeout_ms = has_outage ? 3000 : 0};
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  CHECK_OK(epochstore_connect(NULL, &options, &client));
  CHECK_OK(epochstore_open_container(client, arguments[1], &container));
  CHECK_OK(epochstore_acquire_snapshot(container, NULL, &snapshot));
  CHECK_OK(epochstore_open_array(snapshot, "a", &reader));
  double values[kElementCount];
  if (strcmp(check_name, "timeout") == 0) {
    check_timeout();
  } else if (strcmp(check_name, "timeout_and_other_thread") == 0) {
    check_retry_by_another_thread();
  } else if (strcmp(check_name, "shared_read") == 0) {
    pthread_barrier_init(&barrier, NULL, kThreadCount);
    check_threads(run_shared_read);
  } else if (strcmp(check_name, "omitted_run") == 0) {
    queue_read(values);
    CHECK(epochstore_release_snapshot(snapshot) == EPOCHSTORE_INVALID_ARGUMENT);
  } else {
    check_threads(strcmp(check_name, "one_run") == 0 ? queue_read : queue_and_run_reads);
  }
  CHECK_OK(epochstore_release_snapshot(snapshot));
  epochstore_close_snapshot(snapshot);
  epochstore_close_container(container);
  epochstore_close_client(client);
  return 0;
}
