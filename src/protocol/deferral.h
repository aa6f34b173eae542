#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/identifiers.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore {

// Orders the three members of each group so that every server has each position about equally
// often. Deferring one position therefore relieves all servers alike, and the next position defers
// another member of every group. All writers derive the same table from the same map.
class DeferralTable {
 public:
  static constexpr uint32_t kRotationCount = 3;

  // `map` is packed and valid. The rotation of `deferral` does not matter.
  DeferralTable(const wire::ClusterMap& map, const wire::Deferral& deferral);

  bool is_valid_for(uint64_t map_version, const wire::Deferral& deferral) const;
  // Empty for a group whose members are changing.
  std::optional<ServerId> find_deferred_member(GroupId group, uint32_t rotation) const;

 private:
  using Members = std::array<uint32_t, kRotationCount>;

  static void balance_positions(std::span<Members* const> groups, size_t server_count);

  uint64_t map_version_;
  std::vector<uint32_t> avoided_servers_;
  std::vector<std::optional<Members>> groups_;  // An avoided server takes all positions.
};

}  // namespace epochstore
