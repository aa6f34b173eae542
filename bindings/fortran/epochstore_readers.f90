!> Reads at a committed epoch. The module epochstore re-exports the types.
module epochstore_readers
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, real32
  use epochstore_support
  implicit none
  private

  !> Valid until its snapshot is released.
  type, public :: epochstore_array_reader
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: read => read_array
    !> As read, but `values` is a target, which snapshot%run_queued_reads fills.
    generic :: queue_read => queue_int8, queue_int16, queue_int32, queue_int64, &
      queue_real32, queue_real64, queue_complex64, queue_complex128, queue_bool
    procedure, private :: queue_int8, queue_int16, queue_int32, queue_int64, &
      queue_real32, queue_real64, queue_complex64, queue_complex128, queue_bool
    procedure :: get_shape, get_data_type
  end type

  !> Valid until its snapshot is released.
  type, public :: epochstore_key_value_reader
    type(c_ptr) :: handle = c_null_ptr
  contains
    generic :: get => get_text, get_bytes
    procedure, private :: get_text, get_bytes
  end type

  type, public :: epochstore_snapshot
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: get_epoch, open_array, open_key_value, get_attribute, get_text_attribute
    procedure :: get_write_epoch, restore_files
    procedure :: run_queued_reads, renew, release
  end type

contains

  !> Fills `values`, which may be any array section, with the elements from `start` (default 1).
  subroutine read_array(self, values, start, count, step, status)
    class(epochstore_array_reader), intent(in) :: self
    type(*), intent(inout), target :: values(..)
    integer(int64), intent(in), optional :: start(:), count(:), step(:)
    integer, intent(out), optional :: status
    call transfer_array(c_get_reader_spec, c_read_array, self%handle, values, start, count, step, &
      status)
  end subroutine

  subroutine queue_int8(self, values, start, count, step, status)
    integer(int8), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_int16(self, values, start, count, step, status)
    integer(int16), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_int32(self, values, start, count, step, status)
    integer(int32), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_int64(self, values, start, count, step, status)
    integer(int64), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_real32(self, values, start, count, step, status)
    real(real32), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_real64(self, values, start, count, step, status)
    real(real64), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_complex64(self, values, start, count, step, status)
    complex(real32), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_complex128(self, values, start, count, step, status)
    complex(real64), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  subroutine queue_bool(self, values, start, count, step, status)
    logical(c_bool), intent(in), pointer, asynchronous :: values(..)
    include 'queue_read.inc'
  end subroutine

  !> Concurrently makes the reads that any thread has queued with queue_read.
  subroutine run_queued_reads(self, status)
    class(epochstore_snapshot), intent(in) :: self
    integer, intent(out), optional :: status
    call finish_call(c_run_queued_reads(self%handle), status)
  end subroutine

  !> Keeps the pin for at least `time_to_live` seconds from now (default: that of acquire_snapshot).
  subroutine renew(self, time_to_live, status)
    class(epochstore_snapshot), intent(in) :: self
    real(real64), intent(in), optional :: time_to_live
    integer, intent(out), optional :: status
    integer(c_int64_t) :: time_to_live_ms
    integer :: code
    code = epochstore_ok
    time_to_live_ms = to_milliseconds('time_to_live', time_to_live, code)
    if (code == epochstore_ok) code = c_renew_snapshot(self%handle, time_to_live_ms)
    call finish_call(code, status)
  end subroutine

  function get_shape(self) result(shape)
    class(epochstore_array_reader), intent(in) :: self
    integer(int64), allocatable :: shape(:)
    shape = get_spec_shape(get_array_spec(c_get_reader_spec, self%handle))
  end function

  integer function get_data_type(self)
    class(epochstore_array_reader), intent(in) :: self
    type(c_array_spec) :: spec
    spec = get_array_spec(c_get_reader_spec, self%handle)
    get_data_type = spec%data_type
  end function

  subroutine get_text(self, key, value, status)
    class(epochstore_key_value_reader), intent(in) :: self
    character(*), intent(in) :: key
    character(:), allocatable, intent(out) :: value
    integer, intent(out), optional :: status
    type(c_buffer) :: buffer
    call finish_call(c_get_value(self%handle, key, len_trim(key, c_size_t), buffer), status)
    value = to_text(buffer%data, buffer%byte_count)
    call c_free(buffer%data)
  end subroutine

  subroutine get_bytes(self, key, value, status)
    class(epochstore_key_value_reader), intent(in) :: self
    character(*), intent(in) :: key
    integer(int8), allocatable, intent(out) :: value(:)
    integer, intent(out), optional :: status
    character(:), allocatable :: text
    call get_text(self, key, text, status)
    value = transfer(text, 0_int8, len(text))
  end subroutine

  integer(int64) function get_epoch(self)
    class(epochstore_snapshot), intent(in) :: self
    get_epoch = 0
    call finish_call(c_get_snapshot_epoch(self%handle, get_epoch))
  end function

  !> Yields the last epoch that required or updated the object `name`, or 0 if that is unknown.
  subroutine get_write_epoch(self, name, epoch, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: name
    integer(int64), intent(out) :: epoch
    integer, intent(out), optional :: status
    epoch = 0
    call finish_call(c_get_write_epoch(self%handle, to_c_string(name), epoch), status)
  end subroutine

  subroutine open_array(self, name, array, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_array_reader), intent(out) :: array
    integer, intent(out), optional :: status
    call finish_call(c_open_array(self%handle, to_c_string(name), array%handle), status)
  end subroutine

  subroutine open_key_value(self, name, key_value, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_key_value_reader), intent(out) :: key_value
    integer, intent(out), optional :: status
    call finish_call(c_open_key_value(self%handle, to_c_string(name), key_value%handle), status)
  end subroutine

  !> `value` has the stored type and size. A blank `object_name` means the container.
  subroutine get_attribute(self, object_name, name, value, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: object_name, name
    type(*), intent(inout), target :: value(..)
    integer, intent(out), optional :: status
    type(memory_layout) :: layout
    type(c_buffer) :: buffer
    integer :: code, data_type
    data_type = text_data_type
    code = c_get_attribute(self%handle, to_c_string(object_name), to_c_string(name), data_type, &
      buffer)
    call get_contiguous_layout('value', value, layout, code)
    call check_data_type('value', layout%data_type, data_type, code)
    call move_buffer(buffer, layout, code)
    call finish_call(code, status)
  end subroutine

  subroutine get_text_attribute(self, object_name, name, text, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: object_name, name
    character(:), allocatable, intent(out) :: text
    integer, intent(out), optional :: status
    type(c_buffer) :: buffer
    integer :: code, data_type
    data_type = text_data_type
    code = c_get_attribute(self%handle, to_c_string(object_name), to_c_string(name), data_type, &
      buffer)
    call check_data_type('attribute ' // trim(name), data_type, text_data_type, code)
    text = to_text(buffer%data, merge(buffer%byte_count, 0_c_size_t, code == epochstore_ok))
    call c_free(buffer%data)
    call finish_call(code, status)
  end subroutine

  !> Ends the pin, and frees the handle and its readers. Idempotent.
  subroutine release(self, status)
    class(epochstore_snapshot), intent(inout) :: self
    integer, intent(out), optional :: status
    integer :: code
    code = epochstore_ok
    if (c_associated(self%handle)) code = c_release_snapshot(self%handle)
    call c_close_snapshot(self%handle)
    self%handle = c_null_ptr
    call finish_call(code, status)
  end subroutine

  !> Writes the files that `paths` select, as in add_files, below `directory`. The status is
  !> epochstore_not_found if an earlier epoch stored them, unless `allow_earlier_epoch`.
  subroutine restore_files(self, directory, paths, allow_earlier_epoch, status)
    class(epochstore_snapshot), intent(in) :: self
    character(*), intent(in) :: directory, paths(:)
    logical, intent(in), optional :: allow_earlier_epoch
    integer, intent(out), optional :: status
    character(:, c_char), allocatable, target :: joined_paths
    type(c_ptr) :: path_pointers(size(paths))
    logical(c_bool) :: is_earlier_allowed
    is_earlier_allowed = .false.
    if (present(allow_earlier_epoch)) is_earlier_allowed = allow_earlier_epoch
    call convert_names(paths, joined_paths, path_pointers)
    call finish_call(c_restore_files(self%handle, to_c_string(directory), path_pointers, &
      size(paths, kind=c_size_t), is_earlier_allowed), status)
  end subroutine
end module
