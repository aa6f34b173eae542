#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <vector>

#include "migration/log_v8/stored.pb.h"

namespace epochstore::migration::log_v8 {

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

// Accumulates the profile of an undecided epoch. Times are in milliseconds since its first join.
// Finishes are on the critical path of a commit, so recording one neither allocates nor searches.
class EpochTimeline {
 public:
  struct Rank {
    uint32_t rank = 0;
    uint32_t host_index = 0;  // From add_host().
    uint32_t pid = 0;
    uint64_t join_ms = 0;
  };

  EpochTimeline() = default;
  explicit EpochTimeline(const stored::EpochTimeline& saved);
  stored::EpochTimeline save_state() const;

  // Returns the same index for the same name.
  uint32_t add_host(const std::string& name);
  // Call these two at most once per rank. `finished_count` includes `rank`.
  void record_join(const Rank& rank, bool is_last_rank);
  void record_finish(const Rank& rank, uint64_t time_ms, const wire::WriteCost& cost,
                     uint32_t finished_count, uint32_t writer_count);
  // A lower epoch was decided, and none remains undecided.
  void record_queue_end(uint64_t time_ms) { times_.set_queue_end_ms(time_ms); }

  // The result has no servers. `is_queued`: a lower epoch is undecided.
  wire::EpochProfile describe_profile(uint64_t time_ms, bool is_queued) const;

 private:
  struct Host {
    std::string name;
    uint32_t joined_count = 0;
    uint32_t finished_count = 0;
    uint64_t last_finish_ms = 0;
    wire::WriteCost cost;
  };
  struct Finish {
    Rank rank;
    uint64_t time_ms = 0;
    wire::WriteCost cost;
  };

  static wire::EpochProfile::Host encode_host(const Host& host);
  wire::EpochProfile::Rank encode_rank(const Rank& rank) const;
  // Latest first.
  google::protobuf::RepeatedPtrField<wire::EpochProfile::Rank> encode_last_finishes() const;
  Finish& add_finish() { return last_finishes_[finish_count_++ % kProfileEntryCount]; }

  stored::EpochTimeline::Times times_;
  std::array<Finish, kProfileEntryCount> last_finishes_;  // A ring buffer.
  size_t finish_count_ = 0;                               // Calls of add_finish().
  std::vector<Host> hosts_;
  std::map<std::string, uint32_t> host_indexes_;
};

}  // namespace epochstore::migration::log_v8
