#include "coordinator/state/retention.h"

namespace epochstore::coordinator {

Retention::Retention() : reference_counts_{{0, 1}}, newest_epochs_{0} {}

Retention::Retention(const stored::Retention& saved)
    : newest_epochs_(saved.newest_epochs().begin(), saved.newest_epochs().end()) {
  for (const EpochNumber epoch : newest_epochs_) ++reference_counts_[epoch];
  for (const auto& pin : saved.pins()) add_pin(pin);
  for (const auto& snapshot : saved.named_snapshots()) add_named_snapshot(snapshot);
  for (const uint64_t pin : saved.released_pins()) released_pins_.insert_entry(pin, true);
}

stored::Retention Retention::save_state() const {
  stored::Retention saved;
  saved.mutable_newest_epochs()->Add(newest_epochs_.begin(), newest_epochs_.end());
  for (const auto& [id, pin] : pins_) *saved.add_pins() = pin;
  for (const auto& [name, snapshot] : snapshots_) *saved.add_named_snapshots() = snapshot;
  for (const uint64_t pin : released_pins_.get_keys()) saved.add_released_pins(pin);
  return saved;
}

void Retention::add_committed_epoch(EpochNumber epoch, uint32_t retain_count) {
  newest_epochs_.push_back(epoch);
  ++reference_counts_[epoch];
  trim_newest_epochs(newest_epochs_.front() == 0 ? 1 : retain_count);
}

void Retention::trim_newest_epochs(uint32_t retain_count) {
  while (newest_epochs_.size() > retain_count) {
    drop_reference(newest_epochs_.front());
    newest_epochs_.pop_front();
  }
}

void Retention::add_pin(stored::Pin pin) {
  ++reference_counts_[pin.info().epoch()];
  const uint64_t id = pin.info().pin();
  pins_.emplace(id, std::move(pin));
}

void Retention::add_named_snapshot(wire::PinInfo snapshot) {
  ++reference_counts_[snapshot.epoch()];
  std::string name = snapshot.name();
  snapshots_.emplace(std::move(name), std::move(snapshot));
}

void Retention::release_pin(uint64_t pin) {
  if (const auto held = pins_.extract(pin)) drop_reference(held.mapped().info().epoch());
  released_pins_.insert_entry(pin, true);
}

bool Retention::delete_named_snapshot(const std::string& name) {
  const auto snapshot = snapshots_.extract(name);
  if (snapshot) drop_reference(snapshot.mapped().epoch());
  return !snapshot.empty();
}

std::vector<EpochNumber> Retention::list_retained_epochs() const {
  std::vector<EpochNumber> epochs;
  for (const auto& [epoch, count] : reference_counts_) epochs.push_back(epoch);
  return epochs;
}

void Retention::drop_reference(EpochNumber epoch) {
  if (--reference_counts_.at(epoch) == 0) reference_counts_.erase(epoch);
}

}  // namespace epochstore::coordinator
