#include "archive/text_encoding.h"

#include <iconv.h>

#include <algorithm>
#include <cctype>
#include <cstdint>

#include "archive/elements.h"

namespace epochstore::archive {

std::optional<std::string> convert_to_utf8(std::string bytes, std::string_view encoding) {
  std::string name;
  for (const unsigned char character : encoding) {
    name += character == '_' ? '-' : static_cast<char>(std::tolower(character));
  }
  const auto is_ascii = [](unsigned char byte) { return byte < 0x80; };
  if (name == "utf-8" || name == "utf8" || std::ranges::all_of(bytes, is_ascii)) {
    return bytes;
  }
  if (name == "latin-1" || name == "latin1" || name == "iso-8859-1") {
    return convert_latin1_to_utf8(bytes);
  }
  iconv_t converter = ::iconv_open("UTF-8", name.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) return std::nullopt;
  std::string text(4 * bytes.size(), '\0');
  char* input = bytes.data();
  char* output = text.data();
  size_t input_bytes = bytes.size();
  size_t free_bytes = text.size();
  // The second call flushes a character that the converter holds back for a combining one.
  const bool is_converted = ::iconv(converter, &input, &input_bytes, &output, &free_bytes) == 0 &&
                            ::iconv(converter, nullptr, nullptr, &output, &free_bytes) == 0;
  ::iconv_close(converter);
  if (!is_converted) return std::nullopt;
  text.resize(text.size() - free_bytes);
  return text;
}

}  // namespace epochstore::archive
