#include "config/key_depth.h"

#include <algorithm>
#include <string>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr size_t kMaxKeyDotCount = 256;  // A valid config has at most one per setting.

// Returns the offset after the string that starts at `offset`.
size_t skip_string(std::string_view text, size_t offset) {
  const char quote = text[offset];
  std::string delimiter(3, quote);
  if (!text.substr(offset).starts_with(delimiter)) delimiter.resize(1);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter)) {
    offset += quote == '"' && text[offset] == '\\' ? 2 : 1;
  }
  // The content of a multi-line string may end with quotes.
  return text.find_first_not_of(quote, offset);
}

}  // namespace

Status check_key_depth(std::string_view text) {
  size_t dot_count = 0;
  for (size_t offset = 0; (offset = text.find_first_of(".#\"'", offset)) != text.npos;) {
    if (text[offset] == '#') {
      offset = text.find('\n', offset);
    } else if (text[offset] != '.') {
      offset = skip_string(text, offset);
    } else if (++dot_count <= kMaxKeyDotCount) {
      ++offset;
    } else {
      return make_error(ErrorCode::kInvalidArgument, "line {}: the keys have more than {} dots",
                        1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxKeyDotCount);
    }
  }
  return {};
}

}  // namespace epochstore
