#include "storage/aggregator.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr auto kRetryDelay = std::chrono::seconds(2);
constexpr auto kBusyCheckInterval = std::chrono::seconds(1);
// An analysis takes about 0.5 us per entry. Unless should_analyze_now() holds, analyses of a
// changed container are this far apart for each entry that it has.
constexpr auto kAnalysisDelayPerEntry = std::chrono::microseconds(100);
constexpr auto kUrgentAnalysisDelayPerEntry = std::chrono::microseconds(2);
constexpr auto kMaxPendingAnalysisDelay = std::chrono::seconds(3);
// A merge of small segments scans the others too only if that costs at most this much more.
constexpr uint64_t kMaxScanRatio = 16;
// In payload bytes. A scan yields to the event loop after about half a millisecond.
constexpr uint64_t kScanCostPerYield = uint64_t{4} << 20;
constexpr uint64_t kScanCostPerKey = uint64_t{8} << 10;

// A scan leaves the core to a stream of reads, such as a restart, unless dead space is growing or
// the disk is nearly full.
Duration get_scan_delay(const StoreContext& context) {
  constexpr Duration kReadInterval = std::chrono::milliseconds(50);
  constexpr Duration kDelay = std::chrono::milliseconds(5);
  const bool is_reading = context.runtime.get_time() < context.last_read_time + kReadInterval;
  return is_reading && !context.is_busy() && !is_nearly_full(context) ? kDelay : Duration::zero();
}

uint64_t scale_bytes(uint64_t byte_count, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<double>(byte_count) * static_cast<double>(numerator) /
                               static_cast<double>(std::max<uint64_t>(denominator, 1)));
}

uint64_t count_entries(std::span<const SegmentUsage> usages, const std::set<uint64_t>* ids) {
  uint64_t count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (ids == nullptr || ids->contains(info.id())) count += info.entry_count();
  }
  return count;
}

// Spares an analysis after a compaction, whose outputs hold what was live in its inputs.
void transfer_live_sizes(std::map<uint64_t, LiveSize>& live_sizes,
                         const std::set<uint64_t>& input_ids,
                         const std::map<GroupId, SegmentList>& outputs, bool is_all_live) {
  LiveSize total;
  for (const uint64_t id : input_ids) {
    const auto input = live_sizes.find(id);
    if (input == live_sizes.end()) return;
    total.user_bytes += input->second.user_bytes;
    total.rewritten_bytes += input->second.rewritten_bytes;
  }
  std::map<uint64_t, uint64_t> output_bytes;  // By segment id.
  uint64_t total_output_bytes = 0;
  for (const auto& [group, segments] : outputs) {
    for (const auto& segment : segments) {
      const uint64_t byte_count = get_stored_bytes(segment->info);
      if (output_bytes.emplace(segment->info.id(), byte_count).second) {
        total_output_bytes += byte_count;
      }
    }
  }
  for (const auto& [id, byte_count] : output_bytes) {
    live_sizes[id] = {scale_bytes(total.user_bytes, byte_count, total_output_bytes),
                      is_all_live
                          ? byte_count
                          : scale_bytes(total.rewritten_bytes, byte_count, total_output_bytes)};
  }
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
  ContainerState& state = position->second;
  state.needs_analysis = true;
  state.next_step_time = Time::min();
  state.is_next_step_optional = false;
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_steps());
}

void Aggregator::release_container(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return;
  position->second.was_released = list_replicas(container).empty();
  position->second.has_dropped_replica = true;
  schedule_container(container);
}

bool Aggregator::is_idle() const {
  return std::ranges::all_of(containers_, [](const auto& container) {
    return !container.second.next_step_time || container.second.is_next_step_optional;
  });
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
  std::unordered_map<const Segment*, bool> is_damaged;
  for (const ReplicaId id : list_replicas(container)) {
    const Replica& replica = table_.get_replica(id);
    for (const auto& segment : replica.segments) {
      is_damaged[segment.get()] |= replica.state.is_damaged;
    }
  }
  std::vector<SegmentUsage> usages;
  for (const auto& [segment, should_skip] : is_damaged) {
    if (should_skip) continue;
    const auto live = state.live_sizes.find(segment->info.id());
    usages.push_back({segment});
    if (live != state.live_sizes.end()) usages.back().live = live->second;
  }
  std::ranges::sort(usages, {}, [](const SegmentUsage& usage) { return usage.segment->info.id(); });
  return usages;
}

