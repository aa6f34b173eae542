#include "cli/argument_help.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <numeric>
#include <utility>

#include "cli/age_rule_text.h"

namespace epochstore::cli {
namespace {

constexpr size_t kMaxSuggestionDistance = 2;

bool has_unit(std::string_view text) {
  return !text.empty() && std::isdigit(static_cast<uint8_t>(text.front())) &&
         std::isalpha(static_cast<uint8_t>(text.back()));
}

// CLI::AsSizeValue would read "010GB" as octal, and "10Gb" as bytes.
std::string convert_size(const std::string& text) {
  if (!has_unit(text)) return text;
  using Unit = std::pair<std::string_view, uint64_t>;
  constexpr auto kUnits = std::to_array<Unit>({{"B", 1},
                                               {"kB", 1'000},
                                               {"KB", 1'000},
                                               {"MB", 1'000'000},
                                               {"GB", 1'000'000'000},
                                               {"TB", 1'000'000'000'000},
                                               {"PB", 1'000'000'000'000'000},
                                               {"KiB", 1ULL << 10},
                                               {"MiB", 1ULL << 20},
                                               {"GiB", 1ULL << 30},
                                               {"TiB", 1ULL << 40},
                                               {"PiB", 1ULL << 50}});
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  const auto* const unit = std::ranges::find(kUnits, std::string_view(end), &Unit::first);
  if (error == std::errc() && unit != kUnits.end() && count <= UINT64_MAX / unit->second) {
    return std::to_string(count * unit->second);
  }
  throw CLI::ValidationError(
      fmt::format("{:?} is not a whole number of kB to PB or KiB to PiB, below 2^64 bytes", text));
}

std::string convert_duration(const std::string& text, uint64_t unit_ms) {
  if (!has_unit(text)) return text;
  const std::optional<uint64_t> duration_ms = parse_milliseconds(text);
  if (!duration_ms) {
    throw CLI::ValidationError(
        fmt::format("{:?} is not a whole number of d, h, min, s or ms", text));
  }
  return fmt::format("{}", static_cast<double>(*duration_ms) / static_cast<double>(unit_ms));
}

// The Levenshtein distance.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal =
          std::exchange(row[index], std::min({substitution, row[index] + 1, row[index - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

void accept_units(CLI::App& parser) {
  for (CLI::Option* option : parser.get_options()) {
    const std::string name = option->get_name();
    if (name.ends_with("-bytes")) {
      option->transform(convert_size, "[kB, MB, GiB, ...]");
    } else if (name.ends_with("-ms") || name.ends_with("-seconds")) {
      const uint64_t unit_ms = name.ends_with("-ms") ? 1 : 1000;
      option->transform(
          [unit_ms](const std::string& text) { return convert_duration(text, unit_ms); },
          "[ms, s, min, h, d]");
    }
  }
  for (CLI::App* subcommand : parser.get_subcommands({})) accept_units(*subcommand);
}

std::optional<std::string> describe_unknown_command(const CLI::App& parser) {
  std::vector<std::string> names;
  for (const CLI::App* command : parser.get_subcommands({})) names.push_back(command->get_name());
  const std::vector<std::string> arguments = parser.remaining();
  if (names.empty() || arguments.empty() || arguments.front().starts_with('-')) {
    const std::vector<CLI::App*> selected = parser.get_subcommands();
    return selected.empty() ? std::nullopt : describe_unknown_command(*selected.front());
  }
  const std::string& argument = arguments.front();
  const auto get_distance = [&](const std::string& name) {
    return compute_edit_distance(argument, name);
  };
  const std::string& nearest = *std::ranges::min_element(names, {}, get_distance);
  if (get_distance(nearest) <= std::min(kMaxSuggestionDistance, nearest.size() / 2)) {
    return fmt::format("unknown command {:?}; did you mean `{}`?", argument, nearest);
  }
  return fmt::format("unknown command {:?}; expected one of: {}", argument, fmt::join(names, ", "));
}

}  // namespace epochstore::cli
