#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "common/hash.h"
#include "consensus/consensus.pb.h"
#include "consensus/replicated_log.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::consensus {

struct VoterGroupOptions {
  uint32_t voter_count = 3;
  uint64_t snapshot_entry_count = 4096;
  size_t max_message_bytes = LogOptions().max_message_bytes;
  size_t min_snapshot_bytes = 0;
  uint64_t reserve_bytes = 0;  // So that a bit flip at a random offset is likely to hit a frame.
  Duration election_timeout = std::chrono::milliseconds(300);
  Duration max_message_latency = std::chrono::microseconds(500);
  Duration max_disk_latency = std::chrono::microseconds(500);
  double loss_probability = 0;
  double duplication_probability = 0;
  double long_delay_probability = 0;
  Duration majority_restart_delay = Duration::max();
};

// Voters for tests, joined by unordered datagrams. Their state machine is a hash chain over the
// commands, and the test fails as soon as two voters disagree on any index.
class VoterGroup {
 public:
  class Voter final : public LogListener {
   public:
    Voter(VoterGroup& group, uint32_t index)
        : group_(group),
          index_(index),
          node_(group.simulation.add_node(fmt::format("voter-{}", index))) {
      node_.get_disk().get_options().max_latency = group.options.max_disk_latency;
    }

    void start() {
      if (tasks_ && node_.is_alive()) return;
      crash(simulation::CrashKind::kProcess);
      node_.restart();
      tasks_ = std::make_unique<TaskScope>();
      tasks_->spawn(open_log());
    }
    void crash(simulation::CrashKind kind) {
      node_.crash(kind);
      tasks_.reset();
      log_.reset();
      is_leader_ = false;
      applied_index_ = state_hash_ = 0;
    }
    void submit_command(const std::string& command) {
      submitted_commands_.push_back(command);
      log_->submit_command(command);
    }

    simulation::SimulatedNode& get_node() const { return node_; }
    uint32_t get_index() const { return index_; }
    uint64_t get_applied_index() const { return applied_index_; }
    bool is_leader() const { return is_leader_ && node_.is_alive() && !node_.is_paused(); }
    bool has_recovered() const { return node_.is_alive() && log_ && !log_->describe_recovery(); }
    ReplicatedLog& get_log() const { return *log_; }

   private:
    Task<> open_log() {
      auto log = co_await ReplicatedLog::open(
          node_, node_.get_disk(),
          {index_, group_.options.voter_count, group_.options.election_timeout,
           group_.options.snapshot_entry_count, group_.options.max_message_bytes,
           group_.options.reserve_bytes, group_.options.majority_restart_delay},
          *this);
      if (log.is_ok()) {
        log_ = *std::move(log);
      } else {
        node_.stop_with_error(log.status());
      }
    }

    void apply_command(uint64_t index, std::string_view command) override {
      EXPECT_GT(index, applied_index_);
      if (is_leader_) {
        ASSERT_FALSE(submitted_commands_.empty());
        EXPECT_EQ(command, submitted_commands_.front());
        submitted_commands_.pop_front();
      }
      // A committed command that a later leader replaced with its empty entry leaves a gap.
      const auto next = group_.hashes_.upper_bound(applied_index_);
      EXPECT_TRUE(next == group_.hashes_.end() || next->first == index) << "index " << index;
      applied_index_ = index;
      state_hash_ = compute_hash64(command, state_hash_);
      EXPECT_EQ(group_.hashes_.emplace(index, state_hash_).first->second, state_hash_)
          << "index " << index;
    }
    BufferList save_snapshot() override {
      const Buffer snapshot = Buffer::copy_from(encode_state());
      return {snapshot.slice(0, 1), snapshot.slice(1, snapshot.size() - 1)};
    }
    std::string encode_state() const {
      std::string snapshot = std::to_string(state_hash_);
      while (snapshot.size() < group_.options.min_snapshot_bytes) snapshot += snapshot + '.';
      return snapshot;
    }
    void restore_snapshot(uint64_t index, std::string_view snapshot) override {
      for (const auto* hashes : {&group_.hashes_, &group_.hashes_before_loss_}) {
        std::tie(applied_index_, state_hash_) = *std::prev(hashes->upper_bound(index));
        if (snapshot == encode_state()) break;
      }
      EXPECT_TRUE(snapshot == encode_state()) << "index " << index;
    }
    void change_leadership(bool is_leader) override {
      EXPECT_NE(std::exchange(is_leader_, is_leader), is_leader);
      submitted_commands_.clear();
    }
    uint64_t estimate_pending_growth() const override { return 0; }
    void reset_state() override { applied_index_ = state_hash_ = 0; }
    void apply_majority_restart(uint64_t index, uint64_t /*leader_id*/) override {
      group_.restart_indexes.insert(index);
    }
    Status approve_log(const LogState& /*log*/) override { return group_.approval; }
    std::string salvage_log(const LogState& /*log*/) override { return {}; }
    bool may_create_log() const override { return true; }

