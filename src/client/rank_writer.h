#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "client/session/container_identity.h"
#include "client/write/declarations.h"
#include "client/write/rank_writes.h"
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

// An object as one rank sees it. Deletion ends it; a re-created object is a new one.
struct WritableObject {
  std::string name;
  ObjectId id;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
  EpochNumber absent_at = 0;       // See wire::CatalogValue.
  bool is_deleted = false;
  bool has_records = false;
  bool is_declared = false;  // The rank has required or updated it, and not only opened it.
  // The write epoch that the rank declares. Empty for the rank's own epoch.
  std::optional<EpochNumber> write_epoch;

  // For an object that this epoch only carries over from `source_epoch`, where its write epoch is
  // `source_write_epoch`. This epoch takes the place of the source, so an object that was current
  // there is current here, and an outdated one stays outdated.
  void inherit_write_epoch(EpochNumber source_write_epoch, EpochNumber source_epoch) {
    if (source_write_epoch != source_epoch) write_epoch = source_write_epoch;
  }
};

// What an epoch must delete or replace so that nothing of earlier epochs remains.
struct ContainerContents {
  std::vector<ObjectInfo> objects;             // Ascending by name.
  std::vector<std::string> lost_object_names;  // Of further objects, whose definitions are lost.
  std::vector<std::string> attribute_names;    // Of the container, also if their values are lost.
  std::map<std::string, EpochNumber> write_epochs;  // Of `objects`, by name.
  bool has_commit = false;
};

// One rank in one epoch; see Epoch, ArrayWriter and KeyValueWriter. It runs one task at a time.
// Destroying it before finish(), or cancelling a task that has written part of its records, aborts
// the epoch.
class RankWriter {
 public:
  using Object = std::shared_ptr<WritableObject>;

  RankWriter(Context& context, std::shared_ptr<RankSession> session);
  RankWriter(const RankWriter&) = delete;
  RankWriter& operator=(const RankWriter&) = delete;
  ~RankWriter();

  EpochNumber get_epoch() const;
  ContainerIdentity get_container_identity() const;

  Task<Result<Object>> require_array(std::string_view name, const ArraySpec& spec);
  Task<Result<Object>> require_key_value(std::string_view name);
  Task<Result<Object>> open_array(std::string_view name);
  Task<Status> delete_object(std::string_view name);
  Task<Result<std::vector<ObjectInfo>>> list_objects();
  // Fails with kConflict if a lower epoch is undecided, which a listing would miss.
  Task<Status> check_no_lower_open_epoch();
  // Returns the contents of the highest committed epoch. Lost data is no error.
  Task<Result<ContainerContents>> list_committed_contents();
  // Declares that this epoch deletes or replaces all of those `contents`; see read/lost_names.h.
  // After a loss, it erases the records of all other object ids, so no other epoch may commit
  // first.
  Task<Status> record_replacement(const ContainerContents& contents);
  // Deletes the objects and container attributes whose names, definitions or values are lost, and
  // keeps the others. The epoch's base_epoch must be the highest committed epoch.
  Task<Status> discard_lost_names();
  Task<Status> set_attribute(std::string_view object_name, std::string_view name,
                             const Attribute& value);
  Task<Status> delete_attribute(std::string_view object_name, std::string_view name);

  Task<Status> write(WritableObject& array, const Selection& selection, const MemoryView& source);
  Task<Status> punch(WritableObject& array, const Selection& selection);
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
  // finish(), then the decision. An outcome that commit(), abort() or a refused write returns
  // counts as observed, so later epochs of this rank no longer depend on it.
  Task<Result<CommitResult>> commit();
  Task<Status> abort(std::string_view reason);
  // Starts an abort unless the rank has finished, as destruction does.
  void abandon();
  // After an abort by another rank or the coordinator, updates then succeed without effect.
  void defer_abort_to_commit() { is_abort_deferred_ = true; }
  // Whether updates succeed without effect. They must not depend on servers then, whose outage may
  // have caused the abort. Thread-safe.
  bool is_discarding_updates() const;
  // After defer_abort_to_commit(), aborts the epoch but keeps this rank writable. Otherwise does
  // nothing. Returns is_discarding_updates().
  Task<Result<bool>> discard_updates(std::string reason);

  // For EpochTracker::wait_for_decision(), which leaves the outcome unobserved.
  const std::shared_ptr<RankSession>& get_session() const { return session_; }

 private:
  // What this rank knows of a name, and will declare when it finishes.
  struct CatalogEntry {
    Object object;                  // Null if the object does not exist.
    std::optional<ArraySpec> base;  // See CatalogValue.
    EpochNumber absent_at = 0;
    bool replaces_any_base = false;
    bool expects_no_object = false;
    bool was_deleted = false;
    bool is_required = false;  // Only then may the declaration create the object.
    bool is_created = false;   // The rank required it and found none.
  };
  struct Absence {  // See ObjectState.
    EpochNumber absent_at = 0;
    bool may_have_remains = false;
  };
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
  void abort_unfinished(std::string reason);
  // Returns the `status` of a read that an update needs. If its servers are unreachable, a
  // checkpoint aborts as it does for an undeliverable batch, and the result is OK.
  Task<Status> discard_updates_on_timeout(Status status);

  // Returns the object as this rank sees it, or null. Declares nothing. Unless `needs_spec`, an
  // object may count as absent if is_discarding_updates().
  Task<Result<Object>> find_object(std::string_view name, bool needs_spec = false);
  Absence get_absence(std::string_view name) const;
  Task<Result<Object>> require_object(std::string_view name, std::optional<ArraySpec> requested);
  Task<Status> redefine_lost_object(const Object& object);
  // Erases what a loss has left under `name`, which does not exist and is about to be created.
  Task<Status> erase_remaining_records(std::string_view name);
  // Makes later lookups of this rank return `object`.
  CatalogEntry& add_catalog_entry(const Object& object);
  void declare_object(WritableObject& object);
  std::vector<Declaration> list_declarations();
  Task<Status> add_tombstones(const WritableObject& object, Record tombstone);
  Task<Status> erase_unnamed_records(const ContainerContents& contents);
  // Writes the container's readable attributes again, and deletes the lost ones.
  Task<Status> rewrite_container_attributes();
  Task<Status> update_attribute(std::string_view object_name, Record record);
  Task<Status> update_chunks(WritableObject& array, const Selection& selection,
                             const MemoryView* source);
  void add_key_record(WritableObject& object, RecordKind kind, std::string_view key,
                      std::string_view value);

  Context& context_;
  std::shared_ptr<RankSession> session_;
  std::shared_ptr<RankBuffer> buffer_;
  const GroupLayout layout_;
  std::map<std::string, CatalogEntry, std::less<>> catalog_;
  std::map<std::string, Absence, std::less<>> absences_;  // Of the names that lookups did not find.
  RankWrites writes_;
  uint64_t next_conflict_check_bytes_ = uint64_t{1} << 20;
  bool has_lookup_timed_out_ = false;
  std::atomic<bool> is_finished_ = false;
  std::atomic<bool> is_abort_deferred_ = false;
};

}  // namespace epochstore::client
