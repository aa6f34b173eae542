#include "coordinator/leader/slow_server_detector.h"

#include <algorithm>

namespace epochstore::coordinator {
namespace {

constexpr double kSlowRateFraction = 2.0 / 3;
// Below this fraction of the median's rate, a server is late. Healthy ones differ by a few percent.
constexpr double kLateRateFraction = 0.9;
// A third copy may lengthen a checkpoint by 5%, or by this fraction of the timeout.
constexpr double kToleratedRateFraction = 0.95;
constexpr double kToleratedDelayFraction = 0.25;
// Beyond this many verdicts, each such fraction of the servers costs a further tolerated delay.
constexpr double kFreeVerdictCount = 2;
constexpr double kVerdictFractionPerDelay = 0.015;
// While the median is below this fraction of its peak, slow writers set the rates, and unevenly.
constexpr double kMinPeakFraction = 0.5;
// Only a server below this fraction of the median's rate is then behind.
constexpr double kVerySlowRateFraction = 1.0 / 3;
// The links can also have become slower, so the peak decays over this many saturated samples of
// each server.
constexpr double kPeakSampleCount = 512;
// Servers with this fraction of the evidence get their verdict together with the first one.
constexpr double kCohortFraction = 0.75;
// A catch-up takes half of the link while writers wait.
constexpr double kMaxFetchFraction = 0.9;
constexpr double kSaturatedTimeFraction = 0.9;
// From this fraction on, the rate during the backlog bounds what a server can be expected to take.
constexpr double kMinBacklogTimeFraction = 0.25;
// The mean batch size covers about this many samples of each server.
constexpr double kBatchSizeSampleCount = 64;
// The median is computed this many times while every server adds one sample.
constexpr size_t kMedianUpdatesPerInterval = 16;
constexpr double kMaxEstimateSeconds = 1e6;

}  // namespace

void SlowServerDetector::KnownRate::add_sample(double rate, double backlog_fraction) {
  bytes_per_second = std::max(rate, bytes_per_second);
  if (backlog_fraction >= kMinBacklogTimeFraction) {
    bytes_per_second = std::min(rate / backlog_fraction, bytes_per_second);
  }
}

void SlowServerDetector::Backlog::add_sample(Duration sample_duration, Duration evidence_duration,
                                             double rate, double median_rate) {
  duration += sample_duration;
  if (rate < kLateRateFraction * median_rate) late_duration += evidence_duration;
  const double seconds = std::chrono::duration<double>(sample_duration).count();
  byte_count += rate * seconds;
  median_byte_count += median_rate * seconds;
}

bool SlowServerDetector::Backlog::is_behind(std::chrono::duration<double> min_delay) const {
  const double fraction = byte_count / std::max(median_byte_count, 1.0);
  return fraction < kToleratedRateFraction && duration * (1 - fraction) >= min_delay;
}

void SlowServerDetector::start_session(ServerId id, const std::string& host_name) {
  if (!servers_.contains(id)) servers_.resize(id.value + 1);
  if (servers_[id].host != nullptr) end_session(id);
  servers_[id].host = &hosts_[host_name];
  ++servers_[id].host->server_count;
}

void SlowServerDetector::record_load(ServerId id, const wire::InboundLoad& load,
                                     uint64_t fetched_bytes) {
  Server& server = servers_[id];
  if (!server.sample_start) {
    server.sample_start = load;
    server.fetched_bytes = fetched_bytes;
  }
  const std::chrono::microseconds elapsed(load.time_us() - server.sample_start->time_us());
  // Otherwise, reports that come slightly more often would nearly double the samples' duration.
  if (elapsed < get_sample_interval() * 3 / 4) return;
  const wire::InboundLoad start = *std::exchange(server.sample_start, load);

  const auto byte_count = static_cast<double>(load.byte_count() - start.byte_count());
  const double rate = byte_count / std::chrono::duration<double>(elapsed).count();
  const double fetch_rate =
      static_cast<double>(fetched_bytes - std::exchange(server.fetched_bytes, fetched_bytes)) /
      std::chrono::duration<double>(elapsed).count();
  const std::chrono::microseconds backlog_time(load.backlog_time_us() - start.backlog_time_us());
  const double backlog_fraction = 1.0 * backlog_time / elapsed;
  const bool is_saturated = backlog_fraction >= kSaturatedTimeFraction;
  if (load.batch_count() != start.batch_count()) {
    const double weight = 1 - 1 / (kBatchSizeSampleCount * static_cast<double>(servers_.size()));
    recent_bytes_ = weight * recent_bytes_ + byte_count;
    recent_batch_count_ = weight * recent_batch_count_ +
                          static_cast<double>(load.batch_count() - start.batch_count());
  }
  Host& host = *server.host;
  host.sample_rate += rate - std::exchange(server.sample_rate, rate);
  const double host_rate = std::max(host.sample_rate, 0.0) / static_cast<double>(host.server_count);
  host.rate_per_server.add_sample(host_rate, backlog_fraction);
  host.was_saturated |= is_saturated;
  if (is_saturated) {
    peak_median_bytes_per_second_ *=
        1 - 1 / (kPeakSampleCount * static_cast<double>(servers_.size()));
  }
  if (++new_sample_count_ > servers_.size() / kMedianUpdatesPerInterval) update_median();

  // The catch-up of a slow server must not make the next epoch's writers wait for it.
  const double judged_rate = std::max(rate, host_rate) - (is_slow(id) ? fetch_rate : 0);
  const double rate_fraction =
      median_bytes_per_second_ == 0 ? 1 : judged_rate / median_bytes_per_second_;
  // The sources can limit a server that only fetches, so that is no reason for a new verdict.
  const bool is_only_fetching = fetch_rate != 0 && load.batch_count() == start.batch_count();
  if (backlog_fraction < kMinBacklogTimeFraction || is_only_fetching) {
    server.backlog = server.write_backlog = {};
  } else if (is_saturated) {
    server.backlog.add_sample(elapsed, limit_evidence(elapsed), judged_rate,
                              median_bytes_per_second_);
    server.write_backlog.add_sample(elapsed, limit_evidence(elapsed), judged_rate,
                                    median_bytes_per_second_);
    if (fetch_rate > kMaxFetchFraction * rate) server.write_backlog = {};
  }
  // Unless the others have been saturated, their rate is that of bursts, and too inexact.
  const bool is_median_exact =
      median_bytes_per_second_ >= kMinPeakFraction * peak_median_bytes_per_second_;
  const bool is_behind =
      is_median_saturated_ && server.backlog.is_behind(kToleratedDelayFraction * timeout_) &&
      (is_median_exact ||
       server.backlog.byte_count < kVerySlowRateFraction * server.backlog.median_byte_count);
  if (is_slow(id)) {
    update_verdict(id, elapsed, is_saturated && (rate_fraction < kLateRateFraction || is_behind));
  } else if (is_behind && server.backlog.late_duration >= timeout_ && is_worth_skipping(server)) {
    add_verdicts(id);
  } else {
    update_verdict(id, elapsed,
                   is_saturated && rate_fraction < kSlowRateFraction && !is_only_fetching &&
                       is_worth_skipping(server));
  }
}

void SlowServerDetector::end_session(ServerId id) {
  if (!servers_.contains(id)) return;
  if (const Server server = std::exchange(servers_[id], {}); server.host != nullptr) {
    server.host->sample_rate -= server.sample_rate;
    if (--server.host->server_count == 0) *server.host = {};
  }
  std::erase(slow_servers_, id);
}

void SlowServerDetector::restore_verdict(ServerId id) {
  if (!servers_.contains(id)) servers_.resize(id.value + 1);
  slow_servers_.push_back(id);
}

bool SlowServerDetector::is_slow(ServerId server) const {
  return std::ranges::count(slow_servers_, server) != 0;
}

Duration SlowServerDetector::estimate_delay(ServerId server) const {
  const Backlog& backlog = servers_[server].write_backlog;
  const double slowdown = backlog.median_byte_count / std::max(backlog.byte_count, 1.0);
  const double seconds = std::chrono::duration<double>(backlog.duration).count() * (slowdown - 1);
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::clamp(seconds, 0.0, kMaxEstimateSeconds)));
}

