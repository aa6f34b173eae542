#include "storage/aggregation/aggregator.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <ranges>

#include "common/error.h"
#include "common/lookup.h"

namespace epochstore::storage {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr auto kBusyCheckInterval = std::chrono::seconds(1);
constexpr auto kRetryDelay = std::chrono::seconds(2);
constexpr auto kMinExpansionDelay = std::chrono::seconds(10);
constexpr auto kMaxExpansionDelay = std::chrono::minutes(5);
// A merge of small segments scans the others too only if that costs at most this much more.
constexpr uint64_t kMaxScanRatio = 16;
// The segments that get holes in one step of the event loop.
constexpr size_t kMaxPunchCount = 2048;
// The same for the segments that are freed.
constexpr size_t kMaxReleaseCount = 1024;
// Of handling one replica's reference to a segment; see WorkSlicer.
constexpr uint64_t kReferenceCost = 64;

}  // namespace

void Aggregator::set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                                     std::vector<EpochNumber> retained_epochs) {
  const auto [position, is_new] = containers_.try_emplace(container);
  ContainerState& state = position->second;
  if (is_new) {
    for (const ReplicaId id : list_replicas(container)) {
      add_group_bytes(id, GroupBytes(table_.get_replica(id).segments));
    }
  }
  state.was_released = false;
  if (state.highest_committed_epoch == highest_committed_epoch &&
      state.retained_epochs == retained_epochs) {
    return;
  }
  state.has_released_epoch |= !std::ranges::includes(retained_epochs, state.retained_epochs);
  state.highest_committed_epoch = highest_committed_epoch;
  state.retained_epochs = std::move(retained_epochs);
  schedule_container(container);
}

void Aggregator::schedule_container(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return;
  position->second.needs_analysis = true;
  schedule_step(container, position->second);
}

void Aggregator::record_installation(ContainerId container, EpochNumber first_epoch) {
  ContainerState* const state = find_or_null(containers_, container);
  if (state == nullptr) return;
  std::vector<EpochNumber>& views = state->analyzed_views;
  views.erase(std::ranges::lower_bound(views, first_epoch), views.end());
}

void Aggregator::request_analysis(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end() || !position->second.needs_analysis) return;
  position->second.is_analysis_requested = true;
  schedule_step(container, position->second);
}

bool Aggregator::was_analyzed(ContainerId container) const {
  const ContainerState* const state = find_or_null(containers_, container);
  return state != nullptr && state->analysis_time != Time::min();
}

void Aggregator::schedule_step(ContainerId container, ContainerState& state) {
  state.is_awaiting_idle = false;
  state.next_step_time = Time::min();
  state.is_next_step_optional = false;
  scheduled_containers_.insert(container);
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_steps());
}

void Aggregator::release_container(ContainerId container) {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return;
  position->second.dead_bytes.reset();
  position->second.was_released = list_replicas(container).empty();
  position->second.has_dropped_replica = position->second.counts_dropped_replica = true;
  std::erase_if(position->second.group_bytes, [&](const auto& entry) {
    return !table_.get_replicas().contains({container, entry.first});
  });
  schedule_container(container);
}

bool Aggregator::is_idle() const {
  return waiting_containers_.empty() &&
         std::ranges::all_of(scheduled_containers_, [this](ContainerId container) {
           const ContainerState& state = containers_.at(container);
           return !state.next_step_time || state.is_next_step_optional;
         });
}

std::map<EpochNumber, uint64_t> Aggregator::get_retained_bytes(ContainerId container) const {
  const auto position = containers_.find(container);
  return position != containers_.end() ? position->second.retained_bytes
                                       : std::map<EpochNumber, uint64_t>();
}

std::map<EpochNumber, uint64_t> Aggregator::get_index_bytes(ContainerId container) const {
  const auto position = containers_.find(container);
  return position != containers_.end() ? position->second.index_bytes
                                       : std::map<EpochNumber, uint64_t>();
}

bool Aggregator::counts_dropped_replica(ContainerId container) const {
  const auto position = containers_.find(container);
  return position != containers_.end() && position->second.counts_dropped_replica;
}

