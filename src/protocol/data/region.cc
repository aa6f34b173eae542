#include "protocol/data/region.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>

#include "common/coding.h"
#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/region_slice.h"

// An encoding is a tag byte followed by varints:
//   kBoxTag:          offset, length, then (count, step) per stride, innermost first
//   kListTag + shift: (gap, length) per run, in units of 2^shift bytes
namespace epochstore {
namespace {

constexpr uint8_t kBoxTag = 0;
constexpr uint8_t kListTag = 1;
constexpr unsigned kMaxShift = 26;
static_assert(kMaxChunkBytes == size_t{1} << kMaxShift);

// Most results are short, and growing them step by step would cost more than computing them.
void reserve_runs(RunList& runs, size_t max_run_count) {
  constexpr size_t kMaxReservedRunCount = 128;
  runs.reserve(std::min(max_run_count, kMaxReservedRunCount));
}

Status make_region_error(std::string_view encoded) {
  return make_error(ErrorCode::kInvalidArgument, "malformed region of {} bytes", encoded.size());
}

// Reads the run that follows `previous_end`. Its length is 0 if it is malformed.
[[gnu::always_inline]] inline Run read_run(ByteReader& reader, uint32_t previous_end,
                                           unsigned shift) {
  const uint64_t offset = previous_end + (uint64_t{reader.read_short_varint<uint32_t>()} << shift);
  const uint64_t length = uint64_t{reader.read_varint<uint32_t>()} << shift;
  if (offset + length > kMaxChunkBytes) return {};
  return {static_cast<uint32_t>(offset), static_cast<uint32_t>(length)};
}

// Calls `visit_run` for each run of a list, or for the first run of a box, followed by
// `visit_stride` for each of its strides from the innermost. Both see only valid input.
template <typename RunVisitor, typename StrideVisitor>
Result<RegionBounds> parse_region(std::string_view encoded, RunVisitor visit_run,
                                  StrideVisitor visit_stride) {
  ByteReader reader(encoded);
  const auto tag = reader.read_fixed<uint8_t>();
  if (tag > kListTag + kMaxShift) return make_region_error(encoded);
  const unsigned shift = tag == kBoxTag ? 0 : tag - kListTag;

  RegionBounds bounds;
  do {
    const Run run = read_run(reader, bounds.end, shift);
    if (run.length == 0) return make_region_error(encoded);
    if (bounds.byte_count == 0) bounds.begin = run.offset;
    bounds.end = run.get_end();
    bounds.byte_count += run.length;
    visit_run(run);
  } while (tag != kBoxTag && !reader.is_at_end());

  while (!reader.is_at_end()) {
    Stride stride;
    stride.count = reader.read_varint<uint32_t>();
    stride.step = reader.read_varint<uint32_t>();
    if (stride.count < 2 || stride.step < bounds.end - bounds.begin) {
      return make_region_error(encoded);
    }
    const uint64_t end = bounds.end + uint64_t{stride.count - 1} * stride.step;
    if (end > kMaxChunkBytes) return make_region_error(encoded);
    bounds.end = static_cast<uint32_t>(end);
    bounds.byte_count *= stride.count;
    visit_stride(stride);
  }
  return bounds;
}

// Returns the strides, outermost first, that repeat the first run to give `runs`.
std::optional<std::vector<Stride>> find_box_strides(const RunList& runs) {
  std::vector<Stride> strides;
  for (size_t period = 1; period < runs.size();) {
    const uint32_t step = runs[period].offset - runs[0].offset;
    size_t index = period;
    while (index < runs.size() && runs[index].length == runs[0].length &&
           runs[index].offset == runs[index - period].offset + step) {
      ++index;
    }
    const size_t count = index / period;
    if (count < 2 || runs.size() % (count * period) != 0) return std::nullopt;
    strides.insert(strides.begin(), Stride{static_cast<uint32_t>(count), step});
    period *= count;
  }
  return strides;
}

struct Box {
  Run first_run;
  absl::InlinedVector<Stride, 4> strides;  // Innermost first.

