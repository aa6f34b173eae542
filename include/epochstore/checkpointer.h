#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "epochstore/reader.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "epochstore/writer.h"

namespace epochstore {

// The processes of a job, such as an MPI communicator. The default is a single process.
struct Communicator {
  uint32_t rank = 0;
  uint32_t size = 1;
  // Collective: replaces each element by its maximum over all ranks, as MPI_Allreduce does.
  std::function<Status(std::span<int64_t>)> reduce_max;
};

// See TakeoverOptions.
struct CheckpointerOptions {
  bool force = false;
  std::optional<std::chrono::milliseconds> writer_timeout;
  std::optional<std::chrono::milliseconds> restart_time_to_live{};
};

struct Checkpoint {
  // Write to it, then call commit_async(). If the epoch aborts meanwhile, the writes succeed
  // without effect, so that all ranks stay on the same code path.
  Epoch epoch;
  bool is_full = true;  // The job must write its whole state, not only what has changed.
};

struct CheckpointOutcome {
  EpochNumber epoch = 0;  // 0 before the first checkpoint.
  bool is_aborted = false;
  std::string abort_reason;
};

// The checkpoints of one launch of a job; see Container::start_checkpointer(). All ranks call the
// collective methods in the same order, and get the same result. A checkpointer and its epochs are
// used by one thread at a time. kFenced means that another launch has taken over: the job must
// stop. An interrupted rank waits for the others in its call, which then fails with kInterrupted on
// all ranks, and can be repeated.
class Checkpointer {
 public:
  // Returns the epoch to restart from, or 0 if the container has none.
  EpochNumber get_restart_epoch() const;
  // Returns a snapshot of that epoch, which is readable until finish_restart().
  Result<Snapshot> open_restart() const;
  // Collective: releases the restart epoch. open_checkpoint() and finish_run() imply it.
  Status finish_restart();

  // Collective: waits for the previous checkpoint, and joins the next epoch. An `incremental`
  // checkpoint is granted only directly after one that committed; see Checkpoint::is_full. If the
  // previous one aborted and wait_for_checkpoint() was not called, rank 0 prints the reason to
  // standard error.
  Result<Checkpoint> open_checkpoint(bool incremental = false);
  // Collective: waits for the decision on the last checkpoint. An abort is not an error. A rank
  // that has not called commit_async() aborts the checkpoint.
  Result<CheckpointOutcome> wait_for_checkpoint();
  // Collective: waits for the last checkpoint, and gives up the container. Fails with kEpochAborted
  // if that checkpoint aborted and wait_for_checkpoint() has not reported it.
  Status finish_run();

  struct State;
  explicit Checkpointer(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
