#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <set>
#include <string_view>

#include "common/bounded_map.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "migration/log_v8/definitions.h"
#include "migration/log_v8/rank_bases.h"
#include "migration/log_v8/stored.pb.h"
#include "migration/log_v8/write_set.h"

// The base rule. An incremental epoch is computed from the state at some epoch, its base. It must
// not commit if another run has since updated what it updates, or the result would mix both runs.
// A client's commit moves its base only for the items that it updated: it has not read the others.
namespace epochstore::migration::log_v8 {

// Never 0, which stands for an unknown run.
uint64_t hash_run_id(std::string_view run_id);

// An update counts as the author's own if either field matches, since a job can change its run_id
// with each epoch. Since format version 8 it also counts if no rank has missed it; before, the run
// matches only then.
struct Author {
  uint64_t run = 0;
  uint64_t client = 0;     // Identifies the set of all ranks' callers; 0 if unknown.
  bool is_shared = false;  // That set has several callers.
};

// The base and the write set of an undecided epoch.
struct EpochWrites {
  EpochWrites() = default;
  explicit EpochWrites(const stored::EpochWrites& saved);
  stored::EpochWrites save_state() const;

  void add_base(const wire::JoinEpochRequest::Run& run, EpochNumber highest_committed_epoch);
  void add_rank_bases(const wire::FinishEpochRequest& request);
  // Whether some rank may have neither read nor joined `epoch`. False before format version 7.
  bool may_have_missed(EpochNumber epoch) const;

  std::optional<EpochNumber> base_epoch;  // The lowest of the ranks that are not independent.
  bool is_base_explicit = false;          // Any write of another run conflicts.
  EpochNumber read_epoch = kMaxEpoch;     // If lower, the base of items without a later own update.
  WriteSet writes;                        // Of the finished ranks.
  // Format version 7: every rank has read or joined the updates above it, up to `base_epoch`.
  std::optional<EpochNumber> missed_epoch;
  std::optional<RankBases> rank_bases;  // Since format version 8.
};

struct WriteConflict {
  EpochNumber epoch = 0;       // The other run's.
  uint64_t object = 0;         // 0 if the conflict is not about one object.
  EpochNumber base_epoch = 0;  // Of the item.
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
  // Requires that all epochs below the one of `epoch_writes` are decided. No other run has an
  // update above `unrelated_epoch` that is not in `dependencies`.
  std::optional<WriteConflict> find_conflict(const EpochWrites& epoch_writes, Author author,
                                             const std::set<EpochNumber>& dependencies,
                                             EpochNumber unrelated_epoch = 0) const;
  // find_conflict() counts all updates of an epoch as known to the ranks that joined it. This finds
  // an update by one of its other clients, unless the run or the set of clients is still the same.
  std::optional<WriteConflict> find_peer_conflict(const EpochWrites& epoch_writes,
                                                  Author author) const;
  EpochNumber get_epoch_of_others(uint64_t run) const {
    return any_object_.get_epoch_of_others(run);
  }
  EpochNumber get_last_update_epoch() const { return any_object_.epoch; }
  // A widened `writes` covers items that the epoch has not updated, and that the run's other
  // clients may not have read. With `distrusts_widening`, the epoch does not become their base.
  void add_commit(EpochNumber epoch, Author author, const WriteSet& writes,
                  bool distrusts_widening = false);
  // For an epoch from before write sets were recorded.
  void add_unknown_commit(EpochNumber epoch);

 private:
  static constexpr size_t kCachedSetCount = 16;
  static constexpr size_t kMaxCachedSetBytes = 1 << 20;

  // Enough of a sequence of updates to find, for any run, the last update of all other runs.
  struct LastWrites {
    static LastWrites restore_state(const stored::WriteHistory::LastWrites& saved);
    stored::WriteHistory::LastWrites save_state() const;
    EpochNumber get_epoch_of_others(uint64_t own_run) const;
    // The last update if it is the author's, or else 0.
    EpochNumber get_own_epoch(Author author, const EpochWrites& epoch_writes) const;
    void merge_writes(const LastWrites& other);
    // For updates of only a part of this item, which never count as an own update of all of it.
    void merge_partial_writes(LastWrites other);

    EpochNumber epoch = 0;
    uint64_t run = 0;                 // Of `epoch`.
    EpochNumber other_run_epoch = 0;  // The last update of any run but `run`.
    uint64_t client = 0;              // Of `epoch`; 0 if unknown, or if that update was partial.
    uint64_t shared_client = 0;  // Of `epoch` if it had several callers, also for a partial update.
  };
  struct ObjectHistory {
    LastWrites any_part;  // Includes `whole`.
    LastWrites whole;
    absl::btree_map<uint64_t, LastWrites> parts;
  };

  // `bases` is in the form of RankBases::item_epochs.
  std::optional<WriteConflict> find_peer_update(const std::map<WriteSet::Item, EpochNumber>& bases,
                                                Author author) const;
  void merge_oldest_parts();
  void merge_oldest_objects();

  LastWrites any_object_;  // Includes `all_objects_`.
  LastWrites all_objects_;
  std::map<uint64_t, ObjectHistory> objects_;
  size_t part_count_ = 0;
  BoundedMap<wire::WriteSet, kCachedSetCount> cached_sets_;  // By fingerprint.
};

}  // namespace epochstore::migration::log_v8
