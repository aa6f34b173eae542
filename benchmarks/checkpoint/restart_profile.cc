#include "benchmarks/checkpoint/restart_profile.h"

#include <fmt/format.h>

#include <algorithm>

#include "benchmarks/checkpoint/report.h"
#include "common/lookup.h"

namespace epochstore::bench {
namespace {

constexpr size_t kListedCount = 5;

Json summarize_distribution(const std::vector<double>& values) {
  Json summary;
  for (const auto& [name, fraction] :
       {std::pair("min", 0.0), std::pair("median", 0.5), std::pair("p90", 0.9),
        std::pair("p99", 0.99), std::pair("max", 1.0)}) {
    summary[name] = find_percentile(values, fraction).value_or(0);
  }
  return summary;
}

// Returns the texts with the lowest keys.
Json list_first_texts(std::vector<std::pair<double, std::string>> entries) {
  std::ranges::sort(entries);
  entries.resize(std::min(entries.size(), kListedCount));
  Json texts = Json::array();
  for (const auto& [key, text] : entries) texts.push_back(text);
  return texts;
}

}  // namespace

void ReadCounterSums::add_arrival(const Arrival& arrival) {
  for (const ReadCounters& counters : arrival.read_counters()) {
    if (counters.scheduler_id() != 0 && !scheduler_ids_.insert(counters.scheduler_id()).second) {
      continue;
    }
    for (const auto& [name, value] : counters.values()) values_[name] += value;
  }
}

void RestartProfile::add_process(const Arrival& arrival) {
  if (!arrival.has_restart_open_seconds()) return;
  for (Durations* durations : {&processes_, &hosts_[arrival.worker_index() % hosts_.size()]}) {
    durations->open_seconds.push_back(arrival.restart_open_seconds());
    durations->total_seconds.push_back(arrival.restart_seconds());
  }
}

Json RestartProfile::list_slowest_hosts() const {
  std::vector<std::pair<double, std::string>> entries;
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const Durations& host = hosts_[index];
    if (host.total_seconds.empty()) continue;
    const double max_seconds = std::ranges::max(host.total_seconds);
    entries.emplace_back(
        -max_seconds,
        fmt::format("host {}: all objects open after {:.2f} s; median {:.2f} s, last {:.2f} s",
                    index, std::ranges::max(host.open_seconds),
                    find_percentile(host.total_seconds, 0.5).value_or(0), max_seconds));
  }
  return list_first_texts(std::move(entries));
}

Json RestartProfile::summarize(const Usage& before, const Usage& after) const {
  Json summary{{"open_seconds", summarize_distribution(processes_.open_seconds)},
               {"process_seconds", summarize_distribution(processes_.total_seconds)},
               {"slowest_hosts", list_slowest_hosts()}};
  for (const auto& [name, value] : final_counters.get_values()) {
    const double* const initial_value = find_or_null(initial_counters.get_values(), name);
    summary[name] = value - (initial_value != nullptr ? *initial_value : 0);
  }
  if (after.by_server.empty()) return summary;

  std::vector<double> sent_bytes;
  std::vector<double> cpu_seconds;
  std::vector<std::pair<double, std::string>> entries;
  for (const auto& [server, usage] : after.by_server) {
    const RoleUsage& initial_usage = before.by_server.at(server);
    sent_bytes.push_back(usage.client_read_bytes - initial_usage.client_read_bytes);
    cpu_seconds.push_back(usage.cpu_seconds - initial_usage.cpu_seconds);
    entries.emplace_back(sent_bytes.back(),
                         fmt::format("server {}: {:.1f} MB, {:.2f} s of CPU", server,
                                     sent_bytes.back() / 1e6, cpu_seconds.back()));
  }
  summary["declined_hedge_count"] =
      after.servers.declined_read_count - before.servers.declined_read_count;
  summary["server_sent_bytes"] = summarize_distribution(sent_bytes);
  summary["server_cpu_seconds"] = summarize_distribution(cpu_seconds);
  summary["slowest_servers"] = list_first_texts(std::move(entries));
  return summary;
}

Json summarize_restart_usage(double client_cpu_seconds, const RoleUsage& before,
                             const RoleUsage& after) {
  return {{"client_cpu_seconds", client_cpu_seconds},
          {"server_cpu_seconds", after.cpu_seconds - before.cpu_seconds},
          {"server_message_count", after.message_count - before.message_count},
          {"sent_bytes", after.client_read_bytes - before.client_read_bytes},
          {"disk_read_bytes", after.disk_read_bytes - before.disk_read_bytes},
          {"disk_request_count", after.disk_request_count - before.disk_request_count}};
}

}  // namespace epochstore::bench
