#pragma once

#include <vector>

#include "mount/netcdf_model.h"

namespace epochstore::mount {

// A NetCDF-4 file with holes in place of the values of its variables, which are contiguous and
// little-endian.
struct Hdf5Image {
  struct Hole {
    size_t variable_index = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  std::string header;  // The first bytes. Later ones outside of the holes are zero.
  uint64_t size = 0;
  std::vector<Hole> holes;  // In ascending order. An empty or a `string` variable has none.
};

// Follows "The NetCDF-4 Format" of the NetCDF Users Guide. Not thread-safe.
Result<Hdf5Image> create_hdf5_image(const NetcdfModel& model);

}  // namespace epochstore::mount
