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
  real(real64), pointer :: salinity(:), alias(:)
  real(real64), allocatable, target :: matrix(:, :)
  real(real64), target :: scalar
  type :: grid
    integer :: level = 0
    real(real64) :: field(6) = 0
  end type
  type(grid), target :: grids(2)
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

  cells = cell()
  salinity => cells%salinity
  call array%queue_read(salinity(2:4), status=status)
  if (status /= epochstore_invalid_argument) error stop 'the section of a pointer was accepted'
  allocate (matrix(0:1, 6), source=0.0_real64)
  alias => matrix(1, :)
  call array%queue_read(alias(2:3))
  call array%queue_read(matrix(0, :))
  call array%queue_read(grids(2)%field)
  call array%queue_read(grids(1)%field(2:3))
  call array%queue_read(scalar)
  call array%queue_read(cells(2)%salinity)
  call snapshot%run_queued_reads()
  if (any(nint([matrix(1, 2), matrix(0, 1), grids(2)%field(1), grids(1)%field(2), scalar, &
    cells(2)%salinity]) /= -1)) error stop 'an ordinary target is wrong'
  call snapshot%release()
end program
