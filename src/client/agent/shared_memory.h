#pragma once

#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {

// Returns a memfd of `byte_count` zeros, whose size is sealed. Its pages are allocated on demand.
Result<ScopedDescriptor> create_shared_memory(size_t byte_count);

// Maps all of a result of create_shared_memory(). A forked child does not inherit the mapping.
Result<Buffer> map_shared_memory(int descriptor, bool is_writable);

}  // namespace epochstore::client
