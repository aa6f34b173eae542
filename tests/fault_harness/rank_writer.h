#pragma once

#include "fault_harness/workload.h"

namespace epochstore::fault_harness {

// Issues one rank's random operations for `epoch`, and appends them to `operations` in the form
// that model.py applies. `should_append` makes rank 0 resize the array `series`.
Status write_rank(Workload& workload, Epoch& epoch, uint32_t rank, bool should_append,
                  Json& operations);

}  // namespace epochstore::fault_harness
