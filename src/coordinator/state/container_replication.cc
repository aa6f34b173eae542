// A container's deferred replication: the mode of each epoch, and the retention of the newest epoch
// that has all its copies.
#include "coordinator/state/container.h"

namespace epochstore::coordinator {

void Container::defer_replication(OpenEpoch& epoch, const ApplyContext& context) const {
  if (get_settings().is_replication_deferred() && context.deferral != nullptr) {
    epoch.set_deferral(*context.deferral);
  }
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
  const Retention::Summary previous = retention_.get_summary();
  if (command.epoch() >= get_committed_epoch()) {
    retention_.set_replicated_epoch(std::nullopt);
  } else {
    retention_.set_replicated_epoch(retention_.find_newest_retained_epoch(command.epoch()));
  }
  note_retention_change(previous, context);
  return {};
}

}  // namespace epochstore::coordinator
