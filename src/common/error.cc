#include "common/error.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "common/memory_reserve.h"

namespace epochstore {

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>({"ok",
                                                                  "invalid_argument",
                                                                  "not_found",
                                                                  "already_exists",
                                                                  "conflict",
                                                                  "epoch_closed",
                                                                  "epoch_aborted",
                                                                  "snapshot_released",
                                                                  "permission_denied",
                                                                  "unavailable",
                                                                  "timeout",
                                                                  "no_space",
                                                                  "corruption",
                                                                  "io_error",
                                                                  "limit_exceeded",
                                                                  "version_mismatch",
                                                                  "interrupted",
                                                                  "not_leader",
                                                                  "data_lost",
                                                                  "fenced"});
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown_error";
}

std::string Status::to_string() const {
  return is_ok() ? "ok" : fmt::format("{}: {}", get_error_name(code_), message_);
}

Status make_system_error(int error_number, std::string_view operation) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kIoError, "{}: {}", operation,
                    std::generic_category().message(error_number));
}

Status make_allocation_error() { return make_system_error(ENOMEM, "allocate a buffer"); }

Status check_memory_reserve() {
  return refill_memory_reserve() ? Status() : make_allocation_error();
}

bool is_allocation_error(const Status& status) {
  return status.message().ends_with(make_allocation_error().message());
}

void abort_on_missing_value(const Status& status) {
  fmt::print(stderr, "epochstore: access to the value of a failed Result: {}\n",
             status.to_string());
  std::abort();
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "epochstore: check failed at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace epochstore
