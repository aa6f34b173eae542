#include "server/part_stream.h"

namespace epochstore::server {
namespace {

// One part each for the source's disk, the link and the target's disk.
constexpr size_t kPipelineDepth = 3;
// The guaranteed fractions of the window.
constexpr size_t kUrgentShareDivisor = 2;
constexpr size_t kBackgroundShareDivisor = 8;
constexpr size_t kMinPartBytes = size_t{16} << 10;
constexpr int kOverdueLatencyFactor = 4;

}  // namespace

void FetchScheduler::schedule_fetches(Duration delay) {
  const Time start_time = context_.runtime.get_time() + delay;
  if (start_timer_ && start_time_ <= start_time) return;
  start_time_ = start_time;
  start_timer_ = context_.runtime.start_timer(delay, [this] { start_fetches(); });
}

size_t FetchScheduler::count_transit_bytes(bool is_urgent) const {
  const Time now = context_.runtime.get_time();
  size_t byte_count = 0;
  for (const Fetch& fetch : fetches_) {
    if (fetch.is_urgent == is_urgent && now < fetch.due_time) byte_count += fetch.byte_count;
  }
  return byte_count;
}

size_t FetchScheduler::get_window_bytes(bool is_urgent) const {
  const size_t total_bytes = context_.inbound_window.get_bytes();
  const size_t other_bytes =
      context_.credit_transit_bytes + (is_urgent ? 0 : count_transit_bytes(/*is_urgent=*/true));
  return std::max(total_bytes - std::min(total_bytes, other_bytes),
                  total_bytes / (is_urgent ? kUrgentShareDivisor : kBackgroundShareDivisor));
}

void FetchScheduler::start_fetches() {
  start_timer_.reset();
  const Duration latency = context_.inbound_window.get_expected_latency();
  const auto has_request = [](const PartStream* stream) {
    return !stream->unsent_requests_.empty();
  };
  const auto can_start = [&](const PartStream* stream) {
    if (!has_request(stream)) return false;
    const bool is_urgent = stream->options_.is_urgent();
    return count_transit_bytes(is_urgent) < get_window_bytes(is_urgent);
  };
  for (auto next = std::ranges::find_if(streams_, can_start); next != streams_.end();
       next = std::ranges::find_if(streams_, can_start)) {
    streams_.splice(streams_.end(), streams_, next);
    PartStream& stream = **next;
    const PartStream::Options& options = stream.options_;
    const bool is_urgent = options.is_urgent();
    // Parts grow with the stream, so that a short one reserves little. Two fill the window.
    const size_t byte_count = std::min(
        context_.limits.part_bytes,
        std::max(kMinPartBytes,
                 std::min(4 * stream.received_bytes_, get_window_bytes(is_urgent) / 2 + 1)));
    wire::Message request = options.make_request(stream.next_part_index_++, byte_count);
    Callback<Response> on_response = std::move(stream.unsent_requests_.front());
    stream.unsent_requests_.pop_front();
    // A call that fails at once can end the stream.
    tasks_.spawn(run_fetch(
        {is_urgent, byte_count, context_.runtime.get_time() + kOverdueLatencyFactor * latency},
        peers_.call_peer(options.source, std::move(request), options.policy),
        std::move(on_response)));
  }
  // No event tells that a fetch is overdue, or that the clients have paused.
  if (std::ranges::any_of(streams_, has_request)) schedule_fetches(latency);
}

Task<> FetchScheduler::run_fetch(Fetch fetch, Completion<Response> call,
                                 Callback<Response> on_response) {
  const auto position = fetches_.insert(fetches_.end(), fetch);
  const Time start_time = context_.runtime.get_time();
  Response response = co_await call;
  fetches_.erase(position);
  if (response.is_ok() && !response->payload.empty()) {
    const Time now = context_.runtime.get_time();
    context_.inbound_window.record_delivery(now, response->payload.size(), now - start_time);
  }
  schedule_fetches();
  on_response(std::move(response));
}

PartStream::PartStream(FetchScheduler& scheduler, Options options)
    : scheduler_(scheduler), options_(std::move(options)) {
  scheduler_.streams_.push_back(this);
}

PartStream::~PartStream() { scheduler_.streams_.remove(this); }

Task<Response> PartStream::read_part() {
  while (responses_.size() < kPipelineDepth) {
    unsent_requests_.emplace_back(responses_.emplace_back().make_callback());
  }
  scheduler_.schedule_fetches();
  Response response = co_await responses_.front();
  responses_.pop_front();
  if (response.is_ok()) received_bytes_ += response->payload.size();
  co_return response;
}

}  // namespace epochstore::server
