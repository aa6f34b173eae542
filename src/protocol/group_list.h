#pragma once

#include <boost/container/flat_set.hpp>
#include <optional>

#include "common/identifiers.h"

namespace epochstore {

// See wire::FinishEpochRequest::written_groups. This many groups have up to 768 members.
inline constexpr size_t kMaxListedGroupCount = 256;

// The groups that an epoch writes, for as long as there are few enough to list.
class GroupList {
 public:
  using Groups = boost::container::flat_set<GroupId>;

  void add_group(GroupId group) {
    if (!groups_) return;
    groups_->insert(group);
    if (groups_->size() > kMaxListedGroupCount) add_all_groups();
  }
  void add_all_groups() { groups_.reset(); }

  // Empty if the epoch may write any group.
  const std::optional<Groups>& get_groups() const { return groups_; }

 private:
  std::optional<Groups> groups_ = Groups();
};

}  // namespace epochstore
