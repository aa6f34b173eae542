// The C API. Within one major version of libepochstore.so, functions are only added, and no
// signature, structure or constant changes.
//
// A function that returns epochstore_status returns EPOCHSTORE_OK or an error code, and writes its
// output parameters only on success. Names are NUL-terminated UTF-8. In an options structure, 0 or
// NULL selects the default; so does a NULL pointer to the structure. An epoch, its writers and its
// checkpointer are used by one thread at a time; all other handles are thread-safe.

#ifndef EPOCHSTORE_EPOCHSTORE_H
#define EPOCHSTORE_EPOCHSTORE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef int32_t epochstore_status;
enum {
  EPOCHSTORE_OK = 0,
  EPOCHSTORE_INVALID_ARGUMENT = 1,
  EPOCHSTORE_NOT_FOUND = 2,
  EPOCHSTORE_ALREADY_EXISTS = 3,
  EPOCHSTORE_CONFLICT = 4,
  EPOCHSTORE_EPOCH_CLOSED = 5,
  EPOCHSTORE_EPOCH_ABORTED = 6,
  EPOCHSTORE_SNAPSHOT_RELEASED = 7,
  EPOCHSTORE_PERMISSION_DENIED = 8,
  EPOCHSTORE_UNAVAILABLE = 9,
  EPOCHSTORE_TIMEOUT = 10,
  EPOCHSTORE_NO_SPACE = 11,
  EPOCHSTORE_CORRUPTION = 12,
  EPOCHSTORE_IO_ERROR = 13,
  EPOCHSTORE_LIMIT_EXCEEDED = 14,
  EPOCHSTORE_VERSION_MISMATCH = 15,
  EPOCHSTORE_INTERRUPTED = 16,
  EPOCHSTORE_DATA_LOST = 18,
  EPOCHSTORE_FENCED = 19
};

typedef int32_t epochstore_data_type;
enum {
  EPOCHSTORE_TEXT = 0,  // Attributes only.
  EPOCHSTORE_INT8 = 1,
  EPOCHSTORE_INT16 = 2,
  EPOCHSTORE_INT32 = 3,
  EPOCHSTORE_INT64 = 4,
  EPOCHSTORE_UINT8 = 5,
  EPOCHSTORE_UINT16 = 6,
  EPOCHSTORE_UINT32 = 7,
  EPOCHSTORE_UINT64 = 8,
  EPOCHSTORE_FLOAT16 = 9,
  EPOCHSTORE_FLOAT32 = 10,
  EPOCHSTORE_FLOAT64 = 11,
  EPOCHSTORE_COMPLEX64 = 12,
  EPOCHSTORE_COMPLEX128 = 13,
  EPOCHSTORE_BOOL = 14,
  EPOCHSTORE_BYTES = 15
};

// How epochstore_add_files() reads its files. The last two are only for a checkpointer's epoch.
typedef int32_t epochstore_file_mode;
enum {
  EPOCHSTORE_COPY_FILES = 0,  // This rank reads them before the call returns.
  // Collective: all ranks see the same files, and each reads a share, between two barriers.
  EPOCHSTORE_SHARED_FILES = 1,
  // The call only renames them, within the directory. A library thread uploads them after
  // epochstore_commit_async(), and deletes them after the decision.
  EPOCHSTORE_MOVE_FILES = 2
};

enum { EPOCHSTORE_RUN_ID_BYTES = 33, EPOCHSTORE_MAX_AGE_RULE_COUNT = 8 };

// The caller closes these five, in any order.
typedef struct epochstore_client epochstore_client;
typedef struct epochstore_container epochstore_container;
typedef struct epochstore_checkpointer epochstore_checkpointer;
typedef struct epochstore_epoch epochstore_epoch;
typedef struct epochstore_snapshot epochstore_snapshot;
// These belong to their epoch or snapshot, and are valid until it is closed.
typedef struct epochstore_array_writer epochstore_array_writer;
typedef struct epochstore_key_value_writer epochstore_key_value_writer;
typedef struct epochstore_array_reader epochstore_array_reader;
typedef struct epochstore_key_value_reader epochstore_key_value_reader;

typedef struct epochstore_client_options {
  uint64_t write_buffer_bytes;
  uint64_t unreachable_timeout_ms;
  uint64_t connect_timeout_ms;
} epochstore_client_options;

