!> Declarations of epochstore.h and descriptor.c. Internal; programs use the module epochstore.
module epochstore_interface
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: max_rank = 15, run_id_bytes = 33
  integer(c_int32_t), parameter :: text_data_type = 0

  type, bind(c) :: c_client_options
    integer(c_int64_t) :: write_buffer_bytes = 0, unreachable_timeout_ms = 0, connect_timeout_ms = 0
  end type

  type, bind(c) :: c_container_options
    integer(c_int32_t) :: retain_count = 0
    integer(c_int64_t) :: writer_timeout_ms = 0, stall_timeout_ms = 0, epoch_timeout_ms = 0
    type(c_ptr) :: code = c_null_ptr
    integer(c_int32_t) :: group_count = 0
  end type

  type, bind(c) :: c_epoch_options
    type(c_ptr) :: run_id = c_null_ptr
    integer(c_int32_t) :: rank = 0, writer_count = 1
    logical(c_bool) :: independent = .false.
    integer(c_int64_t) :: writer_timeout_ms = 0
  end type

  type, bind(c) :: c_epoch_conditions
    logical(c_bool) :: has_base_epoch = .false.
    integer(c_int64_t) :: base_epoch = 0, owner_generation = 0
    logical(c_bool) :: has_read_epoch = .false.
    integer(c_int64_t) :: read_epoch = 0
    logical(c_bool) :: overwrite = .false.
  end type

  type, bind(c) :: c_takeover
    type(c_ptr) :: snapshot = c_null_ptr
    integer(c_int64_t) :: next_epoch = 0, owner_generation = 0
  end type

  !> The processes of a job, as in epochstore.h. The module epochstore re-exports it.
  type, bind(c) :: epochstore_communicator
    integer(c_int32_t) :: rank = 0, size = 1
    type(c_funptr) :: reduce_max = c_null_funptr
    integer(c_intptr_t) :: context = 0
  end type

  type, bind(c) :: c_checkpointer_options
    logical(c_bool) :: force = .false.
    integer(c_int64_t) :: writer_timeout_ms = 0
  end type

  type, bind(c) :: c_checkpoint_outcome
    integer(c_int64_t) :: epoch = 0
    logical(c_bool) :: is_aborted = .false.
    type(c_ptr) :: abort_reason = c_null_ptr
  end type

  type, bind(c) :: c_snapshot_options
    integer(c_int64_t) :: epoch = 0
    type(c_ptr) :: name = c_null_ptr
    integer(c_int64_t) :: time_to_live_ms = 0
  end type

  type, bind(c) :: c_commit_result
    integer(c_int64_t) :: epoch = 0
    integer(c_int32_t) :: min_copy_count = 0
  end type

  type, bind(c) :: c_array_spec
    integer(c_int32_t) :: data_type = 0, element_bytes = 0
    integer(c_size_t) :: dimension_count = 0
    type(c_ptr) :: shape = c_null_ptr, chunk_shape = c_null_ptr
    type(c_ptr) :: fill_value = c_null_ptr, dimension_names = c_null_ptr
  end type

  type, bind(c) :: c_selection
    integer(c_size_t) :: dimension_count = 0
    type(c_ptr) :: start = c_null_ptr, count = c_null_ptr, step = c_null_ptr
    integer(c_size_t) :: index_count = 0
    type(c_ptr) :: indexes = c_null_ptr
  end type

  type, bind(c) :: c_buffer
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: byte_count = 0
  end type

  !> The address, type, extents and byte strides of a variable, in Fortran's dimension order.
  type, bind(c) :: memory_layout
    type(c_ptr) :: data
    integer(c_int64_t) :: element_bytes
    integer(c_int32_t) :: data_type, dimension_count
    integer(c_int64_t) :: extents(max_rank), strides(max_rank)
  end type

  interface
    subroutine get_memory_layout(values, layout) bind(c, name='epochstore_get_memory_layout')
      import
      type(*), target :: values(..)
      type(memory_layout), intent(out) :: layout
    end subroutine

    !> Without bind(c), it receives the compiler's own descriptor; see descriptor.c.
    logical(c_bool) function epochstore_is_component_array(values)
      import
      type(*), intent(in) :: values(..)
    end function

    pure integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function

    pure type(c_ptr) function c_get_error_message() bind(c, name='epochstore_get_error_message')
      import
    end function

    integer(c_int32_t) function c_generate_run_id(run_id) &
        bind(c, name='epochstore_generate_run_id')
      import
      character(kind=c_char), intent(inout) :: run_id(*)
    end function

    integer(c_int32_t) function c_connect(config_path, options, client) &
        bind(c, name='epochstore_connect')
      import
      character(kind=c_char), intent(in) :: config_path(*)
      type(c_client_options), intent(in) :: options
      type(c_ptr), intent(inout) :: client
    end function

    subroutine c_close_client(client) bind(c, name='epochstore_close_client')
      import
      type(c_ptr), value :: client
    end subroutine

    integer(c_int32_t) function c_create_container(client, name, options, container) &
        bind(c, name='epochstore_create_container')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_container_options), intent(in) :: options
      type(c_ptr), intent(inout) :: container
    end function

    integer(c_int32_t) function c_create_deferred_container(client, name, options, container) &
        bind(c, name='epochstore_create_deferred_container')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_container_options), intent(in) :: options
      type(c_ptr), intent(inout) :: container
    end function

    integer(c_int32_t) function c_set_quota(container, quota_bytes) &
        bind(c, name='epochstore_set_quota')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), value :: quota_bytes
    end function

    integer(c_int32_t) function c_get_quota(container, quota_bytes, used_bytes) &
        bind(c, name='epochstore_get_quota')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), intent(out) :: quota_bytes, used_bytes
    end function

    integer(c_int32_t) function c_open_container(client, name, container) &
        bind(c, name='epochstore_open_container')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: container
    end function

    integer(c_int32_t) function c_get_agent_pid(client, pid) &
        bind(c, name='epochstore_get_agent_pid')
      import
      type(c_ptr), value :: client
      integer(c_int32_t), intent(inout) :: pid
    end function

    integer(c_int32_t) function c_delete_container(client, name) &
        bind(c, name='epochstore_delete_container')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int32_t) function c_force_delete_container(client, name) &
        bind(c, name='epochstore_force_delete_container')
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
    end function

    subroutine c_close_container(container) bind(c, name='epochstore_close_container')
      import
      type(c_ptr), value :: container
    end subroutine

    integer(c_int32_t) function c_get_committed_epoch(container, epoch) &
        bind(c, name='epochstore_get_committed_epoch')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_get_next_epoch(container, epoch) &
        bind(c, name='epochstore_get_next_epoch')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_wait_for_epoch(container, epoch, timeout_ms, committed_epoch) &
        bind(c, name='epochstore_wait_for_epoch')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), value :: epoch, timeout_ms
      integer(c_int64_t), intent(inout) :: committed_epoch
    end function

    integer(c_int32_t) function c_create_named_snapshot(container, name, epoch) &
        bind(c, name='epochstore_create_named_snapshot')
      import
      type(c_ptr), value :: container
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: epoch
    end function

    integer(c_int32_t) function c_delete_named_snapshot(container, name) &
        bind(c, name='epochstore_delete_named_snapshot')
      import
      type(c_ptr), value :: container
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int32_t) function c_start_checkpointer(container, communicator, options, &
        time_to_live_ms, handle) bind(c, name='epochstore_start_checkpointer_with_time_to_live')
      import
      type(c_ptr), value :: container
      type(epochstore_communicator), intent(in), optional :: communicator
      type(c_checkpointer_options), intent(in) :: options
      integer(c_int64_t), value :: time_to_live_ms
      type(c_ptr), intent(inout) :: handle
    end function

    integer(c_int32_t) function c_get_restart_epoch(checkpointer, epoch) &
        bind(c, name='epochstore_get_restart_epoch')
      import
      type(c_ptr), value :: checkpointer
      integer(c_int64_t), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_open_restart(checkpointer, snapshot) &
        bind(c, name='epochstore_open_restart')
      import
      type(c_ptr), value :: checkpointer
      type(c_ptr), intent(inout) :: snapshot
    end function

    integer(c_int32_t) function c_finish_restart(checkpointer) &
        bind(c, name='epochstore_finish_restart')
      import
      type(c_ptr), value :: checkpointer
    end function

    integer(c_int32_t) function c_open_checkpoint(checkpointer, epoch, is_full) &
        bind(c, name='epochstore_open_checkpoint')
      import
      type(c_ptr), value :: checkpointer
      type(c_ptr), intent(inout) :: epoch
      logical(c_bool), intent(inout), optional :: is_full
    end function

    integer(c_int32_t) function c_wait_for_checkpoint(checkpointer, outcome) &
        bind(c, name='epochstore_wait_for_checkpoint')
      import
      type(c_ptr), value :: checkpointer
      type(c_checkpoint_outcome), intent(inout) :: outcome
    end function

    integer(c_int32_t) function c_finish_run(checkpointer) &
        bind(c, name='epochstore_finish_run')
      import
      type(c_ptr), value :: checkpointer
    end function

    subroutine c_close_checkpointer(checkpointer) bind(c, name='epochstore_close_checkpointer')
      import
      type(c_ptr), value :: checkpointer
    end subroutine

    integer(c_int32_t) function c_take_over(container, run_id, force, time_to_live_ms, takeover) &
        bind(c, name='epochstore_take_over_with_time_to_live')
      import
      type(c_ptr), value :: container
      character(kind=c_char), intent(in) :: run_id(*)
      logical(c_bool), value :: force
      integer(c_int64_t), value :: time_to_live_ms
      type(c_takeover), intent(inout) :: takeover
    end function

    integer(c_int32_t) function c_release_ownership(container, run_id, owner_generation) &
        bind(c, name='epochstore_release_ownership')
      import
      type(c_ptr), value :: container
      character(kind=c_char), intent(in) :: run_id(*)
      integer(c_int64_t), value :: owner_generation
    end function

    integer(c_int32_t) function c_rollback(container, source, communicator, force, decision) &
        bind(c, name='epochstore_rollback')
      import
      type(c_ptr), value :: container, source
      type(epochstore_communicator), intent(in), optional :: communicator
      logical(c_bool), value :: force
      type(c_commit_result), intent(inout) :: decision
    end function

    integer(c_int32_t) function c_rollback_omitting_lost(container, source, communicator, force, &
        decision) bind(c, name='epochstore_rollback_omitting_lost')
      import
      type(c_ptr), value :: container, source
      type(epochstore_communicator), intent(in), optional :: communicator
      logical(c_bool), value :: force
      type(c_commit_result), intent(inout) :: decision
    end function

    integer(c_int32_t) function c_open_epoch(container, number, options, conditions, epoch) &
        bind(c, name='epochstore_open_conditional_epoch')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), value :: number
      type(c_epoch_options), intent(in) :: options
      type(c_epoch_conditions), intent(in) :: conditions
      type(c_ptr), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_commit(epoch, decision) bind(c, name='epochstore_commit')
      import
      type(c_ptr), value :: epoch
      type(c_commit_result), intent(inout) :: decision
    end function

    integer(c_int32_t) function c_commit_async(epoch) bind(c, name='epochstore_commit_async')
      import
      type(c_ptr), value :: epoch
    end function

    integer(c_int32_t) function c_poll_commit(epoch, is_ready) &
        bind(c, name='epochstore_poll_commit')
      import
      type(c_ptr), value :: epoch
      logical(c_bool), intent(inout) :: is_ready
    end function

    integer(c_int32_t) function c_abort(epoch, reason) bind(c, name='epochstore_abort')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: reason(*)
    end function

    subroutine c_close_epoch(epoch) bind(c, name='epochstore_close_epoch')
      import
      type(c_ptr), value :: epoch
    end subroutine

    integer(c_int32_t) function c_require_array(epoch, name, spec, writer) &
        bind(c, name='epochstore_require_array')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: name(*)
      type(c_array_spec), intent(in) :: spec
      type(c_ptr), intent(inout) :: writer
    end function

    integer(c_int32_t) function c_require_array_with_compression(epoch, name, spec, compression, &
        writer) bind(c, name='epochstore_require_array_with_compression')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: name(*)
      type(c_array_spec), intent(in) :: spec
      logical(c_bool), value :: compression
      type(c_ptr), intent(inout) :: writer
    end function

    integer(c_int32_t) function c_open_array_writer(epoch, name, writer) &
        bind(c, name='epochstore_open_array_writer')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: writer
    end function

    integer(c_int32_t) function c_get_writer_spec(writer, spec) &
        bind(c, name='epochstore_get_writer_spec')
      import
      type(c_ptr), value :: writer
      type(c_array_spec), intent(inout) :: spec
    end function

    integer(c_int32_t) function c_write_array(writer, selection, data, byte_count, strides) &
        bind(c, name='epochstore_write_array')
      import
      type(c_ptr), value :: writer, data
      type(c_selection), intent(in) :: selection
      integer(c_size_t), value :: byte_count
      integer(c_int64_t), intent(in) :: strides(*)
    end function

    integer(c_int32_t) function c_punch_array(writer, selection) &
        bind(c, name='epochstore_punch_array')
      import
      type(c_ptr), value :: writer
      type(c_selection), intent(in) :: selection
    end function

    integer(c_int32_t) function c_clear_array(writer) bind(c, name='epochstore_clear_array')
      import
      type(c_ptr), value :: writer
    end function

    integer(c_int32_t) function c_resize_array(writer, dimension_count, shape) &
        bind(c, name='epochstore_resize_array')
      import
      type(c_ptr), value :: writer
      integer(c_size_t), value :: dimension_count
      integer(c_int64_t), intent(in) :: shape(*)
    end function

    integer(c_int32_t) function c_require_key_value(epoch, name, writer) &
        bind(c, name='epochstore_require_key_value')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: writer
    end function

    integer(c_int32_t) function c_put_value(writer, key, key_bytes, data, byte_count) &
        bind(c, name='epochstore_put_value')
      import
      type(c_ptr), value :: writer, data
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: key_bytes, byte_count
    end function

    integer(c_int32_t) function c_delete_key(writer, key, key_bytes) &
        bind(c, name='epochstore_delete_key')
      import
      type(c_ptr), value :: writer
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: key_bytes
    end function

    integer(c_int32_t) function c_delete_object(epoch, name) &
        bind(c, name='epochstore_delete_object')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int32_t) function c_set_attribute(epoch, object_name, name, data_type, is_scalar, &
        data, byte_count) bind(c, name='epochstore_set_attribute')
      import
      type(c_ptr), value :: epoch, data
      character(kind=c_char), intent(in) :: object_name(*), name(*)
      integer(c_int32_t), value :: data_type
      logical(c_bool), value :: is_scalar
      integer(c_size_t), value :: byte_count
    end function

    integer(c_int32_t) function c_delete_attribute(epoch, object_name, name) &
        bind(c, name='epochstore_delete_attribute')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: object_name(*), name(*)
    end function

    integer(c_int32_t) function c_add_files(epoch, directory, paths, path_count, mode) &
        bind(c, name='epochstore_add_files')
      import
      type(c_ptr), value :: epoch
      character(kind=c_char), intent(in) :: directory(*)
      type(c_ptr), intent(in) :: paths(*)
      integer(c_size_t), value :: path_count
      integer(c_int32_t), value :: mode
    end function

    integer(c_int32_t) function c_restore_files(snapshot, directory, paths, path_count, &
        allow_earlier_epoch) bind(c, name='epochstore_restore_files')
      import
      type(c_ptr), value :: snapshot
      character(kind=c_char), intent(in) :: directory(*)
      type(c_ptr), intent(in) :: paths(*)
      integer(c_size_t), value :: path_count
      logical(c_bool), value :: allow_earlier_epoch
    end function

    integer(c_int32_t) function c_acquire_snapshot(container, options, snapshot) &
        bind(c, name='epochstore_acquire_snapshot')
      import
      type(c_ptr), value :: container
      type(c_snapshot_options), intent(in) :: options
      type(c_ptr), intent(inout) :: snapshot
    end function

    integer(c_int32_t) function c_borrow_snapshot(container, epoch, snapshot) &
        bind(c, name='epochstore_borrow_snapshot')
      import
      type(c_ptr), value :: container
      integer(c_int64_t), value :: epoch
      type(c_ptr), intent(inout) :: snapshot
    end function

    integer(c_int32_t) function c_get_snapshot_epoch(snapshot, epoch) &
        bind(c, name='epochstore_get_snapshot_epoch')
      import
      type(c_ptr), value :: snapshot
      integer(c_int64_t), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_get_write_epoch(snapshot, name, epoch) &
        bind(c, name='epochstore_get_write_epoch')
      import
      type(c_ptr), value :: snapshot
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(inout) :: epoch
    end function

    integer(c_int32_t) function c_release_snapshot(snapshot) &
        bind(c, name='epochstore_release_snapshot')
      import
      type(c_ptr), value :: snapshot
    end function

    integer(c_int32_t) function c_renew_snapshot(snapshot, time_to_live_ms) &
        bind(c, name='epochstore_renew_snapshot')
      import
      type(c_ptr), value :: snapshot
      integer(c_int64_t), value :: time_to_live_ms
    end function

    subroutine c_close_snapshot(snapshot) bind(c, name='epochstore_close_snapshot')
      import
      type(c_ptr), value :: snapshot
    end subroutine

    integer(c_int32_t) function c_get_attribute(snapshot, object_name, name, data_type, buffer) &
        bind(c, name='epochstore_get_attribute')
      import
      type(c_ptr), value :: snapshot
      character(kind=c_char), intent(in) :: object_name(*), name(*)
      integer(c_int32_t), intent(inout) :: data_type
      type(c_buffer), intent(inout) :: buffer
    end function

    integer(c_int32_t) function c_open_array(snapshot, name, reader) &
        bind(c, name='epochstore_open_array')
      import
      type(c_ptr), value :: snapshot
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: reader
    end function

    integer(c_int32_t) function c_get_reader_spec(reader, spec) &
        bind(c, name='epochstore_get_reader_spec')
      import
      type(c_ptr), value :: reader
      type(c_array_spec), intent(inout) :: spec
    end function

    integer(c_int32_t) function c_read_array(reader, selection, data, byte_count, strides) &
        bind(c, name='epochstore_read_array')
      import
      type(c_ptr), value :: reader, data
      type(c_selection), intent(in) :: selection
      integer(c_size_t), value :: byte_count
      integer(c_int64_t), intent(in) :: strides(*)
    end function

    integer(c_int32_t) function c_queue_read(reader, selection, data, byte_count, strides) &
        bind(c, name='epochstore_queue_read')
      import
      type(c_ptr), value :: reader, data
      type(c_selection), intent(in) :: selection
      integer(c_size_t), value :: byte_count
      integer(c_int64_t), intent(in) :: strides(*)
    end function

    integer(c_int32_t) function c_run_queued_reads(snapshot) &
        bind(c, name='epochstore_run_queued_reads')
      import
      type(c_ptr), value :: snapshot
    end function

    integer(c_int32_t) function c_open_key_value(snapshot, name, reader) &
        bind(c, name='epochstore_open_key_value')
      import
      type(c_ptr), value :: snapshot
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: reader
    end function

    integer(c_int32_t) function c_get_value(reader, key, key_bytes, buffer) &
        bind(c, name='epochstore_get_value')
      import
      type(c_ptr), value :: reader
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: key_bytes
      type(c_buffer), intent(inout) :: buffer
    end function

    subroutine c_free(data) bind(c, name='epochstore_free')
      import
      type(c_ptr), value :: data
    end subroutine
  end interface
end module
