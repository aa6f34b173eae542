#pragma once

#include "common/task.h"
#include "runtime/disk/disk.h"

namespace epochstore {

// A read that fails this often with kIoError counts as damage.
inline constexpr int kMaxReadAttemptCount = 3;

inline Task<Result<Buffer>> read_with_retries(Disk& disk, std::string name, uint64_t offset,
                                              size_t size) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Buffer> data = co_await disk.read_file(name, offset, size);
    if (data.status().code() != ErrorCode::kIoError || attempt_count == kMaxReadAttemptCount) {
      co_return data;
    }
  }
}

}  // namespace epochstore
