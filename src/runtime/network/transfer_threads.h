#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

namespace epochstore {

// The threads that copy, encrypt and decrypt the large transfers of one event loop. A hand-over
// costs CPU time, so they start and get work only while the loop's sockets carry a high rate
// (journal/design/network-threads.md). Used on the loop only.
class TransferThreads {
 public:
  // A smaller transfer costs the loop less than its hand-over.
  static constexpr size_t kMinTransferBytes = size_t{64} << 10;

  struct Options {
    size_t max_thread_count = 0;
    // With encryption, this rate takes half of a core.
    size_t min_bytes_per_second = 800'000'000;
  };

  TransferThreads(EventLoop& loop, Options options)
      : loop_(loop),
        min_period_bytes_(options.min_bytes_per_second / (std::chrono::seconds(1) / kPeriod)),
        pool_(options.max_thread_count != 0 ? std::make_unique<ThreadPool>(options.max_thread_count)
                                            : nullptr) {}

  void record_bytes(Time now, size_t byte_count) {
    if (now >= period_end_time_) {
      period_end_time_ = now + kPeriod;
      period_bytes_ = 0;
    }
    period_bytes_ += byte_count;
    if (period_bytes_ >= min_period_bytes_) needed_until_ = now + kNeededDuration;
  }
  bool are_needed() const { return pool_ && std::chrono::steady_clock::now() < needed_until_; }

  // Requires are_needed(). Runs `job` on a thread, and then `on_done` on the loop.
  void run_job(Callback<> job, Callback<> on_done) {
    pool_->submit_job(
        [&loop = loop_, job = std::move(job), on_done = std::move(on_done)]() mutable {
          job();
          loop.post(std::move(on_done));
        });
  }
  // Waits for the jobs, and accepts no more.
  void stop() { pool_.reset(); }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(20);
  static constexpr Duration kNeededDuration = 5 * kPeriod;

  EventLoop& loop_;
  const size_t min_period_bytes_;
  Time period_end_time_;
  size_t period_bytes_ = 0;
  Time needed_until_;
  std::unique_ptr<ThreadPool> pool_;
};

}  // namespace epochstore
