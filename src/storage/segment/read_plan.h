#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "storage/format/index_format.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_cache.h"

// Which disk reads supply a set of payload ranges.
namespace epochstore::storage {

// Bytes [begin, end) of an entry's decoded payload.
struct PayloadRange {
  const Entry* entry = nullptr;
  uint32_t begin = 0;
  uint32_t end = 0;
  uint32_t skipped_bytes = 0;  // Between `begin` and `end`, but not needed.
  bool should_decode =
      true;  // If not, the range consists of whole pieces, which are read as stored.
  bool should_verify = true;  // If not, whoever decodes the stored pieces verifies them.

  uint32_t get_used_bytes() const { return end - begin - skipped_bytes; }
  size_t get_first_piece() const { return begin / kPieceBytes; }
  size_t get_end_piece() const { return (end + kPieceBytes - 1) / kPieceBytes; }
};

enum class AccessPattern : uint8_t {
  kLookup,          // Index blocks and small payloads go through the cache.
  kSharedRead,      // So do larger payloads that are used in part, since neighbours need the rest.
  kFragmentRead,    // A lookup for a member that decodes. Clients still read those bytes here.
  kScan,            // Reads ahead and leaves the cache to the lookups.
  kRepairScan,      // A scan in IoClass::kRepair.
  kBackgroundScan,  // A scan in IoClass::kBackground.
};

inline bool is_scan(AccessPattern pattern) { return pattern >= AccessPattern::kScan; }
inline bool uses_read_ahead(AccessPattern pattern) {
  return pattern == AccessPattern::kSharedRead || pattern == AccessPattern::kFragmentRead;
}
inline IoClass get_io_class(AccessPattern pattern) {
  if (pattern == AccessPattern::kRepairScan) return IoClass::kRepair;
  return pattern == AccessPattern::kBackgroundScan ? IoClass::kBackground : IoClass::kRead;
}

// Bytes [begin, end) of a segment's file, which hold whole checksummed pieces of one range.
struct Extent {
  const Segment* segment = nullptr;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint32_t range_index = 0;
  bool is_shared = false;
  bool is_paged = false;  // A cached read takes the page around it.
};

struct DiskRead {
  uint64_t begin = 0;
  uint64_t end = 0;
  std::optional<CacheKind> cache_kind;  // Empty if the read bypasses the cache.
  std::span<const Extent> extents;
};

inline constexpr uint64_t kMaxSmallExtentBytes = kDiskBlockBytes;

// In file order. Empty and inline ranges have no extent. `cache_bytes` is the cache's capacity, and
// `is_read_ahead` tells whether a segment's small fragments are.
std::vector<Extent> list_extents(std::span<const PayloadRange> ranges, AccessPattern pattern,
                                 uint64_t cache_bytes,
                                 absl::FunctionRef<bool(const Segment&)> is_read_ahead);
// Nearby extents share a read.
std::vector<DiskRead> coalesce_extents(std::span<const Extent> extents, AccessPattern pattern);

}  // namespace epochstore::storage
