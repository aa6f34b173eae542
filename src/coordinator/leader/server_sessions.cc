#include "coordinator/leader/server_sessions.h"

#include "common/lookup.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/directive_pages.h"
#include "protocol/packed_map.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
// About a millisecond of work, so that a decision reaches the writers without waiting for the
// directives of hundreds of servers. A seal is faster in fewer passes
// (journal/measurements/control-plane-cost.md).
constexpr size_t kDirectivesPerIterationAfterDecision = 16;
constexpr size_t kMaxDirectivesPerIteration = 256;
constexpr size_t kMaxDirectiveBytesPerIteration = size_t{512} << 10;
// Further named snapshots follow once per heartbeat_interval, so they delay no commit.
constexpr size_t kSnapshotPageBytes = kMaxQueuedBytes / 2;
// A server that is further behind gets the whole lists in pages.
constexpr size_t kMaxChangedSnapshotCount = 8192;
// Among more retained epochs, the oldest holds too little of the space for its release to be
// urgent.
constexpr size_t kMaxAnnouncedReleaseCount = 256;

// An unknown field has the same bytes on the wire as the typed one, and lets all recipients share
// one serialization.
void add_encoded_field(google::protobuf::Message& message, int field_number,
                       std::string_view encoded) {
  message.GetReflection()
      ->MutableUnknownFields(&message)
      ->AddLengthDelimited(field_number)
      ->assign(encoded);
}

// A label only words a denial, and 65,536 whole ones would not fit in a directive.
wire::CredentialInfo describe_for_server(const wire::CredentialInfo& credential) {
  constexpr size_t kMaxLabelBytes = 64;
  wire::CredentialInfo info;
  info.set_id(credential.id());
  info.set_label(credential.label().substr(0, kMaxLabelBytes));
  *info.mutable_containers() = credential.containers();
  info.set_expiry_unix_ms(credential.expiry_unix_ms());
  return info;
}

}  // namespace

ServerSessions::ServerSessions(LeaderContext& context, ServerMonitor& monitor,
                               const CatalogMonitor& catalogs, SealSource add_seals)
    : context_(context), monitor_(monitor), catalogs_(catalogs), add_seals_(std::move(add_seals)) {
  map_changes_.record_map(context.get_membership().get_map());
  for (const auto& [id, container] : context.state.get_containers()) {
    containers_[id].published_epoch = container.get_published_epoch();
  }
}

ServerSessions::Session* ServerSessions::find_session(ServerId server) {
  return sessions_.contains(server) && sessions_[server] ? &*sessions_[server] : nullptr;
}

const ServerSessions::Session* ServerSessions::find_session(ServerId server) const {
  return sessions_.contains(server) && sessions_[server] ? &*sessions_[server] : nullptr;
}

std::vector<ServerId> ServerSessions::list_session_servers() const {
  std::vector<ServerId> servers;
  for (const ServerId server : sessions_.get_ids()) {
    if (sessions_[server]) servers.push_back(server);
  }
  return servers;
}

void ServerSessions::open_session(ServerId server, ConnectionId connection) {
  const Membership& membership = context_.get_membership();
  sessions_.resize(membership.get_server_count());
  sessions_[server] = Session{connection, membership.get_process(server).incarnation()};
  servers_[connection] = server;
}

void ServerSessions::erase_session(ServerId server) {
  if (!find_session(server)) return;
  servers_.erase(sessions_[server]->connection);
  sessions_[server].reset();
}

void ServerSessions::close_all_connections() {
  for (const ServerId server : list_session_servers()) {
    context_.connections.close_connection(sessions_[server]->connection);
  }
}

std::optional<ServerId> ServerSessions::find_server(ConnectionId connection) const {
  const ServerId* server = find_or_null(servers_, connection);
  return server ? std::optional(*server) : std::nullopt;
}

std::optional<ConnectionId> ServerSessions::find_connection(ServerId server) const {
  const Session* session = find_session(server);
  return session ? std::optional(session->connection) : std::nullopt;
}

