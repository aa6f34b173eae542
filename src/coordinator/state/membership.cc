#include "coordinator/state/membership.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

// Covers 960 GB against 1,024 GB, and the overheads of different file systems.
bool is_nearly_equal(uint64_t left_bytes, uint64_t right_bytes) {
  constexpr uint64_t kToleranceDivisor = 10;
  const auto [lower_bytes, higher_bytes] = std::minmax(left_bytes, right_bytes);
  return higher_bytes - lower_bytes <= lower_bytes / kToleranceDivisor;
}

}  // namespace

std::vector<ServerId> list_servers(const ServerMask& servers) {
  std::vector<ServerId> ids;
  for (const ServerId server : servers.get_ids()) {
    if (servers[server]) ids.push_back(server);
  }
  return ids;
}

const wire::Member* find_member(const wire::GroupEntry& group, ServerId server) {
  for (const wire::Member& member : group.members()) {
    if (member.server() == server.value) return &member;
  }
  return nullptr;
}

Membership::Membership(const stored::Snapshot& saved)
    : map_(saved.map()), processes_(saved.processes().begin(), saved.processes().end()) {
  index_groups();
}

void Membership::save_state(stored::Snapshot& saved) const {
  *saved.mutable_map() = map_;
  for (const auto& process : processes_) *saved.add_processes() = process;
}

Status Membership::format_cluster(const wire::ClusterMap& map) {
  if (map_.version() != 0) return {ErrorCode::kAlreadyExists, "the cluster is already formatted"};
  for (const auto& group : map.groups()) {
    for (const auto& member : group.members()) {
      if (member.server() < static_cast<uint32_t>(map.servers_size())) continue;
      return make_error(ErrorCode::kInvalidArgument, "the map has no server {}", member.server());
    }
  }
  map_ = map;
  add_initial_witnesses(map_);
  index_groups();
  return {};
}

Status Membership::check_server_id(ServerId server) const {
  if (server.value < get_server_count()) return {};
  return make_error(ErrorCode::kNotFound, "server {} does not exist: the cluster has {} servers",
                    server, get_server_count());
}

int Membership::count_copies(GroupId group, MemberMask selected_members) const {
  size_t index = 0;
  return epochstore::count_copies(get_layout(group).data_count, get_replicas(group),
                                  [&](const Replica&) { return selected_members.test(index++); });
}

int Membership::count_copies(GroupId group,
                             absl::FunctionRef<bool(const wire::Member&)> is_selected) const {
  MemberMask mask;
  for (size_t index = 0; const wire::Member& member : get_group(group).members()) {
    mask[index++] = is_selected(member);
  }
  return count_copies(group, mask);
}

bool Membership::is_retired(ServerId server) const {
  return get_server(server).state() == wire::ServerEntry::REMOVED && groups_[server].empty();
}

Status Membership::register_server(const stored::RegisterServer& command) {
  const wire::RegisterServerRequest& request = command.request();
  RETURN_IF_ERROR(check_server_id(ServerId(request.server())));
  if (is_retired(ServerId(request.server()))) {
    return make_error(ErrorCode::kNotFound, "server {} was removed from the cluster",
                      request.server());
  }
  stored::ServerProcess& process = processes_[ServerId(request.server())];
  if (process.incarnation() != 0 && process.start_nonce() == request.start_nonce()) return {};
  const bool allows_takeover =
      command.allow_takeover() ||
      (command.has_judged_incarnation() && command.judged_incarnation() != process.incarnation());
  if (request.previous_incarnation() != 0 && !allows_takeover) {
    return make_error(ErrorCode::kConflict,
                      "incarnation {} of server {} was replaced by incarnation {} with pid {}",
                      request.previous_incarnation(), request.server(), process.incarnation(),
                      process.pid());
  }
  RETURN_IF_ERROR(update_location(request));
  process.set_incarnation(process.incarnation() + 1);
  process.set_start_nonce(request.start_nonce());
  process.set_pid(request.pid());
  process.set_protocol_version(request.protocol_version());
  if (request.drive_bytes() != 0) update_weight(ServerId(request.server()), request.drive_bytes());
  return {};
}

