#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/task.h"
#include "consensus/consensus.pb.h"
#include "consensus/log_options.h"
#include "consensus/log_state.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::consensus {

// Except for the queries, calls come from the event loop, never from inside a call to the
// ReplicatedLog.
class LogListener {
 public:
  virtual ~LogListener() = default;

  // Committed commands in ascending order, on every voter. Indexes have gaps.
  virtual void apply_command(uint64_t index, std::string_view command) = 0;
  // The snapshot is the concatenation of the result, which the log keeps without a copy.
  virtual BufferList save_snapshot() = 0;
  // How much the applied commands may still add to the snapshot, once later ones complete them.
  virtual uint64_t estimate_pending_growth() const = 0;
  // Replaces the whole state with the one after `index`.
  virtual void restore_snapshot(uint64_t index, std::string_view snapshot) = 0;
  // Returns to the state before the first command.
  virtual void reset_state() = 0;
  // Precedes the commands of the first leader after a majority restart, like a command at `index`.
  // If a voter had an old disk, earlier commands may be lost, and the previous leader may still
  // apply some. `leader_id` is random and not 0.
  virtual void apply_majority_restart(uint64_t index, uint64_t leader_id) = 0;
  // Fails unless evidence from outside the voters shows that `log` has every command that others
  // rely on. A majority restart needs this for its best log. It must not call the ReplicatedLog.
  virtual Status approve_log(const LogState& log) = 0;
  // Precedes the first entry or snapshot that may follow a majority restart, and so may replace
  // committed entries of `log`. The result is appended to LogState::salvage, and is durable no
  // later than that replacement. It must not call the ReplicatedLog.
  virtual std::string salvage_log(const LogState& log) = 0;
  // True once this voter leads and has applied every command of earlier terms. Until the call with
  // false, the commands applied are exactly those that it submits, in order. After it, commands
  // submitted but not yet applied may or may not commit.
  virtual void change_leadership(bool is_leader) = 0;
  // Delivery may fail. The receiver passes `message` to receive_message().
  virtual void send_message(uint32_t voter, std::string message) = 0;
  // While this is false, a voter with an empty log starts no election.
  virtual bool may_create_log() const = 0;
};

struct LogSpace {
  // Commands of this many bytes, times kMaxGrowthFactor, fit into preallocated files.
  uint64_t free_bytes = 0;
  bool is_drive_full = false;  // Otherwise `free_bytes` grows as the voters store their entries.
};

// Raft with a durable log, compaction, and recovery from a disk that is older than what the voter
// acknowledged.
class ReplicatedLog {
 public:
  static Task<Result<std::unique_ptr<ReplicatedLog>>> open(Runtime& runtime, Disk& disk,
                                                           LogOptions options,
                                                           LogListener& listener);
  virtual ~ReplicatedLog() = default;

  // Only between change_leadership(true) and change_leadership(false). `command` is not empty.
  virtual void submit_command(std::string command) = 0;
  virtual void receive_message(std::string_view message) = 0;
  // Makes a compaction due, so that a restart replays no command that has applied by now.
  virtual void request_snapshot() = 0;
  // Excludes the releases below `cluster_version` from the log file; see protocol/disk_frame.h.
  virtual void raise_file_version(uint32_t cluster_version) = 0;

  // Whether this voter has applied an entry of its current term.
  virtual bool has_applied_current_term() const = 0;
  virtual void clear_salvage() = 0;

  // Whether this voter has never stored an entry or a snapshot.
  virtual bool is_empty() const = 0;
  // Restarts an empty voter as if its disk held `snapshot`. The term grows with `index`.
  virtual Status install_first_snapshot(uint64_t index, std::string snapshot) = 0;
  // Recovers again, among `voter_count` voters. docs/internals/coordinator-recovery.md lists the
  // changes that are safe. Added voters may join without some earlier ones only if
  // `is_change_fenced`: the listener then keeps those from a majority restart.
  virtual void change_voter_count(uint32_t voter_count, bool is_change_fenced) = 0;

  virtual const LogState& get_state() const = 0;
  virtual std::optional<uint32_t> get_leader() const = 0;
  virtual uint64_t get_term() const = 0;
  // At the leader, the last index that `voter` has acknowledged as durable in this term.
  virtual uint64_t get_stored_index(uint32_t voter) const = 0;
  // Empty once recovery has ended; before that, what it waits for.
  virtual std::optional<std::string> describe_recovery() const = 0;

  // Whether the log has outgrown its files on a full drive. The voter then acts as if it were
  // paused, and resumes by itself once the drive has space.
  virtual bool is_awaiting_space() const = 0;
  // At the leader, what a majority of responsive voters has left after all submitted commands.
  virtual LogSpace get_majority_space() const = 0;
};

}  // namespace epochstore::consensus
