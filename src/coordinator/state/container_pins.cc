// A container's pins and named snapshots.
#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/age_rules.h"
#include "coordinator/state/container.h"
#include "coordinator/state/validation.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {

Status Container::check_epoch_is_retained(EpochNumber epoch) const {
  if (epoch > get_visible_epoch()) {
    return make_error(ErrorCode::kNotFound,
                      "epoch {} is not committed: highest_committed_epoch is {}", epoch,
                      get_visible_epoch());
  }
  if (retention_.is_retained(epoch)) return {};
  if (get_outcomes().get_state(epoch) == wire::EpochInfo::ABORTED) {
    return make_error(ErrorCode::kNotFound, "epoch {} is not committed: it was aborted", epoch);
  }
  return make_error(
      ErrorCode::kSnapshotReleased,
      "epoch {} is not retained: highest_committed_epoch is {} and retain_count is {}", epoch,
      get_visible_epoch(), get_settings().retain_count());
}

Result<wire::PinInfo> Container::acquire_pin(const wire::AcquirePinRequest& request,
                                             ApplyContext& context, bool may_refuse_for_space) {
  RETURN_IF_ERROR(validate_acquire(request));
  const PinTable& pins = retention_.get_pin_table();
  const Result<const stored::Pin*> held = pins.find_repeated_pin(request, context.principal);
  RETURN_IF_ERROR(held);
  if (*held) return (*held)->info();
  const bool is_takeover = !may_refuse_for_space;
  if (!pins.has_room(context.principal, is_takeover)) {
    return make_error(ErrorCode::kLimitExceeded, "container {} has {} pins, the limit",
                      quote_text(get_name()), retention_.get_pins().size());
  }
  EpochNumber epoch = request.has_epoch() ? request.epoch() : get_visible_epoch();
  if (request.has_name()) {
    const wire::PinInfo* snapshot = find_or_null(retention_.get_named_snapshots(), request.name());
    if (!snapshot) {
      return make_error(ErrorCode::kNotFound, "snapshot {} does not exist",
                        quote_text(request.name()));
    }
    epoch = snapshot->epoch();
  }
  // A takeover restarts from the newest decision, and its response waits for the publication.
  if (!is_takeover || !retention_.is_retained(epoch))
    RETURN_IF_ERROR(check_epoch_is_retained(epoch));
  if (may_refuse_for_space) RETURN_IF_ERROR(admit_held_epoch(epoch, /*is_pin=*/true, context));
  stored::Pin pin;
  pin.set_credential(context.principal.credential_id);
  pin.set_is_read_only(context.principal.access == Access::kReadOnly);
  wire::PinInfo& info = *pin.mutable_info();
  info.set_pin(request.pin());
  info.set_epoch(epoch);
  *info.mutable_holder() = request.holder();
  info.set_acquire_unix_ms(context.unix_ms);
  info.set_last_contact_unix_ms(context.unix_ms);
  info.set_time_to_live_ms(request.time_to_live_ms());
  if (request.time_to_live_ms() != 0) {
    pin.set_expiry_uptime_ms(context.uptime_ms + request.time_to_live_ms());
  }
  add_pin(pin, context);
  return info;
}

void Container::add_pin(stored::Pin pin, ApplyContext& context) {
  const uint64_t id = pin.info().pin();
  const Retention::Summary previous = retention_.get_summary();
  retention_.add_pin(std::move(pin));
  note_retention_change(previous, context);
  record_pin_change(id, context);
  context.changes.pinned_containers.insert(get_id());
}

void Container::record_pin_change(uint64_t pin, const ApplyContext& context) {
  // Without a revision, the pin counts as lost until this leader makes its next one.
  context.changes.has_pin_change |= !context.is_log_unconfirmed;
  if (allows_protocol_9(context.membership.get_map())) {
    retention_.set_pin_revision(pin, context.revision, context.leadership);
  }
}

// The reader could not renew the pin while the log lacked it, so it gets a whole time_to_live.
void Container::restore_pin(stored::Pin pin, uint64_t remaining_ms, ApplyContext& context) {
  const uint64_t time_to_live_ms = std::max(remaining_ms, pin.info().time_to_live_ms());
  wire::RenewPinRequest renewal;
  renewal.set_pin(pin.info().pin());
  renewal.set_time_to_live_ms(time_to_live_ms);
  if (retention_.renew_pin(renewal, Principal(), context.uptime_ms).is_ok()) {
    record_pin_change(renewal.pin(), context);
  } else if (retention_.get_pin_table().is_unknown(renewal.pin()) &&
             retention_.is_retained(pin.info().epoch())) {
    if (time_to_live_ms != 0) pin.set_expiry_uptime_ms(context.uptime_ms + time_to_live_ms);
    add_pin(std::move(pin), context);
  }
}

