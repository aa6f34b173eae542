// Derives the histories of a container's groups from their members' records and pending batches.
// A commit returns before its groups' members have recorded it, and the other servers learn of it
// even later. The container's digest total shows whether the result has every commit.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "protocol/data/digest.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore::coordinator {

using CommitList = google::protobuf::RepeatedPtrField<wire::GroupHistory::Commit>;
using EpochRanges = google::protobuf::RepeatedPtrField<wire::EpochRange>;

struct RecordedHistory {
  wire::GroupHistory history;   // Not blocked.
  EpochNumber known_epoch = 0;  // The record has all commits up to this one.
  bool is_verified = true;      // See wire::LogRebuild::min_verified_revision.
};

// What the members of one group hold.
struct HistoryEvidence {
  // `history` is from a record whose highest committed epoch is `committed_epoch`. Of equally
  // complete ones, the first is used.
  void add_history(wire::GroupHistory history, EpochNumber committed_epoch,
                   bool is_verified = true);
  void add_pending_epochs(const CommitList& epochs);

  std::vector<RecordedHistory> histories;
  std::map<EpochNumber, wire::Digest> pending_digests;
};

// What is known of the commits to some groups of one container.
struct CommitEvidence {
  std::map<GroupId, HistoryEvidence> groups;
  Digest total;                // Of all commits to those groups.
  EpochNumber last_epoch = 0;  // No later commit has written to them.
  EpochRanges committed;       // Ascending. It has all commits from its first epoch on.
  std::set<EpochNumber> sealed_epochs;
};

struct RebuiltHistories {
  // One for each group of the evidence, ascending. If `is_complete`, they also have the commits
  // above their `known_epoch`.
  std::vector<RecordedHistory> groups;
  bool is_complete = false;
  uint64_t batch_count = 0;  // Of the commits that were found.
};

RebuiltHistories rebuild_histories(const CommitEvidence& evidence);

}  // namespace epochstore::coordinator
