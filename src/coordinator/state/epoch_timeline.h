#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "coordinator/state/stored.pb.h"

namespace epochstore::coordinator {

// Of the ranks, hosts and servers in one wire::EpochProfile.
inline constexpr size_t kProfileEntryCount = 5;

void add_cost(const wire::WriteCost& cost, wire::WriteCost& sum);

// Moves the first kProfileEntryCount `entries` under `is_slower` to the front, and drops the
// others.
template <typename Entry, typename Compare>
void keep_slowest(std::vector<Entry>& entries, Compare is_slower) {
  const auto end = entries.begin() + std::min(entries.size(), kProfileEntryCount);
  std::partial_sort(entries.begin(), end, entries.end(), is_slower);
  entries.erase(end, entries.end());
}

// Accumulates the profile of an undecided epoch, in constant time per rank. Its arguments are in
// milliseconds since the first join.
class EpochTimeline {
 public:
  EpochTimeline() = default;
  explicit EpochTimeline(const stored::EpochTimeline& saved);
  stored::EpochTimeline save_state() const;

  // Call these two at most once per rank. `finished_count` includes `rank`.
  void record_join(const wire::EpochProfile::Rank& rank, bool is_last_rank);
  void record_finish(wire::EpochProfile::Rank rank, uint32_t finished_count, uint32_t writer_count);
  // A lower epoch was decided, and none remains undecided.
  void record_queue_end(uint64_t time_ms) { times_.set_queue_end_ms(time_ms); }

  // The result has no servers. `is_queued`: a lower epoch is undecided.
  wire::EpochProfile describe_profile(uint64_t time_ms, bool is_queued) const;

 private:
  stored::EpochTimeline::Times times_;
  std::deque<wire::EpochProfile::Rank> last_ranks_;  // Latest first.
  std::map<std::string, wire::EpochProfile::Host> hosts_;
};

}  // namespace epochstore::coordinator
