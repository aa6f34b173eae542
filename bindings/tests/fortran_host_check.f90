! A model with large threadprivate data, in which some sections are empty.
program check_host_program
  use iso_fortran_env
  use epochstore
  implicit none
  real(real64), save :: work(2000000)
  !$omp threadprivate(work)
  real(real64) :: plane(4, 4)
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_epoch) :: epoch
  type(epochstore_snapshot) :: snapshot
  type(epochstore_array_writer) :: writer
  type(epochstore_array_reader) :: reader
  integer :: last_index

  work = 7
  plane = work(1)
  call client%connect()
  call client%create_container(epochstore_generate_run_id(), container)
  call container%open_epoch(1_int64, epochstore_job(epochstore_generate_run_id()), epoch)
  call epoch%require_array('plane', epochstore_float64, shape(plane, int64), writer)
  call writer%write(plane)
  plane = -1
  do last_index = 0, 3
    call writer%write(plane(4:last_index, :))
    call writer%write(plane(:, 4:last_index), count=[4_int64, 0_int64])
    if (last_index /= 2) call writer%write(plane(:, 4:last_index))
    call writer%write(plane(4:last_index, 4:last_index))
  end do
  call write_assumed_size(plane)
  call epoch%commit()
  call epoch%close()

  call container%acquire_snapshot(snapshot)
  call snapshot%open_array('plane', reader)
  do last_index = 0, 3
    call reader%read(plane(:, 4:last_index), count=[4_int64, 0_int64])
    if (last_index /= 2) call reader%read(plane(:, 4:last_index))
    call reader%read(plane(4:last_index, 4:last_index))
  end do
  if (any(plane /= -1)) error stop 'an empty read changed values'
  call reader%read(plane)
  if (any(plane /= 7)) error stop 'an empty write changed values'
  call snapshot%release()
  call container%close()
  call client%close()
  print '(a)', 'checks passed'
contains
  subroutine write_assumed_size(values)
    real(real64), intent(in) :: values(4, *)
    call write_assumed_rank(values)
  end subroutine

  subroutine write_assumed_rank(values)
    real(real64), intent(in) :: values(..)
    integer :: status
    call writer%write(values, status=status)
    if (status /= epochstore_invalid_argument) error stop 'an assumed-size array was accepted'
  end subroutine
end program
