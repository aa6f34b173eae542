#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string_view>

#include "common/bounded_map.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/write_set.h"

// The conflict check. An epoch must not commit if another run has updated one of its items after
// its read_epoch, or the result would mix both runs.
namespace epochstore::coordinator {

// Differs from every run, even from itself: a separate run, or one that is unknown.
inline constexpr uint64_t kUniqueRun = 0;

// Never kUniqueRun.
uint64_t hash_run_id(std::string_view run_id);

// The conditions and the write set of an undecided epoch.
struct EpochWrites {
  EpochWrites() = default;
  explicit EpochWrites(const stored::EpochWrites& saved);
  stored::EpochWrites save_state() const;

  void add_conditions(const wire::JoinEpochRequest& request, EpochNumber default_read_epoch,
                      EpochNumber highest_committed_epoch);

  // The lowest of its ranks', including their base_epoch. Empty if all are independent.
  std::optional<EpochNumber> read_epoch;
  std::optional<EpochNumber> base_epoch;  // The lowest of the ranks that have one.
  bool is_separate_run = false;
  WriteSet writes;  // Of the finished ranks.
};

struct WriteConflict {
  EpochNumber epoch = 0;  // The other run's.
  // Without an object, the history or the write set is too coarse to identify one.
  wire::EpochInfo::Conflict item;
};

// Which committed epochs of a container last updated each object and part. Beyond its limits, the
// oldest updates count as updates of their whole object, or of all objects.
class WriteHistory {
 public:
  static constexpr size_t kMaxPartCount = 4 * WriteSet::kMaxPartCount;
  static constexpr size_t kMaxObjectCount = 2 * WriteSet::kMaxObjectCount;

  WriteHistory() = default;
  explicit WriteHistory(const stored::Container& saved);
  stored::WriteHistory save_state() const;

  // Adds the request's sets to `writes`. Fails with kNotFound, and changes nothing, if the request
  // has only the fingerprint of a set that is not cached.
  Status collect_writes(const wire::FinishEpochRequest& request, WriteSet& writes);
  // Returns an update of an item of `writes` by a run other than `run`, after `read_epoch`.
  std::optional<WriteConflict> find_conflict(const WriteSet& writes, uint64_t run,
                                             EpochNumber read_epoch) const;
  // Returns the last epoch in which a run other than `run` updated anything, or 0.
  EpochNumber get_epoch_of_others(uint64_t run) const {
    return any_object_.get_epoch_of_others(run);
  }
  void add_commit(EpochNumber epoch, uint64_t run, const WriteSet& writes);

 private:
  static constexpr size_t kCachedSetCount = 16;
  static constexpr size_t kMaxCachedSetBytes = 1 << 20;

  // Enough of a sequence of updates to find, for any run, the last update of all other runs.
  struct LastWrites {
    static LastWrites restore_state(const stored::WriteHistory::LastWrites& saved);
    stored::WriteHistory::LastWrites save_state() const;
    EpochNumber get_epoch_of_others(uint64_t own_run) const;
    void merge_writes(const LastWrites& other);

    EpochNumber epoch = 0;
    uint64_t run = kUniqueRun;  // Of `epoch`.
    // The last update of any run but `run`. An update by `run` does not clear it, since that may
    // have replaced only some of an array's elements.
    EpochNumber other_run_epoch = 0;
  };
  struct ObjectHistory {
    LastWrites any_part;  // Includes `whole`.
    LastWrites whole;
    absl::btree_map<uint64_t, LastWrites> parts;
  };

  void merge_oldest_parts();
  void merge_oldest_objects();

  LastWrites any_object_;  // Includes `all_objects_`.
  LastWrites all_objects_;
  std::map<uint64_t, ObjectHistory> objects_;
  size_t part_count_ = 0;
  BoundedMap<wire::WriteSet, kCachedSetCount> cached_sets_;  // By fingerprint.
};

}  // namespace epochstore::coordinator