typedef struct epochstore_container_options {
  uint32_t retain_count;
  uint64_t writer_timeout_ms;
  uint64_t stall_timeout_ms;
  uint64_t epoch_timeout_ms;
  const char* code;      // An erasure code such as "8+2". NULL: three full copies.
  uint32_t group_count;  // How many groups hold the container. 0: all.
} epochstore_container_options;

// Retains the first epoch that commits in each interval, for the duration.
typedef struct epochstore_age_rule {
  uint64_t interval_ms;
  uint64_t duration_ms;
} epochstore_age_rule;

// `run_id` and `writer_count` have no default.
typedef struct epochstore_epoch_options {
  const char* run_id;  // Unique per job launch, equal on all ranks.
  uint32_t rank;
  uint32_t writer_count;
  bool independent;  // The epoch, such as a full checkpoint, is no increment to earlier ones.
  uint64_t writer_timeout_ms;
} epochstore_epoch_options;

// Set at most one of `has_base_epoch`, `has_read_epoch` and `overwrite`.
typedef struct epochstore_epoch_conditions {
  // The epoch aborts if another run has updated anything after `base_epoch`.
  bool has_base_epoch;
  uint64_t base_epoch;
  uint64_t owner_generation;  // Of this run's takeover. The join fails after any later one.
  // The epoch aborts if another run has updated one of its arrays, keys or attributes after
  // `read_epoch`. The default is 0, or for the owner the epoch of its takeover.
  bool has_read_epoch;
  uint64_t read_epoch;
  bool overwrite;  // Uses the highest committed epoch at the join as `read_epoch`.
} epochstore_epoch_conditions;

typedef struct epochstore_takeover {
  epochstore_snapshot* snapshot;  // The epoch to restart from. The caller closes it.
  uint64_t next_epoch;
  uint64_t owner_generation;
} epochstore_takeover;

// The processes of a job; epochstore_mpi.h derives it from an MPI communicator.
typedef struct epochstore_communicator {
  uint32_t rank;
  uint32_t size;
  // Collective: replaces each value by its maximum over all ranks, and returns 0 on success.
  int (*reduce_max)(intptr_t context, int64_t* values, size_t value_count);
  intptr_t context;
} epochstore_communicator;

typedef struct epochstore_checkpointer_options {
  bool force;  // Also fences an owner that is alive.
  uint64_t writer_timeout_ms;
} epochstore_checkpointer_options;

typedef struct epochstore_checkpoint_outcome {
  uint64_t epoch;  // 0 before the first checkpoint.
  bool is_aborted;
  const char* abort_reason;  // Valid until the next call with the checkpointer.
} epochstore_checkpoint_outcome;

// At most one of `epoch` and `name`. With neither, the highest committed epoch is pinned.
typedef struct epochstore_snapshot_options {
  uint64_t epoch;
  const char* name;
  uint64_t time_to_live_ms;
} epochstore_snapshot_options;

typedef struct epochstore_commit_result {
  uint64_t epoch;
  uint32_t min_copy_count;
} epochstore_commit_result;

// Arrays are row-major.
typedef struct epochstore_array_spec {
  epochstore_data_type data_type;
  uint32_t element_bytes;  // Required for EPOCHSTORE_BYTES; otherwise derived.
  size_t dimension_count;
  const uint64_t* shape;
  const uint64_t* chunk_shape;         // NULL: the stored one, or an automatic one.
  const void* fill_value;              // One element. NULL: the stored one, or 0.
  const char* const* dimension_names;  // NULL, or one per dimension.
} epochstore_array_spec;

// If `indexes` is NULL, the elements start[d] + i * step[d] for i < count[d]. Otherwise
// `index_count` row-major element indexes. A NULL pointer to a selection means the whole array.
typedef struct epochstore_selection {
  size_t dimension_count;
  const uint64_t* start;
  const uint64_t* count;
  const uint64_t* step;  // NULL: 1 in every dimension.
  size_t index_count;
  const uint64_t* indexes;
} epochstore_selection;

// The caller frees `data` with epochstore_free(). A NUL byte follows the `byte_count` bytes.
typedef struct epochstore_buffer {
  char* data;
  size_t byte_count;
} epochstore_buffer;

