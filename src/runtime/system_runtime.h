#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "runtime/disk/disk.h"
#include "runtime/network/credentials.h"
#include "runtime/network/frame_codec.h"
#include "runtime/runtime.h"

namespace epochstore {

class EventLoop;

struct SystemRuntimeOptions {
  Credentials credentials;
  std::string log_name;  // Prefix of the lines on standard error.
  LogLevel log_level = LogLevel::kWarning;
  bool should_try_io_uring = true;  // False uses the threads that replace a blocked io_uring.
  bool is_library = false;          // See TcpNetwork.
  uint64_t max_socket_count = UINT64_MAX;  // For runtimes that share a descriptor limit.
  // Called when a peer has none of the secrets in `credentials`, as after a key rotation.
  CredentialLoader credential_loader;
  // See TransferThreads. The default is none for a library, and enough for one drive otherwise.
  std::optional<size_t> max_transfer_thread_count;
  bool always_uses_transfer_threads = false;  // For tests: at any rate.
};

// The Runtime over real sockets and clocks.
class SystemRuntime : public Runtime {
 public:
  static Result<std::unique_ptr<SystemRuntime>> create(SystemRuntimeOptions options);

  // Runs the loop on the calling thread until stop(), or until stop_with_error(), whose error it
  // returns. May be called again afterwards.
  virtual Status run() = 0;
  // Thread-safe.
  virtual void stop() = 0;
  // Thread-safe; callbacks run on the loop in the order of the calls.
  virtual void post(Callback<> callback) = 0;
  // For descriptors other than those of the network and the disk.
  virtual EventLoop& get_event_loop() = 0;
  // Looks up the host of `address`, so that a later connection need not wait for a name server.
  // `on_result` runs at once if the host is known.
  virtual void resolve_address(const std::string& address, Callback<Status> on_result) = 0;
  // Precedes the first connection.
  virtual void set_payload_allocator(PayloadAllocator allocator) = 0;
  // Takes the secrets of `credentials`, and closes the connections that others authenticated.
  virtual void set_secrets(const Credentials& credentials) = 0;
  // Runs `callback` on the loop at each SIGTERM or SIGINT.
  virtual void set_termination_handler(Callback<> callback) = 0;

  // Creates `directory` if needed, and locks it against a second process. Refuses a directory
  // that belongs to another cluster or to another `node_name`, such as "server-3".
  // It syncs the existing files, or with `defers_sync` leaves that to Disk::sync_directory().
  virtual Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& directory,
                                                  const std::string& node_name,
                                                  bool defers_sync = false) = 0;
};

}  // namespace epochstore
