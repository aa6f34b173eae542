!> Connections and containers. The module epochstore re-exports the public names.
module epochstore_clients
  use epochstore_readers
  use epochstore_retention
  use epochstore_support
  use epochstore_writers
  implicit none
  private
  public :: epochstore_generate_run_id

  !> A writer's identity in the epochs of one job launch. `rank` counts from 0, as in MPI.
  type, public :: epochstore_job
    character(:), allocatable :: run_id
    integer :: rank = 0, writer_count = 1
    integer(int64) :: owner_generation = 0  !< Set by take_over.
  end type

  type, public :: epochstore_client
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: connect, create_container, open_container, delete_container, get_agent_pid
    procedure :: close => close_client
  end type

  type, public :: epochstore_container
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: take_over, release_ownership, rollback
    procedure :: open_epoch, acquire_snapshot, borrow_snapshot
    procedure :: get_committed_epoch, get_next_epoch, wait_for_epoch
    procedure :: create_named_snapshot, delete_named_snapshot, list_named_snapshots
    procedure :: set_retention, get_retention, list_retained_epochs, set_quota, get_quota
    procedure :: close => close_container
  end type

contains

  function epochstore_generate_run_id() result(run_id)
    character(run_id_bytes - 1) :: run_id
    character(run_id_bytes, c_char) :: buffer
    buffer = ''
    call finish_call(c_generate_run_id(buffer))
    run_id = buffer(:len(run_id))
  end function

  !> Without `config_path`, uses the value of EPOCHSTORE_CONFIG.
  subroutine connect(self, config_path, write_buffer_bytes, unreachable_timeout, connect_timeout, &
      status)
    class(epochstore_client), intent(inout) :: self
    character(*), intent(in), optional :: config_path
    integer(int64), intent(in), optional :: write_buffer_bytes
    real(real64), intent(in), optional :: unreachable_timeout, connect_timeout
    integer, intent(out), optional :: status
    type(c_client_options) :: options
    character(:), allocatable :: path
    integer :: code
    code = epochstore_ok
    path = ''
    if (present(config_path)) path = config_path
    if (present(write_buffer_bytes)) then
      call check_minimum('write_buffer_bytes', [write_buffer_bytes], 1, code)
      options%write_buffer_bytes = write_buffer_bytes
    end if
    options%unreachable_timeout_ms = &
      to_milliseconds('unreachable_timeout', unreachable_timeout, code)
    options%connect_timeout_ms = to_milliseconds('connect_timeout', connect_timeout, code)
    call self%close()
    if (code == epochstore_ok) code = c_connect(to_c_string(path), options, self%handle)
    call finish_call(code, status)
  end subroutine

  subroutine create_container(self, name, container, retain_count, writer_timeout, stall_timeout, &
      epoch_timeout, status, replication, code, group_count)
    class(epochstore_client), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_container), intent(inout) :: container
    integer, intent(in), optional :: retain_count
    real(real64), intent(in), optional :: writer_timeout, stall_timeout, epoch_timeout
    integer, intent(out), optional :: status
    character(*), intent(in), optional :: replication, code
    integer, intent(in), optional :: group_count
    character(:, c_char), allocatable, target :: c_code
    type(c_container_options) :: options
    integer :: error_code
    logical :: is_deferred
    error_code = epochstore_ok
    is_deferred = .false.
    if (present(replication)) then
      is_deferred = replication == 'deferred'
      if (.not. is_deferred .and. replication /= 'immediate') then
        call refuse_argument('replication is ' // trim(replication) // &
          '; it must be immediate or deferred', error_code)
      end if
    end if
    if (present(retain_count)) then
      call check_minimum('retain_count', [int(retain_count, int64)], 1, error_code)
      options%retain_count = retain_count
    end if
    if (present(code)) then
      c_code = to_c_string(code)
      options%code = c_loc(c_code)
    end if
    if (present(group_count)) then
      call check_minimum('group_count', [int(group_count, int64)], 1, error_code)
      options%group_count = group_count
    end if
    options%writer_timeout_ms = to_milliseconds('writer_timeout', writer_timeout, error_code)
    options%stall_timeout_ms = to_milliseconds('stall_timeout', stall_timeout, error_code)
    options%epoch_timeout_ms = to_milliseconds('epoch_timeout', epoch_timeout, error_code)
    call container%close()
    if (error_code == epochstore_ok .and. is_deferred) then
      error_code = c_create_deferred_container(self%handle, to_c_string(name), options, &
        container%handle)
    else if (error_code == epochstore_ok) then
      error_code = c_create_container(self%handle, to_c_string(name), options, container%handle)
    end if
    call finish_call(error_code, status)
  end subroutine

  subroutine open_container(self, name, container, status)
    class(epochstore_client), intent(in) :: self
    character(*), intent(in) :: name
    type(epochstore_container), intent(inout) :: container
    integer, intent(out), optional :: status
    call container%close()
    call finish_call(c_open_container(self%handle, to_c_string(name), container%handle), status)
  end subroutine

  !> With `force`, also deletes its named snapshots and open epochs.
  subroutine delete_container(self, name, status, force)
    class(epochstore_client), intent(in) :: self
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    logical, intent(in), optional :: force
    logical :: is_forced
    is_forced = .false.
    if (present(force)) is_forced = force
    if (is_forced) then
      call finish_call(c_force_delete_container(self%handle, to_c_string(name)), status)
    else
      call finish_call(c_delete_container(self%handle, to_c_string(name)), status)
    end if
  end subroutine

  !> `pid` is 0 if the client connects to the servers directly.
  subroutine get_agent_pid(self, pid, status)
    class(epochstore_client), intent(in) :: self
    integer(c_int32_t), intent(out) :: pid
    integer, intent(out), optional :: status
    pid = 0
    call finish_call(c_get_agent_pid(self%handle, pid), status)
  end subroutine

  subroutine close_client(self)
    class(epochstore_client), intent(inout) :: self
    call c_close_client(self%handle)
    self%handle = c_null_ptr
  end subroutine

  !> Makes the job the owner; one of its ranks calls this. Aborts all undecided epochs, fences the
  !> earlier runs, and yields the epoch to restart from. Releases `snapshot` first.
  subroutine take_over(self, job, snapshot, next_epoch, force, status, restart_time_to_live)
    class(epochstore_container), intent(in) :: self
    type(epochstore_job), intent(inout) :: job
    type(epochstore_snapshot), intent(inout) :: snapshot
    integer(int64), intent(out) :: next_epoch
    logical, intent(in), optional :: force
    integer, intent(out), optional :: status
    real(real64), intent(in), optional :: restart_time_to_live
    type(c_takeover) :: takeover
    integer(int64) :: time_to_live_ms
    logical(c_bool) :: c_force
    integer :: code
    c_force = .false.
    if (present(force)) c_force = force
    call snapshot%release(code)
    time_to_live_ms = to_milliseconds('restart_time_to_live', restart_time_to_live, code)
    if (code == epochstore_ok) then
      code = c_take_over(self%handle, get_c_run_id(job), c_force, time_to_live_ms, takeover)
    end if
    if (code == epochstore_ok) job%owner_generation = takeover%owner_generation
    snapshot%handle = takeover%snapshot
    next_epoch = takeover%next_epoch
    call finish_call(code, status)
  end subroutine

  !> Lets other runs write although this process lives on.
  subroutine release_ownership(self, job, status)
    class(epochstore_container), intent(in) :: self
    type(epochstore_job), intent(in) :: job
    integer, intent(out), optional :: status
    integer :: code
    code = c_release_ownership(self%handle, get_c_run_id(job), job%owner_generation)
    call finish_call(code, status)
  end subroutine

  !> Takes the container over, commits a new epoch whose contents equal those of `source`, and
  !> yields its number. With `communicator` it is collective; see epochstore_get_mpi_communicator.
  !> `omit_lost` leaves out the objects, attributes and keys that `source` has lost.
  subroutine rollback(self, source, epoch, communicator, force, status, omit_lost)
    class(epochstore_container), intent(in) :: self
    type(epochstore_snapshot), intent(in) :: source
    integer(int64), intent(out), optional :: epoch
    type(epochstore_communicator), intent(in), optional :: communicator
    logical, intent(in), optional :: force
    integer, intent(out), optional :: status
    logical, intent(in), optional :: omit_lost
    type(c_commit_result) :: commit
    logical(c_bool) :: c_force
    procedure(c_rollback), pointer :: run_rollback
    c_force = .false.
    if (present(force)) c_force = force
    run_rollback => c_rollback
    if (present(omit_lost)) then
      if (omit_lost) run_rollback => c_rollback_omitting_lost
    end if
    call finish_call(run_rollback(self%handle, source%handle, communicator, c_force, commit), status)
    if (present(epoch)) epoch = commit%epoch
  end subroutine

  pure integer function get_run_id_length(job)
    type(epochstore_job), intent(in) :: job
    get_run_id_length = 0
    if (allocated(job%run_id)) get_run_id_length = len_trim(job%run_id)
  end function

  function get_c_run_id(job) result(run_id)
    type(epochstore_job), intent(in) :: job
    character(get_run_id_length(job) + 1, c_char) :: run_id
    run_id = c_null_char
    if (allocated(job%run_id)) run_id = to_c_string(job%run_id)
  end function

  !> Joins epoch `number` as one rank; the first caller creates it. Closes `epoch` first.
  subroutine open_epoch(self, number, job, epoch, independent, writer_timeout, status, base_epoch, &
                        read_epoch, overwrite)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(in) :: number
    type(epochstore_job), intent(in) :: job
    type(epochstore_epoch), intent(inout) :: epoch
    logical, intent(in), optional :: independent
    real(real64), intent(in), optional :: writer_timeout
    integer, intent(out), optional :: status
    integer(int64), intent(in), optional :: base_epoch, read_epoch
    logical, intent(in), optional :: overwrite
    character(:, c_char), allocatable, target :: run_id
    type(c_epoch_conditions) :: conditions
    type(c_epoch_options) :: options
    integer :: code
    code = epochstore_ok
    call check_minimum('number', [number], 0, code)
    call check_minimum('job%rank', [int(job%rank, int64)], 0, code)
    call check_minimum('job%writer_count', [int(job%writer_count, int64)], 1, code)
    call check_minimum('job%owner_generation', [job%owner_generation], 0, code)
    conditions%owner_generation = job%owner_generation
    if (present(base_epoch)) then
      call check_minimum('base_epoch', [base_epoch], 0, code)
      conditions%has_base_epoch = .true.
      conditions%base_epoch = base_epoch
    end if
    if (present(read_epoch)) then
      call check_minimum('read_epoch', [read_epoch], 0, code)
      conditions%has_read_epoch = .true.
      conditions%read_epoch = read_epoch
    end if
    if (present(overwrite)) conditions%overwrite = overwrite
    run_id = get_c_run_id(job)
    options = c_epoch_options(c_loc(run_id), job%rank, job%writer_count)
    if (present(independent)) options%independent = independent
    options%writer_timeout_ms = to_milliseconds('writer_timeout', writer_timeout, code)
    call epoch%close()
    if (code == epochstore_ok) then
      code = c_open_epoch(self%handle, number, options, conditions, epoch%handle)
    end if
    call finish_call(code, status)
  end subroutine

  !> Pins the highest committed epoch, a retained `epoch`, or the snapshot called `name`.
  !> Releases `snapshot` first.
  subroutine acquire_snapshot(self, snapshot, epoch, name, time_to_live, status)
    class(epochstore_container), intent(in) :: self
    type(epochstore_snapshot), intent(inout) :: snapshot
    integer(int64), intent(in), optional :: epoch
    character(*), intent(in), optional :: name
    real(real64), intent(in), optional :: time_to_live
    integer, intent(out), optional :: status
    character(:, c_char), allocatable, target :: c_name
    type(c_snapshot_options) :: options
    integer :: code
    call snapshot%release(code)
    if (present(epoch)) then
      call check_minimum('epoch', [epoch], 1, code)
      options%epoch = epoch
    end if
    if (present(name)) then
      c_name = to_c_string(name)
      options%name = c_loc(c_name)
    end if
    options%time_to_live_ms = to_milliseconds('time_to_live', time_to_live, code)
    if (code == epochstore_ok) code = c_acquire_snapshot(self%handle, options, snapshot%handle)
    call finish_call(code, status)
  end subroutine

  !> Like acquire_snapshot, but epoch 0 yields an empty snapshot. Releases `snapshot` first.
  subroutine borrow_snapshot(self, snapshot, epoch, status)
    class(epochstore_container), intent(in) :: self
    type(epochstore_snapshot), intent(inout) :: snapshot
    integer(int64), intent(in) :: epoch
    integer, intent(out), optional :: status
    integer :: code
    call snapshot%release(code)
    if (code == epochstore_ok) code = c_borrow_snapshot(self%handle, epoch, snapshot%handle)
    call finish_call(code, status)
  end subroutine

  !> Yields 0 before the first commit.
  subroutine get_committed_epoch(self, epoch, status)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(out) :: epoch
    integer, intent(out), optional :: status
    epoch = 0
    call finish_call(c_get_committed_epoch(self%handle, epoch), status)
  end subroutine

  !> Yields the lowest number above every epoch that was ever opened.
  subroutine get_next_epoch(self, epoch, status)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(out) :: epoch
    integer, intent(out), optional :: status
    epoch = 0
    call finish_call(c_get_next_epoch(self%handle, epoch), status)
  end subroutine

  !> Waits until the highest committed epoch is at least `epoch`.
  subroutine wait_for_epoch(self, epoch, committed_epoch, timeout, status)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(in) :: epoch
    integer(int64), intent(out) :: committed_epoch
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: status
    integer(c_int64_t) :: timeout_ms
    integer :: code
    code = epochstore_ok
    committed_epoch = 0
    timeout_ms = -1
    if (present(timeout)) timeout_ms = to_milliseconds('timeout', timeout, code)
    if (code == epochstore_ok) then
      code = c_wait_for_epoch(self%handle, epoch, timeout_ms, committed_epoch)
    end if
    call finish_call(code, status)
  end subroutine

  !> Retains `epoch` (default: the highest committed one) under `name` until it is deleted.
  subroutine create_named_snapshot(self, name, epoch, status)
    class(epochstore_container), intent(in) :: self
    character(*), intent(in) :: name
    integer(int64), intent(in), optional :: epoch
    integer, intent(out), optional :: status
    integer(c_int64_t) :: number
    integer :: code
    code = epochstore_ok
    number = 0
    if (present(epoch)) then
      call check_minimum('epoch', [epoch], 1, code)
      number = epoch
    end if
    if (code == epochstore_ok) then
      code = c_create_named_snapshot(self%handle, to_c_string(name), number)
    end if
    call finish_call(code, status)
  end subroutine

  subroutine delete_named_snapshot(self, name, status)
    class(epochstore_container), intent(in) :: self
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    call finish_call(c_delete_named_snapshot(self%handle, to_c_string(name)), status)
  end subroutine

  subroutine list_named_snapshots(self, snapshots, status)
    class(epochstore_container), intent(in) :: self
    type(epochstore_named_snapshot), allocatable, intent(out) :: snapshots(:)
    integer, intent(out), optional :: status
    call finish_call(collect_named_snapshots(self%handle, snapshots), status)
  end subroutine

  !> Yields the committed epochs that acquire_snapshot accepts now, ascending.
  subroutine list_retained_epochs(self, epochs, status)
    class(epochstore_container), intent(in) :: self
    type(epochstore_retained_epoch), allocatable, intent(out) :: epochs(:)
    integer, intent(out), optional :: status
    call finish_call(collect_retained_epochs(self%handle, epochs), status)
  end subroutine

  !> Replaces the policy, and releases at once what it does not retain. Needs the cluster key.
  subroutine set_retention(self, retain_count, retain_by_age, status)
    class(epochstore_container), intent(in) :: self
    integer, intent(in) :: retain_count
    type(epochstore_age_rule), intent(in), optional :: retain_by_age(:)
    integer, intent(out), optional :: status
    if (present(retain_by_age)) then
      call finish_call(set_policy(self%handle, retain_count, retain_by_age), status)
    else
      call finish_call(set_policy(self%handle, retain_count, [epochstore_age_rule ::]), status)
    end if
  end subroutine

  subroutine get_retention(self, retain_count, retain_by_age, status)
    class(epochstore_container), intent(in) :: self
    integer, intent(out) :: retain_count
    type(epochstore_age_rule), allocatable, intent(out) :: retain_by_age(:)
    integer, intent(out), optional :: status
    call finish_call(get_policy(self%handle, retain_count, retain_by_age), status)
  end subroutine

  !> A `quota_bytes` of 0 removes the quota. Needs the cluster key.
  subroutine set_quota(self, quota_bytes, status)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(in) :: quota_bytes
    integer, intent(out), optional :: status
    integer :: code
    code = epochstore_ok
    call check_minimum('quota_bytes', [quota_bytes], 0, code)
    if (code == epochstore_ok) code = c_set_quota(self%handle, quota_bytes)
    call finish_call(code, status)
  end subroutine

  subroutine get_quota(self, quota_bytes, used_bytes, status)
    class(epochstore_container), intent(in) :: self
    integer(int64), intent(out) :: quota_bytes, used_bytes
    integer, intent(out), optional :: status
    call finish_call(c_get_quota(self%handle, quota_bytes, used_bytes), status)
  end subroutine

  subroutine close_container(self)
    class(epochstore_container), intent(inout) :: self
    call c_close_container(self%handle)
    self%handle = c_null_ptr
  end subroutine
end module
