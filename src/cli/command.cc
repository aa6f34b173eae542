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

std::function<std::string(std::string)> make_prefix_remover(std::string prefix) {
  return [prefix = std::move(prefix)](const std::string& name) {
    return name.starts_with(prefix) ? name.substr(prefix.size()) : name;
  };
}

void add_node_argument(CLI::App& parser, const std::string& role, uint32_t& id) {
  add_number(parser, role, id, fmt::format("Id or name, such as 2 or {}-2", role), 0, UINT32_MAX)
      ->transform(make_prefix_remover(role + "-"))
      ->required();
}

}  // namespace epochstore::cli
