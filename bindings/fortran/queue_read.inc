! The body of each specific procedure of epochstore_array_reader%queue_read. Its `values` is a
! pointer, so that the compiler requires a target and passes no temporary copy.
class(epochstore_array_reader), intent(in) :: self
integer(int64), intent(in), optional :: start(:), count(:), step(:)
integer, intent(out), optional :: status
call transfer_array(c_get_reader_spec, c_queue_read, self%handle, values, start, count, step, &
  status)
