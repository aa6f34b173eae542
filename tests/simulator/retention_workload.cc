#include "simulator/retention_workload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using EpochSet = std::set<EpochNumber>;

constexpr uint32_t kEpochCount = 24;
constexpr Duration kUptimeResolution = 1ms;

// The rules count the log's uptime, which clients cannot read. It never runs faster than simulated
// time, and as fast while the leader stays.
struct Commit {
  Duration earliest_time{};
  Duration latest_time{};
  Duration min_uptime{};      // Differences between commits are lower bounds.
  double election_count = 0;  // At `earliest_time`.
};

class RetentionWorkload {
 public:
  explicit RetentionWorkload(TestEnvironment& environment)
      : environment_(environment), random_(environment.random) {
    // The second interval is a multiple of the first, so both rules select first epochs of it.
    const auto interval = random_.pick_value({100ms, 400ms});
    policy_.retain_count = random_.pick_value({1, 3});
    policy_.retain_by_age = {{interval, interval * random_.pick_value({2, 5, 8}) / 2}};
    if (random_.generate_bool()) policy_.retain_by_age.push_back({4 * interval, 8 * interval});
  }

  Task<Status> run_epochs() {
    client::ClientCore& core = environment_.operator_process.get_core();
    const auto container = co_await core.create_container(
        "aged", {.retain_count = policy_.retain_count, .retain_by_age = policy_.retain_by_age});
    CO_RETURN_IF_ERROR(container);
    for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
      CO_RETURN_IF_ERROR(co_await commit_epoch(*container, epoch));
      co_await disturb_coordinators();
      CO_RETURN_IF_ERROR(co_await check_listing(*container));
    }
    for (const auto& [epoch, commit] : commits_) {
      CO_RETURN_IF_ERROR(co_await check_read(*container, epoch));
    }
    co_return co_await core.delete_container("aged");
  }

 private:
  Duration get_time() const { return environment_.simulation.get_elapsed(); }
  double count_elections() const {
    return environment_.simulation.sum_metrics()["raft_elections_total"];
  }
  Duration get_min_age(EpochNumber older, EpochNumber newer) const {
    return commits_.at(newer).min_uptime - commits_.at(older).min_uptime;
  }
  Duration get_max_age(EpochNumber older, EpochNumber newer) const {
    return commits_.at(newer).latest_time - commits_.at(older).earliest_time + kUptimeResolution;
  }

  Task<Status> commit_epoch(const client::ContainerClient& container, EpochNumber epoch) {
    const auto writer = co_await container.open_epoch(epoch, {.run_id = "run"});
    CO_RETURN_IF_ERROR(writer);
    const auto table = co_await (*writer)->require_key_value("table");
    CO_RETURN_IF_ERROR(table);
    CO_RETURN_IF_ERROR(co_await (*writer)->put(**table, "epoch", std::to_string(epoch)));
    Commit commit{.earliest_time = get_time(), .election_count = count_elections()};
    CO_RETURN_IF_ERROR(co_await (*writer)->commit());
    commit.latest_time = get_time();
    if (!commits_.empty()) {
      const Commit& previous = commits_.rbegin()->second;
      const Duration gap = commit.earliest_time - previous.latest_time - kUptimeResolution;
      const bool is_leader_unchanged = previous.election_count == count_elections();
      commit.min_uptime = previous.min_uptime + (is_leader_unchanged ? std::max(gap, 0ns) : 0ns);
    }
    commits_[epoch] = commit;
    co_return Status();
  }

  Task<> disturb_coordinators() {
    const SimulatedCluster::NodeList coordinators = environment_.cluster.list_coordinators();
    const bool has_clock_jump = random_.generate_bool(0.1);
    const bool has_outage = random_.generate_bool(0.05);
    for (ClusterNode* coordinator : coordinators) {
      if (has_outage) coordinator->crash(CrashKind::kPowerLoss);
      if (!has_clock_jump) continue;
      coordinator->get_node().shift_wall_clock(random_.generate_duration({}, 48h) - 24h);
    }
    const Duration interval = policy_.retain_by_age.front().interval;
    co_await environment_.controller.sleep_for(
        random_.generate_duration({}, interval * random_.pick_value({1, 1, 4, 16}) / 4));
    if (!has_outage) co_return;
    for (ClusterNode* coordinator : coordinators) coordinator->start();
    co_await wait_for_witnesses();
    co_await environment_.administrator.wait_until_healthy();
  }

  // No epoch is released until every witness has registered, even one without a replica, or one
  // that the leader has replaced meanwhile.
  Task<> wait_for_witnesses() {
    std::set<int> witnesses;
    while (true) {
      const auto status = co_await environment_.administrator.get_cluster_status();
      if (status.is_ok()) {
        bool has_absent_witness = false;
        for (int id = 0; id < status->servers_size(); ++id) {
          if (status->servers(id).is_witness()) witnesses.insert(id);
          has_absent_witness |= !status->servers(id).is_up() && witnesses.contains(id);
        }
        if (!has_absent_witness) co_return;
      }
      co_await environment_.controller.sleep_for(Administrator::kPollInterval);
    }
  }

  Task<Status> check_listing(const client::ContainerClient& container) {
    const auto listing = co_await container.list_retained_epochs();
    CO_RETURN_IF_ERROR(listing);
    const EpochNumber newest = commits_.rbegin()->first;
    EpochSet candidates = std::exchange(retained_epochs_, {});
    candidates.insert(newest);
    for (const RetainedEpoch& entry : *listing) retained_epochs_.insert(entry.epoch);
    if (!std::ranges::includes(candidates, retained_epochs_)) {
      report_violation("a released epoch has returned");
      co_return Status();
    }
    EpochSet aged_epochs = retained_epochs_;
    for (EpochNumber epoch = newest; epoch > 0 && epoch + policy_.retain_count > newest; --epoch) {
      if (aged_epochs.erase(epoch) == 0) report_violation("one of the newest epochs is missing");
    }
    if (!aged_epochs.empty()) environment_.count_event("checked_age_listings");
    for (const AgeRule& rule : policy_.retain_by_age) {
      check_coverage(rule, newest);
      check_spacing(rule, aged_epochs);
      // What remains must be retained by a later rule.
      const Duration reach = (rule.duration + rule.interval - 1ms) / rule.interval * rule.interval;
      std::erase_if(aged_epochs, [&](EpochNumber epoch) {
        return get_min_age(epoch, newest) < reach + rule.interval;
      });
    }
    if (!aged_epochs.empty()) {
      report_violation(fmt::format("epoch {} is older than all rules", *aged_epochs.begin()));
    }
    co_return Status();
  }

  // Every epoch within the rule's duration has a retained one at most an interval before it.
  void check_coverage(const AgeRule& rule, EpochNumber newest) const {
    for (const auto& [epoch, commit] : commits_) {
      if (get_max_age(epoch, newest) > rule.duration) continue;
      const auto later = retained_epochs_.upper_bound(epoch);
      if (later == retained_epochs_.begin() ||
          get_min_age(*std::prev(later), epoch) >= rule.interval) {
        report_violation(fmt::format("none is in the interval of epoch {}", epoch));
      }
    }
  }

  // Three epochs of different intervals span more than one interval.
  void check_spacing(const AgeRule& rule, const EpochSet& aged_epochs) const {
    const std::vector epochs(aged_epochs.begin(), aged_epochs.end());
    for (size_t index = 2; index < epochs.size(); ++index) {
      if (get_max_age(epochs[index - 2], epochs[index]) > rule.interval) continue;
      report_violation(fmt::format("epoch {} shares its interval", epochs[index - 1]));
    }
  }

  Task<Status> check_read(const client::ContainerClient& container, EpochNumber epoch) {
    const auto snapshot = co_await container.acquire_snapshot({.epoch = epoch});
    if (!retained_epochs_.contains(epoch)) {
      if (snapshot.status().code() == ErrorCode::kSnapshotReleased) co_return Status();
      co_return make_error(ErrorCode::kConflict, "pin of the released epoch {}: {}", epoch,
                           snapshot.status().to_string());
    }
    CO_RETURN_IF_ERROR(snapshot);
    const auto table = co_await (*snapshot)->open_key_value("table");
    CO_RETURN_IF_ERROR(table);
    const std::string key = "epoch";
    const auto values = co_await (*snapshot)->get_many(*table, {&key, 1});
    CO_RETURN_IF_ERROR(values);
    if (values->front() != std::to_string(epoch)) {
      report_violation(fmt::format("epoch {} has the value of another one", epoch));
    }
    co_return co_await (*snapshot)->release();
  }

  void report_violation(std::string_view problem) const {
    environment_.history.report_violation("retention by age: {}; the retained epochs are {}",
                                          problem, retained_epochs_);
  }

  TestEnvironment& environment_;
  Random& random_;
  RetentionPolicy policy_;
  std::map<EpochNumber, Commit> commits_;
  EpochSet retained_epochs_;  // At the last listing.
};

}  // namespace

Task<Status> run_retention_workload(TestEnvironment& environment) {
  RetentionWorkload workload(environment);
  co_return co_await workload.run_epochs();
}

}  // namespace epochstore::simulation
