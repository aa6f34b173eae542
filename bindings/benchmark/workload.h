// The workload that each language's program runs on the container named by its argument. Each
// phase prints "NAME WALL_SECONDS CPU_SECONDS". The last element of each read is verified.
//
// bulk_write:  one call per row of a (kRowCount, kRowLength) float64 array, and the commit
// bulk_read:   one call per row, into one buffer
// small_write: kSmallWriteCount calls of kSmallLength adjacent elements, without the commit
// small_read:  kSmallReadCount such calls

#pragma once

#include <stdio.h>
#include <time.h>

enum {
  kRowCount = 16,
  kRowLength = 1 << 21,
  kSmallLength = 8,
  kSmallWriteCount = 100000,
  kSmallReadCount = 2000
};

typedef struct Stopwatch {
  double wall_seconds;
  double cpu_seconds;
} Stopwatch;

static inline double get_seconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static inline Stopwatch start_stopwatch(void) {
  const Stopwatch stopwatch = {get_seconds(CLOCK_MONOTONIC), get_seconds(CLOCK_PROCESS_CPUTIME_ID)};
  return stopwatch;
}

static inline void print_phase(const char* name, Stopwatch start) {
  const Stopwatch end = start_stopwatch();
  printf("%s %f %f\n", name, end.wall_seconds - start.wall_seconds,
         end.cpu_seconds - start.cpu_seconds);
}
