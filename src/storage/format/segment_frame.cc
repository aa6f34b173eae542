#include "storage/format/segment_frame.h"

#include "common/error.h"

// frame: hash (16 bytes, of the body), size (4, with this prefix), type (1), body
namespace epochstore::storage {
namespace {

std::optional<FrameType> get_frame_type(std::string_view bytes) {
  if (bytes.size() < kFramePrefixBytes) return std::nullopt;
  for (const FrameType type : {FrameType::kPayloads, FrameType::kTrailer, FrameType::kPadding}) {
    if (bytes[kFramePrefixBytes - 1] == static_cast<char>(type)) return type;
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> get_element_size(std::string_view bytes) {
  if (!get_frame_type(bytes)) {
    const Result<size_t> size = get_batch_size(bytes);
    return size.is_ok() ? std::optional(*size) : std::nullopt;
  }
  const size_t size = ByteReader(bytes.substr(sizeof(Hash128))).read_fixed<uint32_t>();
  return size > kFramePrefixBytes ? std::optional(size) : std::nullopt;
}

void FrameChain::add_hash(const Hash128& hash) { seed_ = seed_ * 0x9e3779b97f4a7c15 + hash.low; }

std::string FrameChain::encode_prefix(FrameType type, std::string_view body) {
  EPOCHSTORE_CHECK(body.size() <= UINT32_MAX - kFramePrefixBytes);
  const Hash128 hash = compute_hash128(body, seed_ + static_cast<uint8_t>(type));
  add_hash(hash);
  std::string prefix;
  append_fixed(prefix, hash.high);
  append_fixed(prefix, hash.low);
  append_fixed(prefix, static_cast<uint32_t>(kFramePrefixBytes + body.size()));
  append_fixed(prefix, type);
  return prefix;
}

std::optional<Frame> FrameChain::decode_frame(std::string_view bytes) {
  const std::optional<FrameType> type = get_frame_type(bytes);
  if (!type) return std::nullopt;
  const Frame frame{*type, bytes.substr(kFramePrefixBytes)};
  if (!bytes.starts_with(encode_prefix(frame.type, frame.body))) return std::nullopt;
  return frame;
}

}  // namespace epochstore::storage
