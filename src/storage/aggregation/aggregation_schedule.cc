#include "storage/aggregation/aggregation_schedule.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

// An analysis takes about 0.5 us per entry. Unless should_analyze_now() holds, analyses of a
// changed container are this far apart for each entry that it has.
constexpr auto kAnalysisDelayPerEntry = std::chrono::microseconds(100);
constexpr auto kUrgentAnalysisDelayPerEntry = std::chrono::microseconds(2);
// While clients write, it applies if the new entries may have freed more than the limit allows.
constexpr auto kBusyAnalysisDelayPerEntry = std::chrono::microseconds(20);
// A step without work takes about 1 us per segment, and every commit schedules one.
constexpr auto kStepDelayPerSegment = std::chrono::microseconds(200);
// A partial analysis may scan at most this share of the entries.
constexpr uint64_t kPartialAnalysisDivisor = 4;
// While partial analyses keep up, a full one only refreshes statistics and drops tombstones.
constexpr auto kResolvedAnalysisDelayPerEntry = 4 * kAnalysisDelayPerEntry;
constexpr auto kMaxPendingAnalysisDelay = std::chrono::seconds(3);

// Empty unless the changes since the last analysis suit a partial one.
std::optional<uint64_t> count_changed_entries(const ContainerState& state,
                                              std::span<const SegmentUsage> usages) {
  if (state.has_dropped_replica || state.is_analysis_requested) return std::nullopt;
  const ChangedIntervals intervals = state.find_changed_intervals();
  uint64_t entry_count = 0;
  for (const SegmentUsage& usage : usages) {
    if (intervals.overlaps(*usage.segment)) entry_count += usage.segment->info.entry_count();
  }
  if (entry_count * kPartialAnalysisDivisor > count_entries(usages)) return std::nullopt;
  return entry_count;
}

// Whether partial analyses find what has died since the last full one, but for a negligible rest.
bool are_partial_analyses_sufficient(const ContainerState& state,
                                     std::span<const SegmentUsage> usages) {
  if (state.partial_analysis_time <= state.analysis_time || !count_changed_entries(state, usages)) {
    return false;
  }
  const ChangedIntervals intervals = state.find_changed_intervals();
  uint64_t unresolved_bytes = state.unresolved_bytes;
  uint64_t stored_bytes = 0;
  for (const SegmentUsage& usage : usages) {
    const uint64_t byte_count = usage.segment->get_stored_bytes();
    stored_bytes += byte_count;
    if (usage.live == nullptr && !usage.segment->has_pending_groups() &&
        !intervals.contains(*usage.segment)) {
      unresolved_bytes += byte_count;
    }
  }
  return unresolved_bytes < stored_bytes / 100;
}

Time get_partial_analysis_deadline(const StoreContext& context, const ContainerState& state,
                                   std::span<const SegmentUsage> usages) {
  const uint64_t entry_count = count_changed_entries(state, usages).value_or(0);
  if (entry_count == 0) return Time::max();
  const Duration delay =
      is_nearly_full(context) ? kUrgentAnalysisDelayPerEntry : kBusyAnalysisDelayPerEntry;
  return std::max(state.partial_analysis_time, state.analysis_time) +
         static_cast<int64_t>(entry_count) * delay;
}

// An estimate, which only decides when to analyze: a new byte hides at most one older byte, except
// where a deletion or a shorter value replaces a value.
uint64_t estimate_hidden_bytes(const ContainerState& state, std::span<const SegmentUsage> usages) {
  uint64_t byte_count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (info.min_epoch() > state.highest_committed_epoch) continue;
    if (usage.live == nullptr || info.min_epoch() > state.analyzed_epoch) {
      byte_count += usage.segment->get_stored_bytes();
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

// Returns the time between analyses for each entry. It is short if space is short, or if much may
// have died that estimate_hidden_bytes() does not cover.
Duration choose_analysis_delay(const StoreContext& context, const ContainerState& state,
                               std::span<const SegmentUsage> usages) {
  if (are_partial_analyses_sufficient(state, usages) && !context.has_space_shortage())
    return kResolvedAnalysisDelayPerEntry;
  uint64_t new_entry_count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (usage.live != nullptr && info.min_epoch() <= state.analyzed_epoch) continue;
    if (info.has_object_range_tombstones()) return kUrgentAnalysisDelayPerEntry;
    new_entry_count += info.entry_count();
  }
  if (state.has_dropped_replica || is_nearly_full(context) ||
      (!context.is_busy() && new_entry_count > count_entries(usages) / 8)) {
    return kUrgentAnalysisDelayPerEntry;
  }
  // Each new entry, however small, can hide one of the largest keys.
  if (!would_exceed_space_limit(context, usages,
                                state.key_sizes.estimate_largest_key_bytes(new_entry_count))) {
    return kAnalysisDelayPerEntry;
  }
  return context.is_busy() ? kBusyAnalysisDelayPerEntry : kUrgentAnalysisDelayPerEntry;
}

Time get_analysis_deadline(const StoreContext& context, const ContainerState& state,
                           std::span<const SegmentUsage> usages) {
  if (state.is_analysis_requested) return state.analysis_time;
  const Duration delay = choose_analysis_delay(context, state, usages);
  return state.analysis_time + static_cast<int64_t>(count_entries(usages)) * delay;
}

}  // namespace

std::vector<EpochNumber> ContainerState::list_views(EpochNumber last_view) const {
  std::vector<EpochNumber> views(retained_epochs.begin(),
                                 std::ranges::lower_bound(retained_epochs, last_view));
  views.push_back(last_view);
  return views;
}

AnalysisKind choose_analysis(const StoreContext& context, const ContainerState& state,
                             std::span<const SegmentUsage> usages) {
  if (!state.needs_analysis) return AnalysisKind::kNone;
  const Time now = context.runtime.get_time();
  if (now >= get_partial_analysis_deadline(context, state, usages)) return AnalysisKind::kPartial;
  if (now >= get_analysis_deadline(context, state, usages)) return AnalysisKind::kFull;
  // Until an epoch leaves the retained ones, only overlaps within an epoch can be dead.
  const bool is_due = (state.has_released_epoch || !context.is_busy()) &&
                      !are_partial_analyses_sufficient(state, usages) &&
                      should_analyze_now(context, usages, estimate_hidden_bytes(state, usages),
                                         state.unproductive_analysis_count);
  return is_due ? AnalysisKind::kFull : AnalysisKind::kNone;
}

void schedule_next_step(const StoreContext& context, ContainerState& state,
                        std::span<const SegmentUsage> usages) {
  const Time now = context.runtime.get_time();
  const Time partial_time =
      state.needs_analysis ? get_partial_analysis_deadline(context, state, usages) : Time::max();
  Time time = state.needs_analysis
                  ? std::min(get_analysis_deadline(context, state, usages), partial_time)
                  : Time::max();
  state.earliest_step_time = now + std::ssize(usages) * kStepDelayPerSegment;
  // The stricter limit on dead space applies once the writes have ended.
  state.is_awaiting_idle = context.is_busy();
  if (now < state.earliest_compaction_time) time = std::min(time, state.earliest_compaction_time);
  state.next_step_time = time != Time::max() ? std::optional(time) : std::nullopt;
  state.is_next_step_optional =
      time > now + kMaxPendingAnalysisDelay && partial_time == Time::max() &&
      choose_analysis_delay(context, state, usages) != kUrgentAnalysisDelayPerEntry;
}

}  // namespace epochstore::storage
