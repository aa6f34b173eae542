!> Makes the calls of c_retention_check.c, and prints the same.
program fortran_retention_check
  use, intrinsic :: iso_fortran_env, only: int64
  use epochstore
  implicit none
  character(64) :: name
  integer :: index, retain_count, status
  integer(int64) :: quota_bytes, used_bytes
  type(epochstore_client) :: client
  type(epochstore_container) :: container
  type(epochstore_age_rule), allocatable :: rules(:)
  type(epochstore_retained_epoch), allocatable :: epochs(:)
  type(epochstore_named_snapshot), allocatable :: snapshots(:)

  call get_command_argument(1, name)
  call client%connect()
  call client%open_container(name, container)
  call container%set_retention(0, status=status)
  if (status /= epochstore_invalid_argument) error stop 'retain_count 0 was accepted'
  call container%set_retention(6)
  call container%get_retention(retain_count, rules)
  if (retain_count /= 6 .or. size(rules) /= 0) error stop 'the policy is not 6 without rules'
  call container%set_retention(7, &
    [epochstore_age_rule(1.5, 60), epochstore_age_rule(86400, 2592000)])
  call container%get_retention(retain_count, rules)
  call container%set_quota(-1_int64, status)
  if (status /= epochstore_invalid_argument) error stop 'quota_bytes -1 was accepted'
  call container%set_quota(5000000000_int64)
  call container%get_quota(quota_bytes, used_bytes)
  if (used_bytes == 0) error stop 'used_bytes is 0'
  call container%list_retained_epochs(epochs)
  call container%list_named_snapshots(snapshots)
  do index = 1, size(epochs)
    print '(a, i0, 1x, i0)', 'epoch ', epochs(index)%epoch, &
      nint(1000 * epochs(index)%commit_time, int64)
  end do
  do index = 1, size(snapshots)
    print '(2a, 1x, i0)', 'snapshot ', snapshots(index)%name, snapshots(index)%epoch
  end do
  print '(a, i0)', 'quota_bytes ', quota_bytes
  print '(a, i0)', 'retain_count ', retain_count
  do index = 1, size(rules)
    print '(a, i0, 1x, i0)', 'rule ', nint(1000 * rules(index)%interval, int64), &
      nint(1000 * rules(index)%duration, int64)
  end do
  call container%close()
  call client%close()
end program
