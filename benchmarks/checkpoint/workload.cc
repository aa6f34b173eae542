#include "benchmarks/checkpoint/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

namespace epochstore::bench {

void Workload::fill_elements(uint64_t stream, uint32_t array, uint64_t first_index,
                             std::span<uint64_t> elements) const {
  if (!options_.payload) return fill_payload(stream, first_index, elements);
  const Shape& shape = arrays_[array].shape;
  options_.payload->fill_elements(stream, shape.size() > 1 ? shape.back() : 0, first_index,
                                  elements);
}

void Workload::apply_overwrites(std::span<const Overwrite> overwrites, uint32_t array,
                                uint64_t first_index, std::span<uint64_t> elements) const {
  if (overwrites.empty()) return;
  const uint64_t row_length = arrays_[array].shape.back();
  const uint64_t row = first_index / row_length;
  const uint64_t first_column = first_index % row_length;
  for (const Overwrite& overwrite : overwrites) {
    const uint64_t begin = std::max(first_column, overwrite.columns.begin);
    const uint64_t end = std::min(first_column + elements.size(), overwrite.columns.end);
    if (!overwrite.rows.contains(row) || begin >= end) continue;
    fill_elements(overwrite.stream, array, row * row_length + begin,
                  elements.subspan(begin - first_column, end - begin));
  }
}

Workload::Workload(const WorkloadOptions& options, const KeySpace::Options& key_options)
    : options_(options), key_space_([&] {
        KeySpace::Options complete_options = key_options;
        complete_options.seed = options.seed;
        complete_options.writer_count = options.writer_count;
        complete_options.value_bytes = options.value_bytes;
        complete_options.has_rank_order = options.has_rank_order;
        return complete_options;
      }()) {}

ArrayAccess Workload::choose_read(Random& random, uint32_t /*step*/) const {
  const auto array = static_cast<uint32_t>(random.generate_below(arrays_.size()));
  const Shape& shape = arrays_[array].shape;
  if (shape.size() == 1) return {array, choose_box(random, shape, {kReadElementCount})};
  if (shape.size() == 2) return {array, choose_box(random, shape, {64, 128})};
  const uint64_t level_count = std::min<uint64_t>(shape[0], 2);
  return {array, choose_box(random, shape, {level_count, 64 / level_count, 128})};
}

Hyperslab Workload::choose_box(Random& random, const Shape& shape, Shape extent) const {
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    extent[dimension] = std::min(extent[dimension], shape[dimension]);
  }
  const uint64_t popularity = random.generate_zipf(count_elements(shape) / count_elements(extent));
  Hyperslab box{.count = extent};
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    const uint64_t start_count = shape[dimension] - extent[dimension] + 1;
    box.start.push_back(hash_numbers(options_.seed, popularity, dimension) % start_count);
  }
  return box;
}

std::vector<ArrayAccess> Workload::list_restart_reads(uint32_t step, uint32_t rank,
                                                      uint32_t rank_count) const {
  // Ranks form bands of rows, and each band is cut into as many columns as it has ranks.
  const auto band_count = static_cast<uint64_t>(std::sqrt(rank_count));
  const uint64_t band = rank % band_count;
  const uint64_t column_count = divide_rounding_up(rank_count - band, band_count);
  const std::vector<ArrayDefinition> arrays = list_arrays(step);
  std::vector<ArrayAccess> reads;
  for (uint32_t array = 0; array < arrays.size(); ++array) {
    const Shape& shape = arrays[array].shape;
    std::vector<Range> ranges;
    for (const uint64_t length : shape) ranges.push_back({0, length});
    if (shape.size() == 1) {
      ranges[0] = get_even_part(shape[0], rank_count, rank);
    } else {
      ranges[shape.size() - 2] = get_even_part(shape[shape.size() - 2], band_count, band);
      ranges.back() = get_even_part(shape.back(), column_count, rank / band_count);
    }
    append_boxes(reads, array, ranges);
  }
  return reads;
}

void Workload::fill_written_elements(EpochNumber epoch, const ArrayAccess& write,
                                     const Shape& shape, std::span<uint64_t> elements) const {
  const uint64_t stream = get_stream(epoch, write.array, write.variant);
  if (const auto* list = std::get_if<IndexList>(&write.selection); list && !options_.payload) {
    gather_payload(stream, list->indexes, elements);
    return;
  }
  visit_runs(write.selection, shape, [&](uint64_t first_index, uint64_t length) {
    fill_elements(stream, write.array, first_index, elements.first(length));
    elements = elements.subspan(length);
  });
}

std::optional<Mismatch> Workload::find_mismatch(History history, const ArrayAccess& read,
                                                const Shape& shape,
                                                std::span<const uint64_t> elements) const {
  std::array<uint64_t, 1024> buffer;  // Stays in the first-level cache.
  const std::vector<Overwrite> overwrites = list_overwrites(history, read);
  std::optional<Mismatch> mismatch;
  uint64_t offset = 0;
  visit_runs(read.selection, shape, [&](uint64_t first_index, uint64_t length) {
    for (uint64_t begin = 0; begin < length && !mismatch; begin += buffer.size()) {
      const std::span expected(buffer.data(), std::min(length - begin, buffer.size()));
      const std::span actual = elements.subspan(offset, expected.size());
      fill_expected_row(history, read.array, first_index + begin, expected);
      apply_overwrites(overwrites, read.array, first_index + begin, expected);
      if (std::memcmp(actual.data(), expected.data(), actual.size_bytes()) != 0) {
        const auto position = std::ranges::mismatch(expected, actual).in1;
        mismatch = Mismatch{offset + (position - expected.begin()), *position};
      }
      offset += expected.size();
    }
  });
  return mismatch;
}

uint64_t Workload::count_visible_bytes(std::span<const uint32_t> steps) const {
  return count_visible_elements(steps) * kElementBytes + key_space_.count_visible_bytes(steps);
}

void Workload::fill_expected_row(History history, uint32_t array, uint64_t first_index,
                                 std::span<uint64_t> elements) const {
  fill_elements(get_stream(history.back(), array), array, first_index, elements);
}

uint64_t Workload::count_visible_elements(std::span<const uint32_t> steps) const {
  uint64_t element_count = 0;
  for (const ArrayDefinition& array : arrays_) element_count += count_elements(array.shape);
  return element_count * steps.size();
}

void Workload::append_boxes(std::vector<ArrayAccess>& accesses, uint32_t array,
                            const std::vector<Range>& ranges, uint32_t variant) {
  for (Hyperslab& box : split_box(make_box(ranges), kMaxCallElementCount)) {
    accesses.push_back({array, std::move(box), variant});
  }
}

std::unique_ptr<Workload> create_workload(const WorkloadOptions& options) {
  return get_patterns().at(options.pattern)(options);
}

}  // namespace epochstore::bench
