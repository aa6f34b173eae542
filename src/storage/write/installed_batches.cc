#include "storage/write/installed_batches.h"

#include <algorithm>
#include <set>

#include "common/lookup.h"

namespace epochstore::storage {

void InstalledBatches::add_epoch(ReplicaId replica, EpochNumber epoch, uint64_t batch_count,
                                 std::span<const BatchSource> sources) {
  Epoch& entry = epochs_[replica.container][{replica.group, epoch}] = {batch_count};
  entry.sources.reserve(sources.size());
  for (const BatchSource& source : sources)
    entry.sources.push_back({source.segment, source.section});
}

void InstalledBatches::retain_epochs(ReplicaId replica, EpochNumber after_epoch,
                                     EpochNumber held_through) {
  SegmentList segments;
  if (auto* const epochs = find_or_null(epochs_, replica.container)) {
    for (auto entry = epochs->erase(epochs->lower_bound({replica.group, 0}),
                                    epochs->upper_bound({replica.group, after_epoch}));
         entry != epochs->end() && entry->first <= std::pair(replica.group, held_through);
         ++entry) {
      for (BatchSource& source : list_sources(replica, entry->first.second)) {
        segments.push_back(std::move(source.segment));
      }
    }
    if (epochs->empty()) epochs_.erase(replica.container);
  }
  if (!segments.empty()) {
    held_segments_[replica.container][replica.group] = std::move(segments);
  } else if (auto* const groups = find_or_null(held_segments_, replica.container)) {
    groups->erase(replica.group);
    if (groups->empty()) held_segments_.erase(replica.container);
  }
}

void InstalledBatches::forget_epoch(ReplicaId replica, EpochNumber epoch) {
  if (auto* const epochs = find_or_null(epochs_, replica.container))
    epochs->erase({replica.group, epoch});
}

const InstalledBatches::Epoch* InstalledBatches::find_epoch(ReplicaId replica,
                                                            EpochNumber epoch) const {
  const auto* const epochs = find_or_null(epochs_, replica.container);
  return epochs != nullptr ? find_or_null(*epochs, std::pair(replica.group, epoch)) : nullptr;
}

std::vector<BatchSource> InstalledBatches::list_sources(ReplicaId replica,
                                                        EpochNumber epoch) const {
  const Epoch* const entry = find_epoch(replica, epoch);
  if (entry == nullptr) return {};
  std::vector<BatchSource> sources;
  for (const Source& source : entry->sources) {
    if (source.segment.expired()) return {};
    sources.push_back({source.segment.lock(), source.section});
  }
  return sources;
}

uint64_t InstalledBatches::count_batches(ReplicaId replica, EpochNumber epoch) const {
  return list_sources(replica, epoch).empty() ? 0 : find_epoch(replica, epoch)->batch_count;
}

uint64_t InstalledBatches::count_held_bytes(ContainerId container) const {
  std::set<const Segment*> counted_segments;
  uint64_t byte_count = 0;
  for (const auto& [group, segments] : held_segments_.at(container)) {
    for (const auto& segment : segments) {
      const auto* installed = find_or_null(table_.get_segments(container), segment->info.id());
      if ((installed == nullptr || installed->segment != segment.get()) &&
          counted_segments.insert(segment.get()).second) {
        byte_count += segment->get_size();
      }
    }
  }
  return byte_count;
}

void InstalledBatches::enforce_space_limit() {
  uint64_t remaining_bytes = context_.space.get_available_bytes() / 2;
  for (auto entry = held_segments_.begin(); entry != held_segments_.end();) {
    const uint64_t byte_count = count_held_bytes(entry->first);
    if (byte_count <=
        std::min(remaining_bytes, table_.get_segment_bytes(entry->first).stored_bytes)) {
      remaining_bytes -= byte_count;
      ++entry;
      continue;
    }
    context_.count_event("storage_released_batch_holds_total");
    entry = held_segments_.erase(entry);
  }
}

}  // namespace epochstore::storage
