#include "cli/time_text.h"

#include <fmt/chrono.h>

#include "cli/age_rule_text.h"
#include "common/error.h"

namespace epochstore::cli {

Result<uint64_t> parse_duration_option(std::string_view option, std::string_view text) {
  if (const uint64_t duration_ms = parse_milliseconds(text).value_or(0)) return duration_ms;
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is {:?}; expected a positive whole number of d, h, min, s or ms, such as 90d", option,
      text);
}

std::string format_unix_time(uint64_t unix_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)),
                     unix_ms % 1000);
}

}  // namespace epochstore::cli
