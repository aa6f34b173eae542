// Checks that no input crashes the decoder, that its result does not depend on how the input is
// split, and that each decoded frame encodes to the bytes it came from.
#include <string>

#include "common/error.h"
#include "runtime/network/frame_codec.h"

namespace epochstore {
namespace {

// Returns the encoding of the frames that decode before the first error.
std::string decode_and_encode(std::string_view stream, size_t fragment_bytes) {
  BufferPool pool(0);
  FrameDecoder decoder(pool);
  std::string encoded;
  for (size_t offset = 0; offset < stream.size(); offset += fragment_bytes) {
    for (std::string_view input = stream.substr(offset, fragment_bytes); !input.empty();) {
      const Result<std::optional<Frame>> result = decoder.decode_frame(input);
      if (!result.is_ok()) return encoded;
      if (const std::optional<Frame>& frame = *result) {
        encoded += encode_frame_head(frame->header, frame->payload.size()).view();
        encoded += frame->payload.view();
      }
    }
  }
  return encoded;
}

void check_input(std::string_view input) {
  if (input.size() < 2) return;
  const size_t fragment_bytes = 1 + static_cast<uint8_t>(input[0]);
  const std::string_view header = input.substr(2, static_cast<uint8_t>(input[1]));
  const std::string_view remainder = input.substr(2 + header.size());

  // A fuzzer cannot guess a checksum, so a valid frame precedes the arbitrary bytes.
  const size_t payload_bytes = remainder.size() / 2;
  const Buffer head = encode_frame_head(header, payload_bytes);
  const std::string stream = std::string(head.view()).append(remainder);
  const std::string encoded = decode_and_encode(stream, fragment_bytes);
  EPOCHSTORE_CHECK(encoded.size() >= head.size() + payload_bytes);
  EPOCHSTORE_CHECK(stream.starts_with(encoded));
  EPOCHSTORE_CHECK(encoded == decode_and_encode(stream, stream.size()));
  EPOCHSTORE_CHECK(input.starts_with(decode_and_encode(input, fragment_bytes)));
}

}  // namespace
}  // namespace epochstore

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  epochstore::check_input({data, size});
  return 0;
}