bool ServerSessions::is_current(ServerId server) const {
  const Session* session = find_session(server);
  return session &&
         session->incarnation == context_.get_membership().get_process(server).incarnation();
}

bool ServerSessions::has_unread_report(ServerId server) const {
  const Channel* channel = context_.connections.find_channel(sessions_[server].value().connection);
  return channel && channel->has_unread_input();
}

size_t ServerSessions::count_changed_containers(const wire::RegisterServerRequest& request) {
  return encoder_.compare_tokens(request).changed_ids.size();
}

std::vector<std::string> ServerSessions::encode_complete_directive(
    const wire::RegisterServerRequest& request) {
  const ServerId server(request.server());
  Session& session = sessions_[server].value();
  session.map_version = request.map_version();
  session.change_count = change_count_;
  session.sent_containers = {};
  for (int index = 0;
       index < std::min(request.token_containers_size(), request.groups_tokens_size()); ++index) {
    session.sent_containers.groups_tokens[request.token_containers(index)] =
        request.groups_tokens(index);
  }
  session.changed_containers.clear();
  session.changed_snapshots.clear();
  session.snapshot_cursors.clear();
  session.needs_all_containers = false;
  const auto [changed_ids, unchanged_ids] = encoder_.compare_tokens(request);
  for (const uint64_t id : changed_ids) {
    session.changed_containers.insert(session.changed_containers.end(), id);
    session.snapshot_cursors[id].clear();
  }
  for (const auto& [id, credential] : context_.state.get_credentials()) {
    if (credential.is_revoked()) session.revoked_credentials.push_back(id);
    session.changed_credentials.push_back(id);
  }
  wire::Directive directive;
  directive.set_is_complete(true);
  directive.mutable_unchanged_containers()->Add(unchanged_ids.begin(), unchanged_ids.end());
  const auto leaderships = context_.state.get_lineage().list_fork_leaderships(request);
  directive.mutable_fork_leaderships()->Add(leaderships.begin(), leaderships.end());
  return encode_directive(server, session, std::move(directive));
}

wire::Message ServerSessions::make_map_response(const wire::GetClusterMapRequest& request) {
  const uint64_t known_version = request.known_version();
  wire::Message message;
  if (map_changes_.can_make_delta(known_version) && !map_changes_.spans_new_layout(known_version)) {
    add_encoded_field(message, wire::Message::kClusterMapDeltaFieldNumber,
                      encode_map_delta(known_version));
  } else {
    add_encoded_field(message, wire::Message::kClusterMapFieldNumber,
                      encode_map(request.should_pack_groups()));
  }
  return message;
}

const std::string& ServerSessions::encode_map(bool is_packed) {
  const wire::ClusterMap& map = context_.get_membership().get_map();
  EncodedMap& encoded = is_packed ? encoded_packed_map_ : encoded_map_;
  if (std::exchange(encoded.version, map.version()) != map.version()) {
    encoded.bytes = is_packed ? pack_map(map).SerializeAsString() : map.SerializeAsString();
  }
  context_.increment_metric("sent_maps_total");
  return encoded.bytes;
}

const std::string& ServerSessions::encode_map_delta(uint64_t base_version) {
  const std::pair versions(base_version, context_.get_membership().get_map().version());
  if (std::exchange(encoded_delta_versions_, versions) != versions) {
    encoded_delta_ = map_changes_.make_delta(base_version).SerializeAsString();
  }
  context_.increment_metric("sent_map_deltas_total");
  return encoded_delta_;
}

// A parser merges the result into the delta that precedes it.
std::string ServerSessions::encode_new_groups(ServerId server, uint64_t base_version) const {
  if (!map_changes_.spans_new_layout(base_version)) return {};
  const Membership& membership = context_.get_membership();
  wire::ClusterMapDelta delta;
  for (const GroupId id : membership.get_groups_of(server)) {
    if (!membership.get_layouts().back().contains_group(id)) continue;
    wire::ClusterMapDelta::Group& group = *delta.add_groups();
    group.set_id(id.value);
    *group.mutable_entry() = membership.get_group(id);
  }
  return delta.SerializeAsString();
}

