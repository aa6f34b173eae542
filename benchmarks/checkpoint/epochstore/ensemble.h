#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

// Many jobs, each with a container of its own, that checkpoint at once. The payloads are tiny, so
// the load is that of the control plane.
namespace epochstore::bench {

struct EnsembleOptions {
  uint32_t server_count = 12;
  uint32_t group_count = 0;
  std::vector<std::string> codes{"1+2"};
  std::optional<uint32_t> container_group_count;
  uint32_t job_count = 20;
  uint32_t epoch_count = 2;
  uint32_t down_server_count = 1;
  double idle_seconds = 5;
  double timeout_seconds = 600;
  std::filesystem::path directory = "/var/tmp";
  bool should_print_json = false;
};

void add_ensemble_options(CLI::App& command, EnsembleOptions& options);
// Starts a local cluster, prints the report, and returns the exit code.
int run_ensemble_command(const EnsembleOptions& options);

}  // namespace epochstore::bench
