// The name digests of a container's retained epochs; see protocol/name_digest.h.
#include "coordinator/state/container.h"
#include "protocol/name_digest.h"

namespace epochstore::coordinator {

// Precedes the update of highest_committed_epoch.
void Container::apply_name_change(EpochNumber epoch, const wire::NameChange& change) {
  wire::NameDigest digest;
  if (get_committed_epoch() == 0) {
    digest.set_sum(0);
  } else if (!changes_names(change)) {
    return;
  } else if (!info_.name_digests().empty()) {
    digest = *info_.name_digests().rbegin();
  }
  digest.set_first_epoch(epoch);
  if (digest.has_sum()) digest.set_sum(digest.sum() + change.sum());
  if (change.is_assumed() && digest.first_assumed_epoch() == 0) {
    digest.set_first_assumed_epoch(epoch);
  }
  append_name_digest(std::move(digest));
}

void Container::record_name_digest(const wire::RecordNameDigestRequest& request,
                                   ApplyContext& context) {
  const auto& digests = info_.name_digests();
  if (request.epoch() == 0 || !retention_.is_retained(request.epoch())) return;
  if (!digests.empty() && digests.rbegin()->first_epoch() > request.epoch()) return;
  wire::NameDigest digest;
  digest.set_first_epoch(request.epoch());
  digest.set_sum(request.sum());
  append_name_digest(std::move(digest));
  context.changes.containers.insert(get_id());
}

// Also drops the digests that no retained epoch needs.
void Container::append_name_digest(wire::NameDigest digest) {
  auto& digests = *info_.mutable_name_digests();
  *digests.Add() = std::move(digest);
  int kept_count = 0;
  for (int index = 0; index < digests.size(); ++index) {
    const bool is_needed = index + 1 == digests.size() ||
                           retention_.find_newest_retained_epoch(digests[index + 1].first_epoch() -
                                                                 1) >= digests[index].first_epoch();
    if (is_needed) digests.SwapElements(kept_count++, index);
  }
  digests.DeleteSubrange(kept_count, digests.size() - kept_count);
}

}  // namespace epochstore::coordinator
