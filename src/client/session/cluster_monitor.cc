#include "client/session/cluster_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/session/map_response.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"
#include "protocol/packed_map.h"
#include "protocol/timeouts.h"

namespace epochstore::client {
namespace {

constexpr int kHeartbeatsPerLease = 5;

}  // namespace

ClusterMonitor::ClusterMonitor(Runtime& runtime, const Settings& settings,
                               const CoreOptions& options,
                               std::unique_ptr<CoordinatorTransport> transport, Handlers handlers)
    : runtime_(runtime),
      settings_(settings),
      options_(options),
      handlers_(std::move(handlers)),
      transport_(std::move(transport)) {}

Task<Response> ClusterMonitor::call(wire::Message request, wire::Message::BodyCase expected) {
  return call(std::move(request), expected, options_.unreachable_timeout);
}

Task<Response> ClusterMonitor::call(wire::Message request, wire::Message::BodyCase expected,
                                    std::optional<Duration> unreachable_timeout) {
  Completion<Response> completion;
  const CallSequencer::CallId id =
      sequencer_.call(std::move(request), unreachable_timeout, completion.make_callback());
  absl::Cleanup cancel_call = [&] { sequencer_.cancel_call(id); };
  Response response = co_await completion;
  std::move(cancel_call).Cancel();
  if (response.is_ok()) expand_map_delta(map_, response->message);
  if (response.is_ok() && response->message.body_case() != expected) {
    co_return make_error(
        ErrorCode::kVersionMismatch, "the coordinator answered with message type {}; expected {}",
        static_cast<int>(response->message.body_case()), static_cast<int>(expected));
  }
  co_return response;
}

Task<Status> ClusterMonitor::load_map(Duration unreachable_timeout) {
  if (count_all_groups() != 0) co_return Status();
  co_return co_await fetch_map(unreachable_timeout);
}

Task<Status> ClusterMonitor::load_layout(GroupLayout layout) {
  if (!covers_layout(map_, layout)) {
    CO_RETURN_IF_ERROR(co_await fetch_map(options_.unreachable_timeout));
  }
  if (covers_layout(map_, layout)) co_return Status();
  co_return make_error(ErrorCode::kCorruption,
                       "cluster map {} lacks the container's {} groups from group {} on",
                       map_.version(), layout.group_count, layout.first_group);
}

Task<Status> ClusterMonitor::fetch_map(std::optional<Duration> unreachable_timeout) {
  wire::Message request;
  request.mutable_get_cluster_map()->set_known_version(map_.version());
  request.mutable_get_cluster_map()->set_should_pack_groups(true);
  Response response =
      co_await call(std::move(request), wire::Message::kClusterMap, unreachable_timeout);
  CO_RETURN_IF_ERROR(response);
  co_return adopt_map(pack_map(response->message.cluster_map()));
}

Status ClusterMonitor::adopt_map(wire::ClusterMap map) {
  const bool is_first = count_all_groups() == 0;
  if (!is_first && map.version() <= map_.version()) return {};
  const uint32_t group_count = map.packed_groups().group_count();
  if (!is_valid_packed_map(map)) {
    return make_error(ErrorCode::kCorruption, "cluster map {} with {} groups is malformed",
                      map.version(), group_count);
  }
  // A majority restart can lose the addition of a server, to which links and queues still refer.
  for (int index = map.servers_size(); index < map_.servers_size(); ++index) {
    (*map.add_servers() = map_.servers(index)).set_state(wire::ServerEntry::REMOVED);
  }
  map_ = std::move(map);
  unpacked_groups_.clear();
  runtime_.get_metrics().increment("client_map_updates_total");
  handlers_.on_map_change();
  if (is_first) {
    last_heartbeat_time_ = runtime_.get_time();
    schedule_heartbeat();
  }
  return {};
}

const google::protobuf::RepeatedPtrField<wire::Member>& ClusterMonitor::get_members(
    GroupId group) const {
  const auto [entry, is_new] = unpacked_groups_.try_emplace(group.value);
  if (is_new && group.value < count_all_groups()) entry->second = unpack_group(map_, group.value);
  return entry->second.members();
}

bool ClusterMonitor::may_skip(ServerId server, GroupId group) const {
  const auto* const groups = find_or_null(awaited_groups_, server);
  if (groups == nullptr) return false;
  if (!skip_orders_.contains(server)) {
    return !std::binary_search(groups->begin(), groups->end(), group.value);
  }
  const auto get_priority = [&](ServerId id) {
    return std::pair(skip_orders_.at(id),
                     compute_hash64({}, uint64_t{group.value} << 32 | id.value));
  };
  return std::ranges::none_of(get_members(group), [&](const wire::Member& member) {
    const ServerId id(member.server());
    return !member.is_learner() && skip_orders_.contains(id) &&
           get_priority(id) < get_priority(server);
  });
}

void ClusterMonitor::adopt_skip_plan(const wire::HeartbeatResponse& heartbeat) {
  const auto previous_groups = std::exchange(awaited_groups_, {});
  skip_orders_.clear();
  for (const wire::HeartbeatResponse::SlowServer& plan : heartbeat.slow_server_plans()) {
    awaited_groups_.emplace(plan.server(), plan.awaited_groups());
  }
  if (awaited_groups_.empty()) {  // A leader of protocol version 8 sends orders instead.
    for (const uint32_t server : heartbeat.slow_servers()) awaited_groups_[ServerId(server)];
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
    const auto& servers = heartbeat.skipped_servers();
    const auto& orders = heartbeat.skip_orders();
#pragma GCC diagnostic pop
    for (int index = 0; index < std::min(servers.size(), orders.size()); ++index) {
      skip_orders_.emplace(servers[index], orders[index]);
    }
  }
  for (const auto& [server, groups] : awaited_groups_) {
    if (previous_groups.contains(server)) continue;
    runtime_.get_metrics().increment("client_lagging_servers_total");
  }
}

void ClusterMonitor::observe_map_version(uint64_t version) {
  if (version <= map_.version()) return;
  if (std::exchange(is_fetching_map_, true)) {
    deferred_map_version_ = std::max(deferred_map_version_, version);
    return;
  }
  tasks_.spawn(fetch_map(std::nullopt), [this](const Status& status) {
    if (!status.is_ok()) {
      runtime_.log(LogLevel::kWarning, "cannot update cluster map {}: {}", map_.version(),
                   status.to_string());
    }
    is_fetching_map_ = false;
    observe_map_version(std::exchange(deferred_map_version_, 0));
  });
}

void ClusterMonitor::request_refresh() {
  if (!std::exchange(is_refresh_requested_, true)) schedule_heartbeat();
}

void ClusterMonitor::report_silent_server(ServerId server) {
  if (is_suspected(server)) return;
  silent_servers_.insert(server);
  request_refresh();
}

void ClusterMonitor::report_skipped_server(ServerId server, bool has_failed) {
  if (skipped_servers_.emplace(server, has_failed).second) schedule_heartbeat();
}

void ClusterMonitor::set_lease_timeout(std::optional<Duration> writer_timeout) {
  lease_timeout_ = writer_timeout;
  if (writer_timeout) min_lease_timeout_ = std::min(min_lease_timeout_, *writer_timeout);
  schedule_heartbeat();
}

void ClusterMonitor::schedule_heartbeat() {
  if (is_refresh_outstanding_ || (is_periodic_outstanding_ && !is_refresh_requested_)) return;
  const Duration interval = settings_.heartbeat_interval;
  const Timeouts timeouts(settings_);
  Duration period = is_refresh_requested_ ? interval : timeouts.idle_client_heartbeat_interval;
  // The leader applies writer_timeout between the epochs of a run too.
  period = std::min(period, std::max(interval, min_lease_timeout_ / kHeartbeatsPerLease));
  if (!skipped_servers_.empty()) period = std::min(period, timeouts.writer_heartbeat_interval);
  if (lease_timeout_) {
    period = std::min(
        {period, timeouts.writer_heartbeat_interval, *lease_timeout_ / kHeartbeatsPerLease});
  }
  const Duration delay = std::max(Duration{}, last_heartbeat_time_ + period - runtime_.get_time());
  heartbeat_timer_ = runtime_.start_timer(delay, [this] { tasks_.spawn(send_heartbeat()); });
}

Task<> ClusterMonitor::send_heartbeat() {
  const bool is_refresh = std::exchange(is_refresh_requested_, false);
  bool& is_outstanding = is_refresh ? is_refresh_outstanding_ : is_periodic_outstanding_;
  is_outstanding = true;
  last_heartbeat_time_ = runtime_.get_time();
  wire::Message request;
  request.mutable_heartbeat()->set_client_id(options_.process.client_id());
  request.mutable_heartbeat()->set_is_refresh(is_refresh);
  for (const ServerId server : std::exchange(silent_servers_, {}))
    request.mutable_heartbeat()->add_silent_servers(server.value);
  for (const auto& [server, has_failed] : std::exchange(skipped_servers_, {})) {
    wire::HeartbeatRequest& heartbeat = *request.mutable_heartbeat();
    (has_failed ? heartbeat.mutable_skipped_failed_servers()
                : heartbeat.mutable_skipped_slow_servers())
        ->Add(server.value);
  }
  if (handlers_.fill_heartbeat) handlers_.fill_heartbeat(*request.mutable_heartbeat());

  const Response response = co_await call(std::move(request), wire::Message::kHeartbeatResponse);
  is_denied_ = response.status().code() == ErrorCode::kPermissionDenied;
  if (response.is_ok()) {
    const wire::HeartbeatResponse& heartbeat = response->message.heartbeat_response();
    suspected_servers_.clear();
    for (const uint32_t server : heartbeat.suspected_servers()) suspected_servers_.emplace(server);
    adopt_skip_plan(heartbeat);
    observe_map_version(heartbeat.map_version());
  } else if (response.status().code() == ErrorCode::kTimeout && handlers_.on_unreachable) {
    handlers_.on_unreachable(response.status());
  }
  is_outstanding = false;
  schedule_heartbeat();
}

}  // namespace epochstore::client
