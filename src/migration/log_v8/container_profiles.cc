// The methods of Container that keep the profiles of its epochs.
#include "common/lookup.h"
#include "migration/log_v8/container.h"

namespace epochstore::migration::log_v8 {

std::optional<wire::EpochProfile> Container::describe_profile(EpochNumber epoch,
                                                              uint64_t unix_ms) const {
  const OpenEpoch* open = find_or_null(open_epochs_, epoch);
  if (!open) return profiles_.find_profile(epoch);
  return open->describe_profile(unix_ms, /*is_queued=*/epoch != open_epochs_.begin()->first);
}

void Container::record_profile(const wire::EpochInfo& decision, const ApplyContext& context) {
  if (auto profile = describe_profile(decision.epoch(), context.unix_ms)) {
    if (context.observation && context.observation->epoch() == decision.epoch()) {
      *profile->mutable_servers() = context.observation->servers();
    }
    profiles_.add_profile(decision, *profile);
  }
  if (open_epochs_.size() > 1 && open_epochs_.begin()->first == decision.epoch()) {
    std::next(open_epochs_.begin())->second.record_queue_end(context.unix_ms);
  }
}

}  // namespace epochstore::migration::log_v8
