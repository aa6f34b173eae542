#include "coordinator/leader/slow_server_detector.h"

#include <algorithm>

namespace epochstore::coordinator {
namespace {

constexpr double kSlowRateFraction = 2.0 / 3;
constexpr double kSaturatedTimeFraction = 0.9;
// From this fraction on, the rate during the backlog bounds what a server can be expected to take.
constexpr double kMinBacklogTimeFraction = 0.25;
// The mean batch size covers about this many samples of each server.
constexpr double kBatchSizeSampleCount = 64;
// The median is computed this many times while every server adds one sample.
constexpr size_t kMedianUpdatesPerInterval = 16;
constexpr double kMaxEstimateSeconds = 1e6;

}  // namespace

void SlowServerDetector::record_load(ServerId id, const wire::InboundLoad& load) {
  if (!servers_.contains(id)) servers_.resize(id.value + 1);
  Server& server = servers_[id];
  if (!server.sample_start) server.sample_start = load;
  const std::chrono::microseconds elapsed(load.time_us() - server.sample_start->time_us());
  // Otherwise, reports that come slightly more often would nearly double the samples' duration.
  if (elapsed < sample_interval_ * 3 / 4) return;
  const wire::InboundLoad start = *std::exchange(server.sample_start, load);

  const auto byte_count = static_cast<double>(load.byte_count() - start.byte_count());
  const double rate = byte_count / std::chrono::duration<double>(elapsed).count();
  const std::chrono::microseconds backlog_time(load.backlog_time_us() - start.backlog_time_us());
  const double backlog_fraction = 1.0 * backlog_time / elapsed;
  const bool is_saturated = backlog_fraction >= kSaturatedTimeFraction;
  if (load.batch_count() != start.batch_count()) {
    const double weight = 1 - 1 / (kBatchSizeSampleCount * static_cast<double>(servers_.size()));
    recent_bytes_ = weight * recent_bytes_ + byte_count;
    recent_batch_count_ = weight * recent_batch_count_ +
                          static_cast<double>(load.batch_count() - start.batch_count());
  }
  server.bytes_per_second = std::max(rate, server.bytes_per_second);
  if (backlog_fraction >= kMinBacklogTimeFraction) {
    server.bytes_per_second = std::min(rate / backlog_fraction, server.bytes_per_second);
  }
  server.was_saturated |= is_saturated;
  if (++new_sample_count_ > servers_.size() / kMedianUpdatesPerInterval) update_median();
  // The sources can limit a server that only fetches, so that is no reason for a new verdict.
  const bool is_only_fetching = byte_count != 0 && load.batch_count() == start.batch_count();
  update_verdict(id, elapsed,
                 is_saturated && rate < kSlowRateFraction * median_bytes_per_second_ &&
                     (!is_only_fetching || is_slow(id)));
}

void SlowServerDetector::end_session(ServerId server) {
  if (servers_.contains(server)) servers_[server] = {};
  std::erase(slow_servers_, server);
}

bool SlowServerDetector::is_slow(ServerId server) const {
  return std::ranges::count(slow_servers_, server) != 0;
}

Duration SlowServerDetector::estimate_transfer_time(ServerId server, uint64_t batch_count) const {
  if (recent_batch_count_ == 0 || (!is_median_saturated_ && !is_slow(server))) return {};
  const double rate =
      is_slow(server) ? servers_[server].bytes_per_second : peak_median_bytes_per_second_;
  const double byte_count = static_cast<double>(batch_count) * recent_bytes_ / recent_batch_count_;
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      std::min(byte_count / std::max(rate, 1.0), kMaxEstimateSeconds)));
}

void SlowServerDetector::update_verdict(ServerId id, Duration sample_duration,
                                        bool is_sample_slow) {
  // A sample ends at a report, so irregular reports make it longer than `sample_interval_`. The
  // limit keeps one long gap between reports from deciding.
  Duration& contrary_duration = servers_[id].contrary_duration;
  contrary_duration = is_sample_slow == is_slow(id)
                          ? Duration::zero()
                          : contrary_duration + std::min(sample_duration, 2 * sample_interval_);
  if (contrary_duration < kSampleCount * sample_interval_) return;
  contrary_duration = {};
  if (is_sample_slow) {
    slow_servers_.push_back(id);
  } else {
    std::erase(slow_servers_, id);
  }
}

void SlowServerDetector::update_median() {
  new_sample_count_ = 0;
  std::vector<double> rates;
  size_t saturated_count = 0;
  for (const Server& server : servers_) {
    if (server.was_saturated || server.bytes_per_second != 0) {
      rates.push_back(server.bytes_per_second);
    }
    saturated_count += server.was_saturated;
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  median_bytes_per_second_ = *median;
  peak_median_bytes_per_second_ = std::max(peak_median_bytes_per_second_, *median);
  is_median_saturated_ = 2 * saturated_count > rates.size();
}

}  // namespace epochstore::coordinator
