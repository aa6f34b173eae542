#pragma once

#include <nanobind/nanobind.h>

namespace epochstore::python {

// Binds the functions of archive/dataset_rules.h.
void bind_dataset_rules(nanobind::module_& module);

}  // namespace epochstore::python
