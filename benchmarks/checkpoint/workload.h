#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/geometry.h"
#include "benchmarks/checkpoint/key_space.h"
#include "benchmarks/checkpoint/payload.h"
#include "benchmarks/checkpoint/sampled_payload.h"

namespace epochstore::bench {

inline constexpr uint64_t kElementBytes = sizeof(uint64_t);
inline constexpr uint64_t kReadElementCount = (uint64_t{64} << 10) / kElementBytes;
inline constexpr uint64_t kMaxCallElementCount = (uint64_t{8} << 20) / kElementBytes;

struct WorkloadOptions {
  std::string pattern = "tiles";
  uint32_t writer_count = 200;
  uint32_t field_count = 5;  // Arrays of `tiles`.
  uint64_t epoch_bytes = 200'000'000;
  uint64_t seed = 1;
  uint32_t value_bytes = 0;
  uint32_t step_count = 5;
  uint32_t series_step_count = 0;  // Of a read of `append`. 0: all steps.
  // Whether the store resolves overlapping writes by rank. If not, they carry equal bytes.
  bool has_rank_order = true;
  std::shared_ptr<const SampledPayload> payload;  // Of the arrays. Null: random bits.
};

struct ArrayDefinition {
  std::string name;
  Shape shape;
  bool is_growing = false;  // The first dimension grows by one in each step.
};

struct ArrayAccess {
  uint32_t array = 0;
  Selection selection;
  uint32_t variant = 0;  // Distinguishes the payloads of writes that overlap within an epoch.
};

struct Mismatch {
  uint64_t offset = 0;  // Among the selected elements.
  uint64_t expected_element = 0;
};

// A rectangle of a two-dimensional array that a later write replaces with elements of `stream`.
struct Overwrite {
  Range rows;
  Range columns;
  uint64_t stream = 0;
};

// What every rank writes in every step, and therefore what every read must return. Immutable.
class Workload {
 public:
  virtual ~Workload() = default;

  const KeySpace& get_key_space() const { return key_space_; }
  virtual std::vector<ArrayDefinition> list_arrays(uint32_t /*step*/) const { return arrays_; }
  virtual std::vector<ArrayAccess> list_writes(uint32_t step, uint32_t rank) const = 0;
  // Whether list_writes() is costly and ignores the step, so that a writer should call it once.
  virtual bool should_cache_writes() const { return false; }
  // Returns a Zipf-distributed box of about 64 KiB. The workload must have arrays.
  virtual ArrayAccess choose_read(Random& random, uint32_t step) const;
  // Returns the share of `rank` when `rank_count` ranks read all arrays.
  std::vector<ArrayAccess> list_restart_reads(uint32_t step, uint32_t rank,
                                              uint32_t rank_count) const;

  // These two take one element per selected element; `shape` is the array's at that step.
  void fill_written_elements(EpochNumber epoch, const ArrayAccess& write, const Shape& shape,
                             std::span<uint64_t> elements) const;
  std::optional<Mismatch> find_mismatch(History history, const ArrayAccess& read,
                                        const Shape& shape,
                                        std::span<const uint64_t> elements) const;

  // User bytes of the versions that are visible at one of the ascending `steps`.
  uint64_t count_visible_bytes(std::span<const uint32_t> steps) const;

 protected:
  explicit Workload(const WorkloadOptions& options, const KeySpace::Options& key_options = {});

  // `elements` lie within one row. By default, every step overwrites every element.
  virtual void fill_expected_row(History history, uint32_t array, uint64_t first_index,
                                 std::span<uint64_t> elements) const;
  // What replaces the results of fill_expected_row() in the selection of `read`, oldest first.
  virtual std::vector<Overwrite> list_overwrites(History, const ArrayAccess& /*read*/) const {
    return {};
  }
  virtual uint64_t count_visible_elements(std::span<const uint32_t> steps) const;

  const WorkloadOptions& get_options() const { return options_; }
  void add_array(ArrayDefinition array) { arrays_.push_back(std::move(array)); }
  uint64_t get_stream(EpochNumber epoch, uint32_t array, uint32_t variant = 0) const {
    return hash_numbers(options_.seed, epoch, array, variant);
  }
  // Returns a box of at most `extent` elements per dimension at a Zipf-distributed position.
  Hyperslab choose_box(Random& random, const Shape& shape, Shape extent) const;
  static void append_boxes(std::vector<ArrayAccess>& accesses, uint32_t array,
                           const std::vector<Range>& ranges, uint32_t variant = 0);

 private:
  // `elements` lie within one row, in both.
  void fill_elements(uint64_t stream, uint32_t array, uint64_t first_index,
                     std::span<uint64_t> elements) const;
  void apply_overwrites(std::span<const Overwrite> overwrites, uint32_t array, uint64_t first_index,
                        std::span<uint64_t> elements) const;

  WorkloadOptions options_;
  KeySpace key_space_;
  std::vector<ArrayDefinition> arrays_;
};

using WorkloadFactory = std::unique_ptr<Workload> (*)(const WorkloadOptions&);
const std::map<std::string, WorkloadFactory>& get_patterns();
// `options.pattern` must be a key of get_patterns().
std::unique_ptr<Workload> create_workload(const WorkloadOptions& options);

}  // namespace epochstore::bench
