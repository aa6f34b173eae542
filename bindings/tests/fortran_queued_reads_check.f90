! Reads the arrays "a" and "b", which hold 1 to 6 and -1 to -6, into discontiguous targets.
program queued_reads_check
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use epochstore
  implicit none
  type :: cell
    real(real64) :: temperature = 0, salinity = 0
  end type
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_snapshot) :: snapshot
  type(epochstore_array_reader) :: array
  type(cell), target :: cells(6)
  real(real64), target :: values(6)
  character(64) :: name
  integer :: status
  call get_command_argument(1, name)
  call client%connect()
  call client%open_container(name, container)
  call container%acquire_snapshot(snapshot)
  values = 0
  call snapshot%open_array('a', array)
  call array%queue_read(values(::2), start=[4_int64])
  call snapshot%open_array('b', array)
  call array%queue_read(values(6:2:-2))
  ! gfortran describes such a pointer by the parent's type, which must be refused.
  call array%queue_read(cells%salinity, status=status)
  call snapshot%run_queued_reads()
  if (any(nint(values) /= [4, -3, 5, -2, 6, -1])) error stop 'the section is wrong'
  if (any(nint(cells%salinity) /= merge(-1, 0, status == epochstore_ok) * [1, 2, 3, 4, 5, 6])) &
    error stop 'the component is wrong'
  if (any(nint(cells%temperature) /= 0)) error stop 'another component changed'
  call snapshot%release()
end program
