// Assertions that end all ranks of an MPI test program.
#pragma once

#include <epochstore/epochstore_mpi.h>
#include <stdio.h>

#define CHECK(condition) check_condition(condition, __LINE__)
#define CHECK_OK(call) CHECK((call) == EPOCHSTORE_OK)

static inline void check_condition(bool condition, int line) {
  if (condition) return;
  fprintf(stderr, "line %d failed; last error: %s\n", line, epochstore_get_error_message());
  MPI_Abort(MPI_COMM_WORLD, 1);
}
