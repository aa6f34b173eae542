// An optional helper for MPI programs. It is inline so that libepochstore.so depends on no MPI.

#ifndef EPOCHSTORE_EPOCHSTORE_MPI_H
#define EPOCHSTORE_EPOCHSTORE_MPI_H

#include <epochstore/epochstore.h>
#include <mpi.h>

static inline int epochstore_reduce_mpi_max(intptr_t context, int64_t* values, size_t value_count) {
  return MPI_Allreduce(MPI_IN_PLACE, values, (int)value_count, MPI_INT64_T, MPI_MAX,
                       MPI_Comm_f2c((MPI_Fint)context));
}

// Describes the ranks of `communicator`, which must outlive the uses of the result.
static inline epochstore_communicator epochstore_get_mpi_communicator(MPI_Comm communicator) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(communicator, &rank);
  MPI_Comm_size(communicator, &rank_count);
  const epochstore_communicator converted = {(uint32_t)rank, (uint32_t)rank_count,
                                             epochstore_reduce_mpi_max, MPI_Comm_c2f(communicator)};
  return converted;
}

static inline void epochstore_free_mpi_communicator(intptr_t context) {
  int is_finalized = 0;
  MPI_Finalized(&is_finalized);
  if (is_finalized) return;
  MPI_Comm communicator = MPI_Comm_f2c((MPI_Fint)context);
  MPI_Comm_free(&communicator);
}

// epochstore_start_checkpointer_with_time_to_live() for the ranks of `communicator`. The
// checkpointer uses a duplicate of it, which epochstore_close_checkpointer() frees.
static inline epochstore_status epochstore_start_mpi_checkpointer_with_time_to_live(
    const epochstore_container* container, MPI_Comm communicator,
    const epochstore_checkpointer_options* options, uint64_t restart_time_to_live_ms,
    epochstore_checkpointer** checkpointer) {
  MPI_Comm duplicate = MPI_COMM_NULL;
  if (MPI_Comm_dup(communicator, &duplicate) != MPI_SUCCESS) return EPOCHSTORE_IO_ERROR;
  const epochstore_communicator converted = epochstore_get_mpi_communicator(duplicate);
  const epochstore_status status = epochstore_start_checkpointer_with_time_to_live(
      container, &converted, options, restart_time_to_live_ms, checkpointer);
  if (status == EPOCHSTORE_OK) {
    return epochstore_set_checkpointer_finalizer(*checkpointer, epochstore_free_mpi_communicator,
                                                 converted.context);
  }
  MPI_Comm_free(&duplicate);
  return status;
}

// The same, with a restart pin that never expires.
static inline epochstore_status epochstore_start_mpi_checkpointer(
    const epochstore_container* container, MPI_Comm communicator,
    const epochstore_checkpointer_options* options, epochstore_checkpointer** checkpointer) {
  return epochstore_start_mpi_checkpointer_with_time_to_live(container, communicator, options, 0,
                                                             checkpointer);
}

// For programs that number their epochs themselves. Collective; call it once per launch. Sets
// run_id, rank and writer_count in `options`. `run_id` is a buffer of EPOCHSTORE_RUN_ID_BYTES bytes
// that must outlive `options`.
static inline epochstore_status epochstore_derive_epoch_options(MPI_Comm communicator, char* run_id,
                                                                epochstore_epoch_options* options) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(communicator, &rank);
  MPI_Comm_size(communicator, &rank_count);
  epochstore_status status = rank == 0 ? epochstore_generate_run_id(run_id) : EPOCHSTORE_OK;
  MPI_Bcast(&status, 1, MPI_INT32_T, 0, communicator);
  if (status != EPOCHSTORE_OK) return status;
  MPI_Bcast(run_id, EPOCHSTORE_RUN_ID_BYTES, MPI_CHAR, 0, communicator);
  options->run_id = run_id;
  options->rank = (uint32_t)rank;
  options->writer_count = (uint32_t)rank_count;
  return EPOCHSTORE_OK;
}

#endif  // EPOCHSTORE_EPOCHSTORE_MPI_H