uint64_t Aggregator::estimate_live_bytes(ContainerId container) const {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return table_.get_segment_bytes(container).stored_bytes;
  const ContainerState& state = position->second;
  const SegmentBytes bytes = table_.get_segment_bytes(container);
  if (!state.dead_bytes || state.dead_bytes->revision != bytes.revision) {
    int64_t byte_count = 0;
    for (const auto& [id, installed] : table_.get_segments(container)) {
      const LiveSpace* const live = find_or_null(state.live_spaces, id);
      if (live == nullptr) continue;
      byte_count +=
          static_cast<int64_t>(installed.segment->get_stored_bytes() - live->rewritten_bytes);
    }
    state.dead_bytes = {bytes.revision, byte_count};
  }
  return bytes.unpadded_bytes - state.dead_bytes->byte_count;
}

void Aggregator::add_group_bytes(ReplicaId id, const GroupBytes& bytes) {
  const auto position = containers_.find(id.container);
  if (position == containers_.end()) return;
  position->second.group_bytes[id.group].add_bytes(bytes);
}

std::map<GroupId, uint64_t> Aggregator::divide_among_groups(
    ContainerId container, uint64_t byte_count, std::span<const EpochNumber> omitted_epochs) const {
  const auto position = containers_.find(container);
  if (position == containers_.end()) return {};
  double total_bytes = 0;
  for (const auto& [group, bytes] : position->second.group_bytes) total_bytes += bytes.local_bytes;
  const double scale = static_cast<double>(byte_count) / std::max(total_bytes, 1.0);
  std::map<GroupId, uint64_t> parts;
  for (const auto& [group, bytes] : position->second.group_bytes) {
    parts.emplace_hint(parts.end(), group, static_cast<uint64_t>(bytes.local_bytes * scale));
  }
  for (const EpochNumber epoch : omitted_epochs) {
    const auto* const held_bytes = find_or_null(position->second.group_held_bytes, epoch);
    if (held_bytes == nullptr) continue;
    for (const auto& [group, bytes] : *held_bytes) {
      const auto part = parts.find(group);
      if (part != parts.end()) part->second -= std::min(part->second, bytes);
    }
  }
  for (auto& [group, part] : parts) {
    const GroupBytes& bytes = position->second.group_bytes.at(group);
    const double kept_fraction =
        static_cast<double>(part) / std::max(std::floor(bytes.local_bytes * scale), 1.0);
    part += static_cast<uint64_t>(kept_fraction * bytes.peer_bytes);
  }
  return parts;
}

std::vector<EpochNumber> Aggregator::list_views(const ContainerState& state,
                                                const Replica& replica) {
  return state.list_views(std::min(state.highest_committed_epoch, replica.state.installed_through));
}

