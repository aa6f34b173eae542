#include "runtime/disk/disk_quota.h"

#include <linux/dqblk_xfs.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "common/buffer.h"

namespace epochstore {

namespace {

bool query_quota(const ScopedDescriptor& directory, unsigned command, int type, uint32_t id,
                 void* result) {
  constexpr int kQuotactlFdNumber = 443;  // On all architectures. Older headers lack it.
  return syscall(kQuotactlFdNumber, directory.get(), QCMD(command, type), id, result) == 0;
}

}  // namespace

std::vector<dqblk> read_disk_quotas(const ScopedDescriptor& directory) {
  std::vector<dqblk> quotas;
  if (geteuid() == 0) return quotas;  // No quota limits root.
  struct stat attributes{};
  const bool sets_group =
      fstat(directory.get(), &attributes) == 0 && (attributes.st_mode & S_ISGID) != 0;
  for (const auto& [type, id, enforcement_flag] :
       {std::tuple(USRQUOTA, geteuid(), FS_QUOTA_UDQ_ENFD),
        std::tuple(GRPQUOTA, sets_group ? attributes.st_gid : getegid(), FS_QUOTA_GDQ_ENFD)}) {
    // All file systems with quotas answer this command of XFS.
    fs_quota_stat state{};
    dqblk quota{};
    if (query_quota(directory, Q_XGETQSTAT, type, 0, &state) &&
        (state.qs_flags & enforcement_flag) != 0 &&
        query_quota(directory, Q_GETQUOTA, type, id, &quota)) {
      quotas.push_back(quota);
    }
  }
  return quotas;
}

void apply_disk_quota(const dqblk& quota, uint64_t unix_seconds, DiskSpace& space) {
  // A soft limit holds only after its grace period.
  const bool has_grace_ended = quota.dqb_btime != 0 && quota.dqb_btime <= unix_seconds;
  for (const uint64_t block_count :
       {has_grace_ended ? quota.dqb_bsoftlimit : 0, quota.dqb_bhardlimit}) {
    if (block_count == 0) continue;
    const uint64_t limit_bytes = block_count * QIF_DQBLKSIZE;
    space.capacity_bytes = std::min(space.capacity_bytes, limit_bytes);
    space.available_bytes =
        std::min(space.available_bytes, subtract_saturating(limit_bytes, quota.dqb_curspace));
  }
}

}  // namespace epochstore
