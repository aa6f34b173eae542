#include "coordinator/leader/server_sessions.h"

#include <array>

#include "common/hash.h"
#include "common/lookup.h"
#include "coordinator/state/witness_set.h"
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
// A rebuild of the log needs those that a server's record lags behind the newest one.
constexpr size_t kRecordedCommitRangeCount = 16;

// An unknown field has the same bytes on the wire as the typed one, and lets all recipients share
// one serialization.
void add_encoded_field(google::protobuf::Message& message, int field_number,
                       std::string_view encoded) {
  message.GetReflection()
      ->MutableUnknownFields(&message)
      ->AddLengthDelimited(field_number)
      ->assign(encoded);
}

// A container can retain thousands of epochs, so only the witnesses record all of their times.
void add_commit_times(const Container& container, bool is_witness,
                      wire::ContainerDirective& output) {
  const auto& times = container.get_retention().get_commit_times();
  for (auto time = times.lower_bound(is_witness ? 0 : container.get_committed_epoch());
       time != times.end(); ++time) {
    *output.add_commit_times() = time->second;
  }
}

std::string_view view_bytes(const auto& values) {
  return {reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()};
}

// The token depends only on the state, so another leader or a restored log accepts it exactly if it
// has the same commits. It ignores the digests of the newest epoch: a server holds that epoch
// whether or not they are listed, and is not told of their removal.
uint64_t compute_groups_token(uint64_t log_id, const Container& container,
                              const std::vector<GroupId>& groups) {
  const EpochNumber epoch = container.get_committed_epoch();
  const Digest& total = container.get_total_digest();
  const std::array<uint64_t, 5> values = {log_id, epoch, total.sum.high, total.sum.low,
                                          container.get_histories().count_digests_below(epoch)};
  return compute_hash64(view_bytes(values), compute_hash64(view_bytes(groups))) | 1;
}

}  // namespace

void ServerSessions::open_session(ServerId server, ConnectionId connection) {
  const Membership& membership = context_.get_membership();
  sessions_[server] = {connection, membership.get_process(server).incarnation(),
                       membership.get_map().version()};
  servers_[connection] = server;
}

void ServerSessions::erase_session(ServerId server) {
  if (const auto session = sessions_.extract(server)) servers_.erase(session.mapped().connection);
}

void ServerSessions::close_all_connections() {
  for (const auto& [connection, server] : servers_) {
    context_.connections.close_connection(connection);
  }
}

std::optional<ServerId> ServerSessions::find_server(ConnectionId connection) const {
  const ServerId* server = find_or_null(servers_, connection);
  return server ? std::optional(*server) : std::nullopt;
}

std::optional<ConnectionId> ServerSessions::find_connection(ServerId server) const {
  const Session* session = find_or_null(sessions_, server);
  return session ? std::optional(session->connection) : std::nullopt;
}

bool ServerSessions::is_current(ServerId server) const {
  const Session* session = find_or_null(sessions_, server);
  return session &&
         session->incarnation == context_.get_membership().get_process(server).incarnation();
}

bool ServerSessions::has_unread_report(ServerId server) const {
  const Channel* channel = context_.connections.find_channel(sessions_.at(server).connection);
  return channel && channel->has_unread_input();
}

wire::Message ServerSessions::make_complete_directive(const wire::RegisterServerRequest& request) {
  const ServerId server(request.server());
  auto& tokens = sessions_.at(server).groups_tokens;
  tokens.clear();
  for (int index = 0;
       index < std::min(request.token_containers_size(), request.groups_tokens_size()); ++index) {
    tokens[request.token_containers(index)] = request.groups_tokens(index);
  }
  Session everything{.incarnation = sessions_.at(server).incarnation,
                     .map_version = request.map_version()};
  for (const auto& [id, container] : context_.state.get_containers()) {
    everything.changed_containers.insert(id);
    sessions_.at(server).snapshot_cursors[id].clear();
  }
  for (const auto& [id, credential] : context_.state.get_credentials()) {
    if (credential.is_revoked()) everything.revoked_credentials.push_back(id);
  }
  return make_directive(server, everything, /*is_complete=*/true);
}

