#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/bounded_map.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "runtime/network/network.h"

namespace epochstore::coordinator {

bool can_prune_pin(const Principal& principal, const stored::Pin& pin);

// A container's pins, and the rules on who may take, renew and end one. Retention counts their
// references to epochs.
class PinTable {
 public:
  static constexpr size_t kMaxPinCount = size_t{1} << 18;

  // Returns the pin if the request repeats its acquisition, and null if the id is unused.
  Result<const stored::Pin*> find_repeated_pin(const wire::AcquirePinRequest& request,
                                               const Principal& principal) const;
  bool has_room(const Principal& principal, bool is_takeover) const;
  // A pin ends only through one of these three requests.
  Status check_release(const wire::ReleasePinRequest& request, const Principal& principal) const;
  Status check_pruning(const wire::PrunePinsRequest& request, const Principal& principal) const;
  Status check_expiry(const stored::ExpirePin& command) const;

  void add_pin(stored::Pin pin);  // Its id must be unused.
  // Moves the expiry of a pin that has one, but never backward.
  Status renew_pin(const wire::RenewPinRequest& request, const Principal& principal,
                   uint64_t uptime_ms);
  // See stored::Pin. The pin must be held.
  void set_revision(uint64_t pin, uint64_t revision, uint64_t leadership);
  // Returns the pin's epoch. Also records an id that is not held, since its acquire may still be in
  // transit.
  std::optional<EpochNumber> remove_pin(uint64_t pin);
  void save_state(stored::Retention& saved) const;

  const std::map<uint64_t, stored::Pin>& get_pins() const { return pins_; }
  // Whether the pin is neither held nor among the last released ones.
  bool is_unknown(uint64_t pin) const {
    return !pins_.contains(pin) && released_pins_.find_value(pin) == nullptr;
  }
  bool has_pins_of(uint64_t credential) const { return pin_counts_.contains(credential); }
  size_t get_read_only_pin_count(EpochNumber epoch) const;
  const std::map<EpochNumber, size_t>& get_read_only_pin_counts() const {
    return read_only_pin_counts_;
  }
  // Of the pins that have a time_to_live: expiry_uptime_ms and the pin id.
  const std::set<std::pair<uint64_t, uint64_t>>& get_expiries() const { return expiries_; }

 private:
  // A duplicate acquire that is delayed past this many releases leaks a pin.
  static constexpr size_t kReleasedPinCount = 8192;

  std::map<uint64_t, stored::Pin> pins_;
  std::map<uint64_t, size_t> pin_counts_;  // By credential.
  std::map<EpochNumber, size_t> read_only_pin_counts_;
  BoundedMap<bool, kReleasedPinCount> released_pins_;
  std::set<std::pair<uint64_t, uint64_t>> expiries_;
};

}  // namespace epochstore::coordinator
