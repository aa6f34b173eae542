!> An optional helper for MPI programs. It is installed as source, and compiled with the program's
!> own MPI.
module epochstore_mpi
  use, intrinsic :: iso_c_binding, only: c_funloc, c_int, c_int64_t, c_intptr_t, c_size_t
  use, intrinsic :: iso_fortran_env, only: real64
  use epochstore
  use mpi_f08
  implicit none
  private
  public :: epochstore_create_job, epochstore_get_mpi_communicator, epochstore_start_mpi_checkpointer

  !> Collective; call it once per launch. Starts the checkpointer for the ranks of the communicator,
  !> which is a type(MPI_Comm) or an integer.
  interface epochstore_start_mpi_checkpointer
    module procedure start_checkpointer, start_checkpointer_from_integer
  end interface

  !> For programs that number their epochs themselves. Collective; call it once per launch. Returns
  !> a new run_id with the rank and the size of the communicator.
  interface epochstore_create_job
    module procedure create_job, create_job_from_integer
  end interface

contains

  !> Returns the ranks of `communicator`, for a collective procedure such as rollback.
  type(epochstore_communicator) function epochstore_get_mpi_communicator(communicator) result(ranks)
    type(MPI_Comm), intent(in) :: communicator
    integer :: rank, rank_count
    call MPI_Comm_rank(communicator, rank)
    call MPI_Comm_size(communicator, rank_count)
    ranks = epochstore_communicator(rank, rank_count, c_funloc(reduce_max), communicator%MPI_VAL)
  end function

  subroutine start_checkpointer(container, communicator, checkpointer, force, writer_timeout, &
      status, restart_time_to_live)
    type(epochstore_container), intent(in) :: container
    type(MPI_Comm), intent(in) :: communicator
    type(epochstore_checkpointer), intent(inout) :: checkpointer
    logical, intent(in), optional :: force
    real(real64), intent(in), optional :: writer_timeout, restart_time_to_live
    integer, intent(out), optional :: status
    call checkpointer%start(container, epochstore_get_mpi_communicator(communicator), force, &
      writer_timeout, status, restart_time_to_live)
  end subroutine

  subroutine start_checkpointer_from_integer(container, communicator, checkpointer, force, &
      writer_timeout, status, restart_time_to_live)
    type(epochstore_container), intent(in) :: container
    integer, intent(in) :: communicator
    type(epochstore_checkpointer), intent(inout) :: checkpointer
    logical, intent(in), optional :: force
    real(real64), intent(in), optional :: writer_timeout, restart_time_to_live
    integer, intent(out), optional :: status
    call start_checkpointer(container, MPI_Comm(communicator), checkpointer, force, &
      writer_timeout, status, restart_time_to_live)
  end subroutine

  integer(c_int) function reduce_max(context, values, value_count) result(error_code) &
      bind(c, name='epochstore_reduce_fortran_mpi_max')
    integer(c_intptr_t), value :: context
    integer(c_size_t), value :: value_count
    integer(c_int64_t), intent(inout) :: values(value_count)
    integer(c_int64_t) :: own_values(value_count)
    own_values = values
    call MPI_Allreduce(own_values, values, size(values), MPI_INTEGER8, MPI_MAX, &
      MPI_Comm(int(context)), error_code)
  end function

  type(epochstore_job) function create_job(communicator) result(job)
    type(MPI_Comm), intent(in) :: communicator
    job%run_id = epochstore_generate_run_id()
    call MPI_Comm_rank(communicator, job%rank)
    call MPI_Comm_size(communicator, job%writer_count)
    call MPI_Bcast(job%run_id, len(job%run_id), MPI_CHARACTER, 0, communicator)
  end function

  type(epochstore_job) function create_job_from_integer(communicator) result(job)
    integer, intent(in) :: communicator
    job = create_job(MPI_Comm(communicator))
  end function
end module
