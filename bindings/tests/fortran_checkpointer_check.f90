!> Makes the calls of c_checkpointer_check.c through the Fortran API.
program fortran_checkpointer_check
  use, intrinsic :: iso_fortran_env, only: int64
  use epochstore
  use epochstore_mpi
  use mpi_f08
  implicit none
  character(256) :: container_name
  integer :: rank, status
  integer(int64) :: write_epoch
  type(MPI_Comm) :: model_ranks
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_checkpointer) :: first, second
  type(epochstore_epoch) :: epoch
  type(epochstore_snapshot) :: snapshot

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call get_command_argument(1, container_name)
  call client%connect()
  call client%open_container(container_name, container)
  call MPI_Comm_dup(MPI_COMM_WORLD, model_ranks)
  call epochstore_start_mpi_checkpointer(container, model_ranks, first)
  call MPI_Comm_free(model_ranks)
  call write_checkpoints()

  call epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD%MPI_VAL, second, force=.true.)
  call first%open_checkpoint(epoch, status=status)
  if (status /= epochstore_fenced) error stop 'the first launch is not fenced'
  call second%open_restart(snapshot)
  if (second%get_restart_epoch() /= 4) error stop 'wrong restart epoch'
  if (snapshot%get_epoch() /= 4) error stop 'wrong restart snapshot'
  call snapshot%get_write_epoch('steps', write_epoch)
  if (write_epoch /= 4) error stop 'wrong write epoch'
  call snapshot%get_write_epoch('absent', write_epoch, status)
  if (status /= epochstore_not_found) error stop 'an absent object has a write epoch'
  call snapshot%release()
  call second%finish_restart()
  call second%finish_run()
  call first%close()
  call second%close()

  if (rank == 0) call check_explicit_calls()
  call leak_restart_pins()
  call container%close()
  call client%close()
  call MPI_Finalize()

contains

  !> Rank 1 aborts the checkpoint of step 2.
  subroutine write_checkpoints()
    type(epochstore_key_value_writer) :: table
    character(:), allocatable :: abort_reason
    integer(int64) :: number
    logical :: is_full, is_aborted, should_abort
    integer :: step
    do step = 1, 4
      call first%open_checkpoint(epoch, is_full)
      if (is_full .neqv. (step == 1 .or. step == 3)) error stop 'wrong is_full'
      should_abort = step == 2 .and. rank == 1
      if (should_abort) call epoch%abort('planned')
      call MPI_Barrier(MPI_COMM_WORLD)
      if (.not. should_abort) then
        call epoch%require_key_value('steps', table)
        call table%put(achar(iachar('0') + rank), achar(iachar('0') + step))
        call epoch%commit_async()
      end if
      call epoch%close()
      call first%wait_for_checkpoint(is_aborted, abort_reason, number)
      if (number /= step .or. (is_aborted .neqv. step == 2)) error stop 'wrong outcome'
      if (index(abort_reason, 'planned') > 0 .neqv. is_aborted) error stop 'wrong abort_reason'
    end do
  end subroutine

  !> The caller checks their time to live.
  subroutine leak_restart_pins()
    type(epochstore_job) :: job
    integer(int64) :: next_epoch
    call epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD%MPI_VAL, first, &
      restart_time_to_live=3600d0)
    if (rank /= 0) return
    job = epochstore_job('last')
    call container%take_over(job, snapshot, next_epoch, force=.true., restart_time_to_live=7200d0)
  end subroutine

  subroutine check_explicit_calls()
    type(epochstore_job) :: job
    integer(int64) :: next_epoch
    job = epochstore_job('explicit')
    call container%take_over(job, snapshot, next_epoch)
    if (next_epoch /= 5 .or. job%owner_generation /= 3) error stop 'wrong takeover'
    call snapshot%release()
    call container%open_epoch(next_epoch, epochstore_job('explicit', owner_generation=2), epoch, &
      status=status)
    if (status /= epochstore_fenced) error stop 'the earlier generation is not fenced'
    call container%open_epoch(next_epoch, job, epoch, base_epoch=0_int64, status=status)
    if (status /= epochstore_epoch_aborted) error stop 'base_epoch has no effect'
    call container%release_ownership(job)

    call container%open_epoch(next_epoch + 1, epochstore_job('first'), epoch)
    call epoch%delete_object('scratch')
    call epoch%commit()
    call container%open_epoch(next_epoch + 2, epochstore_job('second'), epoch)
    call epoch%delete_object('scratch')
    call epoch%commit(status=status)
    if (status /= epochstore_epoch_aborted) error stop 'the default read_epoch is not 0'
    call container%open_epoch(next_epoch + 3, epochstore_job('second'), epoch, &
      read_epoch=next_epoch + 1)
    call epoch%delete_object('scratch')
    call epoch%commit()
    call container%open_epoch(next_epoch + 4, epochstore_job('third'), epoch, overwrite=.true.)
    call epoch%delete_object('scratch')
    call epoch%commit()
    call epoch%close()
  end subroutine
end program
