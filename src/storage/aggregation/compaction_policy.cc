#include "storage/aggregation/compaction_policy.h"

#include <algorithm>
#include <bit>

#include "storage/format/hole_map.h"

namespace epochstore::storage {
namespace {

// Rewriting a segment that is half dead at most doubles the bytes written. The lower ratios apply
// only while the disk has nothing else to do or is nearly full.
constexpr double kBusySpaceRatio = 2;
constexpr double kIdleSpaceRatio = 1.19;  // The target of 1.2 includes manifests and padding.
constexpr double kFullDiskSpaceRatio = 1.1;
// Compaction frees this fraction of the live size more than it must, so that it does not follow
// every small epoch.
constexpr double kHysteresisFraction = 0.01;
constexpr double kMinDeadFraction = 0.02;
// So many holes take as long to punch as a full segment takes to copy.
constexpr uint64_t kHolesPerSegmentCopy = 1024;

// An analysis is due when this fraction of a container may have died, if analyses free its segments
// or it could exceed its space limit. The lower fraction applies to the strict limits.
constexpr double kAnalysisFraction = 0.25;
constexpr double kAnalysisFractionAtLimit = 0.01;
constexpr uint64_t kMaxUnproductiveAnalysisCount = 4;

constexpr uint64_t kOverheadBytes = 8 * kDiskBlockBytes;  // Of one step.
constexpr uint64_t kMinStepSegmentCount = 4;
// All replicas release a compaction's inputs in one step of the event loop.
constexpr size_t kMaxStepSegmentCount = 1024;
constexpr uint64_t kStepBytesPerEntry = 64;

constexpr int kTierBits = 3;
constexpr size_t kTierWidth = size_t{1} << kTierBits;
// A merge copies live payloads. Above this size, a segment costs too little in manifest bytes and
// lookups to justify that, until its tier has many.
constexpr uint64_t kMaxTinySegmentBytes = uint64_t{256} << 10;
constexpr size_t kMaxTierSegmentCount = 128;
constexpr size_t kMaxIndexSegmentCount = 32;

struct SpaceTotals {
  double stored_bytes = 0;
  double user_bytes = 0;
  double rewritten_bytes = 0;
  double index_copy_bytes = 0;  // Not part of the others.
};

SpaceTotals sum_analyzed_space(std::span<const SegmentUsage> usages) {
  SpaceTotals totals;
  for (const SegmentUsage& usage : usages) {
    if (usage.live == nullptr) continue;
    totals.stored_bytes += static_cast<double>(usage.segment->get_stored_bytes());
    totals.user_bytes += static_cast<double>(usage.live->user_bytes);
    totals.rewritten_bytes += static_cast<double>(usage.live->rewritten_bytes);
    totals.index_copy_bytes += static_cast<double>(usage.segment->get_index_copy().get_size());
  }
  return totals;
}

// The target includes the index copies where it can. If the indexes alone take the slack, no
// compaction could meet a limit on the user bytes.
double get_idle_space_limit(const SpaceTotals& totals) {
  const double target_bytes = kIdleSpaceRatio * totals.user_bytes;
  for (const double limit : {target_bytes - totals.index_copy_bytes, target_bytes}) {
    if ((1 + kMinDeadFraction) * totals.rewritten_bytes < limit) return limit;
  }
  return kIdleSpaceRatio * totals.rewritten_bytes;
}

double get_space_limit(const StoreContext& context, const SpaceTotals& totals) {
  const double idle_limit = get_idle_space_limit(totals);
  if (context.has_space_shortage()) return (1 + kMinDeadFraction) * totals.rewritten_bytes;
  if (is_nearly_full(context)) {
    return std::min(idle_limit, kFullDiskSpaceRatio * totals.rewritten_bytes);
  }
  return context.is_busy() ? kBusySpaceRatio * totals.rewritten_bytes : idle_limit;
}

uint64_t get_output_bytes(const SegmentUsage& usage) {
  const uint64_t stored_bytes = usage.segment->get_stored_bytes();
  return usage.live != nullptr ? std::min(usage.live->rewritten_bytes, stored_bytes) : stored_bytes;
}

double get_dead_bytes(const SegmentUsage& usage) {
  return static_cast<double>(usage.segment->get_stored_bytes() - get_output_bytes(usage));
}

double get_dead_fraction(const SegmentUsage& usage) {
  return get_dead_bytes(usage) / static_cast<double>(usage.segment->get_stored_bytes());
}

bool can_copy_segment(const StoreContext& context, const SegmentUsage& usage) {
  return get_output_bytes(usage) + kOverheadBytes <= context.space.get_free_bytes();
}

// Holes must free most of the segment's dead space, and cost less than copying the rest, unless
// that copy does not fit.
bool should_punch_holes(const StoreContext& context, const SegmentUsage& usage) {
  const disk::SegmentInfo& info = usage.segment->info;
  const std::string& hole_map = usage.live->hole_map;
  const double freed_bytes = static_cast<double>(count_hole_bytes(hole_map, info)) -
                             static_cast<double>(count_hole_bytes(info.holes(), info));
  if (!can_copy_segment(context, usage)) return freed_bytes > 0;
  return get_dead_fraction(usage) >= kMinDeadFraction && 2 * freed_bytes > get_dead_bytes(usage) &&
         list_holes(hole_map, info).size() * context.options.segment_bytes / kHolesPerSegmentCopy <=
             get_output_bytes(usage);
}

// Takes `candidates` in order while the output fits the free space and one step's size. A step
// may scan the indexes of all `usages`, so its size grows with them.
std::set<uint64_t> select_within_space_budget(const StoreContext& context,
                                              std::span<const SegmentUsage> usages,
                                              std::span<const SegmentUsage> candidates) {
  const uint64_t step_bytes = std::max(kMinStepSegmentCount * context.options.segment_bytes,
                                       std::min(kStepBytesPerEntry * count_entries(usages),
                                                context.space.get_available_bytes() / 2));
  std::set<uint64_t> ids;
  uint64_t output_bytes = 0;
  for (const SegmentUsage& usage : candidates) {
    if (output_bytes >= step_bytes || ids.size() == kMaxStepSegmentCount) break;
    const uint64_t byte_count = get_output_bytes(usage);
    if (output_bytes + byte_count + kOverheadBytes > context.space.get_free_bytes()) continue;
    output_bytes += byte_count;
    ids.insert(usage.segment->info.id());
  }
  return ids;
}

// A segment of tiny records ends early, at the limit on entry memory, and every replica must
// consult it. A merge writes one group after another, so its outputs hold too few groups to be
// chosen again.
bool is_shared_index_segment(const disk::SegmentInfo& info, size_t replica_count) {
  return info.group_count() >= std::max(kTierWidth, replica_count / 4) &&
         2 * info.index_offset() < info.directory_offset();
}

// Returns the deadest segments, as many as the space limit requires.
std::vector<SegmentUsage> list_sparse_segments(const StoreContext& context,
                                               std::span<const SegmentUsage> usages) {
  const SpaceTotals totals = sum_analyzed_space(usages);
  double excess_bytes = totals.stored_bytes - get_space_limit(context, totals);
  if (excess_bytes <= 0) return {};
  excess_bytes += kHysteresisFraction * totals.rewritten_bytes;

  std::vector<SegmentUsage> sorted(usages.begin(), usages.end());
  std::ranges::sort(sorted, std::greater(), [](const SegmentUsage& usage) {
    return std::pair(get_dead_fraction(usage), usage.segment->info.id());
  });
  std::vector<SegmentUsage> chosen;
  for (const SegmentUsage& usage : sorted) {
    if (excess_bytes <= 0 || get_dead_fraction(usage) < kMinDeadFraction) break;
    if (usage.segment->has_pending_groups()) continue;
    chosen.push_back(usage);
    excess_bytes -= get_dead_bytes(usage);
  }
  return chosen;
}

}  // namespace

uint64_t count_entries(std::span<const SegmentUsage> usages, const std::set<uint64_t>* ids) {
  uint64_t count = 0;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (ids == nullptr || ids->contains(info.id())) count += info.entry_count();
  }
  return count;
}

