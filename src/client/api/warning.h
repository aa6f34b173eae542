#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string_view>

#include "protocol/data/catalog.h"

namespace epochstore::client {

inline void print_warning(std::string_view text) {
  static_cast<void>(
      std::fputs(fmt::format("epochstore: {}\n", escape_message(text)).c_str(), stderr));
}

}  // namespace epochstore::client
