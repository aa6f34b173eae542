#include "storage/aggregator.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr auto kRetryDelay = std::chrono::seconds(2);
// Without new entries, analyses of a container are this far apart for each entry that it has.
constexpr auto kAnalysisDelayPerEntry = std::chrono::microseconds(2);
constexpr uint64_t kNewEntryRatio = 8;
// A merge of small segments scans the others too only if that costs at most this much more.
constexpr uint64_t kMaxScanRatio = 16;
constexpr uint64_t kScanCostPerYield = uint64_t{16} << 20;
constexpr uint64_t kScanCostPerKey = uint64_t{8} << 10;

uint64_t count_entries(std::span<const SegmentUsage> usages, const std::set<uint64_t>* ids) {
  uint64_t count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (ids == nullptr || ids->contains(info.id())) count += info.entry_count();
  }
  return count;
}

}  // namespace

void Aggregator::set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                                     std::vector<EpochNumber> retained_epochs) {
  ContainerState& state = containers_[container];
  state.was_released = false;
  if (state.highest_committed_epoch == highest_committed_epoch &&
      state.retained_epochs == retained_epochs) {
    return;
  }
  state.highest_committed_epoch = highest_committed_epoch;
  state.retained_epochs = std::move(retained_epochs);
  schedule_container(container);
}

void Aggregator::schedule_container(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return;
  position->second.needs_analysis = position->second.needs_compaction_check = true;
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_steps());
}

void Aggregator::release_container(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return;
  position->second.was_released = list_replicas(container).empty();
  schedule_container(container);
}

std::map<EpochNumber, uint64_t> Aggregator::get_retained_bytes(ContainerId container) const {
  const auto position = containers_.find(container);
  return position != containers_.end() ? position->second.retained_bytes
                                       : std::map<EpochNumber, uint64_t>();
}

std::vector<EpochNumber> Aggregator::list_views(const ContainerState& state,
                                                const Replica& replica) {
  const EpochNumber last_view =
      std::min(state.highest_committed_epoch, replica.state.installed_through);
  std::vector<EpochNumber> views(state.retained_epochs.begin(),
                                 std::ranges::lower_bound(state.retained_epochs, last_view));
  views.push_back(last_view);
  return views;
}

std::vector<ReplicaId> Aggregator::list_replicas(ContainerId container) const {
  std::vector<ReplicaId> ids;
  const auto& replicas = table_.get_replicas();
  for (auto replica = replicas.lower_bound({container, GroupId(0)});
       replica != replicas.end() && replica->first.container == container; ++replica) {
    ids.push_back(replica->first);
  }
  return ids;
}

// Leaves out the segments of damaged replicas, which cannot be rewritten.
std::vector<SegmentUsage> Aggregator::list_usages(ContainerId container,
                                                  const ContainerState& state) const {
  std::map<uint64_t, const Segment*> segments;
  for (const ReplicaId id : list_replicas(container)) {
    const Replica& replica = table_.get_replica(id);
    for (const auto& segment : replica.segments) {
      const auto position = segments.emplace(segment->info.id(), segment.get()).first;
      if (replica.state.is_damaged) position->second = nullptr;
    }
  }
  std::vector<SegmentUsage> usages;
  for (const auto& [id, segment] : segments) {
    if (segment == nullptr) continue;
    const auto live = state.live_bytes.find(id);
    usages.push_back(
        {segment, live != state.live_bytes.end() ? live->second : segment->info.cost_bytes()});
  }
  return usages;
}

Task<> Aggregator::run_steps() {
  for (bool has_work = true, has_progress = false; has_work;) {
    co_await context_.runtime.sleep_for(has_progress ? Duration::zero() : kPollInterval);
    has_progress = false;
    for (auto& [container, state] : containers_) {
      if (state.needs_analysis || state.needs_compaction_check) {
        has_progress |= co_await run_step(container, state);
      }
    }
    std::erase_if(containers_, [this](const auto& container) {
      return container.second.was_released && list_replicas(container.first).empty();
    });
    has_work = std::ranges::any_of(containers_, [](const auto& container) {
      return container.second.needs_analysis || container.second.needs_compaction_check;
    });
  }
  is_running_ = false;
}

