#include "cli/loss_survey.h"

#include <ranges>

#include "client/cluster/lost_names.h"
#include "common/coding.h"
#include "common/lookup.h"
#include "migration/containers/object_ids.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "protocol/data/stored_object.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;

constexpr uint32_t kPageEntryCount = 1024;
// Bounds the size of a request. Further absent objects stay marked as lost.
constexpr size_t kMaxAbsenceCount = size_t{1} << 18;

// An unknown definition counts as that of a key-value object, which can have data in any group.
std::optional<ArraySpec> decode_array(std::string_view definition) {
  wire::CatalogValue value;
  if (!value.ParseFromArray(definition.data(), static_cast<int>(definition.size()))) return {};
  const auto array = decode_object_spec(value.spec());
  return array.is_ok() ? *array : std::nullopt;
}

bool is_intact_page(const Response& response) {
  return response.is_ok() && compute_hash64(response->payload.view()) ==
                                 response->message.list_response().payload_checksum();
}

bool has_catalog_extent(const wire::LossReport& report) {
  const std::string id = encode_object_id(kCatalogObject);
  return std::ranges::any_of(report.extents(), [&](const auto& extent) {
    return extent.first_object() <= id && id <= extent.last_object();
  });
}

bool has_lost_epochs(const std::map<uint32_t, uint64_t>& installed_epochs,
                     const wire::LossReport& report) {
  const uint64_t* const epoch = find_or_null(installed_epochs, report.group());
  return epoch != nullptr && std::ranges::all_of(report.extents(), [&](const auto& extent) {
           return extent.epoch() <= *epoch;
         });
}

}  // namespace

bool LossListing::is_rebuilt(const wire::LossReport& report) const {
  return has_lost_epochs(installed_epochs, report);
}

bool LossListing::has_undamaged_member(const wire::LossReport& report) const {
  return has_lost_epochs(max_installed_epochs, report);
}

Result<LossListing> list_losses(Session& session, const wire::ContainerInfo& container) {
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
  LossListing listing;
  std::map<uint32_t /*group*/, std::vector<uint64_t>> member_epochs;
  for (size_t index = 0; index < calls.size(); ++index) {
    RETURN_IF_ERROR(responses[index]);
    for (const wire::LossReport& report : responses[index]->loss_list().reports()) {
      GroupLoss& loss = listing.losses[report.group()];
      if (loss.server_address.empty() || loss.report.has_repair_error())
        loss = {calls[index].address, report};
    }
    for (const auto& replica : responses[index]->loss_list().undamaged_replicas()) {
      member_epochs[replica.group()].push_back(replica.installed_through());
    }
  }
  // Fewer members of a coded group can be undamaged although a record is lost.
  const size_t data_count = decode_layout(container.layout()).data_count;
  for (auto& [group, epochs] : member_epochs) {
    std::ranges::sort(epochs, std::greater());
    listing.max_installed_epochs[group] = epochs.front();
    if (epochs.size() >= data_count) listing.installed_epochs[group] = epochs[data_count - 1];
  }
  // Such a member only fails to copy the rebuilt replica.
  std::erase_if(listing.losses, [&](const auto& entry) {
    return entry.second.report.has_repair_error() && listing.is_rebuilt(entry.second.report);
  });
  return listing;
}

