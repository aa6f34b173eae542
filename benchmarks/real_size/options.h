#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace epochstore::rank_benchmark {

struct Options {
  uint32_t rank_count = 8;
  uint64_t rank_bytes = 3'000'000'000;
  uint32_t server_count = 8;
  uint32_t epoch_count = 3;
  double epoch_interval_seconds = 0;
  std::string payload = "random";
  std::string storage = "null";
  std::filesystem::path directory = "/dev/shm";
  std::vector<std::string> container_options;
  size_t write_buffer_bytes = 0;
  bool should_touch_free_memory = false;
  bool should_print_json = false;

  bool has_null_disk() const { return storage == "null"; }
};

}  // namespace epochstore::rank_benchmark