bool is_nearly_full(const StoreContext& context) {
  return context.space.get_available_bytes() < context.space.get_capacity_bytes() / 16;
}

bool should_yield_to_writes(const StoreContext& context) {
  return context.is_busy() && !is_nearly_full(context);
}

bool should_analyze_now(const StoreContext& context, std::span<const SegmentUsage> usages,
                        uint64_t hidden_bytes, uint64_t unproductive_analysis_count) {
  const SpaceTotals totals = sum_analyzed_space(usages);
  const auto hidden = static_cast<double>(hidden_bytes);
  const bool may_exceed_limit = totals.stored_bytes + hidden > get_space_limit(context, totals);
  if ((may_exceed_limit && !should_yield_to_writes(context)) ||
      hidden_bytes > context.space.get_available_bytes() / 8) {
    return hidden > kAnalysisFractionAtLimit * totals.stored_bytes;
  }
  return (may_exceed_limit || unproductive_analysis_count < kMaxUnproductiveAnalysisCount) &&
         hidden > kAnalysisFraction * totals.stored_bytes;
}

bool would_exceed_space_limit(const StoreContext& context, std::span<const SegmentUsage> usages,
                              uint64_t hidden_bytes) {
  SpaceTotals totals = sum_analyzed_space(usages);
  const auto hidden = static_cast<double>(hidden_bytes);
  totals.user_bytes -= hidden;
  totals.rewritten_bytes -= hidden;
  return hidden > kAnalysisFractionAtLimit * totals.stored_bytes &&
         totals.stored_bytes > get_space_limit(context, totals);
}

