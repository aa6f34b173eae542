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

// Holds a pin and shows progress while `download` runs.
Status run_download(
    const Session& session, const SnapshotSelector& source,
    const client::WorkShare& requested_share,
    const std::function<Status(const Snapshot&, const client::WorkShare&)>& download);
void add_directory(CLI::App& parser, std::string& directory, const std::string& description);

struct WriteArguments {
  client::WorkShare share;
  LaunchOptions launch;
  std::optional<std::string> token;
};

// Adds the share options, --launch and --run-id.
void add_write_options(CLI::App& parser, WriteArguments& arguments);

// The erasure code of a container that a command creates if it is absent.
struct TargetCode {
  std::optional<std::string> required;  // From --code. An existing container must have it too.
  std::optional<std::string> fallback;
};

CLI::Option* add_code_option(CLI::App& parser, TargetCode& code, std::string_view default_text);
Status ensure_container(Session& session, const std::string& name, const TargetCode& code);

struct SharedWrite {
  std::string command;
  std::string container;
  // The epoch replaces all contents, so the command creates the container and takes it over.
  bool replaces_contents = false;
  TargetCode code{};
  bool prunes_pins = true;  // See open_container().
  std::optional<std::string> token{};
  uint64_t input_fingerprint = 0;  // The epoch aborts unless this is equal in all processes.
  std::optional<EpochNumber> restored_epoch{};  // See JoinOptions.
  std::function<Status(std::span<Epoch>, const client::WorkShare&)> write_share{};
};

// Sets the token of `write`. A single process with --run-id issues its own, so call this before the
// input is read: a relaunch then fences a process that is suspended while it reads.
Status select_token(Session& session, const WriteArguments& arguments, SharedWrite& write);

// Commits one epoch with all processes of the command. It is refused while another job that writes
// the container is alive, unless it takes over with --force.
Result<CommitResult> commit_shared_epoch(Session& session, const WriteArguments& arguments,
                                         const SharedWrite& write);

}  // namespace epochstore::cli
