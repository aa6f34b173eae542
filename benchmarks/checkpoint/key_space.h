#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/geometry.h"
#include "benchmarks/checkpoint/payload.h"

namespace epochstore::bench {

// A step is one checkpoint, counted from 0; each attempt at a step has its own epoch number.
// A history holds the epoch of each step up to the one that is being written or read.
using History = std::span<const EpochNumber>;

struct KeyUpdate {
  uint64_t key_id = 0;
  std::optional<std::string> value;  // Empty: delete.
};

// Models a workload's key-value object. Every rank writes the hot keys, which have the lowest ids,
// and its own range of the others.
class KeySpace {
 public:
  struct Options {
    uint64_t seed = 0;
    uint32_t writer_count = 1;
    uint64_t owned_key_count = 0;
    uint64_t hot_key_count = 0;
    uint32_t value_bytes = 0;  // 0: from 16 to 496.
    // Each step deletes 1/16 of the owned keys and leaves 1/16 unchanged.
    bool has_deletions = false;
    // If not 0, step n creates the keys whose id is n modulo this count, so that every step spans
    // the whole key range, and overwrites a tenth of the keys that step n - 1 created.
    uint32_t growth_step_count = 0;
    bool has_rank_order = true;
  };
  static constexpr uint64_t kKeyBytes = 14;
  static constexpr uint64_t kMeanValueBytes = 256;

  explicit KeySpace(const Options& options);

  static std::string format_key(uint64_t key_id);
  uint64_t get_key_count() const { return options_.hot_key_count + options_.owned_key_count; }

  std::vector<KeyUpdate> list_updates(History history, uint32_t rank) const;
  std::optional<std::string> get_expected_value(History history, uint64_t key_id) const;
  // Returns distinct ids in `run_count` Zipf-distributed runs. A growing key space returns one
  // uniformly distributed id instead, which defeats the servers' caches.
  std::vector<uint64_t> choose_keys(Random& random, uint64_t run_count) const;
  // Key and value bytes of the versions that are visible at one of the ascending `steps`.
  uint64_t count_visible_bytes(std::span<const uint32_t> steps) const;

 private:
  enum class Operation : uint8_t { kDelete, kNone, kPut };

  bool is_overwritten(uint64_t key_id) const;
  Operation get_operation(uint32_t step, uint64_t key_id) const;
  std::optional<uint32_t> find_visible_step(uint32_t step, uint64_t key_id) const;
  uint64_t get_value_bytes(uint32_t step, uint64_t key_id) const;
  std::string make_value(History history, uint64_t key_id, uint32_t rank) const;

  Options options_;
  Partition shares_;
};

}  // namespace epochstore::bench
