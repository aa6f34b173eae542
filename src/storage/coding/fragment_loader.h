#pragma once

#include <array>
#include <bitset>

#include "protocol/coding/descriptor.h"
#include "storage/api/batch_export.h"
#include "storage/coding/fragment_cursor.h"
#include "storage/coding/fragment_request_queue.h"
#include "storage/manifest/replica_table.h"
#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

using FragmentSet = std::bitset<kMaxFragmentCount>;           // By fragment index.
using FragmentArray = std::array<Buffer, kMaxFragmentCount>;  // The same.

// Returns the bytes of a fragment, whose stored parts are `block_table` and `payload`.
Buffer join_fragment(std::string_view block_table, const Buffer& payload);
// Fails with kCorruption.
Result<Descriptor> decode_descriptor(const Entry& entry);
// Returns an entry for fragment `index` of the record of `entry`. Its payload is inline, in the
// verified `bytes`, and it has no checksums.
Entry make_fragment_entry(const Entry& entry, const Descriptor& descriptor, uint32_t index,
                          std::string_view bytes);

SlotRotation make_slot_rotation(std::string_view sort_key, const Descriptor& descriptor);

// What the loads of one store share: the peers, and a limit on memory.
class FragmentLoader {
 public:
  FragmentLoader(StoreContext& context, ReplicaTable& table, SegmentReader& reader)
      : context_(context), table_(table), reader_(reader) {}

  void set_source(FragmentSource* source) { requests_.set_source(source); }
  FragmentCursor::PositionCache& get_cursor_positions() { return cursor_positions_; }

 private:
  friend class RecordLoad;

  // Even with the minimum, the loads of several small records share their requests.
  Semaphore make_semaphore() const {
    return {context_.runtime, std::max(context_.options.memory_bytes / 16, uint64_t{16} << 10),
            &context_.memory};
  }

  StoreContext& context_;
  ReplicaTable& table_;
  SegmentReader& reader_;
  // By TrafficClass, so that a client's read never waits for a slow rebuild.
  std::array<Semaphore, 3> memory_{make_semaphore(), make_semaphore(), make_semaphore()};
  FragmentRequestQueue requests_{context_.runtime};
  FragmentCursor::PositionCache cursor_positions_;
};

// How one view, export or compaction reaches the other members.
struct PeerAccess {
  FragmentLoader* loader = nullptr;
  FetchPolicy policy;
};

// Gets bytes of one coded record that its entry lacks. It takes a fragment from the member that
// owns it, or else decodes it from any others, also if the owner is late. One of its two loads may
// be called, once.
class RecordLoad {
 public:
  // `descriptor` is that of `entry`. The arguments outlive the object.
  RecordLoad(const PeerAccess& peers, std::string_view sort_key, const Entry& entry,
             const Descriptor& descriptor, AccessPattern pattern);

  // Saves the disk read of the entry's own fragment.
  void set_local_payload(const Buffer& payload) {
    add_fragment(entry_.fragment_index, join_fragment(entry_.block_table, payload));
  }

  // Fails with kNotFound if all members answered and have too few fragments, and with kUnavailable
  // if one did not answer. With `requires_all_data`, a success proves that k fragments exist.
  Task<Result<Buffer>> load_fragment(uint32_t index, bool requires_all_data = false);
  // Loads the `needed` fragments, and returns an empty buffer. If members have expanded the record
  // and too few fragments remain, it returns the data of `make_read()` instead. Fails with
  // kCorruption only if all members answered, and none has either.
  Task<Result<Buffer>> load_visible_data(FragmentSet needed,
                                         absl::FunctionRef<PlainRead()> make_read);
  const Buffer& get_fragment(uint32_t index) const { return fragments_[index]; }
  // Those in which a member did not answer.
  SlotSet list_silent_slots() const;

 private:
  FragmentRequestQueue::Destination get_destination(uint32_t index) const;
  CacheKey get_cache_key(uint32_t index) const;
  void add_fragment(uint32_t index, Buffer bytes);
  // Returns whether it has all of `needed`.
  bool take_cached_fragments(FragmentSet needed);
  void record_failure(uint32_t index, Status status);
  Task<> reserve_memory();
  FragmentSet list_data_fragments() const {
    return (uint64_t{1} << descriptor_.grid.data_count) - 1;
  }
  FragmentSet list_candidates(bool asks_slow_members) const;
  FragmentSet choose_requests(FragmentSet needed, FragmentSet candidates) const;
  Task<> read_local_fragment();
  Task<> fetch_fragment(uint32_t index);
  Task<bool> request_fragment(uint32_t index);
  bool can_supply(FragmentSet needed) const;
  // Returns whether it has the `needed` fragments.
  Task<Result<bool>> gather_fragments(FragmentSet needed, bool asks_slow_members);
  Status decode_fragments(FragmentSet needed);
  Status verify_parity() const;
  // Returns an empty buffer if no member has the data.
  Task<Buffer> fetch_plain_data(PlainRead read, bool asks_slow_members);
  Status make_failure(ErrorCode code_if_all_answered) const;

  FragmentLoader& loader_;
  const FetchPolicy policy_;
  const std::string_view sort_key_;
  const Entry& entry_;
  const Descriptor& descriptor_;
  const AccessPattern pattern_;
  const ReplicaId replica_;
  const SlotRotation rotation_;
  std::optional<Semaphore::Permit> permit_;
  FragmentArray fragments_;
  FragmentSet loaded_;
  FragmentSet pending_;
  FragmentSet absent_;  // Their members answered without them.
  FragmentSet failed_;  // Their members did not answer.
  Status first_failure_;
};

}  // namespace epochstore::storage
