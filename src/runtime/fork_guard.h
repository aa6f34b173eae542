#pragma once

namespace epochstore {

// Makes fork() wait while it exists, so that a child inherits no lock that another library holds
// meanwhile. Many threads can have one, but a thread must not nest them.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();
};

}  // namespace epochstore
