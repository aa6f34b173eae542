#pragma once

#include <functional>
#include <span>
#include <string>

#include "cli/archive/launch.h"
#include "cli/data_access.h"
#include "cli/output.h"
#include "client/copy/work_share.h"

// What the commands share that run as several processes.
namespace epochstore::cli {

// Adds --rank, --rank-count, --threads and --progress. `share` must outlive the command.
void add_share_options(CLI::App& parser, client::WorkShare& share);
// Validates `share`, and makes it draw `progress` and stop on a signal.
Result<client::WorkShare> prepare_share(client::WorkShare share, ProgressBar& progress);
// Refuses several processes that would each choose the newest epoch for themselves.
Status check_common_epoch(const client::WorkShare& share, const SnapshotOptions& snapshot);

struct WriteArguments {
  client::WorkShare share;
  std::string run_id;
  uint32_t restart_count = 0;
  bool force = false;
};

// Adds the share options, --run-id and --restart-count.
void add_write_options(CLI::App& parser, WriteArguments& arguments);

struct SharedWrite {
  std::string command;
  std::string container;
  ProcessStart start;
  bool creates_container = false;
  bool takes_over = false;
  bool prunes_pins = true;         // See open_container().
  uint64_t input_fingerprint = 0;  // The epoch aborts unless this is equal in all processes.
  std::function<Status(std::span<Epoch>, const client::WorkShare&)> write_share;
};

// Commits one epoch with all processes of the command. It is refused while another job that writes
// the container is alive, unless it takes over with --force.
Result<CommitResult> commit_shared_epoch(Session& session, const WriteArguments& arguments,
                                         const SharedWrite& write);

}  // namespace epochstore::cli
