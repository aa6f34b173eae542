#pragma once

#include <memory>

#include "common/task.h"
#include "coordinator/coordinator_options.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// One coordinator. All that it has acknowledged is durable, so it can be destroyed at any time.
class Coordinator {
 public:
  static Task<Result<std::unique_ptr<Coordinator>>> start(Runtime& runtime, Disk& disk,
                                                          CoordinatorOptions options);
  virtual ~Coordinator() = default;
};

}  // namespace epochstore::coordinator
