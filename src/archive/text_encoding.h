#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace epochstore::archive {

// `encoding` is the name of a Python codec, as in the attribute `_Encoding`. ASCII stays unchanged.
// Returns nothing if the C library does not know `encoding`, or `bytes` is invalid in it.
std::optional<std::string> convert_to_utf8(std::string bytes, std::string_view encoding);

}  // namespace epochstore::archive