std::vector<SegmentUsage> choose_segments_to_punch(const StoreContext& context,
                                                   std::span<const SegmentUsage> usages) {
  // Below the limit, waiting may leave a segment with no live version, which needs no copy.
  const SpaceTotals totals = sum_analyzed_space(usages);
  if (context.runtime.get_time() < context.earliest_punch_time ||
      totals.stored_bytes <= get_space_limit(context, totals)) {
    return {};
  }
  std::vector<SegmentUsage> chosen;
  for (const SegmentUsage& usage : usages) {
    if (usage.live != nullptr && should_punch_holes(context, usage)) chosen.push_back(usage);
  }
  return chosen;
}

std::optional<ExtentMove> choose_extent_move(const StoreContext& context,
                                             std::span<const SegmentUsage> usages) {
  if (context.runtime.get_time() < context.earliest_punch_time) return std::nullopt;
  const uint64_t free_bytes =
      std::max(context.space.get_free_bytes(), kOverheadBytes) - kOverheadBytes;
  for (const SegmentUsage& usage : list_sparse_segments(context, usages)) {
    // The copied entries take space twice until the segment's index is freed.
    const double live_index_bytes =
        (1 - get_dead_fraction(usage)) * static_cast<double>(usage.segment->get_index_bytes());
    if (usage.live->has_failed_move || 2 * live_index_bytes > static_cast<double>(free_bytes)) {
      continue;
    }
    const disk::SegmentInfo& info = usage.segment->info;
    ExtentMove move{info, free_bytes / 4 * 3};
    move.punched_info.set_holes(extend_hole_map(info, free_bytes / 2));
    if (count_hole_bytes(move.punched_info.holes(), info) > count_hole_bytes(info.holes(), info)) {
      return move;
    }
  }
  return std::nullopt;
}

std::set<uint64_t> choose_sparse_segments(const StoreContext& context,
                                          std::span<const SegmentUsage> usages) {
  return select_within_space_budget(context, usages, list_sparse_segments(context, usages));
}

std::set<uint64_t> choose_small_segments(const StoreContext& context,
                                         std::span<const SegmentUsage> usages,
                                         size_t replica_count) {
  std::map<int, std::vector<SegmentUsage>> tiers;
  std::vector<SegmentUsage> index_segments;
  for (const SegmentUsage& usage : usages) {
    const disk::SegmentInfo& info = usage.segment->info;
    if (usage.segment->has_pending_groups()) continue;
    // A merge of a whole tier must yield fewer segments than it consumes.
    if (usage.segment->get_stored_bytes() * kTierWidth <= context.get_max_segment_bytes() &&
        info.entry_memory_bytes() * kTierWidth <= context.get_max_entry_memory_bytes()) {
      const uint64_t block_count = usage.segment->get_size() / (2 * kDiskBlockBytes);
      tiers[static_cast<int>(std::bit_width(block_count)) / kTierBits].push_back(usage);
    } else if (usage.live != nullptr && is_shared_index_segment(info, replica_count)) {
      index_segments.push_back(usage);
    }
  }
  for (const auto& [tier, members] : tiers) {
    const bool is_tiny = members.front().segment->get_size() < kMaxTinySegmentBytes;
    if (members.size() < (is_tiny ? kTierWidth : kMaxTierSegmentCount)) continue;
    std::set<uint64_t> ids = select_within_space_budget(context, usages, members);
    if (ids.size() >= kTierWidth) return ids;
  }
  if (index_segments.size() < kMaxIndexSegmentCount || context.is_busy()) return {};
  std::set<uint64_t> ids = select_within_space_budget(context, usages, index_segments);
  return ids.size() >= kMaxIndexSegmentCount ? ids : std::set<uint64_t>();
}

}  // namespace epochstore::storage
