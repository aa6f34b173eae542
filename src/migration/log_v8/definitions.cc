#include "migration/log_v8/definitions.h"

#include <google/protobuf/stubs/common.h>

#include "common/error.h"

namespace epochstore::migration::log_v8 {
namespace {

bool is_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(),
                                                             static_cast<int>(text.size()));
}

}  // namespace

Status validate_name(std::string_view parameter, std::string_view name) {
  if (name.empty()) return make_error(ErrorCode::kInvalidArgument, "{} is empty", parameter);
  if (name.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kLimitExceeded, "{} has {} bytes; the limit is {}", parameter,
                      name.size(), kMaxNameBytes);
  }
  if (name.find('\0') != std::string_view::npos || !is_utf8(name)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not UTF-8 without NUL", parameter,
                      quote_text(name));
  }
  return {};
}

std::string quote_text(std::string_view text) { return fmt::format("{:?}", text); }

wire::Error encode_error(const Status& status) {
  wire::Error error;
  error.set_code(static_cast<uint32_t>(status.code()));
  error.set_message(status.message());
  return error;
}

Status decode_error(const wire::Error& error) {
  const bool is_known =
      error.code() != 0 && error.code() <= static_cast<uint32_t>(ErrorCode::kFenced);
  return {is_known ? static_cast<ErrorCode>(error.code()) : ErrorCode::kIoError, error.message()};
}

}  // namespace epochstore::migration::log_v8
