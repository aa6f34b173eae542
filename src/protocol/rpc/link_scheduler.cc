#include "protocol/rpc/link_scheduler.h"

#include <algorithm>
#include <ranges>

#include "common/lookup.h"

namespace epochstore {
namespace {

// A flow's weight grows with the bytes by which it is behind, up to these limits. With equal turns,
// a host with a longer round trip or a lossy link falls behind, and finishes the checkpoint alone.
// With strict priority, slow senders keep all others waiting.
constexpr uint64_t kMaxDeficitBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxDeficitWeight = 2;
// The job that has had the most bytes since it began to wait has a lower weight. With exactly
// half of the link, a small job's round trips would make it take over twice its time alone.
constexpr uint64_t kLeadingJobCostFactor = 2;
// Limits how long a paused reader keeps its part of the window, to about 0.6 s.
constexpr size_t kMaxTimeFactor = 12;

}  // namespace

Duration LinkScheduler::Permit::record_delivery(size_t byte_count) {
  LinkScheduler& scheduler = *std::exchange(scheduler_, nullptr);
  // A fetch can return less or more than it asked for.
  uint64_t& class_tag = scheduler.classes_[transfer_->class_index].class_tag;
  class_tag += transfer_->byte_cost * byte_count;
  class_tag -= transfer_->byte_cost * transfer_->byte_count;
  transfer_->byte_count = std::max(transfer_->byte_count, byte_count);
  const Duration latency = scheduler.get_scaled_latency(*transfer_);
  scheduler.window_.record_delivery(scheduler.runtime_.get_time(),
                                    {transfer_->start_time, latency, byte_count});
  scheduler.end_transfer(transfer_);
  return latency;
}

Completion<LinkScheduler::Permit> LinkScheduler::acquire_permit(Flow& flow,
                                                                TrafficClass traffic_class,
                                                                size_t byte_count) {
  const auto class_index = static_cast<size_t>(traffic_class);
  ClassState& state = classes_[class_index];
  const uint64_t deficit_bytes = std::min(leading_bytes_ - flow.requested_bytes, kMaxDeficitBytes);
  flow.requested_bytes = leading_bytes_ - deficit_bytes + byte_count;
  leading_bytes_ = std::max(leading_bytes_, flow.requested_bytes);
  // A transfer that was sized for a larger window counts as one turn too.
  const uint64_t turn_bytes = std::min(byte_count, get_transfer_bytes());
  const JobQueue* const active_job = find_or_null(state.jobs, flow.job_id);
  const uint64_t admitted_tag = active_job ? active_job->admitted_tag : state.admitted_tag;
  const uint64_t tag = std::max(flow.next_tags[class_index], admitted_tag);
  flow.next_tags[class_index] =
      tag +
      turn_bytes * kMaxDeficitBytes / (kMaxDeficitBytes + (kMaxDeficitWeight - 1) * deficit_bytes);
  if (state.jobs.empty()) state.class_tag = std::max(state.class_tag, admitted_class_tag_);
  Completion<Permit> completion;
  if (waiter_count_ == 0 && can_start(state)) {
    completion.make_callback()(
        start_transfer(class_index, tag, byte_count, flow.has_large_transfers));
  } else {
    JobQueue& job = state.jobs[flow.job_id];
    job.admitted_tag = admitted_tag;
    job.job_tag = std::max(job.job_tag, state.admitted_job_tag);
    job.waiters.emplace(tag,
                        Waiter{byte_count, flow.has_large_transfers, completion.make_callback()});
    ++waiter_count_;
    queued_bytes_ += byte_count;
    if (!overdue_timer_ || can_start(state)) schedule_admission();
  }
  update_backlog();
  return completion;
}

bool LinkScheduler::try_bypass(size_t byte_count) {
  if (const Time now = runtime_.get_time(); now >= bypass_end_time_) {
    bypass_end_time_ = now + window_.get_overdue_latency();
    bypassed_bytes_ = 0;
  }
  if (waiter_count_ != 0 || bypassed_bytes_ + byte_count > window_.get_bytes() / 2) return false;
  bypassed_bytes_ += byte_count;
  window_.record_unscheduled_bytes(byte_count);
  return true;
}

void LinkScheduler::record_retransmissions(size_t byte_count) {
  const size_t previous_bytes = window_.get_bytes();
  window_.record_retransmissions(runtime_.get_time(), byte_count);
  if (window_.get_bytes() < previous_bytes)
    runtime_.get_metrics().increment("link_overflows_total");
}

void LinkScheduler::set_transit_limit(TrafficClass traffic_class, size_t byte_count) {
  ClassState& state = classes_[static_cast<size_t>(traffic_class)];
  state.max_transit_bytes = byte_count;
  if (can_start(state)) schedule_admission();
}

Duration LinkScheduler::get_backlog_time() const {
  const Time now = runtime_.get_time();
  return backlog_time_ + (now - backlog_start_time_.value_or(now));
}

size_t LinkScheduler::count_transit_bytes() const {
  size_t byte_count = 0;
  for (const ClassState& state : classes_) byte_count += state.transit_bytes;
  return byte_count;
}

bool LinkScheduler::can_start(const ClassState& state) const {
  return state.transit_bytes < state.max_transit_bytes &&
         count_transit_bytes() < window_.get_bytes();
}

LinkScheduler::Permit LinkScheduler::start_transfer(size_t class_index, uint64_t tag,
                                                    size_t byte_count, bool is_large) {
  ClassState& state = classes_[class_index];
  state.admitted_tag = std::max(state.admitted_tag, tag);
  admitted_class_tag_ = std::max(admitted_class_tag_, state.class_tag);
  const uint64_t byte_cost =
      class_index == static_cast<size_t>(TrafficClass::kBackground) ? background_cost_ : 1;
  state.class_tag += byte_cost * byte_count;
  // Transfers above half the window run two at a time, so that their pauses overlap.
  const size_t charged_bytes = std::min(byte_count, (window_.get_bytes() + 1) / 2);
  state.transit_bytes += charged_bytes;
  const size_t time_factor =
      is_large ? std::min(byte_count / std::max<size_t>(charged_bytes, 1), kMaxTimeFactor) : 1;
  const Time now = runtime_.get_time();
  const Time due_time = now + static_cast<int>(time_factor) * window_.get_overdue_latency();
  return {*this, transfers_.insert(transfers_.end(), {class_index, byte_count, charged_bytes,
                                                      byte_cost, now, due_time})};
}

void LinkScheduler::end_transfer(std::list<Transfer>::iterator transfer) {
  if (transfer->is_overdue) {
    overdue_transfers_.erase(transfer);
    return;
  }
  classes_[transfer->class_index].transit_bytes -= transfer->charged_bytes;
  transfers_.erase(transfer);
  update_backlog();
  schedule_admission();
}

Duration LinkScheduler::get_scaled_latency(const Transfer& transfer) const {
  const Duration latency = runtime_.get_time() - transfer.start_time;
  const size_t max_bytes = std::max(transfer.charged_bytes, window_.get_bytes() / 2);
  if (transfer.byte_count <= max_bytes) return latency;
  return std::chrono::duration_cast<Duration>(
      latency * (static_cast<double>(max_bytes) / static_cast<double>(transfer.byte_count)));
}

void LinkScheduler::release_overdue_transfers() {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto transfer = next++;
    if (runtime_.get_time() < transfer->due_time) continue;
    runtime_.get_metrics().increment("link_overdue_transfers_total");
    transfer->is_overdue = true;
    classes_[transfer->class_index].transit_bytes -= transfer->charged_bytes;
    overdue_transfers_.splice(overdue_transfers_.end(), transfers_, transfer);
  }
}

