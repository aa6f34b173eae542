#include "coordinator/leader/replica_tracker.h"

#include <gtest/gtest.h>

#include <random>

#include "common/lookup.h"
#include "coordinator/placement/server_loads.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using Lag = ReplicaTracker::Lag;

constexpr uint32_t kServerCount = 6;
constexpr uint32_t kGroupCount = 5;
constexpr uint64_t kLagTimeoutMs = 100;

// Applies random events to a tracker and to a model that keeps one entry per replica, and compares
// the tracker's results with a scan of that model.
class ReplicaTrackerTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  struct ModelReplica {
    EpochNumber durable_through = 0;
    bool is_reported = false;
    bool is_damaged = false;
    EpochNumber certified_through = 0;
    uint64_t certified_uptime_ms = 0;
  };
  struct ModelWrite {
    EpochNumber previous_epoch = 0;
    EpochNumber epoch = 0;
    uint64_t deferral_end_uptime_ms = 0;
  };
  using ReplicaKey = std::tuple<uint32_t /*server*/, uint64_t /*container*/, GroupId, uint64_t>;

  ReplicaTrackerTest() {
    start_leader();
    stored::Command command;
    *command.mutable_format() = *make_initial_map(make_cluster(kServerCount, kGroupCount));
    EXPECT_THAT(apply_command(command), is_ok());
    for (uint32_t server = 0; server < kServerCount; ++server) {
      EXPECT_THAT(apply_command(parse_text<stored::Command>(
                      "register_server <request <server: {} start_nonce: 1>>", server)),
                  is_ok());
    }
  }

  Reply apply_command(const stored::Command& command) {
    stored::LogEntry entry;
    entry.set_uptime_ms(uptime_ms_);
    entry.set_leadership(1);
    *entry.add_commands() = command;
    Changes changes;
    std::vector<Reply> replies = state_.apply_entry(entry, changes);
    tracker_->handle_changes(changes);
    return std::move(replies.front());
  }

  uint32_t draw_below(size_t limit) { return static_cast<uint32_t>(random_() % limit); }
  const Container& draw_container() {
    const auto& containers = state_.get_containers();
    return std::next(containers.begin(), draw_below(containers.size()))->second;
  }
  const wire::GroupEntry& get_group(GroupId group) {
    return state_.get_membership().get_group(group);
  }

  void start_leader() {
    replicas_.clear();
    tracker_.emplace(state_, std::chrono::milliseconds(kLagTimeoutMs),
                     [this] { return uptime_ms_; });
    servers_in_session_.clear();
  }

  void create_container() {
    ASSERT_THAT(
        apply_command(make_request_command(
            {}, parse_text("create_container <name: 'c{}' settings <is_replication_deferred: {}>>",
                           state_.get_next_container(), draw_below(2) == 0))),
        is_ok());
  }

  void delete_container() {
    ASSERT_THAT(apply_command(make_request_command(
                    {}, parse_text("delete_container <container: {}>", draw_container().get_id()))),
                is_ok());
  }

  void commit_epoch() {
    const Container& container = draw_container();
    const uint64_t id = container.get_id();
    const EpochNumber epoch = container.get_committed_epoch() + 1;
    stored::Command command = parse_text<stored::Command>(
        "commit_epoch <container: {} epoch: {} base_epoch: {}>", id, epoch, epoch - 1);
    stored::CommitEpoch& commit = *command.mutable_commit_epoch();
    commit.set_map_version(state_.get_membership().get_map().version());
    for (uint32_t server = 0; server < kServerCount; ++server) commit.add_reporters(server);
    commit.mutable_reporter_incarnations()->Resize(kServerCount, 1);
    Batches batches;
    for (const GroupId group : state_.get_membership().get_group_ids()) {
      if (draw_below(3) == 0) continue;
      batches.insert(group.value);
      add_group_digest(group, compute_digest({group.value}), *commit.mutable_digests());
      ModelWrite& write = writes_[{id, group}];
      write = {write.epoch, epoch,
               container.get_settings().is_replication_deferred() ? uptime_ms_ + kLagTimeoutMs : 0};
      const uint32_t omitted_server = draw_below(2 * kServerCount);
      uint32_t copy_count = 0;
      for (const wire::Member& member : get_group(group).members()) {
        ModelReplica& replica = replicas_[{member.server(), id, group, member.assignment()}];
        if (member.server() == omitted_server) continue;
        commit.add_copy_servers(member.server());
        ++copy_count;
        if (!servers_in_session_.contains(member.server())) continue;
        replica.certified_through = epoch;
        replica.certified_uptime_ms = uptime_ms_;
      }
      commit.add_copy_counts(copy_count);
    }
    stored::Command join = make_request_command({}, make_join(epoch));
    join.mutable_request()->mutable_message()->mutable_join_epoch()->set_container(id);
    join.mutable_request()->mutable_deferral();
    wire::Message finish = make_finish(epoch, 0, batches);
    finish.mutable_finish_epoch()->set_container(id);
    ASSERT_THAT(apply_command(join), is_ok());
    ASSERT_THAT(apply_command(make_request_command({}, finish)), is_ok());
    ASSERT_THAT(apply_command(command), is_ok());
  }

  // A replica is an exception unless the server's epoch is equivalent to its own.
  void report_container(uint32_t server, const Container& container, bool is_complete) {
    if (servers_in_session_.insert(server).second) tracker_->start_session(ServerId(server));
    const Membership& membership = state_.get_membership();
    const auto get_replica = [&](GroupId group) -> ModelReplica& {
      return replicas_[{server, container.get_id(), group,
                        membership.get_assignment(group, ServerId(server))}];
    };
    wire::ContainerReport report;
    report.set_container(container.get_id());
    for (const GroupId group : membership.get_groups_of(ServerId(server))) {
      const ModelWrite write = writes_[{container.get_id(), group}];
      const std::array epochs = {write.epoch, write.epoch, write.previous_epoch, EpochNumber{0}};
      ModelReplica& replica = get_replica(group);
      replica.is_reported = true;
      replica.is_damaged = !is_complete && draw_below(8) == 0;
      const EpochNumber epoch = epochs[is_complete ? 0 : draw_below(epochs.size())];
      replica.durable_through = replica.is_damaged ? 0 : std::max(replica.durable_through, epoch);
      report.set_durable_through(std::max(report.durable_through(), replica.durable_through));
      report.set_last_assignment(
          std::max(report.last_assignment(), membership.get_assignment(group, ServerId(server))));
    }
    for (const GroupId group : membership.get_groups_of(ServerId(server))) {
      const ModelWrite write = writes_[{container.get_id(), group}];
      const ModelReplica& replica = get_replica(group);
      const bool is_equivalent = replica.durable_through == write.epoch ||
                                 (replica.durable_through == write.previous_epoch &&
                                  report.durable_through() < write.epoch);
      if (is_equivalent && !replica.is_damaged) continue;
      auto& entry = *report.add_groups();
      entry.set_group(group.value);
      entry.set_is_damaged(replica.is_damaged);
      entry.set_durable_through(replica.durable_through);
    }
    tracker_->record_report(ServerId(server), report);
  }

  void end_session() {
    const uint32_t server = draw_below(kServerCount);
    if (servers_in_session_.erase(server) == 0) return;
    tracker_->end_session(ServerId(server));
    std::erase_if(replicas_, [&](const auto& entry) { return std::get<0>(entry.first) == server; });
  }

  // Adds a member, or removes one with witnesses that claim to be complete.
  void change_members() {
    const GroupId group(draw_below(kGroupCount));
    const ServerId server(draw_below(kServerCount));
    const bool is_member = find_member(get_group(group), server) != nullptr;
    if (is_member && get_group(group).members_size() == kReplicaCount) return;
    stored::Command command =
        parse_text<stored::Command>("change_members <map_version: {} {} <group: {} server: {}>>",
                                    state_.get_membership().get_map().version(),
                                    is_member ? "removals" : "additions", group, server);
    for (const wire::Member& member : get_group(group).members()) {
      if (!is_member) break;
      auto& witness = *command.mutable_change_members()->mutable_removals(0)->add_witnesses();
      witness.set_server(member.server());
      witness.set_incarnation(1);
      witness.set_assignment(member.assignment());
      for (const auto& [id, container] : state_.get_containers()) {
        witness.add_containers(id);
        witness.add_durable_through(kMaxEpoch);
      }
    }
    ASSERT_THAT(apply_command(command), is_ok());
  }

  Lag compute_model_lag(uint64_t container, GroupId group, const wire::Member& member) {
    const ModelWrite write = writes_[{container, group}];
    if (write.epoch == 0) return Lag::kNone;
    const ModelReplica* replica =
        find_or_null(replicas_, ReplicaKey{member.server(), container, group, member.assignment()});
    if (!replica) return Lag::kLate;
    if (replica->durable_through >= write.epoch ||
        (replica->certified_through >= write.epoch && !replica->is_damaged &&
         uptime_ms_ < replica->certified_uptime_ms + kLagTimeoutMs)) {
      return Lag::kNone;
    }
    return replica->is_reported && replica->durable_through >= write.previous_epoch &&
                   uptime_ms_ < write.deferral_end_uptime_ms
               ? Lag::kDeferred
               : Lag::kLate;
  }

  void compare_with_scan() {
    for (const GroupId group : state_.get_membership().get_group_ids()) {
      for (const wire::Member& member : get_group(group).members()) {
        Lag worst_lag = Lag::kNone;
        for (const auto& [id, container] : state_.get_containers()) {
          const Lag lag = tracker_->compute_lag(container, group, member);
          ASSERT_EQ(lag, compute_model_lag(id, group, member))
              << "container " << id << ", group " << group.value << ", server " << member.server();
          worst_lag = std::max(worst_lag, lag);
        }
        ASSERT_EQ(tracker_->get_lag(group, member), worst_lag);
        ++lag_counts_[worst_lag];
      }
    }
  }

  std::mt19937_64 random_{GetParam()};
  uint64_t uptime_ms_ = 1;
  StateMachine state_;
  std::optional<ReplicaTracker> tracker_;
  std::map<ReplicaKey, ModelReplica> replicas_;
  std::map<std::pair<uint64_t, GroupId>, ModelWrite> writes_;
  std::set<uint32_t> servers_in_session_;
  std::map<Lag, int> lag_counts_;
};

TEST_P(ReplicaTrackerTest, LagsEqualAFullScanAfterEachRandomEvent) {
  for (int step = 0; step < 2000; ++step) {
    SCOPED_TRACE(step);
    const uint32_t choice = draw_below(100);
    if (state_.get_containers().empty() || (choice < 4 && state_.get_containers().size() < 3)) {
      create_container();
    } else if (choice < 5) {
      delete_container();
    } else if (choice < 6) {
      start_leader();
    } else if (choice < 10) {
      end_session();
    } else if (choice < 18) {
      change_members();
    } else if (choice < 35) {
      commit_epoch();
    } else if (choice < 50) {
      uptime_ms_ += draw_below(kLagTimeoutMs);
    } else {
      report_container(draw_below(kServerCount), draw_container(), choice < 80);
    }
    ASSERT_NO_FATAL_FAILURE(compare_with_scan());
  }
  EXPECT_EQ(lag_counts_.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaTrackerTest, ::testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace epochstore::coordinator
