!> One rank's updates to an open epoch. The module epochstore re-exports the types.
module epochstore_writers
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, real32
  use epochstore_support
  implicit none
  private

  !> Valid until its epoch is closed.
  type, public :: epochstore_array_writer
    type(c_ptr) :: handle = c_null_ptr
  contains
    !> Copies `values`, which may be any array section, to the elements from `start` (default 1).
    ! Not assumed-type: through such an argument, gfortran 12 describes a string expression as int8.
    generic :: write => write_int8, write_int16, write_int32, write_int64, write_real32, &
      write_real64, write_complex64, write_complex128, write_bool
    procedure, private :: write_int8, write_int16, write_int32, write_int64, write_real32, &
      write_real64, write_complex64, write_complex128, write_bool
    procedure :: punch => punch_array
    procedure :: clear => clear_array
    procedure :: resize => resize_array
    procedure :: get_shape
  end type

  !> Valid until its epoch is closed.
  type, public :: epochstore_key_value_writer
    type(c_ptr) :: handle = c_null_ptr
  contains
    generic :: put => put_text, put_bytes
    procedure, private :: put_text, put_bytes
    procedure :: delete_key
  end type

  type, public :: epochstore_epoch
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: require_array, open_array, require_key_value, delete_object, add_files
    ! Not assumed-type, for the same reason as epochstore_array_writer%write.
    generic :: set_attribute => set_text_attribute, set_int32_attribute, set_int64_attribute, &
      set_real32_attribute, set_real64_attribute
    procedure, private :: set_text_attribute, set_int32_attribute, set_int64_attribute, &
      set_real32_attribute, set_real64_attribute
    procedure :: delete_attribute
    procedure :: commit, commit_async, poll_commit, is_open
    procedure :: abort => abort_epoch
    procedure :: close => close_epoch
  end type

