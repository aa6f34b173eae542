#include "config/setting_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <variant>

#include "common/error.h"

namespace epochstore {
namespace {

using Milliseconds = Settings::Milliseconds;

// About 30 years, which leaves room for arithmetic on 64-bit nanoseconds.
constexpr int64_t kMaxMilliseconds = 1'000'000'000'000;
constexpr int64_t kMaxQuantity = int64_t{1} << 60;

struct SettingField {
  std::string_view name;
  std::variant<Milliseconds Settings::*, uint64_t Settings::*, bool Settings::*> member;
  int64_t minimum;
};

constexpr auto kFields = std::to_array<SettingField>({
    {"heartbeat_interval_ms", &Settings::heartbeat_interval, 1},
    {"suspect_timeout_ms", &Settings::suspect_timeout, 1},
    {"lag_timeout_ms", &Settings::lag_timeout, 1},
    {"slow_server_timeout_ms", &Settings::slow_server_timeout, 1},
    {"third_copy_timeout_ms", &Settings::third_copy_timeout, 1},
    {"election_timeout_ms", &Settings::election_timeout, 10},
    {"rebuild_delay_ms", &Settings::rebuild_delay, 0},
    {"scrub_interval_ms", &Settings::scrub_interval, 1},
    {"log_snapshot_entry_count", &Settings::log_snapshot_entry_count, 1},
    {"server_memory_bytes", &Settings::server_memory_bytes, 1 << 20},
    {"server_capacity_bytes", &Settings::server_capacity_bytes, 0},
    {"segment_bytes", &Settings::segment_bytes, 4096},
    {"relay_writes", &Settings::should_relay_writes, 0},
});

int64_t get_number(Milliseconds value) { return value.count(); }
int64_t get_number(uint64_t value) { return static_cast<int64_t>(value); }
void set_number(bool& field, int64_t value) { field = value != 0; }
void set_number(Milliseconds& field, int64_t value) { field = Milliseconds(value); }
void set_number(uint64_t& field, int64_t value) { field = static_cast<uint64_t>(value); }

}  // namespace

std::vector<std::pair<std::string_view, int64_t>> list_settings(const Settings& settings) {
  std::vector<std::pair<std::string_view, int64_t>> values;
  values.reserve(kFields.size());
  for (const SettingField& field : kFields) {
    values.emplace_back(
        field.name,
        std::visit([&](auto member) { return get_number(settings.*member); }, field.member));
  }
  return values;
}

Status set_setting(Settings& settings, std::string_view name, int64_t value) {
  std::vector<std::string_view> known_names;
  for (const SettingField& field : kFields) {
    known_names.push_back(field.name);
    if (field.name != name) continue;
    int64_t maximum = name.ends_with("_ms") ? kMaxMilliseconds : kMaxQuantity;
    if (std::holds_alternative<bool Settings::*>(field.member)) maximum = 1;
    if (value < field.minimum || value > maximum) {
      return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected {} to {}", name, value,
                        field.minimum, maximum);
    }
    std::visit([&](auto member) { set_number(settings.*member, value); }, field.member);
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown setting {:?}: expected one of {}", name,
                    fmt::join(known_names, ", "));
}

Status apply_setting_assignment(Settings& settings, std::string_view assignment) {
  if (const size_t separator = assignment.find('='); separator != std::string_view::npos) {
    const char* const end = assignment.data() + assignment.size();
    int64_t value = 0;
    const auto parsed = std::from_chars(assignment.data() + separator + 1, end, value);
    if (parsed.ec == std::errc() && parsed.ptr == end) {
      return set_setting(settings, assignment.substr(0, separator), value);
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "setting {:?} is not of the form name=integer",
                    assignment);
}

Status validate_settings(const Settings& settings) {
  if (settings.suspect_timeout > settings.heartbeat_interval) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "suspect_timeout_ms ({}) must exceed heartbeat_interval_ms ({})",
                    settings.suspect_timeout.count(), settings.heartbeat_interval.count());
}

}  // namespace epochstore
