#pragma once

#include <chrono>
#include <exception>
#include <optional>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "epochstore/epochstore.h"
#include "epochstore/types.h"

// Returns kInvalidArgument from the enclosing function if the parameter `pointer` is null.
#define RETURN_IF_NULL(pointer) \
  if ((pointer) == nullptr) return ::epochstore::c_api::make_null_error(#pointer)

namespace epochstore::c_api {

Status make_null_error(std::string_view parameter);

// Records the message of a failed `status` for epochstore_get_error_message().
epochstore_status report_status(const Status& status);

// Runs the body of a C function, which returns a Status. No exception may reach the caller.
template <typename Body>
epochstore_status run_call(Body body) noexcept {
  try {
    return report_status(body());
  } catch (const std::exception& exception) {
    return report_status({ErrorCode::kIoError, exception.what()});
  }
}

template <typename T>
Status store_value(const Result<T>& result, T* output) {
  if (result.is_ok()) *output = *result;
  return result.status();
}

// Allocates a Handle whose first member is the value of `result`.
template <typename T, typename Handle>
Status store_handle(Result<T> result, Handle** handle) {
  if (result.is_ok()) *handle = new Handle{*std::move(result)};
  return result.status();
}

Status store_buffer(std::string_view bytes, epochstore_buffer* buffer);

// Returns nothing for 0.
std::optional<std::chrono::milliseconds> to_optional_timeout(uint64_t milliseconds);
std::chrono::milliseconds to_timeout(uint64_t milliseconds);
Result<std::string_view> to_bytes(std::string_view parameter, const void* data, size_t byte_count);
Result<DataType> to_data_type(epochstore_data_type data_type);
Result<Shape> to_shape(std::string_view parameter, const uint64_t* lengths, size_t dimension_count);
Result<ArraySpec> to_array_spec(const epochstore_array_spec& spec);
Result<Selection> to_selection(const epochstore_selection* selection, const ArraySpec& spec);
std::vector<int64_t> to_strides(const int64_t* strides, const Selection& selection);

std::vector<const char*> get_dimension_names(const ArraySpec& spec);
// The result points into both arguments.
epochstore_array_spec make_spec_view(const ArraySpec& spec,
                                     const std::vector<const char*>& dimension_names);

}  // namespace epochstore::c_api
