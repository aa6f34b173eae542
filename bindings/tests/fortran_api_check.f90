!> Reads epoch 1, which test_c_fortran.py wrote, and writes epoch 2 for it to check.
program fortran_api_check
  use, intrinsic :: iso_fortran_env
  use epochstore
  implicit none
  character(64) :: container_name
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_epoch) :: epoch
  type(epochstore_snapshot) :: snapshot
  integer :: status

  call get_command_argument(1, container_name)
  call client%connect(connect_timeout=60.0_real64)
  call client%open_container('absent', container, status)
  call check_error(epochstore_not_found, 'absent')
  call client%open_container(container_name, container)
  call container%acquire_snapshot(snapshot)
  call read_array()
  call read_metadata()
  call snapshot%release()
  call container%open_epoch(2_int64, epochstore_job(epochstore_generate_run_id()), epoch, &
    read_epoch=1_int64)
  call write_sections()
  call write_types()
  call write_metadata()
  call check_refusals()
  call epoch%commit_async()
  call epoch%commit()
  call epoch%close()
  call check_container()
  ! Without `status`, an error stops the program.
  print '(a)', 'checks passed'
  call container%open_epoch(2_int64, epochstore_job('run'), epoch)

contains

  subroutine check(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) error stop description
  end subroutine

  subroutine check_error(expected_status, expected_text)
    integer, intent(in) :: expected_status
    character(*), intent(in) :: expected_text
    character(:), allocatable :: message
    message = epochstore_get_error_message()
    call check(status == expected_status .and. index(message, expected_text) > 0, &
      'expected "' // expected_text // '" in "' // message // '"')
  end subroutine

  subroutine read_array()
    type(epochstore_array_reader) :: array
    real(real32) :: field(0:5, 0:4, 2), column(2)
    integer :: i
    call check(snapshot%get_epoch() == 1, 'get_epoch')
    call snapshot%open_array('from_python', array)
    call check(all(array%get_shape() == [4, 3, 2]), 'get_shape')
    call check(array%get_data_type() == epochstore_float32, 'get_data_type')
    field = -1
    call array%read(field(1:4, 1:3, :))
    call check(all(field(1:4, 1:3, :) == reshape([(i, i = 0, 23)], [4, 3, 2])), 'interior')
    call check(count(field == -1) == size(field) - 24, 'halo')
    call array%read(column(2:1:-1), [integer(int64) :: 2, 3, 1], [integer(int64) :: 1, 1, 2])
    call check(all(column == [21, 9]), 'column')
  end subroutine

  subroutine read_metadata()
    type(epochstore_key_value_reader) :: table
    character(:), allocatable :: text
    integer(int8), allocatable :: bytes(:)
    integer(int16) :: numbers(2)
    real(real64) :: time_step, time_steps(2)
    call snapshot%open_key_value('table', table)
    call table%get('text', text)
    call check(text == 'ab' .and. len(text) == 2, 'get text')
    call table%get('numbers', bytes)
    call check(size(bytes) == 4 .and. all(transfer(bytes, numbers) == [1, 2]), 'get bytes')
    call snapshot%get_attribute('', 'time_step', time_steps, status)
    call check_error(epochstore_invalid_argument, 'value has 16 bytes; the stored value has 8')
    call table%get('absent', text, status)
    call check_error(epochstore_not_found, '')
    call snapshot%get_attribute('', 'time_step', time_step)
    call check(time_step == 0.25, 'get_attribute')
    call snapshot%get_attribute('', 'time_step', numbers, status)
    call check_error(epochstore_invalid_argument, 'value has type int16; expected float64')
    call snapshot%get_text_attribute('from_python', 'units', text)
    call check(text == 'm/s', 'get_text_attribute')
  end subroutine

  subroutine write_sections()
    type(epochstore_array_writer) :: array
    real(real64) :: field(0:5, 0:4, 2)
    integer :: i, j, k
    do concurrent (i = 0:5, j = 0:4, k = 1:2)
      field(i, j, k) = i + 10 * j + 100 * k
    end do
    call epoch%require_array('field', epochstore_float64, [integer(int64) :: 4, 3, 2], array, &
      chunk_shape=[integer(int64) :: 3, 2, 1], dimension_names=[character(5) :: 'x', 'y', 'depth'])
    call array%write(field(1:4, 1:3, :))

    call epoch%require_array('sparse', epochstore_float64, [integer(int64) :: 4, 3], array, &
      fill_value=-1.0_real64)
    call array%write(field(2:1:-1, 1, 1), [integer(int64) :: 2, 1], step=[integer(int64) :: 2, 1])
    call array%write(field(1, 1:3, 2), [integer(int64) :: 1, 1], [integer(int64) :: 1, 3])
    call array%write(7.0_real64, [integer(int64) :: 4, 3])
    call array%write(field(1:0, 1:3, 1))
    call array%punch([integer(int64) :: 1, 2], [integer(int64) :: 1, 1])
    call array%resize([integer(int64) :: 4, 4])
    call check(all(array%get_shape() == 4), 'resize')
  end subroutine

  subroutine write_types()
    use, intrinsic :: iso_c_binding, only: c_bool
    type(epochstore_array_writer) :: array
    integer(int64), parameter :: length(1) = 2
    call epoch%require_array('int8', epochstore_int8, length, array)
    call array%write([1_int8, 0_int8])
    call epoch%require_array('int64', epochstore_int64, length, array)
    call array%write([1_int64, 0_int64])
    call epoch%require_array('complex64', epochstore_complex64, length, array)
    call array%write([complex(real32) :: 1, 0])
    call epoch%require_array('complex128', epochstore_complex128, length, array)
    call array%write([complex(real64) :: 1, 0])
    call epoch%require_array('bool', epochstore_bool, length, array)
    call array%write([.true._c_bool, .false._c_bool])
    call epoch%require_array('scalar', epochstore_int32, length(:0), array)
    call array%write(5)
  end subroutine

  subroutine write_metadata()
    type(epochstore_key_value_writer) :: table
    call epoch%require_key_value('table', table)
    call table%put('text  ', 'from Fortran')
    call table%put('vector', transfer([3_int16, 4_int16], [0_int8]))
    call table%put('empty', '')
    call table%delete_key('numbers')
    call epoch%set_attribute('field', 'units', 'K')
    call epoch%set_attribute('', 'levels', [1.5_real32, 2.5_real32])
    call epoch%delete_attribute('', 'time_step')
    call epoch%delete_object('from_python')
  end subroutine

  subroutine check_refusals()
    type(epochstore_array_writer) :: array, unopened
    real(real64) :: values(2, 2)
    values = 0
    call epoch%open_array('field', array)
    call array%write(real(values, real32), status=status)
    call check_error(epochstore_invalid_argument, 'values has type float32; expected float64')
    call array%write(values, [integer(int64) :: 0, 1, 1], status=status)
    call check_error(epochstore_invalid_argument, 'start is (0, 1, 1); the minimum is 1')
    call array%write(values, [integer(int64) :: 4, 1, 1], status=status)
    call check_error(epochstore_invalid_argument, 'exceed the shape (4, 3, 2)')
    call array%write(values, [1_int64], status=status)
    call check_error(epochstore_invalid_argument, 'start has length 1; expected 3')
    call array%write(values, count=[integer(int64) :: 4, 1, 1], status=status)
    call check_error(epochstore_invalid_argument, 'values has shape (2, 2)')
    call epoch%require_array('text', epochstore_int8, [1_int64], array, fill_value='abc', &
      status=status)
    call check_error(epochstore_invalid_argument, 'fill_value has an unsupported type')
    call epoch%require_array('field', epochstore_float64, [integer(int64) :: 4, 3, 2], array, &
      compression=.false., status=status)
    call check_error(epochstore_conflict, 'uncompressed')
    call unopened%write(values, status=status)
    call check_error(epochstore_invalid_argument, 'writer is NULL')
  end subroutine

  subroutine check_container()
    integer(int64) :: number
    call container%get_committed_epoch(number)
    call check(number == 2, 'get_committed_epoch')
    call container%wait_for_epoch(3_int64, number, 0.01_real64, status)
    call check_error(epochstore_timeout, '')
    call container%create_named_snapshot('first', 1_int64)
    call container%acquire_snapshot(snapshot, name='first')
    call check(snapshot%get_epoch() == 1, 'named snapshot')
    call snapshot%renew(60.0_real64)
    call snapshot%renew(-1.0_real64, status)
    call check_error(epochstore_invalid_argument, 'time_to_live')
    call snapshot%release()
    call container%delete_named_snapshot('first')
    block
      type(epochstore_container) :: other
      call client%create_container('other-' // container_name, other, status=status, code='8+3')
      call check_error(epochstore_invalid_argument, 'code is "8+3"')
      call client%create_container('other-' // container_name, other, status=status, group_count=17)
      call check_error(epochstore_invalid_argument, 'group_count is 17')
      call client%create_container('other-' // container_name, other, replication='deferred')
      call other%create_named_snapshot('kept')
      call other%close()
      call client%delete_container('other-' // container_name, status)
      call check_error(epochstore_conflict, 'kept')
      call client%delete_container('other-' // container_name, force=.true.)
    end block
  end subroutine
end program
