#include "client/copy/block.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "client/copy/strided_boxes.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

// Chunks are merged until a round trip and a file per block cost little. An array with few chunks
// keeps them, so that it still occupies all threads.
constexpr uint64_t kMinBlockBytes = 2 << 20;
constexpr double kMaxUnmergedBlockCount = 64;
constexpr size_t kMaxIndexListSize = 1 << 20;
// A box is a record in each chunk, and so costs about as much as this many runs of an index list.
constexpr uint64_t kMinBoxRunsPerChunk = 32;
constexpr uint64_t kMaxBoxCount = 1024;

uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

uint64_t count_elements(const Shape& shape) {
  return std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
}

// Calls `function` with the element size, as a constant where that lets its loop be vectorized.
template <typename Function>
auto dispatch_element_size(size_t element_bytes, const Function& function) {
  if (element_bytes == 1) return function(std::integral_constant<size_t, 1>());
  if (element_bytes == 2) return function(std::integral_constant<size_t, 2>());
  if (element_bytes == 4) return function(std::integral_constant<size_t, 4>());
  if (element_bytes == 8) return function(std::integral_constant<size_t, 8>());
  return function(element_bytes);
}

uint64_t count_matches(std::string_view elements, std::string_view value) {
  return dispatch_element_size(value.size(), [&](auto size) {
    uint64_t count = 0;
    for (size_t index = 0; index < elements.size() / size; ++index) {
      count += std::memcmp(&elements[index * size], value.data(), size) == 0 ? 1 : 0;
    }
    return count;
  });
}

// Sets the bit of each element that differs, and returns their number.
uint64_t mark_differences(std::string_view left, std::string_view right, size_t element_bytes,
                          std::string& mask) {
  return dispatch_element_size(element_bytes, [&](auto size) {
    const size_t element_count = left.size() / size;
    uint64_t difference_count = 0;
    for (size_t first = 0; first < element_count; first += 8) {
      unsigned bits = 0;
      for (size_t bit = 0; bit < std::min<size_t>(8, element_count - first); ++bit) {
        const size_t offset = (first + bit) * size;
        bits |= (std::memcmp(&left[offset], &right[offset], size) != 0 ? 1U : 0U) << bit;
      }
      mask[first / 8] = static_cast<char>(bits);
      difference_count += static_cast<uint64_t>(std::popcount(bits));
    }
    return difference_count;
  });
}

void fill_elements(std::string& elements, std::string_view value) {
  value.copy(elements.data(), value.size());
  for (size_t size = value.size(); size < elements.size(); size *= 2) {
    std::memcpy(&elements[size], elements.data(), std::min(size, elements.size() - size));
  }
}

// Returns an element that differs from `placeholder`, and is rare in real data.
std::string make_sentinel(std::string_view placeholder) {
  std::string sentinel;
  for (size_t index = 0; index < placeholder.size(); ++index) {
    sentinel += static_cast<char>(0xa7 + 0x3d * index);
  }
  if (sentinel == placeholder) ++sentinel.front();
  return sentinel;
}

}  // namespace

double count_blocks(const Shape& shape, const Shape& block_shape) {
  if (std::ranges::count(shape, 0) > 0) return 0;
  double count = 1;
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    count *= static_cast<double>(divide_rounding_up(shape[dimension], block_shape[dimension]));
  }
  return count;
}

Shape choose_block_shape(const ArraySpec& spec) {
  Shape block_shape = spec.chunk_shape;
  for (size_t dimension = 0; dimension < block_shape.size(); ++dimension) {
    block_shape[dimension] = std::clamp<uint64_t>(spec.shape[dimension], 1, block_shape[dimension]);
  }
  for (size_t dimension = block_shape.size(); dimension-- > 0;) {
    const uint64_t length = spec.shape[dimension];
    const uint64_t chunk_length = spec.chunk_shape[dimension];
    while (block_shape[dimension] < length &&
           count_elements(block_shape) * spec.element_bytes < kMinBlockBytes &&
           count_blocks(spec.shape, block_shape) > kMaxUnmergedBlockCount) {
      // Halving the block count pads the last block less than doubling the length would.
      const uint64_t block_count = divide_rounding_up(length, 2 * block_shape[dimension]);
      const uint64_t chunk_count = divide_rounding_up(length, block_count * chunk_length);
      block_shape[dimension] = std::min(length, chunk_count * chunk_length);
    }
  }
  return block_shape;
}

