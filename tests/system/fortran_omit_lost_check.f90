!> Rolls the container `ocean` back to epoch 4, which has lost attributes.
program fortran_omit_lost_check
  use, intrinsic :: iso_fortran_env, only: int64
  use epochstore
  implicit none
  integer :: status
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_snapshot) :: snapshot

  call client%connect()
  call client%open_container('ocean', container)
  call container%acquire_snapshot(snapshot, 4_int64)
  call container%rollback(snapshot, status=status, omit_lost=.false.)
  if (status /= epochstore_data_lost) error stop 'the rollback did not fail with data_lost'
  call container%rollback(snapshot, omit_lost=.true.)
  call snapshot%release()
  call container%close()
  call client%close()
end program
