#include "server/cluster_state.h"

#include <algorithm>

#include "common/error.h"
#include "common/id_vector.h"
#include "common/lookup.h"
#include "protocol/blocked_history.h"
#include "protocol/map_delta.h"
#include "protocol/packed_map.h"

namespace epochstore::server {
namespace {

ContainerState decode_container(const wire::ContainerDirective& directive) {
  ContainerState state;
  state.name = directive.info().name();
  state.original_id = ContainerId(directive.info().original_id());
  state.layout = decode_layout(directive.info().layout());
  state.is_replication_deferred = directive.info().settings().is_replication_deferred();
  state.highest_committed_epoch = directive.highest_committed_epoch();
  if (const auto& epochs = directive.info().open_epochs(); !epochs.empty()) {
    state.first_unpublished_epoch = epochs[0];
  }
  state.retained_epochs.assign(directive.retained_epochs().begin(),
                               directive.retained_epochs().end());
  state.uncharged_epochs.assign(directive.uncharged_epochs().begin(),
                                directive.uncharged_epochs().end());
  for (const auto& range : directive.aborted_epochs()) {
    state.aborted_ranges[range.first()] = range.last();
  }
  for (const auto& seal : directive.seals()) state.seals[seal.epoch()] = seal;
  for (const auto& history : directive.groups()) {
    state.histories[GroupId(history.group())] = history;
  }
  state.groups_token = directive.groups_token();
  return state;
}

}  // namespace

bool ContainerState::is_aborted(EpochNumber epoch) const {
  const auto next = aborted_ranges.upper_bound(epoch);
  return next != aborted_ranges.begin() && epoch <= std::prev(next)->second;
}

bool ContainerState::is_retained(EpochNumber epoch) const {
  return std::ranges::binary_search(retained_epochs, epoch);
}

EpochNumber ContainerState::get_published_epoch() const {
  if (!first_unpublished_epoch) return highest_committed_epoch;
  const auto next = std::ranges::lower_bound(retained_epochs, *first_unpublished_epoch);
  return next == retained_epochs.begin() ? 0 : *std::prev(next);
}

const wire::GroupHistory& ContainerState::get_history(GroupId group) const {
  const auto found = histories.find(group);
  return found == histories.end() ? wire::GroupHistory::default_instance() : found->second;
}

std::map<GroupId, uint64_t> ContainerState::list_loss_counts() const {
  std::map<GroupId, uint64_t> counts;
  for (const auto& [group, history] : histories) {
    if (history.has_accepted_losses()) counts[group] = history.accepted_losses().count();
  }
  return counts;
}

const wire::GroupHistory::Commit* find_next_commit(const wire::GroupHistory& history,
                                                   EpochNumber epoch) {
  const auto& commits = history.digests();
  const auto next = std::partition_point(
      commits.begin(), commits.end(), [&](const auto& commit) { return commit.epoch() <= epoch; });
  return next == commits.end() ? nullptr : &*next;
}

const wire::GroupHistory::Commit* find_missed_commit(const wire::GroupHistory& history,
                                                     EpochNumber installed_through) {
  if (installed_through < history.missed().digest_floor()) return nullptr;
  return find_next_commit(history.missed(), installed_through);
}

bool is_listed_commit(const wire::GroupHistory& history, EpochNumber epoch) {
  const auto* commit = find_next_commit(history, epoch - 1);
  return commit != nullptr &&
         (commit->epoch() == epoch || epoch > get_known_epoch(history, /*committed_epoch=*/epoch));
}

bool is_complete_through(const wire::GroupHistory& history, EpochNumber installed_through,
                         EpochNumber epoch) {
  if (installed_through >= epoch) return true;
  if (installed_through < history.digest_floor()) {
    const auto* missed = find_missed_commit(history, installed_through);
    return missed != nullptr && missed->epoch() > epoch;
  }
  const auto* next = find_next_commit(history, installed_through);
  return next == nullptr || next->epoch() > epoch;
}

bool has_missed_loss(const wire::GroupHistory& history, const storage::ReplicaState& state,
                     EpochNumber epoch) {
  const wire::AcceptedLosses& losses = history.accepted_losses();
  if (state.loss_count >= losses.count()) return false;
  // The epochs of earlier acceptances are not recorded.
  return epoch >
         (state.loss_count + 1 == losses.count() ? losses.last_epoch() : state.installed_through);
}

bool ClusterState::has_omitted_groups(const wire::Directive& directive) const {
  return std::ranges::all_of(directive.containers(), [this](const auto& container) {
    const ContainerState* state = find_container(ContainerId(container.container()));
    return !container.omits_groups() || (state && state->groups_token == container.groups_token());
  });
}

bool ClusterState::apply_container(const wire::ContainerDirective& directive, bool follows_outage) {
  const auto [entry, is_new] = containers_.try_emplace(ContainerId(directive.container()));
  ContainerState previous = std::exchange(entry->second, decode_container(directive));
  ContainerState& state = entry->second;
  if (directive.omits_groups()) state.histories = std::move(previous.histories);
  const bool has_missed_commit =
      follows_outage && state.highest_committed_epoch > previous.highest_committed_epoch;
  state.outage_epoch = has_missed_commit ? state.highest_committed_epoch : previous.outage_epoch;
  const auto get_epochs = [](const ContainerState& container) {
    return std::tie(container.highest_committed_epoch, container.retained_epochs,
                    container.uncharged_epochs, container.aborted_ranges);
  };
  return is_new || !directive.groups().empty() || state.groups_token != previous.groups_token ||
         get_epochs(state) != get_epochs(previous) || !state.seals.empty() ||
         !previous.seals.empty();
}

std::vector<ContainerId> ClusterState::apply_directive(const wire::Directive& directive,
                                                       bool follows_outage) {
  is_synchronized_ = true;
  log_index_ = directive.log_index();
  if (directive.has_map_delta()) apply_delta(directive.map_delta());
  if (directive.has_map()) apply_map(directive.map());
  if (directive.is_complete()) {
    std::set<ContainerId> ids;
    for (const auto& container : directive.containers()) ids.emplace(container.container());
    std::erase_if(containers_, [&](const auto& entry) { return !ids.contains(entry.first); });
    deleted_since_complete_directive_.clear();
    credentials_.clear();
    next_container_at_complete_directive_ = directive.next_container();
  }
  std::vector<ContainerId> changed_containers;
  for (const auto& container : directive.containers()) {
    if (apply_container(container, follows_outage))
      changed_containers.emplace_back(container.container());
  }
  for (const uint64_t container : directive.deleted_containers()) {
    containers_.erase(ContainerId(container));
    deleted_since_complete_directive_.insert(container);
  }
  min_credential_ = directive.min_credential();
  next_credential_ = directive.next_credential();
  for (const auto& credential : directive.credentials()) credentials_[credential.id()] = credential;
  revoked_.insert(directive.revoked_credentials().begin(), directive.revoked_credentials().end());
  if (!directive.keeps_suspected_servers()) {
    suspected_ = {directive.suspected_servers().begin(), directive.suspected_servers().end()};
    slow_servers_ = {directive.slow_servers().begin(), directive.slow_servers().end()};
  }
  return changed_containers;
}

void ClusterState::apply_map(const wire::ClusterMap& map) {
  const uint32_t group_count = count_groups(map);
  assignments_.clear();
  slots_.clear();
  for (const GroupId group : list_ids<GroupId>(group_count)) {
    update_group(group, map.has_packed_groups() ? unpack_group(map, group.value)
                                                : map.groups(static_cast<int>(group.value)));
  }
  map_ = map;
  map_.clear_groups();
  map_.clear_packed_groups();
  map_.mutable_packed_groups()->set_group_count(group_count);
}

void ClusterState::apply_delta(wire::ClusterMapDelta delta) {
  for (const auto& group : delta.groups()) update_group(GroupId(group.id()), group.entry());
  delta.clear_groups();
  apply_map_delta(delta, map_);
}

void ClusterState::update_group(GroupId group, const wire::GroupEntry& entry) {
  const auto member = std::ranges::find(entry.members(), self_.value, &wire::Member::server);
  if (member != entry.members().end()) {
    assignments_[group] = member->assignment();
    slots_[group.value] = member->slot();
  } else {
    assignments_.erase(group);
    slots_.erase(group.value);
  }
  if (is_member(group) || groups_.contains(group)) groups_[group] = entry;
}

const wire::GroupEntry& ClusterState::get_group(GroupId group) const {
  const wire::GroupEntry* entry = find_or_null(groups_, group);
  return entry ? *entry : wire::GroupEntry::default_instance();
}

const ContainerState* ClusterState::find_container(ContainerId container) const {
  const auto found = containers_.find(container);
  return found == containers_.end() ? nullptr : &found->second;
}

uint64_t ClusterState::get_loss_count(ReplicaId replica) const {
  const ContainerState* container = find_container(replica.container);
  return container ? container->get_history(replica.group).accepted_losses().count() : 0;
}

std::optional<uint32_t> ClusterState::find_slot(GroupId group) const {
  const uint32_t* const slot = find_or_null(slots_, group.value);
  return slot != nullptr ? std::optional(*slot) : std::nullopt;
}

std::optional<uint32_t> ClusterState::find_coded_slot(GroupId group) const {
  return is_member(group) && get_layout(map_, group).is_coded() ? find_slot(group) : std::nullopt;
}

bool ClusterState::is_peer(GroupId group, ServerId server) const {
  return server != self_ && is_member(group) &&
         std::ranges::count(get_group(group).members(), server.value, &wire::Member::server) != 0;
}

CredentialCheck ClusterState::make_check(const Principal& principal) const {
  return {principal, find_or_null(credentials_, principal.credential_id), [this](uint64_t id) {
            const ContainerState* container = find_container(ContainerId(id));
            return container ? &container->name : nullptr;
          }};
}

Status ClusterState::check_request(const Principal& principal, const wire::Message& request,
                                   uint64_t unix_ms) const {
  if (principal.access == Access::kCluster) return {};
  const uint64_t id = principal.credential_id;
  const CredentialCheck check = make_check(principal);
  if (id < min_credential_ || revoked_.contains(id)) return check.make_denial("is revoked");
  RETURN_IF_ERROR(check.check_permission(request));
  if (check.credential) {
    const uint64_t expiry_unix_ms = check.credential->expiry_unix_ms();
    if (expiry_unix_ms != 0 && unix_ms >= expiry_unix_ms) return check.make_denial("has expired");
  } else if (id < next_credential_) {
    if (principal.container.value == 0 || !is_deleted(principal.container))
      return check.make_denial("has ended");
    return make_error(ErrorCode::kNotFound, "container {} was deleted", principal.container);
  } else if (principal.container.value == 0 && principal.access != Access::kMonitor) {
    return make_error(ErrorCode::kUnavailable, "server {} does not know credential {} yet", self_,
                      id);
  }
  return {};
}

Status ClusterState::check_container_access(const Principal& principal,
                                            ContainerId container) const {
  if (principal.access == Access::kCluster) return {};
  const CredentialCheck check = make_check(principal);
  const auto is_covered = [&](ContainerId id) {
    if (principal.container.value != 0) return id == principal.container;
    return check.credential && std::ranges::count(check.credential->containers(), id.value) != 0;
  };
  const ContainerState* state = find_container(container);
  if (is_covered(container) || (state != nullptr && is_covered(state->original_id))) return {};
  if (state == nullptr && !is_deleted(container)) {
    return make_error(ErrorCode::kUnavailable, "server {} does not know container {} yet", self_,
                      container);
  }
  return check.make_container_denial();
}

bool ClusterState::is_deleted(ContainerId container) const {
  return !containers_.contains(container) &&
         (container.value < next_container_at_complete_directive_ ||
          deleted_since_complete_directive_.contains(container.value));
}

}  // namespace epochstore::server