void ServerSessions::publish_changes(const Changes& changes, bool has_map_changed) {
  map_changes_.record_map(context_.get_membership().get_map());
  is_after_decision_ |= !changes.decided_epochs.empty() || !changes.trimmed_containers.empty();
  for (const AppliedCommit& commit : changes.commits) {
    const ServerMask& servers = commit.copies.servers;
    auto& overwritten_servers = containers_[commit.id.container].overwritten_servers;
    overwritten_servers[commit.base_epoch].assign(servers.begin(), servers.end());
    if (overwritten_servers.size() > kMaxAnnouncedReleaseCount) {
      overwritten_servers.erase(overwritten_servers.begin());
    }
    request_directives(servers);
  }
  // The trimmed containers are among the published ones.
  for (const auto* ids : {&changes.containers, &changes.published_containers}) {
    for (const uint64_t container : *ids) record_change(container);
  }
  // A reader may use any server, and must not depend on the coordinators once it has its pin.
  for (const auto* ids : {&changes.broadcast_containers, &changes.pinned_containers}) {
    broadcast_changes(*ids);
  }
  broadcast_changes(record_publications(changes));
  if (!changes.snapshot_containers.empty() || !changes.snapshots.empty()) {
    for (const ServerId server : list_session_servers()) {
      record_snapshot_changes(changes, *sessions_[server]);
    }
  }
  for (const ServerId server : changes.servers) {
    Session* session = find_session(server);
    if (!session) continue;
    session->needs_all_containers = true;
    request_directive(server);
  }
  if (!has_map_changed && changes.revoked_credentials.empty() && changes.credentials.empty())
    return;
  for (const ServerId server : list_session_servers()) {
    Session& session = *sessions_[server];
    std::ranges::copy(changes.revoked_credentials, std::back_inserter(session.revoked_credentials));
    std::ranges::copy(changes.credentials, std::back_inserter(session.changed_credentials));
    request_directive(server);
  }
}

void ServerSessions::record_change(uint64_t id) {
  encoder_.record_change(id);
  ContainerChanges& changes = containers_[id];
  changed_containers_.erase(changes.change_number);
  const Container* container = find_or_null(context_.state.get_containers(), id);
  if (!container) {
    containers_.erase(id);
    for (const ServerId server : list_session_servers()) publish_container(id, server);
    return;
  }
  changes.change_number = ++change_count_;
  changes.is_broadcast = false;
  changed_containers_[changes.change_number] = id;
  for (const ServerId server : list_witnesses(context_.get_membership().get_map())) {
    request_directive(server);
  }
  publish_releases(*container);
}

// A takeover pins a commit before its publication.
std::set<uint64_t> ServerSessions::record_publications(const Changes& changes) {
  std::set<uint64_t> ids;
  for (const uint64_t id : changes.published_containers) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    const EpochNumber epoch = container->get_published_epoch();
    const EpochNumber lookup_epoch =
        container->get_info().has_accepted_loss() ? epoch : catalogs_.get_catalog_epoch(id, epoch);
    const EpochNumber needed_epoch =
        std::max(lookup_epoch, container->get_retention().get_newest_held_epoch());
    if (needed_epoch > std::exchange(containers_.at(id).published_epoch, epoch)) ids.insert(id);
  }
  return ids;
}

