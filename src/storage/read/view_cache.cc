#include "storage/read/view_cache.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kViewBytes = 4096;
constexpr uint64_t kBytesPerSegment = 40;  // Its reference, and its entries in the selectors.

}  // namespace

std::shared_ptr<View> ViewCache::open_view(ReplicaId replica, EpochNumber epoch,
                                           const FetchPolicy& policy) {
  if (const auto cached = views_.find({replica, epoch, policy}); cached != views_.end()) {
    return cached->second.view;
  }
  context_.count_event("storage_created_views_total");
  const uint64_t view_bytes =
      kViewBytes + table_.get_replica(replica).segments.size() * kBytesPerSegment;
  while (!views_.empty() && memory_bytes_ + view_bytes > context_.options.memory_bytes / 16) {
    auto victim = views_.upper_bound(eviction_key_);
    if (victim == views_.end()) victim = views_.begin();
    eviction_key_ = victim->first;
    erase_view(victim);
  }
  std::shared_ptr<View> view =
      make_view(view_context_, {table_, reader_, replica, {&loader_, policy}}, epoch);
  views_[{replica, epoch, policy}] = {view, view_bytes};
  memory_bytes_ += view_bytes;
  return view;
}

void ViewCache::erase_replica(ReplicaId replica) {
  for (auto position = views_.lower_bound({replica, 0, {}});
       position != views_.end() && std::get<ReplicaId>(position->first) == replica;) {
    position = erase_view(position);
  }
}

ViewCache::ViewMap::iterator ViewCache::erase_view(ViewMap::iterator position) {
  EPOCHSTORE_CHECK(memory_bytes_ >= position->second.memory_bytes);
  memory_bytes_ -= position->second.memory_bytes;
  return views_.erase(position);
}

}  // namespace epochstore::storage
