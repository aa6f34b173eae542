#include "runtime/network/frame_codec.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "runtime/network/network.h"

namespace epochstore {
namespace {

uint64_t compute_frame_checksum(std::string_view header, uint64_t payload_bytes) {
  return compute_hash64(header, payload_bytes << 32 | header.size());
}

}  // namespace

bool fill_string(std::string& output, size_t size, std::string_view& input) {
  const std::string_view part = input.substr(0, size - output.size());
  output.append(part);
  input.remove_prefix(part.size());
  return output.size() == size;
}

Buffer encode_frame_head(std::string_view header, size_t payload_bytes) {
  Buffer head = Buffer::allocate(kFramePrefixBytes + header.size());
  char* output = write_fixed(head.data(), static_cast<uint32_t>(header.size()));
  output = write_fixed(output, static_cast<uint32_t>(payload_bytes));
  std::ranges::copy(header, write_fixed(output, compute_frame_checksum(header, payload_bytes)));
  return head;
}

Status FrameDecoder::decode_prefix() {
  ByteReader reader(bytes_);
  header_bytes_ = reader.read_fixed<uint32_t>();
  payload_bytes_ = reader.read_fixed<uint32_t>();
  checksum_ = reader.read_fixed<uint64_t>();
  bytes_.clear();
  if (header_bytes_ > kMaxFrameHeaderBytes || payload_bytes_ > kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "frame with {} header and {} payload bytes exceeds the limits of {} and {}",
                      header_bytes_, payload_bytes_, kMaxFrameHeaderBytes, kMaxFramePayloadBytes);
  }
  return {};
}

Result<std::optional<Frame>> FrameDecoder::decode_frame(std::string_view& input) {
  if (part_ == Part::kPrefix) {
    if (!fill_string(bytes_, kFramePrefixBytes, input)) return std::optional<Frame>();
    RETURN_IF_ERROR(decode_prefix());
    // Heartbeats and decisions are smaller, and continue without free memory.
    constexpr size_t kMaxUncheckedFrameBytes = 4096;
    if (size_t{header_bytes_} + payload_bytes_ > kMaxUncheckedFrameBytes)
      RETURN_IF_ERROR(check_memory_reserve());
    part_ = Part::kHeader;
  }
  if (part_ == Part::kHeader) {
    if (!fill_string(bytes_, header_bytes_, input)) return std::optional<Frame>();
    if (checksum_ != compute_frame_checksum(bytes_, payload_bytes_)) {
      return make_error(ErrorCode::kCorruption, "frame header of {} bytes fails its checksum",
                        header_bytes_);
    }
    try {
      if (allocator_ != nullptr && *allocator_) payload_ = (*allocator_)(bytes_, payload_bytes_);
      if (payload_.size() != payload_bytes_) payload_ = payload_pool_.allocate(payload_bytes_);
    } catch (const std::bad_alloc&) {
      return make_allocation_error();
    }
    part_ = Part::kPayload;
  }

  const std::span<char> missing = get_missing_payload();
  const std::string_view part = input.substr(0, missing.size());
  std::copy_n(part.data(), part.size(), missing.data());
  input.remove_prefix(part.size());
  payload_offset_ += part.size();
  if (payload_offset_ < payload_bytes_) return std::optional<Frame>();

  part_ = Part::kPrefix;
  payload_offset_ = 0;
  return std::optional(Frame{std::exchange(bytes_, {}), std::exchange(payload_, {})});
}

std::span<char> FrameDecoder::get_missing_payload() const {
  return {payload_.data() + payload_offset_, payload_.size() - payload_offset_};
}

}  // namespace epochstore
