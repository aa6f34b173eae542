// Which of a container's epochs have all their copies, and how deferred replication retains the
// newest of those.
#include <algorithm>

#include "coordinator/state/container.h"

namespace epochstore::coordinator {

void Container::defer_replication(OpenEpoch& epoch, const ApplyContext& context) const {
  if (get_settings().is_replication_deferred() && context.deferral != nullptr) {
    epoch.set_deferral(*context.deferral);
  }
}

EpochNumber Container::get_replicated_through() const {
  return retention_.get_replicated_through().value_or(
      retention_.get_replicated_epoch().value_or(0));
}

std::optional<EpochNumber> Container::find_replicated_epoch() const {
  const std::optional<EpochNumber> epoch = retention_.get_replicated_through();
  if (!epoch || *epoch >= get_committed_epoch()) return retention_.get_replicated_epoch();
  return retention_.find_newest_retained_epoch(*epoch);
}

// The servers' reports cannot prove this while one of them is down.
void Container::adopt_replication_state() {
  if (!get_settings().is_replication_deferred() || retention_.get_replicated_epoch()) return;
  // The log has recorded the third copy of a deferred epoch, but not that of an immediate one.
  const wire::EpochInfo newest = describe_epoch(get_committed_epoch());
  if (newest.is_replication_deferred() || newest.min_copy_count() >= kReplicaCount) {
    retention_.set_replicated_through(get_committed_epoch());
  }
}

void Container::set_replicated_through(EpochNumber epoch, EpochNumber newest_epoch,
                                       bool is_deferred) {
  retention_.set_replicated_through(epoch);
  if (epoch >= newest_epoch) {
    retention_.set_replicated_epoch(std::nullopt);
  } else if (is_deferred || retention_.get_replicated_epoch()) {
    retention_.set_replicated_epoch(retention_.find_newest_retained_epoch(epoch));
  }
}

void Container::retain_replicated_epoch(const OpenEpoch& epoch, const stored::CommitEpoch& command,
                                        uint32_t min_copy_count, const ApplyContext& context) {
  const bool is_deferred = epoch.get_deferral() || get_settings().is_replication_deferred();
  if (context.allows_protocol_9()) {
    const EpochNumber replicated_through = min_copy_count >= kReplicaCount ? command.epoch()
                                           : command.is_base_replicated()
                                               ? get_committed_epoch()
                                               : get_replicated_through();
    set_replicated_through(replicated_through, command.epoch(), is_deferred);
  } else if (retention_.get_replicated_epoch() ? command.is_base_replicated() : is_deferred) {
    retention_.set_replicated_epoch(get_committed_epoch());
  }
}

Status Container::record_replication(const stored::RecordReplication& command,
                                     ApplyContext& context) {
  const Retention::Summary previous = retention_.get_summary();
  const EpochNumber epoch = std::min(command.epoch(), get_committed_epoch());
  if (context.allows_protocol_9()) {
    set_replicated_through(std::max(epoch, get_replicated_through()), get_committed_epoch(),
                           get_settings().is_replication_deferred());
  } else if (command.epoch() > retention_.get_replicated_epoch().value_or(kMaxEpoch)) {
    retention_.set_replicated_epoch(
        epoch == get_committed_epoch()
            ? std::nullopt
            : std::optional(retention_.find_newest_retained_epoch(epoch)));
  }
  note_retention_change(previous, context);
  return {};
}

}  // namespace epochstore::coordinator
