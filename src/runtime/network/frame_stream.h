#pragma once

#include <any>
#include <memory>
#include <span>
#include <vector>

#include "runtime/network/frame_codec.h"
#include "runtime/network/network.h"
#include "runtime/network/output_queue.h"

namespace epochstore {

// The work per byte of one socket: system calls, encryption and framing. It uses nothing of the
// event loop, so any one thread at a time can run it.
class FrameStream {
 public:
  // Limits one turn in each direction, for fairness among sockets.
  static constexpr size_t kMaxTurnBytes = size_t{4} << 20;
  // The size of the buffer for receive_bytes(). It fits in the CPU cache.
  static constexpr size_t kReceiveBufferBytes = size_t{256} << 10;

  struct ReceivedFrame : Frame {
    std::any decoded_payload;
  };
  // What has happened since the last take_progress().
  struct Progress {
    std::vector<ReceivedFrame> frames;
    Status status;  // An error follows `frames`, and ends the stream.
    bool has_invalid_frame = false;
    size_t received_bytes = 0;
    size_t sent_bytes = 0;
    size_t system_call_count = 0;
  };

  // `tls` is null for Protection::kNone.
  FrameStream(int descriptor, FrameDecoder decoder, Protection protection,
              std::unique_ptr<TlsSession> tls)
      : descriptor_(descriptor),
        protection_(protection),
        tls_(std::move(tls)),
        decoder_(std::move(decoder)) {}

  // Makes one system call, and returns whether the socket may hold more. `decode_payload` may be
  // null.
  bool receive_bytes(std::span<char> buffer, PayloadDecoder decode_payload);
  // For bytes that have already left the socket.
  void process_input(std::string_view input);
  // Sends from `output` until it is empty, the socket is full, or the turn has ended.
  void send_bytes(OutputQueue& output);

  const Progress& get_progress() const { return progress_; }
  Progress take_progress() { return std::exchange(progress_, {}); }

  bool is_receiving_frame() const {
    return has_incomplete_record_ || !decoder_.get_missing_payload().empty();
  }
  // Of the frame that is arriving, or 0.
  size_t get_payload_bytes() const { return decoder_.get_payload_bytes(); }
  // At least this much of that payload has yet to leave the socket.
  size_t get_unread_payload_bytes() const;

 private:
  void decode_frames(std::string_view plaintext);
  void record_invalid_frame(Status status);

  const int descriptor_;
  const Protection protection_;
  const std::unique_ptr<TlsSession> tls_;
  FrameDecoder decoder_;
  bool has_incomplete_record_ = false;
  Progress progress_;
};

Status make_socket_error(int error_number);

}  // namespace epochstore
