#pragma once

#include <sys/quota.h>

#include <vector>

#include "common/file.h"
#include "runtime/disk/disk.h"

// statvfs() shows the quota of a project, but not those of a user or a group.
namespace epochstore {

// Returns the quotas that limit this process's new files in `directory`. There are none if its file
// system enforces no quotas, or before Linux 5.14.
std::vector<dqblk> read_disk_quotas(const ScopedDescriptor& directory);

// Lowers `space` to what `quota` allows at the time `unix_seconds`.
void apply_disk_quota(const dqblk& quota, uint64_t unix_seconds, DiskSpace& space);

}  // namespace epochstore
