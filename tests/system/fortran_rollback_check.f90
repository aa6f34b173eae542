!> Rolls back to epoch 4 under MPI, and then replaces the array `tiles` with one element per rank.
program fortran_rollback_check
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore
  use epochstore_mpi
  use mpi_f08
  implicit none
  character(64) :: name
  integer :: rank
  integer(int64) :: new_epoch
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_snapshot) :: snapshot
  type(epochstore_epoch) :: epoch
  type(epochstore_array_writer) :: writer

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call get_command_argument(1, name)
  call client%connect()
  call client%open_container(name, container)
  call container%acquire_snapshot(snapshot, 4_int64)
  call container%rollback(snapshot, new_epoch, epochstore_get_mpi_communicator(MPI_COMM_WORLD), &
                          force=.true.)
  if (new_epoch /= 6) error stop 'new_epoch is not 6'
  call snapshot%release()

  call container%open_epoch(new_epoch + 1, epochstore_create_job(MPI_COMM_WORLD), epoch, &
    read_epoch=new_epoch)
  call epoch%open_array('tiles', writer)
  call writer%clear()
  call writer%write([real(rank + 1, real64)], [int(rank + 1, int64)])
  call epoch%commit()
  call epoch%close()
  call container%close()
  call client%close()
  call MPI_Finalize()
end program
