! The body of each specific procedure of epochstore_array_writer%write, which declares `values`.
class(epochstore_array_writer), intent(in) :: self
integer(int64), intent(in), optional :: start(:), count(:), step(:)
integer, intent(out), optional :: status
call transfer_array(c_get_writer_spec, c_write_array, self%handle, values, start, count, step, &
  status)
