// Substitutes for what glibc 2.28 and Linux 4.18, the oldest supported versions, lack.
#pragma once

#include <sys/types.h>

#include "common/file.h"

namespace epochstore {

// Closes `first_descriptor` and every higher one. Returns false, with errno set, on failure. Makes
// only system calls, so it is safe between vfork() and exec.
[[nodiscard]] bool close_descriptors_from(int first_descriptor);

// Returns a descriptor that becomes readable when the process exits. It is not open if the process
// does not exist, or before Linux 5.3.
ScopedDescriptor open_pidfd(pid_t pid);

}  // namespace epochstore
