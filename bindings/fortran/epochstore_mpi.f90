!> An optional helper for MPI programs. It is installed as source, and compiled with the program's
!> own MPI.
module epochstore_mpi
  use epochstore, only: epochstore_generate_run_id, epochstore_job
  use mpi_f08
  implicit none
  private
  public :: epochstore_create_job

  !> Collective; call it once per launch. Returns a new run_id with the rank and the size of the
  !> communicator, which is a type(MPI_Comm) or an integer.
  interface epochstore_create_job
    module procedure create_job, create_job_from_integer
  end interface

contains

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
