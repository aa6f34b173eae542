!> An optional helper for MPI programs. It is installed as source, and compiled with the program's
!> own MPI.
module epochstore_mpi
  use, intrinsic :: iso_c_binding, only: c_associated, c_funloc, c_funptr, c_int, c_int32_t, &
    c_int64_t, c_intptr_t, c_ptr, c_size_t
  use, intrinsic :: iso_fortran_env, only: real64
  use epochstore
  use mpi_f08
  implicit none
  private
  public :: epochstore_create_job, epochstore_get_mpi_communicator, epochstore_start_mpi_checkpointer

  !> Collective; call it once per launch. Starts the checkpointer for the ranks of the communicator,
  !> which is a type(MPI_Comm) or an integer. The checkpointer uses a duplicate of it until close.
  interface epochstore_start_mpi_checkpointer
    module procedure start_checkpointer, start_checkpointer_from_integer
  end interface

  !> For programs that number their epochs themselves. Collective; call it once per launch. Returns
  !> a new run_id with the rank and the size of the communicator.
  interface epochstore_create_job
    module procedure create_job, create_job_from_integer
  end interface

  interface
    integer(c_int32_t) function c_set_finalizer(checkpointer, finalizer, context) &
        bind(c, name='epochstore_set_checkpointer_finalizer')
      import
      type(c_ptr), value :: checkpointer
      type(c_funptr), value :: finalizer
      integer(c_intptr_t), value :: context
    end function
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
    type(MPI_Comm) :: duplicate
    type(epochstore_communicator) :: ranks
    call MPI_Comm_dup(communicator, duplicate)
    ranks = epochstore_get_mpi_communicator(duplicate)
    call checkpointer%start(container, ranks, force, writer_timeout, status, restart_time_to_live)
    if (c_associated(checkpointer%handle)) then
      if (c_set_finalizer(checkpointer%handle, c_funloc(free_communicator), ranks%context) == &
        epochstore_ok) return
    end if
    call MPI_Comm_free(duplicate)
  end subroutine

  subroutine free_communicator(context) bind(c, name='epochstore_free_fortran_mpi_communicator')
    integer(c_intptr_t), value :: context
    type(MPI_Comm) :: communicator
    logical :: is_finalized
    call MPI_Finalized(is_finalized)
    communicator = MPI_Comm(int(context))
    if (.not. is_finalized) call MPI_Comm_free(communicator)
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
