#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/buffer_pool.h"
#include "epochstore/status.h"

// frame: header size (4 bytes), payload size (4), checksum of the header seeded with both sizes
//        (8), header, payload
// A frame with an empty header only shows that the sender is alive.
namespace epochstore {

inline constexpr size_t kFramePrefixBytes = 16;

// Moves bytes from `input` until `output` has `size`, and returns whether it has.
bool fill_string(std::string& output, size_t size, std::string_view& input);

// Returns all of a frame that precedes its payload.
Buffer encode_frame_head(std::string_view header, size_t payload_bytes);

struct Frame {
  std::string header;
  Buffer payload;
};

// Returns the buffer for the payload that follows a frame's verified header, or an empty one to
// leave that to the decoder. Thread-safe.
using PayloadAllocator = std::function<Buffer(std::string_view header, size_t payload_bytes)>;

// Holds no memory between frames.
class FrameDecoder {
 public:
  // `allocator` is null or outlives the decoder.
  explicit FrameDecoder(BufferPool& payload_pool, const PayloadAllocator* allocator = nullptr)
      : payload_pool_(payload_pool), allocator_(allocator) {}

  // Consumes `input` up to the end of the next frame, and returns that frame once it is complete.
  // Fails for an oversized or corrupt frame, and if its payload cannot be allocated.
  Result<std::optional<Frame>> decode_frame(std::string_view& input);

  // The part of the current payload that has not arrived, for receiving without a copy. Report
  // the bytes stored there with add_payload_bytes(), then call decode_frame().
  std::span<char> get_missing_payload() const;
  size_t get_payload_bytes() const { return payload_.size(); }
  void add_payload_bytes(size_t byte_count) { payload_offset_ += byte_count; }

 private:
  Status decode_prefix();

  enum class Part : uint8_t { kPrefix, kHeader, kPayload };
  BufferPool& payload_pool_;
  const PayloadAllocator* allocator_;
  Part part_ = Part::kPrefix;
  std::string bytes_;  // The prefix or the header, as far as it has arrived.
  uint32_t header_bytes_ = 0;
  uint32_t payload_bytes_ = 0;
  uint64_t checksum_ = 0;
  Buffer payload_;
  size_t payload_offset_ = 0;
};

}  // namespace epochstore
