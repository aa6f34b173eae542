#pragma once

#include <array>
#include <string_view>

#include "epochstore/types.h"

// Header-only, because the Python extension uses it without linking this module.
namespace epochstore {

struct DataTypeInfo {
  std::string_view name;
  uint32_t element_bytes = 0;
};

// Indexed by DataType.
inline constexpr auto kDataTypes = std::to_array<DataTypeInfo>({{"invalid", 0},
                                                                {"int8", 1},
                                                                {"int16", 2},
                                                                {"int32", 4},
                                                                {"int64", 8},
                                                                {"uint8", 1},
                                                                {"uint16", 2},
                                                                {"uint32", 4},
                                                                {"uint64", 8},
                                                                {"float16", 2},
                                                                {"float32", 4},
                                                                {"float64", 8},
                                                                {"complex64", 8},
                                                                {"complex128", 16},
                                                                {"bool", 1},
                                                                {"bytes", 0}});

inline bool is_data_type(size_t value) { return value != 0 && value < kDataTypes.size(); }

inline const DataTypeInfo& get_data_type_info(DataType data_type) {
  const auto index = static_cast<size_t>(data_type);
  return kDataTypes[is_data_type(index) ? index : 0];
}

}  // namespace epochstore
