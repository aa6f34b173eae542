#pragma once

#include <cstdint>
#include <filesystem>

#include "epochstore/status.h"

namespace epochstore::files {

// Fails with kInvalidArgument if the file is a classic NetCDF file (CDF-1, CDF-2 or CDF-5) that is
// shorter than its header declares. The NetCDF library would read the missing part as zeros.
// It also refuses one with records that its header does not count; if `is_closed_by_writer`, only
// if the header counts none.
Status check_netcdf_size(int descriptor, uint64_t file_size, const std::filesystem::path& path,
                         bool is_closed_by_writer);

}  // namespace epochstore::files
