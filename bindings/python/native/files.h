#pragma once

#include <nanobind/nanobind.h>

namespace epochstore::python {

// add_files() and restore_files(), whose first argument is the epoch or the snapshot.
void bind_files(nanobind::module_& module);

}  // namespace epochstore::python
