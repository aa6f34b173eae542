// The limits, identities and messages of 0.8.0 on which the result of a log entry depends.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/identifiers.h"
#include "epochstore/status.h"
#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

inline constexpr size_t kMaxNameBytes = 1024;
inline constexpr uint32_t kMaxWriterCount = uint32_t{1} << 22;
inline constexpr size_t kMaxOpenEpochCount = 1024;
inline constexpr uint64_t kMaxEpoch = (uint64_t{1} << 63) - 1;
inline constexpr size_t kMaxAgeRuleCount = 8;
inline constexpr uint64_t kMaxAgedEpochCount = 4096;
inline constexpr uint64_t kMaxQuotaBytes = uint64_t{1} << 62;

enum class Access : uint8_t { kCluster = 0, kReadWrite = 1, kReadOnly = 2 };

struct Principal {
  Access access = Access::kCluster;
  ContainerId container;
  uint64_t credential_id = 0;
};

Status validate_name(std::string_view parameter, std::string_view name);
std::string quote_text(std::string_view text);

wire::Error encode_error(const Status& status);
Status decode_error(const wire::Error& error);

}  // namespace epochstore::migration::log_v8