// Receives one name or key, followed by a NUL byte. Returning false ends the listing.
typedef bool (*epochstore_name_callback)(void* context, const char* name, size_t name_bytes);
// The same for a named snapshot, and for a retained epoch, whose time is 0 if it is unknown.
typedef bool (*epochstore_snapshot_callback)(void* context, const char* name, size_t name_bytes,
                                             uint64_t epoch);
typedef bool (*epochstore_epoch_callback)(void* context, uint64_t epoch, int64_t commit_unix_ms);

// Returns the message of the calling thread's last failed call. It is valid until the next one.
const char* epochstore_get_error_message(void);
// For bindings on top of this API: sets that message, and returns EPOCHSTORE_INVALID_ARGUMENT.
epochstore_status epochstore_report_invalid_argument(const char* message);
void epochstore_free(void* data);
// Writes a random, NUL-terminated run_id of EPOCHSTORE_RUN_ID_BYTES bytes.
epochstore_status epochstore_generate_run_id(char* run_id);

// A NULL or empty `config_path` means the value of EPOCHSTORE_CONFIG.
epochstore_status epochstore_connect(const char* config_path,
                                     const epochstore_client_options* options,
                                     epochstore_client** client);
void epochstore_close_client(epochstore_client* client);

// The process id of the host agent that `client` uses now, or 0 if it connects to the servers
// directly.
epochstore_status epochstore_get_agent_pid(const epochstore_client* client, int32_t* pid);

epochstore_status epochstore_create_container(const epochstore_client* client, const char* name,
                                              const epochstore_container_options* options,
                                              epochstore_container** container);
// Creates a container whose commits have two copies; the servers make the third afterwards.
epochstore_status epochstore_create_deferred_container(const epochstore_client* client,
                                                       const char* name,
                                                       const epochstore_container_options* options,
                                                       epochstore_container** container);
epochstore_status epochstore_open_container(const epochstore_client* client, const char* name,
                                            epochstore_container** container);
epochstore_status epochstore_list_containers(const epochstore_client* client,
                                             epochstore_name_callback callback, void* context);
// Refused while the container has pins, named snapshots or open epochs.
epochstore_status epochstore_delete_container(const epochstore_client* client, const char* name);
// Refused only while it has pins.
epochstore_status epochstore_force_delete_container(const epochstore_client* client,
                                                    const char* name);
void epochstore_close_container(epochstore_container* container);

// Yields 0 before the first commit.
epochstore_status epochstore_get_committed_epoch(const epochstore_container* container,
                                                 uint64_t* epoch);
epochstore_status epochstore_get_next_epoch(const epochstore_container* container, uint64_t* epoch);
// Waits until the highest committed epoch is at least `epoch`. A negative timeout is infinite.
epochstore_status epochstore_wait_for_epoch(const epochstore_container* container, uint64_t epoch,
                                            int64_t timeout_ms, uint64_t* committed_epoch);
// `epoch` 0 means the highest committed one.
epochstore_status epochstore_create_named_snapshot(const epochstore_container* container,
                                                   const char* name, uint64_t epoch);
epochstore_status epochstore_delete_named_snapshot(const epochstore_container* container,
                                                   const char* name);
// In ascending order of names, and of epochs.
epochstore_status epochstore_list_named_snapshots(const epochstore_container* container,
                                                  epochstore_snapshot_callback callback,
                                                  void* context);
epochstore_status epochstore_list_retained_epochs(const epochstore_container* container,
                                                  epochstore_epoch_callback callback,
                                                  void* context);
// Retains the newest `retain_count` epochs and those of `rules`, and releases the others at once,
// unless they are pinned or named. Needs the cluster key.
epochstore_status epochstore_set_retention(const epochstore_container* container,
                                           uint32_t retain_count, const epochstore_age_rule* rules,
                                           size_t rule_count);
// `rules` has room for EPOCHSTORE_MAX_AGE_RULE_COUNT elements.
epochstore_status epochstore_get_retention(const epochstore_container* container,
                                           uint32_t* retain_count, epochstore_age_rule* rules,
                                           size_t* rule_count);
// An epoch that writes data aborts if its bytes and the container's used bytes together exceed
// `quota_bytes`. 0 removes the quota. Needs the cluster key.
epochstore_status epochstore_set_quota(const epochstore_container* container, uint64_t quota_bytes);
// `used_bytes` estimates one copy of the retained epochs, after compression.
epochstore_status epochstore_get_quota(const epochstore_container* container, uint64_t* quota_bytes,
                                       uint64_t* used_bytes);