Task<bool> Aggregator::run_step(ContainerId container, ContainerState& state) {
  std::vector<SegmentUsage> usages = list_usages(container, state);
  const bool should_analyze =
      state.needs_analysis &&
      (context_.runtime.get_time() >= state.earliest_analysis_time ||
       count_entries(usages, nullptr) >
           state.analyzed_entry_count + state.analyzed_entry_count / kNewEntryRatio);
  if (should_analyze) {
    co_await analyze_container(container, state);
    usages = list_usages(container, state);
  }
  if (context_.runtime.get_time() < state.earliest_compaction_time) co_return should_analyze;

  std::set<uint64_t> input_ids = choose_small_segments(context_, usages);
  const bool should_scan_all =
      input_ids.empty() ||
      count_entries(usages, nullptr) <= kMaxScanRatio * count_entries(usages, &input_ids);
  if (input_ids.empty()) input_ids = choose_sparse_segments(context_, usages);
  if (input_ids.empty()) {
    // The stricter limit on dead space applies once the writes have ended.
    state.needs_compaction_check = context_.is_busy() || state.needs_analysis;
    co_return should_analyze;
  }

  const Status status = co_await compact_segments(container, state, input_ids, should_scan_all);
  if (status.is_ok()) {
    context_.count_event("storage_compactions_total");
    state.needs_analysis |= state.has_tombstones;  // They may have lost what they hid.
  } else {
    context_.runtime.log(LogLevel::kWarning, "compaction failed: {}", status.to_string());
    state.earliest_compaction_time = context_.runtime.get_time() + kRetryDelay;
  }
  state.needs_compaction_check = true;
  co_return true;
}

Task<Status> Aggregator::scan_replica(GroupId group, LivenessScan& scan,
                                      std::map<uint64_t, uint64_t>* live_bytes,
                                      Compactor* compactor) {
  LiveKey key;
  uint64_t cost = 0;
  while (true) {
    const Result<bool> has_key = co_await scan.read_next(key);
    CO_RETURN_IF_ERROR(has_key);
    if (!*has_key) break;
    cost += kScanCostPerKey;
    for (const LiveVersion& version : key.versions) {
      if (live_bytes != nullptr) {
        (*live_bytes)[version.entry.segment->info.id()] +=
            get_entry_cost(key.sort_key, version.payload_bytes);
      }
      cost += version.payload_bytes + kScanCostPerKey;
    }
    if (compactor != nullptr) {
      compactor->add_key(group, key);
      if (compactor->should_copy()) CO_RETURN_IF_ERROR(co_await compactor->copy_queued_versions());
    }
    if (cost < kScanCostPerYield) continue;
    cost = 0;
    co_await context_.runtime.sleep_for({});
  }
  context_.runtime.get_metrics().increment("storage_aggregated_record_count_total",
                                           static_cast<double>(scan.get_entry_count()));
  co_return compactor != nullptr ? co_await compactor->copy_queued_versions() : Status();
}

bool Aggregator::apply_removal(const Removal& removal, SegmentList replacements) {
  if (table_.get_replica(removal.id).generation != removal.generation) return false;
  Replica& replica = table_.change_replica(removal.id);
  std::erase_if(replica.segments, [&](const auto& segment) {
    return removal.segment_ids.contains(segment->info.id());
  });
  for (const auto& [segment_id, epoch] : removal.tombstone_epochs) {
    if (!removal.segment_ids.contains(segment_id)) continue;
    replica.tombstone_horizon = std::max(replica.tombstone_horizon, epoch);
    context_.count_event("storage_tombstone_drops_total");
  }
  for (auto& segment : replacements) {
    segment->was_installed = true;
    replica.segments.push_back(std::move(segment));
  }
  return true;
}

