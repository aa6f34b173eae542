#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/mutex.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/group_layout.h"

namespace epochstore::client {

struct ObjectState {
  bool exists = false;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
  // It does not exist, but a lost epoch may have left data under its name; see
  // cluster/lost_names.h.
  bool may_have_remains = false;
  EpochNumber absent_at = 0;  // See wire::CatalogValue. Also for a name that does not exist.
  // See wire::CatalogValue. Outdated in a CatalogCache, whose entries outlive their epoch.
  EpochNumber write_epoch = 0;
  bool has_rotated_cells = false;  // See wire::CatalogValue.
};
using ObjectStates = std::map<std::string, ObjectState>;  // By object name.

// `value` is the catalog entry of `name`, or empty if there is none.
Result<ObjectState> decode_object_state(std::string_view name,
                                        const std::optional<std::string>& value);

// The catalog of one container at one epoch; see wire::ReadView.
struct CatalogVersion {
  ContainerId container;
  GroupLayout layout;
  EpochNumber epoch = 0;
  // 0 for a snapshot. Otherwise the open epoch that needs the catalog, for which `epoch` is a lower
  // bound. Open epochs share no listing, since a stale one can be the cause of an abort.
  EpochNumber open_epoch = 0;
  std::string start_name{};  // For a listing: the lower bound of its names.

  bool operator==(const CatalogVersion&) const = default;
};

// A page of a container's catalog, with encoded values. It has every name from its start up to its
// next_start_key, which is the empty name if a loss may hide some.
using CatalogListing = std::shared_ptr<const Page<KeyValuePair>>;

// Returns nothing if `listing` is null, may omit `name`, or has a malformed entry for it. `name`
// must not precede the page's start.
std::optional<ObjectState> find_listed_object(const CatalogListing& listing, std::string_view name);

// Consecutive pages of one CatalogVersion, from the first one on.
class CatalogPages {
 public:
  size_t get_page_count() const { return pages_.size(); }
  // Returns the start of the next page, or nothing if there is none or a loss prevents its use.
  std::optional<std::string> find_next_start() const;
  bool is_complete() const { return !pages_.empty() && !pages_.back()->next_start_key; }
  const std::vector<CatalogListing>& get_pages() const { return pages_; }
  void append_page(CatalogListing page) { pages_.push_back(std::move(page)); }
  // See find_listed_object().
  std::optional<ObjectState> find_object(std::string_view name) const;

 private:
  std::vector<CatalogListing> pages_;
};

// What one client knows of a container's committed catalog. Each entry has an epoch, and is the
// object's state at that epoch or a later one. Thread-safe.
class CatalogCache {
 public:
  // Returns the object's state at `min_epoch` or a later epoch, if it is known.
  std::optional<ObjectState> find_object(std::string_view name, EpochNumber min_epoch) const;
  // Returns the newest state that is known, which a later epoch may have changed.
  std::optional<ObjectState> find_last_known(std::string_view name) const;
  // The same for all objects. Returns nothing unless has_complete_listing().
  std::optional<ObjectStates> list_last_known() const;
  // Whether add_listing() has received all pages of some epoch's catalog.
  bool has_complete_listing() const;

  void add_object(std::string_view name, EpochNumber epoch, ObjectState state);
  void add_listing(EpochNumber epoch, CatalogPages listing);
  // The catalog is the same at all epochs from `first_epoch` to `last_epoch`.
  void set_unchanged_range(EpochNumber first_epoch, EpochNumber last_epoch);
  // Returns the lowest epoch that is known to have the catalog of `epoch`. A lookup has that lower
  // bound, since a server may not have heard of the later commits.
  EpochNumber find_catalog_epoch(EpochNumber epoch) const;
  // Ends the unchanged range below `first_epoch`. A loss can invalidate what a leader has reported.
  void limit_unchanged_range(EpochNumber first_epoch);
  void clear_entries();
  // The same, but `target` gets them and those cleared before. A loss may have outdated them, so
  // only an aborted epoch may use them.
  void move_entries_to(CatalogCache& target);

 private:
  struct Entry {
    EpochNumber epoch = 0;
    ObjectState state;
  };

  struct Contents {
    std::map<std::string, Entry, std::less<>> entries;
    CatalogPages listing;
    EpochNumber listing_epoch = 0;
  };

  EpochNumber find_first_equal_epoch(EpochNumber epoch) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  Contents current_ ABSL_GUARDED_BY(mutex_);
  Contents cleared_ ABSL_GUARDED_BY(mutex_);
  CatalogPages complete_listing_ ABSL_GUARDED_BY(mutex_);  // The last one, however old.
  std::string last_evicted_name_ ABSL_GUARDED_BY(mutex_);
  EpochNumber first_unchanged_epoch_ ABSL_GUARDED_BY(mutex_) = 0;
  EpochNumber last_unchanged_epoch_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace epochstore::client
