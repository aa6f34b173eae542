#pragma once

#include <optional>
#include <string>

#include "protocol/data/batch.h"

// A segment of batches is a sequence of elements: verbatim batches and frames. A frame's prefix has
// the layout of a batch's, with the type instead of the version.
namespace epochstore::storage {

inline constexpr size_t kFramePrefixBytes = kBatchPrefixBytes;

enum class FrameType : uint8_t {
  kPayloads = 0x80,  // Of packed batches.
  kTrailer = 0x81,   // See encode_trailer().
  kPadding = 0x82,   // Zeros, or a digest copy; see digest_copy.h.
};

struct Frame {
  FrameType type = FrameType::kPayloads;
  std::string_view body;
};

// Returns the size of the element that starts `bytes`, if its prefix is complete and valid.
std::optional<size_t> get_element_size(std::string_view bytes);

// A frame's hash depends on the segment's id and on all earlier elements. A valid trailer thus
// proves that the whole segment was written, even in a file that storage format 4 has reused.
class FrameChain {
 public:
  explicit FrameChain(uint64_t segment_id) : seed_(segment_id) {}

  void add_batch(const BatchView& batch) { add_hash(batch.hash); }
  // Both add the frame to the chain. `bytes` is one whole element.
  std::string encode_prefix(FrameType type, std::string_view body);
  std::optional<Frame> decode_frame(std::string_view bytes);

 private:
  void add_hash(const Hash128& hash);

  uint64_t seed_;
};

}  // namespace epochstore::storage
