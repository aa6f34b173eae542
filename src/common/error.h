#pragma once

#include <fmt/format.h>

#include <string_view>
#include <utility>

#include "epochstore/status.h"

namespace epochstore {

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns kNoSpace or kIoError with the message "<operation>: <strerror(error_number)>".
Status make_system_error(int error_number, std::string_view operation);

// For a std::bad_alloc. Only code that is exception-safe catches one; elsewhere it ends the
// process.
Status make_allocation_error();
// Returns that error while the process is short of memory; see memory_reserve.h.
Status check_memory_reserve();
// Also if a connection has put its peer's name in front of that error.
bool is_allocation_error(const Status& status);

inline const Status& get_status(const Status& status) { return status; }
template <typename T>
Status get_status(const Result<T>& result) {
  return result.status();
}

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace epochstore

// For broken invariants only: input from users, disks and the network gets a Status.
#define EPOCHSTORE_CHECK(condition) \
  ((condition) ? void() : ::epochstore::abort_on_failed_check(#condition, __FILE__, __LINE__))

#define EPOCHSTORE_PROPAGATE_ERROR(keyword, ...)                        \
  do {                                                                  \
    if (const auto& checked_ = (__VA_ARGS__); !checked_.is_ok()) {      \
      keyword ::epochstore::Status(::epochstore::get_status(checked_)); \
    }                                                                   \
  } while (false)

// The argument is a Status or a Result.
#define RETURN_IF_ERROR(...) EPOCHSTORE_PROPAGATE_ERROR(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) EPOCHSTORE_PROPAGATE_ERROR(co_return, __VA_ARGS__)
