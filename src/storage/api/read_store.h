#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/task.h"
#include "epochstore/limits.h"
#include "protocol/compression/region_data.h"
#include "storage/api/replica_store.h"
#include "storage/fragment_source.h"

namespace epochstore::storage {

struct ListQuery {
  ObjectId object;
  std::string prefix;
  std::string start_key;  // Inclusive.
  uint32_t limit = 0;
  bool include_values = false;
  size_t max_bytes = 0;  // Ends the page early, after at least one entry.
  // Larger values are omitted. With any such limit, so are the coded ones.
  size_t max_value_bytes = kMaxValueBytes;
  bool may_omit_lost_keys = false;      // Instead of failing with kDataLost; a lost value is empty.
  EpochNumber min_lost_name_epoch = 0;  // See wire::ListRequest for these three.
  bool lists_stored_objects = false;
  bool lists_stored_chunks = false;
};

struct KeyPage : Page<KeyValuePair> {
  std::map<std::string, size_t> omitted_value_bytes;  // By key.
};

struct RegionOptions {
  CellFilter cells;  // What the read selects. A fragment with the same cells can stay as stored.
  bool should_verify_blocks = true;  // Of the records that stay as stored.
};

// A valid encoded region, and the size of its part in RegionOptions::cells.
struct RegionRequest {
  std::string_view region;
  uint32_t byte_count = 0;
};

inline Status make_size_error(const RegionRequest& request) {
  return make_error(ErrorCode::kInvalidArgument, "the region's cells do not have byte_count {}",
                    request.byte_count);
}

struct ViewSummary {
  Digest digest;
  uint64_t byte_count = 0;
  // Lost regions and values, and the key ranges that were lost at exactly the view's epoch.
  uint64_t lost_extent_count = 0;
  // Any object has a kLostKeys record. Only a client can tell whether a read needs that data.
  bool has_lost_keys = false;
  bool has_descriptors = false;  // See View::compute_summary().
};

// One replica's data at one epoch. It keeps its segments alive, so aggregation, imports and drops
// that follow its creation do not change its answers. It outlives the tasks that it returns.
//
// A read of a coded record needs no peer if its bytes lie in the cells of the replica's own data
// fragment, and that fragment stays compressed if the read covers it. Other bytes come from the
// FragmentSource, and fail with kUnavailable while too few members answer.
class View {
 public:
  using ValueResult = Result<std::optional<Buffer>>;  // Empty for an absent key.

  virtual ~View() = default;

  // Returns the data of `runs`, with the repeated `fill_value` where nothing is visible.
  // The result can be empty if all of it is the fill value.
  virtual Task<Result<Buffer>> read_chunk(ObjectId object, std::string key, RunList runs,
                                          std::string fill_value) = 0;
  // The same for several regions of one chunk, which share the lookup and the disk reads. Wholly
  // visible records stay as stored. It expands all runs at once, and fails with make_size_error()
  // if a `byte_count` is wrong. The arguments outlive the task.
  virtual Task<Result<std::vector<RegionData>>> read_regions(
      ObjectId object, std::string_view key, std::span<const RegionRequest> requests,
      std::string_view fill_value, RegionOptions options) = 0;
  // A shortcut that expands no run. If exactly one record supplies the requested region, and has
  // the same region, returns it as stored, or its fragment with `options.cells`. Otherwise, and in
  // some of those cases too, the result is empty.
  virtual Task<Result<RegionData>> read_matching_record(ObjectId object, std::string key,
                                                        RegionRequest request,
                                                        RegionOptions options) = 0;
  // Like read_chunk(), but lost bytes count as unwritten.
  virtual Task<Result<Buffer>> read_remaining_bytes(ObjectId object, std::string key, RunList runs,
                                                    std::string fill_value) = 0;
  // Returns a value as it is stored, or nothing for an absent key.
  virtual Task<Result<RegionData>> get_stored_value(ObjectId object, std::string key) = 0;
  // The same for the non-empty `range` of a value, such as one cell of a coded value. Fails with
  // kInvalidArgument unless the key has a value that contains `range`.
  virtual Task<Result<RegionData>> read_value_range(ObjectId object, std::string key,
                                                    Run range) = 0;
  // Returns one result per key; `keys` outlive the task. A value that is larger than `max_bytes`
  // is not read, and yields kLimitExceeded.
  virtual Task<Result<std::vector<ValueResult>>> get_values(ObjectId object,
                                                            std::span<const std::string_view> keys,
                                                            size_t max_bytes) = 0;
  Task<ValueResult> get_value(ObjectId object, std::string key, size_t max_bytes = kMaxValueBytes);
  // Reads no payload. 0 for an absent key.
  virtual Task<Result<size_t>> get_value_size(ObjectId object, std::string key) = 0;
  virtual Task<Result<KeyPage>> list_keys(ListQuery query) = 0;
  // Whether the group has lost a key range, which can have held data of unknown objects.
  virtual Task<Result<bool>> has_lost_key_range() = 0;
  // Reads everything visible. Replicas with equal views return equal summaries. With
  // FetchPolicy::is_local_only, it reads only the own fragment of a coded record, and digests the
  // descriptor. Summaries then also differ if only one replica has expanded a record.
  // Fails with kUnavailable at the next key once `is_cancelled` returns true.
  virtual Task<Result<ViewSummary>> compute_summary(std::function<bool()> is_cancelled = {}) = 0;
};

// Reads of installed data, for clients and for the other members of a coded group.
class ReadStore {
 public:
  virtual ~ReadStore() = default;

  // The caller guarantees that `epoch` is retained and that the replica is complete through it.
  virtual std::shared_ptr<View> open_view(ReplicaId replica, EpochNumber epoch,
                                          FetchPolicy policy = {}) = 0;
  // Drops the cached blocks and descriptors of the replica's segments, so that the next reads find
  // what a restart would. Also schedules a check of the manifest files.
  virtual void prepare_verification(ReplicaId replica) = 0;

  // Returns the verified fragment of each of `ids`, from the replica's installed or pending
  // segments, or nothing if the replica lacks it or it is damaged. It can flush a pending epoch,
  // and never uses the FragmentSource.
  virtual Task<FragmentList> read_fragments(ReplicaId replica, std::vector<FragmentId> ids,
                                            TrafficClass traffic_class) = 0;
  // `source` stays valid until the next call, which destroys its running tasks. Without a source,
  // a read that needs a peer fails with kUnavailable.
  virtual void set_fragment_source(FragmentSource* source) = 0;
};

}  // namespace epochstore::storage
