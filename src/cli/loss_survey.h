#pragma once

#include <map>
#include <set>

#include "cli/output.h"
#include "cli/session.h"

namespace epochstore::cli {

struct GroupLoss {
  std::string server_address;  // Of one server that reports it.
  wire::LossReport report;
};
using GroupLosses = std::map<uint32_t, GroupLoss>;  // By group.

// Asks every server that is up for the losses that wait for the operator.
Result<GroupLosses> list_losses(Session& session, const wire::ContainerInfo& container);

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
  // Whether `extent` of `group` can have created objects or container attributes that no listing of
  // a later epoch shows.
  bool can_hide_names(uint32_t group, const wire::LossReport::Extent& extent) const;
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

  LossSurvey(const wire::ContainerInfo& container, const GroupLosses& losses)
      : container_(container), losses_(losses) {}

  // Returns the queries that remain after one request for each of `queries`.
  std::vector<PageQuery> read_pages(cluster::AdminClient& admin, uint64_t epoch,
                                    std::vector<PageQuery> queries);
  // `definition` is an encoded CatalogValue, or empty if that is unknown.
  void add_object(const std::string& name, std::string_view definition);

  const wire::ContainerInfo& container_;
  const GroupLosses& losses_;
  wire::ClusterMap map_;
  std::set<std::pair<std::string, std::string>> added_definitions_;
  // Per group with a loss, by big-endian id.
  std::map<uint32_t, std::set<std::pair<std::string, ObjectPart>>> parts_;
  std::set<uint32_t> unlisted_groups_;
};

}  // namespace epochstore::cli
