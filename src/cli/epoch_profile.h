#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "cli/output.h"
#include "protocol/schema/epoch_service.pb.h"

namespace epochstore::cli {

// The name and the seconds of each phase, in order.
std::array<std::pair<std::string_view, double>, 4> list_phases(const wire::EpochProfile& profile);

// The fields that `epoch show` adds to those of `epoch list`, all null without a profile.
Json describe_profile(const wire::EpochInfo& epoch);

}  // namespace epochstore::cli
