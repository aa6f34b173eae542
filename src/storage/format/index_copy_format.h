#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/format/storage.pb.h"

// An index copy lists a segment's records without their data, so that a salvage knows exactly what
// a missing or damaged segment contained. Its block i has the entries of the index's block i.
//
// file:   header | blocks | directory without filters | zeros to 4 KiB
// header: the directory's offset (8), size (8) and checksum (8) | checksum of these fields (8)
// block:  as in the index, but without inline payloads and piece checksums, and with one restart
//
// The segment's `directory_checksum` seeds the header's checksum, which rejects the copy of any
// other index.
namespace epochstore::storage {

inline constexpr size_t kIndexCopyHeaderBytes = 32;

class IndexCopyEncoder {
 public:
  explicit IndexCopyEncoder(const disk::SegmentInfo& segment_info);

  // Adds the index's next block. Returns false if it is malformed.
  bool add_block(std::string_view block);
  // Returns the file without its padding. Call it once.
  std::string finish();

 private:
  const uint64_t header_seed_;
  std::string file_;
  disk::Directory directory_;
};

// Returns `segment_info` with the copy's directory, positioned as if the copy's file started at
// `index_offset`. Returns nothing if `header` is damaged or belongs to another index.
std::optional<disk::SegmentInfo> decode_index_copy_header(std::string_view header,
                                                          disk::SegmentInfo segment_info);

}  // namespace epochstore::storage
