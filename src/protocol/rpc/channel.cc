#include "protocol/rpc/channel.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/error.h"
#include "protocol/rpc/request_tag.h"
#include "protocol/rpc/target_index.h"
#include "runtime/active_clock.h"

namespace epochstore {
namespace {

constexpr uint64_t kPingRequestId = std::numeric_limits<uint64_t>::max();
// From this size, a payload is worth the system call that reports retransmissions.
constexpr size_t kMinReportingBytes = size_t{8} << 10;

}  // namespace

wire::Error encode_error(const Status& status) {
  wire::Error error;
  error.set_code(static_cast<uint32_t>(status.code()));
  error.set_message(status.message());
  return error;
}

Status decode_error(const wire::Error& error) {
  const bool is_known =
      error.code() != 0 && error.code() <= static_cast<uint32_t>(ErrorCode::kFenced);
  return {is_known ? static_cast<ErrorCode>(error.code()) : ErrorCode::kIoError, error.message()};
}

// Methods that run callbacks hold a reference, since a callback may destroy the Channel.
struct Channel::State : std::enable_shared_from_this<State> {
  Runtime& runtime;
  std::unique_ptr<Connection> connection;  // Null once closed.
  const Principal principal;
  ActiveClock clock;  // It ticks with `ping_timer`.
  Handlers handlers;
  bool is_destroyed = false;
  Status close_reason;

  uint64_t next_request_id = 1;
  std::map<uint64_t, Callback<Response>> calls;
  struct PartialPayload {
    Buffer bytes;
    size_t received_bytes = 0;
  };
  std::map<uint64_t, PartialPayload> partial_payloads;  // Of some of the calls.
  std::unique_ptr<Timer> ping_timer;
  std::unique_ptr<Timer> close_timer;
  bool is_ping_outstanding = false;
  uint64_t received_bytes = 0;
  uint64_t retransmitted_bytes = 0;  // As last reported to the peer.
  Duration silence{};
  Duration ping_delay{};  // What remains of the delay that the peer asked for.
  // What remains of the time that the peer expects to need for the pending calls.
  Duration announced_delay{};

  std::optional<uint32_t> node_index;
  PingPacer* ping_pacer = nullptr;
  Time caller_contact_time = runtime.get_time();  // In the future while the peer delays its pings.

  State(Runtime& loop, std::unique_ptr<Connection> transport, Duration interval, Handlers callbacks)
      : runtime(loop),
        connection(std::move(transport)),
        principal(connection->get_principal()),
        clock(loop, interval),
        handlers(std::move(callbacks)) {}

  void send_message(const wire::Message& message, BufferList payload) const {
    if (connection) connection->send_frame(message.SerializeAsString(), std::move(payload));
  }

  // Returns the bytes that the peer, which sizes its delivery window by them, has not been told of.
  uint64_t poll_retransmitted_bytes() {
    if (!connection) return 0;
    const uint64_t total_bytes =
        std::max(retransmitted_bytes, connection->get_retransmitted_bytes());
    return total_bytes - std::exchange(retransmitted_bytes, total_bytes);
  }

  // At once, because the connection's next frame may wait for a second behind other senders.
  void report_retransmissions() {
    wire::Message report;
    report.set_retransmitted_bytes(poll_retransmitted_bytes());
    if (report.retransmitted_bytes() != 0) send_message(report, {});
  }

  static Status parse_message(std::string_view header, wire::Message& message) try {
    if (message.ParseFromArray(header.data(), static_cast<int>(header.size()))) return {};
    return make_error(ErrorCode::kUnavailable, "the peer sent a malformed message of {} bytes",
                      header.size());
  } catch (const std::bad_alloc&) {
    message.Clear();
    return make_allocation_error();
  }

  void receive_frame(std::string_view header, Buffer payload) {
    const auto self = shared_from_this();
    silence = {};
    caller_contact_time = std::max(caller_contact_time, runtime.get_time());
    Envelope envelope{.payload = std::move(payload),
                      .decoded_payload = connection->take_decoded_payload()};
    wire::Message& message = envelope.message;
    if (const Status status = parse_message(header, message); !status.is_ok()) {
      close(status);
    } else if (message.is_response() && message.read_response().has_piece()) {
      if (const Status error = add_piece(header, envelope); !error.is_ok()) close(error);
    } else if (message.is_response()) {
      receive_response(std::move(envelope));
    } else if (node_index && message.has_target_index() &&
               !matches_target(*node_index, message.target_index())) {
      close(make_error(ErrorCode::kUnavailable, "node {} received a message for node {}",
                       *node_index, message.target_index()));
    } else if (message.has_ping()) {
      answer_ping(message);
    } else if (handlers.on_message) {
      message.clear_target_index();  // A relay must not forward it.
      handlers.on_message(std::move(envelope));
    }
  }

