!> The error codes, element types and file modes of epochstore.h. The module epochstore re-exports them.
module epochstore_constants
  implicit none

  integer, parameter :: epochstore_ok = 0, epochstore_invalid_argument = 1, &
    epochstore_not_found = 2, epochstore_already_exists = 3, epochstore_conflict = 4, &
    epochstore_epoch_closed = 5, epochstore_epoch_aborted = 6, epochstore_snapshot_released = 7, &
    epochstore_permission_denied = 8, epochstore_unavailable = 9, epochstore_timeout = 10, &
    epochstore_no_space = 11, epochstore_corruption = 12, epochstore_io_error = 13, &
    epochstore_limit_exceeded = 14, epochstore_version_mismatch = 15, epochstore_data_lost = 18, &
    epochstore_fenced = 19

  integer, parameter :: epochstore_int8 = 1, epochstore_int16 = 2, epochstore_int32 = 3, &
    epochstore_int64 = 4, epochstore_float32 = 10, epochstore_float64 = 11, &
    epochstore_complex64 = 12, epochstore_complex128 = 13, epochstore_bool = 14

  integer, parameter :: epochstore_copy_files = 0, epochstore_shared_files = 1, &
    epochstore_move_files = 2
end module