uint64_t find_affected_epoch(const wire::ContainerInfo& container,
                             const wire::LossReport::Extent& extent) {
  const auto epoch = std::ranges::lower_bound(container.retained_epochs(), extent.epoch());
  return epoch != container.retained_epochs().end() ? *epoch : 0;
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
    for (const wire::Creation& creation : loss.report.creations())
      survey.record_creation(creation.object(), creation.absent_at());
  }
  for (const uint64_t epoch : container.retained_epochs()) {
    std::vector<PageQuery> queries;
    for (const GroupId group : survey.layout_.get_group_ids()) queries.push_back({group.value});
    while (!queries.empty())
      queries = survey.read_pages(**session.get_admin_client(), epoch, std::move(queries));
  }
  // With those ids, an absent name can have the id of an existing one.
  if (migration::has_legacy_ids(container)) {
    survey.creations_.clear();
    return survey;
  }
  std::set<uint64_t> epochs;
  for (const auto& [group, loss] : losses) {
    for (const auto& extent : loss.report.extents()) {
      if (extent.is_key_range()) epochs.insert(find_affected_epoch(container, extent));
    }
  }
  epochs.erase(0);
  uint64_t previous_epoch = 0;
  uint64_t min_lost_name_epoch = 1;
  for (const uint64_t epoch : epochs) {
    AdminClient& admin = **session.get_admin_client();
    min_lost_name_epoch =
        std::max(min_lost_name_epoch,
                 survey.find_replacement_epoch(admin, std::exchange(previous_epoch, epoch), epoch));
    survey.read_exact_listing(admin, epoch, min_lost_name_epoch);
  }
  return survey;
}

void LossSurvey::read_exact_listing(AdminClient& admin, uint64_t epoch,
                                    uint64_t min_lost_name_epoch) {
  ExactListing& listing = exact_listings_[epoch];
  listing.min_lost_name_epoch = min_lost_name_epoch;
  std::vector<PageQuery> queries;
  for (uint32_t group = layout_.first_group; group < layout_.get_end_group(); ++group) {
    const GroupLoss* const loss = find_or_null(losses_, group);
    if (loss != nullptr ? has_catalog_extent(loss->report) : unlisted_groups_.contains(group))
      continue;
    listing.complete_groups.insert(group);
    queries.push_back({group});
  }
  while (!queries.empty()) queries = read_pages(admin, epoch, std::move(queries), &listing);
}

// The record's own group can have the new loss, which earlier epochs precede.
uint64_t LossSurvey::find_replacement_epoch(AdminClient& admin, uint64_t after_epoch,
                                            uint64_t epoch) const {
  const ObjectId object = client::get_replacement_object_id();
  const GroupId group = get_group(object, client::kReplacementKey, layout_);
  const int member_count = map_.groups(static_cast<int>(group.value)).members_size();
  for (const uint64_t view_epoch : std::views::reverse(container_.retained_epochs())) {
    if (view_epoch <= after_epoch || view_epoch > epoch) continue;
    for (PageQuery query{group.value}; query.member_index < member_count; ++query.member_index) {
      cluster::NodeCall call = make_list_call(query, view_epoch, object);
      call.request.mutable_list()->set_may_omit_lost_keys(true);
      const Response response = admin.exchange_with_nodes({std::move(call)}, std::nullopt).front();
      if (is_intact_page(response)) return ByteReader(response->payload.view()).read_varint();
    }
  }
  return 0;
}

cluster::NodeCall LossSurvey::make_list_call(const PageQuery& query, uint64_t epoch,
                                             const ObjectId& object) const {
  const wire::Member& member =
      map_.groups(static_cast<int>(query.group)).members(query.member_index);
  cluster::NodeCall call{map_.servers(static_cast<int>(member.server())).address()};
  wire::ListRequest& request = *call.request.mutable_list();
  request.mutable_view()->set_container(container_.id());
  request.mutable_view()->set_epoch(epoch);
  request.set_object_high(object.high);
  request.set_object_low(object.low);
  request.add_groups(query.group);
  request.set_start_key(query.start_key);
  request.set_limit(kPageEntryCount);
  request.set_include_values(true);
  return call;
}