  // Returns a run that covers the offsets of all bytes modulo `period`. It can wrap around.
  Run project_onto_period(uint32_t period) const {
    Run run{first_run.offset % period, first_run.length};
    for (const Stride& stride : strides) {
      if (stride.step % period != 0) run.length += (stride.count - 1) * stride.step;
    }
    return run;
  }
};

std::optional<Box> decode_box(std::string_view encoded) {
  Box box;
  const auto set_first_run = [&](Run run) { box.first_run = run; };
  const auto add_stride = [&](Stride stride) { box.strides.push_back(stride); };
  if (!is_box_region(encoded) || !parse_region(encoded, set_first_run, add_stride).is_ok()) {
    return std::nullopt;
  }
  return box;
}

std::optional<uint32_t> decode_box_slice(std::string_view encoded, Run range, size_t max_run_count,
                                         RunList& runs) {
  const std::optional<Box> box = decode_box(encoded);
  if (!box) return std::nullopt;
  const auto& [first_run, strides] = *box;
  const auto get_offset = [&](uint32_t index) {
    uint32_t offset = first_run.offset;
    for (const Stride& stride : strides) {
      offset += index % stride.count * stride.step;
      index /= stride.count;
    }
    return offset;
  };
  // Counts the runs for which `first_offset`, moved by the strides, is below `limit`.
  const auto count_runs_below = [&](uint32_t first_offset, uint32_t limit) -> uint32_t {
    if (limit <= first_offset) return 0;
    uint32_t distance = limit - 1 - first_offset;
    uint32_t last_index = 0;
    for (const Stride& stride : std::views::reverse(strides)) {
      const uint32_t repetition = std::min(distance / stride.step, stride.count - 1);
      distance -= repetition * stride.step;
      last_index = last_index * stride.count + repetition;
    }
    return last_index + 1;
  };
  const uint32_t first_index = count_runs_below(first_run.get_end() - 1, range.offset);
  const uint32_t end_index = count_runs_below(first_run.offset, range.get_end());

  // Within the innermost stride, an addition replaces the divisions of get_offset().
  const Stride row = strides.empty() ? Stride{1, 0} : strides.front();
  uint32_t row_end_index = first_index;
  reserve_runs(runs, std::min<size_t>(end_index - first_index, max_run_count));
  for (uint32_t index = first_index, offset = 0;
       index < end_index && index - first_index < max_run_count; ++index, offset += row.step) {
    if (index == row_end_index) {
      offset = get_offset(index);
      row_end_index += row.count - index % row.count;
    }
    append_run(runs, offset, first_run.length);
  }
  return first_index * first_run.length;
}

std::optional<uint32_t> decode_list_slice(std::string_view encoded, Run range, size_t max_run_count,
                                          RunList& runs, ListPosition& position) {
  if (encoded.size() < 2 || static_cast<uint8_t>(encoded[0]) > kListTag + kMaxShift) {
    return std::nullopt;
  }
  const unsigned shift = static_cast<uint8_t>(encoded[0]) - kListTag;
  ListPosition next = position;
  uint32_t data_offset = next.data_offset;
  ByteReader reader(encoded.substr(next.encoded_offset));
  while (max_run_count != 0 && !reader.is_at_end()) {
    const Run run = read_run(reader, next.chunk_offset, shift);
    if (run.length == 0) return std::nullopt;
    if (run.offset >= range.get_end()) break;
    next = {static_cast<uint32_t>(encoded.size() - reader.get_remaining().size()), run.get_end(),
            next.data_offset + run.length};
    if (run.get_end() <= range.offset) {
      data_offset = next.data_offset;
    } else {
      append_run(runs, run.offset, run.length);
      --max_run_count;
    }
  }
  position = next;
  return data_offset;
}

}  // namespace

uint64_t count_bytes(const RunList& runs) {
  uint64_t byte_count = 0;
  for (const Run& run : runs) byte_count += run.length;
  return byte_count;
}

RunList intersect_runs(const RunList& left, const RunList& right) {
  RunList result;
  intersect_runs(left, right, result);
  return result;
}

void intersect_runs(const RunList& left, const RunList& right, RunList& result) {
  result.clear();
  reserve_runs(result, std::min(left.size(), right.size()));
  auto left_run = left.begin();
  auto right_run = right.begin();
  while (left_run != left.end() && right_run != right.end()) {
    const uint32_t begin = std::max(left_run->offset, right_run->offset);
    const uint32_t end = std::min(left_run->get_end(), right_run->get_end());
    if (begin < end) result.push_back({begin, end - begin});
    ++(left_run->get_end() == end ? left_run : right_run);
  }
}

RunList subtract_runs(const RunList& left, const RunList& right) {
  RunList result;
  subtract_runs(left, right, result);
  return result;
}

void subtract_runs(const RunList& left, const RunList& right, RunList& result) {
  result.clear();
  reserve_runs(result, left.size());
  auto removed = right.begin();
  for (const Run& run : left) {
    uint32_t begin = run.offset;
    for (; removed != right.end() && removed->offset < run.get_end(); ++removed) {
      if (removed->offset > begin) result.push_back({begin, removed->offset - begin});
      begin = std::max(begin, removed->get_end());
      if (begin > run.get_end()) break;  // `removed` can reach into the next run.
    }
    if (begin < run.get_end()) result.push_back({begin, run.get_end() - begin});
  }
}

std::string encode_box_region(Run first_run, std::span<const Stride> strides) {
  auto stride = strides.rbegin();
  for (; stride != strides.rend() && (stride->count == 1 || stride->step == first_run.length);
       ++stride) {
    first_run.length *= stride->count;
  }
  std::string encoded(1, kBoxTag);
  append_varint(encoded, first_run.offset);
  append_varint(encoded, first_run.length);
  for (; stride != strides.rend(); ++stride) {
    if (stride->count == 1) continue;
    append_varint(encoded, stride->count);
    append_varint(encoded, stride->step);
  }
  return encoded;
}

std::string encode_region(const RunList& runs) {
  EPOCHSTORE_CHECK(!runs.empty());
  if (const auto strides = find_box_strides(runs)) return encode_box_region(runs[0], *strides);

  uint32_t used_bits = 0;
  for (const Run& run : runs) used_bits |= run.offset | run.length;
  const int shift = std::countr_zero(used_bits);
  constexpr size_t kMaxRunBytes = 10;  // Two varints of 32 bits.
  std::string encoded(1 + runs.size() * kMaxRunBytes, '\0');
  char* output = write_fixed(encoded.data(), static_cast<uint8_t>(kListTag + shift));
  uint32_t end = 0;
  for (const Run& run : runs) {
    output = write_varint(write_varint(output, (run.offset - end) >> shift), run.length >> shift);
    end = run.get_end();
  }
  encoded.resize(static_cast<size_t>(output - encoded.data()));
  return encoded;
}

bool is_box_region(std::string_view encoded) { return encoded.starts_with(char{kBoxTag}); }

Result<RegionBounds> get_region_bounds(std::string_view encoded) {
  return parse_region(encoded, [](Run) {}, [](Stride) {});
}

bool decode_region(std::string_view encoded, RunList& runs) {
  runs.clear();
  const auto add_run = [&](Run run) { append_run(runs, run.offset, run.length); };
  const auto repeat_runs = [&](Stride stride) {
    const size_t pattern_size = runs.size();
    if (pattern_size == 1 && runs[0].length != stride.step) {
      // The most frequent case, in which no run depends on the one that was stored before it.
      runs.resize(stride.count, runs[0]);
      for (uint32_t index = 1; index < stride.count; ++index) {
        runs[index].offset += index * stride.step;
      }
    } else if (runs.back().get_end() - runs.front().offset != stride.step) {
      // The repetitions do not touch, so no run merges.
      runs.resize(pattern_size * stride.count);
      for (size_t index = pattern_size; index < runs.size(); ++index) {
        const auto [offset, length] = runs[index - pattern_size];
        runs[index] = {offset + stride.step, length};
      }
    } else if (pattern_size == 1) {
      runs[0].length *= stride.count;
    } else {
      const RunList pattern = runs;
      for (uint32_t index = 1; index < stride.count; ++index) {
        for (const Run& run : pattern) {
          append_run(runs, run.offset + index * stride.step, run.length);
        }
      }
    }
  };
  return parse_region(encoded, add_run, repeat_runs).is_ok();
}

Result<RunList> decode_region(std::string_view encoded) {
  RunList runs;
  if (!decode_region(encoded, runs)) return make_region_error(encoded);
  return runs;
}

size_t estimate_run_count(std::string_view encoded) {
  if (!is_box_region(encoded)) return encoded.size() / 2;
  size_t run_count = 1;
  std::ignore =
      parse_region(encoded, [](Run) {}, [&](Stride stride) { run_count *= stride.count; });
  return run_count;
}

bool are_disjoint_boxes(std::string_view left, std::string_view right) {
  const std::optional<Box> left_box = decode_box(left);
  const std::optional<Box> right_box = decode_box(right);
  if (!left_box || !right_box) return false;
  const auto are_disjoint_modulo = [&](uint32_t period) {
    const Run left_run = left_box->project_onto_period(period);
    const Run right_run = right_box->project_onto_period(period);
    const uint32_t distance = (right_run.offset + period - left_run.offset) % period;
    return distance >= left_run.length && period - distance >= right_run.length;
  };
  return are_disjoint_modulo(kMaxChunkBytes) ||
         std::ranges::any_of(left_box->strides, are_disjoint_modulo, &Stride::step) ||
         std::ranges::any_of(right_box->strides, are_disjoint_modulo, &Stride::step);
}

std::optional<uint32_t> decode_region_slice(std::string_view encoded, Run range,
                                            size_t max_run_count, RunList& runs,
                                            ListPosition* position) {
  runs.clear();
  if (is_box_region(encoded)) return decode_box_slice(encoded, range, max_run_count, runs);
  ListPosition start;
  return decode_list_slice(encoded, range, max_run_count, runs, position ? *position : start);
}

bool RegionCursor::read_slice(RunList& runs) {
  if (range_.length == 0) return false;
  const std::optional<uint32_t> data_offset =
      decode_region_slice(encoded_, range_, kMaxSliceRunCount, runs, &position_);
  if (!data_offset || runs.empty()) return false;
  data_offset_ = *data_offset;
  const uint32_t offset = std::min(runs.back().get_end(), range_.get_end());
  range_ = {offset, range_.get_end() - offset};
  return true;
}

}  // namespace epochstore