Duration SlowServerDetector::estimate_transfer_time(uint64_t batch_count) const {
  if (recent_batch_count_ == 0 || !is_median_saturated_) return {};
  const double byte_count = static_cast<double>(batch_count) * recent_bytes_ / recent_batch_count_;
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      std::min(byte_count / std::max(peak_median_bytes_per_second_, 1.0), kMaxEstimateSeconds)));
}

// A sample ends at a report, so irregular reports make it longer than the sample interval. The
// limit keeps one long gap between reports from deciding.
Duration SlowServerDetector::limit_evidence(Duration sample_duration) const {
  return std::min(sample_duration, 2 * get_sample_interval());
}

void SlowServerDetector::update_verdict(ServerId id, Duration sample_duration,
                                        bool is_sample_slow) {
  Server& server = servers_[id];
  server.contrary_duration = is_sample_slow == is_slow(id)
                                 ? Duration::zero()
                                 : server.contrary_duration + limit_evidence(sample_duration);
  // Otherwise, reports that come slightly early would cost a whole further sample.
  if (server.contrary_duration < timeout_ - get_sample_interval() / 4) return;
  if (is_sample_slow) {
    add_verdicts(id);
  } else {
    server.contrary_duration = {};
    server.backlog = server.write_backlog = {};
    std::erase(slow_servers_, id);
  }
}

// Each skipped server adds a catch-up, which with a code loads k others, and groups in which two
// members are late. So the more servers are slow, the further behind the next one must be.
bool SlowServerDetector::is_worth_skipping(const Server& server) const {
  const double delay_factor = (static_cast<double>(slow_servers_.size()) - kFreeVerdictCount) /
                              (kVerdictFractionPerDelay * static_cast<double>(servers_.size()));
  return delay_factor <= 1 ||
         server.backlog.is_behind(delay_factor * kToleratedDelayFraction * timeout_);
}

// Writers divide the common groups only of servers whose verdicts they learn together.
void SlowServerDetector::add_verdicts(ServerId first_id) {
  for (const ServerId id : servers_.get_ids()) {
    const bool is_in_cohort = servers_[id].contrary_duration >= kCohortFraction * timeout_;
    if ((id != first_id && !is_in_cohort) || is_slow(id)) continue;
    servers_[id].contrary_duration = {};
    slow_servers_.push_back(id);
  }
}

void SlowServerDetector::update_median() {
  new_sample_count_ = 0;
  std::vector<double> rates;
  size_t saturated_count = 0;
  for (const auto& [name, host] : hosts_) {
    if (host.was_saturated || host.rate_per_server.bytes_per_second != 0) {
      rates.push_back(host.rate_per_server.bytes_per_second);
    }
    saturated_count += host.was_saturated;
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  median_bytes_per_second_ = *median;
  peak_median_bytes_per_second_ = std::max(peak_median_bytes_per_second_, *median);
  is_median_saturated_ = 2 * saturated_count > rates.size();
}

}  // namespace epochstore::coordinator
