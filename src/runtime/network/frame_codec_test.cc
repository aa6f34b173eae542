#include "runtime/network/frame_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/coding.h"
#include "runtime/network/network.h"

namespace epochstore {
namespace {

using HeaderAndPayload = std::pair<std::string, std::string>;

std::string encode_frame(const HeaderAndPayload& frame) {
  return std::string(encode_frame_head(frame.first, frame.second.size()).view()) + frame.second;
}

RC_GTEST_PROP(FrameCodecTest, DecodesFramesFromAnyFragmentation,
              (const std::vector<HeaderAndPayload>& expected)) {
  std::string stream;
  for (const HeaderAndPayload& frame : expected) stream += encode_frame(frame);
  BufferPool pool(0);
  FrameDecoder decoder(pool);
  std::vector<HeaderAndPayload> actual;
  for (std::string_view remaining = stream; !remaining.empty();) {
    std::string_view input = remaining.substr(0, *rc::gen::inRange<size_t>(1, 100));
    remaining.remove_prefix(input.size());
    while (!input.empty()) {
      if (const std::optional<Frame> frame = *decoder.decode_frame(input)) {
        actual.emplace_back(frame->header, frame->payload.view());
      }
    }
  }
  RC_ASSERT(actual == expected);
}

TEST(FrameCodecTest, ReturnsNoFrameAfterAnyBitFlipBeforeThePayload) {
  const std::string valid = encode_frame({"header", "payload"});
  for (size_t bit = 0; bit < 8 * (kFramePrefixBytes + 6); ++bit) {
    std::string corrupt = valid;
    corrupt[bit / 8] = static_cast<char>(corrupt[bit / 8] ^ (1 << (bit % 8)));
    std::string_view input = corrupt;
    BufferPool pool(0);
    const Result<std::optional<Frame>> result = FrameDecoder(pool).decode_frame(input);
    EXPECT_TRUE(!result.is_ok() || !*result) << "bit " << bit;
  }
}

TEST(FrameCodecTest, RefusesOversizedFramesAtThePrefix) {
  for (const auto& [header_bytes, payload_bytes] :
       {std::pair<uint32_t, uint32_t>{kMaxFrameHeaderBytes + 1, 0},
        std::pair<uint32_t, uint32_t>{0, kMaxFramePayloadBytes + 1}}) {
    std::string prefix;
    append_fixed(prefix, header_bytes);
    append_fixed(prefix, payload_bytes);
    prefix.resize(kFramePrefixBytes);
    std::string_view input = prefix;
    BufferPool pool(0);
    EXPECT_EQ(FrameDecoder(pool).decode_frame(input).status().code(), ErrorCode::kLimitExceeded);
  }
}

}  // namespace
}  // namespace epochstore
