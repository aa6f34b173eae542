#include "coordinator/log_restore/group_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/placement/server_loads.h"
#include "coordinator/state/container.h"
#include "protocol/container_record.h"
#include "protocol/failure_domains.h"

namespace epochstore::coordinator {
namespace {

// One server's record of a group of which it is a member.
struct Listing {
  const wire::Inventory* inventory = nullptr;
  const wire::GroupEntry* entry = nullptr;

  ServerId get_server() const { return ServerId(inventory->server()); }
  uint64_t get_rebuild_count() const {
    return inventory->cluster().revision().number() / kIndexesPerLog;
  }
};

// The servers that have a replica of a group, each with the slot of its coded records.
using Holders = std::map<ServerId, std::optional<uint32_t>>;

// Makes the holders members of the newly placed `entry`, so that they keep their batches.
void assign_holders(const Holders& holders, wire::GroupEntry& entry) {
  auto& members = *entry.mutable_members();
  std::set<const wire::Member*> assigned;
  for (const bool has_slot : {true, false}) {
    for (const auto& [server, slot] : holders) {
      if (slot.has_value() != has_slot) continue;
      const auto target = std::ranges::find_if(members, [&](const wire::Member& member) {
        return !assigned.contains(&member) && member.slot() == slot.value_or(member.slot());
      });
      if (target == members.end()) continue;
      const auto placed = std::ranges::find(members, server.value, &wire::Member::server);
      if (placed != members.end()) placed->set_server(target->server());
      target->set_server(server.value);
      assigned.insert(&*target);
    }
  }
}

struct GroupEvidence {
  Holders holders;
  std::vector<Listing> listings;  // By descending revision.
  Listing source;                 // Of the group's members.
  // The entries of rebuilt logs that `source` has proved obsolete.
  std::vector<const wire::GroupEntry*> obsolete_entries;
};

// What the members of one entry hold of one container.
struct Progress {
  std::multiset<EpochNumber, std::greater<>> installed_epochs;  // One for each member.
  EpochNumber written_epoch = 0;  // The last commit that may have added to what they hold.
};
using ProgressByContainer = std::map<uint64_t, Progress>;

void add_progress(const wire::Inventory& inventory, GroupId group, ProgressByContainer& progress) {
  std::map<uint64_t, EpochNumber> last_written_epochs;
  for (const wire::ContainerDirective& record : inventory.containers()) {
    last_written_epochs[record.container()] = get_last_written(get_group_history(record, group));
  }
  for (const wire::Inventory::Replica& replica : inventory.replicas()) {
    if (replica.group() != group.value) continue;
    const EpochNumber last_written = last_written_epochs[replica.container()];
    auto& [installed_epochs, written_epoch] = progress[replica.container()];
    installed_epochs.insert(replica.installed_through());
    written_epoch = std::max(written_epoch, std::min(replica.installed_through(), last_written));
    for (const wire::GroupHistory::Commit& pending : replica.pending_epochs()) {
      if (pending.epoch() <= last_written) written_epoch = std::max(written_epoch, pending.epoch());
    }
  }
}

class GroupRebuilder {
 public:
  GroupRebuilder(const Inventories& inventories, stored::Snapshot& snapshot,
                 std::vector<std::string>& undecided)
      : inventories_(inventories),
        newest_(*inventories.front()),
        snapshot_(snapshot),
        undecided_(undecided),
        map_(*snapshot.mutable_map()),
        groups_(newest_.cluster().group_count()) {}

  Result<RebuiltGroups> rebuild_groups() {
    RETURN_IF_ERROR(collect_listings());
    GroupSources sources(groups_.size());
    for (const GroupId group : groups_.get_ids()) {
      wire::GroupEntry& entry = *map_.add_groups();
      if (groups_[group].listings.empty()) continue;
      RETURN_IF_ERROR(choose_source(group));
      entry = *groups_[group].source.entry;
      for (const Listing& listing : groups_[group].listings) {
        if (find_member(entry, listing.get_server()))
          sources[group].push_back(listing.get_server());
      }
    }
    if (!has_valid_layouts(map_)) {
      return make_error(ErrorCode::kCorruption, "the record of server {} has malformed layouts",
                        newest_.server());
    }
    for (const GroupLayout& layout : list_layouts(map_))
      RETURN_IF_ERROR(place_unlisted_groups(layout));
    list_absent_servers();
    for (const GroupId group : groups_.get_ids()) {
      if (!sources[group].empty()) check_missing_members(group);
    }
    report_needed_servers();
    return RebuiltGroups{std::move(sources), std::move(unrecorded_groups_)};
  }

