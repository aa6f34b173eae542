#pragma once

#include <string>
#include <vector>

#include "runtime/disk/disk.h"
#include "storage/format/index_format.h"

// A hole map has one bit for each extent of a segment's payloads. A set bit marks an extent without
// live bytes. SegmentInfo::holes is such a map, or empty.
namespace epochstore::storage {

// Returns a map with every extent set.
std::string make_full_hole_map(const disk::SegmentInfo& info);
// Clears the extents that hold any of the payload of `entry`.
void exclude_payload(std::string& hole_map, const disk::SegmentInfo& info, const Entry& entry);
// Returns the holes of `info`, plus its first other extents of together at most `max_bytes`.
std::string extend_hole_map(const disk::SegmentInfo& info, uint64_t max_bytes);
// An entry with any of its payload in a hole no longer exists.
bool is_payload_in_hole(const disk::SegmentInfo& info, const Entry& entry);

uint64_t count_hole_bytes(const std::string& hole_map, const disk::SegmentInfo& info);
// Ascending ranges that do not touch.
std::vector<FileRange> list_holes(const std::string& hole_map, const disk::SegmentInfo& info);

}  // namespace epochstore::storage
