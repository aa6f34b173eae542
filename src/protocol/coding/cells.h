#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "epochstore/types.h"
#include "protocol/data/object_id.h"
#include "protocol/data/region.h"

// Which fragment holds a byte of a coded record, and which slot holds that fragment. The fragments
// of all records of a chunk follow one grid, so a reader knows where to ask before it knows the
// records. These functions are part of the disk format.
namespace epochstore {

// Divides a chunk or a value into cells of equal size, which go to the data fragments in turn. The
// decoded data of a fragment is the record's bytes in that fragment's cells, in ascending order.
struct CellGrid {
  uint32_t data_count = 1;
  uint32_t cell_bytes = 1;

  uint32_t get_fragment_index(uint32_t offset) const { return offset / cell_bytes % data_count; }
  // Returns the parts of `runs` that lie in the cells of `fragment_index`.
  RunList filter_runs(const RunList& runs, uint32_t fragment_index) const;

  // Calls `visit(fragment_index, run)` for each part of `runs` in one cell, in ascending order.
  template <typename Visitor>
  void visit_cells(const RunList& runs, Visitor visit) const {
    for (const Run& run : runs) {
      uint32_t fragment_index = get_fragment_index(run.offset);
      uint32_t max_length = cell_bytes - run.offset % cell_bytes;
      for (uint32_t offset = run.offset; offset < run.get_end(); max_length = cell_bytes) {
        const uint32_t length = std::min(max_length, run.get_end() - offset);
        visit(fragment_index, Run{offset, length});
        offset += length;
        if (++fragment_index == data_count) fragment_index = 0;
      }
    }
  }

  bool operator==(const CellGrid&) const = default;
};

// A cell is one row of the chunk, or enough rows for 256 bytes. A chunk with too few of those has
// cells of about 1 KiB. `spec` is a stored one, with `chunk_shape` and `element_bytes`.
CellGrid make_chunk_grid(const ArraySpec& spec, uint32_t data_count);
// Each data fragment gets one cell. The value counts as the run {0, value_bytes}.
CellGrid make_value_grid(size_t value_bytes, uint32_t data_count);

// Assigns the fragments of one chunk or key to the slots of its group. It differs between keys, so
// that all members hold equal shares of the data fragments, and serve equal shares of the reads.
class SlotRotation {
 public:
  SlotRotation(const ObjectId& object, std::string_view key, uint32_t data_count);

  uint32_t get_slot(uint32_t fragment_index) const {
    return (fragment_index + first_slot_) % slot_count_;
  }
  uint32_t get_fragment_index(uint32_t slot) const {
    return (slot + slot_count_ - first_slot_) % slot_count_;
  }

 private:
  uint32_t slot_count_;
  uint32_t first_slot_;
};

}  // namespace epochstore
