#include "storage/format/hole_map.h"

#include <algorithm>
#include <bit>

namespace epochstore::storage {
namespace {

// Bounds a map, which every manifest repeats, at 256 bytes.
constexpr uint64_t kMaxExtentCount = 2048;

uint64_t get_extent_bytes(const disk::SegmentInfo& info) {
  return round_up(info.index_offset() / kMaxExtentCount + 1, kDiskBlockBytes);
}

bool is_hole(const std::string& hole_map, uint64_t extent_index) {
  return (hole_map[extent_index / 8] >> extent_index % 8 & 1) != 0;
}

// Returns the first index and the end index of the extents of `hole_map` that `entry` overlaps.
std::pair<uint64_t, uint64_t> find_extents(const std::string& hole_map,
                                           const disk::SegmentInfo& info, const Entry& entry) {
  if (hole_map.empty() || is_inline_size(entry.payload_bytes)) return {};
  const uint64_t extent_bytes = get_extent_bytes(info);
  const uint64_t last_index = (entry.payload_offset + entry.payload_bytes - 1) / extent_bytes;
  return {entry.payload_offset / extent_bytes, std::min(last_index + 1, 8 * hole_map.size())};
}

}  // namespace

std::string make_full_hole_map(const disk::SegmentInfo& info) {
  const uint64_t extent_count = info.index_offset() / get_extent_bytes(info);
  std::string hole_map(extent_count / 8, '\xff');
  if (extent_count % 8 != 0) hole_map.push_back(static_cast<char>((1 << extent_count % 8) - 1));
  return hole_map;
}

void exclude_payload(std::string& hole_map, const disk::SegmentInfo& info, const Entry& entry) {
  for (auto [index, end_index] = find_extents(hole_map, info, entry); index < end_index; ++index) {
    hole_map[index / 8] = static_cast<char>(hole_map[index / 8] & ~(1 << index % 8));
  }
}

std::string extend_hole_map(const disk::SegmentInfo& info, uint64_t max_bytes) {
  const uint64_t extent_count = info.index_offset() / get_extent_bytes(info);
  std::string hole_map = info.holes();
  hole_map.resize((extent_count + 7) / 8);
  uint64_t remaining_count = max_bytes / get_extent_bytes(info);
  for (uint64_t index = 0; index < extent_count && remaining_count != 0; ++index) {
    if (is_hole(hole_map, index)) continue;
    hole_map[index / 8] = static_cast<char>(hole_map[index / 8] | 1 << index % 8);
    --remaining_count;
  }
  return hole_map;
}

bool is_payload_in_hole(const disk::SegmentInfo& info, const Entry& entry) {
  const std::string& hole_map = info.holes();
  for (auto [index, end_index] = find_extents(hole_map, info, entry); index < end_index; ++index) {
    if (is_hole(hole_map, index)) return true;
  }
  return false;
}

uint64_t count_hole_bytes(const std::string& hole_map, const disk::SegmentInfo& info) {
  uint64_t extent_count = 0;
  for (const char byte : hole_map) extent_count += std::popcount(static_cast<uint8_t>(byte));
  return extent_count * get_extent_bytes(info);
}

std::vector<FileRange> list_holes(const std::string& hole_map, const disk::SegmentInfo& info) {
  const uint64_t extent_bytes = get_extent_bytes(info);
  std::vector<FileRange> holes;
  for (uint64_t index = 0; index < 8 * hole_map.size(); ++index) {
    if (!is_hole(hole_map, index)) continue;
    if (index == 0 || !is_hole(hole_map, index - 1)) holes.push_back({index * extent_bytes});
    holes.back().size += extent_bytes;
  }
  return holes;
}

}  // namespace epochstore::storage
