#include "conversion.h"

#include <algorithm>
#include <cstdlib>
#include <string>

#include "epochstore/limits.h"
#include "protocol/data/catalog.h"

namespace epochstore::c_api {
namespace {

// It has no destructor, since glibc ends the process if it lacks the memory to register one.
thread_local const char* last_error_message = "";

static_assert(EPOCHSTORE_INTERRUPTED == static_cast<int>(ErrorCode::kInterrupted));
static_assert(EPOCHSTORE_DATA_LOST == static_cast<int>(ErrorCode::kDataLost));
static_assert(EPOCHSTORE_FENCED == static_cast<int>(ErrorCode::kFenced));
static_assert(EPOCHSTORE_BYTES == static_cast<int>(DataType::kBytes));

Result<Selection> to_hyperslab(const epochstore_selection& selection) {
  Result<Shape> start = to_shape("selection->start", selection.start, selection.dimension_count);
  RETURN_IF_ERROR(start);
  Result<Shape> count = to_shape("selection->count", selection.count, selection.dimension_count);
  RETURN_IF_ERROR(count);
  Hyperslab hyperslab{*std::move(start), *std::move(count)};
  if (selection.step != nullptr) {
    hyperslab.step.assign(selection.step, selection.step + selection.dimension_count);
  }
  return Selection(std::move(hyperslab));
}

}  // namespace

Status make_null_error(std::string_view parameter) {
  return make_error(ErrorCode::kInvalidArgument, "{} is NULL", parameter);
}

epochstore_status report_status(const Status& status) {
  if (!status.is_ok()) {
    thread_local std::string text;  // If necessary, `status` has already freed the memory reserve.
    text = status.message();
    last_error_message = text.c_str();
  }
  return static_cast<epochstore_status>(status.code());
}

Status store_buffer(std::string_view bytes, epochstore_buffer* buffer) {
  auto* data = static_cast<char*>(std::malloc(bytes.size() + 1));
  if (data == nullptr) return make_system_error(ENOMEM, "malloc");
  *std::ranges::copy(bytes, data).out = '\0';
  *buffer = {data, bytes.size()};
  return {};
}

std::chrono::milliseconds to_timeout(uint64_t milliseconds) {
  constexpr uint64_t kMaxMilliseconds = 1'000'000'000'000;  // Keeps nanoseconds within 64 bits.
  return std::chrono::milliseconds(std::min(milliseconds, kMaxMilliseconds));
}

std::optional<std::chrono::milliseconds> to_optional_timeout(uint64_t milliseconds) {
  if (milliseconds == 0) return {};
  return to_timeout(milliseconds);
}

Result<std::string_view> to_bytes(std::string_view parameter, const void* data, size_t byte_count) {
  if (data == nullptr && byte_count > 0) return make_null_error(parameter);
  return std::string_view(static_cast<const char*>(data), byte_count);
}

Result<DataType> to_data_type(epochstore_data_type data_type) {
  if (data_type < EPOCHSTORE_INT8 || data_type > EPOCHSTORE_BYTES) {
    return make_error(ErrorCode::kInvalidArgument, "data_type {} is not an element type",
                      data_type);
  }
  return static_cast<DataType>(data_type);
}

Result<Shape> to_shape(std::string_view parameter, const uint64_t* lengths,
                       size_t dimension_count) {
  if (dimension_count > kMaxDimensionCount) {
    return make_error(ErrorCode::kLimitExceeded, "dimension_count is {}; the limit is {}",
                      dimension_count, kMaxDimensionCount);
  }
  if (lengths == nullptr && dimension_count > 0) return make_null_error(parameter);
  return Shape(lengths, lengths + dimension_count);
}

Result<ArraySpec> to_array_spec(const epochstore_array_spec& spec) {
  const Result<DataType> data_type = to_data_type(spec.data_type);
  RETURN_IF_ERROR(data_type);
  const Result<Shape> shape = to_shape("spec->shape", spec.shape, spec.dimension_count);
  RETURN_IF_ERROR(shape);
  ArraySpec result{.data_type = *data_type, .shape = *shape, .element_bytes = spec.element_bytes};
  if (spec.chunk_shape != nullptr) {
    result.chunk_shape.assign(spec.chunk_shape, spec.chunk_shape + spec.dimension_count);
  }
  if (spec.fill_value != nullptr && spec.element_bytes <= kMaxElementBytes) {
    result.fill_value.assign(
        static_cast<const char*>(spec.fill_value),
        *data_type == DataType::kBytes ? spec.element_bytes : get_element_bytes(*data_type));
  }
  for (size_t i = 0; spec.dimension_names != nullptr && i < spec.dimension_count; ++i) {
    RETURN_IF_NULL(spec.dimension_names[i]);
    result.dimension_names.emplace_back(spec.dimension_names[i]);
  }
  return result;
}

Result<Selection> to_selection(const epochstore_selection* selection, const ArraySpec& spec) {
  if (selection == nullptr) return Selection(Hyperslab{Shape(spec.shape.size()), spec.shape});
  // malloc(0) and an empty std::vector yield a null `indexes` for an empty list.
  const bool is_empty_list = selection->dimension_count == 0 && !spec.shape.empty();
  if (selection->indexes == nullptr && selection->index_count > 0) {
    return make_null_error("selection->indexes");
  }
  if (selection->indexes == nullptr && !is_empty_list) return to_hyperslab(*selection);
  return Selection(IndexList{{selection->indexes, selection->indexes + selection->index_count}});
}

std::vector<int64_t> to_strides(const int64_t* strides, const Selection& selection) {
  if (strides == nullptr) return {};
  const auto* hyperslab = std::get_if<Hyperslab>(&selection);
  return {strides, strides + (hyperslab == nullptr ? 1 : hyperslab->count.size())};
}

std::vector<const char*> get_dimension_names(const ArraySpec& spec) {
  std::vector<const char*> names;
  for (const std::string& name : spec.dimension_names) names.push_back(name.c_str());
  return names;
}

epochstore_array_spec make_spec_view(const ArraySpec& spec,
                                     const std::vector<const char*>& dimension_names) {
  return {.data_type = static_cast<epochstore_data_type>(spec.data_type),
          .element_bytes = spec.element_bytes,
          .dimension_count = spec.shape.size(),
          .shape = spec.shape.data(),
          .chunk_shape = spec.chunk_shape.data(),
          .fill_value = spec.fill_value.data(),
          .dimension_names = dimension_names.empty() ? nullptr : dimension_names.data()};
}

}  // namespace epochstore::c_api

const char* epochstore_get_error_message() { return epochstore::c_api::last_error_message; }

void epochstore_free(void* data) { std::free(data); }

epochstore_status epochstore_report_invalid_argument(const char* message) {
  return epochstore::c_api::run_call([&]() -> epochstore::Status {
    RETURN_IF_NULL(message);
    return {epochstore::ErrorCode::kInvalidArgument, message};
  });
}
