#include "protocol/disk_frame.h"

#include <algorithm>

#include "common/coding.h"
#include "common/hash.h"

namespace epochstore {
namespace {

constexpr size_t kChecksumBytes = 8;

}  // namespace

Buffer encode_disk_frame(uint32_t version, std::string_view prefix,
                         const google::protobuf::MessageLite& message, uint64_t checksum_seed,
                         size_t buffer_size) {
  const auto message_size = static_cast<uint32_t>(message.ByteSizeLong());
  Buffer buffer = Buffer::allocate_aligned(buffer_size);
  char* const covered = buffer.data() + kChecksumBytes;
  char* output = write_fixed(write_fixed(covered, version), message_size);
  output = std::ranges::copy(prefix, output).out;
  message.SerializeToArray(output, static_cast<int>(message_size));
  output += message_size;
  std::fill(output, buffer.data() + buffer_size, 0);
  write_fixed(buffer.data(), compute_hash64({covered, output}, checksum_seed));
  return buffer;
}

std::optional<DiskFrame> decode_disk_frame(std::string_view bytes, size_t prefix_size,
                                           uint64_t checksum_seed) {
  ByteReader reader(bytes);
  const auto checksum = reader.read_fixed<uint64_t>();
  DiskFrame frame;
  frame.version = reader.read_fixed<uint32_t>();
  const auto message_size = reader.read_fixed<uint32_t>();
  frame.prefix = reader.read_bytes(prefix_size);
  frame.message = reader.read_bytes(message_size);
  if (reader.has_failed()) return std::nullopt;
  const std::string_view covered = bytes.substr(
      kChecksumBytes, kDiskFrameHeaderBytes - kChecksumBytes + prefix_size + message_size);
  return compute_hash64(covered, checksum_seed) == checksum ? std::optional(frame) : std::nullopt;
}

}  // namespace epochstore
