#include "files.h"

#include <nanobind/stl/vector.h>

#include "blocking_call.h"
#include "common/access_rights.h"
#include "epochstore/reader.h"
#include "epochstore/writer.h"

namespace epochstore::python {
namespace {

namespace nb = nanobind;

// A file name need not be UTF-8.
using Paths = std::vector<nb::bytes>;

std::string to_path(const nb::bytes& path) { return {path.c_str(), path.size()}; }

std::vector<std::string> to_paths(const Paths& paths) {
  std::vector<std::string> converted;
  for (const nb::bytes& path : paths) converted.push_back(to_path(path));
  return converted;
}

void add_files(Epoch& epoch, const nb::bytes& directory, const Paths& paths, uint8_t mode) {
  call_blocking([&, root = to_path(directory), converted = to_paths(paths)] {
    return epoch.add_files(root, converted, FileMode{mode});
  });
}

Paths restore_files(const Snapshot& snapshot, const nb::bytes& directory, const Paths& paths,
                    bool allow_earlier_epoch) {
  const auto restored = call_blocking([&, root = to_path(directory), converted = to_paths(paths)] {
    return snapshot.restore_files(root, converted, allow_earlier_epoch);
  });
  Paths result;
  for (const std::string& path : restored) result.emplace_back(path.data(), path.size());
  return result;
}

void copy_rights(const nb::bytes& path, int descriptor) {
  if (copy_access_rights(path.c_str(), descriptor)) return;
  PyErr_SetFromErrnoWithFilename(PyExc_OSError, path.c_str());
  nb::raise_python_error();
}

}  // namespace

void bind_files(nb::module_& module) {
  module.def("add_files", add_files).def("restore_files", restore_files);
  module.def("copy_access_rights", copy_rights);
}

}  // namespace epochstore::python
