!> The workload of workload.h.
program workload
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore
  implicit none
  integer(int64), parameter :: row_count = 16, row_length = 2**21, small_length = 8, &
    small_write_count = 100000, small_read_count = 2000
  character(64) :: container_name
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_epoch) :: epoch
  type(epochstore_snapshot) :: snapshot
  type(epochstore_array_writer) :: writer
  type(epochstore_array_reader) :: reader
  real(real64), allocatable :: row(:)
  real(real64) :: start_seconds(2)
  integer(int64) :: i

  call get_command_argument(1, container_name)
  call client%connect()
  call client%open_container(container_name, container)
  allocate (row(row_length))
  do i = 1, row_length
    row(i) = real(i - 1, real64)
  end do

  call container%open_epoch(1_int64, epochstore_job('run'), epoch)
  call epoch%require_array('array', epochstore_float64, [row_length, row_count], writer)
  start_seconds = get_seconds()
  do i = 1, row_count
    call writer%write(row, [1_int64, i])
  end do
  call epoch%commit()
  print *, 'bulk_write', get_seconds() - start_seconds

  call container%acquire_snapshot(snapshot)
  call snapshot%open_array('array', reader)
  start_seconds = get_seconds()
  do i = 1, row_count
    row(row_length) = -1
    call reader%read(row, [1_int64, i])
    if (row(row_length) /= row_length - 1) error stop 'wrong value'
  end do
  print *, 'bulk_read', get_seconds() - start_seconds

  start_seconds = get_seconds()
  do i = 0, small_read_count - 1
    call reader%read(row(:small_length), [i * small_length + 1, 1_int64])
    if (row(small_length) /= (i + 1) * small_length - 1) error stop 'wrong value'
  end do
  print *, 'small_read', get_seconds() - start_seconds

  call container%open_epoch(2_int64, epochstore_job('run'), epoch)
  call epoch%open_array('array', writer)
  start_seconds = get_seconds()
  do i = 0, small_write_count - 1
    call writer%write(row(:small_length), [i * small_length + 1, 1_int64])
  end do
  print *, 'small_write', get_seconds() - start_seconds
  call epoch%commit()
  call epoch%close()
  call snapshot%release()
  call container%close()
  call client%close()

contains

  !> Returns the wall and CPU clocks.
  function get_seconds() result(seconds)
    real(real64) :: seconds(2)
    integer(int64) :: tick_count, ticks_per_second
    call system_clock(tick_count, ticks_per_second)
    seconds(1) = real(tick_count, real64) / real(ticks_per_second, real64)
    call cpu_time(seconds(2))
  end function
end program
