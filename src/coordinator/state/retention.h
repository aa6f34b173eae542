#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/pin_table.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore::coordinator {

// A container's retained set: its newest committed epochs, those that its age rules select, pins
// and named snapshots. An epoch enters only by committing, so servers may merge away any view that
// has left the set.
class Retention {
 public:
  static constexpr size_t kMaxNamedSnapshotCount = size_t{1} << 16;

  Retention();  // Retains epoch 0.
  explicit Retention(const stored::Retention& saved);
  stored::Retention save_state() const;

  // Precedes the drop of each reference of the policy, and may call add_reference().
  using DropHandler = absl::FunctionRef<void(EpochNumber)>;
  static void ignore_drop(EpochNumber /*epoch*/) {}

  // An epoch without a `time` is never retained by age.
  void add_committed_epoch(EpochNumber epoch, const wire::CommitTime& time,
                           const wire::ContainerSettings& settings,
                           DropHandler on_drop = ignore_drop);
  // Counts the newest `retain_count` retained epochs among the newest ones, whatever retains them.
  void extend_newest_epochs(uint32_t retain_count);
  void apply_settings(const wire::ContainerSettings& settings, DropHandler on_drop = ignore_drop);

  // See stored::Retention for these. The replicated epoch must be retained or 0, and stays
  // retained.
  void set_replicated_epoch(std::optional<EpochNumber> epoch);
  std::optional<EpochNumber> get_replicated_epoch() const { return replicated_epoch_; }
  void set_replicated_through(EpochNumber epoch) { replicated_through_ = epoch; }
  std::optional<EpochNumber> get_replicated_through() const { return replicated_through_; }

  // See stored::EpochHold.
  void hold_retained_epochs();
  void end_hold();
  const std::set<EpochNumber>& get_hold_epochs() const { return hold_epochs_; }

  // Keeps a retained epoch until drop_reference().
  void add_reference(EpochNumber epoch) { ++reference_counts_[epoch]; }
  void drop_reference(EpochNumber epoch);
  size_t get_reference_count(EpochNumber epoch) const;  // It is retained.

  // The epoch must be retained, and the pin id unused. A snapshot replaces one of its name.
  void add_pin(stored::Pin pin);
  void add_named_snapshot(wire::PinInfo snapshot);
  Status renew_pin(const wire::RenewPinRequest& request, const Principal& principal,
                   uint64_t uptime_ms) {
    return pins_.renew_pin(request, principal, uptime_ms);
  }
  void set_pin_revision(uint64_t pin, uint64_t revision, uint64_t leadership) {
    pins_.set_revision(pin, revision, leadership);
  }
  void release_pin(uint64_t pin);  // It need not be held.
  // Returns false if there is no such snapshot.
  bool delete_named_snapshot(const std::string& name);

  bool is_retained(EpochNumber epoch) const { return reference_counts_.contains(epoch); }
  // Differs after a command that only adds or only drops references, if servers must be told.
  using Summary = std::pair<size_t /*retained count*/, std::vector<EpochNumber> /*uncharged*/>;
  Summary get_summary() const { return {reference_counts_.size(), list_uncharged_epochs()}; }
  std::vector<EpochNumber> list_retained_epochs() const;
  // Returns 0 if no epoch up to `max_epoch` is retained.
  EpochNumber find_newest_retained_epoch(EpochNumber max_epoch) const {
    const auto next = reference_counts_.upper_bound(max_epoch);
    return next == reference_counts_.begin() ? 0 : std::prev(next)->first;
  }
  const PinTable& get_pin_table() const { return pins_; }
  const std::map<uint64_t, stored::Pin>& get_pins() const { return pins_.get_pins(); }
  // Those that only pins of read-only credentials, a hold or recovered snapshots retain. They do
  // not count toward the quota, since none of these may abort the writer's epochs. Ascending.
  std::vector<EpochNumber> list_uncharged_epochs() const;
  const std::map<std::string, wire::PinInfo>& get_named_snapshots() const { return snapshots_; }
  // Those that the settings retain, by count or by age. Ascending.
  std::vector<EpochNumber> list_policy_epochs() const;
  // Returns 0 if the epoch is not retained, or its time is unknown.
  uint64_t get_commit_unix_ms(EpochNumber epoch) const;
  const wire::CommitTime* find_commit_time(EpochNumber epoch) const;  // Likewise null.

  // A committed epoch is held while it has a pin or a name.
  bool is_held(EpochNumber epoch) const { return holder_counts_.contains(epoch); }
  size_t get_held_count() const { return holder_counts_.size(); }
  // Returns 0 if none is held.
  EpochNumber get_newest_held_epoch() const {
    return holder_counts_.empty() ? 0 : holder_counts_.rbegin()->first;
  }
  // Names the oldest held epochs and the newest, with one holder of each, and how to end a pin.
  std::string describe_holders(bool omits_read_only_pins = false) const;
  // The last limit, which applies until a new leader has the servers' reports.
  const stored::SpaceLimit* find_held_epoch_limit() const {
    return held_epoch_limit_ ? &*held_epoch_limit_ : nullptr;
  }
  void set_held_epoch_limit(stored::SpaceLimit limit) { held_epoch_limit_ = std::move(limit); }

 private:
  void trim_newest_epochs(uint32_t retain_count, DropHandler on_drop);
  // Replaces aged_epochs_ with what `rules` select from them and from the retained `additions`.
  void update_aged_epochs(const wire::AgeRules& rules, const std::deque<EpochNumber>& additions,
                          DropHandler on_drop);
  void add_holder(EpochNumber epoch);
  void drop_holder(EpochNumber epoch);

  absl::btree_map<EpochNumber, size_t> reference_counts_;  // Each commit iterates it.
  std::deque<EpochNumber> newest_epochs_;
  std::set<EpochNumber> aged_epochs_;
  std::set<EpochNumber> hold_epochs_;
  std::map<EpochNumber, wire::CommitTime> commit_times_;
  std::optional<EpochNumber> replicated_epoch_;
  std::optional<EpochNumber> replicated_through_;
  PinTable pins_;
  std::map<std::string, wire::PinInfo> snapshots_;
  std::multiset<EpochNumber> recovered_epochs_;  // See wire::PinInfo::is_recovered.
  std::map<EpochNumber, size_t> holder_counts_;
  std::optional<stored::SpaceLimit> held_epoch_limit_;
};

}  // namespace epochstore::coordinator