// A change goes with the directive of its revision, so a witness that confirms it has recorded it.
void ServerSessions::record_snapshot_changes(const Changes& changes, Session& session) const {
  for (const uint64_t id : changes.snapshot_containers) {
    session.snapshot_cursors[id].clear();
    session.sent_containers.retentions.erase(id);  // It has the commit times of its original.
  }
  session.changed_snapshots.insert(changes.snapshots.begin(), changes.snapshots.end());
  if (session.changed_snapshots.size() <= kMaxChangedSnapshotCount &&
      allows_protocol_9(context_.get_membership().get_map())) {
    return;
  }
  for (const auto& [id, name] : std::exchange(session.changed_snapshots, {})) {
    session.snapshot_cursors[id].clear();
  }
}

// One pass over the servers, since a majority restart aborts the epochs of all containers at once.
void ServerSessions::broadcast_changes(const std::set<uint64_t>& containers) {
  uint64_t change_number = 0;
  for (const uint64_t container : containers) {
    ContainerChanges* changes = find_or_null(containers_, container);
    if (!changes || std::exchange(changes->is_broadcast, true)) continue;
    change_number = std::max(change_number, changes->change_number);
  }
  if (change_number == 0) return;
  for (const ServerId server : list_session_servers()) {
    if (sessions_[server]->change_count < change_number) request_directive(server);
  }
}

// The next write may need the space before the next heartbeat.
void ServerSessions::publish_releases(const Container& container) {
  std::erase_if(containers_.at(container.get_id()).overwritten_servers, [&](const auto& entry) {
    const auto& [epoch, servers] = entry;
    if (container.get_retention().is_retained(epoch)) return false;
    request_directives({servers.begin(), servers.end()});
    return true;
  });
}

void ServerSessions::publish_container(uint64_t container) {
  record_change(container);
  broadcast_changes({container});
}

void ServerSessions::publish_container(uint64_t container, const ServerMask& servers) {
  for (const ServerId server : list_servers(servers)) publish_container(container, server);
}

void ServerSessions::publish_container(uint64_t container, ServerId server) {
  Session* session = find_session(server);
  if (!session) return;
  session->changed_containers.insert(container);
  request_directive(server);
}

void ServerSessions::request_directive(ServerId server) {
  pending_servers_.insert(server);
  schedule_directives();
}

void ServerSessions::request_directives(const ServerMask& servers) {
  for (const ServerId server : list_servers(servers)) request_directive(server);
}

void ServerSessions::request_postponed_directive(ServerId server) {
  const Session& session = sessions_[server].value();
  const bool is_behind = session.change_count != change_count_ ||
                         session.revision != context_.state.get_revision().number();
  const Duration interval = context_.timeouts.postponed_directive_interval_per_server *
                            context_.get_membership().get_server_count();
  if (is_behind && context_.get_time() - session.directive_time >= interval) {
    request_directive(server);
  }
}

void ServerSessions::request_container_directives(uint64_t container, const ServerMask& servers) {
  const ContainerChanges* changes = find_or_null(containers_, container);
  if (!changes) return;
  for (const ServerId server : list_servers(servers)) {
    const Session* session = find_session(server);
    if (session && session->change_count < changes->change_number) request_directive(server);
  }
}

void ServerSessions::request_report(ServerId server) {
  sessions_[server].value().needs_report = true;
  request_directive(server);
}

void ServerSessions::request_revision_record(ServerId server) {
  sessions_[server].value().needs_revision_record = true;
  urgent_servers_.insert(server);
  request_directive(server);
}

void ServerSessions::handle_tick() {
  const bool has_suspicion_changed =
      published_suspected_servers_ != monitor_.get_suspected_servers();
  published_suspected_servers_ = monitor_.get_suspected_servers();
  const std::vector<ServerId>& slow_servers =
      monitor_.get_slow_server_detector().get_slow_servers();
  suspicion_change_count_ += has_suspicion_changed;
  if (published_slow_servers_ != slow_servers) {
    ++suspicion_change_count_;
    // A slow server reduces its own background work. The others only choose sources by the set.
    for (const ServerId server : slow_servers) {
      if (std::ranges::count(published_slow_servers_, server) == 0) request_directive(server);
    }
    published_slow_servers_ = slow_servers;
  }
  const bool is_page_due = context_.get_time() >= next_page_time_;
  if (!has_suspicion_changed && !is_page_due) return;
  if (is_page_due) next_page_time_ = context_.get_time() + context_.settings.heartbeat_interval;
  for (const ServerId server : list_session_servers()) {
    const Session& session = *sessions_[server];
    const bool has_backlog = session.is_deferred || !session.snapshot_cursors.empty();
    if (has_suspicion_changed || (is_page_due && has_backlog)) request_directive(server);
  }
}

