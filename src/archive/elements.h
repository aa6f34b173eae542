#pragma once

#include <complex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "epochstore/types.h"

// Converts between numbers and the elements of arrays and attributes.
namespace epochstore::archive {

// Represents every element of every numeric DataType exactly.
using Number = std::complex<long double>;

inline bool is_signed(DataType type) { return type >= DataType::kInt8 && type <= DataType::kInt64; }
inline bool is_integer(DataType type) {
  return type >= DataType::kInt8 && type <= DataType::kUint64;
}
inline bool is_float(DataType type) {
  return type >= DataType::kFloat16 && type <= DataType::kFloat64;
}
inline bool is_complex(DataType type) {
  return type == DataType::kComplex64 || type == DataType::kComplex128;
}

// Returns the smallest and the largest value of an integer type.
std::pair<long double, long double> get_range(DataType type);

// In the following, no type is kBytes.

Number decode_number(DataType type, std::string_view element);
// Returns nothing if `type` cannot represent the value. The only permitted change is the rounding
// of a number to a floating-point type.
std::optional<std::string> cast_element(DataType source_type, std::string_view element,
                                        DataType type);

// Converts float16 elements to float32.
std::string widen_float16(std::string_view elements);

std::string convert_latin1_to_utf8(std::string_view bytes);

}  // namespace epochstore::archive
