#include "cli/loss_survey.h"

#include "common/coding.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "protocol/data/stored_object.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;

constexpr uint32_t kPageEntryCount = 1024;

// An unknown definition counts as that of a key-value object, which can have data in any group.
std::optional<ArraySpec> decode_array(std::string_view definition) {
  wire::CatalogValue value;
  if (!value.ParseFromArray(definition.data(), static_cast<int>(definition.size()))) return {};
  const auto array = decode_object_spec(value.spec());
  return array.is_ok() ? *array : std::nullopt;
}

}  // namespace

Result<GroupLosses> list_losses(Session& session, const wire::ContainerInfo& container) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto status = (*admin)->get_cluster_status(AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  wire::Message request;
  request.mutable_list_losses()->set_container(container.id());
  std::vector<cluster::NodeCall> calls;
  for (const auto& server : status->servers()) {
    if (server.is_up()) calls.push_back({server.entry().address(), request});
  }
  const auto responses = (*admin)->call_nodes(calls, AdminClient::kCallTimeout);
  GroupLosses losses;
  for (size_t index = 0; index < calls.size(); ++index) {
    RETURN_IF_ERROR(responses[index]);
    for (const wire::LossReport& report : responses[index]->loss_list().reports()) {
      losses.try_emplace(report.group(), calls[index].address, report);
    }
  }
  return losses;
}

Result<LossSurvey> LossSurvey::create(Session& session, const wire::ContainerInfo& container,
                                      const GroupLosses& losses) {
  LossSurvey survey(container, losses);
  if (losses.empty()) return survey;
  wire::Message request;
  request.mutable_get_cluster_map();
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  survey.map_ = response->cluster_map();
  survey.add_object({}, {});
  for (const auto& [group, loss] : losses) {
    survey.parts_[group].insert({encode_object_id(kCatalogObject), {{}, "object list"}});
    for (const std::string& name : loss.report.object_names()) survey.add_object(name, {});
  }
  for (const uint64_t epoch : container.retained_epochs()) {
    std::vector<PageQuery> queries(survey.map_.groups_size());
    for (uint32_t group = 0; PageQuery & query : queries) query.group = group++;
    while (!queries.empty())
      queries = survey.read_pages(**session.get_admin_client(), epoch, std::move(queries));
  }
  return survey;
}

std::vector<LossSurvey::PageQuery> LossSurvey::read_pages(AdminClient& admin, uint64_t epoch,
                                                          std::vector<PageQuery> queries) {
  std::vector<cluster::NodeCall> calls;
  for (const PageQuery& query : queries) {
    const wire::Member& member =
        map_.groups(static_cast<int>(query.group)).members(query.member_index);
    calls.push_back({map_.servers(static_cast<int>(member.server())).address()});
    wire::ListRequest& request = *calls.back().request.mutable_list();
    request.mutable_view()->set_container(container_.id());
    request.mutable_view()->set_epoch(epoch);
    request.mutable_view()->set_is_lower_bound(epoch == container_.highest_committed_epoch());
    request.set_object_high(kCatalogObject.high);
    request.set_object_low(kCatalogObject.low);
    request.add_groups(query.group);
    request.set_start_key(query.start_key);
    request.set_limit(kPageEntryCount);
    request.set_include_values(true);
    request.set_may_omit_lost_keys(true);
  }
  const std::vector<Response> responses = admin.exchange_with_nodes(std::move(calls), std::nullopt);
  std::vector<PageQuery> remaining_queries;
  for (size_t index = 0; index < queries.size(); ++index) {
    PageQuery& query = queries[index];
    const Response& response = responses[index];
    if (response.status().code() == ErrorCode::kSnapshotReleased) continue;
    if (!response.is_ok() || compute_hash64(response->payload.view()) !=
                                 response->message.list_response().payload_checksum()) {
      if (++query.member_index < map_.groups(static_cast<int>(query.group)).members_size()) {
        remaining_queries.push_back(std::move(query));
      } else if (!losses_.contains(query.group)) {
        unlisted_groups_.insert(query.group);
      }
      continue;
    }
    const wire::ListResponse& page = response->message.list_response();
    ByteReader values(response->payload.view());
    for (const auto& entry : page.entries()) {
      add_object(entry.key(), values.read_bytes(entry.value_bytes()));
      query.start_key = entry.key() + '\0';
    }
    if (page.has_more()) remaining_queries.push_back(std::move(query));
  }
  return remaining_queries;
}

void LossSurvey::add_object(const std::string& name, std::string_view definition) {
  if (!added_definitions_.emplace(name, definition).second) return;
  const auto add_part = [&](GroupId group, const ObjectId& id, std::string_view part) {
    if (losses_.contains(group.value))
      parts_[group.value].insert({encode_object_id(id), {name, part}});
  };
  const auto group_count = static_cast<uint32_t>(map_.groups_size());
  const bool is_upgraded = container_.last_legacy_epoch() != 0;
  const GroupId catalog_group = get_catalog_group(name, group_count);
  add_part(catalog_group, get_attribute_object_id(name), "attributes");
  if (is_upgraded) add_part(catalog_group, get_legacy_attribute_object_id(name), "attributes");
  if (name.empty()) return;
  add_part(catalog_group, kCatalogObject, "definition");
  const ObjectId id = is_upgraded ? get_legacy_object_id(name) : get_object_id(name);
  for (const GroupId group : list_data_groups(id, decode_array(definition), group_count))
    add_part(group, id, "data");
}

std::vector<std::string> LossSurvey::list_object_ids(uint32_t group) const {
  std::vector<std::string> ids;
  for (const auto& [id, part] : parts_.at(group)) {
    if (ids.empty() || ids.back() != id) ids.push_back(id);
  }
  return ids;
}

bool LossSurvey::can_hide_names(uint32_t group, const wire::LossReport::Extent& extent) const {
  return extent.is_key_range() && std::ranges::any_of(parts_.at(group), [&](const auto& entry) {
           const auto& [id, part] = entry;
           return part.name.empty() && extent.first_object() <= id && id <= extent.last_object();
         });
}

Json LossSurvey::describe_objects() const {
  struct Total {
    std::set<uint32_t> groups;
    bool is_exact = true;
    uint64_t key_count = 0;
    uint64_t byte_count = 0;
  };
  std::map<std::pair<ObjectPart, uint64_t>, Total> totals;
  for (const auto& [group, loss] : losses_) {
    const auto& parts = parts_.at(group);
    for (const wire::LossReport::Extent& extent : loss.report.extents()) {
      for (auto part = parts.lower_bound({extent.first_object(), {}});
           part != parts.end() && part->first <= extent.last_object(); ++part) {
        Total& total = totals[{part->second, extent.epoch()}];
        total.groups.insert(group);
        // The counts of the catalog cover all of its names.
        total.is_exact &= !extent.is_key_range() && part->second.part != "definition";
        total.key_count += extent.key_count();
        total.byte_count += extent.byte_count();
      }
    }
  }
  Json records = Json::array();
  for (const auto& [key, total] : totals) {
    const auto& [object, epoch] = key;
    records.push_back({{"object", object.name.empty() ? Json() : Json(object.name)},
                       {"part", object.part},
                       {"first_epoch", epoch},
                       {"group_count", total.groups.size()},
                       {"extent", total.is_exact ? "exact" : "unknown"},
                       {"key_count", total.is_exact ? Json(total.key_count) : Json()},
                       {"chunk_bytes", total.is_exact ? Json(total.byte_count) : Json()}});
  }
  return records;
}

}  // namespace epochstore::cli
