#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <optional>

#include "common/buffer.h"
#include "common/error.h"
#include "consensus/consensus.pb.h"

namespace epochstore::consensus {

// Ordered like Raft's "at least as up to date".
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Identifies the leader that made an entry.
struct EntryOrigin {
  uint64_t term = 0;
  uint64_t leader_id = 0;

  bool operator==(const EntryOrigin&) const = default;
};

// Every voter starts from an empty snapshot at this position. It stands for the fixed
// configuration, so the log never holds a configuration entry.
inline constexpr LogPosition kInitialPosition{1, 1};

// What Raft requires a voter to persist.
struct LogState {
  uint64_t term = kInitialPosition.term;
  uint64_t voted_for = 0;
  wire::Snapshot snapshot;  // Without its `state`.
  BufferList snapshot_state;
  size_t snapshot_bytes = 0;                          // Of `snapshot_state`.
  uint64_t first_index = kInitialPosition.index + 1;  // At most snapshot.index() + 1.
  std::deque<wire::Entry> entries;
  std::string salvage;  // The results of LogListener::salvage_log().

  LogState() {
    snapshot.set_index(kInitialPosition.index);
    snapshot.set_term(kInitialPosition.term);
  }

  uint64_t get_last_index() const { return first_index + entries.size() - 1; }
  LogPosition get_position() const {
    return {entries.empty() ? snapshot.term() : entries.back().term(), get_last_index()};
  }
  const wire::Entry& get_entry(uint64_t index) const {
    EPOCHSTORE_CHECK(index >= first_index && index <= get_last_index());
    return entries[index - first_index];
  }
  // Returns nothing for an index that is compacted or beyond the end.
  std::optional<EntryOrigin> find_origin(uint64_t index) const {
    if (index == snapshot.index()) return EntryOrigin{snapshot.term(), snapshot.leader_id()};
    if (index < first_index || index > get_last_index()) return std::nullopt;
    return EntryOrigin{get_entry(index).term(), get_entry(index).leader_id()};
  }

  bool can_truncate_at(uint64_t index) const {
    return index > snapshot.index() && index <= get_last_index() + 1;
  }
  // Removes the entries from `index` on.
  void truncate_at(uint64_t index) {
    EPOCHSTORE_CHECK(can_truncate_at(index));
    entries.resize(index - first_index);
  }
  void set_snapshot_state(BufferList state) {
    snapshot_state = std::move(state);
    snapshot_bytes = get_total_size(snapshot_state);
  }
  std::string read_snapshot_state(size_t offset, size_t max_bytes) const {
    return std::string(
        concatenate_buffers(slice_buffers(snapshot_state, offset, max_bytes)).view());
  }
  void replace_with_snapshot(wire::Snapshot new_snapshot) {
    const auto state = std::make_shared<std::string>(std::move(*new_snapshot.mutable_state()));
    set_snapshot_state({Buffer({state, state->data()}, state->size())});
    new_snapshot.clear_state();
    snapshot = std::move(new_snapshot);
    first_index = snapshot.index() + 1;
    entries.clear();
  }
};

}  // namespace epochstore::consensus
