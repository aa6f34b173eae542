#include "simulated_runtime/simulated_processor.h"

#include <algorithm>

namespace epochstore::simulation {
namespace {

// The limits of TcpNetwork and EventLoop for one iteration, by phase.
constexpr std::array<size_t, SimulatedProcessor::kPhaseCount> kMaxEventCounts{64, 1024, 1024,
                                                                              SIZE_MAX};
constexpr Duration kBulkSlice = std::chrono::milliseconds(2);
// Where raised costs let one client stand for many, the accept limit counts all of those.
constexpr Duration kAcceptSlice =
    kMaxEventCounts[SimulatedProcessor::kAccept] * ProcessorCosts().per_handshake;

}  // namespace

void SimulatedProcessor::enqueue_event(Phase phase, Callback<> callback) {
  events_[phase].push_back(std::move(callback));
  if (!is_scheduled_) schedule_next_event();
}

void SimulatedProcessor::add_cost(Duration cost) {
  busy_until_ = std::max(busy_until_, queue_.get_elapsed()) + cost;
  total_cost_ += cost;
}

void SimulatedProcessor::schedule_next_event() {
  const std::shared_ptr<Process> process = process_.lock();
  is_scheduled_ =
      process && std::ranges::any_of(events_, [](const auto& events) { return !events.empty(); });
  if (!is_scheduled_) return;
  queue_.schedule(process, get_backlog(), [self = shared_from_this()] { self->run_next_event(); });
}

void SimulatedProcessor::run_next_event() {
  while (remaining_event_count_ == 0 || queue_.get_elapsed() >= phase_deadline_) start_next_phase();
  --remaining_event_count_;
  Callback<> callback = std::move(events_[phase_].front());
  events_[phase_].pop_front();
  callback();
  schedule_next_event();
}

void SimulatedProcessor::start_next_phase() {
  phase_ = static_cast<Phase>((phase_ + 1) % kPhaseCount);
  if (phase_ == kAccept) ++iteration_;
  remaining_event_count_ = std::min(events_[phase_].size(), kMaxEventCounts[phase_]);
  phase_deadline_ = Duration::max();
  if (phase_ == kAccept) phase_deadline_ = queue_.get_elapsed() + kAcceptSlice;
  if (phase_ == kBulkInput) phase_deadline_ = queue_.get_elapsed() + kBulkSlice;
}

}  // namespace epochstore::simulation
