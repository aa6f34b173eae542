!> Advects two tracers on a periodic grid that is split over the ranks in y. Each rank writes its
!> restart as a NetCDF tile, and passes that to the checkpoint. It resumes on any rank count.
!>
!> Usage: mpiexec -n RANK_COUNT tile_model CONTAINER STEP_COUNT CHECKPOINT_INTERVAL
!> The working directory can be local to each host, and has no files of an earlier launch.
program tile_model
  use, intrinsic :: iso_fortran_env, only: output_unit, real64
  use epochstore
  use epochstore_mpi
  use mpi_f08
  use netcdf
  implicit none

  integer, parameter :: nx = 256, ny = 192
  character(*), parameter :: tracer_names(2) = [character(11) :: 'temperature', 'salinity']
  ! This rank owns the rows first_row to last_row, and has one halo row before them.
  real(real64), allocatable :: tracers(:, :, :)
  integer :: rank, rank_count, first_row, last_row, step, step_count, checkpoint_interval
  logical :: is_aborted
  character(256) :: container_name
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_checkpointer) :: checkpointer

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  call read_arguments()
  call initialize_state()
  call client%connect()
  call client%open_container(container_name, container)
  call epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD, checkpointer)
  if (checkpointer%get_restart_epoch() > 0) call read_checkpoint()

  do while (step < step_count)
    call advance_tracers()
    step = step + 1
    if (mod(step, checkpoint_interval) == 0 .or. step == step_count) call write_checkpoint()
  end do

  ! No later checkpoint replaces the last one, so it gets a second attempt.
  call checkpointer%wait_for_checkpoint(is_aborted)
  if (is_aborted) call write_checkpoint()
  call checkpointer%finish_run()
  call checkpointer%close()
  call container%close()
  call client%close()
  call MPI_Finalize()

contains

  !> Returns once the tile is renamed; it is uploaded and committed while the model computes.
  subroutine write_checkpoint()
    type(epochstore_epoch) :: epoch
    call checkpointer%open_checkpoint(epoch)
    call write_tile(get_tile_name(rank))
    call epoch%add_files('.', [get_tile_name(rank)], epochstore_move_files)
    if (rank == 0) call epoch%set_attribute('', 'tile_count', rank_count)
    call epoch%commit_async()
    call epoch%close()
    if (rank == 0) print '(a, i0)', 'Wrote the checkpoint of step ', step
    flush (output_unit)
  end subroutine

  !> Restores only the tiles that overlap this rank's rows.
  subroutine read_checkpoint()
    type(epochstore_snapshot) :: snapshot
    integer :: tile, tile_count
    call checkpointer%open_restart(snapshot)
    call snapshot%get_attribute('', 'tile_count', tile_count)
    do tile = 0, tile_count - 1
      associate (start => get_first_row(tile, tile_count), &
          finish => get_first_row(tile + 1, tile_count) - 1)
        if (finish < first_row .or. start > last_row) cycle
        call snapshot%restore_files('input', [get_tile_name(tile)])
        call read_tile('input/' // get_tile_name(tile), start, max(start, first_row), &
          min(finish, last_row))
      end associate
    end do
    call snapshot%release()
    call checkpointer%finish_restart()
  end subroutine

  ! The rest is the model, which knows nothing of EpochStore.

  character(16) function get_tile_name(tile)
    integer, intent(in) :: tile
    write (get_tile_name, '(a, i5.5, a)') 'restart.', tile, '.nc'
  end function

  integer function get_first_row(tile, tile_count)
    integer, intent(in) :: tile, tile_count
    get_first_row = tile * ny / tile_count + 1
  end function

  subroutine write_tile(path)
    character(*), intent(in) :: path
    integer :: file_id, dimension_ids(2), variable_ids(2), n
    call check_status(nf90_create(path, nf90_64bit_offset, file_id))
    call check_status(nf90_put_att(file_id, nf90_global, 'step', step))
    call check_status(nf90_def_dim(file_id, 'x', nx, dimension_ids(1)))
    call check_status(nf90_def_dim(file_id, 'y', last_row - first_row + 1, dimension_ids(2)))
    do n = 1, size(tracer_names)
      call check_status(nf90_def_var(file_id, tracer_names(n), nf90_double, dimension_ids, &
        variable_ids(n)))
    end do
    call check_status(nf90_enddef(file_id))
    do n = 1, size(tracer_names)
      call check_status(nf90_put_var(file_id, variable_ids(n), tracers(:, first_row:, n)))
    end do
    call check_status(nf90_close(file_id))
  end subroutine

  subroutine read_tile(path, tile_row, start, finish)
    character(*), intent(in) :: path
    integer, intent(in) :: tile_row, start, finish
    integer :: file_id, variable_id, n
    call check_status(nf90_open(path, nf90_nowrite, file_id))
    call check_status(nf90_get_att(file_id, nf90_global, 'step', step))
    do n = 1, size(tracer_names)
      call check_status(nf90_inq_varid(file_id, tracer_names(n), variable_id))
      call check_status(nf90_get_var(file_id, variable_id, tracers(:, start:finish, n), &
        start=[1, start - tile_row + 1]))
    end do
    call check_status(nf90_close(file_id))
  end subroutine

  subroutine check_status(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop 'NetCDF: ' // trim(nf90_strerror(status))
  end subroutine

  subroutine read_arguments()
    character(32) :: argument
    if (command_argument_count() /= 3) then
      error stop 'Usage: tile_model CONTAINER STEP_COUNT CHECKPOINT_INTERVAL'
    end if
    if (rank_count > ny) error stop 'The rank count exceeds the row count ny'
    call get_command_argument(1, container_name)
    call get_command_argument(2, argument)
    read (argument, *) step_count
    call get_command_argument(3, argument)
    read (argument, *) checkpoint_interval
  end subroutine

  subroutine initialize_state()
    integer :: i, j, n
    first_row = get_first_row(rank, rank_count)
    last_row = get_first_row(rank + 1, rank_count) - 1
    allocate (tracers(nx, first_row - 1:last_row, size(tracer_names)))
    do concurrent (i = 1:nx, j = first_row:last_row, n = 1:size(tracer_names))
      tracers(i, j, n) = 15 * n + mod(i * j, 17) / 3.0_real64 + real(i + n * j, real64) / nx
    end do
    step = 0
  end subroutine

  subroutine advance_tracers()
    real(real64) :: row(nx, size(tracer_names))
    row = tracers(:, last_row, :)
    call MPI_Sendrecv_replace(row, size(row), MPI_DOUBLE_PRECISION, modulo(rank + 1, rank_count), &
      0, modulo(rank - 1, rank_count), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    tracers(:, first_row - 1, :) = row
    tracers(:, first_row:, :) = 0.625_real64 * tracers(:, first_row:, :) &
      + 0.25_real64 * cshift(tracers(:, first_row:, :), -1) &
      + 0.125_real64 * tracers(:, :last_row - 1, :)
  end subroutine
end program
