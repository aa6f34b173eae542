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
// the tracker's counts with a scan of that model.
class ReplicaTrackerTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  struct ModelReplica {
    EpochNumber durable_through = 0;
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
    commit.mutable_incarnations()->Resize(kServerCount, 1);
    Batches batches;
    for (const GroupId group : state_.get_membership().get_group_ids()) {
      if (draw_below(3) == 0) continue;
      batches.insert(group.value);
      auto& certificate = *commit.add_certificates();
      certificate.set_group(group.value);
      *certificate.mutable_digest() = encode_digest(compute_digest({group.value}));
      const uint32_t omitted_server = draw_below(kServerCount);
      for (const wire::Member& member : get_group(group).members()) {
        if (member.server() == omitted_server) continue;
        certificate.add_servers(member.server());
        certificate.add_assignments(member.assignment());
      }
    }
    stored::Command join = make_request_command({}, make_join(epoch));
    join.mutable_request()->mutable_message()->mutable_join_epoch()->set_container(id);
    join.mutable_request()->mutable_deferral();
    wire::Message finish = make_finish(epoch, 0, batches);
    finish.mutable_finish_epoch()->set_container(id);
    ASSERT_THAT(apply_command(join), is_ok());
    ASSERT_THAT(apply_command(make_request_command({}, finish)), is_ok());
    ASSERT_THAT(apply_command(command), is_ok());

    const ServerId absent_server(draw_below(2 * kServerCount));
    tracker_->record_certificates(commit, [&](ServerId server) { return server != absent_server; });
    for (const auto& certificate : commit.certificates()) {
      const GroupId group(certificate.group());
      ModelWrite& write = writes_[{id, group}];
      write = {write.epoch, epoch,
               container.get_settings().is_replication_deferred() ? uptime_ms_ + kLagTimeoutMs : 0};
      for (int index = 0; index < certificate.servers_size(); ++index) {
        const uint32_t server = certificate.servers(index);
        if (server == absent_server.value) continue;
        add_model_replicas(server, id);
        ModelReplica& replica = replicas_.at({server, id, group, certificate.assignments(index)});
        replica.certified_through = epoch;
        replica.certified_uptime_ms = uptime_ms_;
      }
    }
  }

  void add_model_replicas(uint32_t server, uint64_t container) {
    for (const GroupId group : state_.get_membership().get_groups_of(ServerId(server))) {
      replicas_.try_emplace({server, container, group,
                             find_member(get_group(group), ServerId(server))->assignment()});
    }
  }

  void report_container(uint32_t server, const Container& container, bool is_complete) {
    wire::ContainerReport report;
    report.set_container(container.get_id());
    add_model_replicas(server, container.get_id());
    for (const GroupId group : state_.get_membership().get_groups_of(ServerId(server))) {
      const uint64_t assignment = find_member(get_group(group), ServerId(server))->assignment();
      const ModelWrite write = writes_[{container.get_id(), group}];
      const std::array epochs = {write.epoch, write.epoch, write.previous_epoch, EpochNumber{0}};
      const EpochNumber epoch = epochs[is_complete ? 0 : draw_below(epochs.size())];
      ModelReplica& replica = replicas_.at({server, container.get_id(), group, assignment});
      if (std::exchange(replica.durable_through, epoch) > epoch) replica.certified_through = 0;
      if (epoch == 0 && draw_below(2) == 0) continue;
      auto& entry = *report.add_groups();
      entry.set_group(group.value);
      // The report of an earlier assignment proves nothing.
      entry.set_assignment(epoch == 0 ? assignment - 1 : assignment);
      entry.set_durable_through(epoch == 0 ? write.epoch : epoch);
    }
    tracker_->record_report(ServerId(server), report, [](GroupId) {});
  }

  void end_session() {
    const uint32_t server = draw_below(kServerCount);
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
        (replica->certified_through >= write.epoch &&
         uptime_ms_ < replica->certified_uptime_ms + kLagTimeoutMs)) {
      return Lag::kNone;
    }
    return replica->durable_through >= write.previous_epoch &&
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
          // A member that joined after its server's last report has no entry in the model.
          const Lag expected_lag = compute_model_lag(id, group, member);
          const bool is_reported =
              replicas_.contains({member.server(), id, group, member.assignment()});
          ASSERT_TRUE(lag == expected_lag || (!is_reported && lag == Lag::kDeferred))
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
  std::map<Lag, int> lag_counts_;
};

TEST_P(ReplicaTrackerTest, CountsEqualAFullScanAfterEachRandomEvent) {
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
      tracker_->handle_tick();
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
