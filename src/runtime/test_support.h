#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "common/error.h"
#include "runtime/system_runtime.h"

// Helpers for tests on real runtimes.
namespace epochstore {

// Runs one iteration of each runtime in turn. Returns false if `condition` never holds.
[[nodiscard]] inline bool run_until(const std::vector<SystemRuntime*>& runtimes,
                                    absl::FunctionRef<bool()> condition) {
  const Time deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    for (SystemRuntime* runtime : runtimes) {
      runtime->post([runtime] { runtime->stop(); });
      EPOCHSTORE_CHECK(runtime->run().is_ok());
    }
  }
  return true;
}

template <typename T>
T run_to_completion(SystemRuntime& runtime, Completion<T> completion) {
  EPOCHSTORE_CHECK(run_until({&runtime}, [&] { return completion.await_ready(); }));
  return completion.await_resume();
}

inline std::string generate_bytes(size_t size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(generator()); });
  return bytes;
}

}  // namespace epochstore
