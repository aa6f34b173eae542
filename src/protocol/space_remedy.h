#pragma once

#include <string_view>

namespace epochstore {

// Ends every message about full servers.
inline constexpr std::string_view kNoSpaceRemedy =
    "release pins or delete named snapshots (see `epochstore snapshot list`), lower retain_count, "
    "delete objects or containers, or add servers; a drive with free blocks may lack inodes "
    "(see `df -i`)";

}  // namespace epochstore
