#include "client/copy/work_share.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <list>
#include <tuple>

#include "client/epoch/sessions.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "runtime/thread.h"

namespace epochstore::client {
namespace {

// A thread needs address space for its stack and its glibc arena. Without an arena it maps a page
// for each allocation, and glibc ends the process if its thread-local data does not fit.
bool has_address_space(uint64_t thread_count) {
  constexpr size_t kBytesPerThread = size_t{80} << 20;
  void* const address = ::mmap(nullptr, thread_count * kBytesPerThread, PROT_NONE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return address != MAP_FAILED && ::munmap(address, thread_count * kBytesPerThread) == 0;
}

}  // namespace

Status run_tasks(const WorkShare& share, uint64_t task_count,
                 const std::function<Status(uint32_t, uint64_t)>& run_task,
                 const Client::State* client) {
  EPOCHSTORE_CHECK(share.rank < share.rank_count && share.thread_count > 0);
  const uint64_t own_count = (task_count + share.rank_count - 1 - share.rank) / share.rank_count;
  std::atomic<uint64_t> started_count = 0;
  std::atomic<uint64_t> completed_count = 0;
  std::atomic<bool> has_failed = false;
  // A signal interrupts one call, but the other threads may be blocked too.
  std::atomic<bool> is_interrupted = false;
  Status first_error;
  const auto record_status = [&](const Status& status) {
    if (!status.is_ok() && !has_failed.exchange(true)) first_error = status;
    if (status.code() == ErrorCode::kInterrupted) is_interrupted = true;
  };
  const auto try_task = [&](uint32_t thread_index, uint64_t task_index) {
    try {
      return run_task(thread_index, task_index);
    } catch (const std::bad_alloc&) {
      return make_allocation_error();
    }
  };
  const auto run_thread = [&](uint32_t thread_index) {
    const InterruptScope scope(&is_interrupted);
    while (!has_failed) {
      const uint64_t position = started_count++;
      if (position >= own_count) return;
      Status status = try_task(thread_index, position * share.rank_count + share.rank);
      ++completed_count;
      if (status.is_ok() && thread_index == 0 && share.report_progress) {
        status = share.report_progress(completed_count, own_count);
      }
      record_status(status);
    }
  };
  std::list<Thread> threads;
  std::vector<std::future<void>> thread_ends;
  uint64_t thread_count = std::min<uint64_t>(share.thread_count, own_count);
  while (thread_count > 1 && !has_address_space(thread_count)) --thread_count;
  for (uint32_t index = 1; index < thread_count; ++index) {
    std::packaged_task body([&run_thread, index]() noexcept {
      mark_background_thread();
      run_thread(index);
    });
    std::future<void> thread_end = body.get_future();
    // At a limit on threads, those that have started run all tasks.
    if (!threads.emplace_back().start(std::move(body)).is_ok()) break;
    thread_ends.push_back(std::move(thread_end));
  }
  run_thread(0);
  for (const std::future<void>& thread_end : thread_ends) {
    while (client != nullptr && !is_interrupted &&
           thread_end.wait_for(kInterruptPollInterval) == std::future_status::timeout) {
      record_status(client->check_interrupt());
    }
  }
  threads.clear();
  return first_error;
}

Result<std::vector<Epoch>> open_thread_ranks(const Container& container, EpochNumber epoch,
                                             EpochOptions options, const WorkShare& share) {
  if (uint64_t{share.rank_count} * share.thread_count > kMaxWriterCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "{} processes with {} threads each exceed the limit of {} writers",
                      share.rank_count, share.thread_count, kMaxWriterCount);
  }
  options.writer_count = share.rank_count * share.thread_count;
  std::vector<EpochOptions> ranks(share.thread_count, options);
  for (uint32_t index = 0; index < share.thread_count; ++index) {
    ranks[index].rank = share.rank * share.thread_count + index;
  }
  return container.open_epochs(epoch, ranks);
}

void report_write_progress(const Epoch& rank) {
  rank.get_state().object->get_session()->epoch->has_progress = true;
}

Result<CommitResult> finish_thread_ranks(std::span<Epoch> ranks, const Status& write_status) {
  // The caller has no handle with which it could observe an outcome that is still unknown. Its
  // later epochs would then depend on this one, and a failure would be printed on standard error.
  const absl::Cleanup observe_outcome = [ranks] {
    for (const Epoch& rank : ranks)
      rank.get_state().object->get_session()->is_outcome_observed = true;
  };
  if (!write_status.is_ok()) {
    std::ignore = ranks.front().abort(write_status.message());
    return write_status;
  }
  for (Epoch& rank : ranks.subspan(1)) std::ignore = rank.commit_async();
  Result<CommitResult> result = ranks.front().commit();
  const ErrorCode code = result.status().code();
  if (code == ErrorCode::kTimeout || code == ErrorCode::kInterrupted) {
    // The other processes may never finish, and exit() would wait for the decision.
    std::ignore = ranks.front().abort(result.status().message());
    result = ranks.front().commit();
    if (result.status().code() == ErrorCode::kTimeout) return result;
  }
  if (code == ErrorCode::kInterrupted && !result.is_ok()) {
    return Status(code, result.status().message());
  }
  return result;
}

}  // namespace epochstore::client
