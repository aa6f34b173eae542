#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "epochstore/client.h"

// Divides numbered tasks among processes and their threads.
namespace epochstore::client {

inline constexpr uint32_t kDefaultThreadCount = 8;
inline constexpr uint32_t kMaxThreadCount = 256;

struct WorkShare {
  // This process runs the tasks whose index modulo `rank_count` is `rank`.
  uint32_t rank = 0;
  uint32_t rank_count = 1;
  uint32_t thread_count = kDefaultThreadCount;
  // Optional. It runs on the calling thread between tasks, and an error stops the work.
  std::function<Status(uint64_t completed_count, uint64_t task_count)> report_progress;
};

// Runs this process's tasks, each thread in ascending order, and returns the first error. Thread 0
// is the caller's, and the only one that polls ClientOptions::should_interrupt. Tasks that wait for
// servers pass their `client`, so that it keeps polling until all threads end.
Status run_tasks(const WorkShare& share, uint64_t task_count,
                 const std::function<Status(uint32_t thread_index, uint64_t task_index)>& run_task,
                 const Client::State* client = nullptr);

// Joins `epoch` with one rank per thread. It sets `rank` and `writer_count` of `options`.
Result<std::vector<Epoch>> open_thread_ranks(const Container& container, EpochNumber epoch,
                                             EpochOptions options, const WorkShare& share);

// Keeps stall_timeout and epoch_timeout from aborting the epoch during work that writes nothing.
// Thread-safe.
void report_write_progress(const Epoch& rank);

// Commits the ranks if `write_status` is ok. Otherwise aborts the epoch, and returns that error.
Result<CommitResult> finish_thread_ranks(std::span<Epoch> ranks, const Status& write_status);

}  // namespace epochstore::client
