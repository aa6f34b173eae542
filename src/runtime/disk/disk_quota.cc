#include "runtime/disk/disk_quota.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/buffer.h"

namespace epochstore {

std::vector<dqblk> read_disk_quotas(const ScopedDescriptor& directory) {
  constexpr int kQuotactlFdNumber = 443;  // On all architectures. Older headers lack it.
  struct stat attributes{};
  const bool sets_group =
      fstat(directory.get(), &attributes) == 0 && (attributes.st_mode & S_ISGID) != 0;
  std::vector<dqblk> quotas;
  for (const auto& [type, id] : {std::pair(USRQUOTA, geteuid()),
                                 std::pair(GRPQUOTA, sets_group ? attributes.st_gid : getegid())}) {
    if (dqblk quota{}; syscall(kQuotactlFdNumber, directory.get(), QCMD(unsigned{Q_GETQUOTA}, type),
                               id, &quota) == 0) {
      quotas.push_back(quota);
    }
  }
  return quotas;
}

// A soft limit becomes a hard one after its grace period, so it counts too.
void apply_disk_quota(const dqblk& quota, DiskSpace& space) {
  for (const uint64_t block_count : {quota.dqb_bsoftlimit, quota.dqb_bhardlimit}) {
    if (block_count == 0) continue;
    const uint64_t limit_bytes = block_count * QIF_DQBLKSIZE;
    space.capacity_bytes = std::min(space.capacity_bytes, limit_bytes);
    space.available_bytes =
        std::min(space.available_bytes, subtract_saturating(limit_bytes, quota.dqb_curspace));
  }
}

}  // namespace epochstore
