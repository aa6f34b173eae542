#pragma once

#include <map>
#include <memory>
#include <span>

#include "storage/segment/read_plan.h"

namespace epochstore::storage {

// The functions of SegmentReader on which its read-ahead is built.
class SegmentLoader {
 public:
  virtual ~SegmentLoader() = default;

  virtual Task<Result<std::shared_ptr<const IndexDirectory>>> load_directory(
      const Segment& segment) = 0;
  virtual Task<Result<Buffer>> load_block(const Segment& segment,
                                          const IndexDirectory::Block& block) = 0;
  // Reads unverified bytes, past the cache.
  virtual Task<Result<Buffer>> read_exactly(const Segment& segment, uint64_t offset, size_t size,
                                            IoClass io_class) = 0;
};

// A restart reads every data fragment of a coded epoch from its owner, in an order that is
// unrelated to the file's. If the fragments are small, one disk request for each costs more CPU
// than the rest of the read. So while a segment is read at a high rate, a miss reads the whole
// *span* of neighbouring data fragments. Each is kept at least until clients have read all its
// bytes: without free memory, a miss reads only its own fragment. See
// journal/design/coded-read-ahead.md.
class FragmentReadAhead {
 public:
  // `cache` outlives it, and gives up the memory that it uses.
  FragmentReadAhead(StoreContext& context, SegmentLoader& reader, SegmentCache& cache);
  ~FragmentReadAhead();

  bool is_idle() const { return segments_.empty(); }
  bool is_started(const Segment& segment) const;
  // Counts a disk read for a client. Enough of them start the read-ahead of the entry's segment.
  void record_miss(const Entry& entry);
  // Starts to load the spans of `ranges`, and returns whether one is still being loaded.
  bool start_loads(std::span<const PayloadRange> ranges);
  Task<> wait_for_loads(std::span<const PayloadRange> ranges);
  // Returns the unverified payload of `entry`, which is valid until the next call of another
  // method, or null. Clients have now read `used_bytes` more of it.
  const Buffer* read_payload(const Entry& entry, uint32_t used_bytes);
  // Frees fragments that have been read, so that the cache can keep a value of `memory_bytes` more.
  void yield_to_cache(uint64_t memory_bytes);
  void forget_segment(uint64_t segment_id) { segments_.erase(segment_id); }

 private:
  struct Fragment;
  struct Span;
  struct SegmentState;

  // Both are null unless the entry is listed.
  std::pair<SegmentState*, Fragment*> find_fragment(const Entry& entry);
  uint64_t get_free_bytes() const;
  // Frees fragments that have been read, until `byte_count` is free. Returns whether it is.
  bool try_free_memory(uint64_t byte_count);
  Task<> list_fragments(std::shared_ptr<SegmentState> state,
                        std::shared_ptr<const Segment> segment);
  Task<> load_span(std::shared_ptr<SegmentState> state, std::shared_ptr<const Segment> segment,
                   Span& span);
  void end_interval();

  StoreContext& context_;
  SegmentLoader& reader_;
  SegmentCache& cache_;
  double& hit_count_;
  uint64_t loading_bytes_ = 0;
  uint64_t index_bytes_ = 0;  // Of the segments that are read ahead. It must stay in the cache.
  std::map<uint64_t, std::shared_ptr<SegmentState>> segments_;  // By id.
  std::unique_ptr<Timer> interval_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
