#pragma once

#include <string>
#include <string_view>

#include "client/rank_writer.h"
#include "client/snapshot_reader.h"

// A block is the unit in which an array is copied: one chunk, or several small ones.
namespace epochstore::client {

Shape choose_block_shape(const ArraySpec& spec);
// In floating point, since it may exceed 64 bits.
double count_blocks(const Shape& shape, const Shape& block_shape);

// Which elements of a block are written. The values are part of the archive format.
enum class Coverage : uint8_t { kNone = 0, kAll = 1, kPartial = 2 };

// The elements of one block. A copy must keep unwritten elements apart from those that were written
// with the fill value, because ArrayReader::override_fill_value() and xarray distinguish them.
class Block {
 public:
  // Selects the block with row-major `index`, and sizes `elements` and `unwritten_mask`. The
  // arguments must outlive their use here.
  void select_block(const ArraySpec& spec, const Shape& block_shape, uint64_t index);
  Shape get_grid_position() const;
  const Hyperslab& get_box() const { return box_; }

  // Unwritten elements, and the padding beyond the array's edge, become `placeholder`.
  Task<Status> read_from(const SnapshotReader& snapshot, ReadableObject array,
                         std::string_view placeholder);
  // Gives the result of read_from() with another placeholder.
  void replace_placeholder(std::string_view placeholder);
  // Writes only the written elements.
  Task<Status> write_to(RankWriter& rank, WritableObject& array) const;

  Coverage coverage = Coverage::kNone;
  std::string elements;  // Row-major in the whole block shape, even at the array's edge.
  // For kPartial: one bit per item of `elements`, starting with the least significant.
  std::string unwritten_mask;

 private:
  struct ElementIndexes {
    uint64_t array_index = 0;
    uint64_t block_index = 0;
  };

  // `box_index` is row-major in `box_`.
  ElementIndexes locate_element(uint64_t box_index) const;
  bool is_padded() const { return element_count_ * spec_->element_bytes < elements.size(); }
  bool is_written(uint64_t index) const;
  std::vector<int64_t> get_strides() const;
  std::vector<int64_t> get_row_major_strides() const;
  Task<Status> write_masked_elements(RankWriter& rank, WritableObject& array) const;
  // `box` is relative to `box_`.
  Task<Status> write_box(RankWriter& rank, WritableObject& array, Hyperslab box) const;
  // `mask` has one byte per element of `box_`.
  Task<Status> write_index_lists(RankWriter& rank, WritableObject& array,
                                 std::string_view mask) const;

  const ArraySpec* spec_ = nullptr;
  const Shape* block_shape_ = nullptr;
  Hyperslab box_;
  uint64_t element_count_ = 0;  // Of `box_`.
  std::string first_read_;
};

}  // namespace epochstore::client
