#include "cli/command.h"

#include <charconv>

namespace epochstore::cli {

CLI::Validator make_decimal_validator(uint64_t minimum, uint64_t maximum) {
  const auto normalize = [minimum, maximum](std::string& text) -> std::string {
    uint64_t value = 0;
    const char* const end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data(), end, value);
    if (parsed.ec != std::errc() || parsed.ptr != end || value < minimum || value > maximum) {
      return fmt::format("{:?} is not an integer from {} to {}", text, minimum, maximum);
    }
    text = std::to_string(value);
    return {};
  };
  return {normalize, ""};
}

}  // namespace epochstore::cli
