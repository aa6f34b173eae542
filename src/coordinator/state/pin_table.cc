#include "coordinator/state/pin_table.h"

#include "common/error.h"
#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// The cluster key may act for any holder.
Status check_holder(const stored::Pin& pin, const Principal& principal, uint64_t client_id) {
  if (principal.access == Access::kCluster ||
      (can_prune_pin(principal, pin) && pin.info().holder().client_id() == client_id)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "pin {:016x} has another holder",
                    pin.info().pin());
}

}  // namespace

bool can_prune_pin(const Principal& principal, const stored::Pin& pin) {
  return principal.access == Access::kCluster || pin.credential() == principal.credential_id;
}

Result<const stored::Pin*> PinTable::find_repeated_pin(const wire::AcquirePinRequest& request,
                                                       const Principal& principal) const {
  const stored::Pin* held = find_or_null(pins_, request.pin());
  if (held && (held->credential() != principal.credential_id ||
               held->info().holder().client_id() != request.holder().client_id())) {
    return make_error(ErrorCode::kConflict, "pin {:016x} has another holder", request.pin());
  }
  if (!held && released_pins_.find_value(request.pin()) != nullptr) {
    return make_error(ErrorCode::kSnapshotReleased, "pin {:016x} was released", request.pin());
  }
  return held;
}

// One credential's pins must not lock out the other credentials, nor those a takeover.
bool PinTable::has_room(const Principal& principal, bool is_takeover) const {
  constexpr size_t kReservedPinCountPerCredential = 1024;
  constexpr size_t kReserveCount = kMaxPinCount / 4;
  if (is_takeover) return pins_.size() < kMaxPinCount + 2 * kReserveCount;
  const size_t* own_count = find_or_null(pin_counts_, principal.credential_id);
  const bool may_use_reserve = !own_count || *own_count < kReservedPinCountPerCredential;
  return pins_.size() < kMaxPinCount + (may_use_reserve ? kReserveCount : 0);
}

Status PinTable::check_release(const wire::ReleasePinRequest& request,
                               const Principal& principal) const {
  const stored::Pin* held = find_or_null(pins_, request.pin());
  return held ? check_holder(*held, principal, request.client_id()) : Status();
}

Status PinTable::check_pruning(const wire::PrunePinsRequest& request,
                               const Principal& principal) const {
  for (const uint64_t pin : request.pins()) {
    const stored::Pin* held = find_or_null(pins_, pin);
    if (!held || can_prune_pin(principal, *held)) continue;
    return make_error(ErrorCode::kPermissionDenied, "pin {:016x} belongs to another credential",
                      pin);
  }
  return {};
}

Status PinTable::check_expiry(const stored::ExpirePin& command) const {
  const stored::Pin* held = find_or_null(pins_, command.pin());
  if (!held || held->expiry_uptime_ms() == 0) {
    return make_error(ErrorCode::kNotFound, "pin {:016x} has no time_to_live", command.pin());
  }
  if (command.expiry_uptime_ms() != 0 && command.expiry_uptime_ms() != held->expiry_uptime_ms()) {
    return make_error(ErrorCode::kConflict, "pin {:016x} was renewed", command.pin());
  }
  return {};
}

void PinTable::add_pin(stored::Pin pin) {
  const uint64_t id = pin.info().pin();
  if (pin.expiry_uptime_ms() != 0) expiries_.emplace(pin.expiry_uptime_ms(), id);
  ++pin_counts_[pin.credential()];
  if (pin.is_read_only()) ++read_only_pin_counts_[pin.info().epoch()];
  pins_.emplace(id, std::move(pin));
}

Status PinTable::renew_pin(const wire::RenewPinRequest& request, const Principal& principal,
                           uint64_t uptime_ms) {
  stored::Pin* held = find_or_null(pins_, request.pin());
  if (!held) {
    return make_error(ErrorCode::kSnapshotReleased, "pin {:016x} has expired or was released",
                      request.pin());
  }
  RETURN_IF_ERROR(check_holder(*held, principal, request.client_id()));
  const uint64_t expiry_uptime_ms =
      uptime_ms +
      (request.time_to_live_ms() != 0 ? request.time_to_live_ms() : held->info().time_to_live_ms());
  if (held->expiry_uptime_ms() == 0 || held->expiry_uptime_ms() >= expiry_uptime_ms) return {};
  expiries_.erase({held->expiry_uptime_ms(), request.pin()});
  expiries_.emplace(expiry_uptime_ms, request.pin());
  held->set_expiry_uptime_ms(expiry_uptime_ms);
  return {};
}

void PinTable::set_revision(uint64_t pin, uint64_t revision, uint64_t leadership) {
  stored::Pin& held = pins_.at(pin);
  held.set_revision(revision);
  held.set_leadership(leadership);
}

std::optional<EpochNumber> PinTable::remove_pin(uint64_t pin) {
  released_pins_.insert_entry(pin, true);
  const auto held = pins_.extract(pin);
  if (!held) return std::nullopt;
  const stored::Pin& record = held.mapped();
  const EpochNumber epoch = record.info().epoch();
  expiries_.erase({record.expiry_uptime_ms(), pin});
  if (--pin_counts_.at(record.credential()) == 0) pin_counts_.erase(record.credential());
  if (record.is_read_only() && --read_only_pin_counts_.at(epoch) == 0) {
    read_only_pin_counts_.erase(epoch);
  }
  return epoch;
}

void PinTable::save_state(stored::Retention& saved) const {
  for (const auto& [id, pin] : pins_) *saved.add_pins() = pin;
  for (const uint64_t pin : released_pins_.get_keys()) saved.add_released_pins(pin);
}

size_t PinTable::get_read_only_pin_count(EpochNumber epoch) const {
  const size_t* count = find_or_null(read_only_pin_counts_, epoch);
  return count ? *count : 0;
}

}  // namespace epochstore::coordinator
