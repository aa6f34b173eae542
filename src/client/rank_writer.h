#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "client/epoch/rank_writes.h"
#include "client/rank_catalog.h"
#include "client/session/container_identity.h"
#include "common/identifiers.h"
#include "common/task.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/record.h"
#include "protocol/group_layout.h"

namespace epochstore::client {

struct Context;
struct RankSession;
class RankBuffer;

// One rank in one epoch; see Epoch, ArrayWriter and KeyValueWriter. It runs one task at a time.
// Destroying it before finish(), or cancelling a task that has written part of its records, aborts
// the epoch.
class RankWriter {
 public:
  using Object = RankCatalog::Object;

  RankWriter(Context& context, std::shared_ptr<RankSession> session);
  RankWriter(const RankWriter&) = delete;
  RankWriter& operator=(const RankWriter&) = delete;
  ~RankWriter();

  EpochNumber get_epoch() const;
  ContainerIdentity get_container_identity() const;

  // A key-value object if `requested` is empty.
  Task<Result<Object>> require_object(std::string_view name, std::optional<ArraySpec> requested);
  Task<Result<Object>> require_array(std::string_view name, const ArraySpec& spec);
  Task<Result<Object>> require_key_value(std::string_view name);
  Task<Result<Object>> open_array(std::string_view name);
  Task<Status> delete_object(std::string_view name);
  Task<Result<std::vector<ObjectInfo>>> list_objects();
  Task<Status> set_attribute(std::string_view object_name, std::string_view name,
                             const Attribute& value);
  Task<Status> delete_attribute(std::string_view object_name, std::string_view name);

  Task<Status> write(WritableObject& array, const Selection& selection, const MemoryView& source);
  Task<Status> punch(WritableObject& array, const Selection& selection);
  Task<Status> fetch_spec(WritableObject& array);
  Task<Status> clear(WritableObject& array);
  Task<Status> resize(WritableObject& array, const Shape& shape);

  Task<Status> put(WritableObject& object, std::string_view key, std::string_view value);
  Task<Status> put_many(WritableObject& object, std::span<const KeyValuePair> pairs);
  Task<Status> delete_keys(WritableObject& object, std::span<const std::string> keys);

  // Adds `record` as it is, without a declaration or an entry in the write set.
  Task<Status> add_record(GroupId group, Record record);

  Task<Status> check_conflict(bool uses_default_read_epoch);
  // Sends the remaining records and starts the commit, without waiting. Idempotent.
  void finish();
  // Follows finish() if the application continues meanwhile; see WriteBuffer::size_backlog().
  void size_backlog();
  // finish(), then the decision. An outcome that commit(), abort() or a refused write returns
  // counts as observed, so later epochs of this rank no longer depend on it.
  Task<Result<CommitResult>> commit();
  Task<Status> abort(std::string_view reason);
  // Starts the abort of a rank that has not finished.
  void abort_unfinished(std::string reason);
  // Starts an abort unless the rank has finished, as destruction does.
  void abandon();
  // After an abort by another rank or the coordinator, updates then succeed without effect.
  void defer_abort_to_commit();
  // Whether updates succeed without effect. They must not depend on servers then, whose outage may
  // have caused the abort. Thread-safe.
  bool is_discarding_updates() const;
  // After defer_abort_to_commit(), aborts the epoch but keeps this rank writable. Otherwise does
  // nothing. Returns is_discarding_updates().
  Task<Result<bool>> discard_updates(std::string reason);

  // For EpochTracker::wait_for_decision(), which leaves the outcome unobserved.
  const std::shared_ptr<RankSession>& get_session() const { return session_; }
  Context& get_context() const { return context_; }

 private:
  // Aborts the epoch unless it is dismissed, so that part of a call never commits.
  class PartialUpdateGuard {
   public:
    explicit PartialUpdateGuard(RankWriter& writer) : writer_(&writer) {}
    PartialUpdateGuard(const PartialUpdateGuard&) = delete;
    PartialUpdateGuard& operator=(const PartialUpdateGuard&) = delete;
    ~PartialUpdateGuard();
    void dismiss() { writer_ = nullptr; }

   private:
    RankWriter* writer_;
  };

  bool is_writable() const;
  // Returns why the rank accepts no more records.
  Task<Status> get_closed_error();
  Task<Result<CommitResult>> observe_outcome();
  Status check_object(const WritableObject& object) const;
  // Has a conflict abort the epoch before the job has written all its data. Does not wait.
  void start_conflict_check_if_due();
  bool is_out_of_space() const;
  // Fails if the process is short of memory.
  Task<Status> wait_for_space();
  // Returns the `status` of a read that an update needs. If its servers are unreachable, a
  // checkpoint aborts as it does for an undeliverable batch, and the result is OK.
  Task<Status> discard_updates_on_timeout(Status status);

  // Returns the object as this rank sees it, or null. Declares nothing. An unknown object counts as
  // absent if is_discarding_updates().
  Task<Result<Object>> find_object(std::string_view name);
  // Ignores the rank's own updates. With `needs_spec`, an unknown object is an error.
  Task<Result<Object>> find_stored_object(std::string_view name, bool needs_spec);
  // An aborted checkpoint waits for the servers while the coordinators answer.
  Task<Result<Object>> wait_for_stored_object(std::string_view name);
  Task<Status> redefine_lost_object(const Object& object);
  // Erases what a loss has left under `name`, which does not exist and is about to be created.
  Task<Status> erase_remaining_records(std::string_view name);
  Task<Status> add_tombstones(const WritableObject& object, Record tombstone);
  Task<Status> update_attribute(std::string_view object_name, Record record);
  Task<Status> update_chunks(WritableObject& array, const Selection& selection,
                             const MemoryView* source);
  void add_key_record(WritableObject& object, RecordKind kind, std::string_view key,
                      std::string_view value);

  Context& context_;
  std::shared_ptr<RankSession> session_;
  std::shared_ptr<RankBuffer> buffer_;
  const GroupLayout layout_;
  RankCatalog catalog_;
  RankWrites writes_;
  uint64_t next_conflict_check_bytes_ = uint64_t{1} << 20;
  bool has_lookup_timed_out_ = false;
  std::atomic<bool> is_finished_ = false;
  std::atomic<bool> is_abort_deferred_ = false;
};

}  // namespace epochstore::client
