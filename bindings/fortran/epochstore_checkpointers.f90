!> The checkpoints of one job launch. The module epochstore re-exports the types.
module epochstore_checkpointers
  use epochstore_clients
  use epochstore_readers
  use epochstore_support
  use epochstore_writers
  implicit none
  private
  public :: epochstore_communicator

  !> All ranks call the collective procedures in the same order, and get the same result. The status
  !> epochstore_fenced means that another launch has taken over: the job must stop.
  type, public :: epochstore_checkpointer
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: start, get_restart_epoch, open_restart, finish_restart
    procedure :: open_checkpoint, wait_for_checkpoint, finish_run
    procedure :: close => close_checkpointer
  end type

contains

  !> Collective. Takes the container over. Without `communicator`, the job is this process; MPI
  !> programs call epochstore_start_mpi_checkpointer instead.
  subroutine start(self, container, communicator, force, writer_timeout, status, &
      restart_time_to_live)
    class(epochstore_checkpointer), intent(inout) :: self
    type(epochstore_container), intent(in) :: container
    type(epochstore_communicator), intent(in), optional :: communicator
    logical, intent(in), optional :: force
    real(real64), intent(in), optional :: writer_timeout, restart_time_to_live
    integer, intent(out), optional :: status
    type(c_checkpointer_options) :: options
    integer(int64) :: time_to_live_ms
    integer :: code
    code = epochstore_ok
    if (present(force)) options%force = force
    options%writer_timeout_ms = to_milliseconds('writer_timeout', writer_timeout, code)
    time_to_live_ms = to_milliseconds('restart_time_to_live', restart_time_to_live, code)
    call self%close()
    if (code == epochstore_ok) then
      code = c_start_checkpointer(container%handle, communicator, options, time_to_live_ms, &
        self%handle)
    end if
    call finish_call(code, status)
  end subroutine

  !> Returns the epoch to restart from, or 0 if the container has none.
  integer(int64) function get_restart_epoch(self) result(epoch)
    class(epochstore_checkpointer), intent(in) :: self
    epoch = 0
    call finish_call(c_get_restart_epoch(self%handle, epoch))
  end function

  !> Yields a snapshot of the restart epoch, readable until finish_restart. Releases it first.
  subroutine open_restart(self, snapshot, status)
    class(epochstore_checkpointer), intent(in) :: self
    type(epochstore_snapshot), intent(inout) :: snapshot
    integer, intent(out), optional :: status
    integer :: code
    call snapshot%release(code)
    if (code == epochstore_ok) code = c_open_restart(self%handle, snapshot%handle)
    call finish_call(code, status)
  end subroutine

  !> Collective. Releases the restart epoch once all ranks have read it.
  subroutine finish_restart(self, status)
    class(epochstore_checkpointer), intent(in) :: self
    integer, intent(out), optional :: status
    call finish_call(c_finish_restart(self%handle), status)
  end subroutine

  !> Collective. Waits for the previous checkpoint, and joins the next epoch. With `is_full`, the
  !> checkpoint is incremental unless that is set to true. Closes `epoch` first.
  subroutine open_checkpoint(self, epoch, is_full, status)
    class(epochstore_checkpointer), intent(in) :: self
    type(epochstore_epoch), intent(inout) :: epoch
    logical, intent(out), optional :: is_full
    integer, intent(out), optional :: status
    logical(c_bool) :: c_is_full
    call epoch%close()
    if (present(is_full)) then
      c_is_full = .true.
      call finish_call(c_open_checkpoint(self%handle, epoch%handle, c_is_full), status)
      is_full = c_is_full
    else
      call finish_call(c_open_checkpoint(self%handle, epoch%handle), status)
    end if
  end subroutine

  !> Collective. Waits for the decision on the last checkpoint. An abort is not an error.
  subroutine wait_for_checkpoint(self, is_aborted, abort_reason, epoch, status)
    class(epochstore_checkpointer), intent(in) :: self
    logical, intent(out) :: is_aborted
    character(:), allocatable, intent(out), optional :: abort_reason
    integer(int64), intent(out), optional :: epoch
    integer, intent(out), optional :: status
    type(c_checkpoint_outcome) :: outcome
    call finish_call(c_wait_for_checkpoint(self%handle, outcome), status)
    is_aborted = outcome%is_aborted
    if (present(epoch)) epoch = outcome%epoch
    if (.not. present(abort_reason)) return
    abort_reason = ''
    if (is_aborted) abort_reason = to_text(outcome%abort_reason, c_strlen(outcome%abort_reason))
  end subroutine

  !> Collective. Waits for the last checkpoint, and gives up the container. Fails if that checkpoint
  !> aborted and wait_for_checkpoint has not reported it.
  subroutine finish_run(self, status)
    class(epochstore_checkpointer), intent(in) :: self
    integer, intent(out), optional :: status
    call finish_call(c_finish_run(self%handle), status)
  end subroutine

  subroutine close_checkpointer(self)
    class(epochstore_checkpointer), intent(inout) :: self
    call c_close_checkpointer(self%handle)
    self%handle = c_null_ptr
  end subroutine
end module
