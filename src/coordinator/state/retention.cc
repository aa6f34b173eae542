#include "coordinator/state/retention.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/age_rules.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {

Retention::Retention() : reference_counts_{{0, 1}}, newest_epochs_{0} {}

Retention::Retention(const stored::Retention& saved)
    : newest_epochs_(saved.newest_epochs().begin(), saved.newest_epochs().end()),
      aged_epochs_(saved.aged_epochs().begin(), saved.aged_epochs().end()),
      hold_epochs_(saved.hold_epochs().begin(), saved.hold_epochs().end()) {
  for (const auto& time : saved.commit_times()) commit_times_.emplace(time.epoch(), time);
  for (const EpochNumber epoch : aged_epochs_) ++reference_counts_[epoch];
  for (const EpochNumber epoch : newest_epochs_) ++reference_counts_[epoch];
  for (const EpochNumber epoch : hold_epochs_) ++reference_counts_[epoch];
  for (const uint64_t pin : saved.released_pins()) release_pin(pin);
  for (const auto& pin : saved.pins()) add_pin(pin);
  for (const auto& snapshot : saved.named_snapshots()) add_named_snapshot(snapshot);
  if (saved.has_replicated_epoch()) set_replicated_epoch(saved.replicated_epoch());
  if (saved.has_replicated_through()) replicated_through_ = saved.replicated_through();
  if (saved.has_held_epoch_limit()) held_epoch_limit_ = saved.held_epoch_limit();
}

stored::Retention Retention::save_state() const {
  stored::Retention saved;
  saved.mutable_newest_epochs()->Add(newest_epochs_.begin(), newest_epochs_.end());
  saved.mutable_aged_epochs()->Add(aged_epochs_.begin(), aged_epochs_.end());
  saved.mutable_hold_epochs()->Add(hold_epochs_.begin(), hold_epochs_.end());
  for (const auto& [epoch, time] : commit_times_) *saved.add_commit_times() = time;
  pins_.save_state(saved);
  for (const auto& [name, snapshot] : snapshots_) *saved.add_named_snapshots() = snapshot;
  if (replicated_epoch_) saved.set_replicated_epoch(*replicated_epoch_);
  if (replicated_through_) saved.set_replicated_through(*replicated_through_);
  if (held_epoch_limit_) *saved.mutable_held_epoch_limit() = *held_epoch_limit_;
  return saved;
}

void Retention::add_committed_epoch(EpochNumber epoch, const wire::CommitTime& time,
                                    const wire::ContainerSettings& settings, DropHandler on_drop) {
  newest_epochs_.push_back(epoch);
  ++reference_counts_[epoch];
  commit_times_.emplace(epoch, time);
  update_aged_epochs(settings.retain_by_age(), {epoch}, on_drop);
  trim_newest_epochs(newest_epochs_.front() == 0 ? 1 : settings.retain_count(), on_drop);
}

void Retention::extend_newest_epochs(uint32_t retain_count) {
  while (newest_epochs_.size() < retain_count && newest_epochs_.front() != 0) {
    const EpochNumber epoch = find_newest_retained_epoch(newest_epochs_.front() - 1);
    if (epoch == 0) break;
    newest_epochs_.push_front(epoch);
    ++reference_counts_[epoch];
  }
}

void Retention::apply_settings(const wire::ContainerSettings& settings, DropHandler on_drop) {
  update_aged_epochs(settings.retain_by_age(), newest_epochs_, on_drop);
  trim_newest_epochs(settings.retain_count(), on_drop);
}

void Retention::update_aged_epochs(const wire::AgeRules& rules,
                                   const std::deque<EpochNumber>& additions, DropHandler on_drop) {
  std::map<EpochNumber, uint64_t> uptimes_ms;
  const auto add_candidate = [&](EpochNumber epoch) {
    const wire::CommitTime* time = find_or_null(commit_times_, epoch);
    if (time) uptimes_ms[epoch] = time->uptime_ms();
  };
  std::ranges::for_each(aged_epochs_, add_candidate);
  std::ranges::for_each(additions, add_candidate);
  const auto previous_epochs = std::exchange(aged_epochs_, select_aged_epochs(rules, uptimes_ms));
  for (const EpochNumber epoch : aged_epochs_) ++reference_counts_[epoch];
  for (const EpochNumber epoch : previous_epochs) {
    if (!aged_epochs_.contains(epoch)) on_drop(epoch);
    drop_reference(epoch);
  }
}

void Retention::trim_newest_epochs(uint32_t retain_count, DropHandler on_drop) {
  while (newest_epochs_.size() > retain_count) {
    on_drop(newest_epochs_.front());
    drop_reference(newest_epochs_.front());
    newest_epochs_.pop_front();
  }
}

void Retention::set_replicated_epoch(std::optional<EpochNumber> epoch) {
  if (epoch.value_or(0) != 0) ++reference_counts_[*epoch];
  const EpochNumber previous_epoch = std::exchange(replicated_epoch_, epoch).value_or(0);
  if (previous_epoch != 0) drop_reference(previous_epoch);
}

void Retention::hold_retained_epochs() {
  for (auto& [epoch, count] : reference_counts_) {
    if (epoch != 0 && hold_epochs_.insert(epoch).second) ++count;
  }
}

void Retention::end_hold() {
  for (const EpochNumber epoch : std::exchange(hold_epochs_, {})) drop_reference(epoch);
}