// A nearly equal drive keeps its weight, or takes an existing one. Equal drives therefore have
// equal replica counts, and no data moves when a reported size varies.
void Membership::update_weight(ServerId server, uint64_t drive_bytes) {
  if (!is_nearly_equal(processes_[server].weight_bytes(), drive_bytes)) {
    std::map<uint64_t, int> server_counts;  // By weight.
    for (const ServerId other : get_server_ids()) {
      const uint64_t weight_bytes = processes_[other].weight_bytes();
      if (!is_retired(other) && is_nearly_equal(weight_bytes, drive_bytes))
        ++server_counts[weight_bytes];
    }
    const auto most_common =
        std::ranges::max_element(server_counts, {}, [](const auto& entry) { return entry.second; });
    processes_[server].set_weight_bytes(server_counts.empty() ? drive_bytes : most_common->first);
  }
  if (map_.placement() == wire::EQUAL_AFTER_UPGRADE && has_uniform_weights()) {
    map_.set_placement(wire::BY_DRIVE_SIZE);
    publish_map();
  }
}

// Considers the servers that have replicas.
bool Membership::has_uniform_weights() const {
  std::set<uint64_t> weights;
  for (const ServerId server : get_server_ids()) {
    if (!groups_[server].empty()) weights.insert(processes_[server].weight_bytes());
  }
  return weights.size() == 1 && !weights.contains(0);
}

IdVector<ServerId, double> Membership::list_weights() const {
  IdVector<ServerId, double> weights;
  for (const stored::ServerProcess& process : processes_) {
    const uint64_t weight_bytes =
        map_.placement() == wire::BY_DRIVE_SIZE ? process.weight_bytes() : 0;
    weights.push_back(static_cast<double>(weight_bytes));
  }
  // A server of unknown size counts as a median one.
  std::vector<double> known_weights;
  std::ranges::copy_if(weights, std::back_inserter(known_weights),
                       [](double weight) { return weight != 0; });
  std::ranges::sort(known_weights);
  std::ranges::replace(weights, 0.0,
                       known_weights.empty() ? 1 : known_weights[known_weights.size() / 2]);
  return weights;
}

Status Membership::set_placement(wire::Placement placement) {
  if (placement != wire::BY_DRIVE_SIZE && placement != wire::EQUAL) {
    return make_error(ErrorCode::kInvalidArgument, "placement {} cannot be set",
                      static_cast<int>(placement));
  }
  if (map_.version() == 0) return {ErrorCode::kUnavailable, "the cluster is not yet formatted"};
  if (placement == map_.placement()) return {};
  map_.set_placement(placement);
  publish_map();
  return {};
}

Status Membership::finalize_upgrade(uint32_t protocol_version) {
  const uint32_t cluster_version = get_cluster_version(map_);
  if (protocol_version == cluster_version) return {};
  if (protocol_version != cluster_version + 1) {
    return make_error(ErrorCode::kInvalidArgument, "protocol_version is {}; expected {} or {}",
                      protocol_version, cluster_version, cluster_version + 1);
  }
  for (const ServerId server : get_server_ids()) {
    // A server that is down counts too, since it may only be cut off from the leader.
    const stored::ServerProcess& process = processes_[server];
    if (process.protocol_version() >= protocol_version || process.incarnation() == 0 ||
        is_retired(server)) {
      continue;
    }
    return make_error(
        ErrorCode::kConflict,
        "server-{} has not registered with protocol version {}: start it with the new "
        "release, or run `epochstore node remove` and wait for the rebuild",
        server, protocol_version);
  }
  map_.set_cluster_version(protocol_version);
  publish_map();
  return {};
}

Status Membership::change_witnesses(const wire::WitnessSet& witnesses,
                                    std::set<ServerId>& changed_servers) {
  const wire::WitnessSet& current = map_.witnesses();
  const bool is_changing = !current.next_servers().empty();
  if (is_changing != witnesses.next_servers().empty() ||
      !std::ranges::equal(witnesses.servers(),
                          is_changing ? current.next_servers() : current.servers())) {
    return {ErrorCode::kConflict, "the change does not continue the current witness set"};
  }
  for (const uint32_t server : witnesses.next_servers()) {
    RETURN_IF_ERROR(check_server_id(ServerId(server)));
  }
  // A new witness needs the commit times of every container.
  for (const uint32_t server : witnesses.next_servers()) {
    if (!std::ranges::binary_search(current.servers(), server)) changed_servers.emplace(server);
  }
  *map_.mutable_witnesses() = witnesses;
  publish_map();
  return {};
}

