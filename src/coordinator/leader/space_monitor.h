#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/round_robin.h"
#include "coordinator/leader/space_budget.h"

namespace epochstore::coordinator {

// Forecasts from the servers' reports how much space each needs for the next checkpoint, and from
// that, how many further epochs and replicas fit. No safety property depends on the estimates.
class SpaceMonitor {
 public:
  // Whole numbers, so that running sums stay exact.
  struct Demand {
    double retained_bytes = 0;  // Of the committed epochs alone.
    // The retained epochs, the successors of held ones that the policy would have freed, and the
    // next checkpoint.
    double required_bytes = 0;
    double unheld_bytes = 0;    // The same if no epoch were held.
    double unfilled_bytes = 0;  // What containers add until they reach their policies' limits.

    // `sign` is 1 or -1.
    void add_demand(const Demand& other, double sign);
  };
  struct Forecast : Demand {
    double capacity_bytes = 0;  // 0 if the server is down, leaving or has not reported.
    double weight = 0;          // See Membership::list_weights().
  };

  SpaceMonitor(const LeaderContext& context, std::function<bool(ServerId)> is_up)
      : context_(context), is_up_(std::move(is_up)) {}

  void record_report(ServerId server, const wire::ServerReport& report);
  void handle_container_deletion(uint64_t container);

  // By retained epoch, summed over the servers that are up.
  std::map<EpochNumber, uint64_t> sum_retained_bytes(uint64_t container) const;
  // See wire::ContainerInfo::used_bytes.
  uint64_t estimate_used_bytes(uint64_t container) const;
  // Whether every server that is up has analyzed the container's current retained epochs and
  // replicas.
  bool is_analyzed(const Container& container) const;
  // Sets `stored_bytes`, `logical_bytes` and `used_bytes`.
  void describe_usage(wire::ContainerInfo& info) const;
  // Indexed by server id.
  const IdVector<ServerId, Forecast>& get_forecasts() const;
  // Does a bounded part of the next forecast's work, and changes no result. Otherwise a forecast
  // would visit the servers of all containers that have committed since the previous one.
  void update_next_plans() const;
  // Whether servers in so many failure domains report a full manifest that commits depend on them.
  bool has_full_manifests() const;
  bool has_full_manifest(ServerId server) const { return full_manifest_servers_.contains(server); }
  // The number of distinct epochs that the container's pins and named snapshots may hold. Empty
  // until a server has reported.
  std::optional<stored::SpaceLimit> find_held_epoch_limit(const Container& container) const;
  // Empty also if `request` cannot retain a further epoch.
  std::optional<stored::SpaceLimit> find_request_limit(const wire::Message& request) const;
  // Whether `request` enlarges a retention policy, and no member of some group with data has yet
  // reported that container to this leader.
  bool lacks_reports_for(const wire::Message& request) const;
  // For further replicas of `layout`, beside the `demand` of each server's forecast, its learners,
  // and those that `planned` adds.
  SpaceBudget make_budget(double Demand::* demand, const GroupLayout& layout,
                          const stored::ChangeMembers& planned = {}) const;

 private:
  using GroupRange = std::pair<uint32_t /*first*/, uint32_t /*end*/>;
  struct ContainerSpace {
    GroupRange groups;
    // Ascending by epoch. Every report replaces all entries, which would be slow in a map.
    std::vector<std::pair<EpochNumber, uint64_t>> retained_bytes;
    uint64_t checkpoint_bytes = 0;
    uint64_t max_checkpoint_bytes = 0;
    uint64_t stored_bytes = 0;
    uint64_t logical_bytes = 0;
    uint64_t live_bytes = 0;
    bool counts_dropped_replica = false;
    std::vector<EpochNumber> uncharged_epochs;
    std::string replica_sizes;  // See wire::ContainerReport.
    mutable Demand demand;      // Under the container's entry in `plans_`.

    bool has_bytes() const;
  };
  struct ServerSpace {
    uint64_t capacity_bytes = 0;
    uint64_t map_version = 0;
    boost::unordered_flat_map<uint64_t, ContainerSpace> containers;  // Never iterated.
    mutable Demand total_demand;                                     // The sum over `containers`.
    // The same by their groups, without sums that are zero.
    mutable std::map<GroupRange, Demand> demands;

    void add_demand(const ContainerSpace& container, double sign) const;
  };
  // What a container's demand depends on, besides the reports.
  struct RetentionPlan {
    std::vector<EpochNumber> retained_epochs;
    std::vector<EpochNumber> policy_epochs;
    double extra_count = 0;  // Of checkpoints, for held epochs and deferred replication.
    double unfilled_count = 0;
    bool has_next_checkpoint = false;

    bool operator==(const RetentionPlan&) const = default;
  };

  double sum_charged_bytes(uint64_t container) const;
  void update_holders(uint64_t container, ServerId server, bool is_holder);
  static double estimate_stored_bytes(const ContainerSpace& space,
                                      const std::vector<EpochNumber>& retained_epochs);
  IdVector<GroupId, double> estimate_replica_bytes(double Demand::* demand) const;
  std::vector<ServerId> list_limiting_servers(const Container& container) const;
  double compute_rebuild_fraction(const std::vector<ServerId>& servers) const;
  bool is_active(const Container& container) const;
  RetentionPlan make_plan(const Container& container) const;
  void update_demand(ServerId server, const ContainerSpace& space, const RetentionPlan& plan) const;
  // Returns the number of demands that it has updated.
  size_t update_plan(uint64_t id, const std::vector<ServerId>& holders) const;
  void record_term_count(size_t count) const;
  std::optional<stored::SpaceLimit> find_limit(const Container& container, int64_t epoch_count,
                                               bool is_retention_change) const;

  const LeaderContext& context_;
  const std::function<bool(ServerId)> is_up_;
  IdVector<ServerId, ServerSpace> spaces_;
  std::set<ServerId> full_manifest_servers_;
  // By container, the servers that report bytes of it, in ascending order. A forecast visits only
  // these, since one visit per container and server would stall the leader for seconds.
  std::map<uint64_t, std::vector<ServerId>> holders_;
  // By container, as of its last update_plan(). A report updates one demand, and a changed plan
  // those of the container's holders.
  mutable std::map<uint64_t, RetentionPlan> plans_;
  mutable RoundRobin round_robin_;
  // By container, until its replicas or `down_servers_` change. Each tick needs the
  // estimate of every container that has a quota and an open epoch.
  mutable std::map<uint64_t, uint64_t> used_bytes_;
  mutable std::vector<ServerId> down_servers_;
  // Requests that arrive together share one computation.
  mutable IdVector<ServerId, Forecast> forecasts_;
  mutable std::optional<uint64_t> forecast_log_index_;
  mutable Duration forecast_time_{};
};

}  // namespace epochstore::coordinator
