#pragma once

#include <string_view>

namespace epochstore {

// Some editors start a UTF-8 file with one.
inline std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

}  // namespace epochstore
