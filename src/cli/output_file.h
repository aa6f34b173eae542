#pragma once

#include <functional>
#include <ostream>
#include <string>

#include "epochstore/status.h"

namespace epochstore::cli {

// Calls `write` with a stream to `path`; "-" is standard output. A regular file is replaced only
// after all of it is written, so a failure leaves the previous file, or none.
Status write_output(const std::string& path, const std::function<Status(std::ostream&)>& write);

}  // namespace epochstore::cli