Status Membership::update_location(const wire::RegisterServerRequest& request) {
  wire::ServerEntry entry = get_server(ServerId(request.server()));
  const bool has_new_address = request.address() != entry.address();
  const bool has_new_domain = request.failure_domain() != entry.failure_domain();
  if (request.address().empty() || (!has_new_address && !has_new_domain)) return {};
  RETURN_IF_ERROR(validate_name("address", request.address()));
  RETURN_IF_ERROR(validate_name("failure_domain", request.failure_domain()));
  if (const std::optional<ServerId> owner = find_server_by_address(request.address());
      owner && has_new_address) {
    return make_error(ErrorCode::kConflict,
                      "server {} cannot move to address {}, which belongs to server {}",
                      request.server(), quote_text(request.address()), *owner);
  }
  entry.set_address(request.address());
  entry.set_failure_domain(request.failure_domain());
  return set_server_entries({{ServerId(request.server()), std::move(entry)}});
}

std::optional<ServerId> Membership::find_server_by_address(std::string_view address) const {
  for (const ServerId server : get_server_ids()) {
    const wire::ServerEntry& entry = get_server(server);
    if (entry.address() == address && entry.state() != wire::ServerEntry::REMOVED) return server;
  }
  return std::nullopt;
}

Result<ServerId> Membership::add_server(const wire::AddServerRequest& request) {
  RETURN_IF_ERROR(validate_name("address", request.address()));
  RETURN_IF_ERROR(validate_name("failure_domain", request.failure_domain()));
  if (const std::optional<ServerId> server = find_server_by_address(request.address())) {
    const wire::ServerEntry& entry = get_server(*server);
    if (entry.failure_domain() == request.failure_domain()) return *server;
    return make_error(ErrorCode::kConflict, "address {} belongs to server {} in failure_domain {}",
                      quote_text(entry.address()), *server, quote_text(entry.failure_domain()));
  }
  if (map_.servers_size() >= kMaxServerCount) {
    return make_error(ErrorCode::kLimitExceeded, "all {} server ids are used", kMaxServerCount);
  }
  wire::ServerEntry& entry = *map_.add_servers();
  entry.set_address(request.address());
  entry.set_failure_domain(request.failure_domain());
  publish_map();
  return ServerId(get_server_count() - 1);
}

Status Membership::set_server_state(const wire::SetServerStateRequest& request) {
  if (!wire::ServerEntry::State_IsValid(request.state())) {
    return make_error(ErrorCode::kInvalidArgument, "server state {} is not defined",
                      static_cast<int>(request.state()));
  }
  std::map<ServerId, wire::ServerEntry> entries;
  for (const ServerId server : view_as_ids<ServerId>(request.servers())) {
    RETURN_IF_ERROR(check_server_id(server));
    const wire::ServerEntry& entry = get_server(server);
    if (entry.state() == request.state()) continue;
    if (entry.state() == wire::ServerEntry::REMOVED) {
      return make_error(ErrorCode::kConflict, "server {} was removed from the cluster", server);
    }
    (entries[server] = entry).set_state(request.state());
  }
  return entries.empty() ? Status() : set_server_entries(entries);
}

Status Membership::set_server_entries(const std::map<ServerId, wire::ServerEntry>& entries) {
  std::set<std::string_view> domains;
  for (const ServerId id : get_server_ids()) {
    const wire::ServerEntry& entry = entries.contains(id) ? entries.at(id) : get_server(id);
    if (entry.state() == wire::ServerEntry::ACTIVE) domains.insert(entry.failure_domain());
  }
  const GroupLayout widest = std::ranges::max(layouts_, {}, &GroupLayout::data_count);
  if (std::ssize(domains) < widest.get_member_count()) {
    const ServerId first = entries.begin()->first;
    return make_error(
        ErrorCode::kConflict,
        "without server {} in failure_domain {}{}, {} failure domains would remain, and {} are "
        "required{}",
        first, quote_text(get_server(first).failure_domain()),
        entries.size() > 1 ? fmt::format(" and {} more servers", entries.size() - 1) : "",
        domains.size(), widest.get_member_count(),
        widest.is_coded() ? " for the code " + format_code(widest.data_count) : "");
  }
  for (const auto& [server, entry] : entries) *map_.mutable_servers(server.value) = entry;
  publish_map();
  return {};
}

bool Membership::is_current_process(ServerId server, uint64_t incarnation) const {
  return processes_.contains(server) && incarnation != 0 &&
         processes_[server].incarnation() == incarnation;
}