std::vector<LossSurvey::PageQuery> LossSurvey::read_pages(AdminClient& admin, uint64_t epoch,
                                                          std::vector<PageQuery> queries,
                                                          ExactListing* exact_listing) {
  const bool is_exact = exact_listing != nullptr;
  std::vector<cluster::NodeCall> calls;
  for (const PageQuery& query : queries) {
    wire::ListRequest& request =
        *calls.emplace_back(make_list_call(query, epoch, kCatalogObject)).request.mutable_list();
    request.mutable_view()->set_is_lower_bound(!is_exact &&
                                               epoch == container_.highest_committed_epoch());
    request.set_may_omit_lost_keys(!is_exact);
    if (is_exact) request.set_min_lost_name_epoch(exact_listing->min_lost_name_epoch);
  }
  const std::vector<Response> responses = admin.exchange_with_nodes(std::move(calls), std::nullopt);
  std::vector<PageQuery> remaining_queries;
  for (size_t index = 0; index < queries.size(); ++index) {
    PageQuery& query = queries[index];
    const Response& response = responses[index];
    if (!is_exact && response.status().code() == ErrorCode::kSnapshotReleased) continue;
    if (!is_intact_page(response)) {
      if (++query.member_index < map_.groups(static_cast<int>(query.group)).members_size()) {
        remaining_queries.push_back(std::move(query));
      } else if (is_exact) {
        exact_listing->complete_groups.erase(query.group);
      } else if (!losses_.contains(query.group)) {
        unlisted_groups_.insert(query.group);
      }
      continue;
    }
    const wire::ListResponse& page = response->message.list_response();
    ByteReader values(response->payload.view());
    for (const auto& entry : page.entries()) {
      if (is_exact) exact_listing->names.insert(entry.key());
      add_object(entry.key(), values.read_bytes(entry.value_bytes()));
      query.start_key = entry.key() + '\0';
    }
    if (page.has_more()) remaining_queries.push_back(std::move(query));
  }
  return remaining_queries;
}

void LossSurvey::record_creation(const std::string& name, uint64_t absent_at) {
  uint64_t& lowest_epoch = creations_.try_emplace(name, absent_at).first->second;
  lowest_epoch = std::min(lowest_epoch, absent_at);
}

void LossSurvey::add_object(const std::string& name, std::string_view definition) {
  if (!added_definitions_.emplace(name, definition).second) return;
  if (!definition.empty()) record_creation(name, decode_absent_epoch(definition));
  const auto add_part = [&](GroupId group, const ObjectId& id, std::string_view part) {
    if (losses_.contains(group.value))
      parts_[group.value].insert({encode_object_id(id), {name, part}});
  };
  const GroupId catalog_group = get_catalog_group(name, layout_);
  for (const ObjectId& id : migration::list_attribute_ids(container_, name))
    add_part(catalog_group, id, "attributes");
  if (name.empty()) return;
  add_part(catalog_group, kCatalogObject, "definition");
  const ObjectId id = migration::get_data_id(container_, name);
  for (const GroupId group : list_data_groups(id, decode_array(definition), layout_))
    add_part(group, id, "data");
}

std::vector<std::string> LossSurvey::list_object_ids(uint32_t group) const {
  std::vector<std::string> ids;
  for (const auto& [id, part] : parts_.at(group)) {
    if (ids.empty() || ids.back() != id) ids.push_back(id);
  }
  return ids;
}

// The lowest `absent_at` holds for every retained epoch at which the object can be opened, provided
// that the survey has read all entries of its name.
void LossSurvey::add_creations(wire::AcceptLossRequest& request) const {
  for (const auto& [id, part] : parts_.at(request.group())) {
    const uint64_t* const absent_at = find_or_null(creations_, part.name);
    const GroupId catalog_group = get_catalog_group(part.name, layout_);
    if (absent_at == nullptr || *absent_at == 0 || part.part == "definition" ||
        unlisted_groups_.contains(catalog_group.value)) {
      continue;
    }
    wire::Creation& creation = *request.add_creations();
    creation.set_object(id);
    creation.set_absent_at(*absent_at);
    if (static_cast<size_t>(request.creations_size()) == kMaxAbsenceCount) return;
  }
}

