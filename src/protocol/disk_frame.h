#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string_view>

#include "common/buffer.h"
#include "runtime/disk/disk.h"

// A message on disk, as in the Raft log and the manifest:
//   checksum of the rest (8 bytes), version (4), message size (4), prefix, message
// The prefix has a fixed size in each kind of file. From cluster version 9 on, these two files have
// the cluster version as their version, so that an older release stops before it writes anything.
namespace epochstore {

inline constexpr size_t kDiskFrameHeaderBytes = 16;

struct DiskFrame {
  uint32_t version = 0;
  std::string_view prefix;
  std::string_view message;
};

// Returns an aligned buffer of `buffer_size` bytes: the frame, then zeros.
Buffer encode_disk_frame(uint32_t version, std::string_view prefix,
                         const google::protobuf::MessageLite& message, uint64_t checksum_seed,
                         size_t buffer_size);

// Writes the first `file_bytes` of a file: a frame with no prefix and a checksum seed of 0, then
// zeros. `message` is encoded. It is copied `slice_bytes` at a time, so that a large one does not
// block the event loop. Both sizes are multiples of kDiskBlockBytes.
Task<Status> write_first_disk_frame(Disk& disk, std::string file_name, uint32_t version,
                                    BufferList message, size_t file_bytes, size_t slice_bytes);

// Returns the frame at the start of `bytes`, or nothing if it is torn or damaged.
std::optional<DiskFrame> decode_disk_frame(std::string_view bytes, size_t prefix_size,
                                           uint64_t checksum_seed);

// Fails if a frame's `version` is a cluster version that only a later release supports.
Status check_frame_version(uint32_t version);

}  // namespace epochstore
