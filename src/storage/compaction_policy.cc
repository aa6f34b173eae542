#include "storage/compaction_policy.h"

#include <algorithm>
#include <bit>

namespace epochstore::storage {
namespace {

// Rewriting a segment that is half dead at most doubles the bytes written. The lower bound, which
// meets the space target, applies only while the disk has nothing else to do or is nearly full.
constexpr double kBusyDeadFraction = 0.5;
constexpr double kIdleDeadFraction = 0.1;
constexpr uint64_t kMaxOutputSegmentCount = 4;
constexpr int kTierBits = 3;
constexpr size_t kTierWidth = size_t{1} << kTierBits;

uint64_t get_dead_bytes(const SegmentUsage& usage) {
  return usage.segment->info.cost_bytes() -
         std::min(usage.segment->info.cost_bytes(), usage.live_bytes);
}

double get_dead_fraction(const SegmentUsage& usage) {
  return static_cast<double>(get_dead_bytes(usage)) /
         static_cast<double>(usage.segment->info.cost_bytes());
}

// Takes segments in order while the output fits the free space and one step's size.
std::set<uint64_t> take_affordable(const StoreContext& context,
                                   const std::vector<SegmentUsage>& usages) {
  constexpr uint64_t kOverheadBytes = 8 * kDiskBlockBytes;
  std::set<uint64_t> ids;
  uint64_t output_bytes = 0;
  for (const SegmentUsage& usage : usages) {
    if (output_bytes >= kMaxOutputSegmentCount * context.options.segment_bytes) break;
    if (output_bytes + usage.live_bytes + kOverheadBytes > context.get_free_bytes()) continue;
    output_bytes += usage.live_bytes;
    ids.insert(usage.segment->info.id());
  }
  return ids;
}

}  // namespace

std::set<uint64_t> choose_sparse_segments(const StoreContext& context,
                                          std::span<const SegmentUsage> usages) {
  const bool is_nearly_full = context.get_available_bytes() < context.get_capacity_bytes() / 16;
  const double limit = context.is_busy() && !is_nearly_full ? kBusyDeadFraction : kIdleDeadFraction;
  double excess_bytes = 0;
  for (const SegmentUsage& usage : usages) {
    excess_bytes += static_cast<double>(get_dead_bytes(usage)) -
                    limit * static_cast<double>(usage.segment->info.cost_bytes());
  }

  std::vector<SegmentUsage> sorted(usages.begin(), usages.end());
  std::ranges::sort(sorted, std::greater(), [](const SegmentUsage& usage) {
    return std::pair(get_dead_fraction(usage), usage.segment->info.id());
  });
  std::vector<SegmentUsage> chosen;
  for (const SegmentUsage& usage : sorted) {
    if (excess_bytes <= 0 || get_dead_fraction(usage) <= limit) break;
    if (usage.segment->pending_group_count != 0) continue;
    chosen.push_back(usage);
    excess_bytes -= (1 - limit) * static_cast<double>(get_dead_bytes(usage));
  }
  return take_affordable(context, chosen);
}

std::set<uint64_t> choose_small_segments(const StoreContext& context,
                                         std::span<const SegmentUsage> usages) {
  std::map<int, std::vector<SegmentUsage>> tiers;
  for (const SegmentUsage& usage : usages) {
    const Segment& segment = *usage.segment;
    // A merge of a whole tier must yield fewer segments than it consumes.
    if (segment.pending_group_count != 0 ||
        segment.info.cost_bytes() * kTierWidth > context.options.segment_bytes ||
        segment.info.entry_memory_bytes() * kTierWidth > context.get_max_entry_memory_bytes()) {
      continue;
    }
    tiers[static_cast<int>(std::bit_width(segment.get_size() / (2 * kDiskBlockBytes))) / kTierBits]
        .push_back(usage);
  }
  for (const auto& [tier, members] : tiers) {
    if (members.size() < kTierWidth) continue;
    std::set<uint64_t> ids = take_affordable(context, members);
    if (ids.size() >= kTierWidth) return ids;
  }
  return {};
}

}  // namespace epochstore::storage
