#pragma once

#include <nanobind/nanobind.h>

#include "epochstore/checkpointer.h"

namespace epochstore::python {

// `reduce_max` is None, or replaces the elements of an array("q") by their maxima over all ranks.
Communicator make_communicator(uint32_t rank, uint32_t size, nanobind::object reduce_max);

// reduce_in_place(), which makes such a callback from mpi4py's Allreduce.
void bind_communicator(nanobind::module_& module);

}  // namespace epochstore::python