void Block::select_block(const ArraySpec& spec, const Shape& block_shape, uint64_t index) {
  spec_ = &spec;
  block_shape_ = &block_shape;
  box_ = {block_shape, block_shape};
  for (size_t dimension = block_shape.size(); dimension-- > 0;) {
    const uint64_t length = spec.shape[dimension];
    const uint64_t block_count =
        std::max<uint64_t>(1, divide_rounding_up(length, block_shape[dimension]));
    box_.start[dimension] = index % block_count * block_shape[dimension];
    box_.count[dimension] = std::min(block_shape[dimension], length - box_.start[dimension]);
    index /= block_count;
  }
  element_count_ = count_elements(box_.count);
  coverage = Coverage::kNone;
  elements.resize(count_elements(block_shape) * spec.element_bytes);
  unwritten_mask.resize(divide_rounding_up(count_elements(block_shape), 8));
}

Shape Block::get_grid_position() const {
  Shape position(box_.start.size());
  std::ranges::transform(box_.start, *block_shape_, position.begin(), std::divides());
  return position;
}

std::vector<int64_t> Block::get_strides() const {
  return is_padded() ? get_row_major_strides() : std::vector<int64_t>();
}

std::vector<int64_t> Block::get_row_major_strides() const {
  std::vector<int64_t> strides(block_shape_->size());
  uint64_t stride = spec_->element_bytes;
  for (size_t dimension = strides.size(); dimension-- > 0;) {
    strides[dimension] = static_cast<int64_t>(stride);
    stride *= (*block_shape_)[dimension];
  }
  return strides;
}