contains

  subroutine write_int8(self, values, start, count, step, status)
    integer(int8), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_int16(self, values, start, count, step, status)
    integer(int16), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_int32(self, values, start, count, step, status)
    integer(int32), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_int64(self, values, start, count, step, status)
    integer(int64), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_real32(self, values, start, count, step, status)
    real(real32), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_real64(self, values, start, count, step, status)
    real(real64), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_complex64(self, values, start, count, step, status)
    complex(real32), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_complex128(self, values, start, count, step, status)
    complex(real64), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  subroutine write_bool(self, values, start, count, step, status)
    logical(c_bool), intent(in), target :: values(..)
    include 'write_array.inc'
  end subroutine

  !> Resets the selected elements to the fill value.
  subroutine punch_array(self, start, count, step, status)
    class(epochstore_array_writer), intent(in) :: self
    integer(int64), intent(in) :: start(:), count(:)
    integer(int64), intent(in), optional :: step(:)
    integer, intent(out), optional :: status
    type(c_array_spec) :: spec
    type(row_major_selection), target :: selection
    integer :: code
    code = c_get_writer_spec(self%handle, spec)
    call convert_selection(spec, start, count, step, selection, code)
    if (code == epochstore_ok) code = c_punch_array(self%handle, make_c_selection(selection))
    call finish_call(code, status)
  end subroutine

  !> Declares that this epoch replaces the array: elements that no rank writes in it read as the
  !> fill value. It erases this rank's earlier writes, but not other ranks'.
  subroutine clear_array(self, status)
    class(epochstore_array_writer), intent(in) :: self
    integer, intent(out), optional :: status
    call finish_call(c_clear_array(self%handle), status)
  end subroutine

  subroutine resize_array(self, shape, status)
    class(epochstore_array_writer), intent(in) :: self
    integer(int64), intent(in) :: shape(:)
    integer, intent(out), optional :: status
    integer :: code
    code = epochstore_ok
    call check_minimum('shape', shape, 0, code)
    if (code == epochstore_ok) then
      code = c_resize_array(self%handle, size(shape, kind=c_size_t), reverse_dimensions(shape))
    end if
    call finish_call(code, status)
  end subroutine

  function get_shape(self) result(shape)
    class(epochstore_array_writer), intent(in) :: self
    integer(int64), allocatable :: shape(:)
    shape = get_spec_shape(get_array_spec(c_get_writer_spec, self%handle))
  end function

  subroutine put_text(self, key, value, status)
    class(epochstore_key_value_writer), intent(in) :: self
    character(*), intent(in) :: key
    character(*), intent(in), target :: value
    integer, intent(out), optional :: status
    call finish_call(c_put_value(self%handle, key, len_trim(key, c_size_t), c_loc(value), &
      len(value, c_size_t)), status)
  end subroutine

  subroutine put_bytes(self, key, value, status)
    class(epochstore_key_value_writer), intent(in) :: self
    character(*), intent(in) :: key
    integer(int8), intent(in), contiguous, target :: value(:)
    integer, intent(out), optional :: status
    call finish_call(c_put_value(self%handle, key, len_trim(key, c_size_t), c_loc(value), &
      size(value, kind=c_size_t)), status)
  end subroutine

  subroutine delete_key(self, key, status)
    class(epochstore_key_value_writer), intent(in) :: self
    character(*), intent(in) :: key
    integer, intent(out), optional :: status
    call finish_call(c_delete_key(self%handle, key, len_trim(key, c_size_t)), status)
  end subroutine

  !> Creates the array, or opens it if it exists with the same specification.
  subroutine require_array(self, name, data_type, shape, array, chunk_shape, fill_value, &
      dimension_names, status, compression)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: name
    integer, intent(in) :: data_type
    integer(int64), intent(in) :: shape(:)
    type(epochstore_array_writer), intent(out) :: array
    integer(int64), intent(in), optional :: chunk_shape(:)
    class(*), intent(in), optional, target :: fill_value
    character(*), intent(in), optional :: dimension_names(:)
    integer, intent(out), optional :: status
    logical, intent(in), optional :: compression
    ! The extra element keeps c_loc valid for a scalar, which has no dimensions.
    integer(c_int64_t), target :: row_major_shape(size(shape) + 1)
    integer(c_int64_t), target :: row_major_chunk_shape(size(shape) + 1)
    type(c_ptr), target :: name_pointers(size(shape) + 1)
    character(:, c_char), allocatable, target :: joined_names
    type(c_array_spec) :: spec
    integer :: code, n
    n = size(shape)
    code = epochstore_ok
    call check_minimum('shape', shape, 0, code)
    row_major_shape(:n) = reverse_dimensions(shape)
    spec = c_array_spec(data_type=data_type, dimension_count=n, shape=c_loc(row_major_shape))
    if (present(chunk_shape)) then
      call check_length('chunk_shape', size(chunk_shape), n, code)
      call check_minimum('chunk_shape', chunk_shape, 1, code)
      if (code == epochstore_ok) row_major_chunk_shape(:n) = reverse_dimensions(chunk_shape)
      spec%chunk_shape = c_loc(row_major_chunk_shape)
    end if
    if (present(fill_value)) call set_fill_value(fill_value, spec, code)
    if (present(dimension_names)) then
      call check_length('dimension_names', size(dimension_names), n, code)
      if (code == epochstore_ok) then
        call convert_names(dimension_names(n:1:-1), joined_names, name_pointers)
      end if
      spec%dimension_names = c_loc(name_pointers)
    end if
    if (code == epochstore_ok .and. present(compression)) then
      code = c_require_array_with_compression(self%handle, to_c_string(name), spec, &
        logical(compression, c_bool), array%handle)
    else if (code == epochstore_ok) then
      code = c_require_array(self%handle, to_c_string(name), spec, array%handle)
    end if
    call finish_call(code, status)
  end subroutine

  subroutine set_fill_value(fill_value, spec, code)
    class(*), intent(in), target :: fill_value
    type(c_array_spec), intent(inout) :: spec
    integer, intent(inout) :: code
    type(memory_layout) :: layout
    select type (fill_value)
    type is (integer(int8))
      call get_memory_layout(fill_value, layout)
    type is (integer(int16))
      call get_memory_layout(fill_value, layout)
    type is (integer(int32))
      call get_memory_layout(fill_value, layout)
    type is (integer(int64))
      call get_memory_layout(fill_value, layout)
    type is (real(real32))
      call get_memory_layout(fill_value, layout)
    type is (real(real64))
      call get_memory_layout(fill_value, layout)
    type is (complex(real32))
      call get_memory_layout(fill_value, layout)
    type is (complex(real64))
      call get_memory_layout(fill_value, layout)
    type is (logical(c_bool))
      call get_memory_layout(fill_value, layout)
    class default
      call refuse_argument('fill_value has an unsupported type; expected ' // &
        get_type_name(spec%data_type), code)
      return
    end select
    call check_data_type('fill_value', layout%data_type, spec%data_type, code)
    spec%fill_value = layout%data
  end subroutine

  !> Adds the closed files that `paths` select below `directory`: each is a relative path, '.' or a
  !> pattern. `mode` is epochstore_copy_files (default), epochstore_shared_files, which is
  !> collective, or epochstore_move_files. Any failure aborts the epoch.
  subroutine add_files(self, directory, paths, mode, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: directory, paths(:)
    integer, intent(in), optional :: mode
    integer, intent(out), optional :: status
    character(:, c_char), allocatable, target :: joined_paths
    type(c_ptr) :: path_pointers(size(paths))
    integer(c_int32_t) :: c_mode
    c_mode = epochstore_copy_files
    if (present(mode)) c_mode = mode
    call convert_names(paths, joined_paths, path_pointers)
    call finish_call(c_add_files(self%handle, to_c_string(directory), path_pointers, &
      size(paths, kind=c_size_t), c_mode), status)
  end subroutine

  subroutine open_array(self, name, array, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_array_writer), intent(out) :: array
    integer, intent(out), optional :: status
    call finish_call(c_open_array_writer(self%handle, to_c_string(name), array%handle), status)
  end subroutine

  subroutine require_key_value(self, name, key_value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_key_value_writer), intent(out) :: key_value
    integer, intent(out), optional :: status
    call finish_call(c_require_key_value(self%handle, to_c_string(name), key_value%handle), status)
  end subroutine

  subroutine delete_object(self, name, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    call finish_call(c_delete_object(self%handle, to_c_string(name)), status)
  end subroutine

  subroutine set_text_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    character(*), intent(in), target :: value
    integer, intent(out), optional :: status
    call finish_call(c_set_attribute(self%handle, to_c_string(object_name), to_c_string(name), &
      text_data_type, .true._c_bool, c_loc(value), len_trim(value, c_size_t)), status)
  end subroutine

  subroutine set_int32_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    integer(int32), intent(in), target :: value(..)
    integer, intent(out), optional :: status
    call set_numeric_attribute(self, object_name, name, value, status)
  end subroutine

  subroutine set_int64_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    integer(int64), intent(in), target :: value(..)
    integer, intent(out), optional :: status
    call set_numeric_attribute(self, object_name, name, value, status)
  end subroutine

  subroutine set_real32_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    real(real32), intent(in), target :: value(..)
    integer, intent(out), optional :: status
    call set_numeric_attribute(self, object_name, name, value, status)
  end subroutine

  subroutine set_real64_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    real(real64), intent(in), target :: value(..)
    integer, intent(out), optional :: status
    call set_numeric_attribute(self, object_name, name, value, status)
  end subroutine

  subroutine set_numeric_attribute(self, object_name, name, value, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    type(*), intent(in), target :: value(..)
    integer, intent(out), optional :: status
    type(memory_layout) :: layout
    integer :: code
    code = epochstore_ok
    call get_contiguous_layout('value', value, layout, code)
    if (layout%dimension_count > 1) call refuse_argument('value is not a number or a vector', code)
    if (code == epochstore_ok) code = c_set_attribute(self%handle, to_c_string(object_name), &
      to_c_string(name), layout%data_type, logical(layout%dimension_count == 0, c_bool), &
      layout%data, get_byte_count(layout))
    call finish_call(code, status)
  end subroutine

  subroutine delete_attribute(self, object_name, name, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: object_name, name
    integer, intent(out), optional :: status
    call finish_call(c_delete_attribute(self%handle, to_c_string(object_name), to_c_string(name)), &
      status)
  end subroutine

  !> Finishes this rank if it has not finished, and waits for the decision on the whole epoch.
  subroutine commit(self, min_copy_count, status)
    class(epochstore_epoch), intent(in) :: self
    integer, intent(out), optional :: min_copy_count, status
    type(c_commit_result) :: decision
    call finish_call(c_commit(self%handle, decision), status)
    if (present(min_copy_count)) min_copy_count = decision%min_copy_count
  end subroutine

  !> Finishes this rank without waiting. commit later returns the decision.
  subroutine commit_async(self, status)
    class(epochstore_epoch), intent(in) :: self
    integer, intent(out), optional :: status
    call finish_call(c_commit_async(self%handle), status)
  end subroutine

  !> After commit_async, yields whether its outcome is known.
  subroutine poll_commit(self, is_ready, status)
    class(epochstore_epoch), intent(in) :: self
    logical, intent(out) :: is_ready
    integer, intent(out), optional :: status
    logical(c_bool) :: c_is_ready
    c_is_ready = .false.
    call finish_call(c_poll_commit(self%handle, c_is_ready), status)
    is_ready = c_is_ready
  end subroutine

  subroutine abort_epoch(self, reason, status)
    class(epochstore_epoch), intent(in) :: self
    character(*), intent(in) :: reason
    integer, intent(out), optional :: status
    call finish_call(c_abort(self%handle, to_c_string(reason)), status)
  end subroutine

  !> Returns whether the variable holds a handle that close has not freed.
  logical function is_open(self)
    class(epochstore_epoch), intent(in) :: self
    is_open = c_associated(self%handle)
  end function

  !> Frees the handle and its writers. Aborts the epoch if this rank has not finished.
  subroutine close_epoch(self)
    class(epochstore_epoch), intent(inout) :: self
    call c_close_epoch(self%handle)
    self%handle = c_null_ptr
  end subroutine
end module
