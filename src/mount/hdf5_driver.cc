#include "mount/hdf5_driver.h"

#include <algorithm>
#include <cstring>

namespace epochstore::mount {
namespace {

struct OpenFile : H5FD_t {
  Hdf5Storage* storage = nullptr;
  haddr_t allocated_size = 0;
};

Hdf5Storage& get_storage(const H5FD_t* file) {
  return *static_cast<const OpenFile*>(file)->storage;
}

H5FD_t* open_file(const char* /*name*/, unsigned /*flags*/, hid_t access_properties,
                  haddr_t /*max_address*/) {
  return new OpenFile{{}, *static_cast<Hdf5Storage* const*>(H5Pget_driver_info(access_properties))};
}

herr_t close_file(H5FD_t* file) {
  delete static_cast<OpenFile*>(file);
  return 0;
}

haddr_t get_allocated_size(const H5FD_t* file, H5FD_mem_t /*type*/) {
  return std::max<haddr_t>(static_cast<const OpenFile*>(file)->allocated_size,
                           get_storage(file).values_offset);
}

herr_t set_allocated_size(H5FD_t* file, H5FD_mem_t /*type*/, haddr_t size) {
  static_cast<OpenFile*>(file)->allocated_size = size;
  return 0;
}

haddr_t get_size(const H5FD_t* file, H5FD_mem_t /*type*/) { return get_storage(file).size; }

herr_t truncate_file(H5FD_t* file, hid_t /*transfer_properties*/, hbool_t /*is_closing*/) {
  get_storage(file).size = get_allocated_size(file, H5FD_MEM_DEFAULT);
  return 0;
}

herr_t read_bytes(H5FD_t* file, H5FD_mem_t /*type*/, hid_t /*transfer_properties*/, haddr_t offset,
                  size_t size, void* output) {
  const std::string& header = get_storage(file).header;
  std::memset(output, 0, size);
  if (offset < header.size()) header.copy(static_cast<char*>(output), size, offset);
  return 0;
}

herr_t write_bytes(H5FD_t* file, H5FD_mem_t type, hid_t /*transfer_properties*/, haddr_t offset,
                   size_t size, const void* input) {
  Hdf5Storage& storage = get_storage(file);
  if (offset + size > storage.header.size()) {
    if (storage.values_offset != 0) return type == H5FD_MEM_DRAW ? 0 : -1;
    storage.header.resize(offset + size);
  }
  std::memcpy(&storage.header[offset], input, size);
  return 0;
}

}  // namespace

herr_t select_storage(hid_t access_properties, Hdf5Storage& storage) {
  static const H5FD_class_t kDriver{.version = H5FD_CLASS_VERSION,
                                    .value = H5_VFD_RESERVED,  // The first for private use.
                                    .name = "epochstore",
                                    .maxaddr = INT64_MAX,
                                    .fc_degree = H5F_CLOSE_WEAK,
                                    .fapl_size = sizeof(void*),
                                    .open = open_file,
                                    .close = close_file,
                                    .get_eoa = get_allocated_size,
                                    .set_eoa = set_allocated_size,
                                    .get_eof = get_size,
                                    .read = read_bytes,
                                    .write = write_bytes,
                                    .truncate = truncate_file,
                                    .fl_map = H5FD_FLMAP_DICHOTOMY};
  static const hid_t kDriverId = H5FDregister(&kDriver);
  Hdf5Storage* const pointer = &storage;
  return H5Pset_driver(access_properties, kDriverId, static_cast<const void*>(&pointer));
}

}  // namespace epochstore::mount
