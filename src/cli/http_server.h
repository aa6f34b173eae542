#pragma once

#include <functional>
#include <string>

#include "epochstore/status.h"

namespace epochstore::cli {

// Answers GET /metrics on `address` with the result of `collect`, until SIGTERM or SIGINT.
Status serve_metrics(const std::string& address,
                     const std::function<Result<std::string>()>& collect);

}  // namespace epochstore::cli
