#include "coordinator/leader/group_outage_detector.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

bool has_age_rules(const Container& container) {
  return !container.get_settings().retain_by_age().rules().empty();
}

}  // namespace

void GroupOutageDetector::handle_changes(const Changes& changes) {
  if (!blocking_group_) return;
  for (const AppliedCommit& commit : changes.commits) {
    const Container* container = find_or_null(context_.state.get_containers(), commit.id.container);
    has_commit_ |= container && has_age_rules(*container);
  }
}

bool GroupOutageDetector::detect_outage() {
  if (!blocking_group_ || !lacks_quorum(*blocking_group_)) blocking_group_ = find_blocking_group();
  if (!blocking_group_) has_commit_ = false;
  return blocking_group_ && !has_commit_;
}

bool GroupOutageDetector::lacks_quorum(GroupId group) const {
  return context_.get_membership().count_copies(group, [this](const wire::Member& member) {
    return !monitor_.is_suspected(ServerId(member.server()));
  }) < kMinCopyCount;
}

std::optional<GroupId> GroupOutageDetector::find_blocking_group() const {
  const std::vector<ServerId>& servers = monitor_.get_suspected_servers();
  DomainSet domains;
  for (const ServerId server : servers) {
    if (domains.get_count() > kReplicaCount - kMinCopyCount) break;
    domains.add_domain(context_.get_membership().get_domain(server));
  }
  if (domains.get_count() <= kReplicaCount - kMinCopyCount) return std::nullopt;
  if (std::ranges::none_of(std::views::values(context_.state.get_containers()), has_age_rules))
    return std::nullopt;
  std::set<GroupId> groups;
  for (const ServerId server : servers) {
    for (const GroupId group : context_.get_membership().get_groups_of(server)) {
      if (lacks_quorum(group)) groups.insert(group);
    }
  }
  if (groups.empty()) return std::nullopt;
  for (const auto& [id, container] : context_.state.get_containers()) {
    if (!has_age_rules(container)) continue;
    const GroupLayout layout = container.get_layout();
    const auto group = groups.lower_bound(GroupId(layout.first_group));
    if (group != groups.end() && layout.contains_group(*group)) return *group;
  }
  return std::nullopt;
}

}  // namespace epochstore::coordinator
