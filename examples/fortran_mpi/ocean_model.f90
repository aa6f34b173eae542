!> Advects and diffuses two tracers in a periodic channel that is split over the ranks in y. The
!> model checkpoints asynchronously, and resumes from the newest checkpoint on any rank count.
!> It continues if a checkpoint aborts, for example because one rank was paused.
!>
!> Usage: mpiexec -n RANK_COUNT ocean_model CONTAINER STEP_COUNT [KILL_STEP]
!> With KILL_STEP, the last rank sends itself SIGKILL in the middle of that step's checkpoint.
program ocean_model
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore
  use epochstore_mpi
  use mpi_f08
  implicit none

  integer, parameter :: nx = 48, ny = 37, nz = 6, checkpoint_interval = 10
  integer(int64), parameter :: global_shape(3) = [nx, ny, nz]
  ! This rank owns the rows first_row to last_row, and has a halo of one cell in x and y.
  real(real64), allocatable :: temperature(:, :, :), salinity(:, :, :)
  integer :: rank, rank_count, first_row, last_row, step, step_count, kill_step
  integer(int64) :: tile_start(3)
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
    call advance_tracer(temperature)
    call advance_tracer(salinity)
    step = step + 1
    if (mod(step, checkpoint_interval) == 0 .or. step == step_count) call write_checkpoint()
  end do

  ! No later checkpoint replaces the last one, so it gets a second attempt.
  call checkpointer%wait_for_checkpoint(is_aborted)
  if (is_aborted) call write_checkpoint()
  call checkpointer%finish_run()
  if (rank == 0) print '(a, i0)', 'Finished step ', step
  call checkpointer%close()
  call container%close()
  call client%close()
  call MPI_Finalize()

contains

  subroutine read_arguments()
    character(32) :: argument
    if (command_argument_count() < 2) then
      error stop 'Usage: ocean_model CONTAINER STEP_COUNT [KILL_STEP]'
    end if
    if (rank_count > ny) error stop 'The rank count exceeds the row count, 37'
    call get_command_argument(1, container_name)
    call get_command_argument(2, argument)
    read (argument, *) step_count
    kill_step = -1
    call get_command_argument(3, argument)
    if (argument /= '') read (argument, *) kill_step
  end subroutine

  subroutine initialize_state()
    integer :: i, j, k
    first_row = rank * ny / rank_count + 1
    last_row = (rank + 1) * ny / rank_count
    tile_start = [1, first_row, 1]
    allocate (temperature(0:nx + 1, first_row - 1:last_row + 1, nz), source=0.0_real64)
    allocate (salinity, source=temperature)
    do concurrent (i = 1:nx, j = first_row:last_row, k = 1:nz)
      temperature(i, j, k) = 20 - 2 * k + mod(i * j, 17) / 3.0_real64
      salinity(i, j, k) = 35 + mod(i + 3 * j + k, 11) / 7.0_real64
    end do
    step = 0
  end subroutine

  subroutine read_checkpoint()
    type(epochstore_snapshot) :: snapshot
    type(epochstore_array_reader) :: array
    call checkpointer%open_restart(snapshot)
    call snapshot%get_attribute('', 'step', step)
    call snapshot%open_array('temperature', array)
    call array%read(temperature(1:nx, first_row:last_row, :), tile_start)
    call snapshot%open_array('salinity', array)
    call array%read(salinity(1:nx, first_row:last_row, :), tile_start)
    call snapshot%release()
    call checkpointer%finish_restart()
    if (rank == 0) print '(a, i0)', 'Resuming after step ', step
  end subroutine

  !> Returns once the state is copied; the epoch commits while the model computes.
  subroutine write_checkpoint()
    type(epochstore_epoch) :: epoch
    call checkpointer%open_checkpoint(epoch)
    call write_tracer(epoch, 'temperature', temperature)
    if (step == kill_step .and. rank == rank_count - 1) call kill_process()
    call write_tracer(epoch, 'salinity', salinity)
    if (rank == 0) call epoch%set_attribute('', 'step', step)
    call epoch%commit_async()
    call epoch%close()
  end subroutine

  subroutine write_tracer(epoch, name, tracer)
    type(epochstore_epoch), intent(in) :: epoch
    character(*), intent(in) :: name
    real(real64), intent(in) :: tracer(0:, first_row - 1:, :)
    type(epochstore_array_writer) :: array
    call epoch%require_array(name, epochstore_float64, global_shape, array, &
      dimension_names=['x', 'y', 'z'])
    call array%write(tracer(1:nx, first_row:last_row, :), tile_start)
  end subroutine

  subroutine kill_process()
    use, intrinsic :: iso_c_binding, only: c_int
    integer(c_int), parameter :: sigkill = 9
    interface
      integer(c_int) function raise(signal_number) bind(c)
        import
        integer(c_int), value :: signal_number
      end function
    end interface
    if (raise(sigkill) /= 0) error stop 'raise(SIGKILL) failed'
  end subroutine

  subroutine advance_tracer(tracer)
    real(real64), intent(inout) :: tracer(0:, first_row - 1:, :)
    real(real64), parameter :: courant_number = 0.2_real64, diffusion_number = 0.01_real64
    real(real64), allocatable :: previous(:, :, :)
    integer :: i, j, k
    call exchange_halo(tracer)
    allocate (previous, source=tracer)
    do concurrent (i = 1:nx, j = first_row:last_row, k = 1:nz)
      tracer(i, j, k) = previous(i, j, k) &
        - courant_number * (previous(i, j, k) - previous(i - 1, j, k)) &
        + diffusion_number * (previous(i - 1, j, k) + previous(i + 1, j, k) &
          + previous(i, j - 1, k) + previous(i, j + 1, k) + previous(i, j, max(k - 1, 1)) &
          + previous(i, j, min(k + 1, nz)) - 6 * previous(i, j, k))
    end do
  end subroutine

  subroutine exchange_halo(tracer)
    real(real64), intent(inout) :: tracer(0:, first_row - 1:, :)
    call shift_row(tracer, last_row, first_row - 1, 1)
    call shift_row(tracer, first_row, last_row + 1, -1)
    tracer(0, :, :) = tracer(nx, :, :)
    tracer(nx + 1, :, :) = tracer(1, :, :)
  end subroutine

  !> Sends source_row to the rank at distance `shift`, and receives halo_row from the other side.
  subroutine shift_row(tracer, source_row, halo_row, shift)
    real(real64), intent(inout) :: tracer(0:, first_row - 1:, :)
    integer, intent(in) :: source_row, halo_row, shift
    real(real64) :: row(0:nx + 1, nz)
    row = tracer(:, source_row, :)
    call MPI_Sendrecv_replace(row, size(row), MPI_DOUBLE_PRECISION, &
      modulo(rank + shift, rank_count), 0, modulo(rank - shift, rank_count), &
      0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    tracer(:, halo_row, :) = row
  end subroutine
end program