// An element is unwritten if it changes with the fill value. The first fill value is a sentinel, so
// a block that is wholly written almost always needs only one read.
Task<Status> Block::read_from(const SnapshotReader& snapshot, ReadableObject array,
                              std::string_view placeholder) try {
  coverage = Coverage::kNone;
  if (element_count_ == 0) co_return Status();
  if (is_padded()) fill_elements(elements, placeholder);
  const Selection selection = box_;
  const MutableMemoryView destination{elements.data(), element_count_ * spec_->element_bytes,
                                      get_strides()};
  std::string& fill_value = array.array.value().fill_value;
  fill_value = make_sentinel(placeholder);
  const Result<bool> is_written = co_await snapshot.read_if_written(array, selection, destination);
  if (!is_written.is_ok() || !*is_written) co_return is_written.status();
  uint64_t unwritten_count = 0;
  if (count_matches(elements, fill_value) > 0) {
    first_read_ = elements;
    fill_value = placeholder;
    CO_RETURN_IF_ERROR(co_await snapshot.read(array, selection, destination));
    unwritten_count = mark_differences(first_read_, elements, placeholder.size(), unwritten_mask);
  }
  if (unwritten_count < element_count_) {
    coverage = unwritten_count == 0 ? Coverage::kAll : Coverage::kPartial;
  }
  co_return Status();
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

void Block::replace_placeholder(std::string_view placeholder) {
  if (coverage == Coverage::kNone || (coverage == Coverage::kAll && !is_padded())) return;
  const auto is_padding = [&](uint64_t index) {
    for (size_t dimension = block_shape_->size(); dimension-- > 0;) {
      if (index % (*block_shape_)[dimension] >= box_.count[dimension]) return true;
      index /= (*block_shape_)[dimension];
    }
    return false;
  };
  for (uint64_t index = 0; index < elements.size() / placeholder.size(); ++index) {
    if (is_padding(index) || (coverage == Coverage::kPartial && !is_written(index))) {
      placeholder.copy(&elements[index * placeholder.size()], placeholder.size());
    }
  }
}

bool Block::is_written(uint64_t index) const {
  return (static_cast<uint8_t>(unwritten_mask[index / 8]) >> index % 8 & 1) == 0;
}

Task<Status> Block::write_to(RankWriter& rank, WritableObject& array) const {
  if (coverage == Coverage::kNone || element_count_ == 0) co_return Status();
  if (coverage == Coverage::kPartial) co_return co_await write_masked_elements(rank, array);
  co_return co_await rank.write(
      array, box_, {elements.data(), element_count_ * spec_->element_bytes, get_strides()});
}

Task<Status> Block::write_masked_elements(RankWriter& rank, WritableObject& array) const try {
  std::string mask(element_count_, '\0');
  const uint64_t row_length = box_.count.empty() ? 1 : box_.count.back();
  for (uint64_t row_start = 0; row_start < element_count_; row_start += row_length) {
    const uint64_t block_index = locate_element(row_start).block_index;
    for (uint64_t offset = 0; offset < row_length; ++offset) {
      mask[row_start + offset] = is_written(block_index + offset) ? 1 : 0;
    }
  }
  const uint64_t min_run_count = std::max(
      kMinBoxRunsPerChunk * static_cast<uint64_t>(count_blocks(box_.count, spec_->chunk_shape)),
      static_cast<uint64_t>(std::ranges::count(mask, 1)) / kMaxBoxCount);
  for (Hyperslab& box : extract_strided_boxes(mask, box_.count, min_run_count)) {
    CO_RETURN_IF_ERROR(co_await write_box(rank, array, std::move(box)));
  }
  co_return co_await write_index_lists(rank, array, mask);
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Block::ElementIndexes Block::locate_element(uint64_t box_index) const {
  ElementIndexes indexes;
  uint64_t inner_count = element_count_;
  for (size_t dimension = 0; dimension < box_.count.size(); ++dimension) {
    inner_count /= box_.count[dimension];
    const uint64_t offset = box_index / inner_count % box_.count[dimension];
    indexes.array_index =
        indexes.array_index * spec_->shape[dimension] + box_.start[dimension] + offset;
    indexes.block_index = indexes.block_index * (*block_shape_)[dimension] + offset;
  }
  return indexes;
}

Task<Status> Block::write_box(RankWriter& rank, WritableObject& array, Hyperslab box) const {
  std::vector<int64_t> strides = get_row_major_strides();
  const char* data = elements.data();
  for (size_t dimension = 0; dimension < strides.size(); ++dimension) {
    data += static_cast<int64_t>(box.start[dimension]) * strides[dimension];
    strides[dimension] *= static_cast<int64_t>(box.step[dimension]);
    box.start[dimension] += box_.start[dimension];
  }
  co_return co_await rank.write(
      array, box, {data, count_elements(box.count) * spec_->element_bytes, std::move(strides)});
}

Task<Status> Block::write_index_lists(RankWriter& rank, WritableObject& array,
                                      std::string_view mask) const try {
  Selection selection = IndexList();
  std::vector<uint64_t>& indexes = std::get<IndexList>(selection).indexes;
  std::string values;
  const uint64_t row_length = box_.count.empty() ? 1 : box_.count.back();
  for (uint64_t row_start = 0; row_start < element_count_; row_start += row_length) {
    const auto [array_index, block_index] = locate_element(row_start);
    for (uint64_t start = 0, end = 0; start < row_length; start = std::max(end, start + 1)) {
      const uint64_t max_end = std::min(row_length, start + kMaxIndexListSize - indexes.size());
      for (end = start; end < max_end && mask[row_start + end] != 0; ++end) {
        indexes.push_back(array_index + end);
      }
      values.append(&elements[(block_index + start) * spec_->element_bytes],
                    (end - start) * spec_->element_bytes);
      if (indexes.size() < kMaxIndexListSize) continue;
      CO_RETURN_IF_ERROR(co_await rank.write(array, selection, {values.data(), values.size()}));
      indexes.clear();
      values.clear();
    }
  }
  if (indexes.empty()) co_return Status();
  co_return co_await rank.write(array, selection, {values.data(), values.size()});
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

}  // namespace epochstore::client
