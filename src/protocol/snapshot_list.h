// A container's named snapshots, as servers record them.
#pragma once

#include <map>
#include <string>

#include "protocol/schema/control_service.pb.h"

namespace epochstore {

class SnapshotList {
 public:
  // Replaces those with the same names.
  void add_snapshots(const wire::PinList& list) {
    for (const wire::PinInfo& snapshot : list.pins()) snapshots_[snapshot.name()] = snapshot;
  }
  void apply_change(const wire::SnapshotChange& change) {
    if (change.is_deleted()) {
      snapshots_.erase(change.snapshot().name());
    } else {
      snapshots_[change.snapshot().name()] = change.snapshot();
    }
  }
  wire::PinList encode_list() const {
    wire::PinList list;
    for (const auto& [name, snapshot] : snapshots_) *list.add_pins() = snapshot;
    return list;
  }

 private:
  std::map<std::string, wire::PinInfo> snapshots_;
};

}  // namespace epochstore
