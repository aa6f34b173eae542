#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "epochstore/status.h"

namespace epochstore {

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets here.
  uint16_t port = 0;
};

// Accepts a DNS name or an IPv4 address.
bool is_valid_host_name(std::string_view host);
// Accepts "host:port" and "[IPv6 address]:port".
Result<HostAndPort> split_address(std::string_view address);

}  // namespace epochstore
