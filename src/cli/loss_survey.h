#pragma once

#include <map>
#include <set>

#include "cli/output.h"
#include "cli/session.h"
#include "protocol/data/object_id.h"
#include "protocol/group_layout.h"

namespace epochstore::cli {

struct GroupLoss {
  std::string server_address;  // Of one server that reports it, if possible without a repair error.
  wire::LossReport report;
};
using GroupLosses = std::map<uint32_t, GroupLoss>;  // By group.

struct LossListing {
  GroupLosses losses;
  std::map<uint32_t, uint64_t> installed_epochs;  // By group, the highest of k undamaged replicas.
  std::map<uint32_t, uint64_t> max_installed_epochs;  // The same, of one.

  // Whether a member has the epochs of `report` again, with or without their lost data.
  bool is_rebuilt(const wire::LossReport& report) const;
  // The same for a single member of a coded group, which the others can then copy.
  bool has_undamaged_member(const wire::LossReport& report) const;
};

// Asks every server that is up for the losses that wait for the operator.
Result<LossListing> list_losses(Session& session, const wire::ContainerInfo& container);

// Returns the first retained epoch whose reads need `extent`, or 0 if there is none.
uint64_t find_affected_epoch(const wire::ContainerInfo& container,
                             const wire::LossReport::Extent& extent);

// Relates the object ids of losses to object names. Servers know only the ids, and cannot tell
// which objects a lost epoch has written.
class LossSurvey {
 public:
  // Reads what is left of the catalog at every retained epoch.
  static Result<LossSurvey> create(Session& session, const wire::ContainerInfo& container,
                                   const GroupLosses& losses);

  // One record per affected part of an object and first affected epoch.
  Json describe_objects() const;
  // The big-endian ids of the objects that can have data in `group`.
  std::vector<std::string> list_object_ids(uint32_t group) const;
  // Adds the objects whose names provably do not exist at the lost key ranges of the request's
  // group, and the epochs after which the others were created.
  void add_absences(wire::AcceptLossRequest& request) const;
  // After the acceptance in a coded group: has `servers` decode it. Returns those that cannot
  // or do not answer. The former thereby learn that they must copy the replica with the markers.
  std::vector<uint32_t> find_unmarked_members(cluster::AdminClient& admin, uint32_t group,
                                              std::vector<uint32_t> servers) const;
  std::vector<uint32_t> list_members(uint32_t group) const;
  // After the acceptance: whether `group` has provably recovered all data of its loss.
  bool is_group_intact(cluster::AdminClient& admin, uint32_t group) const;
  const wire::ClusterMap& get_map() const { return map_; }
  // Groups without a reported loss whose part of the catalog no server could list.
  const std::set<uint32_t>& get_unlisted_groups() const { return unlisted_groups_; }

 private:
  struct ObjectPart {
    std::string name;  // Empty for the container.
    std::string_view part;

    auto operator<=>(const ObjectPart&) const = default;
  };
  struct PageQuery {
    uint32_t group = 0;
    std::string start_key;
    int member_index = 0;
  };
  // The catalog at exactly one epoch.
  struct ExactListing {
    uint64_t min_lost_name_epoch = 1;  // A replacement has ended the losses before this epoch.
    std::set<uint32_t> complete_groups;
    std::set<std::string> names;
  };

  LossSurvey(const wire::ContainerInfo& container, const GroupLosses& losses)
      : container_(container), layout_(decode_layout(container.layout())), losses_(losses) {}

  std::set<uint64_t> list_affected_epochs(uint32_t group) const;
  cluster::NodeCall make_verify_call(uint32_t server, uint32_t group, uint64_t epoch,
                                     bool is_lower_bound) const;
  cluster::NodeCall make_list_call(const PageQuery& query, uint64_t epoch,
                                   const ObjectId& object) const;
  // Returns the queries that remain after one request for each of `queries`. Unless `exact_listing`
  // is null, the names also go there, and a group that fails or may lack a name is removed from it.
  std::vector<PageQuery> read_pages(cluster::AdminClient& admin, uint64_t epoch,
                                    std::vector<PageQuery> queries,
                                    ExactListing* exact_listing = nullptr);
  void read_exact_listing(cluster::AdminClient& admin, uint64_t epoch,
                          uint64_t min_lost_name_epoch);
  // Returns the last replacement of lost names that a retained epoch in (`after_epoch`, `epoch`]
  // shows, or 0.
  uint64_t find_replacement_epoch(cluster::AdminClient& admin, uint64_t after_epoch,
                                  uint64_t epoch) const;
  void add_creations(wire::AcceptLossRequest& request) const;
  void record_creation(const std::string& name, uint64_t absent_at);
  // `definition` is an encoded CatalogValue, or empty if that is unknown.
  void add_object(const std::string& name, std::string_view definition);

  const wire::ContainerInfo& container_;
  const GroupLayout layout_;
  const GroupLosses& losses_;
  wire::ClusterMap map_;
  std::set<std::pair<std::string, std::string>> added_definitions_;
  // Per group with a loss, by big-endian id.
  std::map<uint32_t, std::set<std::pair<std::string, ObjectPart>>> parts_;
  std::set<uint32_t> unlisted_groups_;
  std::map<std::string, uint64_t> creations_;        // By name; see wire::Creation.
  std::map<uint64_t, ExactListing> exact_listings_;  // By retained epoch.
};

}  // namespace epochstore::cli