// A pin with a time_to_live may only have expired in the lost entries, and been renewed since.
void Container::restore_release(uint64_t pin, ApplyContext& context) {
  const stored::Pin* held = find_or_null(retention_.get_pins(), pin);
  if (held && held->expiry_uptime_ms() == 0) remove_pin(pin, context);
}

void Container::remove_pin(uint64_t pin, ApplyContext& context) {
  const Retention::Summary previous = retention_.get_summary();
  retention_.release_pin(pin);
  note_retention_change(previous, context);
}

Status Container::release_pin(const wire::ReleasePinRequest& request, ApplyContext& context) {
  RETURN_IF_ERROR(retention_.get_pin_table().check_release(request, context.principal));
  remove_pin(request.pin(), context);
  return {};
}

Result<wire::PinInfo> Container::create_named_snapshot(
    const wire::CreateNamedSnapshotRequest& request, ApplyContext& context) {
  RETURN_IF_ERROR(validate_name("snapshot name", request.name()));
  const auto& snapshots = retention_.get_named_snapshots();
  if (const wire::PinInfo* existing = find_or_null(snapshots, request.name())) {
    return make_error(ErrorCode::kAlreadyExists, "snapshot {} already exists, at epoch {}",
                      quote_text(request.name()), existing->epoch());
  }
  if (snapshots.size() >= Retention::kMaxNamedSnapshotCount) {
    return make_error(ErrorCode::kLimitExceeded, "container {} has {} named snapshots, the limit",
                      quote_text(get_name()), Retention::kMaxNamedSnapshotCount);
  }
  wire::PinInfo snapshot;
  snapshot.set_name(request.name());
  snapshot.set_epoch(request.has_epoch() ? request.epoch() : get_visible_epoch());
  snapshot.set_acquire_unix_ms(context.unix_ms);
  snapshot.set_creator_credential(context.principal.credential_id);
  RETURN_IF_ERROR(check_epoch_is_retained(snapshot.epoch()));
  RETURN_IF_ERROR(admit_held_epoch(snapshot.epoch(), /*is_pin=*/false, context));
  retention_.add_named_snapshot(snapshot);
  context.changes.broadcast_container(get_id());
  context.changes.snapshots.emplace(get_id(), request.name());
  return snapshot;
}

Result<wire::PinInfo> Container::get_named_snapshot(const std::string& name) const {
  RETURN_IF_ERROR(validate_name("snapshot name", name));
  if (const auto* snapshot = find_or_null(retention_.get_named_snapshots(), name)) return *snapshot;
  return make_error(ErrorCode::kNotFound, "snapshot {} does not exist", quote_text(name));
}

Status Container::check_lock(const wire::PinInfo& snapshot, uint64_t unix_ms) const {
  const uint64_t expiry_unix_ms = snapshot.lock_expiry_unix_ms();
  if (unix_ms >= expiry_unix_ms) return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "snapshot {} of container {} is locked{}; `epochstore snapshot unlock` needs the cluster key",
      quote_text(snapshot.name()), quote_text(get_name()),
      expiry_unix_ms == UINT64_MAX
          ? ""
          : fmt::format(" for another {} s", (expiry_unix_ms - unix_ms + 999) / 1000));
}

Status Container::delete_named_snapshot(const std::string& name, const CredentialCheck& requester,
                                        ApplyContext& context) {
  const Result<wire::PinInfo> snapshot = get_named_snapshot(name);
  RETURN_IF_ERROR(snapshot);
  if (context.principal.access != Access::kCluster &&
      context.principal.credential_id != snapshot->creator_credential()) {
    return requester.make_denial(
        fmt::format("did not create snapshot {}, and so cannot delete it", quote_text(name)));
  }
  RETURN_IF_ERROR(check_lock(*snapshot, context.unix_ms));
  retention_.delete_named_snapshot(name);
  context.changes.broadcast_container(get_id());
  context.changes.snapshots.emplace(get_id(), name);
  return {};
}

