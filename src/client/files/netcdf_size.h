#pragma once

#include <cstdint>
#include <filesystem>

#include "epochstore/status.h"

namespace epochstore::files {

// Fails with kInvalidArgument if the file is a classic NetCDF file (CDF-1, CDF-2 or CDF-5) that is
// shorter than its header declares. The NetCDF library would read the missing part as zeros.
Status check_netcdf_size(int descriptor, uint64_t file_size, const std::filesystem::path& path);

}  // namespace epochstore::files
