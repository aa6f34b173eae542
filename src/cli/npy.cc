#include "cli/npy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <regex>

#include "common/buffer.h"
#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
// Ample for kMaxDimensionCount dimensions, and small enough for std::regex's recursion.
constexpr size_t kMaxHeaderBytes = 4096;

// NumPy's kind characters, indexed by DataType.
constexpr std::string_view kKinds = "?iiiiuuuufffccbS";

template <typename Integer>
bool parse_integer(const std::string& text, Integer& value) {
  return std::from_chars(text.data(), text.data() + text.size(), value).ec == std::errc();
}

Status parse_descriptor(const std::string& descriptor, NpyHeader& header) {
  std::smatch match;
  if (std::regex_match(descriptor, match, std::regex(R"([<|]([a-zS])(\d+))")) &&
      parse_integer(match.str(2), header.element_bytes)) {
    for (size_t index = 1; index < kKinds.size(); ++index) {
      header.data_type = static_cast<DataType>(index);
      const bool has_valid_size =
          header.data_type == DataType::kBytes
              ? header.element_bytes != 0 && header.element_bytes <= kMaxElementBytes
              : header.element_bytes == get_element_bytes(header.data_type);
      if (kKinds[index] == match.str(1).front() && has_valid_size) return {};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "dtype {:?} is not supported: expected little-endian numbers, bool or bytes",
                    descriptor);
}

Result<NpyHeader> parse_dictionary(const std::string& text) {
  std::smatch descriptor;
  std::smatch order;
  std::smatch shape;
  if (!std::regex_search(text, descriptor, std::regex(R"(['"]descr['"]\s*:\s*['"]([^'"]*))")) ||
      !std::regex_search(text, order, std::regex(R"(['"]fortran_order['"]\s*:\s*(True|False))")) ||
      !std::regex_search(text, shape, std::regex(R"(['"]shape['"]\s*:\s*\(([\d,\s]*)\))"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the .npy header {:?} is malformed or has a structured dtype",
                      text.substr(0, text.find('}') + 1));
  }
  NpyHeader header{.is_fortran_order = order.str(1) == "True"};
  RETURN_IF_ERROR(parse_descriptor(descriptor.str(1), header));
  const std::regex digits(R"(\d+)");
  for (std::sregex_iterator match(shape[1].first, shape[1].second, digits), end; match != end;
       ++match) {
    if (parse_integer(match->str(), header.shape.emplace_back())) continue;
    return make_error(ErrorCode::kLimitExceeded, "dimension length {} is too large", match->str());
  }
  return header;
}

}  // namespace

std::string encode_npy_header(const NpyHeader& header) {
  const bool has_byte_order = header.element_bytes > 1 && header.data_type != DataType::kBytes;
  std::string text =
      fmt::format("{{'descr': '{}{}{}', 'fortran_order': {}, 'shape': ({}{}), }}",
                  has_byte_order ? '<' : '|', kKinds.at(static_cast<size_t>(header.data_type)),
                  header.element_bytes, header.is_fortran_order ? "True" : "False",
                  fmt::join(header.shape, ", "), header.shape.size() == 1 ? "," : "");
  const size_t prefix_bytes = kMagic.size() + 4;
  text.resize(round_up(prefix_bytes + text.size() + 1, 64) - prefix_bytes, ' ');
  text.back() = '\n';
  const std::string version_and_size{1, 0, static_cast<char>(text.size() & 0xFF),
                                     static_cast<char>(text.size() >> 8)};
  return std::string(kMagic) + version_and_size + text;
}

Result<NpyHeader> read_npy_header(std::istream& input) {
  std::array<char, 8> prefix{};
  input.read(prefix.data(), prefix.size());
  const int version = static_cast<uint8_t>(prefix[kMagic.size()]);
  if (!input || std::string_view(prefix.data(), kMagic.size()) != kMagic || version < 1 ||
      version > 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input is not a .npy file of version 1 to 3; a value needs a KEY");
  }
  size_t header_bytes = 0;
  for (int index = 0; index < (version == 1 ? 2 : 4); ++index) {
    header_bytes |= size_t{static_cast<uint8_t>(input.get())} << (8 * index);
  }
  if (input && header_bytes > kMaxHeaderBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the .npy header has {} bytes: the limit is {}",
                      header_bytes, kMaxHeaderBytes);
  }
  std::string text(std::min(header_bytes, kMaxHeaderBytes), '\0');
  if (!input.read(text.data(), static_cast<std::streamsize>(text.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "the .npy header is truncated");
  }
  return parse_dictionary(text);
}

}  // namespace epochstore::cli
