#pragma once

#include <istream>
#include <string>

#include "epochstore/status.h"
#include "epochstore/types.h"

// NumPy's .npy format, for the element types that an array can have.
namespace epochstore::cli {

struct NpyHeader {
  DataType data_type = DataType::kFloat64;
  uint32_t element_bytes = 8;
  Shape shape;
  bool is_fortran_order = false;

  bool operator==(const NpyHeader&) const = default;
};

std::string encode_npy_header(const NpyHeader& header);
// Leaves `input` at the first element.
Result<NpyHeader> read_npy_header(std::istream& input);

}  // namespace epochstore::cli