void Retention::add_pin(stored::Pin pin) {
  add_holder(pin.info().epoch());
  pins_.add_pin(std::move(pin));
}

void Retention::add_named_snapshot(wire::PinInfo snapshot) {
  add_holder(snapshot.epoch());
  std::string name = snapshot.name();
  delete_named_snapshot(name);
  if (snapshot.is_recovered()) recovered_epochs_.insert(snapshot.epoch());
  snapshots_.emplace(std::move(name), std::move(snapshot));
}

void Retention::release_pin(uint64_t pin) {
  if (const std::optional<EpochNumber> epoch = pins_.remove_pin(pin)) drop_holder(*epoch);
}

bool Retention::delete_named_snapshot(const std::string& name) {
  const auto snapshot = snapshots_.extract(name);
  if (!snapshot) return false;
  const EpochNumber epoch = snapshot.mapped().epoch();
  if (snapshot.mapped().is_recovered()) recovered_epochs_.extract(epoch);
  drop_holder(epoch);
  return true;
}

std::vector<EpochNumber> Retention::list_retained_epochs() const {
  std::vector<EpochNumber> epochs;
  epochs.reserve(reference_counts_.size());
  for (const auto& [epoch, count] : reference_counts_) epochs.push_back(epoch);
  return epochs;
}

std::vector<EpochNumber> Retention::list_uncharged_epochs() const {
  std::set<EpochNumber> epochs = hold_epochs_;
  epochs.insert(recovered_epochs_.begin(), recovered_epochs_.end());
  for (const auto& [epoch, count] : pins_.get_read_only_pin_counts()) epochs.insert(epoch);
  std::erase_if(epochs, [this](EpochNumber epoch) {
    return !is_retained(epoch) ||
           get_reference_count(epoch) != pins_.get_read_only_pin_count(epoch) +
                                             hold_epochs_.count(epoch) +
                                             recovered_epochs_.count(epoch);
  });
  return {epochs.begin(), epochs.end()};
}

std::vector<EpochNumber> Retention::list_policy_epochs() const {
  std::vector<EpochNumber> epochs;
  std::ranges::set_union(aged_epochs_, newest_epochs_, std::back_inserter(epochs));
  return epochs;
}

const wire::CommitTime* Retention::find_commit_time(EpochNumber epoch) const {
  return find_or_null(commit_times_, epoch);
}

uint64_t Retention::get_commit_unix_ms(EpochNumber epoch) const {
  const wire::CommitTime* time = find_commit_time(epoch);
  return time ? time->unix_ms() : 0;
}

std::string Retention::describe_holders(bool omits_read_only_pins) const {
  constexpr size_t kListedOldEpochCount = 7;
  std::map<EpochNumber, size_t> counts;
  for (const auto& [epoch, count] : holder_counts_) {
    const size_t omitted_count = omits_read_only_pins ? pins_.get_read_only_pin_count(epoch) : 0;
    if (count > omitted_count) counts.emplace(epoch, count - omitted_count);
  }
  if (counts.empty()) return omits_read_only_pins ? "no writer holds an epoch" : "no epoch is held";
  std::map<EpochNumber, std::string> holders = {{counts.rbegin()->first, ""}};
  for (const auto& [epoch, count] : counts | std::views::take(kListedOldEpochCount)) {
    holders.try_emplace(epoch);
  }
  for (const auto& [name, snapshot] : snapshots_) {
    std::string* holder = find_or_null(holders, snapshot.epoch());
    if (holder && holder->empty()) *holder = "snapshot " + quote_text(name);
  }
  std::string_view remedy;
  for (const auto& [id, pin] : get_pins()) {
    std::string* holder = find_or_null(holders, pin.info().epoch());
    if (!holder || !holder->empty() || (omits_read_only_pins && pin.is_read_only())) continue;
    *holder = fmt::format("pin {:016x} of pid {} on host {}", id, pin.info().holder().pid(),
                          quote_text(pin.info().holder().host()));
    remedy = "; `epochstore snapshot release CONTAINER PIN` ends the pin of a killed process";
  }
  std::vector<std::string> entries;
  for (const auto& [epoch, holder] : holders) {
    const size_t other_count = counts.at(epoch) - 1;
    entries.push_back(fmt::format("epoch {} by {}", epoch, holder));
    if (other_count != 0) entries.back() += fmt::format(" and {} more", other_count);
  }
  return fmt::format("held epochs ({} of {}): {}{}", entries.size(), counts.size(),
                     fmt::join(entries, ", "), remedy);
}

void Retention::add_holder(EpochNumber epoch) {
  ++reference_counts_[epoch];
  if (epoch != 0) ++holder_counts_[epoch];
}

void Retention::drop_holder(EpochNumber epoch) {
  drop_reference(epoch);
  if (epoch != 0 && --holder_counts_.at(epoch) == 0) holder_counts_.erase(epoch);
}

void Retention::drop_reference(EpochNumber epoch) {
  const auto entry = reference_counts_.find(epoch);
  EPOCHSTORE_CHECK(entry != reference_counts_.end());
  if (--entry->second != 0) return;
  reference_counts_.erase(entry);
  commit_times_.erase(epoch);
}

size_t Retention::get_reference_count(EpochNumber epoch) const {
  const size_t* count = find_or_null(reference_counts_, epoch);
  EPOCHSTORE_CHECK(count != nullptr);
  return *count;
}

}  // namespace epochstore::coordinator
