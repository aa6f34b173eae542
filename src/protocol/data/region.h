#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "epochstore/status.h"

// A region is a set of bytes of one row-major chunk. The data of a region is the concatenation of
// its runs in ascending order. Working in bytes keeps servers independent of shapes and types.
namespace epochstore {

struct Run {
  uint32_t offset = 0;
  uint32_t length = 0;

  uint32_t get_end() const { return offset + length; }
  bool operator==(const Run&) const = default;
};

// Ascending, non-empty runs that neither overlap nor touch, within kMaxChunkBytes.
using RunList = std::vector<Run>;

// Appends a run that starts at or after the end of `runs`, merging it with a run that it touches.
inline void append_run(RunList& runs, uint32_t offset, uint32_t length) {
  if (!runs.empty() && runs.back().get_end() == offset) {
    runs.back().length += length;
  } else if (length != 0) {
    runs.push_back({offset, length});
  }
}

uint64_t count_bytes(const RunList& runs);
RunList intersect_runs(const RunList& left, const RunList& right);
RunList subtract_runs(const RunList& left, const RunList& right);
// For loops: these reuse the capacity of `result`, which they replace and which is neither operand.
void intersect_runs(const RunList& left, const RunList& right, RunList& result);
void subtract_runs(const RunList& left, const RunList& right, RunList& result);

// Repeats everything inside it `count` times, `step` bytes apart.
struct Stride {
  uint32_t count = 0;
  uint32_t step = 0;
};

// Encodes a box in O(dimensions). `strides` go from the outermost to the innermost, and each step
// is at least the extent of what it repeats.
std::string encode_box_region(Run first_run, std::span<const Stride> strides);
// Encodes a non-empty list, as a box if it is one.
std::string encode_region(const RunList& runs);

struct RegionBounds {
  uint32_t begin = 0;
  uint32_t end = 0;
  uint32_t byte_count = 0;
};

// Whether the bounds of `encoded` cost less than its runs.
bool is_box_region(std::string_view encoded);
// Validates `encoded` without expanding a box.
Result<RegionBounds> get_region_bounds(std::string_view encoded);
Result<RunList> decode_region(std::string_view encoded);
// Replaces `runs`, reusing their memory. Returns false if `encoded` is malformed.
bool decode_region(std::string_view encoded, RunList& runs);

}  // namespace epochstore
