// A container's deferred replication: the mode of each epoch, and the retention of the newest epoch
// that has all its copies.
#include "coordinator/state/container.h"
#include "protocol/deferral.h"

namespace epochstore::coordinator {

// A member certifies an epoch only once it has all earlier ones. Deferring another member each time
// therefore makes every commit wait for the third copy of the previous one, which bounds the
// backlog.
void Container::defer_replication(OpenEpoch& epoch, const ApplyContext& context) {
  if (!get_settings().is_replication_deferred() || context.deferral == nullptr) return;
  wire::Deferral deferral = *context.deferral;
  deferral.set_rotation(next_deferral_rotation_);
  next_deferral_rotation_ = (next_deferral_rotation_ + 1) % DeferralTable::kRotationCount;
  epoch.set_deferral(std::move(deferral));
}

void Container::retain_replicated_epoch(const OpenEpoch& epoch,
                                        const stored::CommitEpoch& command) {
  // Without a backlog, the highest committed epoch has all its copies.
  const bool is_deferred = epoch.get_deferral() || get_settings().is_replication_deferred();
  if (retention_.get_replicated_epoch() ? command.is_base_replicated() : is_deferred) {
    retention_.set_replicated_epoch(get_committed_epoch());
  }
}

Status Container::record_replication(const stored::RecordReplication& command,
                                     ApplyContext& context) {
  const std::optional<EpochNumber> replicated_epoch = retention_.get_replicated_epoch();
  if (!replicated_epoch || command.epoch() <= *replicated_epoch) return {};
  const size_t retained_count = retention_.get_retained_count();
  if (command.epoch() >= get_committed_epoch()) {
    retention_.set_replicated_epoch(std::nullopt);
  } else {
    retention_.set_replicated_epoch(retention_.find_newest_retained_epoch(command.epoch()));
  }
  note_retention_change(retained_count, context);
  return {};
}

}  // namespace epochstore::coordinator
