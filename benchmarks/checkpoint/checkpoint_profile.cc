#include "benchmarks/checkpoint/checkpoint_profile.h"

#include <algorithm>

namespace epochstore::bench {
namespace {

// Read requests and heartbeats keep arriving, so a server is idle after this share of its bytes.
constexpr double kIdleByteFraction = 0.995;

constexpr std::pair<const char*, double RoleUsage::*> kServerFields[] = {
    {"received_bytes", &RoleUsage::received_bytes},
    {"relayed_bytes", &RoleUsage::relayed_bytes},
    {"message_count", &RoleUsage::message_count},
    {"overdue_transfer_count", &RoleUsage::overdue_transfer_count},
    {"overflow_count", &RoleUsage::overflow_count},
    {"cpu_seconds", &RoleUsage::cpu_seconds}};

Json describe_server(uint32_t server, std::span<const UsageSample> samples, double start_time) {
  const auto get_increase = [&](const UsageSample& sample, double RoleUsage::* field) {
    return sample.by_server.at(server).*field - samples.front().by_server.at(server).*field;
  };
  const double total_bytes = get_increase(samples.back(), &RoleUsage::received_bytes);
  const auto idle_sample = std::ranges::find_if(samples, [&](const UsageSample& sample) {
    return get_increase(sample, &RoleUsage::received_bytes) >= kIdleByteFraction * total_bytes;
  });
  const double idle_time = idle_sample != samples.end() ? idle_sample->time : start_time;
  Json record{{"server", server}, {"idle_seconds", std::max(idle_time - start_time, 0.0)}};
  for (const auto& [name, field] : kServerFields)
    record[name] = get_increase(samples.back(), field);
  return record;
}

// Adds `records`, the last one to go idle first, and a summary of their times.
void add_links(Json& profile, const std::string& role, std::vector<Json> records) {
  const auto get_seconds = [](const Json& record) { return record["idle_seconds"].get<double>(); };
  std::ranges::sort(records, std::greater(), get_seconds);
  std::vector<double> seconds(records.size());
  std::ranges::transform(records, seconds.begin(), get_seconds);
  profile[role + "_idle_seconds"] = summarize_values(seconds);
  profile[role + "s"] = std::move(records);
}

}  // namespace

Json describe_checkpoint_links(const StepMeasurement& step, std::span<const UsageSample> timeline) {
  const auto find_next_sample = [&](double time) {
    return std::ranges::upper_bound(timeline, time, {}, &UsageSample::time);
  };
  const std::span samples(find_next_sample(step.start_time) - 1, find_next_sample(step.end_time));
  std::vector<Json> servers;
  for (const auto& [server, usage] : samples.front().by_server) {
    servers.push_back(describe_server(server, samples, step.start_time));
  }
  std::vector<Json> hosts;
  for (const auto& [index, host] : step.hosts) {
    hosts.push_back({{"host", index},
                     {"idle_seconds", host.acknowledgement_seconds},
                     {"user_bytes", host.user_bytes}});
  }
  Json profile;
  add_links(profile, "server", std::move(servers));
  add_links(profile, "host", std::move(hosts));
  return profile;
}

}  // namespace epochstore::bench