Task<> Aggregator::run_steps() {
  for (bool has_work = true, has_progress = false; has_work;) {
    co_await context_.runtime.sleep_for(has_progress ? Duration::zero() : kPollInterval);
    has_progress = false;
    for (auto& [container, state] : containers_) {
      if (state.next_step_time && *state.next_step_time <= context_.runtime.get_time()) {
        has_progress |= co_await run_step(container, state);
      }
    }
    std::erase_if(containers_, [this](const auto& container) {
      return container.second.was_released && list_replicas(container.first).empty();
    });
    has_work = std::ranges::any_of(containers_, [](const auto& container) {
      return container.second.next_step_time.has_value();
    });
  }
  is_running_ = false;
}

// An estimate, which only decides when to analyze: a new byte hides at most one older byte, except
// where a deletion or a shorter value replaces a value.
uint64_t Aggregator::estimate_hidden_bytes(const ContainerState& state,
                                           std::span<const SegmentUsage> usages) {
  uint64_t byte_count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (info.min_epoch() > state.highest_committed_epoch) continue;
    if (!usage.live || info.min_epoch() > state.analyzed_epoch) {
      byte_count += get_stored_bytes(info);
    }
  }
  for (const auto& [epoch, held_bytes] : state.retained_bytes) {
    if (epoch != state.analyzed_epoch &&
        !std::ranges::binary_search(state.retained_epochs, epoch)) {
      byte_count += held_bytes;
    }
  }
  return byte_count;
}

// Whether space is short, or much may have died that estimate_hidden_bytes() does not cover.
bool Aggregator::is_analysis_urgent(const ContainerState& state,
                                    std::span<const SegmentUsage> usages) const {
  uint64_t new_entry_count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (usage.live && info.min_epoch() <= state.analyzed_epoch) continue;
    if (info.has_object_erasers()) return true;
    new_entry_count += info.entry_count();
  }
  return state.has_dropped_replica || is_nearly_full(context_) ||
         (!context_.is_busy() && new_entry_count > count_entries(usages, nullptr) / 8);
}

Time Aggregator::get_analysis_deadline(const ContainerState& state,
                                       std::span<const SegmentUsage> usages) const {
  const Duration delay =
      is_analysis_urgent(state, usages) ? kUrgentAnalysisDelayPerEntry : kAnalysisDelayPerEntry;
  return state.analysis_time + static_cast<int64_t>(count_entries(usages, nullptr)) * delay;
}

void Aggregator::schedule_next_step(ContainerState& state,
                                    std::span<const SegmentUsage> usages) const {
  const Time now = context_.runtime.get_time();
  Time time = state.needs_analysis ? get_analysis_deadline(state, usages) : Time::max();
  // The stricter limit on dead space applies once the writes have ended.
  if (context_.is_busy()) time = std::min(time, now + kBusyCheckInterval);
  if (now < state.earliest_compaction_time) time = std::min(time, state.earliest_compaction_time);
  state.next_step_time = time != Time::max() ? std::optional(time) : std::nullopt;
  state.is_next_step_optional =
      time > now + kMaxPendingAnalysisDelay && !is_analysis_urgent(state, usages);
}

Task<bool> Aggregator::run_step(ContainerId container, ContainerState& state) {
  state.is_next_step_optional = false;
  const std::vector<SegmentUsage> usages = list_usages(container, state);
  const bool should_analyze =
      state.needs_analysis &&
      (context_.runtime.get_time() >= get_analysis_deadline(state, usages) ||
       should_analyze_now(context_, usages, estimate_hidden_bytes(state, usages),
                          state.unproductive_analysis_count));
  if (should_analyze) co_await analyze_container(container, state);
  const bool has_compacted = co_await run_compaction(container, state);
  if (!should_analyze && !has_compacted) schedule_next_step(state, usages);
  co_return should_analyze || has_compacted;
}

Task<bool> Aggregator::run_compaction(ContainerId container, ContainerState& state) {
  if (context_.runtime.get_time() < state.earliest_compaction_time) co_return false;
  const std::vector<SegmentUsage> usages = list_usages(container, state);
  std::set<uint64_t> input_ids =
      choose_small_segments(context_, usages, list_replicas(container).size());
  const bool should_scan_all =
      input_ids.empty() ||
      count_entries(usages, nullptr) <= kMaxScanRatio * count_entries(usages, &input_ids);
  if (input_ids.empty()) input_ids = choose_sparse_segments(context_, usages);
  if (input_ids.empty()) co_return false;

  const Status status = co_await compact_segments(container, state, input_ids, should_scan_all);
  if (status.is_ok()) {
    context_.count_event("storage_compactions_total");
    state.needs_analysis |= state.has_tombstones;  // They may have lost what they hid.
  } else {
    context_.runtime.log(LogLevel::kWarning, "compaction failed: {}", status.to_string());
    state.earliest_compaction_time = context_.runtime.get_time() + kRetryDelay;
  }
  co_return true;
}

