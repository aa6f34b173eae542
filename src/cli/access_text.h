#pragma once

#include "runtime/network/network.h"

namespace epochstore::cli {

inline const char* format_access(Access access) {
  switch (access) {
    case Access::kCluster:
      return "cluster-key";
    case Access::kReadWrite:
      return "read-write";
    case Access::kReadOnly:
      return "read-only";
    case Access::kMonitor:
      return "monitor";
  }
  return "unknown";
}

}  // namespace epochstore::cli
