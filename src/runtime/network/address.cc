#include "runtime/network/address.h"

#include <algorithm>
#include <cctype>
#include <charconv>

#include "common/error.h"

namespace epochstore {

bool is_valid_host_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && std::ranges::all_of(host, [](unsigned char byte) {
    return byte < 128 && (std::isalnum(byte) != 0 || byte == '.' || byte == '-' || byte == '_');
  });
}

Result<HostAndPort> split_address(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    const std::string_view host = address.substr(0, colon);
    const char* const end = address.data() + address.size();
    uint16_t port = 0;
    const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
    if (parsed.ec == std::errc() && parsed.ptr == end && port != 0) {
      if (is_valid_host_name(host)) return HostAndPort{std::string(host), port};
      if (host.size() > 2 && host.starts_with('[') && host.ends_with(']')) {
        return HostAndPort{std::string(host.substr(1, host.size() - 2)), port};
      }
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "address {:?} is not of the form host:port, with a port from 1 to 65535",
                    address);
}

}  // namespace epochstore
