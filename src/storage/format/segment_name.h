#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "storage/format/storage.pb.h"

namespace epochstore::storage {

inline constexpr std::string_view kSegmentSuffix = ".segment";
inline constexpr std::string_view kIndexCopySuffix = ".index";

std::string format_segment_name(uint64_t id, ContainerId container, EpochNumber batch_epoch,
                                std::string_view suffix = kSegmentSuffix);
// Recovers `id`, `container` and `batch_epoch` from the name of a segment's file.
std::optional<disk::SegmentInfo> parse_segment_name(const std::string& name,
                                                    std::string_view suffix = kSegmentSuffix);

}  // namespace epochstore::storage
