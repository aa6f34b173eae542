!> Advects and diffuses two tracers in a periodic channel that is split over the ranks in y. The
!> model checkpoints asynchronously, and resumes from the newest checkpoint on any rank count.
!> It continues if a checkpoint aborts, for example because one rank was paused.
!>
!> Usage: mpiexec -n RANK_COUNT ocean_model CONTAINER STEP_COUNT [KILL_STEP]
!> With KILL_STEP, the last rank sends itself SIGKILL in the middle of that step's checkpoint.
!> After SIGUSR2 to any rank, the model writes a last checkpoint and stops.
!> The namelist `ocean` in the file ocean.nml, if that exists, sets the grid and the interval.
program ocean_model
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real64
  use epochstore
  use epochstore_mpi
  use mpi_f08
  use signals
  implicit none

  integer :: nx = 48, ny = 37, nz = 6, checkpoint_interval = 10
  namelist /ocean/ nx, ny, nz, checkpoint_interval
  ! This rank owns the rows first_row to last_row, and has a halo of one cell in x and y.
  real(real64), allocatable :: temperature(:, :, :), salinity(:, :, :)
  integer :: rank, rank_count, first_row, last_row, step, step_count, kill_step
  integer(int64) :: tile_start(3)
  logical :: is_aborted, is_stopping = .false.
  character(256) :: container_name
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_checkpointer) :: checkpointer

  call install_stop_handler()
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  call read_namelist()
  call read_arguments()
  call initialize_state()
  call client%connect()
  call client%open_container(container_name, container)
  call epochstore_start_mpi_checkpointer(container, MPI_COMM_WORLD, checkpointer, &
    restart_time_to_live=3600.0_real64)
  if (checkpointer%get_restart_epoch() > 0) call read_checkpoint()

  do while (step < step_count .and. .not. is_stopping)
    call advance_tracer(temperature)
    call advance_tracer(salinity)
    step = step + 1
    ! The ranks receive the signal at different steps, and must stop at the same one.
    is_stopping = is_stop_requested .or. step == step_count
    call MPI_Allreduce(MPI_IN_PLACE, is_stopping, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD)
    if (mod(step, checkpoint_interval) == 0 .or. is_stopping) call write_checkpoint()
  end do

  ! No later checkpoint replaces the last one, so it gets a second attempt.
  call checkpointer%wait_for_checkpoint(is_aborted)
  if (is_aborted) call write_checkpoint()
  call checkpointer%finish_run()
  call report_agents()
  if (rank == 0 .and. step < step_count) print '(a, i0)', 'Stopped after step ', step
  if (rank == 0 .and. step >= step_count) print '(a, i0)', 'Finished step ', step
  call checkpointer%close()
  call container%close()
  call client%close()
  call MPI_Finalize()

contains

  subroutine read_namelist()
    integer :: file_unit
    logical :: file_exists
    inquire (file='ocean.nml', exist=file_exists)
    if (.not. file_exists) return
    open (newunit=file_unit, file='ocean.nml', action='read')
    read (file_unit, nml=ocean)
    close (file_unit)
  end subroutine

  subroutine read_arguments()
    character(32) :: argument
    if (command_argument_count() < 2) then
      error stop 'Usage: ocean_model CONTAINER STEP_COUNT [KILL_STEP]'
    end if
    if (rank_count > ny) error stop 'The rank count exceeds the row count ny'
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
    ! Diffusion soon removes the small patterns, but not the gradient in x.
    do concurrent (i = 1:nx, j = first_row:last_row, k = 1:nz)
      temperature(i, j, k) = 20 - 2 * k + mod(i * j, 17) / 3.0_real64 + real(i, real64) / nx
      salinity(i, j, k) = 35 + mod(i + 3 * j + k, 11) / 7.0_real64 + real(i, real64) / nx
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
    flush (output_unit)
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
    call epoch%require_array(name, epochstore_float64, [integer(int64) :: nx, ny, nz], array, &
      dimension_names=['x', 'y', 'z'])
    call array%write(tracer(1:nx, first_row:last_row, :), tile_start)
  end subroutine

  !> A job should have one agent per host. Each is counted by the first of its ranks.
  subroutine report_agents()
    type(MPI_Comm) :: host
    integer :: pid, host_rank, host_rank_count, counts(2)
    integer, allocatable :: pids(:)
    call client%get_agent_pid(pid)
    call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, host)
    call MPI_Comm_rank(host, host_rank)
    call MPI_Comm_size(host, host_rank_count)
    allocate (pids(host_rank_count))
    call MPI_Allgather(pid, 1, MPI_INTEGER, pids, 1, MPI_INTEGER, host)
    call MPI_Comm_free(host)
    counts = merge(1, 0, [pid /= 0, pid /= 0 .and. all(pids(:host_rank) /= pid)])
    call MPI_Allreduce(MPI_IN_PLACE, counts, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
    if (rank == 0) print '(3(a, i0))', 'Ranks: ', rank_count, ', with an agent: ', counts(1), &
      ', agents: ', counts(2)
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