    void send_message(uint32_t voter, std::string message) override {
      Voter& target = group_.get_voter(voter);
      if (group_.should_drop) {
        wire::VoterMessage decoded;
        ASSERT_TRUE(decoded.ParseFromString(message));
        if (group_.should_drop(index_, voter, decoded)) return;
      }
      simulation::Random& random = group_.simulation.get_random();
      const VoterGroupOptions& options = group_.options;
      if (random.generate_bool(options.loss_probability)) return;
      do {
        const Duration max_latency = random.generate_bool(options.long_delay_probability)
                                         ? 5 * options.election_timeout
                                         : options.max_message_latency;
        // A delayed message may reach a later process of the target.
        group_.simulation.schedule(random.generate_duration({}, max_latency),
                                   [&target, message] { target.deliver_message(message); });
      } while (random.generate_bool(options.duplication_probability));
    }
    void deliver_message(const std::string& message) {
      group_.simulation.schedule(node_.get_host().process, {}, [this, message] {
        if (log_) log_->receive_message(message);
      });
    }

    VoterGroup& group_;
    const uint32_t index_;
    simulation::SimulatedNode& node_;
    bool is_leader_ = false;
    uint64_t applied_index_ = 0;
    uint64_t state_hash_ = 0;
    std::deque<std::string> submitted_commands_;
    std::unique_ptr<ReplicatedLog> log_;
    std::unique_ptr<TaskScope> tasks_;
  };

  VoterGroup(uint64_t seed, VoterGroupOptions group_options)
      : simulation(seed), options(group_options) {
    for (uint32_t index = 0; index < options.voter_count; ++index)
      voters.emplace_back(*this, index);
    for (Voter& voter : voters) voter.start();
  }

  Voter& get_voter(uint32_t index) { return voters.at(index % voters.size()); }
  uint64_t get_committed_index() const { return hashes_.rbegin()->first; }

  // Permits the loss of the commands above `index`.
  void forget_commands_after(uint64_t index) {
    hashes_before_loss_ = hashes_;
    hashes_.erase(hashes_.upper_bound(index), hashes_.end());
  }

  Voter* find_leader() {
    const auto leader = std::ranges::find_if(voters, &Voter::is_leader);
    return leader == voters.end() ? nullptr : &*leader;
  }
  void submit_to_leaders() {
    for (Voter& voter : voters) {
      if (voter.is_leader()) voter.submit_command(fmt::format("command-{}", ++command_count_));
    }
  }

  // Submits a command every millisecond. Returns false if none commits within `timeout`.
  bool commit_command(Duration timeout = std::chrono::seconds(30)) {
    const uint64_t initial_index = get_committed_index();
    const Duration deadline = simulation.get_elapsed() + timeout;
    while (simulation.get_elapsed() < deadline) {
      submit_to_leaders();
      if (simulation.run_until([&] { return get_committed_index() > initial_index; },
                               std::chrono::milliseconds(1))) {
        return true;
      }
    }
    return false;
  }
  // Until every voter has recovered and has applied every committed command, and one leads.
  bool wait_for_convergence() {
    const auto is_current = [&](const Voter& voter) {
      return voter.has_recovered() && voter.get_applied_index() == get_committed_index();
    };
    return simulation.run_until(
        [&] { return find_leader() && std::ranges::all_of(voters, is_current); },
        std::chrono::seconds(30));
  }

  simulation::Simulation simulation;
  VoterGroupOptions options;
  std::function<bool(uint32_t sender, uint32_t receiver, const wire::VoterMessage&)> should_drop;
  Status approval;  // Of every log.
  std::set<uint64_t> restart_indexes;
  std::deque<Voter> voters;

 private:
  std::map<uint64_t, uint64_t> hashes_ = {{0, 0}};  // The state after each committed index.
  std::map<uint64_t, uint64_t> hashes_before_loss_ = hashes_;
  uint64_t command_count_ = 0;
};

}  // namespace epochstore::consensus