void ServerSessions::schedule_directives() {
  if (timer_ || pending_servers_.empty()) return;
  timer_ = context_.runtime.start_timer({}, [this] { send_directives(); });
}

// The servers take turns, so that further changes delay none of them indefinitely.
void ServerSessions::send_directives() {
  timer_.reset();
  size_t byte_count = 0;
  while (!urgent_servers_.empty() && byte_count < kMaxDirectiveBytesPerIteration) {
    const ServerId server = urgent_servers_.extract(urgent_servers_.begin()).value();
    if (pending_servers_.erase(server) != 0) byte_count += send_directive(server);
  }
  size_t count =
      std::min(pending_servers_.size(), is_after_decision_ ? kDirectivesPerIterationAfterDecision
                                                           : kMaxDirectivesPerIteration);
  for (; count > 0 && byte_count < kMaxDirectiveBytesPerIteration; --count) {
    auto next = pending_servers_.upper_bound(last_served_server_);
    if (next == pending_servers_.end()) next = pending_servers_.begin();
    last_served_server_ = pending_servers_.extract(next).value();
    byte_count += send_directive(last_served_server_);
  }
  is_after_decision_ &= !pending_servers_.empty();
  schedule_directives();
}

size_t ServerSessions::send_directive(ServerId server) {
  Session* session = find_session(server);
  ConnectionTable& connections = context_.connections;
  if (!session || !connections.is_open(session->connection)) return 0;
  if (session->needs_report) monitor_.expect_report(server);
  session->is_deferred = connections.get_queued_bytes(session->connection) > kMaxQueuedBytes;
  if (session->is_deferred) {
    context_.increment_metric("deferred_directives_total");
    return 0;
  }
  const std::vector<std::string> pages = encode_directive(server, *session, {});
  connections.send_pages(session->connection, /*request_id=*/0, pages);
  return (pages.size() - 1) * kControlPageBytes + pages.back().size();
}

std::vector<std::string> ServerSessions::encode_directive(ServerId server, Session& session,
                                                          wire::Directive directive) {
  const bool is_complete = directive.is_complete();
  directive.set_log_index(context_.applied_index);
  directive.set_requests_report(std::exchange(session.needs_report, false));
  directive.set_requests_revision_record(std::exchange(session.needs_revision_record, false));
  directive.set_incarnation(session.incarnation);
  directive.set_next_container(context_.state.get_next_container());
  *directive.mutable_revision() = context_.state.get_revision();
  directive.set_min_credential(context_.state.get_min_credential());
  directive.set_next_credential(context_.state.get_next_credential());
  if (session.map_version != context_.get_membership().get_map().version()) {
    if (!is_complete && map_changes_.can_make_delta(session.map_version)) {
      add_encoded_field(
          directive, wire::Directive::kMapDeltaFieldNumber,
          encode_map_delta(session.map_version) + encode_new_groups(server, session.map_version));
    } else {
      add_encoded_field(directive, wire::Directive::kMapFieldNumber,
                        encode_map(/*is_packed=*/true));
    }
  }
  session.map_version = context_.get_membership().get_map().version();
  session.directive_time = context_.get_time();
  session.revision = directive.revision().number();
  const uint64_t leadership = directive.revision().leadership();
  if (std::exchange(session.leadership, leadership) != leadership || is_complete) {
    constexpr int kRecordedLeadershipCount = 64;  // About 1 kB.
    const auto leaderships =
        context_.state.get_lineage().list_leaderships(kRecordedLeadershipCount);
    directive.mutable_leaderships()->Add(leaderships.begin(), leaderships.end());
  }
  for (const uint64_t id : std::exchange(session.revoked_credentials, {})) {
    directive.add_revoked_credentials(id);
  }
  for (const uint64_t id : std::exchange(session.changed_credentials, {})) {
    const wire::CredentialInfo* credential = find_or_null(context_.state.get_credentials(), id);
    if (credential) *directive.add_credentials() = describe_for_server(*credential);
  }
  if (std::exchange(session.suspicion_change_count, suspicion_change_count_) ==
          suspicion_change_count_ &&
      !is_complete) {
    directive.set_keeps_suspected_servers(true);
  } else {
    for (const ServerId id : monitor_.get_suspected_servers()) {
      directive.add_suspected_servers(id.value);
    }
    for (const ServerId id : published_slow_servers_) directive.add_slow_servers(id.value);
  }
  const std::vector<std::string> containers = encode_containers(server, session, directive);
  return encode_directive_pages(std::move(directive), containers,
                                allows_protocol_9(context_.get_membership().get_map()));
}

