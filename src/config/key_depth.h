#pragma once

#include <string_view>

#include "epochstore/status.h"

namespace epochstore {

// Refuses TOML text whose dotted keys could nest deeply. toml++ limits the nesting of values but
// not of keys, and recurses once per level.
Status check_key_depth(std::string_view text);

}  // namespace epochstore
