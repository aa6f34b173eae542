#include <CLI/CLI.hpp>
#include <fstream>
#include <map>
#include <thread>

#include "simulator/seed_runner.h"
#include "simulator/worker_pool.h"

namespace epochstore::simulation {
namespace {

struct Options {
  std::optional<uint64_t> replayed_seed;
  Profile profile = Profile::kGeneral;
  LogOptions log;
  SeedRange seeds{1, 2000};
  unsigned worker_count = std::thread::hardware_concurrency();
  unsigned max_cpu_seconds = 120;
  uint64_t max_failure_count = 20;
  uint64_t determinism_interval = 50;
  std::string required_counters_path;
  bool should_print_counters = false;
};

struct CounterTotal {
  double sum = 0;
  uint64_t seed_count = 0;
};
using CounterTotals = std::map<std::string, CounterTotal>;

SeedResult run_seed_with_determinism_check(uint64_t seed, const Options& options) {
  SeedResult result = run_seed(seed, options.profile, std::nullopt);
  if (result.violation || seed % options.determinism_interval != 0) return result;
  const SeedResult repetition = run_seed(seed, options.profile, std::nullopt);
  if (repetition.trace_hash != result.trace_hash) result.violation = "two runs of the seed differ";
  return result;
}

// The file has one counter name per line, and comments that start with '#'.
bool check_required_counters(const std::string& path, const CounterTotals& totals) {
  bool is_complete = true;
  std::ifstream file(path);
  for (std::string name; std::getline(file, name);) {
    if (name.empty() || name.starts_with('#') || totals.contains(name)) continue;
    fmt::print("no seed incremented the required counter {}\n", name);
    is_complete = false;
  }
  return is_complete;
}

bool run_seed_range(const Options& options) {
  CounterTotals totals;
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  run_seeds_in_processes(
      options.seeds, options.worker_count, options.max_cpu_seconds,
      [&](uint64_t seed) { return run_seed_with_determinism_check(seed, options); },
      [&](uint64_t seed, const SeedResult& result) {
        ++seed_count;
        for (const auto& [name, value] : result.counters) {
          totals[name].sum += value;
          ++totals[name].seed_count;
        }
        if (result.violation) fmt::print("seed {}: {}\n", seed, *result.violation);
        failure_count += result.violation.has_value();
        return failure_count < options.max_failure_count;
      });
  if (options.should_print_counters) {
    for (const auto& [name, total] : totals) {
      fmt::print("{:<64} {:>14.0f} in {} seeds\n", name, total.sum, total.seed_count);
    }
  }
  fmt::print("{} seeds, {} failed\n", seed_count, failure_count);
  return failure_count == 0 && (options.required_counters_path.empty() ||
                                check_required_counters(options.required_counters_path, totals));
}

bool replay_seed(uint64_t seed, const Options& options) {
  const SeedResult result = run_seed(seed, options.profile, options.log);
  fmt::print("seed {}: {} (trace hash {:016x})\n", seed, result.violation.value_or("ok"),
             result.trace_hash);
  return !result.violation;
}

void define_options(CLI::App& application, Options& options) {
  application.option_defaults()->always_capture_default();
  application.add_option("--seed", options.replayed_seed, "Replay one seed with logs");
  const std::map<std::string, LogLevel> log_levels = {{"debug", LogLevel::kDebug},
                                                      {"info", LogLevel::kInfo},
                                                      {"warning", LogLevel::kWarning},
                                                      {"error", LogLevel::kError}};
  application.add_flag("--log-messages", options.log.should_log_messages, "With --seed");
  application.add_option("--log-level", options.log.level, "With --seed")
      ->transform(CLI::CheckedTransformer(log_levels));
  const std::map<std::string, Profile> profiles = {{"general", Profile::kGeneral},
                                                   {"membership", Profile::kMembership},
                                                   {"coded", Profile::kCoded},
                                                   {"sparse", Profile::kSparse}};
  application.add_option("--profile", options.profile, "The mix of workloads and faults")
      ->transform(CLI::CheckedTransformer(profiles));
  application.add_option("--first-seed", options.seeds.first_seed);
  application.add_option("--seed-count", options.seeds.seed_count);
  application.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
  application.add_option("--max-cpu-seconds", options.max_cpu_seconds, "Of one seed")
      ->check(CLI::PositiveNumber);
  application.add_option("--max-failures", options.max_failure_count);
  application
      .add_option("--determinism-interval", options.determinism_interval,
                  "Run multiples of this number twice and compare the traces")
      ->check(CLI::PositiveNumber);
  application
      .add_option("--required-counters", options.required_counters_path,
                  "Fail unless each counter in this file was incremented")
      ->check(CLI::ExistingFile);
  application.add_flag("--print-counters", options.should_print_counters);
}

}  // namespace
}  // namespace epochstore::simulation

int main(int argc, char** argv) {
  namespace simulation = epochstore::simulation;
  CLI::App application("Runs EpochStore's client, server and coordinator under simulated faults");
  simulation::Options options;
  simulation::define_options(application, options);
  CLI11_PARSE(application, argc, argv);
  const bool has_passed = options.replayed_seed
                              ? simulation::replay_seed(*options.replayed_seed, options)
                              : simulation::run_seed_range(options);
  return has_passed ? 0 : 1;
}