 private:
  // The log can be lost before the members of a new or moved group have recorded it.
  Status place_unlisted_groups(const GroupLayout& layout) {
    const auto is_unlisted = [this](GroupId group) { return groups_[group].listings.empty(); };
    const auto unlisted_count = std::ranges::count_if(layout.get_group_ids(), is_unlisted);
    if (unlisted_count == 0) return {};
    const auto entries =
        place_groups(map_, IdVector<ServerId, double>(map_.servers_size(), 1), layout);
    RETURN_IF_ERROR(entries);
    for (const GroupId group : layout.get_group_ids()) {
      if (!is_unlisted(group)) continue;
      wire::GroupEntry& entry = *map_.mutable_groups(static_cast<int>(group.value));
      entry = (*entries)[group.value - layout.first_group];
      assign_holders(groups_[group].holders, entry);
      for (wire::Member& member : *entry.mutable_members()) member.set_assignment(map_.version());
      unrecorded_groups_[group] =
          make_error(ErrorCode::kUnavailable,
                     "{} groups have no member among the {} servers that have a record: start the "
                     "other servers",
                     unlisted_count, inventories_.size());
    }
    return {};
  }

  Status collect_listings() {
    const auto is_unknown = [&](const wire::Member& member) {
      return std::cmp_greater_equal(member.server(), map_.servers_size());
    };
    for (const wire::Inventory* inventory : inventories_) {
      map_versions_[ServerId(inventory->server())] = inventory->cluster().map_version();
      for (const wire::ClusterMapDelta::Group& group : inventory->cluster().groups()) {
        if (group.id() >= groups_.size() ||
            std::ranges::any_of(group.entry().members(), is_unknown)) {
          return make_error(ErrorCode::kCorruption,
                            "the record of server {} has an entry for group {} that does not fit a "
                            "cluster of {} groups and {} servers",
                            inventory->server(), group.id(), groups_.size(), map_.servers_size());
        }
        groups_[GroupId(group.id())].listings.push_back({inventory, &group.entry()});
      }
      for (const wire::Inventory::Replica& replica : inventory->replicas()) {
        if (replica.group() >= groups_.size()) continue;
        auto& slot = groups_[GroupId(replica.group())].holders[ServerId(inventory->server())];
        if (replica.has_slot()) slot = replica.slot();
      }
    }
    return {};
  }

  // The newest record has the group's members, unless a forced rebuild restored its former ones.
  // The true members then refused that log, and hold commits that the restored ones lack.
  Status choose_source(GroupId group) {
    GroupEvidence& evidence = groups_[group];
    Listing& source = evidence.source = evidence.listings.front();
    for (const Listing& listing : evidence.listings) {
      if (listing.get_rebuild_count() == source.get_rebuild_count() ||
          find_member(*source.entry, listing.get_server())) {
        continue;
      }
      const ProgressByContainer restored = get_progress(group, *source.entry);
      const ProgressByContainer earlier = get_progress(group, *listing.entry);
      if (!has_further_commit(earlier, restored)) continue;
      if (has_further_commit(restored, earlier)) {
        return make_error(ErrorCode::kConflict,
                          "servers {} and {} each hold a commit of group {} that the other lacks, "
                          "from before and after the last rebuild; stop the server whose state is "
                          "to be left out",
                          listing.get_server(), source.get_server(), group);
      }
      evidence.obsolete_entries.push_back(std::exchange(source, listing).entry);
    }
    return {};
  }

  ProgressByContainer get_progress(GroupId group, const wire::GroupEntry& entry) const {
    ProgressByContainer progress;
    for (const Listing& listing : groups_[group].listings) {
      if (find_member(entry, listing.get_server()))
        add_progress(*listing.inventory, group, progress);
    }
    return progress;
  }

  bool has_further_commit(const ProgressByContainer& holders,
                          const ProgressByContainer& others) const {
    return std::ranges::any_of(newest_.containers(), [&](const wire::ContainerDirective& record) {
      const Progress* held = find_or_null(holders, record.container());
      const Progress* other = find_or_null(others, record.container());
      // A coded record needs `data_count` members.
      const uint32_t data_count = std::max(record.info().layout().data_count(), 1U);
      const bool can_decode = other && other->installed_epochs.size() >= data_count;
      return held &&
             held->written_epoch >
                 (can_decode ? *std::next(other->installed_epochs.begin(), data_count - 1) : 0);
    });
  }

