#pragma once

#include <map>
#include <vector>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Maps an array to chunk objects. Within an object, the levels of a 3-D array vary fastest, so
// that one row of a tile is one extent for all levels.
class ObjectLayout {
 public:
  // `length` elements at `object_offset` correspond to those at `selection_offset` and onward,
  // `selection_stride` apart.
  struct Piece {
    uint64_t object_offset = 0;
    uint64_t selection_offset = 0;
    uint64_t selection_stride = 1;
    uint64_t length = 0;
  };
  // By object name, in ascending order of `object_offset`.
  using Pieces = std::map<std::string, std::vector<Piece>>;

  ObjectLayout(ArrayDefinition array, uint64_t chunk_bytes);

  // An index list requires a one-dimensional array.
  Pieces split_selection(const Selection& selection) const;

 private:
  std::string get_object_name(const Shape& chunk_position) const;
  Pieces split_runs(const Selection& selection) const;
  std::vector<Piece> intersect_chunk(const Hyperslab& box, const Shape& chunk_position) const;

  ArrayDefinition array_;
  Shape chunk_shape_;
  std::vector<size_t> dimension_order_;  // From the slowest to the fastest within an object.
};

}  // namespace epochstore::bench
