#pragma once

#include <deque>
#include <memory>
#include <string_view>

#include "client/session/catalog_cache.h"
#include "client/session/dispatcher.h"
#include "common/identifiers.h"
#include "common/mutex.h"
#include "common/task.h"

namespace epochstore::client {

struct ClusterContext;

// Asks the servers for one page of a catalog. Returns null if that fails. Runs on the loop.
Task<CatalogListing> read_catalog_listing(ClusterContext& context, CatalogVersion version);

// Asks the servers for one name, whatever is cached. Runs on the caller's side.
Task<Result<ObjectState>> read_object_state(ClusterContext& context, Dispatcher& dispatcher,
                                            CatalogVersion version, std::string_view name);

// Lists catalogs, once for all callers that ask for the same version. Used on the loop only.
class CatalogLister {
 public:
  explicit CatalogLister(ClusterContext& context) : context_(context) {}

  // Returns null if the listing fails or is slow. It needs every group, so the lookup of one name
  // can still succeed.
  Task<Result<CatalogListing>> get_listing(CatalogVersion version);
  // Returns null only if the listing fails. For an agent, whose processes have their own timeouts
  // and still use a listing that arrives after those.
  Task<CatalogListing> wait_for_listing(CatalogVersion version);

 private:
  struct Request;

  std::shared_ptr<Request> find_or_start_request(CatalogVersion version);
  Task<> run_request(Request& request);

  ClusterContext& context_;
  std::deque<std::shared_ptr<Request>> recent_requests_;
};

// Looks objects up on the servers, for one snapshot or one epoch. After a few lookups it lists the
// next page of the catalog instead, so that opening thousands of arrays takes a few round trips.
// Thread-safe.
class CatalogReader {
 public:
  // `rank_count` ranks are expected to make the same lookup. What it reads is added to `cache`.
  Task<Result<ObjectState>> find_object(ClusterContext& context, Dispatcher& dispatcher,
                                        CatalogCache& cache, CatalogVersion version,
                                        std::string_view name, uint32_t rank_count = 1);

 private:
  Mutex mutex_;
  std::optional<CatalogVersion> version_ ABSL_GUARDED_BY(mutex_);  // Of the next two fields.
  size_t lookup_count_ ABSL_GUARDED_BY(mutex_) = 0;                // Since the last page.
  CatalogPages pages_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore::client
