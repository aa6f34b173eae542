#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/session.h"
#include "client/copy/work_share.h"

// How the processes of one launch of a writing command join one epoch. A takeover issues a token,
// which the job script passes to each process. The token's nonce is part of the epoch's run_id, so
// processes with different tokens never share an epoch, and the next takeover fences the token.
namespace epochstore::cli {

struct LaunchOptions {
  std::string job_name;  // Empty if no relaunch may replace this launch while it is alive.
  bool force = false;    // Also replaces another job that is alive.
};

// Aborts the epoch of the job's earlier launch, fences all earlier tokens, and returns a new one.
// It leaves no owner, so an unused token delays no writer.
Result<std::string> issue_launch_token(Session& session, const Container& container,
                                       const LaunchOptions& options);

// Calls `action` with the generation of a takeover, which fences all earlier runs and tokens.
// Without `force`, it fails while one of them is alive.
Status run_as_owner(Session& session, const Container& container, const std::string& command,
                    bool force, const std::function<Status(uint64_t owner_generation)>& action);

struct JoinOptions {
  std::string command;
  std::optional<std::string> token;  // Only a single process can do without one.
  uint64_t input_fingerprint = 0;    // The epoch aborts unless this is equal in all processes.
  bool takes_over = false;           // The run becomes the owner, since it replaces all contents.
  bool force = false;
  // What the job restored before it computed the input. Unless the command takes over, it commits
  // only if that is still the restart epoch, and needs this while a restart choice is pending.
  std::optional<EpochNumber> restored_epoch;
};

struct Launch {
  std::string run_id;
  uint64_t owner_generation = 0;
  std::vector<Epoch> ranks;  // One per thread.
};

Result<Launch> join_launch(Session& session, const Container& container, const JoinOptions& options,
                           const client::WorkShare& share);

// Commits the ranks if `write_status` is ok, and otherwise aborts the epoch. Then ends the run.
Result<CommitResult> finish_launch(const Container& container, Launch& launch,
                                   const client::WorkShare& share, const Status& write_status);

}  // namespace epochstore::cli
