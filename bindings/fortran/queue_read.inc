! The body of each specific procedure of epochstore_array_reader%queue_read. Its `values` is a
! pointer, so that the compiler requires a target and passes no temporary copy, and asynchronous, so
! that it refuses a vector subscript.
class(epochstore_array_reader), intent(in) :: self
integer(int64), intent(in), optional :: start(:), count(:), step(:)
integer, intent(out), optional :: status
integer :: code
! gfortran 12 passes a wrong address for a section of a pointer to such a component.
if (epochstore_is_component_array(values)) then
  code = epochstore_ok
  call refuse_argument('values is a component of an array of structures; call read instead ' // &
    'of queue_read', code)
  call finish_call(code, status)
  return
end if
call transfer_array(c_get_reader_spec, c_queue_read, self%handle, values, start, count, step, &
  status)
