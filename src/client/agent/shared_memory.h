#pragma once

#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {

// Returns a memfd of `byte_count` zeros, whose size is sealed. Its pages are allocated on demand.
Result<ScopedDescriptor> create_shared_memory(size_t byte_count);

// Makes a file of a tmpfs at least `byte_count` long, with pages, so that no access raises SIGBUS.
Status allocate_file_space(int descriptor, size_t byte_count);

// Maps all of a file. A forked child does not inherit the mapping. Fails with kLimitExceeded if
// less than an eighth of `ulimit -v` would remain for the heap, whose exhaustion ends the process.
Result<Buffer> map_shared_memory(int descriptor, bool is_writable);

}  // namespace epochstore::client
