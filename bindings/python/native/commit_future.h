#pragma once

#include <nanobind/nanobind.h>

#include "epochstore/writer.h"

namespace epochstore::python {

using CommitFuture = Future<Result<CommitResult>>;

// Binds CommitResult, CommitFuture, and a queue on which one thread waits for many futures.
void bind_commit_future(nanobind::module_& module);

}  // namespace epochstore::python