void LinkScheduler::schedule_admission() {
  if (waiter_count_ == 0 || admission_timer_) return;
  admission_timer_ = runtime_.start_timer({}, [this] { admit_waiters(); });
}

std::pair<uint64_t, LinkScheduler::Waiter> LinkScheduler::ClassState::take_waiter() {
  const auto has_waiters = [](const auto& job) { return !job.second.waiters.empty(); };
  JobQueue& job = std::ranges::min_element(jobs, {}, [&](const auto& candidate) {
                    return has_waiters(candidate) ? candidate.second.job_tag : UINT64_MAX;
                  })->second;
  auto entry = job.waiters.extract(job.waiters.begin());
  job.admitted_tag = std::max(job.admitted_tag, entry.key());
  admitted_job_tag = job.job_tag;
  const size_t byte_count = entry.mapped().byte_count;
  const bool is_leading = std::ranges::all_of(
      jobs | std::views::values,
      [&](const JobQueue& other) { return other.admitted_bytes <= job.admitted_bytes; });
  job.admitted_bytes += byte_count;
  job.job_tag += is_leading ? kLeadingJobCostFactor * byte_count : byte_count;
  if (std::ranges::none_of(jobs, has_waiters)) jobs.clear();
  // An idle job stays until the others have had their turn, or its next request would pass them.
  std::erase_if(jobs, [&](const auto& other) {
    return !has_waiters(other) && other.second.job_tag <= admitted_job_tag;
  });
  return {entry.key(), std::move(entry.mapped())};
}

void LinkScheduler::admit_waiters() {
  admission_timer_.reset();
  const auto get_order = [this](const ClassState& state) {
    return !state.jobs.empty() && can_start(state) ? state.class_tag : UINT64_MAX;
  };
  for (auto state = std::ranges::min_element(classes_, {}, get_order);
       get_order(*state) != UINT64_MAX; state = std::ranges::min_element(classes_, {}, get_order)) {
    auto [tag, waiter] = state->take_waiter();
    --waiter_count_;
    queued_bytes_ -= waiter.byte_count;
    waiter.on_permit(start_transfer(static_cast<size_t>(state - classes_.begin()), tag,
                                    waiter.byte_count, waiter.is_large));
  }
  update_backlog();
  if (waiter_count_ == 0 || overdue_timer_ || transfers_.empty()) return;
  overdue_timer_ = runtime_.start_timer(window_.get_overdue_latency() / 4, [this] {
    overdue_timer_.reset();
    release_overdue_transfers();
    admit_waiters();
  });
}

// A single flow never waits. Its backlog shows as bytes in transit, which a link with spare
// capacity would deliver at once.
void LinkScheduler::update_backlog() {
  const bool has_backlog =
      waiter_count_ != 0 || count_transit_bytes() >= window_.get_nominal_bytes() / 2;
  if (has_backlog == backlog_start_time_.has_value()) return;
  backlog_time_ = get_backlog_time();
  backlog_start_time_.reset();
  if (has_backlog) backlog_start_time_ = runtime_.get_time();
}

}  // namespace epochstore
