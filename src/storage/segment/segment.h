#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/api/replica_store.h"
#include "storage/format/storage.pb.h"
#include "storage/segment/index_copy_file.h"

namespace epochstore::storage {

// One file, whose live bytes never change. It is freed when its last reference is released.
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  Segment(StoreContext& context, disk::SegmentInfo segment_info);
  // Presents the index copy of `original` as a segment whose payloads are unreadable. It owns no
  // file, so `original` outlives it. `copy_info` is the result of decode_index_copy_header().
  Segment(const Segment& original, disk::SegmentInfo copy_info);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment();

  const std::string& get_name() const { return name_; }
  IndexCopyFile& get_index_copy() const { return *index_copy_; }
  // Such a segment has no get_index_copy(), and its file starts at `index_offset`.
  bool is_index_copy() const { return !index_copy_; }
  uint64_t get_size() const { return size_; }
  void set_size(uint64_t size);
  // Where the index directory and the batch table end.
  uint64_t get_end_offset() const;
  // Of the index blocks and their directory.
  uint64_t get_index_bytes() const {
    return info.directory_offset() + info.directory_size() - info.index_offset();
  }
  // Without holes, and without the padding of the last block. The digest copy counts as padding, or
  // it would make a small segment seem worth a compaction. A hole can include it.
  uint64_t get_stored_bytes() const {
    return get_end_offset() - std::max(hole_bytes_, info.digest_copy_size());
  }
  // Returns a segment of the same file with more holes or epoch limits, which replaces this one in
  // the replicas. The holes are punched after the last reference to this one has gone, so that no
  // reader meets them.
  std::shared_ptr<Segment> make_successor(disk::SegmentInfo successor_info);
  // Passes the holes of `info` to `on_release`, at a restart.
  void release_holes();
  // After a failure to punch holes of `byte_count` bytes.
  void restore_hole_bytes(uint64_t byte_count);
  // An upper bound on the epochs of its entries.
  EpochNumber get_max_epoch() const {
    return info.max_epoch() != 0 ? info.max_epoch() : ~EpochNumber{0};
  }

  // A lower bound on the epochs that wrote its data, which a merge can have moved to later ones.
  EpochNumber get_min_source_epoch() const {
    return info.batch_epoch() != 0 ? info.batch_epoch() : info.min_source_epoch();
  }

  bool is_durable() const { return state_ != State::kWriting; }
  bool was_installed() const { return state_ == State::kInstalled; }
  void mark_durable() { state_ = std::max(state_, State::kDurable); }
  void mark_installed();
  // A group is pending until it installs or discards its batches in this segment. Other groups may
  // have installed theirs already.
  bool has_pending_groups() const { return pending_group_count_ != 0; }
  void add_pending_group() { ++pending_group_count_; }
  void remove_pending_group();

  disk::SegmentInfo info;
  // Set if SparePool may reuse the file: this process has finished it, so no write is in flight and
  // it holds nothing but this segment of batches.
  std::optional<SegmentPosition> reusable_position;
  mutable bool has_read_error = false;  // Set by SegmentReader, for any extent.

 private:
  // Only advances. A segment whose write or sync failed stays in kWriting.
  enum class State : uint8_t {
    kWriting,
    kDurable,
    kInstalled,  // At least one replica has installed it, so a manifest may name it.
  };

  StoreContext& context_;
  const std::string name_;
  std::shared_ptr<IndexCopyFile> index_copy_;  // Shared with the successors.
  State state_ = State::kWriting;
  uint32_t pending_group_count_ = 0;
  uint64_t size_ = 0;
  uint64_t hole_bytes_ = 0;  // Released, or charged to a predecessor.
  std::shared_ptr<Segment> successor_;
  uint64_t new_hole_bytes_ = 0;  // What `successor_` adds.
};

using SegmentList = std::vector<std::shared_ptr<Segment>>;

// One group's share of `segments`.
uint64_t estimate_group_bytes(const SegmentList& segments);
// The same for their count_peer_bytes().
uint64_t estimate_group_peer_bytes(const SegmentList& segments);

}  // namespace epochstore::storage
