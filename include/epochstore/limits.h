#pragma once

#include <cstddef>
#include <cstdint>

namespace epochstore {

inline constexpr size_t kMaxNameBytes = 1024;  // Container, object, snapshot, attribute, run_id.
inline constexpr size_t kMaxKeyBytes = 4096;
inline constexpr size_t kMaxValueBytes = size_t{64} << 20;
inline constexpr size_t kMaxAttributeBytes = size_t{1} << 20;
inline constexpr size_t kMaxChunkBytes = size_t{64} << 20;
inline constexpr size_t kMaxDimensionCount = 32;
inline constexpr uint64_t kMaxDimensionLength = uint64_t{1} << 62;
inline constexpr size_t kMaxElementBytes = 4096;
inline constexpr uint32_t kMaxWriterCount = uint32_t{1} << 22;
inline constexpr size_t kMaxOpenEpochCount = 1024;  // Per container.
inline constexpr uint64_t kMaxEpoch = (uint64_t{1} << 63) - 1;

}  // namespace epochstore