  void list_absent_servers() {
    const ServerDomains server_domains = number_domains(map_);
    std::set<uint32_t> domains;
    for (ServerId server(0); std::cmp_less(server.value, map_.servers_size()); ++server.value) {
      const wire::ServerEntry& entry = map_.servers(static_cast<int>(server.value));
      if (map_versions_.contains(server) || entry.state() == wire::ServerEntry::REMOVED) continue;
      absent_servers_.push_back(server);
      domains.insert(server_domains[server]);
    }
    has_absent_quorum_ = domains.size() >= kMinCopyCount;
  }

  std::vector<ServerId> list_missing_members(const wire::GroupEntry& entry) const {
    std::vector<ServerId> servers;
    for (const wire::Member& member : entry.members()) {
      if (!map_versions_.contains(ServerId(member.server()))) servers.emplace_back(member.server());
    }
    return servers;
  }

  // A member whose newer record omits the group has left it.
  bool has_former_member(const GroupEvidence& evidence) const {
    return std::ranges::any_of(evidence.source.entry->members(), [&](const wire::Member& member) {
      const ServerId server(member.server());
      const uint64_t* map_version = find_or_null(map_versions_, server);
      return map_version && *map_version > evidence.source.inventory->cluster().map_version() &&
             std::ranges::count(evidence.listings, server, &Listing::get_server) == 0;
    });
  }

  // A commit needs two copies of a group. Two missing members can hide one, and so can one missing
  // member and a server that joined the group while the other members were down.
  void check_missing_members(GroupId group) {
    const GroupEvidence& evidence = groups_[group];
    const wire::ClusterRecord& source = evidence.source.inventory->cluster();
    const bool has_moved = has_former_member(evidence);
    // The former members are fewer than a commit needs.
    if (has_moved &&
        evidence.listings.size() + 1 < get_layout(map_, group).data_count + kMinCopyCount) {
      unrecorded_groups_[group] =
          make_error(ErrorCode::kUnavailable,
                     "the replicas of group {} have moved to servers that are down or empty: "
                     "start the other servers",
                     group);
    }
    const std::vector<ServerId> missing_members = list_missing_members(*evidence.source.entry);
    const bool has_missing_member =
        !missing_members.empty() ||
        std::ranges::any_of(evidence.obsolete_entries, [this](const wire::GroupEntry* entry) {
          return !list_missing_members(*entry).empty();
        });
    if (missing_members.size() < kMinCopyCount &&
        !(has_absent_quorum_ && (has_moved || has_missing_member))) {
      return;
    }
    ++undecided_group_count_;
    needed_servers_.insert(missing_members.begin(), missing_members.end());
    if (has_absent_quorum_) needed_servers_.insert(absent_servers_.begin(), absent_servers_.end());
    // Under the newest known map, a further member has a revision that the rebuilt log lacks.
    if (source.map_version() == newest_.cluster().map_version()) return;
    // Otherwise it needs a limit, or it would drop its replica when it returns.
    for (const ServerId server : absent_servers_) {
      if (find_member(*evidence.source.entry, server)) continue;
      uint64_t& limit =
          revision_limits_.try_emplace(server, source.revision().number()).first->second;
      limit = std::min(limit, source.revision().number());
    }
  }

  void report_needed_servers() {
    for (const auto& [server, number] : revision_limits_) {
      stored::Lineage::RebuildLimit& limit = *snapshot_.mutable_lineage()->add_rebuild_limits();
      limit.set_server(server.value);
      limit.set_max_number(number);
    }
    if (undecided_group_count_ == 0) return;
    undecided_.push_back(
        fmt::format("{} groups have two members among servers {}, which are down or empty, or may "
                    "have moved there; a commit that only those hold is lost",
                    undecided_group_count_, fmt::join(needed_servers_, ", ")));
  }

  const Inventories& inventories_;
  const wire::Inventory& newest_;
  stored::Snapshot& snapshot_;
  std::vector<std::string>& undecided_;
  wire::ClusterMap& map_;
  IdVector<GroupId, GroupEvidence> groups_;
  std::map<ServerId, uint64_t> map_versions_;  // Of the servers that are present.
  std::vector<ServerId> absent_servers_;       // Without the removed ones.
  bool has_absent_quorum_ = false;             // They are in enough failure domains for a commit.
  size_t undecided_group_count_ = 0;
  std::set<ServerId> needed_servers_;
  std::map<ServerId, uint64_t> revision_limits_;
  std::map<GroupId, Status> unrecorded_groups_;
};

}  // namespace

Result<RebuiltGroups> rebuild_groups(const Inventories& inventories, stored::Snapshot& snapshot,
                                     std::vector<std::string>& undecided) {
  return GroupRebuilder(inventories, snapshot, undecided).rebuild_groups();
}

}  // namespace epochstore::coordinator
