#pragma once

#include <map>

#include "storage/read/view.h"

namespace epochstore::storage {

// Shares one view among the reads of a replica and epoch, since creating it visits every segment.
class ViewCache {
 public:
  ViewCache(StoreContext& context, ReplicaTable& table, SegmentReader& reader,
            SegmentLocator& locator, FragmentLoader& loader)
      : context_(context),
        table_(table),
        reader_(reader),
        loader_(loader),
        view_context_{context.runtime, locator} {}

  std::shared_ptr<View> open_view(ReplicaId replica, EpochNumber epoch, const FetchPolicy& policy);
  // Call before each change to the replica, so that no cached view keeps a removed segment alive.
  void erase_replica(ReplicaId replica);

 private:
  struct CachedView {
    std::shared_ptr<View> view;
    uint64_t memory_bytes = 0;
  };
  using ViewMap = std::map<std::tuple<ReplicaId, EpochNumber, FetchPolicy>, CachedView>;

  ViewMap::iterator erase_view(ViewMap::iterator position);

  StoreContext& context_;
  ReplicaTable& table_;
  SegmentReader& reader_;
  FragmentLoader& loader_;
  ViewContext view_context_;
  ViewMap views_;
  uint64_t memory_bytes_ = 0;
  ViewMap::key_type eviction_key_;  // Views are evicted in turn, starting here.
};

}  // namespace epochstore::storage
