#include "storage/format/segment_name.h"

#include <fmt/format.h>

#include <charconv>

namespace epochstore::storage {

std::string format_segment_name(uint64_t id, ContainerId container, EpochNumber batch_epoch,
                                std::string_view suffix) {
  return fmt::format("{}-{}-{}{}", id, container.value, batch_epoch, suffix);
}

std::optional<disk::SegmentInfo> parse_segment_name(const std::string& name,
                                                    std::string_view suffix) {
  const char* position = name.data();
  const char* const end = position + name.size();
  const auto parse_number = [&] {
    uint64_t number = 0;
    position = std::from_chars(position, end, number).ptr;
    if (position != end) ++position;
    return number;
  };
  disk::SegmentInfo info;
  info.set_id(parse_number());
  info.set_container(parse_number());
  info.set_batch_epoch(parse_number());
  const std::string expected_name =
      format_segment_name(info.id(), ContainerId(info.container()), info.batch_epoch(), suffix);
  return name == expected_name ? std::optional(info) : std::nullopt;
}

}  // namespace epochstore::storage
