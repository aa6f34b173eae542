#pragma once

#include <filesystem>
#include <string>

#include "common/file.h"
#include "epochstore/status.h"
#include "runtime/disk/identity_file.h"
#include "runtime/network/credentials.h"
#include "runtime/runtime.h"

namespace epochstore {

// Creates `directory` if needed, locks it for as long as the returned descriptor is open, and
// checks or durably writes its identity.
Result<ScopedDescriptor> open_data_directory(const std::filesystem::path& directory,
                                             const ClusterId& cluster_id,
                                             const std::string& node_name);

// A killed node's io_uring requests outlive its lock on the directory. They keep their files open,
// and thus this lock, which check_existing_files() waits for.
void lock_for_pending_writes(int descriptor);

// Waits for the pending writes of the directory's earlier nodes. Fails if a file cannot be opened,
// which a recovery would mistake for damage.
Status check_existing_files(const std::filesystem::path& directory, Runtime& runtime);

// A directory that was just copied or restored may exist only in the page cache. After this call,
// its node can count as a durable copy of its contents. The caller keeps `identity_file` open,
// since closing any descriptor of that file releases the node's POSIX lock on it.
Status sync_existing_files(const std::filesystem::path& directory,
                           const ScopedDescriptor& identity_file);

}  // namespace epochstore
