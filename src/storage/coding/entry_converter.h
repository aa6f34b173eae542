#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <tuple>

#include "runtime/work_slicer.h"
#include "storage/manifest/replica_reader.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {

// Entries of one replica, with all that they point into.
struct EntryList {
  std::vector<Entry> entries;
  std::vector<std::string> sort_keys;  // One per entry.
  BufferList buffers;
};

// Returns the first view at or after an epoch that the replica preserves at the time of the call.
using ViewFinder = std::function<EpochNumber(EpochNumber)>;

// Turns the coded entries of a transfer into those of the target's slot. If too few fragments
// remain, an entry becomes a plain record with its live bytes, or is omitted if it has none. See
// spec/coded_aggregation.pml.
class EntryConverter {
 public:
  // `source` outlives the converter. A full copy keeps a record coded only if k fragments exist:
  // the target's own fragment would otherwise repair a replica that cannot read the record.
  EntryConverter(Runtime& runtime, ReplicaReader& source, uint32_t target_slot,
                 ViewFinder find_view, bool is_full_copy)
      : runtime_(runtime),
        source_(source),
        target_slot_(target_slot),
        find_view_(std::move(find_view)),
        is_full_copy_(is_full_copy) {}

  // The size of the fragment that replaces the payload of `entry`, or 0.
  uint32_t get_converted_bytes(std::string_view sort_key, const Entry& entry) const;
  // The converted entries have inline payloads of any size, and checksums.
  Task<Status> convert_entries(EntryList& list, AccessPattern pattern);

 private:
  // The versions of one key in the replica as it is now, from a record's epoch through its view.
  struct CurrentVersions {
    SegmentList segments;
    KeyVersions key;
    KeyVersions object;
  };
  // Which of one epoch's records a view of a chunk shows. That never changes, and spares each dead
  // record an overlay of its own.
  struct Liveness {
    std::set<OrderKey> visible_orders;
    bool has_merged_write = false;  // It can have the bytes of a record without a visible order.
  };
  using LivenessKey = std::tuple<std::string /*sort_key*/, EpochNumber, EpochNumber /*view*/>;

  uint32_t get_target_index(std::string_view sort_key, const Descriptor& descriptor) const;
  // Both return false if the entry is to be omitted. `payload` is null if it has not been read.
  Task<Result<bool>> convert_entry(EntryList& list, size_t index, const Buffer* payload,
                                   AccessPattern pattern);
  Task<Result<bool>> keep_live_bytes(EntryList& list, size_t index, AccessPattern pattern,
                                     bool should_expand);
  Task<Status> load_versions(const std::string& sort_key, EpochRange epochs,
                             CurrentVersions& versions);
  // Returns nothing if only find_live_parts() can tell.
  Task<Result<std::optional<bool>>> check_liveness(const std::string& sort_key, const Entry& record,
                                                   EpochNumber view);
  // The parts point into `entries`, and those into `versions`.
  Task<std::vector<VisiblePart>> find_live_parts(const Entry& record, CurrentVersions& versions,
                                                 EpochNumber view, std::deque<Entry>& entries);

  Runtime& runtime_;
  ReplicaReader& source_;
  const uint32_t target_slot_;
  const ViewFinder find_view_;
  const bool is_full_copy_;
  WorkSlicer slicer_{runtime_};
  // The conversions of a part run concurrently, but only one holds a key's versions and an overlay.
  Semaphore overlay_permits_{runtime_, 1};
  std::map<LivenessKey, Liveness> livenesses_;
  bool has_omitted_entry_ = false;
};

}  // namespace epochstore::storage
