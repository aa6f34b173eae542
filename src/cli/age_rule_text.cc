#include "cli/age_rule_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <ranges>
#include <vector>

#include "common/error.h"

namespace epochstore::cli {
namespace {

struct TimeUnit {
  std::string_view suffix;
  uint64_t milliseconds = 0;
};
constexpr std::array<TimeUnit, 5> kUnits{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}}};
constexpr std::string_view kNoRules = "none";

std::string format_milliseconds(uint64_t milliseconds) {
  const TimeUnit& unit = *std::ranges::find_if(kUnits, [&](const TimeUnit& candidate) {
    return milliseconds % candidate.milliseconds == 0;
  });
  return fmt::format("{}{}", milliseconds / unit.milliseconds, unit.suffix);
}

}  // namespace

std::optional<uint64_t> parse_milliseconds(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  const auto* const unit =
      std::ranges::find(kUnits, std::string_view(end, text.end()), &TimeUnit::suffix);
  if (error != std::errc() || unit == kUnits.end() || count > UINT64_MAX / unit->milliseconds) {
    return std::nullopt;
  }
  return count * unit->milliseconds;
}

Result<wire::AgeRules> parse_age_rules(std::string_view text) {
  wire::AgeRules rules;
  if (text == kNoRules) return rules;
  const Status error = make_error(ErrorCode::kInvalidArgument,
                                  "--retain-by-age is {:?}; expected `{}`, or a list of "
                                  "INTERVAL:DURATION such as 1h:1d,1d:30d, "
                                  "with whole numbers of d, h, min, s or ms",
                                  text, kNoRules);
  for (const auto item : std::views::split(text, ',')) {
    const std::string_view rule_text(item.begin(), item.end());
    const size_t separator = rule_text.find(':');
    if (separator == std::string_view::npos) return error;
    const auto interval_ms = parse_milliseconds(rule_text.substr(0, separator));
    const auto duration_ms = parse_milliseconds(rule_text.substr(separator + 1));
    if (!interval_ms || !duration_ms) return error;
    wire::AgeRule& rule = *rules.add_rules();
    rule.set_interval_ms(*interval_ms);
    rule.set_duration_ms(*duration_ms);
  }
  if (rules.rules().empty()) return error;
  return rules;
}

std::string format_age_rules(const wire::AgeRules& rules) {
  std::vector<std::string> items;
  for (const wire::AgeRule& rule : rules.rules()) {
    items.push_back(format_milliseconds(rule.interval_ms()) + ':' +
                    format_milliseconds(rule.duration_ms()));
  }
  return items.empty() ? std::string(kNoRules) : fmt::format("{}", fmt::join(items, ","));
}

}  // namespace epochstore::cli
