#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "client/session/catalog_cache.h"
#include "common/task.h"
#include "protocol/data/object_id.h"

namespace epochstore::client {

struct ClusterContext;

// The object names of an upgraded container by their data id, for one snapshot or one epoch. That
// id is not collision-resistant, and the catalog entries of names that share it are in different
// groups, so only a client can detect them. Used on the loop only.
class LegacyIdIndex {
 public:
  // Returns the other names with the data id of `name`. The first call lists the catalog `version`.
  Task<Result<std::vector<std::string>>> list_colliding_names(ClusterContext& context,
                                                              CatalogVersion version,
                                                              std::string name);
  // The same among the names that the index already has.
  std::vector<std::string> find_colliding_names(std::string_view name) const;
  void add_name(std::string_view name);
  // Whether there is any name. The first call lists the catalog `version`.
  Task<Result<bool>> has_names(ClusterContext& context, CatalogVersion version);

 private:
  Task<Status> add_catalog_names(ClusterContext& context, CatalogVersion version);

  std::multimap<ObjectId, std::string> names_;
  bool has_catalog_names_ = false;
};

// The indexes of a container's most recently opened snapshot epochs, since each task of a worker
// process borrows a snapshot of its own. Thread-safe.
class LegacyIdCache {
 public:
  std::shared_ptr<LegacyIdIndex> find_or_add_index(EpochNumber epoch);

 private:
  using Entry = std::pair<EpochNumber, std::shared_ptr<LegacyIdIndex>>;

  std::mutex mutex_;
  std::vector<Entry> entries_;  // The most recently used one is last.
};

}  // namespace epochstore::client
