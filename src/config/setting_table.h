#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "epochstore/status.h"
#include "protocol/settings.h"

// The fields of Settings by their names in cluster.toml. Durations end in "_ms".
namespace epochstore {

std::vector<std::pair<std::string_view, int64_t>> list_settings(const Settings& settings);
Status set_setting(Settings& settings, std::string_view name, int64_t value);
// `assignment` has the form "name=value".
Status apply_setting_assignment(Settings& settings, std::string_view assignment);
// Checks the relations between settings.
Status validate_settings(const Settings& settings);

}  // namespace epochstore
