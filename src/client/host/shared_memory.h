#pragma once

#include <optional>

#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Returns a memfd of `byte_count` zeros, whose size is sealed. Its pages are allocated on demand.
Result<ScopedDescriptor> create_shared_memory(size_t byte_count);

// Makes a file of a tmpfs at least `byte_count` long, with pages, so that no access raises SIGBUS.
Status allocate_file_space(int descriptor, size_t byte_count);

// Maps all of a file. A forked child does not inherit the mapping. Fails with kLimitExceeded if
// less than an eighth of `ulimit -v` would remain for the heap, whose exhaustion ends the process.
Result<Buffer> map_shared_memory(int descriptor, bool is_writable);
// Maps zeros in transparent huge pages, which a forked child does not inherit either.
Result<Buffer> map_private_memory(size_t byte_count);

// Returns nothing unless `buffer` starts in `mapping`.
std::optional<uint64_t> find_buffer_offset(const Buffer& mapping, const Buffer& buffer);

}  // namespace epochstore::client
