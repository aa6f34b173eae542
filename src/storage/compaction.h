#pragma once

#include <set>
#include <unordered_map>

#include "storage/liveness.h"
#include "storage/segment_writer.h"

namespace epochstore::storage {

// Copies the live versions out of some segments, trimming partly hidden records and merging the
// small records of a chunk.
class Compactor {
 public:
  Compactor(StoreContext& context, SegmentReader& reader, ContainerId container,
            std::set<uint64_t> input_ids)
      : context_(context),
        reader_(reader),
        input_ids_(std::move(input_ids)),
        sink_(context, container) {}

  // Takes the versions of `key` that are in the input segments.
  void add_key(GroupId group, const LiveKey& key);
  bool should_copy() const { return queued_bytes_ >= kScanReadBytes; }
  // Copies what add_key() took. The scan's segments must still be alive.
  Task<Status> copy_queued_versions();
  RecordSink& get_sink() { return sink_; }

 private:
  struct Output {
    GroupId group;
    std::string sort_key;
    std::vector<LiveVersion> versions;  // More than one are merged.
  };

  void queue_output(GroupId group, const std::string& sort_key);
  Task<Status> write_assembled_record(const Output& output);

  StoreContext& context_;
  SegmentReader& reader_;
  const std::set<uint64_t> input_ids_;
  RecordSink sink_;
  std::vector<Output> outputs_;  // Those past `queued_count_` only keep their memory for reuse.
  size_t queued_count_ = 0;
  std::unordered_map<const char*, Buffer> blocks_;  // Keeps them alive; never iterated.
  size_t queued_bytes_ = 0;
};

}  // namespace epochstore::storage
