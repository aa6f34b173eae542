#pragma once

#include <string_view>

namespace epochstore {

// In an upgraded container, deleting an object puts an empty value under this key of its
// attributes. Servers admit that record to a full disk, like the deletion's tombstones.
inline constexpr std::string_view kDeletedObjectKey("\0", 1);

}  // namespace epochstore
