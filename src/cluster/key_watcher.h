#pragma once

#include <future>

#include "runtime/system_runtime.h"
#include "runtime/thread.h"

namespace epochstore::cluster {

// Keeps a node's keys equal to those of its key file. It reads the file on a thread of its own, so
// that a stalled file system does not stop the node. While the file is invalid, the keys stay.
class KeyWatcher {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(500);

  // `credentials` are those that `runtime` has.
  KeyWatcher(SystemRuntime& runtime, const Credentials& credentials, CredentialLoader loader);
  ~KeyWatcher() { stop_signal_.set_value(); }

  Status start_thread();

 private:
  void check_key_file();

  SystemRuntime& runtime_;
  const CredentialLoader loader_;
  std::vector<Secret> keys_;
  std::string error_message_;
  std::promise<void> stop_signal_;
  Thread thread_;
};

}  // namespace epochstore::cluster