wire::Message ServerSessions::make_map_response(const wire::GetClusterMapRequest& request) {
  const uint64_t known_version = request.known_version();
  wire::Message message;
  if (map_changes_.can_make_delta(known_version)) {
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

void ServerSessions::publish_changes(const Changes& changes, bool has_map_changed) {
  map_changes_.record_map(context_.get_membership().get_map());
  is_after_decision_ |= !changes.decided_epochs.empty() || !changes.trimmed_containers.empty();
  for (const uint64_t container : changes.containers) publish_container(container);
  for (const uint64_t container : changes.trimmed_containers) {
    for (auto& [server, session] : sessions_) {
      session.trimmed_containers.insert(container);
      request_directive(server);
    }
  }
  for (const uint64_t container : changes.snapshot_containers) {
    for (auto& [server, session] : sessions_) session.snapshot_cursors[container].clear();
  }
  for (const ServerId server : changes.servers) {
    for (const auto& [id, container] : context_.state.get_containers()) {
      publish_container(id, server);
    }
  }
  if (!has_map_changed && changes.revoked_credentials.empty()) return;
  for (auto& [server, session] : sessions_) {
    std::ranges::copy(changes.revoked_credentials, std::back_inserter(session.revoked_credentials));
    request_directive(server);
  }
}

void ServerSessions::publish_container(uint64_t container) {
  for (const auto& [server, session] : sessions_) publish_container(container, server);
}

void ServerSessions::publish_container(uint64_t container, ServerId server) {
  Session* session = find_or_null(sessions_, server);
  if (!session) return;
  session->changed_containers.insert(container);
  request_directive(server);
}

void ServerSessions::request_directive(ServerId server) {
  pending_servers_.insert(server);
  schedule_directives();
}

void ServerSessions::request_report(ServerId server) {
  sessions_.at(server).needs_report = true;
  request_directive(server);
}

void ServerSessions::request_revision_record(ServerId server) {
  sessions_.at(server).needs_revision_record = true;
  urgent_servers_.insert(server);
  request_directive(server);
}

void ServerSessions::handle_tick() {
  const bool has_suspicion_changed =
      published_suspected_servers_ != monitor_.get_suspected_servers();
  published_suspected_servers_ = monitor_.get_suspected_servers();
  const bool is_page_due = context_.get_time() >= next_page_time_;
  if (is_page_due) next_page_time_ = context_.get_time() + context_.settings.heartbeat_interval;
  for (const auto& [server, session] : sessions_) {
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
  for (const ServerId server : std::exchange(urgent_servers_, {})) {
    if (pending_servers_.erase(server) != 0) send_directive(server);
  }
  size_t count =
      std::min(pending_servers_.size(), is_after_decision_ ? kDirectivesPerIterationAfterDecision
                                                           : kMaxDirectivesPerIteration);
  for (size_t byte_count = 0; count > 0 && byte_count < kMaxDirectiveBytesPerIteration; --count) {
    auto next = pending_servers_.upper_bound(last_served_server_);
    if (next == pending_servers_.end()) next = pending_servers_.begin();
    last_served_server_ = pending_servers_.extract(next).value();
    byte_count += send_directive(last_served_server_);
  }
  is_after_decision_ &= !pending_servers_.empty();
  schedule_directives();
}

size_t ServerSessions::send_directive(ServerId server) {
  Session* session = find_or_null(sessions_, server);
  ConnectionTable& connections = context_.connections;
  if (!session || !connections.is_open(session->connection)) return 0;
  if (session->needs_report) monitor_.expect_report(server);
  session->is_deferred = connections.get_queued_bytes(session->connection) > kMaxQueuedBytes;
  if (session->is_deferred) {
    context_.increment_metric("deferred_directives_total");
    return 0;
  }
  const std::vector<std::string> pages =
      encode_directive_pages(make_directive(server, *session, /*is_complete=*/false));
  connections.send_pages(session->connection, /*request_id=*/0, pages);
  session->map_version = context_.get_membership().get_map().version();
  session->changed_containers.clear();
  session->trimmed_containers.clear();
  session->revoked_credentials.clear();
  session->needs_report = session->needs_revision_record = false;
  return (pages.size() - 1) * kControlPageBytes + pages.back().size();
}

wire::Message ServerSessions::make_directive(ServerId server, const Session& session,
                                             bool is_complete) {
  wire::Message message;
  wire::Directive& directive = *message.mutable_directive();
  directive.set_log_index(context_.applied_index);
  directive.set_is_complete(is_complete);
  directive.set_requests_report(session.needs_report);
  directive.set_requests_revision_record(session.needs_revision_record);
  directive.set_incarnation(session.incarnation);
  directive.set_next_container(context_.state.get_next_container());
  *directive.mutable_revision() = context_.state.get_revision();
  directive.set_min_credential(context_.state.get_min_credential());
  directive.set_next_credential(context_.state.get_next_credential());
  if (session.map_version != context_.get_membership().get_map().version()) {
    if (!is_complete && map_changes_.can_make_delta(session.map_version)) {
      add_encoded_field(directive, wire::Directive::kMapDeltaFieldNumber,
                        encode_map_delta(session.map_version));
    } else {
      add_encoded_field(directive, wire::Directive::kMapFieldNumber,
                        encode_map(/*is_packed=*/true));
    }
  }
  auto entries = take_snapshot_pages(sessions_.at(server));
  for (const uint64_t id : session.changed_containers) entries.try_emplace(id);
  for (const uint64_t id : session.trimmed_containers) {
    if (!entries.contains(id)) entries[id].set_has_only_retained_epochs(true);
  }
  for (auto& [id, entry] : entries) {
    if (const Container* container = find_or_null(context_.state.get_containers(), id)) {
      fill_container(server, *container, entry);
      *directive.add_containers() = std::move(entry);
    } else {
      directive.add_deleted_containers(id);
      sessions_.at(server).groups_tokens.erase(id);
    }
  }
  for (const uint64_t id : session.revoked_credentials) directive.add_revoked_credentials(id);
  for (const ServerId id : monitor_.get_suspected_servers())
    directive.add_suspected_servers(id.value);
  return message;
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
    page.set_has_later_snapshots(next != snapshots.end());
    if (next != snapshots.end()) cursors[cursor.key()] = next->first;
  }
  return pages;
}

void ServerSessions::fill_container(ServerId server, const Container& container,
                                    wire::ContainerDirective& output) {
  output.set_container(container.get_id());
  for (const EpochNumber epoch : container.get_retention().list_retained_epochs()) {
    output.add_retained_epochs(epoch);
  }
  for (const EpochNumber epoch : container.get_retention().list_uncharged_epochs()) {
    output.add_uncharged_epochs(epoch);
  }
  if (output.has_only_retained_epochs()) return;
  output.set_highest_committed_epoch(container.get_committed_epoch());
  for (auto& range : container.get_outcomes().list_aborted_above(container.get_committed_epoch())) {
    *output.add_aborted_epochs() = std::move(range);
  }
  add_groups(server, container, output);
  add_seals_(server, container, output);

  *output.mutable_info() = container.get_info();
  add_commit_times(container, is_witness(context_.get_membership().get_map(), server), output);
  *output.mutable_total() = encode_digest(container.get_total_digest());
  for (auto& range : container.get_outcomes().list_committed_ranges(kRecordedCommitRangeCount)) {
    *output.add_committed_epochs() = std::move(range);
  }
}

void ServerSessions::add_groups(ServerId server, const Container& container,
                                wire::ContainerDirective& output) {
  const std::vector<GroupId>& groups = context_.get_membership().get_groups_of(server);
  const uint64_t token =
      compute_groups_token(context_.state.get_revision().log_id(), container, groups);
  auto& tokens = sessions_.at(server).groups_tokens;
  if (const uint64_t* known_token = find_or_null(tokens, container.get_id());
      known_token && *known_token == token) {
    output.set_groups_token(token);
    output.set_omits_groups(true);
    return;
  }
  const GroupHistories& histories = container.get_histories();
  for (const GroupId group : groups) {
    const GroupHistories::Entry* entry = histories.find_entry(group);
    if (!entry) continue;
    output.set_groups_token(token);
    add_encoded_field(output, wire::ContainerDirective::kGroupsFieldNumber,
                      histories.get_encoded_history(*entry));
  }
  if (output.groups_token() == 0) {
    tokens.erase(container.get_id());
  } else {
    tokens[container.get_id()] = token;
  }
}

}  // namespace epochstore::coordinator
