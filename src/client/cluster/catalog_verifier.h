#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/read/read_target.h"
#include "common/task.h"
#include "epochstore/types.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"

namespace epochstore::client {

struct ClusterContext;

// Returns the NameDigest.sum of a catalog's entries.
uint64_t sum_name_hashes(std::span<const KeyValuePair> entries);

struct SurvivingCatalog {
  ContainerId container;
  EpochNumber epoch = 0;
  bool is_complete = false;
  std::vector<KeyValuePair> entries;  // Only if complete. A lost definition has an empty value.
};

// Checks whether a loss has hidden any name, by comparing the surviving names with the epoch's name
// digest; see protocol/name_digest.h. Used on the loop only.
class CatalogVerifier {
 public:
  using Catalog = std::shared_ptr<const SurvivingCatalog>;

  CatalogVerifier(ClusterContext& context, Runtime& runtime)
      : context_(context), mutex_(runtime, 1) {}

  // The result is that of a later epoch only if `view` is a lower bound.
  Task<Result<Catalog>> verify_catalog(ReadTarget view);

 private:
  Task<Result<Catalog>> read_catalog(ReadTarget view);

  ClusterContext& context_;
  Semaphore mutex_;
  // Each verification lists all groups, so the pages of a listing and all lookups share one.
  Catalog last_catalog_;
};

}  // namespace epochstore::client
