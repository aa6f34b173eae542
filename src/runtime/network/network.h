#pragma once

#include <any>
#include <array>
#include <cstdint>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "common/task.h"
#include "epochstore/status.h"

namespace epochstore {

inline constexpr size_t kMaxFrameHeaderBytes = size_t{64} << 20;
inline constexpr size_t kMaxFramePayloadBytes = size_t{160} << 20;

enum class Access : uint8_t {
  kCluster = 0,  // Holds the cluster key: a node or an operator.
  kReadWrite = 1,
  kReadOnly = 2,
  kMonitor = 3,  // Reads the status and metrics, but no object.
};

using IpAddress = std::array<uint8_t, 16>;  // IPv6 or IPv4-mapped; zeros if unknown.

// The identity that a peer proved in the handshake.
struct Principal {
  Access access = Access::kCluster;
  // 0 for kCluster, and for a credential that only its wire::CredentialInfo describes.
  ContainerId container;
  uint64_t credential_id = 0;  // 0 for kCluster.
  // These describe the peer's connection, and are not part of its identity.
  uint32_t protocol_version = 0;  // The newest that both ends support.
  IpAddress address{};
};

struct ConnectionHandlers {
  // The transport checksums `header`; `payload` has end-to-end checksums of its own.
  Callback<std::string_view /*header*/, Buffer /*payload*/> on_frame;
  // Runs at most once; no frame follows. A refused handshake gives kPermissionDenied or
  // kVersionMismatch, anything else kUnavailable.
  Callback<Status> on_close;
};

// Parses and verifies a payload. Thread-safe.
using PayloadDecoder = std::any (*)(const Buffer& payload);

// An authenticated, ordered stream of frames. Destroying it closes it and stops its callbacks,
// which a callback itself may do; frames not yet sent may be lost.
class Connection {
 public:
  virtual ~Connection() = default;

  // Must be called before control returns to the event loop.
  virtual void set_handlers(ConnectionHandlers handlers) = 0;
  // Queues a frame, also before the handshake ends. Frames of one loop iteration share system
  // calls. The receiver gets `payload` as one contiguous buffer.
  virtual void send_frame(std::string header, BufferList payload) = 0;
  virtual size_t get_queued_bytes() const = 0;
  // Counts bytes of incomplete frames too, so a large frame in transit shows that the peer is up.
  virtual uint64_t get_received_bytes() const = 0;
  // The total of the outbound bytes that were sent again. It costs a system call.
  virtual uint64_t get_retransmitted_bytes() const { return 0; }
  // The total of the outbound bytes that the peer's host has received. It costs a system call.
  virtual uint64_t get_acknowledged_bytes() const { return 0; }
  // Bulk input may wait behind that of other connections.
  virtual void set_bulk(bool /*is_bulk*/) {}
  // Whether bytes have arrived that the event loop has not yet read. It costs a system call.
  virtual bool has_unread_input() const { return false; }
  // A thread other than the loop's that receives a payload also runs `decoder` on it, while it is
  // in that thread's CPU cache.
  virtual void set_payload_decoder(PayloadDecoder /*decoder*/) {}
  // For `on_frame`: the decoder's result, or nothing if it has not run for this frame.
  virtual std::any take_decoded_payload() { return {}; }
  // Returns the buffer that a payload after `header` would be received into, or an empty one if any
  // buffer will do.
  virtual Buffer allocate_payload(std::string_view /*header*/, size_t /*byte_count*/) { return {}; }
  // For a connection that carries data, before control returns to the event loop. At the descriptor
  // limit, it then waits for a descriptor, and keeps it while `is_busy` returns true.
  virtual void set_busy_check(absl::AnyInvocable<bool() const> /*is_busy*/) {}
  virtual bool is_waiting_for_descriptor() const { return false; }
  // Meaningful on accepted connections.
  virtual const Principal& get_principal() const = 0;
};

// Destroying a Listener stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Addresses have the form "host:port".
class Network {
 public:
  virtual ~Network() = default;

  // Returns at once; a failure is reported through `on_close`.
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;
  // `on_accept` receives only connections that have completed the handshake.
  virtual Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) = 0;
  // Whether packets wait for one of this host's own links now. A queue outside its kernel, as in a
  // hypervisor or a switch, is not seen. It costs a few system calls.
  virtual bool has_egress_backlog() { return false; }
};

}  // namespace epochstore