void Membership::select_members(std::span<const GroupId> groups, ServerMask& servers) const {
  servers.resize(get_server_count());
  for (const GroupId group : groups) {
    for (const Replica& replica : get_replicas(group)) servers[replica.server] = true;
  }
}

bool Membership::is_current_replica(GroupId group, ServerId server, uint64_t incarnation,
                                    uint64_t assignment) const {
  if (group.value >= get_group_count()) return false;
  const wire::Member* member = find_member(get_group(group), server);
  return member && member->assignment() == assignment && is_current_process(server, incarnation);
}

Status Membership::check_new_layout(uint32_t data_count, uint32_t group_count) const {
  if (map_.version() == 0) return {ErrorCode::kUnavailable, "the cluster is not yet formatted"};
  if (data_count == 0 || data_count > kMaxDataCount || group_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the layout has code {} and {} groups; expected a code from {} to {}, and at "
                      "least 1 group",
                      format_code(data_count), group_count, format_code(1),
                      format_code(kMaxDataCount));
  }
  if (layouts_.size() >= kMaxLayoutCount || group_count > kMaxGroupCount - get_group_count()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a layout of {} groups cannot be added to {} layouts with {} groups: the "
                      "limits are {} layouts and {} groups",
                      group_count, layouts_.size(), get_group_count(), kMaxLayoutCount,
                      kMaxGroupCount);
  }
  std::set<uint32_t> domains;
  for (const ServerId server : get_server_ids()) {
    if (get_server(server).state() == wire::ServerEntry::ACTIVE) domains.insert(domains_[server]);
  }
  const int member_count = GroupLayout(0, group_count, data_count).get_member_count();
  if (std::ssize(domains) >= member_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the code {} needs {} failure domains, and the active servers are in {}",
                    format_code(data_count), member_count, domains.size());
}

Status Membership::add_layout(const stored::AddLayout& command) {
  const GroupLayout layout(get_group_count(), command.layout().group_count(),
                           command.layout().data_count());
  const std::optional<GroupLayout> newest = find_newest_layout(map_, layout.data_count);
  if (newest && newest->group_count == layout.group_count) return {};
  RETURN_IF_ERROR(check_new_layout(layout.data_count, layout.group_count));
  const size_t member_count = layout.get_member_count();
  const std::span<const uint32_t> servers(command.servers().data(), command.servers().size());
  if (servers.size() != layout.group_count * member_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} members do not fill {} groups",
                      servers.size(), layout.group_count);
  }
  for (size_t index = 0; index < servers.size(); ++index) {
    const ServerId server(servers[index]);
    RETURN_IF_ERROR(check_server_id(server));
    if (get_server(server).state() != wire::ServerEntry::ACTIVE ||
        std::ranges::count(servers.first(index).last(index % member_count), server.value) != 0) {
      return make_error(ErrorCode::kConflict, "server {} cannot join a group of the layout",
                        server);
    }
  }
  *map_.add_added_layouts() = encode_layout(layout);
  for (size_t index = 0; index < servers.size(); ++index) {
    if (index % member_count == 0) map_.add_groups();
    wire::Member& member = *map_.mutable_groups()->rbegin()->add_members();
    member.set_server(servers[index]);
    member.set_assignment(map_.version() + 1);
    member.set_slot(layout.get_slot(static_cast<int>(index % member_count)));
  }
  publish_map();
  return {};
}

Status Membership::change_members(const stored::ChangeMembers& command,
                                  CompletenessPredicate is_complete,
                                  std::set<ServerId>& changed_servers) {
  if (command.map_version() != map_.version()) {
    return make_error(ErrorCode::kConflict, "the change is for map version {}, not {}",
                      command.map_version(), map_.version());
  }
  int applied_count = 0;
  for (const auto& addition : command.additions()) {
    if (!add_learner(addition)) continue;
    ++applied_count;
    changed_servers.insert(ServerId(addition.server()));
  }
  for (const auto& promotion : command.promotions()) applied_count += promote_learner(promotion);
  for (const auto& departure : command.departures()) applied_count += set_departure(departure);
  for (const auto& removal : command.removals()) {
    if (!remove_member(removal, is_complete)) continue;
    ++applied_count;
    changed_servers.insert(ServerId(removal.server()));
  }
  if (applied_count > 0) publish_map();
  const int change_count = count_changes(command);
  if (applied_count == change_count) return {};
  return make_error(ErrorCode::kConflict, "{} of {} member changes are no longer valid",
                    change_count - applied_count, change_count);
}

