#include "client/epoch/container_registry.h"

#include "client/epoch/epoch_tracker.h"
#include "client/session/cluster_monitor.h"
#include "protocol/container_record.h"

namespace epochstore::client {

ContainerRegistry::Entry ContainerRegistry::find_or_add_entry(const wire::ContainerInfo& info) {
  if (entries_.size() >= sweep_entry_count_) tasks_.spawn(remove_deleted_entries());
  const ContainerId id(info.id());
  Entry& entry = entries_[id];
  if (!entry.state) {
    entry = {std::make_shared<ContainerState>(id, info.name(), get_rebuild_id(info),
                                              decode_layout(info.layout())),
             std::make_shared<CallerState>()};
  }
  return entry;
}

void ContainerRegistry::remove_entry(ContainerId id) {
  entries_.erase(id);
  epochs_.forget_run(id);
}

Task<> ContainerRegistry::remove_deleted_entries() {
  sweep_entry_count_ = SIZE_MAX;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const ContainerId id = entry->first;
    wire::Message request;
    request.mutable_get_container()->set_container(id.value);
    const Response response =
        co_await monitor_.call(std::move(request), wire::Message::kContainerInfo);
    if (response.status().code() == ErrorCode::kNotFound) remove_entry(id);
    entry = entries_.upper_bound(id);
  }
  sweep_entry_count_ = std::max(kMinSweepEntryCount, 2 * entries_.size());
}

}  // namespace epochstore::client
