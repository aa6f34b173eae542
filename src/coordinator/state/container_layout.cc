#include "coordinator/state/container_layout.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::coordinator {
namespace {

Status make_missing_layout_error(uint32_t data_count) {
  return make_error(ErrorCode::kConflict,
                    "the layout for code {} was not added, since the cluster map changed at the "
                    "same time; try again",
                    format_code(data_count));
}

// Divides `whole` into parts of `group_count` groups, and returns the first that overlaps the
// fewest groups of other containers.
GroupLayout choose_least_used_part(const GroupLayout& whole, uint32_t group_count,
                                   const std::map<uint64_t, Container>& containers) {
  std::vector<uint64_t> overlaps(whole.group_count / group_count);
  for (const auto& [id, container] : containers) {
    const GroupLayout used = container.get_layout();
    if (used == whole || !whole.contains_group(GroupId(used.first_group))) continue;
    const uint32_t begin = used.first_group - whole.first_group;
    const uint32_t end = begin + used.group_count;
    for (uint32_t part = begin / group_count; part < overlaps.size() && part * group_count < end;
         ++part) {
      overlaps[part] +=
          std::min(end, (part + 1) * group_count) - std::max(begin, part * group_count);
    }
  }
  const auto part = static_cast<uint32_t>(std::ranges::min_element(overlaps) - overlaps.begin());
  return {whole.first_group + part * group_count, group_count, whole.data_count};
}

}  // namespace

Result<GroupLayout> choose_container_layout(const wire::ClusterMap& map,
                                            const std::map<uint64_t, Container>& containers,
                                            const wire::CreateContainerRequest& request) {
  const uint32_t data_count = std::max(request.data_count(), 1U);
  const std::optional<GroupLayout> whole = find_newest_layout(map, data_count);
  if (!whole) return make_missing_layout_error(data_count);
  if (request.group_count() == 0) return *whole;
  if (request.group_count() > whole->group_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_count is {}, but the newest layout with code {} has {} groups; "
                      "`epochstore cluster add-layout` adds a larger one",
                      request.group_count(), format_code(data_count), whole->group_count);
  }
  return choose_least_used_part(*whole, request.group_count(), containers);
}

Result<wire::GroupLayout> confirm_layout(const wire::ClusterMap& map,
                                         const wire::AddLayoutRequest& request) {
  const std::optional<GroupLayout> layout = find_newest_layout(map, request.data_count());
  if (layout && layout->group_count == request.group_count()) return encode_layout(*layout);
  return make_missing_layout_error(request.data_count());
}

}  // namespace epochstore::coordinator
