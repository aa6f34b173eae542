#pragma once

#include "storage/fragment_source.h"
#include "storage/write/installed_batches.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Finds a replica's own fragments for the other members; see ReadStore::read_fragments().
class FragmentLookup {
 public:
  FragmentLookup(ReplicaTable& table, SegmentReader& reader, PendingBatches& pending,
                 const InstalledBatches& installed)
      : table_(table), reader_(reader), pending_(pending), installed_(installed) {}

  Task<FragmentList> read_fragments(ReplicaId replica, std::vector<FragmentId> ids,
                                    TrafficClass traffic_class);

 private:
  struct Request {
    const FragmentId* id = nullptr;
    std::string sort_key;
    std::optional<Buffer>* result = nullptr;
  };
  // The requests have one epoch, and ascend by sort key and order key.
  struct Search {
    ReplicaId replica;
    AccessPattern pattern = AccessPattern::kLookup;
    std::span<const Request> requests;
    SegmentList segments;
  };

  SegmentList list_epoch_segments(ReplicaId replica, EpochNumber epoch) const;
  Task<> read_epoch_fragments(Search search);
  // After a failure, it bisects the search until only the damaged fragments are missing.
  Task<> read_intact_fragments(Search search);
  Task<Status> run_search(const Search& search);

  ReplicaTable& table_;
  SegmentReader& reader_;
  PendingBatches& pending_;
  const InstalledBatches& installed_;
};

}  // namespace epochstore::storage