std::vector<std::string> ServerSessions::encode_containers(ServerId server, Session& session,
                                                           wire::Directive& directive) {
  auto entries = take_snapshot_pages(session);
  for (const uint64_t id : std::exchange(session.changed_containers, {})) entries.try_emplace(id);
  if (std::exchange(session.needs_all_containers, false)) {
    for (const auto& [id, container] : context_.state.get_containers()) entries.try_emplace(id);
  }
  for (auto change = changed_containers_.upper_bound(session.change_count);
       change != changed_containers_.end(); ++change) {
    entries.try_emplace(change->second);
  }
  session.change_count = change_count_;
  for (const auto& [id, name] : std::exchange(session.changed_snapshots, {})) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    const auto* snapshot = find_or_null(container->get_retention().get_named_snapshots(), name);
    wire::SnapshotChange& change = *entries[id].add_snapshot_changes();
    if (snapshot) *change.mutable_snapshot() = *snapshot;
    change.mutable_snapshot()->set_name(name);
    change.set_is_deleted(snapshot == nullptr);
  }
  std::vector<std::string> encoded;
  for (auto& [id, entry] : entries) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) {
      directive.add_deleted_containers(id);
      session.sent_containers.groups_tokens.erase(id);
      session.sent_containers.retentions.erase(id);
      continue;
    }
    entry.set_has_later_snapshots(session.snapshot_cursors.contains(id));
    add_seals_(server, *container, entry);
    encoded.push_back(
        encoder_.encode_container(server, *container, std::move(entry), session.sent_containers));
  }
  return encoded;
}

std::map<uint64_t, wire::ContainerDirective> ServerSessions::take_snapshot_pages(
    Session& session) const {
  std::map<uint64_t, wire::ContainerDirective> pages;
  auto& cursors = session.snapshot_cursors;
  for (size_t byte_count = 0; !cursors.empty() && byte_count < kSnapshotPageBytes;) {
    const auto cursor = cursors.extract(cursors.begin());
    const Container* container = find_or_null(context_.state.get_containers(), cursor.key());
    if (!container) continue;
    wire::ContainerDirective& page = pages[cursor.key()];
    wire::PinList& list = *page.mutable_named_snapshots();
    const auto& snapshots = container->get_retention().get_named_snapshots();
    auto next = snapshots.lower_bound(cursor.mapped());
    for (; next != snapshots.end() && byte_count < kSnapshotPageBytes; ++next) {
      byte_count += (*list.add_pins() = next->second).ByteSizeLong();
    }
    page.set_has_earlier_snapshots(!cursor.mapped().empty());
    if (next != snapshots.end()) cursors[cursor.key()] = next->first;
  }
  return pages;
}

}  // namespace epochstore::coordinator
