#pragma once

#include <nlohmann/json.hpp>

#include "common/file.h"

namespace epochstore::fault_harness {

using Json = nlohmann::json;

// Monotonic; comparable between the processes of one host.
int64_t get_nanoseconds();

// One process's events as JSON lines; check_history.py defines them. An event has reached the
// kernel when record_event() returns, so SIGKILL loses none.
class History {
 public:
  // Creates a file with a unique name in `directory`.
  static Result<History> create(const std::filesystem::path& directory, std::string_view role);

  void record_event(std::string_view type, Json fields);
  // Adds the fields `status` and `message`.
  void record_outcome(std::string_view type, const Status& status, Json fields);

 private:
  explicit History(ScopedDescriptor file) : file_(std::move(file)) {}

  ScopedDescriptor file_;
};

}  // namespace epochstore::fault_harness
