#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/array/chunk_piece.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore::client {

// The fields of a MemoryView that determine addresses.
struct MemoryLayout {
  template <typename Byte>
  explicit MemoryLayout(const BasicMemoryView<Byte>& view)
      : has_data(view.data != nullptr), byte_count(view.byte_count), strides(view.strides) {}

  bool has_data;
  size_t byte_count;
  std::span<const int64_t> strides;
};

// Validates `selection` against `spec`, which must be valid, and against `memory`, which is empty
// for a punch. `spec` and `selection` must outlive the result.
Result<std::unique_ptr<SelectionSplitter>> split_selection(const ArraySpec& spec,
                                                           const Selection& selection,
                                                           std::optional<MemoryLayout> memory);

}  // namespace epochstore::client
