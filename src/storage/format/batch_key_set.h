#pragma once

#include <map>
#include <vector>

#include "common/interner.h"
#include "storage/api/batch_export.h"

namespace epochstore::storage {

// The part of a BatchKey that identifies the sender.
struct RankSessionId {
  uint32_t rank = 0;
  uint64_t session = 0;

  bool operator==(const RankSessionId&) const = default;
  size_t get_hash() const { return session * 0x9e3779b97f4a7c15 + rank; }
};
using SessionTable = Interner<RankSessionId>;

// A batch with the index of its sender in the epoch's SessionTable, which avoids further lookups.
struct NumberedBatch : BatchView {
  uint32_t session_index = 0;
};

// The keys of one replica's batches in one epoch. Memory is 4 bytes per session plus a node per gap
// in a session's sequences, whatever the batch count.
class BatchKeySet {
 public:
  // The groups of an epoch share `sessions`.
  explicit BatchKeySet(SessionTable& sessions) : sessions_(sessions) {}

  bool is_empty() const { return key_count_ == 0; }
  size_t get_key_count() const { return key_count_; }
  bool contains_key(const BatchKey& key) const;
  // `key` is not in the set. Returns the index of its session.
  uint32_t insert_key(const BatchKey& key);
  void erase_key(const BatchKey& key);
  // Returns up to `max_count` ranges.
  BatchRangePage list_ranges(uint64_t cursor, size_t max_count) const;

 private:
  // The session's index in the high half, and the sequence in the low half.
  using Position = uint64_t;

  SessionTable& sessions_;
  // By session index: the set has every sequence below this count.
  std::vector<uint32_t> prefix_counts_;
  // The other keys, as inclusive ranges within one session.
  std::map<Position, Position> ranges_;
  size_t key_count_ = 0;
};

}  // namespace epochstore::storage
