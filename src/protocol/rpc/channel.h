#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/buffer.h"
#include "common/task.h"
#include "protocol/rpc/ping_pacer.h"
#include "protocol/schema/message.pb.h"
#include "protocol/settings.h"
#include "runtime/runtime.h"

namespace epochstore {

struct Envelope {
  wire::Message message;
  Buffer payload;
  std::any decoded_payload;  // See Connection::take_decoded_payload().
};

// A response with an `error` body arrives as that error.
using Response = Result<Envelope>;

wire::Error encode_error(const Status& status);
Status decode_error(const wire::Error& error);

// Requests, responses and one-way messages over one connection. It answers pings itself, and
// closes on a header that does not parse. Callbacks never run inside a call to the channel, may
// destroy it, and do not run after its destruction.
class Channel {
 public:
  struct Handlers {
    Callback<Envelope> on_message;  // Requests and one-way messages. May be empty.
    // Runs before the outstanding calls fail with the same status. May be empty.
    Callback<Status> on_close;
    // Receives get_silence() every heartbeat_interval while calls are outstanding. May be empty.
    Callback<Duration> on_check;
  };

  // A node's accepted connections share one `ping_pacer`.
  Channel(Runtime& runtime, std::unique_ptr<Connection> connection, const Settings& settings,
          Handlers handlers, PingPacer* ping_pacer = nullptr);
  ~Channel();

  // There is no deadline: while calls are outstanding and nothing arrives, the channel pings every
  // heartbeat_interval, and the caller acts on get_silence(). Destruction drops the callbacks.
  void call(wire::Message request, BufferList payload, Callback<Response> on_response);
  void send(const wire::Message& message, BufferList payload = {});
  void respond(uint64_t request_id, wire::Message response, BufferList payload = {});
  void respond_with_error(uint64_t request_id, const Status& error);
  // Sends a serialized message that has no request id: as a response, or one-way if `request_id` is
  // 0.
  void send_encoded(uint64_t request_id, std::string_view message);
  // Makes a message whose target_index differs from `index` close the connection. Its sender has
  // used an outdated address, and looks that up again only for a new connection.
  void set_node_index(uint32_t index);
  void set_bulk(bool is_bulk);                                    // See Connection.
  bool has_unread_input() const;                                  // Likewise.
  void set_busy_check(absl::AnyInvocable<bool() const> is_busy);  // Likewise.
  // Closes the connection; `on_close` and the outstanding calls get `reason`.
  void close(const Status& reason);

  bool is_closed() const;
  // How long calls have been outstanding with no byte received; zero if none is outstanding.
  // Time during which this process itself did not run, or had no descriptor, is not counted.
  Duration get_silence() const;
  // How long a peer that awaits a response has sent no frame, although it could have pinged.
  Duration get_caller_silence() const;
  size_t get_queued_bytes() const;
  // Includes the bytes of an incomplete frame. Zero once closed.
  uint64_t get_received_bytes() const;
  uint64_t get_acknowledged_bytes() const;  // See Connection. Zero once closed.
  const Principal& get_principal() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
