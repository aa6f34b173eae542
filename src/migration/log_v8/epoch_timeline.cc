#include "migration/log_v8/epoch_timeline.h"

#include <tuple>

namespace epochstore::migration::log_v8 {

void add_cost(const wire::WriteCost& cost, wire::WriteCost& sum) {
  sum.set_logical_bytes(sum.logical_bytes() + cost.logical_bytes());
  sum.set_stored_bytes(sum.stored_bytes() + cost.stored_bytes());
  sum.set_server_wait_ms(sum.server_wait_ms() + cost.server_wait_ms());
}

EpochTimeline::EpochTimeline(const stored::EpochTimeline& saved) : times_(saved.times()) {
  for (const auto& host : saved.hosts()) {
    const uint32_t index = add_host(host.host());
    hosts_[index] = {host.host(), host.joined_count(), host.finished_count(), host.last_finish_ms(),
                     host.cost()};
  }
  for (int index = saved.last_ranks_size() - 1; index >= 0; --index) {
    const wire::EpochProfile::Rank& rank = saved.last_ranks(index);
    add_finish() = {{rank.rank(), add_host(rank.host()), rank.pid(), rank.join_ms()},
                    rank.finish_ms(),
                    rank.cost()};
  }
}

stored::EpochTimeline EpochTimeline::save_state() const {
  stored::EpochTimeline saved;
  *saved.mutable_times() = times_;
  *saved.mutable_last_ranks() = encode_last_finishes();
  for (const auto& [name, index] : host_indexes_) *saved.add_hosts() = encode_host(hosts_[index]);
  return saved;
}

uint32_t EpochTimeline::add_host(const std::string& name) {
  const auto [entry, is_new] = host_indexes_.try_emplace(name, hosts_.size());
  if (is_new) hosts_.push_back({name});
  return entry->second;
}

void EpochTimeline::record_join(const Rank& rank, bool is_last_rank) {
  ++hosts_[rank.host_index].joined_count;
  if (is_last_rank) *times_.mutable_last_joined_rank() = encode_rank(rank);
}

void EpochTimeline::record_finish(const Rank& rank, uint64_t time_ms, const wire::WriteCost& cost,
                                  uint32_t finished_count, uint32_t writer_count) {
  Host& host = hosts_[rank.host_index];
  ++host.finished_count;
  host.last_finish_ms = time_ms;
  add_cost(cost, host.cost);
  if (finished_count == (writer_count + 1) / 2) times_.set_median_finish_ms(time_ms);
  if (finished_count == writer_count) times_.set_write_end_ms(time_ms);
  add_finish() = {rank, time_ms, cost};
}

wire::EpochProfile::Host EpochTimeline::encode_host(const Host& host) {
  wire::EpochProfile::Host encoded;
  encoded.set_host(host.name);
  encoded.set_joined_count(host.joined_count);
  encoded.set_finished_count(host.finished_count);
  encoded.set_last_finish_ms(host.last_finish_ms);
  *encoded.mutable_cost() = host.cost;
  return encoded;
}

wire::EpochProfile::Rank EpochTimeline::encode_rank(const Rank& rank) const {
  wire::EpochProfile::Rank encoded;
  encoded.set_rank(rank.rank);
  encoded.set_host(hosts_[rank.host_index].name);
  encoded.set_pid(rank.pid);
  encoded.set_join_ms(rank.join_ms);
  return encoded;
}

google::protobuf::RepeatedPtrField<wire::EpochProfile::Rank> EpochTimeline::encode_last_finishes()
    const {
  google::protobuf::RepeatedPtrField<wire::EpochProfile::Rank> ranks;
  for (size_t age = 1; age <= std::min(finish_count_, kProfileEntryCount); ++age) {
    const Finish& finish = last_finishes_[(finish_count_ - age) % kProfileEntryCount];
    wire::EpochProfile::Rank& rank = *ranks.Add() = encode_rank(finish.rank);
    rank.set_finish_ms(finish.time_ms);
    *rank.mutable_cost() = finish.cost;
  }
  return ranks;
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
  *profile.mutable_slowest_ranks() = encode_last_finishes();

  std::vector<const Host*> hosts;
  for (const Host& host : hosts_) {
    add_cost(host.cost, *profile.mutable_cost());
    hosts.push_back(&host);
  }
  const auto get_delay = [](const Host* host) {
    return std::pair(host->joined_count - host->finished_count, host->last_finish_ms);
  };
  keep_slowest(hosts, [&](const Host* left, const Host* right) {
    return std::forward_as_tuple(get_delay(right), left->name) <
           std::forward_as_tuple(get_delay(left), right->name);
  });
  for (const Host* host : hosts) *profile.add_slowest_hosts() = encode_host(*host);
  return profile;
}

}  // namespace epochstore::migration::log_v8
