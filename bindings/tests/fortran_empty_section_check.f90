! Reads an empty section that starts beyond the 10 elements of the array "a".
program empty_section_check
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore
  implicit none
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_snapshot) :: snapshot
  type(epochstore_array_reader) :: array
  real(real64) :: values(0)
  character(64) :: name
  call get_command_argument(1, name)
  call client%connect()
  call client%open_container(name, container)
  call container%acquire_snapshot(snapshot)
  call snapshot%open_array('a', array)
  call array%read(values, start=[13_int64])
  call snapshot%release()
end program
