#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk/disk.h"
#include "runtime/event_loop.h"

namespace epochstore {

// Returns a Disk that uses O_DIRECT wherever the file system allows it. `locked_directory` is the
// result of open_data_directory() for `path`.
std::unique_ptr<Disk> make_system_disk(EventLoop& loop, Metrics& metrics, BufferPool& buffer_pool,
                                       std::filesystem::path path,
                                       ScopedDescriptor locked_directory,
                                       ScopedDescriptor identity_file, bool should_try_io_uring);

}  // namespace epochstore
