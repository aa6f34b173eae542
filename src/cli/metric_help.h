#pragma once

#include <string_view>

namespace epochstore::cli {

// The HELP text of a metric family, whose `name` lacks the "epochstore_" prefix.
std::string_view get_metric_help(std::string_view name);

}  // namespace epochstore::cli
