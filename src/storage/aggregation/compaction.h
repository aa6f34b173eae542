#pragma once

#include <memory_resource>
#include <set>

#include "runtime/work_slicer.h"
#include "storage/aggregation/compaction_policy.h"
#include "storage/manifest/replica_table.h"
#include "storage/read/chunk_assembler.h"
#include "storage/segment/segment_writer.h"

namespace epochstore::storage {

// Copies the live versions out of some segments, trimming partly hidden records and merging the
// small records of a chunk. A step spans replicas, whose records are interleaved in a segment.
class Compactor {
 public:
  Compactor(StoreContext& context, ReplicaTable& table, SegmentReader& reader,
            const PeerAccess& peers, ContainerId container, std::set<uint64_t> input_ids,
            AccessPattern pattern)
      : context_(context),
        table_(table),
        reader_(reader),
        peers_(peers),
        container_(container),
        pattern_(pattern),
        input_ids_(std::move(input_ids)),
        sink_(context, container, get_io_class(pattern)) {}

  // Copies only the versions that `move` removes from its segment, which is the only input.
  void restrict_to_move(ExtentMove move) { move_ = std::move(move); }
  // Precedes the replica's keys. The groups ascend. `views` are those of its LivenessScan.
  void add_replica(GroupId group, const Replica& replica, std::vector<EpochNumber> views);
  // Takes the versions of `key` that are in the input segments, and copies the queue when it is
  // full.
  Task<Status> add_key(GroupId group, const LiveKey& key);
  // Copies the rest of the queue, and makes the outputs durable.
  Task<Status> finish_outputs();
  RecordSink& get_sink() { return sink_; }
  // The first failure to expand a record. That fragment and all later ones are copied instead, so
  // a compaction succeeds without the other members.
  const Status& get_expansion_status() const { return expansion_status_; }

 private:
  struct QueuedVersion {
    Entry entry;
    std::string_view live_region;  // Empty if all of the entry is kept.
  };

  struct Output {
    GroupId group;
    std::string sort_key;
    std::vector<QueuedVersion> versions;  // More than one are merged.
    EpochNumber view = 0;                 // The first that shows the versions.
    size_t memory_bytes = 0;              // While it is copied.
    Record record;                        // Set by read_records().

    bool is_verbatim() const {
      return versions.size() == 1 && versions.front().live_region.empty();
    }
  };

  static size_t estimate_memory_bytes(const LiveVersion& version, bool is_merged);
  std::string_view copy_to_arena(std::string_view bytes);
  void queue_output(GroupId group, const std::string& sort_key);
  // Copies what add_key() took. A failed read flags the replicas that it belongs to.
  Task<Status> copy_queued_versions();
  Task<> expand_output(Output& output, BufferList& buffers);
  Task<Status> copy_outputs(std::span<Output> outputs);
  // Returns the buffers that the payloads point into.
  Task<Result<BufferList>> read_records(std::span<Output> outputs);
  Task<> add_trimmed_write(std::string_view sort_key, const QueuedVersion& version,
                           ChunkAssembler& assembler);
  Task<Result<Buffer>> assemble_records(std::span<Output> outputs);
  Task<> flag_damaged_replicas(std::span<Output> outputs);

  StoreContext& context_;
  ReplicaTable& table_;
  SegmentReader& reader_;
  const PeerAccess peers_;
  const ContainerId container_;
  const AccessPattern pattern_;
  const std::set<uint64_t> input_ids_;
  std::optional<ExtentMove> move_;
  uint64_t moved_bytes_ = 0;
  // By id. They must outlive the queued entries, also if a replica is dropped.
  std::map<uint64_t, std::shared_ptr<Segment>> inputs_;
  std::map<GroupId, uint64_t> generations_;
  std::vector<EpochNumber> views_;  // Of the last replica.
  Status expansion_status_;
  RecordSink sink_;
  WorkSlicer slicer_{context_.runtime};
  std::vector<Output> outputs_;  // Those past `queued_count_` only keep their memory for reuse.
  EpochNumber min_source_epoch_ = kMaxEpoch;  // Of the versions taken.
  size_t queued_count_ = 0;
  size_t queued_bytes_ = 0;
  // What the queued entries point to. Their index blocks would take far more memory.
  std::pmr::monotonic_buffer_resource arena_;
};

}  // namespace epochstore::storage