Task<> Aggregator::analyze_container(ContainerId container, ContainerState& state) {
  state.needs_analysis = false;
  std::map<uint64_t, uint64_t> live_bytes;
  bool has_tombstones = false;
  std::map<EpochNumber, uint64_t> retained_bytes;
  std::map<ReplicaId, std::set<uint64_t>> scanned_ids;
  std::vector<Removal> removals;
  for (const ReplicaId id : list_replicas(container)) {
    const Replica replica = table_.get_replica(id);
    if (replica.state.is_damaged) continue;
    const std::vector<EpochNumber> views = list_views(state, replica);
    LivenessScan scan(reader_, replica.segments, id.group, views);
    std::map<uint64_t, uint64_t> replica_live_bytes;
    const Status status = co_await scan_replica(id.group, scan, &replica_live_bytes, nullptr);
    table_.check_for_damage(id, replica.generation, status);
    if (!status.is_ok()) continue;

    Removal removal{id, replica.generation, {}, scan.get_tombstone_epochs()};
    for (const auto& segment : replica.segments) {
      const uint64_t segment_id = segment->info.id();
      scanned_ids[id].insert(segment_id);
      live_bytes[segment_id] += replica_live_bytes[segment_id];
      if (replica_live_bytes[segment_id] == 0) removal.segment_ids.insert(segment_id);
    }
    if (!removal.segment_ids.empty()) removals.push_back(std::move(removal));
    has_tombstones |= scan.has_live_tombstones();
    for (size_t index = 0; index < views.size(); ++index) {
      const bool is_last = index + 1 == views.size();
      retained_bytes[is_last ? state.highest_committed_epoch : views[index]] +=
          scan.get_held_bytes()[index];
    }
  }

  // All at once, so that one manifest write covers them.
  for (const Removal& removal : removals) {
    if (!apply_removal(removal, {})) continue;
    context_.count_event("storage_dead_segment_removals_total");
    state.needs_analysis |= has_tombstones;  // They may have lost what they hid.
  }
  for (const ReplicaId id : list_replicas(container)) {
    for (const auto& segment : table_.get_replica(id).segments) {
      if (!scanned_ids[id].contains(segment->info.id())) live_bytes.erase(segment->info.id());
    }
  }
  state.has_tombstones = has_tombstones;
  state.live_bytes = std::move(live_bytes);
  state.analyzed_entry_count = count_entries(list_usages(container, state), nullptr);
  state.earliest_analysis_time =
      context_.runtime.get_time() + state.analyzed_entry_count * kAnalysisDelayPerEntry;
  if (std::exchange(state.retained_bytes, retained_bytes) != retained_bytes) {
    table_.report_change(container);
  }
}

Task<Status> Aggregator::compact_segments(ContainerId container, const ContainerState& state,
                                          std::set<uint64_t> input_ids, bool should_scan_all) {
  Compactor compactor(context_, reader_, container, input_ids);
  const auto is_other = [&](const auto& segment) {
    return !input_ids.contains(segment->info.id());
  };
  std::vector<Removal> removals;
  for (const ReplicaId id : list_replicas(container)) {
    Replica replica = table_.get_replica(id);
    if (std::ranges::all_of(replica.segments, is_other)) continue;
    std::vector<EpochNumber> views;
    if (should_scan_all) {
      views = list_views(state, replica);
    } else {
      // An eraser in another segment may reveal what looks hidden here, so every version is kept.
      std::erase_if(replica.segments, is_other);
    }
    LivenessScan scan(reader_, replica.segments, id.group, std::move(views));
    const Status status = co_await scan_replica(id.group, scan, nullptr, &compactor);
    table_.check_for_damage(id, replica.generation, status);
    CO_RETURN_IF_ERROR(status);
    removals.push_back({id, replica.generation, input_ids, scan.get_tombstone_epochs()});
  }
  CO_RETURN_IF_ERROR(co_await compactor.get_sink().finish());
  for (const Removal& removal : removals) {
    apply_removal(removal, std::move(compactor.get_sink().get_segments()[removal.id.group]));
  }
  co_return Status();
}

}  // namespace epochstore::storage