// A checkpointer takes the container over, restarts a job and numbers its epochs. All ranks call
// the collective functions in the same order, and get the same result. EPOCHSTORE_FENCED means that
// another launch has taken over: the job must stop.

// Collective; call it once per launch. A NULL `communicator` means a single process. Its context
// must outlive the checkpointer, so MPI programs call epochstore_start_mpi_checkpointer().
epochstore_status epochstore_start_checkpointer(const epochstore_container* container,
                                                const epochstore_communicator* communicator,
                                                const epochstore_checkpointer_options* options,
                                                epochstore_checkpointer** checkpointer);
// The same, but the pin of the restart epoch expires after `restart_time_to_live_ms` (0: never), so
// that a launch that is killed during its restart on another host does not leak it.
epochstore_status epochstore_start_checkpointer_with_time_to_live(
    const epochstore_container* container, const epochstore_communicator* communicator,
    const epochstore_checkpointer_options* options, uint64_t restart_time_to_live_ms,
    epochstore_checkpointer** checkpointer);
// Yields 0 if the container has no epoch to restart from.
epochstore_status epochstore_get_restart_epoch(const epochstore_checkpointer* checkpointer,
                                               uint64_t* epoch);
// Yields a snapshot of that epoch, which is readable until epochstore_finish_restart().
epochstore_status epochstore_open_restart(const epochstore_checkpointer* checkpointer,
                                          epochstore_snapshot** snapshot);
// Collective: releases the restart epoch.
epochstore_status epochstore_finish_restart(epochstore_checkpointer* checkpointer);
// Collective: waits for the previous checkpoint, and joins the next epoch. Write to it, then call
// epochstore_commit_async() and close it. If it aborts, the writes succeed without effect. With a
// NULL `is_full` the checkpoint is full; otherwise it is incremental unless that is set to true.
epochstore_status epochstore_open_checkpoint(epochstore_checkpointer* checkpointer,
                                             epochstore_epoch** epoch, bool* is_full);
// Collective: waits for the decision on the last checkpoint. An abort is not an error.
epochstore_status epochstore_wait_for_checkpoint(epochstore_checkpointer* checkpointer,
                                                 epochstore_checkpoint_outcome* outcome);
// Collective: waits for the last checkpoint, and gives up the container. Fails if that checkpoint
// aborted and epochstore_wait_for_checkpoint() has not reported it.
epochstore_status epochstore_finish_run(epochstore_checkpointer* checkpointer);
// Makes epochstore_close_checkpointer() call `finalizer` with `context`, to free the communicator.
epochstore_status epochstore_set_checkpointer_finalizer(epochstore_checkpointer* checkpointer,
                                                        void (*finalizer)(intptr_t context),
                                                        intptr_t context);
void epochstore_close_checkpointer(epochstore_checkpointer* checkpointer);

// Makes a run the owner, aborts all undecided epochs, and fences their runs and the previous owner.
// Without `force`, fails with EPOCHSTORE_CONFLICT while that owner is alive.
epochstore_status epochstore_take_over(const epochstore_container* container, const char* run_id,
                                       bool force, epochstore_takeover* takeover);
// The same, but the snapshot's pin expires after `restart_time_to_live_ms` (0: never).
epochstore_status epochstore_take_over_with_time_to_live(const epochstore_container* container,
                                                         const char* run_id, bool force,
                                                         uint64_t restart_time_to_live_ms,
                                                         epochstore_takeover* takeover);
// Lets other runs write although this process lives on.
epochstore_status epochstore_release_ownership(const epochstore_container* container,
                                               const char* run_id, uint64_t owner_generation);
// Takes `container` over, and commits a new epoch whose contents equal those of `source`, which may
// belong to another container. Collective: each rank passes a snapshot of the same epoch, and
// copies a share of it. A NULL `communicator` means this process. `result` may be NULL.
epochstore_status epochstore_rollback(const epochstore_container* container,
                                      const epochstore_snapshot* source,
                                      const epochstore_communicator* communicator, bool force,
                                      epochstore_commit_result* result);