  Status add_piece(std::string_view header, const Envelope& frame) try {
    if (!calls.contains(frame.message.request_id())) return {};
    const wire::ReadResponse::Piece& piece = frame.message.read_response().piece();
    PartialPayload& payload = partial_payloads[frame.message.request_id()];
    if (piece.offset() == 0 && piece.payload_bytes() <= kMaxFramePayloadBytes) {
      payload = {};
      RETURN_IF_ERROR(check_memory_reserve());
      payload.bytes = connection->allocate_payload(header, piece.payload_bytes());
      if (payload.bytes.empty())
        payload.bytes = runtime.get_buffer_pool().allocate(piece.payload_bytes());
    }
    if (piece.offset() != payload.received_bytes || piece.payload_bytes() != payload.bytes.size() ||
        frame.payload.size() > payload.bytes.size() - payload.received_bytes) {
      return make_error(
          ErrorCode::kUnavailable,
          "the peer sent a piece of {} bytes at offset {} of {}; expected offset {} of {}",
          frame.payload.size(), piece.offset(), piece.payload_bytes(), payload.received_bytes,
          payload.bytes.size());
    }
    std::copy_n(frame.payload.data(), frame.payload.size(),
                payload.bytes.data() + payload.received_bytes);
    payload.received_bytes += frame.payload.size();
    return {};
  } catch (const std::bad_alloc&) {
    return make_allocation_error();
  }

  // Ends the pieces of the call that `response` answers.
  Status take_pieces(Envelope& response) {
    const auto payload = partial_payloads.extract(response.message.request_id());
    if (!response.message.read_response().follows_pieces()) return {};
    if (!payload || payload.mapped().received_bytes != payload.mapped().bytes.size()) {
      return {ErrorCode::kUnavailable, "the peer sent a response before all of its pieces"};
    }
    response.message.mutable_read_response()
        ->clear_follows_pieces();  // A relay must not forward it.
    response.payload = payload.mapped().bytes;
    return {};
  }

  void answer_ping(wire::Message& message) {
    if (ping_pacer != nullptr) {
      const Time now = runtime.get_time();
      caller_contact_time = ping_pacer->reserve_ping_time(now);
      message.set_ping_delay_ms(
          static_cast<uint32_t>((caller_contact_time - now) / std::chrono::milliseconds(1)));
    }
    message.set_is_response(true);
    message.mutable_empty();
    send_message(message, {});
  }

  void receive_response(Envelope envelope) {
    const auto delay = std::min<Duration>(
        std::chrono::milliseconds(envelope.message.ping_delay_ms()), PingPacer::kMaxDelay);
    if (envelope.message.request_id() == kPingRequestId) {
      is_ping_outstanding = false;
      ping_delay = delay;
    } else {
      // Any later response ends it, since the caller may then send a frame. If that frame's last
      // packet is lost, a ping reveals the loss before TCP's timeout does.
      announced_delay = delay;
    }
    if (const Status status = take_pieces(envelope); !status.is_ok()) return close(status);
    auto call = calls.extract(envelope.message.request_id());
    if (call.empty()) return;
    if (envelope.message.has_error()) {
      call.mapped()(decode_error(envelope.message.error()));
    } else {
      call.mapped()(std::move(envelope));
    }
  }

  void check_silence() {
    const auto self = shared_from_this();
    const Duration elapsed = clock.handle_tick();
    ping_timer.reset();
    if (calls.empty() || !connection) return;
    const uint64_t previous_bytes = std::exchange(received_bytes, connection->get_received_bytes());
    ping_delay -= std::min(ping_delay, elapsed);
    announced_delay -= std::min(announced_delay, elapsed);
    const bool is_silent = received_bytes == previous_bytes &&
                           !connection->is_waiting_for_descriptor() &&
                           std::max(ping_delay, announced_delay) == Duration::zero();
    silence = is_silent ? silence + elapsed : Duration::zero();
    if (silence > Duration::zero() && !std::exchange(is_ping_outstanding, true)) {
      wire::Message ping;
      ping.set_request_id(kPingRequestId);
      ping.mutable_ping();
      send_message(ping, {});
    }
    start_ping_timer();
    if (handlers.on_check) handlers.on_check(silence);
  }

  void start_ping_timer() {
    ping_timer = runtime.start_timer(clock.get_tick_interval(), [this] { check_silence(); });
  }

