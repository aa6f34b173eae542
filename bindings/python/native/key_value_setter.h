#pragma once

#include <nanobind/nanobind.h>

namespace epochstore::python {

// Defines the base class of the package's KeyValueWriter, and list_active_setters().
void bind_key_value_setter(nanobind::module_& module);

}  // namespace epochstore::python
