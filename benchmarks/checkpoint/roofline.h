#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

struct RooflineOptions {
  std::filesystem::path directory = "/var/tmp";
  uint64_t disk_bytes = uint64_t{8} << 30;  // 0 omits the disk.
  double disk_seconds = 0;  // Of sustained rewriting. 0: the fastest of three passes counts.
  uint32_t thread_count = 12;
  std::vector<std::string> addresses;  // One per host. Empty omits the network.
  uint32_t host_index = 0;
  double network_seconds = 10;
  uint64_t exchange_bytes = 0;  // What each host sends and stores in the exchange. 0 omits it.
  double timeout_seconds = 120;
  bool should_print_json = false;
};

// Measures this host's disk in `directory`, and its share of all-to-all TCP traffic.
Result<Json> measure_roofline(const RooflineOptions& options,
                              const std::filesystem::path& directory);

}  // namespace epochstore::bench
