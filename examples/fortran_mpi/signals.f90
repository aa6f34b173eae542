!> The model's signals, through the C library.
module signals
  use, intrinsic :: iso_c_binding, only: c_funloc, c_funptr, c_int
  implicit none
  private
  public :: install_stop_handler, kill_process

  integer(c_int), parameter :: sigkill = 9, sigusr2 = 12
  logical, public, volatile :: is_stop_requested = .false.

  interface
    integer(c_int) function raise(signal_number) bind(c)
      import
      integer(c_int), value :: signal_number
    end function

    type(c_funptr) function set_handler(signal_number, handler) bind(c, name='signal')
      import
      integer(c_int), value :: signal_number
      type(c_funptr), value :: handler
    end function
  end interface

contains

  !> Makes SIGUSR2 set is_stop_requested. Some MPI libraries use SIGUSR1 themselves.
  subroutine install_stop_handler()
    type(c_funptr) :: previous_handler
    previous_handler = set_handler(sigusr2, c_funloc(request_stop))
  end subroutine

  subroutine request_stop(signal_number) bind(c)
    integer(c_int), value :: signal_number
    if (signal_number == sigusr2) is_stop_requested = .true.
  end subroutine

  subroutine kill_process()
    if (raise(sigkill) /= 0) error stop 'raise(SIGKILL) failed'
  end subroutine
end module
