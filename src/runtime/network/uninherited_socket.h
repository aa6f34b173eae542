#pragma once

namespace epochstore {

// While it exists, a forked child gets /dev/null in place of the socket. The child's duplicate
// would otherwise keep the connection open after its owner has closed it or exited.
class UninheritedSocket {
 public:
  // `descriptor` must stay open until the destruction.
  explicit UninheritedSocket(int descriptor);
  UninheritedSocket(const UninheritedSocket&) = delete;
  ~UninheritedSocket();

 private:
  const int descriptor_;
};

}  // namespace epochstore
