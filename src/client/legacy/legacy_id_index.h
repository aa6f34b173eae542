#pragma once

#include <map>
#include <string>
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

 private:
  Task<Status> add_catalog_names(ClusterContext& context, CatalogVersion version);

  std::multimap<ObjectId, std::string> names_;
  bool has_catalog_names_ = false;
};

}  // namespace epochstore::client