void LossSurvey::add_absences(wire::AcceptLossRequest& request) const {
  add_creations(request);
  std::set<uint64_t> epochs;
  size_t absence_count = 0;
  for (const auto& extent : losses_.at(request.group()).report.extents()) {
    const ExactListing* const listing =
        find_or_null(exact_listings_, find_affected_epoch(container_, extent));
    if (!extent.is_key_range() || listing == nullptr || !epochs.insert(extent.epoch()).second)
      continue;
    wire::AcceptLossRequest::Absence& absence = *request.add_absences();
    absence.set_epoch(extent.epoch());
    for (const auto& [id, part] : parts_.at(request.group())) {
      const GroupId catalog_group = get_catalog_group(part.name, layout_);
      if (!part.name.empty() && listing->complete_groups.contains(catalog_group.value) &&
          !listing->names.contains(part.name)) {
        absence.add_objects(id);
        if (++absence_count == kMaxAbsenceCount) return;
      }
    }
  }
}

std::set<uint64_t> LossSurvey::list_affected_epochs(uint32_t group) const {
  std::set<uint64_t> epochs;
  for (const auto& extent : losses_.at(group).report.extents()) {
    epochs.insert(find_affected_epoch(container_, extent));
  }
  return epochs;
}

cluster::NodeCall LossSurvey::make_verify_call(uint32_t server, uint32_t group, uint64_t epoch,
                                               bool is_lower_bound) const {
  cluster::NodeCall call{map_.servers(static_cast<int>(server)).address()};
  call.request.mutable_verify()->set_group(group);
  wire::ReadView& view = *call.request.mutable_verify()->mutable_view();
  view.set_container(container_.id());
  view.set_epoch(epoch);
  view.set_is_lower_bound(is_lower_bound);
  return call;
}

std::vector<uint32_t> LossSurvey::list_members(uint32_t group) const {
  std::vector<uint32_t> servers;
  for (const wire::Member& member : map_.groups(static_cast<int>(group)).members()) {
    servers.push_back(member.server());
  }
  return servers;
}

std::vector<uint32_t> LossSurvey::find_unmarked_members(AdminClient& admin, uint32_t group,
                                                        std::vector<uint32_t> servers) const {
  std::erase_if(servers, [&](uint32_t server) {
    return std::ranges::all_of(list_affected_epochs(group), [&](uint64_t epoch) {
      if (epoch == 0) return true;
      const auto verify_view = [&](bool is_lower_bound) {
        const cluster::NodeCall call = make_verify_call(server, group, epoch, is_lower_bound);
        return admin.exchange_with_nodes({call}, std::nullopt).front().status().code();
      };
      // Commits may have resumed, and released the epoch.
      ErrorCode code = verify_view(/*is_lower_bound=*/false);
      if (code == ErrorCode::kSnapshotReleased) code = verify_view(/*is_lower_bound=*/true);
      return code == ErrorCode::kOk;
    });
  });
  return servers;
}

bool LossSurvey::is_group_intact(AdminClient& admin, uint32_t group) const {
  const auto& extents = losses_.at(group).report.extents();
  // A loss is accepted as a whole, and the marker of a key range shows in every later view. That
  // matters since commits may have resumed, and released the affected epochs.
  const bool has_key_range = std::ranges::any_of(extents, &wire::LossReport::Extent::is_key_range);
  for (const uint64_t epoch : list_affected_epochs(group)) {
    if (epoch == 0) return false;
    bool has_intact_replica = false;
    for (const uint32_t server : list_members(group)) {
      const auto responses =
          admin.call_nodes({make_verify_call(server, group, epoch, has_key_range)}, std::nullopt);
      if (!responses.front().is_ok()) continue;
      const wire::VerifyResponse& summary = responses.front()->verify_response();
      if (summary.has_lost_key_range() || summary.lost_extent_count() != 0) return false;
      has_intact_replica = true;
    }
    if (!has_intact_replica) return false;
  }
  return true;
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
