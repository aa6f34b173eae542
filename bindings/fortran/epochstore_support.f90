!> Error reporting and argument conversion. Internal.
!>
!> Procedures that take `code` do nothing if it already holds an error, so that a sequence of steps
!> needs one check, in finish_call.
!>
!> No function of the library has a deferred-length result: gfortran keeps that length in a static
!> variable of the caller, even with -frecursive, so threads would get each other's lengths.
module epochstore_support
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore_constants
  use epochstore_interface
  implicit none

  !> A selection and the strides of its values, zero-based and in row-major dimension order.
  type :: row_major_selection
    integer :: dimension_count = 0
    integer(c_int64_t) :: start(max_rank), count(max_rank), step(max_rank), strides(max_rank)
  end type

  interface
    integer(c_int32_t) function c_report_invalid_argument(message) &
        bind(c, name='epochstore_report_invalid_argument')
      import
      character(kind=c_char), intent(in) :: message(*)
    end function
  end interface

contains

  pure integer(c_size_t) function get_error_message_length()
    get_error_message_length = c_strlen(c_get_error_message())
  end function

  !> Returns the message of the calling thread's last failed call.
  function epochstore_get_error_message() result(message)
    character(get_error_message_length()) :: message
    message = to_text(c_get_error_message(), len(message, c_size_t))
  end function

  !> Stores `code` in `status`. Without `status`, an error stops the program, as for `stat=`.
  subroutine finish_call(code, status)
    integer, intent(in) :: code
    integer, intent(out), optional :: status
    character(:), allocatable :: message
    if (present(status)) then
      status = code
    else if (code /= epochstore_ok) then
      message = 'epochstore: ' // epochstore_get_error_message()
      error stop message
    end if
  end subroutine

  subroutine refuse_argument(message, code)
    character(*), intent(in) :: message
    integer, intent(inout) :: code
    if (code == epochstore_ok) code = c_report_invalid_argument(to_c_string(message))
  end subroutine

  subroutine check_length(name, length, expected_length, code)
    character(*), intent(in) :: name
    integer, intent(in) :: length, expected_length
    integer, intent(inout) :: code
    if (length == expected_length) return
    call refuse_argument(name // ' has length ' // format_integers([int(length, int64)]) // &
      '; expected ' // format_integers([int(expected_length, int64)]), code)
  end subroutine

  subroutine check_minimum(name, values, minimum, code)
    character(*), intent(in) :: name
    integer(int64), intent(in) :: values(:)
    integer, intent(in) :: minimum
    integer, intent(inout) :: code
    if (all(values >= minimum)) return
    call refuse_argument(name // ' is ' // format_integers(values) // '; the minimum is ' // &
      format_integers([int(minimum, int64)]), code)
  end subroutine

  subroutine check_data_type(name, data_type, expected_data_type, code)
    character(*), intent(in) :: name
    integer, intent(in) :: data_type, expected_data_type
    integer, intent(inout) :: code
    if (data_type == expected_data_type) return
    call refuse_argument(name // ' has type ' // get_type_name(data_type) // '; expected ' // &
      get_type_name(expected_data_type), code)
  end subroutine

  pure character(11) function get_padded_type_name(data_type) result(name)
    integer, intent(in) :: data_type
    character(*), parameter :: names(-1:15) = [character(11) :: 'unsupported', 'text', 'int8', &
      'int16', 'int32', 'int64', 'uint8', 'uint16', 'uint32', 'uint64', 'float16', 'float32', &
      'float64', 'complex64', 'complex128', 'bool', 'bytes']
    name = names(merge(data_type, -1, data_type >= 0 .and. data_type <= 15))
  end function

  function get_type_name(data_type) result(name)
    integer, intent(in) :: data_type
    character(len_trim(get_padded_type_name(data_type))) :: name
    name = get_padded_type_name(data_type)
  end function

  pure function format_padded_integers(values) result(text)
    integer(int64), intent(in) :: values(:)
    character(24 * size(values) + 2) :: text
    write (text, '(*(i0, :, ", "))') values
    if (size(values) /= 1) text = '(' // trim(text) // ')'
  end function

  pure integer function get_formatted_length(values)
    integer(int64), intent(in) :: values(:)
    get_formatted_length = len_trim(format_padded_integers(values))
  end function

  function format_integers(values) result(text)
    integer(int64), intent(in) :: values(:)
    character(get_formatted_length(values)) :: text
    text = format_padded_integers(values)
  end function

  !> Trailing blanks are padding, as in Fortran's own comparisons.
  pure function to_c_string(text) result(c_string)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: c_string
    c_string = trim(text) // c_null_char
  end function

  !> Sets `pointers` to the NUL-terminated `names` in `joined_names`.
  subroutine convert_names(names, joined_names, pointers)
    character(*), intent(in) :: names(:)
    character(:, c_char), allocatable, target, intent(out) :: joined_names
    type(c_ptr), intent(out) :: pointers(:)
    integer :: i, first
    allocate (character((len(names) + 1) * size(names), c_char) :: joined_names)
    do i = 1, size(names)
      first = (i - 1) * (len(names) + 1) + 1
      joined_names(first:first + len(names)) = to_c_string(names(i))
      pointers(i) = c_loc(joined_names(first:first))
    end do
  end subroutine

  function to_text(data, byte_count) result(text)
    type(c_ptr), intent(in) :: data
    integer(c_size_t), intent(in) :: byte_count
    character(byte_count) :: text
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(data, characters, [byte_count])
    if (byte_count > 0) text = transfer(characters, text)
  end function

  !> Returns 0, which selects the default, if `seconds` is absent.
  integer(c_int64_t) function to_milliseconds(name, seconds, code)
    character(*), intent(in) :: name
    real(real64), intent(in), optional :: seconds
    integer, intent(inout) :: code
    to_milliseconds = 0
    if (.not. present(seconds)) return
    if (seconds > 0) then
      to_milliseconds = ceiling(min(seconds, 1e9_real64) * 1000, c_int64_t)
    else
      call refuse_argument(name // ' is not a positive number of seconds', code)
    end if
  end function

  pure function reverse_dimensions(values) result(reversed)
    integer(int64), intent(in) :: values(:)
    integer(int64) :: reversed(size(values))
    reversed = values(size(values):1:-1)
  end function

  function get_spec_shape(spec) result(shape)
    type(c_array_spec), intent(in) :: spec
    integer(int64), allocatable :: shape(:)
    integer(c_int64_t), pointer :: row_major_shape(:)
    call c_f_pointer(spec%shape, row_major_shape, [spec%dimension_count])
    shape = reverse_dimensions(row_major_shape)
  end function

  integer(c_size_t) function get_byte_count(layout)
    type(memory_layout), intent(in) :: layout
    get_byte_count = layout%element_bytes * product(layout%extents(:layout%dimension_count))
  end function

  logical function has_contiguous_elements(layout)
    type(memory_layout), intent(in) :: layout
    integer :: i
    has_contiguous_elements = .true.
    if (get_byte_count(layout) == 0) return
    do i = 1, layout%dimension_count
      if (layout%extents(i) == 1) cycle
      if (layout%strides(i) /= layout%element_bytes * product(layout%extents(:i - 1))) then
        has_contiguous_elements = .false.
      end if
    end do
  end function

  subroutine get_contiguous_layout(name, values, layout, code)
    character(*), intent(in) :: name
    type(*), target :: values(..)
    type(memory_layout), intent(out) :: layout
    integer, intent(inout) :: code
    call get_memory_layout(values, layout)
    call check_minimum('the shape of ' // name, layout%extents(:layout%dimension_count), 0, code)
    if (.not. has_contiguous_elements(layout)) then
      call refuse_argument(name // ' is not contiguous', code)
    end if
  end subroutine

  !> Copies `buffer` into the variable that `layout` describes, and frees it.
  subroutine move_buffer(buffer, layout, code)
    type(c_buffer), intent(in) :: buffer
    type(memory_layout), intent(in) :: layout
    integer, intent(inout) :: code
    integer(c_int8_t), pointer :: source(:), destination(:)
    if (code == epochstore_ok .and. buffer%byte_count /= get_byte_count(layout)) then
      call refuse_argument('value has ' // format_integers([get_byte_count(layout)]) // &
        ' bytes; the stored value has ' // format_integers([buffer%byte_count]), code)
    end if
    if (code == epochstore_ok) then
      call c_f_pointer(buffer%data, source, [buffer%byte_count])
      call c_f_pointer(layout%data, destination, [buffer%byte_count])
      destination = source
    end if
    call c_free(buffer%data)
  end subroutine

  !> Converts the one-based, column-major `start`, `count` and `step`.
  subroutine convert_selection(spec, start, count, step, selection, code)
    type(c_array_spec), intent(in) :: spec
    integer(int64), intent(in), optional :: start(:), step(:)
    integer(int64), intent(in) :: count(:)
    type(row_major_selection), intent(out) :: selection
    integer, intent(inout) :: code
    integer :: n
    n = int(spec%dimension_count)
    if (n > max_rank) call refuse_argument('the array has more than 15 dimensions', code)
    call check_length('count', size(count), n, code)
    call check_minimum('count', count, 0, code)
    if (present(start)) call check_length('start', size(start), n, code)
    if (present(start)) call check_minimum('start', start, 1, code)
    if (present(step)) call check_length('step', size(step), n, code)
    if (present(step)) call check_minimum('step', step, 1, code)
    if (code /= epochstore_ok) return
    selection%dimension_count = n
    selection%start(:n) = 0
    selection%step(:n) = 1
    selection%count(:n) = count(n:1:-1)
    if (present(start)) selection%start(:n) = start(n:1:-1) - 1
    if (present(step)) selection%step(:n) = step(n:1:-1)
    call check_bounds(spec, selection, code)
    ! An empty tile of a decomposition can start beyond the array.
    where (selection%count(:n) == 0) selection%start(:n) = 0
  end subroutine

  !> The library checks this too, but would report zero-based, row-major values.
  subroutine check_bounds(spec, selection, code)
    type(c_array_spec), intent(in) :: spec
    type(row_major_selection), intent(in) :: selection
    integer, intent(inout) :: code
    integer(c_int64_t), pointer :: lengths(:)
    call c_f_pointer(spec%shape, lengths, [spec%dimension_count])
    associate (start => selection%start(:size(lengths)), count => selection%count(:size(lengths)), &
        step => selection%step(:size(lengths)))
      if (all(count == 0 .or. (start < lengths .and. count - 1 <= (lengths - 1 - start) / step))) &
        return
      call refuse_argument('start ' // format_integers(reverse_dimensions(start + 1)) // &
        ' and count ' // format_integers(reverse_dimensions(count)) // ' with step ' // &
        format_integers(reverse_dimensions(step)) // ' exceed the shape ' // &
        format_integers(get_spec_shape(spec)), code)
    end associate
  end subroutine

  type(c_array_spec) function get_array_spec(get_spec, handle) result(spec)
    procedure(c_get_writer_spec) :: get_spec
    type(c_ptr), intent(in) :: handle
    call finish_call(get_spec(handle, spec))
  end function

  !> Reads or writes `values` through the C functions of a reader or a writer. Without `count`, the
  !> selection has the shape of the values, extended with trailing dimensions of length 1.
  subroutine transfer_array(get_spec, transfer_values, handle, values, start, count, step, status)
    procedure(c_get_writer_spec) :: get_spec
    procedure(c_write_array) :: transfer_values
    type(c_ptr), intent(in) :: handle
    type(*), target :: values(..)
    integer(int64), intent(in), optional :: start(:), count(:), step(:)
    integer, intent(out), optional :: status
    type(c_array_spec) :: spec
    type(memory_layout) :: layout
    type(row_major_selection), target :: selection
    integer(int64) :: default_count(max_rank)
    integer :: code
    call get_memory_layout(values, layout)
    code = get_spec(handle, spec)
    call check_data_type('values', layout%data_type, spec%data_type, code)
    associate (extents => layout%extents(:layout%dimension_count))
      ! Taking an assumed-size array for an empty one would drop its values silently.
      if (product(extents) < 0 .and. .not. present(count)) call refuse_argument( &
        'values is an assumed-size array, or an empty section a(i:i-2), which the compiler ' // &
        'describes in the same way; pass a section of the former, or count with the latter', code)
      extents = max(extents, 0_int64)
    end associate
    if (present(count)) then
      call convert_selection(spec, start, count, step, selection, code)
    else
      default_count = 1
      default_count(:layout%dimension_count) = layout%extents(:layout%dimension_count)
      call convert_selection(spec, start, &
        default_count(:min(int(spec%dimension_count), max_rank)), step, selection, code)
    end if
    if (code == epochstore_ok) call assign_strides(layout, selection, code)
    if (code == epochstore_ok) code = transfer_values(handle, make_c_selection(selection), &
      layout%data, get_byte_count(layout), selection%strides)
    call finish_call(code, status)
  end subroutine

  !> Pairs the dimensions of the values with those of the selection, skipping any of length 1.
  subroutine assign_strides(layout, selection, code)
    type(memory_layout), intent(in) :: layout
    type(row_major_selection), intent(inout) :: selection
    integer, intent(inout) :: code
    integer :: axis, value_axis
    value_axis = 1
    do axis = selection%dimension_count, 1, -1
      selection%strides(axis) = layout%element_bytes
      if (selection%count(axis) == 1) cycle
      do while (value_axis < layout%dimension_count .and. layout%extents(value_axis) == 1)
        value_axis = value_axis + 1
      end do
      if (value_axis > layout%dimension_count) exit
      if (layout%extents(value_axis) /= selection%count(axis)) exit
      selection%strides(axis) = layout%strides(value_axis)
      value_axis = value_axis + 1
    end do
    if (axis == 0 .and. all(layout%extents(value_axis:layout%dimension_count) == 1)) return
    call refuse_argument('values has shape ' // &
      format_integers(layout%extents(:layout%dimension_count)) // '; the selection has shape ' // &
      format_integers(reverse_dimensions(selection%count(:selection%dimension_count))), code)
  end subroutine

  !> The result points into `selection`.
  type(c_selection) function make_c_selection(selection)
    type(row_major_selection), intent(in), target :: selection
    make_c_selection = c_selection(selection%dimension_count, c_loc(selection%start), &
      c_loc(selection%count), c_loc(selection%step))
  end function
end module
