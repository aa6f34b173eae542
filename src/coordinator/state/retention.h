#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/bounded_map.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore::coordinator {

// A container's retained set: its newest committed epochs, pins and named snapshots. An epoch
// enters only by committing, so servers may merge away any view that has left the set.
class Retention {
 public:
  static constexpr size_t kMaxPinCount = size_t{1} << 18;
  static constexpr size_t kMaxNamedSnapshotCount = size_t{1} << 16;

  Retention();  // Retains epoch 0.
  explicit Retention(const stored::Retention& saved);
  stored::Retention save_state() const;

  void add_committed_epoch(EpochNumber epoch, uint32_t retain_count);
  void trim_newest_epochs(uint32_t retain_count);

  // The epoch must be retained, and the pin id or the name unused.
  void add_pin(stored::Pin pin);
  void add_named_snapshot(wire::PinInfo snapshot);
  // Also records an id that is not held, since its acquire may still be in transit.
  void release_pin(uint64_t pin);
  // Returns false if there is no such snapshot.
  bool delete_named_snapshot(const std::string& name);

  bool is_retained(EpochNumber epoch) const { return reference_counts_.contains(epoch); }
  bool is_released(uint64_t pin) const { return released_pins_.find_value(pin) != nullptr; }
  size_t get_retained_count() const { return reference_counts_.size(); }
  std::vector<EpochNumber> list_retained_epochs() const;
  const std::map<uint64_t, stored::Pin>& get_pins() const { return pins_; }
  const std::map<std::string, wire::PinInfo>& get_named_snapshots() const { return snapshots_; }

 private:
  // A duplicate acquire that is delayed past this many releases leaks a pin.
  static constexpr size_t kReleasedPinCount = 8192;

  void drop_reference(EpochNumber epoch);

  std::map<EpochNumber, size_t> reference_counts_;
  std::deque<EpochNumber> newest_epochs_;
  std::map<uint64_t, stored::Pin> pins_;
  std::map<std::string, wire::PinInfo> snapshots_;
  BoundedMap<bool, kReleasedPinCount> released_pins_;
};

}  // namespace epochstore::coordinator