// The same, but leaves out the objects, attributes and keys that `source` has lost, and lists them
// on standard error.
epochstore_status epochstore_rollback_omitting_lost(const epochstore_container* container,
                                                    const epochstore_snapshot* source,
                                                    const epochstore_communicator* communicator,
                                                    bool force, epochstore_commit_result* result);

epochstore_status epochstore_open_epoch(const epochstore_container* container, uint64_t number,
                                        const epochstore_epoch_options* options,
                                        epochstore_epoch** epoch);
epochstore_status epochstore_open_conditional_epoch(const epochstore_container* container,
                                                    uint64_t number,
                                                    const epochstore_epoch_options* options,
                                                    const epochstore_epoch_conditions* conditions,
                                                    epochstore_epoch** epoch);
// Finishes this rank if it has not finished, and waits for the decision. `result` may be NULL.
epochstore_status epochstore_commit(epochstore_epoch* epoch, epochstore_commit_result* result);
// Finishes this rank without waiting. epochstore_commit() later returns the decision.
epochstore_status epochstore_commit_async(epochstore_epoch* epoch);
// After epochstore_commit_async(), yields whether its outcome is known.
epochstore_status epochstore_poll_commit(const epochstore_epoch* epoch, bool* is_ready);
// `reason` may be NULL.
epochstore_status epochstore_abort(epochstore_epoch* epoch, const char* reason);
// Aborts the epoch if this rank has not finished.
void epochstore_close_epoch(epochstore_epoch* epoch);

epochstore_status epochstore_require_array(epochstore_epoch* epoch, const char* name,
                                           const epochstore_array_spec* spec,
                                           epochstore_array_writer** writer);
// Also turns the array's lossless compression off or on. Otherwise it is as stored, or on.
epochstore_status epochstore_require_array_with_compression(epochstore_epoch* epoch,
                                                            const char* name,
                                                            const epochstore_array_spec* spec,
                                                            bool compression,
                                                            epochstore_array_writer** writer);
epochstore_status epochstore_open_array_writer(epochstore_epoch* epoch, const char* name,
                                               epochstore_array_writer** writer);
// The pointers in `spec` are valid until the array is resized, deleted or opened again.
epochstore_status epochstore_get_writer_spec(epochstore_array_writer* writer,
                                             epochstore_array_spec* spec);
// `data` points to the first selected element, and `byte_count` is the size of the selected
// elements. `strides` holds the byte distance between neighbours in each dimension of the
// selection, or is NULL for contiguous data. The data is copied before the call returns.
epochstore_status epochstore_write_array(epochstore_array_writer* writer,
                                         const epochstore_selection* selection, const void* data,
                                         size_t byte_count, const int64_t* strides);
epochstore_status epochstore_punch_array(epochstore_array_writer* writer,
                                         const epochstore_selection* selection);
// Declares that this epoch replaces the array: elements that no rank writes in it read as the fill
// value. It erases this rank's earlier writes, but not other ranks'. One rank's call suffices.
epochstore_status epochstore_clear_array(epochstore_array_writer* writer);
epochstore_status epochstore_resize_array(epochstore_array_writer* writer, size_t dimension_count,
                                          const uint64_t* shape);

epochstore_status epochstore_require_key_value(epochstore_epoch* epoch, const char* name,
                                               epochstore_key_value_writer** writer);
epochstore_status epochstore_put_value(epochstore_key_value_writer* writer, const char* key,
                                       size_t key_bytes, const void* value, size_t value_bytes);
epochstore_status epochstore_delete_key(epochstore_key_value_writer* writer, const char* key,
                                        size_t key_bytes);

// Adds the closed files that `paths` select below `directory`: each is a relative path, "." or a
// pattern, and must match a file. The files of all ranks replace those of earlier epochs. Any
// failure aborts the epoch, as do different contents under one path.
epochstore_status epochstore_add_files(epochstore_epoch* epoch, const char* directory,
                                       const char* const* paths, size_t path_count,
                                       epochstore_file_mode mode);

epochstore_status epochstore_delete_object(epochstore_epoch* epoch, const char* name);
// An empty `object_name` means the container. `is_scalar` tells a number from a vector of one.
epochstore_status epochstore_set_attribute(epochstore_epoch* epoch, const char* object_name,
                                           const char* name, epochstore_data_type data_type,
                                           bool is_scalar, const void* data, size_t byte_count);
epochstore_status epochstore_delete_attribute(epochstore_epoch* epoch, const char* object_name,
                                              const char* name);

