#include "coordinator/state/epoch_timeline.h"

#include <tuple>

namespace epochstore::coordinator {

using Host = wire::EpochProfile::Host;

void add_cost(const wire::WriteCost& cost, wire::WriteCost& sum) {
  sum.set_logical_bytes(sum.logical_bytes() + cost.logical_bytes());
  sum.set_stored_bytes(sum.stored_bytes() + cost.stored_bytes());
  sum.set_server_wait_ms(sum.server_wait_ms() + cost.server_wait_ms());
}

EpochTimeline::EpochTimeline(const stored::EpochTimeline& saved)
    : times_(saved.times()), last_ranks_(saved.last_ranks().begin(), saved.last_ranks().end()) {
  for (const Host& host : saved.hosts()) hosts_.emplace(host.host(), host);
}

stored::EpochTimeline EpochTimeline::save_state() const {
  stored::EpochTimeline saved;
  *saved.mutable_times() = times_;
  saved.mutable_last_ranks()->Add(last_ranks_.begin(), last_ranks_.end());
  for (const auto& [name, host] : hosts_) *saved.add_hosts() = host;
  return saved;
}

void EpochTimeline::record_join(const wire::EpochProfile::Rank& rank, bool is_last_rank) {
  Host& host = hosts_[rank.host()];
  if (host.joined_count() == 0) host.set_host(rank.host());
  host.set_joined_count(host.joined_count() + 1);
  if (is_last_rank) *times_.mutable_last_joined_rank() = rank;
}

void EpochTimeline::record_finish(wire::EpochProfile::Rank rank, uint32_t finished_count,
                                  uint32_t writer_count) {
  Host& host = hosts_.at(rank.host());
  host.set_finished_count(host.finished_count() + 1);
  host.set_last_finish_ms(rank.finish_ms());
  add_cost(rank.cost(), *host.mutable_cost());
  if (finished_count == (writer_count + 1) / 2) times_.set_median_finish_ms(rank.finish_ms());
  if (finished_count == writer_count) times_.set_write_end_ms(rank.finish_ms());
  if (last_ranks_.size() == kProfileEntryCount) last_ranks_.pop_back();
  last_ranks_.push_front(std::move(rank));
}

wire::EpochProfile EpochTimeline::describe_profile(uint64_t time_ms, bool is_queued) const {
  wire::EpochProfile profile;
  // A leader's clock can be behind that of its predecessor, so no phase may end before it starts.
  uint64_t start_ms = 0;
  const auto end_phase = [&](bool has_ended, uint64_t recorded_ms) {
    const uint64_t end_ms = std::clamp(has_ended ? recorded_ms : time_ms, start_ms, time_ms);
    return end_ms - std::exchange(start_ms, end_ms);
  };
  profile.set_join_ms(
      end_phase(times_.has_last_joined_rank(), times_.last_joined_rank().join_ms()));
  profile.set_write_ms(end_phase(times_.has_write_end_ms(), times_.write_end_ms()));
  profile.set_queue_ms(end_phase(!is_queued, times_.queue_end_ms()));
  profile.set_certify_ms(time_ms - start_ms);
  if (times_.has_median_finish_ms()) profile.set_median_finish_ms(times_.median_finish_ms());
  if (times_.has_last_joined_rank())
    *profile.mutable_last_joined_rank() = times_.last_joined_rank();
  profile.mutable_slowest_ranks()->Add(last_ranks_.begin(), last_ranks_.end());

  std::vector<const Host*> hosts;
  for (const auto& [name, host] : hosts_) {
    add_cost(host.cost(), *profile.mutable_cost());
    hosts.push_back(&host);
  }
  const auto get_delay = [](const Host* host) {
    return std::pair(host->joined_count() - host->finished_count(), host->last_finish_ms());
  };
  keep_slowest(hosts, [&](const Host* left, const Host* right) {
    return std::forward_as_tuple(get_delay(right), left->host()) <
           std::forward_as_tuple(get_delay(left), right->host());
  });
  for (const Host* host : hosts) *profile.add_slowest_hosts() = *host;
  return profile;
}

}  // namespace epochstore::coordinator
