#pragma once

#include <optional>
#include <string>

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "storage/format/storage.pb.h"

namespace epochstore::storage {

std::string format_segment_name(uint64_t id, ContainerId container, EpochNumber batch_epoch);
// Recovers `id`, `container` and `batch_epoch` from the name of a segment's file.
std::optional<disk::SegmentInfo> parse_segment_name(const std::string& name);

}  // namespace epochstore::storage
