#include "simulator/worker_pool.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace epochstore::simulation {
namespace {

struct Worker {
  uint64_t seed = 0;
  int result_descriptor = -1;  // An in-memory file, which unlike a pipe never blocks the writer.
};

[[noreturn]] void run_worker(const Worker& worker, rlim_t max_cpu_seconds,
                             const std::function<SeedResult(uint64_t)>& run) {
  const rlimit cpu_limit{max_cpu_seconds, max_cpu_seconds + 1};
  EPOCHSTORE_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0);
  {
    const SeedResult result = run(worker.seed);
    nlohmann::json encoded = {{"counters", result.counters}};
    if (result.violation) encoded["violation"] = *result.violation;
    const std::string text = encoded.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    EPOCHSTORE_CHECK(write(worker.result_descriptor, text.data(), text.size()) == std::ssize(text));
  }
  std::exit(0);  // Not _exit(), which would skip LeakSanitizer.
}

SeedResult read_result(const Worker& worker, int wait_status) {
  std::string text(lseek(worker.result_descriptor, 0, SEEK_END), '\0');
  EPOCHSTORE_CHECK(pread(worker.result_descriptor, text.data(), text.size(), 0) ==
                   std::ssize(text));
  close(worker.result_descriptor);
  if (WIFSIGNALED(wait_status)) {
    return {.violation = fmt::format("the process ended: {}", strsignal(WTERMSIG(wait_status)))};
  }
  if (WEXITSTATUS(wait_status) != 0) {
    return {.violation = fmt::format("the process ended with status {}", WEXITSTATUS(wait_status))};
  }
  const auto encoded = nlohmann::json::parse(text);
  SeedResult result{.counters = encoded.at("counters").get<Metrics::Values>()};
  if (encoded.contains("violation")) result.violation = encoded.at("violation").get<std::string>();
  return result;
}

}  // namespace

void run_seeds_in_processes(SeedRange seeds, unsigned worker_count, unsigned max_cpu_seconds,
                            const std::function<SeedResult(uint64_t)>& run,
                            const std::function<bool(uint64_t, const SeedResult&)>& on_result) {
  std::map<pid_t, Worker> workers;
  while (seeds.seed_count != 0 || !workers.empty()) {
    if (seeds.seed_count != 0 && workers.size() < worker_count) {
      const Worker worker{seeds.first_seed++, memfd_create("seed-result", 0)};
      --seeds.seed_count;
      std::fflush(stdout);
      const pid_t pid = fork();
      EPOCHSTORE_CHECK(worker.result_descriptor >= 0 && pid >= 0);
      if (pid == 0) run_worker(worker, max_cpu_seconds, run);
      workers.emplace(pid, worker);
      continue;
    }
    int wait_status = 0;
    const pid_t pid = wait(&wait_status);
    EPOCHSTORE_CHECK(pid > 0);
    const Worker worker = workers.extract(pid).mapped();
    if (!on_result(worker.seed, read_result(worker, wait_status))) seeds.seed_count = 0;
  }
}

}  // namespace epochstore::simulation
