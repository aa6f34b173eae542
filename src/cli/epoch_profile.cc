#include "cli/epoch_profile.h"

#include "cli/session.h"

namespace epochstore::cli {
namespace {

double to_seconds(uint64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

Json describe_cost(const wire::WriteCost& cost, uint32_t rank_count) {
  return {{"server_wait_seconds",
           rank_count != 0 ? Json(to_seconds(cost.server_wait_ms() / rank_count)) : Json()},
          {"logical_bytes", cost.logical_bytes()},
          {"stored_bytes", cost.stored_bytes()}};
}

Json describe_join(const wire::EpochProfile::Rank& rank) {
  return {{"rank", rank.rank()},
          {"host", rank.host()},
          {"pid", rank.pid()},
          {"join_seconds", to_seconds(rank.join_ms())}};
}

Json describe_ranks(const wire::EpochProfile& profile) {
  Json ranks = Json::array();
  for (const auto& rank : profile.slowest_ranks()) {
    ranks.push_back(describe_join(rank));
    ranks.back()["finish_seconds"] = to_seconds(rank.finish_ms());
    ranks.back().update(describe_cost(rank.cost(), 1));
  }
  return ranks;
}

Json describe_hosts(const wire::EpochProfile& profile) {
  Json hosts = Json::array();
  for (const auto& host : profile.slowest_hosts()) {
    hosts.push_back(
        {{"host", host.host()},
         {"joined_count", host.joined_count()},
         {"finished_count", host.finished_count()},
         {"finish_seconds",
          host.finished_count() != 0 ? Json(to_seconds(host.last_finish_ms())) : Json()}});
    hosts.back().update(describe_cost(host.cost(), host.finished_count()));
  }
  return hosts;
}

Json describe_servers(const wire::ServerProfiles& profiles) {
  Json servers = Json::array();
  for (const auto& server : profiles.slowest()) {
    servers.push_back(
        {{"server", cluster::get_node_name({cluster::Role::kServer, server.server()})},
         {"backlog_seconds", to_seconds(server.backlog_ms())},
         {"unresponsive_seconds", to_seconds(server.unresponsive_ms())},
         {"seal_seconds", to_seconds(server.seal_ms())},
         {"has_sealed", server.has_seal_report()},
         {"received_bytes", server.received_bytes()}});
  }
  return servers;
}

}  // namespace

std::array<std::pair<std::string_view, double>, 4> list_phases(const wire::EpochProfile& profile) {
  return {{{"join", to_seconds(profile.join_ms())},
           {"write", to_seconds(profile.write_ms())},
           {"queue", to_seconds(profile.queue_ms())},
           {"certify", to_seconds(profile.certify_ms())}}};
}

Json describe_profile(const wire::EpochInfo& epoch) {
  const wire::EpochProfile& profile = epoch.profile();
  const wire::ServerProfiles& servers = profile.servers();
  Json record = {{"total_seconds", to_seconds(profile.join_ms() + profile.write_ms() +
                                              profile.queue_ms() + profile.certify_ms())}};
  for (const auto& [name, seconds] : list_phases(profile)) {
    record[fmt::format("{}_phase_seconds", name)] = seconds;
  }
  record["median_finish_seconds"] =
      profile.has_median_finish_ms() ? Json(to_seconds(profile.median_finish_ms())) : Json();
  record.update(describe_cost(profile.cost(), epoch.finished_count()));
  record["has_leader_changed"] =
      profile.has_servers() ? Json(servers.has_leader_changed()) : Json();
  record["down_server_count"] = profile.has_servers() ? Json(servers.down_count()) : Json();
  record["last_joined_rank"] =
      profile.has_last_joined_rank() ? describe_join(profile.last_joined_rank()) : Json();
  record["slowest_ranks"] = describe_ranks(profile);
  record["slowest_hosts"] = describe_hosts(profile);
  record["slowest_servers"] = profile.has_servers() ? describe_servers(servers) : Json();
  if (!epoch.has_profile()) {
    for (Json& value : record) value = nullptr;
  }
  return record;
}

}  // namespace epochstore::cli
