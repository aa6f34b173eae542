#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/identifiers.h"
#include "protocol/schema/common.pb.h"
#include "runtime/runtime.h"

namespace epochstore::client {

enum class ReplicaPolicy : uint8_t {
  kAffinity,  // All clients prefer the same member, so that one cache holds the group's data.
  // For data that many clients read, where one server would be the limit, and for small reads,
  // where a request costs more than a cache miss.
  kSpread,
};

// Chooses the member of a group that serves a read (journal/design/read-path.md).
class ReplicaSelector {
 public:
  using Predicate = absl::FunctionRef<bool(ServerId)>;
  struct Member {
    ServerId server;
    bool is_learner = false;
    uint8_t slot = 0;
  };
  // Where the cells of a read are. The other members must decode them.
  struct CellSlots {
    uint8_t owner = 0;
    // All clients prefer it next, and then the following slots, so that they share one cache.
    uint8_t first_parity = 0;
  };
  struct Query {
    GroupId group;
    ReplicaPolicy policy = ReplicaPolicy::kAffinity;
    std::span<const ServerId> excluded_servers;
    Time now;
    uint64_t random = 0;
    std::optional<CellSlots> cells;  // They replace `policy`.
  };

  // A slow server is avoided for at most `max_penalty` at a time.
  explicit ReplicaSelector(Duration max_penalty) : max_penalty_(max_penalty) {}

  // Has no effect if the version of `map` is unchanged.
  void update_map(const wire::ClusterMap& map);
  // Returns nothing if all members are excluded. With kSpread, prefers a member for which
  // `can_share_request` holds.
  std::optional<ServerId> choose_server(const Query& query, Predicate is_avoided,
                                        Predicate can_share_request) const;
  // Counts one read of the chunk or key with `item_hash`. Returns whether it is read repeatedly.
  bool count_access(uint64_t item_hash);

  uint32_t get_group_count() const { return static_cast<uint32_t>(groups_.size()); }
  // Empty if the group's layout is lost; see ClusterMonitor::get_members().
  std::span<const Member> get_members(GroupId group) const {
    return group.value < groups_.size() ? groups_[group.value] : std::span<const Member>();
  }
  bool has_slot(GroupId group, ServerId server, uint8_t slot) const;
  void add_outstanding_bytes(ServerId server, size_t byte_count);
  void remove_outstanding_bytes(ServerId server, size_t byte_count);
  // A request to `server` is stuck, or another server has answered its hedge first.
  void record_late_request(ServerId server, Time send_time, Time now);
  void record_timely_response(ServerId server, Time send_time);

 private:
  struct ServerState {
    size_t outstanding_bytes = 0;
    Duration penalty{};
    Time penalty_start = Time::min();

    bool is_slow(Time now) const { return now < penalty_start + penalty; }
  };
  struct AccessCounter {
    uint32_t tag = 0;
    uint32_t count = 0;
  };

  const Duration max_penalty_;
  std::optional<uint64_t> map_version_;
  std::vector<absl::InlinedVector<Member, 4>> groups_;  // Members in order of preference.
  std::vector<ServerState> servers_;
  // So few that a pass over many chunks resets them before it returns to one.
  std::array<AccessCounter, 64> access_counters_{};
};

}  // namespace epochstore::client
