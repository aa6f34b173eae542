#pragma once

#include <string>
#include <string_view>

#include "epochstore/status.h"

namespace epochstore::cli {

// Parses the positive value of `option`, such as "90d", into milliseconds.
Result<uint64_t> parse_duration_option(std::string_view option, std::string_view text);
// Such as "2027-01-31T23:59:59.000Z".
std::string format_unix_time(uint64_t unix_ms);

}  // namespace epochstore::cli
