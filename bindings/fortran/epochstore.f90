!> The Fortran API. Shapes and indexes are column-major and one-based; timeouts are in seconds.
!> A procedure with a `status` argument stops the program on an error if that argument is absent.
module epochstore
  use epochstore_checkpointers
  use epochstore_clients
  use epochstore_constants
  use epochstore_readers
  use epochstore_retention, only: epochstore_age_rule, epochstore_named_snapshot, &
    epochstore_retained_epoch
  use epochstore_support, only: epochstore_get_error_message
  use epochstore_writers
  implicit none
end module
