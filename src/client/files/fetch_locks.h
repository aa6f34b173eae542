#pragma once

#include <string_view>

#include "common/file.h"

namespace epochstore::files {

// Locks by which the processes of one user and host agree on who fetches a file into a directory.
// They end with this object or its process. They only save transfers, so if the host cannot provide
// them, every attempt succeeds.
class FetchLocks {
 public:
  explicit FetchLocks(int directory_descriptor);

  bool try_lock(std::string_view path) const;
  void unlock(std::string_view path) const;

 private:
  bool set_lock(std::string_view path, int16_t type) const;

  ScopedDescriptor file_;
  uint64_t directory_hash_ = 0;
};

}  // namespace epochstore::files
