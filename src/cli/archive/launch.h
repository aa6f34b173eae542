#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "cli/session.h"
#include "client/copy/work_share.h"
#include "protocol/container_record.h"

// How the processes of one launch of a writing command join one epoch. They need no launcher and no
// channel of their own: rank 0 opens the epoch, and the others find it at the coordinator.
//
// A requeued job repeats its --run-id, so the epoch that a process finds may be that of a killed
// launch. Rank 0 therefore holds one extra, empty rank per process, and finishes one of them for
// each process that has joined. An epoch that gained a process after its rank 0 died can thus never
// commit. The new rank 0 aborts it, and the processes that it did not acknowledge search again.
namespace epochstore::cli {

// When a process began. It orders launches whose processes take long to read their input.
struct ProcessStart {
  EpochNumber next_epoch = 0;  // Of the container, or 0 if that did not exist.
  uint64_t unix_us = 0;
  uint32_t launcher_id = 0;  // See client::find_launcher_id(). The launcher may be killed later.
  std::chrono::milliseconds stall_timeout{kDefaultStallTimeoutMs};
};

// Call it before the input is read.
Result<ProcessStart> record_process_start(Session& session, const std::string& container,
                                          const client::WorkShare& share);

struct LaunchOptions {
  std::string job_name;  // The command and its --run-id.
  uint32_t restart_count = 0;
  uint64_t input_fingerprint = 0;
  bool takes_over = false;
  bool force = false;
  ProcessStart start;
};

struct Launch {
  std::string run_id;
  uint64_t owner_generation = 0;
  // One per thread, and in the process of rank 0 then the extra ranks.
  std::vector<Epoch> ranks;
  // An error if this process's input or options differ from rank 0's. It must abort the epoch then.
  Status agreement;
};

// Returns once all processes have joined the epoch.
Result<Launch> join_launch(Session& session, const Container& container,
                           const LaunchOptions& options, const client::WorkShare& share);

// Commits the ranks if `write_status` is ok, and otherwise aborts the epoch. Then ends the run.
Result<CommitResult> finish_launch(const Container& container, Launch& launch,
                                   const client::WorkShare& share, const Status& write_status);

}  // namespace epochstore::cli
