#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/work_slicer.h"
#include "storage/format/index_format.h"
#include "storage/store.h"

namespace epochstore::storage {

// ViewDigest::provenance is a sum modulo a prime: of each visible record's weight times the hash of
// its visible offsets. The weight is a hash of the record's identity. A merged record has this
// rank, and as its sequence the weight that keeps the sum. No record of its epoch can hide its
// bytes.
inline constexpr uint32_t kMergedRank = UINT32_MAX;

// The hash of a set of chunk offsets. Those of disjoint sets add up to that of their union.
uint64_t hash_runs(const RunList& runs);

// Sums a ViewDigest from the changes between consecutive views, in any order. The hashes are part
// of the disk format.
class ViewDigestBuilder {
 public:
  // The following calls describe this key.
  void set_key(std::string_view sort_key) { key_hash_ = compute_hash64(sort_key); }

  void add_value(const Entry& value);
  // `update` supplies the offsets of `runs_hash` at `view_epoch`, and at no earlier view.
  void add_chunk_bytes(EpochNumber view_epoch, const Entry& update, uint64_t runs_hash);
  // `view_epoch` hides `hidden_count` chunk bytes, or deletes that many values, of the view before.
  void add_hidden_count(EpochNumber view_epoch, uint64_t hidden_count);
  void add_tombstone(const Entry& tombstone);
  void add_digest(const ViewDigest& other_keys);

  // Returns the order key of a merge of all chunk bytes added so far, which are `runs`.
  OrderKey make_merged_order(EpochNumber last_epoch, const RunList& runs) const;
  // Like hash_runs(), for an encoded region.
  Task<uint64_t> hash_region(std::string_view region, WorkSlicer& slicer);
  const ViewDigest& get_digest() const { return digest_; }

 private:
  ViewDigest digest_;
  uint64_t key_hash_ = 0;
  // By the hash of the encoding. The chunks of an array mostly repeat a few boxes.
  boost::unordered_flat_map<uint64_t, uint64_t> region_hashes_;
  RunList runs_;
};

}  // namespace epochstore::storage