  void close(const Status& reason) {
    if (connection) close_reason = reason;
    connection.reset();
    partial_payloads.clear();
    if (!close_timer) close_timer = runtime.start_timer({}, [this] { report_close(); });
  }

  void report_close() {
    const auto self = shared_from_this();
    close_timer.reset();
    auto failed_calls = std::exchange(calls, {});
    if (auto on_close = std::exchange(handlers.on_close, nullptr)) on_close(close_reason);
    for (auto& [request_id, on_response] : failed_calls) {
      if (!is_destroyed) on_response(close_reason);
    }
  }
};

Channel::Channel(Runtime& runtime, std::unique_ptr<Connection> connection, const Settings& settings,
                 Handlers handlers, PingPacer* ping_pacer)
    : state_(std::make_shared<State>(runtime, std::move(connection), settings.heartbeat_interval,
                                     std::move(handlers))) {
  State* const state = state_.get();
  state->ping_pacer = ping_pacer;
  state->connection->set_handlers({
      .on_frame = [state](std::string_view header,
                          Buffer payload) { state->receive_frame(header, std::move(payload)); },
      .on_close = [state](const Status& reason) { state->close(reason); },
  });
}

Channel::~Channel() {
  state_->is_destroyed = true;
  state_->connection.reset();
  state_->ping_timer.reset();
  state_->close_timer.reset();
}

void Channel::call(wire::Message request, BufferList payload, Callback<Response> on_response) {
  State& state = *state_;
  if (state.calls.empty()) state.silence = {};
  request.set_request_id(extract_encoded_tag(request.request_id()) + state.next_request_id++);
  if (get_total_size(payload) >= kMinReportingBytes) {
    on_response = [&state, on_response = std::move(on_response)](Response response) mutable {
      state.report_retransmissions();
      on_response(std::move(response));
    };
  }
  state.calls.emplace(request.request_id(), std::move(on_response));
  if (!state.connection) {
    state.close(state.close_reason);
    return;
  }
  state.send_message(request, std::move(payload));
  if (!state.ping_timer) {
    state.received_bytes = state.connection->get_received_bytes();
    state.ping_delay = state.announced_delay = {};
    state.clock.handle_tick();
    state.start_ping_timer();
  }
}

void Channel::send(const wire::Message& message, BufferList payload) {
  state_->send_message(message, std::move(payload));
}

void Channel::respond(uint64_t request_id, wire::Message response, BufferList payload) {
  if (request_id == 0) return;
  response.set_request_id(request_id);
  response.set_is_response(true);
  if (get_total_size(payload) >= kMinReportingBytes) {
    response.set_retransmitted_bytes(state_->poll_retransmitted_bytes());
  }
  state_->send_message(response, std::move(payload));
}

void Channel::respond_with_error(uint64_t request_id, const Status& error) {
  wire::Message response;
  *response.mutable_error() = encode_error(error);
  respond(request_id, std::move(response));
}

void Channel::send_encoded(uint64_t request_id, std::string_view message) {
  if (!state_->connection) return;
  wire::Message prefix;
  prefix.set_request_id(request_id);
  prefix.set_is_response(request_id != 0);
  // A parser merges concatenated messages.
  std::string header = prefix.SerializeAsString();
  header += message;
  state_->connection->send_frame(std::move(header), {});
}

void Channel::set_node_index(uint32_t index) { state_->node_index = index; }

bool Channel::has_unread_input() const {
  return state_->connection && state_->connection->has_unread_input();
}

void Channel::set_bulk(bool is_bulk) {
  if (state_->connection) state_->connection->set_bulk(is_bulk);
}

void Channel::set_busy_check(absl::AnyInvocable<bool() const> is_busy) {
  if (state_->connection) state_->connection->set_busy_check(std::move(is_busy));
}

void Channel::close(const Status& reason) { state_->close(reason); }

bool Channel::is_closed() const { return !state_->connection; }

Duration Channel::get_silence() const {
  return state_->calls.empty() ? Duration::zero() : state_->silence;
}

Duration Channel::get_caller_silence() const {
  return std::max(state_->runtime.get_time() - state_->caller_contact_time, Duration::zero());
}

size_t Channel::get_queued_bytes() const {
  return state_->connection ? state_->connection->get_queued_bytes() : 0;
}

uint64_t Channel::get_received_bytes() const {
  return state_->connection ? state_->connection->get_received_bytes() : 0;
}

uint64_t Channel::get_acknowledged_bytes() const {
  return state_->connection ? state_->connection->get_acknowledged_bytes() : 0;
}

const Principal& Channel::get_principal() const { return state_->principal; }

}  // namespace epochstore
