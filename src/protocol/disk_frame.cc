#include "protocol/disk_frame.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/hash_vector.h"
#include "common/version.h"
#include "protocol/cluster_version.h"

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

Task<Status> write_first_disk_frame(Disk& disk, std::string file_name, uint32_t version,
                                    BufferList message, size_t file_bytes, size_t slice_bytes) {
  const Buffer header = Buffer::allocate(kDiskFrameHeaderBytes);
  write_fixed(write_fixed(write_fixed(header.data(), uint64_t{0}), version),
              static_cast<uint32_t>(get_total_size(message)));
  message.insert(message.begin(), header);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(),
                                                                      XXH3_freeState);
  EPOCHSTORE_CHECK(hash != nullptr);
  XXH3_64bits_reset(hash.get());
  Buffer first_slice;  // It has the checksum, so it is written last.
  for (size_t offset = 0; offset < file_bytes; offset += slice_bytes) {
    const Buffer slice = Buffer::allocate_aligned(std::min(slice_bytes, file_bytes - offset));
    char* end = slice.data();
    for (const Buffer& part : slice_buffers(message, offset, slice.size())) {
      end = std::ranges::copy(part.view(), end).out;
    }
    std::fill(end, slice.data() + slice.size(), 0);
    const char* const covered = slice.data() + (offset == 0 ? kChecksumBytes : 0);
    XXH3_64bits_update(hash.get(), covered, end - covered);
    if (offset == 0) {
      first_slice = slice;
    } else {
      CO_RETURN_IF_ERROR(co_await disk.write_file(file_name, offset, {slice}));
    }
  }
  write_fixed<uint64_t>(first_slice.data(), XXH3_64bits_digest(hash.get()));
  co_return co_await disk.write_file(file_name, 0, {first_slice});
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

// A lower version may only be outdated.
Status check_frame_version(uint32_t version) {
  return version > get_formats().protocol_version ? check_cluster_version(version) : Status();
}

}  // namespace epochstore
