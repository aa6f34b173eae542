#pragma once

#include <optional>
#include <string>

#include "common/bounded_map.h"
#include "epochstore/types.h"
#include "migration/log_v8/stored.pb.h"

namespace epochstore::migration::log_v8 {

// The profiles of a container's last decided epochs, and totals over all of them.
class ProfileHistory {
 public:
  static constexpr size_t kMaxProfileCount = 128;  // 32 hours at one epoch every 15 minutes.

  ProfileHistory() = default;
  explicit ProfileHistory(const stored::ProfileHistory& saved);
  stored::ProfileHistory save_state() const;

  void add_profile(const wire::EpochInfo& decision, const wire::EpochProfile& profile);
  std::optional<wire::EpochProfile> find_profile(EpochNumber epoch) const;

 private:
  // Serialized, because they are rarely read, and copied into every snapshot.
  BoundedMap<std::string, kMaxProfileCount> profiles_;
  wire::EpochTotals totals_;
};

}  // namespace epochstore::migration::log_v8