Result<wire::PinInfo> Container::set_snapshot_lock(const std::string& name,
                                                   std::optional<uint64_t> duration_ms,
                                                   ApplyContext& context) {
  RETURN_IF_ERROR(validate_duration("duration_ms", duration_ms.value_or(0)));
  Result<wire::PinInfo> snapshot = get_named_snapshot(name);
  RETURN_IF_ERROR(snapshot);
  snapshot->clear_lock_expiry_unix_ms();
  if (duration_ms) {
    snapshot->set_lock_expiry_unix_ms(*duration_ms == 0 ? UINT64_MAX
                                                        : context.unix_ms + *duration_ms);
  }
  retention_.add_named_snapshot(*snapshot);
  context.changes.broadcast_container(get_id());
  context.changes.snapshots.emplace(get_id(), name);
  return snapshot;
}

void Container::note_retention_change(const Retention::Summary& previous,
                                      ApplyContext& context) const {
  if (retention_.get_summary() != previous) {
    context.changes.broadcast_container(get_id());
  }
}

Status Container::renew_pin(const wire::RenewPinRequest& request, const ApplyContext& context,
                            bool may_lack_pins) {
  RETURN_IF_ERROR(validate_renewal(request));
  // A lease is its own holder. Its client acquires it again after kSnapshotReleased.
  const bool is_lease = request.client_id() == request.pin();
  if (may_lack_pins && !is_lease && retention_.get_pin_table().is_unknown(request.pin())) {
    return make_error(ErrorCode::kUnavailable,
                      "only an absent coordinator can have pin {:016x}; if it does, the snapshot "
                      "stays readable, and its time_to_live starts again when that one returns",
                      request.pin());
  }
  RETURN_IF_ERROR(retention_.renew_pin(request, context.principal, context.uptime_ms));
  record_pin_change(request.pin(), context);
  return {};
}

Status Container::prune_pins(const wire::PrunePinsRequest& request, ApplyContext& context) {
  RETURN_IF_ERROR(retention_.get_pin_table().check_pruning(request, context.principal));
  for (const uint64_t pin : request.pins()) {
    if (retention_.get_pins().contains(pin)) remove_pin(pin, context);
  }
  return {};
}

Status Container::expire_pin(const stored::ExpirePin& command, ApplyContext& context) {
  RETURN_IF_ERROR(retention_.get_pin_table().check_expiry(command));
  remove_pin(command.pin(), context);
  return {};
}

// A container's first pin is always granted, so that a full cluster can still be read. A named
// snapshot leaves room for that pin.
Status Container::admit_held_epoch(EpochNumber epoch, bool is_pin, const ApplyContext& context) {
  const stored::SpaceLimit* limit =
      context.space_limit ? context.space_limit : retention_.find_held_epoch_limit();
  if (!limit || epoch == 0 || retention_.is_held(epoch)) return {};
  const bool has_pins = !retention_.get_pins().empty();
  const size_t required_count = retention_.get_held_count() + (has_pins ? 1 : 2);
  if ((is_pin && !has_pins) || required_count <= limit->max_epoch_count()) {
    retention_.set_held_epoch_limit(*limit);
    return {};
  }
  return make_error(ErrorCode::kNoSpace,
                    "holding epoch {} of container {} would leave server {} no room for the next "
                    "checkpoint; {}. Use a held epoch, end a hold (`epochstore snapshot prune`, "
                    "`release` or `delete`), lower retain_count, or add servers",
                    epoch, quote_text(get_name()), limit->server(), retention_.describe_holders());
}

Status Container::admit_settings(const wire::ContainerSettings& settings,
                                 const ApplyContext& context) const {
  if (!context.space_limit) return {};
  const uint64_t epoch_count = count_max_retained_epochs(settings);
  const uint64_t max_count = std::max<uint64_t>(context.space_limit->max_epoch_count(),
                                                count_max_retained_epochs(get_settings()));
  if (epoch_count <= max_count) return {};
  return make_error(ErrorCode::kNoSpace,
                    "retain_count and retain_by_age would retain up to {} epochs, and leave server "
                    "{} no room for the next checkpoint: the limit is {}; {}",
                    epoch_count, context.space_limit->server(), max_count,
                    retention_.describe_holders());
}

}  // namespace epochstore::coordinator
