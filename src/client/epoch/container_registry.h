#pragma once

#include <map>
#include <memory>

#include "client/epoch/sessions.h"

namespace epochstore::client {

class ClusterMonitor;
class EpochTracker;

// The state of each container that a client has opened. It outlives the container's handles, since
// a later handle continues with the same base and observed epoch. Used on the loop only.
class ContainerRegistry {
 public:
  struct Entry {
    std::shared_ptr<ContainerState> state;
    std::shared_ptr<CallerState> default_caller;
  };
  // From this many entries, each doubling starts a search for containers that others have deleted.
  static constexpr size_t kMinSweepEntryCount = 64;

  ContainerRegistry(ClusterMonitor& monitor, EpochTracker& epochs)
      : monitor_(monitor), epochs_(epochs) {}

  Entry find_or_add_entry(const wire::ContainerInfo& info);
  // The container must have been deleted.
  void remove_entry(ContainerId id);

 private:
  Task<> remove_deleted_entries();

  ClusterMonitor& monitor_;
  EpochTracker& epochs_;
  std::map<ContainerId, Entry> entries_;
  size_t sweep_entry_count_ = kMinSweepEntryCount;
  TaskScope tasks_;
};

}  // namespace epochstore::client
