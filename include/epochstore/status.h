#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace epochstore {

// The values are part of the wire format and of the C API.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kConflict = 4,  // A declaration, rank, run_id or writer_count contradicts an earlier one.
  kEpochClosed = 5,
  kEpochAborted = 6,
  kSnapshotReleased = 7,  // The epoch is no longer retained.
  kPermissionDenied = 8,
  kUnavailable = 9,  // The peer is unreachable or cannot answer yet; a retry can succeed.
  kTimeout = 10,
  kNoSpace = 11,
  kCorruption = 12,
  kIoError = 13,
  kLimitExceeded = 14,
  kVersionMismatch = 15,
  kInterrupted = 16,
  kNotLeader = 17,  // Internal: the client library retries at the leader.
  kDataLost = 18,   // No intact copy exists. Reads fail until the data is overwritten or deleted.
  kFenced = 19,  // Another run owns the container. The epoch did not commit; the caller must stop.
};

// Returns the snake_case name of `code`, such as "epoch_closed".
std::string_view get_error_name(ErrorCode code);

// Success, or an error code with a message that names the cause and the values.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool is_ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode code() const { return code_; }
  const std::string& message() const { return message_; }
  // Returns "<error name>: <message>", or "ok".
  std::string to_string() const;

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

// Prints `status` and aborts the process.
[[noreturn]] void abort_on_missing_value(const Status& status);

// A value or an error. Access to the value of an error aborts the process.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Status error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool is_ok() const { return state_.index() == 0; }
  Status status() const { return is_ok() ? Status() : std::get<1>(state_); }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() { return const_cast<T*>(std::as_const(*this).operator->()); }
  const T* operator->() const {
    if (!is_ok()) abort_on_missing_value(status());
    return std::get_if<0>(&state_);
  }

 private:
  std::variant<T, Status> state_;
};

}  // namespace epochstore