Task<Status> Aggregator::scan_replica(GroupId group, LivenessScan& scan, LiveCountMap* live_counts,
                                      Compactor* compactor) {
  LiveKey key;
  while (true) {
    const Result<bool> has_key = co_await scan.read_next(key);
    CO_RETURN_IF_ERROR(has_key);
    if (!*has_key) break;
    scan_cost_ += kScanCostPerKey;
    for (const LiveVersion& version : key.versions) {
      if (live_counts != nullptr) {
        LiveCounts& counts = (*live_counts)[version.entry.segment];
        ++counts.entry_count;
        counts.user_bytes += version.payload_bytes;
        if (version.entry.kind == RecordKind::kPut) {
          counts.user_bytes += key.sort_key.size() - kObjectPrefixBytes;
        }
        if (version.entry.inline_payload.empty()) {
          counts.external_payload_bytes += version.payload_bytes;
        }
      }
      scan_cost_ += version.payload_bytes + kScanCostPerKey;
    }
    if (compactor != nullptr) {
      compactor->add_key(group, key);
      if (compactor->should_copy()) CO_RETURN_IF_ERROR(co_await compactor->copy_queued_versions());
    }
    if (scan_cost_ < kScanCostPerYield) continue;
    scan_cost_ = 0;
    co_await context_.runtime.sleep_for(get_scan_delay(context_));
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
  state.needs_analysis = state.has_dropped_replica = false;
  state.analyzed_epoch = state.highest_committed_epoch;
  std::map<uint64_t, LiveSize> live_sizes;
  bool has_tombstones = false;
  std::map<EpochNumber, uint64_t> retained_bytes;
  std::map<ReplicaId, std::set<uint64_t>> scanned_ids;
  std::vector<Removal> removals;
  for (const ReplicaId id : list_replicas(container)) {
    const Replica replica = table_.get_replica(id);
    if (replica.state.is_damaged) continue;
    const std::vector<EpochNumber> views = list_views(state, replica);
    LivenessScan scan(reader_, replica.segments, id.group, views, &region_cache_);
    LiveCountMap live_counts;
    const Status status = co_await scan_replica(id.group, scan, &live_counts, nullptr);
    table_.check_for_damage(id, replica.generation, status);
    if (!status.is_ok()) continue;

    Removal removal{id, replica.generation, {}, scan.get_tombstone_epochs()};
    for (const auto& segment : replica.segments) {
      const disk::SegmentInfo& info = segment->info;
      const LiveCounts& counts = live_counts[segment.get()];
      const uint64_t index_bytes =
          info.directory_offset() + info.directory_size() - info.index_offset();
      scanned_ids[id].insert(info.id());
      LiveSize& size = live_sizes[info.id()];
      size.user_bytes += counts.user_bytes;
      size.rewritten_bytes += counts.external_payload_bytes +
                              scale_bytes(index_bytes, counts.entry_count, info.entry_count());
      if (counts.entry_count == 0) removal.segment_ids.insert(info.id());
    }
    if (!removal.segment_ids.empty()) removals.push_back(std::move(removal));
    has_tombstones |= scan.has_live_tombstones();
    for (size_t index = 0; index < views.size(); ++index) {
      const bool is_last = index + 1 == views.size();
      retained_bytes[is_last ? state.analyzed_epoch : views[index]] += scan.get_held_bytes()[index];
    }
  }

  const size_t segment_count = list_usages(container, state).size();
  // All at once, so that one manifest write covers them.
  for (const Removal& removal : removals) {
    if (!apply_removal(removal, {})) continue;
    context_.count_event("storage_dead_segment_removals_total");
    state.needs_analysis |= has_tombstones;  // They may have lost what they hid.
  }
  for (const ReplicaId id : list_replicas(container)) {
    for (const auto& segment : table_.get_replica(id).segments) {
      if (!scanned_ids[id].contains(segment->info.id())) live_sizes.erase(segment->info.id());
    }
  }
  const bool has_freed_segment = list_usages(container, state).size() < segment_count;
  state.unproductive_analysis_count = has_freed_segment ? 0 : state.unproductive_analysis_count + 1;
  state.has_tombstones = has_tombstones;
  state.live_sizes = std::move(live_sizes);
  state.analysis_time = context_.runtime.get_time();
  if (std::exchange(state.retained_bytes, retained_bytes) != retained_bytes) {
    table_.report_change(container);
  }
}

Task<Status> Aggregator::compact_segments(ContainerId container, ContainerState& state,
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
  transfer_live_sizes(state.live_sizes, input_ids, compactor.get_sink().get_segments(),
                      should_scan_all);
  for (const Removal& removal : removals) {
    apply_removal(removal, std::move(compactor.get_sink().get_segments()[removal.id.group]));
  }
  co_return Status();
}

}  // namespace epochstore::storage