EpochNumber Aggregator::find_view(ReplicaId id, EpochNumber epoch) const {
  const ContainerState* const state = find_or_null(containers_, id.container);
  if (state == nullptr) return epoch;
  const std::vector<EpochNumber> views = list_views(*state, table_.get_replica(id));
  const auto view = std::ranges::lower_bound(views, epoch);
  return view != views.end() ? *view : epoch;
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

// Repaired replicas leave dead versions in the segments that they shared with damaged ones. Those
// need no copy if the disk has room until the last repair.
bool Aggregator::can_rewrite_damaged_replicas(ContainerId container) const {
  return context_.space.get_available_bytes() < table_.get_segment_bytes(container).stored_bytes;
}

// Leaves out the segments of damaged replicas that are not to be rewritten.
std::vector<SegmentUsage> Aggregator::list_usages(ContainerId container,
                                                  const ContainerState& state) const {
  boost::unordered_flat_set<const Segment*> skipped_segments;
  const bool can_rewrite = can_rewrite_damaged_replicas(container);
  const auto& replicas = table_.get_replicas();
  for (auto replica = replicas.lower_bound({container, GroupId(0)});
       replica != replicas.end() && replica->first.container == container; ++replica) {
    if (!replica->second.state.is_damaged) continue;
    for (const auto& segment : replica->second.segments) {
      if (!can_rewrite || segment->has_read_error) skipped_segments.insert(segment.get());
    }
  }
  std::vector<SegmentUsage> usages;
  for (const auto& [id, installed] : table_.get_segments(container)) {
    if (skipped_segments.contains(installed.segment)) continue;
    const auto live = state.live_spaces.find(id);
    usages.push_back(
        {installed.segment, live != state.live_spaces.end() ? &live->second : nullptr});
  }
  return usages;
}

Task<> Aggregator::run_steps() {
  for (bool has_progress = false; !scheduled_containers_.empty();) {
    co_await context_.runtime.sleep_for(has_progress ? Duration::zero() : kPollInterval);
    has_progress = false;
    for (auto next = scheduled_containers_.begin(); next != scheduled_containers_.end();) {
      const ContainerId container = *next;
      ContainerState& state = containers_.at(container);
      if (state.next_step_time && std::max(*state.next_step_time, state.earliest_step_time) <=
                                      context_.runtime.get_time()) {
        has_progress |= co_await run_step(container, state);
      }
      if (state.is_awaiting_idle && waiting_containers_.insert(container).second &&
          waiting_containers_.size() == 1) {
        tasks_.spawn(resume_waiting_containers());
      }
      const bool is_deleted = state.was_released && list_replicas(container).empty();
      const bool has_work = !is_deleted && state.next_step_time.has_value();
      next = has_work ? std::next(next) : scheduled_containers_.erase(next);
      if (is_deleted) containers_.erase(container);
    }
  }
  is_running_ = false;
}

// While clients write, only the free space changes what an unchanged container needs.
Task<> Aggregator::resume_waiting_containers() {
  const uint64_t min_available_bytes = context_.space.get_available_bytes() / 8 * 7;
  do {
    co_await context_.runtime.sleep_for(kBusyCheckInterval);
  } while (should_yield_to_writes(context_) &&
           context_.space.get_available_bytes() > min_available_bytes);
  for (const ContainerId container : std::exchange(waiting_containers_, {})) {
    const auto position = containers_.find(container);
    if (position != containers_.end() && position->second.is_awaiting_idle) {
      schedule_step(container, position->second);
    }
  }
}

Task<bool> Aggregator::run_step(ContainerId container, ContainerState& state) {
  state.is_next_step_optional = false;
  std::vector<SegmentUsage> usages = list_usages(container, state);
  const AnalysisKind analysis = choose_analysis(context_, state, usages);
  const bool should_analyze = analysis != AnalysisKind::kNone;
  if (should_analyze) {
    co_await (analysis == AnalysisKind::kFull ? analyze_container(container, state)
                                              : analyze_changes(container, state));
    if (slicer_.add_cost(usages.size() * WorkSlicer::kEntryCost))
      co_await slicer_.start_next_slice();
    usages = list_usages(container, state);
  }
  const bool has_compacted = co_await run_compaction(container, state, usages);
  if (!should_analyze && !has_compacted) schedule_next_step(context_, state, usages);
  co_return should_analyze || has_compacted;
}

// Returns whether it has punched any. `usages` is then outdated.
Task<bool> Aggregator::punch_segments(ContainerId container, ContainerState& state,
                                      std::span<const SegmentUsage> usages) {
  std::vector<SegmentUsage> chosen = choose_segments_to_punch(context_, usages);
  if (chosen.empty()) co_return false;
  while (true) {
    std::map<uint64_t, std::string> hole_maps;
    for (const SegmentUsage& usage : chosen | std::views::take(kMaxPunchCount)) {
      hole_maps.emplace(usage.segment->info.id(), usage.live->hole_map);
    }
    table_.add_holes(container, std::move(hole_maps));
    if (chosen.size() <= kMaxPunchCount) co_return true;
    co_await context_.runtime.sleep_for({});
    chosen = choose_segments_to_punch(context_, list_usages(container, state));
  }
}

Task<bool> Aggregator::run_compaction(ContainerId container, ContainerState& state,
                                      std::span<const SegmentUsage> usages) {
  if (co_await punch_segments(container, state, usages)) {
    // A tombstone is obsolete once the versions that it hides are removed.
    state.needs_analysis |= state.has_tombstones;
    co_return true;
  }
  if (context_.runtime.get_time() < state.earliest_compaction_time) co_return false;

  std::set<uint64_t> input_ids =
      choose_small_segments(context_, usages, list_replicas(container).size());
  const bool should_scan_all =
      input_ids.empty() ||
      count_entries(usages) <= kMaxScanRatio * count_entries(usages, &input_ids);
  if (input_ids.empty()) input_ids = choose_sparse_segments(context_, usages);
  if (input_ids.empty()) co_return co_await run_extent_move(container, state, usages);

  const Status status = co_await compact_segments(container, state, input_ids, should_scan_all);
  if (status.is_ok()) {
    context_.count_event("storage_compactions_total");
    state.needs_analysis |= state.has_tombstones;
  } else {
    context_.runtime.log(LogLevel::kWarning, "compaction failed: {}", status.to_string());
    state.earliest_compaction_time = context_.runtime.get_time() + kRetryDelay;
  }
  co_return true;
}

Task<Status> Aggregator::scan_replica(ReplicaId id, LivenessScan& scan, LiveSpaceCounter* counter,
                                      Compactor* compactor) {
  const Replica replica = table_.get_replica(id);
  LiveKey key;
  while (true) {
    const uint64_t entry_count = scan.get_entry_count();
    const Result<bool> has_key = co_await scan.read_next(key);
    if (!has_key.is_ok()) table_.check_for_damage(id, replica.generation, has_key.status());
    CO_RETURN_IF_ERROR(has_key);
    if (!*has_key) break;
    uint64_t cost = (1 + scan.get_entry_count() - entry_count) * WorkSlicer::kEntryCost;
    for (const LiveVersion& version : key.versions) cost += version.entry->payload_bytes;
    if (counter != nullptr) counter->add_key(id.group, key);
    if (compactor != nullptr) CO_RETURN_IF_ERROR(co_await compactor->add_key(id.group, key));
    if (slicer_.add_cost(cost)) co_await slicer_.start_next_slice();
  }
  context_.runtime.get_metrics().increment("storage_aggregated_record_count_total",
                                           static_cast<double>(scan.get_entry_count()));
  co_return Status();
}

// Each attempt rewrites the segments, so the attempts become rarer while members stay silent.
void Aggregator::postpone_expansion(ContainerId container, ContainerState& state,
                                    const Status& cause) {
  context_.runtime.log(LogLevel::kInfo, "expansion in container {} is postponed: {}", container,
                       cause.to_string());
  context_.count_event("storage_postponed_expansions_total");
  state.needs_analysis = state.is_analysis_requested = true;
  state.expansion_delay =
      std::clamp<Duration>(2 * state.expansion_delay, kMinExpansionDelay, kMaxExpansionDelay);
  state.expansion_timer = context_.runtime.start_timer(state.expansion_delay, [this, container] {
    containers_.at(container).expansion_timer.reset();
    schedule_container(container);
    request_analysis(container);
  });
}

bool Aggregator::apply_removal(const Removal& removal, SegmentList replacements) {
  if (table_.get_replica(removal.id).generation != removal.generation) return false;
  table_.remove_segments(removal.id, removal.segment_ids);
  for (const auto& [segment_id, epoch] : removal.tombstone_epochs) {
    if (!removal.segment_ids.contains(segment_id)) continue;
    table_.raise_tombstone_horizon(removal.id, epoch);
    context_.count_event("storage_tombstone_drops_total");
  }
  table_.add_segments(removal.id, std::move(replacements));
  return true;
}

void Aggregator::classify_segment(const Segment& segment, const LiveSpaceCounter& counter,
                                  CountedSegments& counted, Removal& removal) {
  if (counter.has_live_versions(segment, removal.id.group)) {
    counted.segment_ids.push_back(segment.info.id());
  } else {
    removal.segment_ids.insert(removal.segment_ids.end(), segment.info.id());
  }
}

// No dead version hides another one from a retained view, so each replica's removal is valid by
// itself. Those of a short history share one step, and with it one manifest write.
Task<bool> Aggregator::remove_dead_segments(ContainerId container,
                                            const std::vector<Removal>& removals) {
  bool has_removed = false;
  SegmentList unused_segments;
  for (const Removal& removal : removals) {
    for (const uint64_t segment_id : removal.segment_ids) {
      const auto* const installed = find_or_null(table_.get_segments(container), segment_id);
      if (installed != nullptr && installed->replica_count == 1) {
        unused_segments.push_back(installed->segment->shared_from_this());
      }
    }
    const size_t reference_count = table_.get_replica(removal.id).segments.size();
    if (apply_removal(removal, {})) {
      context_.count_event("storage_dead_segment_removals_total");
      has_removed = true;
    }
    if (slicer_.add_cost(reference_count * kReferenceCost)) co_await slicer_.start_next_slice();
  }
  while (unused_segments.size() > kMaxReleaseCount) {
    unused_segments.resize(unused_segments.size() - kMaxReleaseCount);
    co_await slicer_.start_next_slice();
  }
  co_return has_removed;
}

Task<std::vector<uint64_t>> Aggregator::count_damaged_replica(ReplicaId id,
                                                              LiveSpaceCounter& counter) {
  std::vector<uint64_t> segment_ids;
  if (!can_rewrite_damaged_replicas(id.container)) co_return segment_ids;
  const SegmentList segments = table_.get_replica(id).segments;
  for (const auto& segment : segments) {
    if (segment->has_read_error) continue;
    const SegmentList input{segment};
    LivenessScan scan(reader_, slicer_, input, id.group, {});
    if ((co_await scan_replica(id, scan, &counter, nullptr)).is_ok()) {
      segment_ids.push_back(segment->info.id());
    }
  }
  co_return segment_ids;
}

Task<std::vector<SegmentUsage>> Aggregator::update_live_spaces(
    ContainerId container, ContainerState& state, const LiveSpaceCounter& counter,
    const std::vector<CountedSegments>& counted_replicas, const ChangedIntervals* intervals) {
  boost::unordered_flat_map<uint64_t /*segment id*/, uint32_t> replica_counts;
  for (const CountedSegments& counted : counted_replicas) {
    for (const uint64_t segment_id : counted.segment_ids) ++replica_counts[segment_id];
    if (slicer_.add_cost(counted.segment_ids.size() * kReferenceCost)) {
      co_await slicer_.start_next_slice();
    }
  }
  // The rest is one step. Within a generation, only aggregation removes a replica's segments.
  for (const CountedSegments& counted : counted_replicas) {
    if (table_.get_replica(counted.id).generation == counted.generation) continue;
    for (const uint64_t segment_id : counted.segment_ids) --replica_counts[segment_id];
  }
  const InstalledSegments& segments = table_.get_segments(container);
  LiveSpaceMap spaces;
  for (const SegmentUsage& usage : list_usages(container, state)) {
    const uint64_t segment_id = usage.segment->info.id();
    if (intervals != nullptr && !intervals->contains(*usage.segment)) {
      spaces.insert(spaces.end(), state.live_spaces.extract(segment_id));
      continue;
    }
    // The counts miss the groups that were not scanned, and those that may still install the
    // segment.
    if (!usage.segment->has_pending_groups() &&
        replica_counts[segment_id] == segments.at(segment_id).replica_count) {
      spaces.emplace_hint(spaces.end(), segment_id, counter.get_live_space(*usage.segment));
    }
  }
  state.live_spaces = std::move(spaces);
  state.dead_bytes.reset();
  co_return list_usages(container, state);
}

Task<> Aggregator::analyze_changes(ContainerId container, ContainerState& state) {
  // The intervals must not change during the scans, and further views only keep more versions.
  const ContainerState retention{state.highest_committed_epoch, state.retained_epochs};
  const ChangedIntervals intervals = state.find_changed_intervals();
  state.analyzed_views = state.list_views(state.highest_committed_epoch);
  LiveSpaceCounter counter;
  std::vector<CountedSegments> counted_replicas;
  std::vector<Removal> removals;
  for (const ReplicaId id : list_replicas(container)) {
    Replica replica = table_.get_replica(id);
    if (replica.state.is_damaged) continue;
    std::erase_if(replica.segments,
                  [&](const auto& segment) { return !intervals.overlaps(*segment); });
    LivenessScan scan(reader_, slicer_, replica.segments, id.group, list_views(retention, replica),
                      &region_cache_);
    if (!state.expansion_timer) scan.allow_expansion();
    if (!(co_await scan_replica(id, scan, &counter, nullptr)).is_ok()) continue;
    Removal removal{id, replica.generation};
    CountedSegments& counted = counted_replicas.emplace_back(id, replica.generation);
    for (const auto& segment : replica.segments) {
      // A tombstone that seems obsolete may hide data in the segments that were not scanned.
      if (!intervals.contains(*segment) || scan.get_tombstone_epochs().contains(segment->info.id()))
        continue;
      classify_segment(*segment, counter, counted, removal);
    }
    if (!removal.segment_ids.empty()) removals.push_back(std::move(removal));
  }
  co_await remove_dead_segments(container, removals);
  const std::vector<SegmentUsage> usages =
      co_await update_live_spaces(container, state, counter, counted_replicas, &intervals);
  for (const SegmentUsage& usage : usages) {
    if (intervals.overlaps(*usage.segment) && !intervals.contains(*usage.segment)) {
      state.unresolved_bytes += usage.segment->get_stored_bytes();
    }
  }
  state.partial_analysis_time = context_.runtime.get_time();
  context_.count_event("storage_partial_analyses_total");
}

Task<> Aggregator::analyze_container(ContainerId container, ContainerState& state) {
  state.needs_analysis = state.has_dropped_replica = state.has_released_epoch = false;
  state.is_analysis_requested = false;
  state.analyzed_epoch = state.highest_committed_epoch;
  state.analyzed_views = state.list_views(state.analyzed_epoch);
  state.unresolved_bytes = 0;
  LiveSpaceCounter counter;
  bool has_tombstones = false;
  bool has_scanned_segments = false;
  std::map<EpochNumber, uint64_t> retained_bytes;
  std::map<EpochNumber, double> held_index_bytes;
  decltype(state.group_held_bytes) group_held_bytes;
  uint64_t last_view_bytes = 0;
  std::vector<CountedSegments> counted_replicas;
  std::map<GroupId, GroupBytes> group_byte_changes;  // A replica can install epochs meanwhile.
  std::vector<Removal> removals;
  for (const ReplicaId id : list_replicas(container)) {
    const Replica replica = table_.get_replica(id);
    if (replica.state.is_damaged) {
      std::vector<uint64_t> segment_ids = co_await count_damaged_replica(id, counter);
      counted_replicas.emplace_back(id, replica.generation, std::move(segment_ids));
      has_scanned_segments = true;
      continue;
    }
    const std::vector<EpochNumber> views = list_views(state, replica);
    LivenessScan scan(reader_, slicer_, replica.segments, id.group, views, &region_cache_);
    if (!state.expansion_timer) scan.allow_expansion();
    const GroupBytes estimated_bytes = state.group_bytes[id.group];
    if (!(co_await scan_replica(id, scan, &counter, nullptr)).is_ok()) continue;
    group_byte_changes[id.group] = counter.get_group_bytes(id.group) - estimated_bytes;

    Removal removal{id, replica.generation, {}, scan.get_tombstone_epochs()};
    CountedSegments& counted = counted_replicas.emplace_back(id, replica.generation);
    for (const auto& segment : replica.segments)
      classify_segment(*segment, counter, counted, removal);
    if (!removal.segment_ids.empty()) removals.push_back(std::move(removal));
    has_tombstones |= scan.has_live_tombstones();
    has_scanned_segments |= !replica.segments.empty();
    for (size_t index = 0; index + 1 < views.size(); ++index) {
      const uint64_t payload_bytes = scan.get_held_bytes()[index];
      const double index_bytes = counter.get_held_index_bytes(id.group, index);
      retained_bytes[views[index]] += payload_bytes;
      held_index_bytes[views[index]] += index_bytes;
      const uint64_t byte_count = payload_bytes + static_cast<uint64_t>(std::max(index_bytes, 0.0));
      if (byte_count != 0) group_held_bytes[views[index]].emplace_back(id.group, byte_count);
    }
    last_view_bytes += scan.get_held_bytes().back();
  }
  // Commits during the analysis give later replicas views above `analyzed_epoch`.
  if (has_scanned_segments) {
    retained_bytes.try_emplace(state.analyzed_epoch);
    retained_bytes.rbegin()->second += last_view_bytes;
  }

  const size_t segment_count = list_usages(container, state).size();
  if (co_await remove_dead_segments(container, removals)) state.needs_analysis |= has_tombstones;
  const std::vector<SegmentUsage> usages =
      co_await update_live_spaces(container, state, counter, counted_replicas, nullptr);
  for (const auto& [group, change] : group_byte_changes) {
    if (!state.group_bytes.contains(group)) continue;  // It was dropped after its scan.
    state.group_bytes[group].add_bytes(change);
  }
  uint64_t index_bytes = 0;
  for (const auto& [id, live] : state.live_spaces) index_bytes += live.rewritten_bytes;
  for (const auto& [epoch, bytes] : retained_bytes) index_bytes -= std::min(index_bytes, bytes);
  for (const SegmentUsage& usage : usages) {
    const uint64_t size = usage.segment->get_size();
    index_bytes += size - std::min(size, usage.segment->get_end_offset());  // Padding.
    index_bytes += usage.segment->get_index_copy().get_size();
  }
  state.index_bytes.clear();
  for (const auto& [epoch, bytes] : held_index_bytes) {
    state.index_bytes[epoch] = std::min(index_bytes, static_cast<uint64_t>(std::max(bytes, 0.0)));
    index_bytes -= state.index_bytes[epoch];
  }
  if (!retained_bytes.empty()) state.index_bytes[retained_bytes.rbegin()->first] += index_bytes;
  const bool has_freed_segment = usages.size() < segment_count;
  state.unproductive_analysis_count = has_freed_segment ? 0 : state.unproductive_analysis_count + 1;
  state.has_tombstones = has_tombstones;
  state.group_held_bytes = std::move(group_held_bytes);
  state.key_sizes = counter.get_key_sizes();
  state.analysis_time = context_.runtime.get_time();
  const bool had_dropped_replica =
      std::exchange(state.counts_dropped_replica, state.has_dropped_replica);
  if (std::exchange(state.retained_bytes, retained_bytes) != retained_bytes ||
      had_dropped_replica) {
    table_.report_change(container);
  }
}

Task<Status> Aggregator::compact_segments(ContainerId container, ContainerState& state,
                                          std::set<uint64_t> input_ids, bool should_scan_all) {
  Compactor compactor(
      context_, table_, reader_, peers_, container, input_ids,
      is_nearly_full(context_) ? AccessPattern::kRepairScan : AccessPattern::kBackgroundScan);
  const auto removals =
      co_await copy_live_versions(container, state, compactor, input_ids, should_scan_all);
  CO_RETURN_IF_ERROR(removals);
  transfer_live_space(state.live_spaces, input_ids, compactor.get_sink().get_segments(),
                      should_scan_all);
  state.dead_bytes.reset();
  for (const uint64_t segment_id : input_ids) table_.keep_payloads_until_recorded(segment_id);
  for (const Removal& removal : *removals) {
    apply_removal(removal, std::move(compactor.get_sink().get_segments()[removal.id.group]));
  }
  co_return Status();
}

Task<bool> Aggregator::run_extent_move(ContainerId container, ContainerState& state,
                                       std::span<const SegmentUsage> usages) {
  const std::optional<ExtentMove> move = choose_extent_move(context_, usages);
  if (!move) co_return false;
  const uint64_t segment_id = move->punched_info.id();
  const Status status = co_await move_extents(container, state, *move);
  if (!status.is_ok()) {
    context_.runtime.log(LogLevel::kWarning, "compaction failed: {}", status.to_string());
    state.live_spaces.at(segment_id).has_failed_move = true;
    co_return true;
  }
  context_.count_event("storage_extent_moves_total");
  state.dead_bytes.reset();
  state.live_spaces.erase(segment_id);  // Its hole map lacks the new holes.
  state.needs_analysis = state.is_analysis_requested = true;
  // The next step needs the space of these holes, which follow a manifest write.
  const Time deadline = context_.runtime.get_time() + kRetryDelay;
  while (!table_.is_idle() && context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  co_return true;
}

Task<Status> Aggregator::move_extents(ContainerId container, ContainerState& state,
                                      const ExtentMove& move) {
  const uint64_t segment_id = move.punched_info.id();
  CO_RETURN_IF_ERROR(
      co_await table_.check_hole_support(*table_.get_segments(container).at(segment_id).segment));
  const std::set input_ids{segment_id};
  Compactor compactor(context_, table_, reader_, peers_, container, input_ids,
                      AccessPattern::kRepairScan);
  compactor.restrict_to_move(move);
  const auto removals =
      co_await copy_live_versions(container, state, compactor, input_ids, /*should_scan_all=*/true);
  CO_RETURN_IF_ERROR(removals);
  // The holes apply to every replica that uses the segment, so each one must get its copies.
  const InstalledSegment* const installed =
      find_or_null(table_.get_segments(container), segment_id);
  if (installed == nullptr || installed->replica_count != removals->size() ||
      std::ranges::any_of(*removals, [this](const Removal& removal) {
        return table_.get_replica(removal.id).generation != removal.generation;
      })) {
    co_return make_error(ErrorCode::kConflict, "a replica of segment {} has changed", segment_id);
  }
  for (const Removal& removal : *removals) {
    if (const EpochNumber* const epoch = find_or_null(removal.tombstone_epochs, segment_id)) {
      table_.raise_tombstone_horizon(removal.id, *epoch);
    }
    table_.add_segments(removal.id,
                        std::move(compactor.get_sink().get_segments()[removal.id.group]));
  }
  table_.keep_payloads_until_recorded(segment_id);
  table_.add_holes(container, {{segment_id, move.punched_info.holes()}});
  co_return Status();
}

Task<Result<std::vector<Aggregator::Removal>>> Aggregator::copy_live_versions(
    ContainerId container, ContainerState& state, Compactor& compactor,
    const std::set<uint64_t>& input_ids, bool should_scan_all) {
  const auto is_other = [&](const auto& segment) {
    return !input_ids.contains(segment->info.id());
  };
  std::vector<Removal> removals;
  Status status;
  for (const ReplicaId id : list_replicas(container)) {
    Replica replica = table_.get_replica(id);
    if (std::ranges::all_of(replica.segments, is_other)) continue;
    std::vector<EpochNumber> views;
    if (should_scan_all && !replica.state.is_damaged) {
      views = list_views(state, replica);
    } else {
      // A range tombstone in another segment may reveal what looks hidden here, so every version is
      // kept.
      std::erase_if(replica.segments, is_other);
    }
    LivenessScan scan(reader_, slicer_, replica.segments, id.group, views);
    if (!state.expansion_timer) scan.allow_expansion();
    compactor.add_replica(id.group, replica, std::move(views));
    status = co_await scan_replica(id, scan, nullptr, &compactor);
    if (!status.is_ok()) break;
    removals.push_back({id, replica.generation, input_ids, scan.get_tombstone_epochs()});
  }
  if (status.is_ok()) status = co_await compactor.finish_outputs();
  if (!compactor.get_expansion_status().is_ok()) {
    postpone_expansion(container, state, compactor.get_expansion_status());
  } else if (!state.expansion_timer) {
    state.expansion_delay = {};
  }
  CO_RETURN_IF_ERROR(status);
  co_return removals;
}

}  // namespace epochstore::storage
