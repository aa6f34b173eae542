#include "server/read/read_memory.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

namespace epochstore::server {
namespace {

// A Connection does not signal that its queue drained.
constexpr Duration kMinPollDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(16);
// The requests of a restart are larger, and must not fill the queue of the small reads.
constexpr size_t kMaxSmallReadBytes = size_t{128} << 10;
// With the default memory, an ordinary response can hold a chunk of the largest automatic size.
constexpr size_t kOrdinaryResponsesPerBudget = 16;

}  // namespace

ReadMemory::ReadMemory(ServerContext& context, size_t budget_bytes, std::string_view gauge_name)
    : context_(context),
      budget_bytes_(budget_bytes),
      gauge_name_(gauge_name),
      small_reads_(context.runtime, budget_bytes / 2, &context.memory),
      ordinary_pool_(context, budget_bytes),
      large_pool_(context, budget_bytes),
      large_values_(context.runtime, budget_bytes / 2, &context.memory),
      work_(context.runtime, budget_bytes, &context.memory),
      slow_responses_(context.runtime, budget_bytes, &context.memory),
      queued_pieces_(context.runtime, budget_bytes, &context.memory) {}

void ReadMemory::Reservation::shrink_to(size_t byte_count) {
  for (auto* const permits : {&connection_permits, &shared_permits}) {
    for (Semaphore::Permit& permit : *permits)
      permit.shrink_to(std::max(byte_count, kDiskBlockBytes));
  }
}

Task<Result<ReadMemory::Reservation>> ReadMemory::reserve_response(InboundConnection& connection,
                                                                   ContainerId container,
                                                                   ReadCost cost) {
  if (const auto queue = queues_.find(connection.id); queue != queues_.end()) {
    release_sent_responses(queue->second);
  }
  const size_t max_small_bytes = std::min(budget_bytes_ / 128, kMaxSmallReadBytes);
  Reservation reservation{.container = container,
                          .includes_work = cost.response_bytes <= max_small_bytes &&
                                           cost.work_bytes <= budget_bytes_ / 8};
  reservation.connection_permits.push_back(
      co_await connection.read_memory.acquire_permit(cost.response_bytes));
  if (reservation.includes_work) {
    reservation.shared_permits.push_back(
        co_await small_reads_.acquire_permit(cost.response_bytes + cost.work_bytes));
  } else {
    Pool& pool = is_large(cost.response_bytes) ? large_pool_ : ordinary_pool_;
    const Semaphore::Permit turn = co_await connection.read_admission.acquire_permit();
    co_await acquire_pool_memory(pool, connection, reservation, cost.response_bytes);
  }
  if (connection.is_closed()) co_return make_closed_error();
  co_return reservation;
}

Task<> ReadMemory::acquire_pool_memory(Pool& pool, const InboundConnection& connection,
                                       Reservation& reservation, size_t byte_count) {
  const bool is_slow = context_.runtime.get_time() < connection.slow_reader_end_time;
  size_t& waiter_count = is_slow ? pool.slow_waiter_count : pool.waiter_count;
  ++waiter_count;
  const absl::Cleanup end_wait = [&] { --waiter_count; };
  for (Budget* const budget : std::array{&pool.slow_share, &pool.responses}) {
    if (budget == &pool.slow_share && !is_slow) continue;
    const std::shared_ptr<Semaphore> admission = get_admission(*budget, reservation.container);
    const Semaphore::Permit container_turn = co_await admission->acquire_permit();
    if (connection.is_closed()) co_return;
    reservation.shared_permits.push_back(co_await budget->memory.acquire_permit(byte_count));
  }
  reservation.is_large = &pool == &large_pool_;
}

std::shared_ptr<Semaphore> ReadMemory::get_admission(Budget& budget, ContainerId container) const {
  std::erase_if(budget.admissions, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> admission = budget.admissions[container].lock();
  if (!admission)
    budget.admissions[container] = admission = std::make_shared<Semaphore>(context_.runtime, 1);
  return admission;
}

Task<std::optional<Semaphore::Permit>> ReadMemory::reserve_work(const Reservation& reservation,
                                                                size_t byte_count) {
  if (reservation.includes_work) co_return std::nullopt;
  co_return co_await work_.acquire_permit(byte_count);
}

// The largest values and chunks take turns in one pool. A read that is in that pool already must
// not wait for it, nor for a permit that its waiters hold.
Task<> ReadMemory::reserve_large_values(InboundConnection& connection, Reservation& reservation,
                                        size_t byte_count) {
  if (!reservation.is_large) {
    reservation.connection_permits.push_back(
        co_await connection.large_value_memory.acquire_permit(byte_count));
    if (is_large(byte_count))
      co_return co_await acquire_pool_memory(large_pool_, connection, reservation, byte_count);
  }
  reservation.shared_permits.push_back(co_await large_values_.acquire_permit(byte_count));
}

void ReadMemory::hold_until_sent(InboundConnection& connection, Reservation reservation,
                                 const Reply& reply) {
  if (connection.is_closed()) return;
  const size_t byte_count = reply.message.ByteSizeLong() + get_total_size(reply.payload);
  add_unsent_response(connection, std::move(reservation), byte_count).queued_bytes += byte_count;
}

void ReadMemory::hold_queued_pieces(InboundConnection& connection, Reservation reservation,
                                    size_t max_bytes) {
  if (connection.is_closed()) return;
  const size_t byte_count = std::min(connection.channel->get_queued_bytes(), max_bytes);
  if (byte_count == 0) return;
  reservation.shrink_to(byte_count);
  reservation.is_slow = try_move_reservation(reservation, byte_count, queued_pieces_);
  add_unsent_response(connection, std::move(reservation), byte_count);
}

ReadMemory::SendQueue& ReadMemory::add_unsent_response(InboundConnection& connection,
                                                       Reservation reservation, size_t byte_count) {
  reservation.shrink_to(byte_count);
  SendQueue& queue = queues_[connection.id];
  queue.connection = connection.shared_from_this();
  release_sent_responses(queue);
  queue.responses.push_back({byte_count, std::move(reservation), context_.runtime.get_time()});
  queue.held_bytes += byte_count;
  if (!poll_timer_ || poll_delay_ != kMinPollDelay) schedule_poll(kMinPollDelay);
  return queue;
}

bool ReadMemory::try_move_reservation(Reservation& reservation, size_t byte_count,
                                      Semaphore& budget) {
  std::optional<Semaphore::Permit> permit = budget.try_acquire_permit(byte_count);
  if (!permit) return false;
  reservation.shared_permits.clear();
  reservation.shared_permits.push_back(*std::move(permit));
  return true;
}

bool ReadMemory::try_move_to_slow_budget(Reservation& reservation, size_t byte_count) {
  if (!reservation.is_slow && try_move_reservation(reservation, byte_count, slow_responses_)) {
    context_.increment_metric("slow_read_responses_total");
    reservation.is_slow = true;
  }
  return reservation.is_slow;
}

bool ReadMemory::has_large_waiter(bool includes_slow) const {
  return large_pool_.waiter_count != 0 || (includes_slow && large_pool_.slow_waiter_count != 0) ||
         large_values_.get_blocked_duration() >= context_.settings.heartbeat_interval;
}

// The connection's other frames count as unsent responses, which only delays a release.
void ReadMemory::release_sent_responses(SendQueue& queue) {
  const size_t queued_bytes =
      queue.connection->is_closed() ? 0 : queue.connection->channel->get_queued_bytes();
  if (queued_bytes < std::exchange(queue.queued_bytes, queued_bytes) || queue.responses.empty()) {
    queue.progress_time = queue.dequeue_time = context_.runtime.get_time();
  }
  while (!queue.responses.empty() &&
         queue.held_bytes - queue.responses.front().byte_count >= queued_bytes) {
    queue.held_bytes -= queue.responses.front().byte_count;
    queue.responses.pop_front();
  }
  EPOCHSTORE_CHECK(!queue.responses.empty() || queue.held_bytes == 0);
}

// The kernel's send buffer can hold seconds of data, and takes more only once much of it has left.
void ReadMemory::check_acknowledged_bytes(SendQueue& queue) const {
  const Time now = context_.runtime.get_time();
  const Duration interval = context_.settings.heartbeat_interval / 2;
  if (now - std::max(queue.progress_time, queue.check_time) < interval) return;
  queue.check_time = now;
  const uint64_t byte_count = queue.connection->channel->get_acknowledged_bytes();
  if (byte_count > std::exchange(queue.acknowledged_bytes, byte_count).value_or(byte_count)) {
    queue.progress_time = now;
  }
}

// A reader is slow if it still receives a response one heartbeat_interval after that was queued.
// The kernel of a paused reader accepts bytes only at first, so its responses do not move.
void ReadMemory::move_slow_responses(SendQueue& queue) {
  if (queue.progress_time - queue.responses.front().queue_time <
      context_.settings.heartbeat_interval) {
    return;
  }
  queue.connection->slow_reader_end_time = queue.progress_time + context_.settings.lag_timeout;
  for (UnsentResponse& response : queue.responses) {
    if (!try_move_to_slow_budget(response.reservation, response.byte_count)) return;
  }
}

void ReadMemory::schedule_poll(Duration delay) {
  poll_delay_ = delay;
  poll_timer_ = context_.runtime.start_timer(delay, [this] { poll_queues(); });
}

void ReadMemory::poll_queues() {
  const Time start_time = context_.runtime.get_time();
  bool has_progress = false;
  size_t held_bytes = 0;
  for (auto& [id, queue] : queues_) {
    release_sent_responses(queue);
    has_progress |= queue.progress_time >= start_time;
    held_bytes += queue.held_bytes;
    if (queue.responses.empty()) continue;
    check_acknowledged_bytes(queue);
    move_slow_responses(queue);
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.responses.empty(); });
  context_.runtime.get_metrics().set_gauge(gauge_name_, static_cast<double>(held_bytes));
  if (queues_.empty()) return poll_timer_.reset();
  close_stalled_connections();
  close_excess_slow_connections();
  schedule_poll(has_progress ? kMinPollDelay : std::min(2 * poll_delay_, kMaxPollDelay));
}

bool ReadMemory::is_large(size_t response_bytes) const {
  return response_bytes > budget_bytes_ / kOrdinaryResponsesPerBudget;
}

// A large response that is not sent in pieces, and finds no room among the slow ones, could block
// all large reads for minutes. Those that have moved stay connected, so some slow reader always
// advances.
void ReadMemory::close_excess_slow_connections() {
  const Duration timeout = context_.settings.suspect_timeout;
  // A fast reader too can need longer than heartbeat_interval, and then waits for `slow_share`.
  if (std::max({large_pool_.responses.memory.get_blocked_duration(),
                large_pool_.slow_share.memory.get_blocked_duration(),
                large_values_.get_blocked_duration()}) < timeout) {
    return;
  }
  for (const auto& [id, queue] : queues_) {
    const UnsentResponse& response = queue.responses.front();
    if (response.reservation.is_slow || !is_large(response.byte_count) ||
        queue.connection->is_closed() ||
        context_.runtime.get_time() - queue.dequeue_time < timeout) {
      continue;
    }
    context_.increment_metric("stalled_readers_closed_total");
    queue.connection->channel->close(
        make_error(ErrorCode::kUnavailable,
                   "the reader receives a response of {} bytes too slowly, and other slow readers "
                   "hold their budget of {} bytes",
                   response.byte_count, budget_bytes_));
  }
}

// On a congested link single connections stall for seconds, and closing them would add load. They
// are closed early only if reads have stopped because of them.
void ReadMemory::close_stalled_connections() {
  Duration blocked_duration{};
  for (const Semaphore* const semaphore :
       {&small_reads_, &ordinary_pool_.responses.memory, &ordinary_pool_.slow_share.memory,
        &large_pool_.responses.memory, &large_pool_.slow_share.memory, &large_values_}) {
    blocked_duration = std::max(blocked_duration, semaphore->get_blocked_duration());
  }
  if (blocked_duration == Duration::zero()) return;
  const Settings& settings = context_.settings;
  const Time now = context_.runtime.get_time();
  size_t held_bytes = 0;
  size_t stalled_bytes = 0;
  for (const auto& [id, queue] : queues_) {
    held_bytes += queue.held_bytes;
    if (now - queue.progress_time >= settings.suspect_timeout) stalled_bytes += queue.held_bytes;
  }
  const bool is_urgent =
      blocked_duration >= settings.suspect_timeout && 2 * stalled_bytes > held_bytes;
  const Duration timeout = is_urgent ? settings.suspect_timeout : context_.timeouts.stalled_reader;
  for (const auto& [id, queue] : queues_) {
    if (now - queue.progress_time < timeout) continue;
    context_.increment_metric("stalled_readers_closed_total");
    queue.connection->channel->close(make_error(ErrorCode::kUnavailable,
                                                "the reader has not received {} bytes of responses",
                                                queue.held_bytes));
  }
}

}  // namespace epochstore::server