epochstore_status epochstore_acquire_snapshot(const epochstore_container* container,
                                              const epochstore_snapshot_options* options,
                                              epochstore_snapshot** snapshot);
// Pins `epoch` like epochstore_acquire_snapshot(), but epoch 0 yields an empty snapshot.
epochstore_status epochstore_borrow_snapshot(const epochstore_container* container, uint64_t epoch,
                                             epochstore_snapshot** snapshot);
epochstore_status epochstore_get_snapshot_epoch(const epochstore_snapshot* snapshot,
                                                uint64_t* epoch);
// Ends the pin; later reads fail with EPOCHSTORE_SNAPSHOT_RELEASED. Idempotent. If reads were
// queued but never run, it ends the pin and fails with EPOCHSTORE_INVALID_ARGUMENT.
epochstore_status epochstore_release_snapshot(epochstore_snapshot* snapshot);
// Keeps the pin for at least `time_to_live_ms` from now; 0 means that of its options.
epochstore_status epochstore_renew_snapshot(const epochstore_snapshot* snapshot,
                                            uint64_t time_to_live_ms);
// Ends the pin if it has not ended.
void epochstore_close_snapshot(epochstore_snapshot* snapshot);

// `prefix` may be NULL.
epochstore_status epochstore_list_objects(const epochstore_snapshot* snapshot, const char* prefix,
                                          epochstore_name_callback callback, void* context);
// Yields the last epoch that required or updated the object `name`, or 0 if that is unknown. After
// a clone or import, an earlier epoch of the source is a negative int64_t.
epochstore_status epochstore_get_write_epoch(const epochstore_snapshot* snapshot, const char* name,
                                             uint64_t* epoch);
epochstore_status epochstore_get_attribute(const epochstore_snapshot* snapshot,
                                           const char* object_name, const char* name,
                                           epochstore_data_type* data_type,
                                           epochstore_buffer* value);

// Writes the files that `paths` select, as in epochstore_add_files(), below `directory`. Processes
// of one host that share it fetch each file once. Fails with EPOCHSTORE_CONFLICT if one exists with
// other contents, and with EPOCHSTORE_NOT_FOUND if an earlier epoch stored the files, unless
// `allow_earlier_epoch`.
epochstore_status epochstore_restore_files(const epochstore_snapshot* snapshot,
                                           const char* directory, const char* const* paths,
                                           size_t path_count, bool allow_earlier_epoch);

epochstore_status epochstore_open_array(epochstore_snapshot* snapshot, const char* name,
                                        const epochstore_array_reader** reader);
// The pointers in `spec` are valid until the snapshot is closed.
epochstore_status epochstore_get_reader_spec(const epochstore_array_reader* reader,
                                             epochstore_array_spec* spec);
// `data`, `byte_count` and `strides` are as in epochstore_write_array().
epochstore_status epochstore_read_array(const epochstore_array_reader* reader,
                                        const epochstore_selection* selection, void* data,
                                        size_t byte_count, const int64_t* strides);
// Queues such a read in the reader's snapshot. Only `data` must stay valid, until
// epochstore_run_queued_reads() has returned.
epochstore_status epochstore_queue_read(const epochstore_array_reader* reader,
                                        const epochstore_selection* selection, void* data,
                                        size_t byte_count, const int64_t* strides);
// Concurrently makes the reads that any thread has queued. A failure drops them, and also fails the
// next call of each thread that queued one. A repeated call fails until they are queued again.
epochstore_status epochstore_run_queued_reads(epochstore_snapshot* snapshot);

epochstore_status epochstore_open_key_value(epochstore_snapshot* snapshot, const char* name,
                                            const epochstore_key_value_reader** reader);
// Fails with EPOCHSTORE_NOT_FOUND if the key is absent.
epochstore_status epochstore_get_value(const epochstore_key_value_reader* reader, const char* key,
                                       size_t key_bytes, epochstore_buffer* value);
// Lists the keys that start with `prefix`, in ascending byte order.
epochstore_status epochstore_list_keys(const epochstore_key_value_reader* reader,
                                       const char* prefix, size_t prefix_bytes,
                                       epochstore_name_callback callback, void* context);

#ifdef __cplusplus
}
#endif

#endif  // EPOCHSTORE_EPOCHSTORE_H
