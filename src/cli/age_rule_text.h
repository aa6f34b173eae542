#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "epochstore/status.h"
#include "protocol/schema/coordinator_service.pb.h"

// The command line's notation for retention by age: "1h:1d,1d:30d", or "none".
namespace epochstore::cli {

// Parses one duration, such as "30min".
std::optional<uint64_t> parse_milliseconds(std::string_view text);
Result<wire::AgeRules> parse_age_rules(std::string_view text);
// Uses the largest unit that is exact, so parse_age_rules() restores the rules.
std::string format_age_rules(const wire::AgeRules& rules);

}  // namespace epochstore::cli
