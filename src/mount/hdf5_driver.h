#pragma once

#include <hdf5.h>

#include <cstdint>
#include <string>

namespace epochstore::mount {

// An HDF5 file in memory, of which only the beginning has contents.
struct Hdf5Storage {
  std::string header;
  uint64_t size = 0;
  // Unless it is 0, `header` cannot grow. New values then lie from here on, and are discarded.
  uint64_t values_offset = 0;
};

// Makes files that are opened with `access_properties` use `storage`, whatever their names. The
// library's own drivers need memory or a file of the whole size. Returns a negative value on error.
herr_t select_storage(hid_t access_properties, Hdf5Storage& storage);

}  // namespace epochstore::mount
