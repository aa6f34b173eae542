#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/declarations.h"
#include "client/epoch/rank_writes.h"
#include "client/session/catalog_cache.h"
#include "common/identifiers.h"
#include "common/task.h"

namespace epochstore::client {

struct Context;
struct RankSession;

// An object as one rank sees it. Deletion ends it; a re-created object is a new one.
struct WritableObject {
  std::string name;
  ObjectId id;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
  EpochNumber absent_at = 0;       // See wire::CatalogValue.
  bool has_rotated_cells = false;  // Likewise.
  bool is_deleted = false;
  bool is_spec_assumed = false;  // See ArrayWriter::is_spec_assumed().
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

// The objects that one rank has used, and its lookups in the catalog that precedes its epoch. It
// writes no record.
class RankCatalog {
 public:
  using Object = std::shared_ptr<WritableObject>;
  // What this rank knows of a name, and will declare when it finishes.
  struct Entry {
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

  RankCatalog(Context& context, RankSession& rank) : context_(context), rank_(rank) {}

  // Null if the rank has not used `name`.
  Entry* find_entry(std::string_view name);
  // Makes later lookups of this rank return `object`.
  Entry& add_entry(const Object& object);
  void declare_object(WritableObject& object);
  // Without `was_found`, the deletion applies to whatever an undecided epoch creates.
  void record_deletion(WritableObject& object, bool was_found);
  Absence get_absence(std::string_view name) const;
  bool is_known_absent(std::string_view name) const { return absences_.contains(name); }
  void record_absence(std::string_view name, Absence absence);
  // Adds the objects that the rank has created to `writes`.
  std::vector<Declaration> list_declarations(RankWrites& writes);

  // Returns the object's state before this epoch, assuming that the rank's dependencies commit.
  // Unless `needs_servers`, it fails unless the first page of the catalog covers `name`, and
  // arrives within its short timeout.
  Task<Result<ObjectState>> look_up_object(std::string_view name, bool needs_servers);
  // Whether the committed catalog still has `name`, with or without its definition.
  Task<Result<bool>> is_name_known(std::string name);
  // Fails with kDataLost if the absent `name` has a loss marker. Runs on the loop.
  Task<Status> check_for_loss_markers(std::string name);
  // Returns the objects that exist if this epoch commits, as far as this rank knows.
  Task<Result<std::vector<ObjectInfo>>> list_objects();
  // The same for an aborted epoch, from the cache alone, which may be outdated or have no listing.
  std::optional<std::vector<ObjectInfo>> list_last_known_objects() const;

 private:
  // `states` is the catalog at `min_epoch` or later.
  std::vector<ObjectInfo> apply_undecided_changes(ObjectStates states, EpochNumber min_epoch) const;

  Context& context_;
  RankSession& rank_;
  std::map<std::string, Entry, std::less<>> entries_;
  std::map<std::string, Absence, std::less<>> absences_;  // Of the names that lookups did not find.
};

// Identifies a record for EpochCatalog::claim_record().
std::string make_record_identity(RecordKind kind, std::initializer_list<std::string_view> fields);

}  // namespace epochstore::client
