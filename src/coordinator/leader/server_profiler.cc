#include "coordinator/leader/server_profiler.h"

#include "common/lookup.h"
#include "protocol/seal_report.h"

namespace epochstore::coordinator {
namespace {

using ServerProfile = wire::ServerProfiles::Server;

constexpr std::chrono::milliseconds kMillisecond(1);

// A server's counters restart with its process.
uint64_t compute_increase(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

// Not 0. Equal for a report that is only repeated, as in a new session.
uint64_t measure_progress(const wire::SealReport& report) {
  uint64_t progress = 1 + report.base_epoch();
  visit_seal_entries(report, [&](const SealEntry& entry) {
    progress += entry.digest.batch_count + entry.is_complete;
  });
  return progress;
}

uint64_t sum_delays(const ServerProfile& server) {
  return server.backlog_ms() + server.unresponsive_ms() + server.seal_ms();
}

std::optional<EpochId> find_decided_epoch(const stored::Command& command) {
  const auto get_id = [](const auto& body) { return EpochId{body.container(), body.epoch()}; };
  if (command.has_commit_epoch()) return get_id(command.commit_epoch());
  if (command.has_abort_epoch()) return get_id(command.abort_epoch());
  const wire::Message& request = command.request().message();
  if (request.has_abort_epoch()) return get_id(request.abort_epoch());
  return std::nullopt;
}

}  // namespace

ServerProfiler::ServerProfiler(LeaderContext& context, const ServerMonitor& monitor,
                               SealedServerSource find_sealed_servers)
    : context_(context), monitor_(monitor), find_sealed_servers_(std::move(find_sealed_servers)) {
  for (const auto& [id, container] : context.state.get_containers()) {
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      epochs_[{id, number}].has_leader_changed = true;
    }
  }
}

void ServerProfiler::record_join(EpochId id) {
  if (epochs_.contains(id) || !context_.state.find_open_epoch(id)) return;
  std::vector<EpochServer>& servers = epochs_[id].servers;
  for (const ServerId server : monitor_.get_server_ids()) {
    servers.push_back({get_counters(server), monitor_.is_suspected(server)});
  }
}

void ServerProfiler::record_report(ServerId id, const wire::ServerReport& report) {
  servers_.resize(monitor_.get_server_count());
  Server& server = servers_[id];
  server.counters = get_counters(id);
  const wire::InboundLoad& load = report.inbound_load();
  if (const std::optional<wire::InboundLoad>& last = server.last_load) {
    server.counters.received_bytes += compute_increase(last->byte_count(), load.byte_count());
    server.counters.backlog_time += std::chrono::microseconds(
        compute_increase(last->backlog_time_us(), load.backlog_time_us()));
  }
  server.last_load = load;
  for (const wire::SealReport& seal : report.seals()) {
    Epoch* epoch = find_or_null(epochs_, EpochId{seal.container(), seal.epoch()});
    if (!epoch) continue;
    epoch->servers.resize(servers_.size());
    EpochServer& entry = epoch->servers[id];
    const uint64_t progress = measure_progress(seal);
    if (std::exchange(entry.seal_progress, progress) != progress) {
      entry.seal_report_unix_ms = context_.runtime.get_unix_milliseconds();
    }
  }
}

void ServerProfiler::handle_changes(const Changes& changes) {
  for (const EpochId& id : changes.decided_epochs) epochs_.erase(id);
}

void ServerProfiler::annotate_command(stored::Command& command) {
  const std::optional<EpochId> id = find_decided_epoch(command);
  Epoch* epoch = id ? find_or_null(epochs_, *id) : nullptr;
  if (!epoch) return;
  // All ranks of a job may request the abort at once, and only the first request takes effect.
  if (command.has_request() && std::exchange(epoch->is_abort_annotated, true)) return;
  if (const std::optional<wire::EpochProfile> profile = describe_profile(*id)) {
    command.mutable_observation()->set_epoch(id->epoch);
    *command.mutable_observation()->mutable_servers() = profile->servers();
  }
}

std::optional<wire::EpochProfile> ServerProfiler::describe_profile(EpochId id) const {
  const Container* container = find_or_null(context_.state.get_containers(), id.container);
  if (!container) return std::nullopt;
  auto profile = container->describe_profile(id.epoch, context_.runtime.get_unix_milliseconds());
  if (const Epoch* epoch = find_or_null(epochs_, id); epoch && profile) {
    *profile->mutable_servers() =
        rank_servers(*epoch, find_sealed_servers_(id), profile->certify_ms());
  }
  return profile;
}

ServerProfiler::Counters ServerProfiler::get_counters(ServerId server) const {
  Counters counters = servers_.contains(server) ? servers_[server].counters : Counters();
  counters.unresponsive_time += monitor_.get_report_delay(server);
  return counters;
}

wire::ServerProfiles ServerProfiler::rank_servers(const Epoch& epoch,
                                                  const ServerMask* sealed_servers,
                                                  uint64_t certify_ms) const {
  wire::ServerProfiles result;
  result.set_has_leader_changed(epoch.has_leader_changed);
  const uint64_t now_ms = context_.runtime.get_unix_milliseconds();
  std::vector<ServerProfile> profiles;
  for (const ServerId id : monitor_.get_server_ids()) {
    if (sealed_servers && !(sealed_servers->contains(id) && (*sealed_servers)[id])) continue;
    if (context_.get_membership().get_groups_of(id).empty()) continue;
    const EpochServer server = epoch.servers.contains(id) ? epoch.servers[id] : EpochServer();
    if (server.was_suspected && !server.seal_report_unix_ms && monitor_.is_suspected(id)) {
      result.set_down_count(result.down_count() + 1);
      continue;
    }
    const Counters end = get_counters(id);
    ServerProfile& profile = profiles.emplace_back();
    profile.set_server(id.value);
    profile.set_received_bytes(end.received_bytes - server.start.received_bytes);
    profile.set_backlog_ms((end.backlog_time - server.start.backlog_time) / kMillisecond);
    // The start of a session resets the delay of the server's report.
    profile.set_unresponsive_ms(
        std::max(end.unresponsive_time - server.start.unresponsive_time, Duration::zero()) /
        kMillisecond);
    const uint64_t report_age_ms =
        now_ms - std::min(server.seal_report_unix_ms.value_or(now_ms), now_ms);
    profile.set_seal_ms(certify_ms - std::min(report_age_ms, certify_ms));
    profile.set_has_seal_report(server.seal_report_unix_ms.has_value());
  }
  keep_slowest(profiles, [](const ServerProfile& left, const ServerProfile& right) {
    return std::pair(sum_delays(right), left.server()) <
           std::pair(sum_delays(left), right.server());
  });
  result.mutable_slowest()->Add(profiles.begin(), profiles.end());
  return result;
}

}  // namespace epochstore::coordinator