bool Membership::add_learner(const stored::ChangeMembers::Addition& addition) {
  if (addition.group() >= get_group_count() || addition.server() >= get_server_count() ||
      get_server(ServerId(addition.server())).state() != wire::ServerEntry::ACTIVE) {
    return false;
  }
  wire::GroupEntry& group = *map_.mutable_groups(addition.group());
  const GroupLayout& layout = get_layout(GroupId(addition.group()));
  if (find_member(group, ServerId(addition.server())) ||
      group.members_size() >= layout.get_max_member_count() ||
      addition.slot() > layout.get_slot(layout.get_member_count() - 1)) {
    return false;
  }
  wire::Member& member = *group.add_members();
  member.set_server(addition.server());
  member.set_assignment(map_.version() + 1);
  member.set_is_learner(true);
  member.set_slot(addition.slot());
  if (addition.has_replaced_server()) member.set_replaced_server(addition.replaced_server());
  auto& members = *group.mutable_members();
  const auto last = members.end() - 1;
  std::rotate(
      std::ranges::upper_bound(members.begin(), last, member.slot(), {}, &wire::Member::slot), last,
      members.end());
  return true;
}

wire::Member* Membership::find_mutable_member(GroupId group, ServerId server) {
  if (group.value >= get_group_count()) return nullptr;
  auto& members = *map_.mutable_groups(group.value)->mutable_members();
  const auto member = std::ranges::find(members, server.value, &wire::Member::server);
  return member == members.end() ? nullptr : &*member;
}

bool Membership::promote_learner(const stored::ChangeMembers::Promotion& promotion) {
  wire::Member* member =
      find_mutable_member(GroupId(promotion.group()), ServerId(promotion.server()));
  if (member) member->set_is_learner(false);
  return member != nullptr;
}

bool Membership::set_departure(const stored::ChangeMembers::Departure& departure) {
  wire::Member* member =
      find_mutable_member(GroupId(departure.group()), ServerId(departure.server()));
  if (member) member->set_departure_version(departure.is_cancelled() ? 0 : map_.version() + 1);
  return member != nullptr;
}

bool Membership::remove_member(const stored::ChangeMembers::Removal& removal,
                               CompletenessPredicate is_complete) {
  const GroupId group(removal.group());
  if (group.value >= get_group_count()) return false;
  CopySet complete_copies(get_layout(group).data_count);
  for (const stored::Witness& witness : removal.witnesses()) {
    const ServerId server(witness.server());
    if (witness.server() != removal.server() &&
        is_current_replica(group, server, witness.incarnation(), witness.assignment()) &&
        is_complete(group, witness)) {
      complete_copies.add_member(find_member(get_group(group), server)->slot(), get_domain(server));
    }
  }
  if (complete_copies.count_copies() < kMinCopyCount) return false;
  auto& members = *map_.mutable_groups(removal.group())->mutable_members();
  const auto removed = std::ranges::find(members, removal.server(), &wire::Member::server);
  if (removed == members.end()) return false;
  members.erase(removed);
  processes_[ServerId(removal.server())].set_removal_version(map_.version() + 1);
  for (wire::Member& member : members) {
    if (member.replaced_server() == removal.server()) member.clear_replaced_server();
  }
  return true;
}

void Membership::publish_map() {
  map_.set_version(map_.version() + 1);
  index_groups();
}

void Membership::index_groups() {
  processes_.resize(get_server_count());
  domains_ = number_domains(map_);
  layouts_ = list_layouts(map_);
  groups_.assign(get_server_count(), {});
  replicas_.clear();
  replica_offsets_ = {0};
  stable_groups_.clear();
  for (const GroupId group : get_group_ids()) {
    for (const wire::Member& member : get_group(group).members()) {
      const ServerId server(member.server());
      groups_[server].push_back(group);
      replicas_.push_back(
          {server, domains_[server], member.assignment(), member.slot(), member.is_learner()});
    }
    replica_offsets_.push_back(static_cast<uint32_t>(replicas_.size()));
    const auto& members = get_group(group).members();
    const auto is_moving = [](const wire::Member& member) {
      return member.is_learner() || member.departure_version() != 0;
    };
    // A server may have moved into another member's failure domain.
    stable_groups_.push_back(members.size() == get_layout(group).get_member_count() &&
                             count_copies(group, ~MemberMask()) == kReplicaCount &&
                             std::ranges::none_of(members, is_moving));
  }
}

}  // namespace epochstore::coordinator
