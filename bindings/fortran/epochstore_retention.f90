!> The retention calls of a container, on its C handle. The module epochstore re-exports the types.
module epochstore_retention
  use epochstore_support
  implicit none
  private
  public :: set_policy, get_policy, collect_retained_epochs, collect_named_snapshots

  integer, parameter :: max_age_rule_count = 8

  !> Retains the first epoch that commits in each `interval`, for `duration`. Both are in seconds.
  type, public :: epochstore_age_rule
    real(real64) :: interval = 0, duration = 0
  end type

  type, public :: epochstore_retained_epoch
    integer(int64) :: epoch = 0
    real(real64) :: commit_time = 0  !< In seconds since 1970, or 0 if it is unknown.
  end type

  type, public :: epochstore_named_snapshot
    character(:), allocatable :: name
    integer(int64) :: epoch = 0
  end type

  type, bind(c) :: c_age_rule
    integer(c_int64_t) :: interval_ms = 0, duration_ms = 0
  end type

  !> The context of a listing's callback, which doubles the capacity of its array when it is full.
  type :: listing
    integer :: entry_count = 0
    type(epochstore_retained_epoch), allocatable :: epochs(:)
    type(epochstore_named_snapshot), allocatable :: snapshots(:)
  end type

  abstract interface
    integer(c_int32_t) function c_list_function(container, callback, context) bind(c)
      import
      type(c_ptr), value :: container, context
      type(c_funptr), value :: callback
    end function
  end interface
  procedure(c_list_function), bind(c, name='epochstore_list_retained_epochs') :: c_list_epochs
  procedure(c_list_function), bind(c, name='epochstore_list_named_snapshots') :: c_list_snapshots

  interface
    integer(c_int32_t) function c_set_retention(container, retain_count, rules, rule_count) &
        bind(c, name='epochstore_set_retention')
      import
      type(c_ptr), value :: container
      integer(c_int32_t), value :: retain_count
      type(c_age_rule), intent(in) :: rules(*)
      integer(c_size_t), value :: rule_count
    end function

    integer(c_int32_t) function c_get_retention(container, retain_count, rules, rule_count) &
        bind(c, name='epochstore_get_retention')
      import
      type(c_ptr), value :: container
      integer(c_int32_t), intent(inout) :: retain_count
      type(c_age_rule), intent(inout) :: rules(*)
      integer(c_size_t), intent(inout) :: rule_count
    end function
  end interface

contains

  integer function set_policy(container, retain_count, rules) result(code)
    type(c_ptr), intent(in) :: container
    integer, intent(in) :: retain_count
    type(epochstore_age_rule), intent(in) :: rules(:)
    type(c_age_rule) :: c_rules(size(rules))
    integer :: index
    code = epochstore_ok
    call check_minimum('retain_count', [int(retain_count, int64)], 1, code)
    do index = 1, size(rules)
      c_rules(index)%interval_ms = to_milliseconds('interval', rules(index)%interval, code)
      c_rules(index)%duration_ms = to_milliseconds('duration', rules(index)%duration, code)
    end do
    if (code /= epochstore_ok) return
    code = c_set_retention(container, retain_count, c_rules, size(rules, kind=c_size_t))
  end function

  integer function get_policy(container, retain_count, rules) result(code)
    type(c_ptr), intent(in) :: container
    integer, intent(out) :: retain_count
    type(epochstore_age_rule), allocatable, intent(out) :: rules(:)
    type(c_age_rule) :: c_rules(max_age_rule_count)
    integer(c_size_t) :: rule_count
    retain_count = 0
    rule_count = 0
    code = c_get_retention(container, retain_count, c_rules, rule_count)
    allocate (rules(rule_count))
    rules%interval = c_rules(:rule_count)%interval_ms / 1000.0_real64
    rules%duration = c_rules(:rule_count)%duration_ms / 1000.0_real64
  end function

  integer function collect_retained_epochs(container, epochs) result(code)
    type(c_ptr), intent(in) :: container
    type(epochstore_retained_epoch), allocatable, intent(out) :: epochs(:)
    type(listing), target :: list
    allocate (list%epochs(1))
    code = c_list_epochs(container, c_funloc(append_epoch), c_loc(list))
    epochs = list%epochs(:list%entry_count)
  end function

  logical(c_bool) function append_epoch(context, epoch, commit_unix_ms) &
      bind(c, name='epochstore_fortran_append_epoch')
    type(c_ptr), value :: context
    integer(c_int64_t), value :: epoch, commit_unix_ms
    type(listing), pointer :: list
    call c_f_pointer(context, list)
    if (list%entry_count == size(list%epochs)) list%epochs = [list%epochs, list%epochs]
    list%entry_count = list%entry_count + 1
    list%epochs(list%entry_count) = epochstore_retained_epoch(epoch, commit_unix_ms / 1000.0_real64)
    append_epoch = .true.
  end function

  integer function collect_named_snapshots(container, snapshots) result(code)
    type(c_ptr), intent(in) :: container
    type(epochstore_named_snapshot), allocatable, intent(out) :: snapshots(:)
    type(listing), target :: list
    allocate (list%snapshots(1))
    code = c_list_snapshots(container, c_funloc(append_snapshot), c_loc(list))
    snapshots = list%snapshots(:list%entry_count)
  end function

  logical(c_bool) function append_snapshot(context, name, name_bytes, epoch) &
      bind(c, name='epochstore_fortran_append_snapshot')
    type(c_ptr), value :: context, name
    integer(c_size_t), value :: name_bytes
    integer(c_int64_t), value :: epoch
    type(listing), pointer :: list
    call c_f_pointer(context, list)
    if (list%entry_count == size(list%snapshots)) list%snapshots = [list%snapshots, list%snapshots]
    list%entry_count = list%entry_count + 1
    list%snapshots(list%entry_count)%name = to_text(name, name_bytes)
    list%snapshots(list%entry_count)%epoch = epoch
    append_snapshot = .true.
  end function
end module
