#include "server/write/piece_memory.h"

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <vector>

namespace epochstore::server {
namespace {

// The measured rates of equally fast senders differ by up to the number of frames that each may
// have in transit.
constexpr double kMinSlowdown = LinkScheduler::kTransfersPerWindow + 2;
constexpr size_t kMaxEagerWaiterCount = 256;

}  // namespace

Completion<PieceMemory::ReservationPointer> PieceMemory::reserve_memory(SenderRate& sender,
                                                                        ContainerId container,
                                                                        size_t byte_count) {
  Completion<ReservationPointer> completion;
  waiters_.push_back({sender, container, byte_count, completion.make_callback()});
  schedule_admission();
  return completion;
}

void PieceMemory::schedule_admission() {
  if (waiters_.empty() || admission_timer_) return;
  // An admission visits every waiter.
  const Duration delay = std::chrono::milliseconds(waiters_.size() > kMaxEagerWaiterCount ? 1 : 0);
  admission_timer_ = context_.runtime.start_timer(delay, [this] { admit_waiters(); });
}

void PieceMemory::release_memory(const Reservation& reservation) {
  reservations_.remove_if([&](const Reservation& other) { return &other == &reservation; });
  schedule_admission();
}

// The container that holds the least goes first, and the waiters of each stay in order.
void PieceMemory::sort_waiters() {
  if (std::ranges::adjacent_find(waiters_, std::not_equal_to(), &Waiter::container) ==
      waiters_.end())
    return;
  std::map<ContainerId, size_t> byte_counts;
  for (const Reservation& reservation : reservations_) {
    if (!reservation.is_revoked) byte_counts[reservation.container] += reservation.byte_count;
  }
  for (Waiter& waiter : waiters_) {
    size_t& byte_count = byte_counts[waiter.container];
    waiter.preceding_bytes = std::exchange(byte_count, byte_count + waiter.byte_count);
  }
  waiters_.sort([](const Waiter& left, const Waiter& right) {
    return left.preceding_bytes < right.preceding_bytes;
  });
}

// Each budget serves its waiters in order.
void PieceMemory::admit_waiters() {
  admission_timer_.reset();
  sort_waiters();
  now_ = context_.runtime.get_time();
  const double min_seconds_per_byte = find_min_seconds_per_byte();
  std::array<bool, 2> is_full{};
  std::array<bool, 2> has_stalled_sender{};
  std::vector<std::pair<Callback<ReservationPointer>, ReservationPointer>> answers;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    const bool is_slow_write = is_slow(waiter->sender, waiter->byte_count, min_seconds_per_byte);
    bool& is_budget_full = is_full[is_slow_write ? 1 : 0];
    bool& has_stalled_holder = has_stalled_sender[is_slow_write ? 1 : 0];
    if (!is_budget_full && !has_room(is_slow_write, *waiter)) {
      has_stalled_holder |= reclaim_memory(is_slow_write, min_seconds_per_byte);
      is_budget_full = !has_room(is_slow_write, *waiter);
    }
    // The waiters of a paused job would otherwise hold the memory in turn, each until its
    // timeout.
    const bool needs_probe =
        has_stalled_holder || (!is_slow_write && !waiter->sender.is_measured());
    if (is_budget_full && !needs_probe) continue;
    ReservationPointer reservation(nullptr, {this});
    if (!is_budget_full) {
      reservation.reset(&reservations_.emplace_back(
          Reservation{.sender = waiter->sender,
                      .container = waiter->container,
                      .byte_count = waiter->byte_count,
                      .start_time = now_,
                      .charge = MemoryBudget::Charge(&context_.memory, waiter->byte_count),
                      .is_slow = is_slow_write}));
    }
    answers.emplace_back(std::move(waiter->on_reservation), std::move(reservation));
    waiters_.erase(waiter);
  }
  for (auto& [on_reservation, reservation] : answers) on_reservation(std::move(reservation));
}

double PieceMemory::find_min_seconds_per_byte() const {
  double minimum = std::numeric_limits<double>::max();
  const auto add_sender = [&](const SenderRate& sender) {
    if (sender.is_measured()) minimum = std::min(minimum, sender.get_seconds_per_byte(now_));
  };
  for (const Waiter& waiter : waiters_) add_sender(waiter.sender);
  for (const Reservation& reservation : reservations_) {
    if (!reservation.is_revoked) add_sender(reservation.sender);
  }
  return minimum;
}

bool PieceMemory::is_slow(const SenderRate& sender, size_t byte_count,
                          double min_seconds_per_byte) const {
  if (is_stalled(sender)) return true;
  if (!sender.is_measured()) return false;
  const double seconds_per_byte = sender.get_seconds_per_byte(now_);
  const std::chrono::duration<double> write_duration(seconds_per_byte *
                                                     static_cast<double>(byte_count));
  return write_duration >= context_.settings.suspect_timeout &&
         seconds_per_byte / kMinSlowdown >
             std::min(min_seconds_per_byte, sender.competitor_seconds_per_byte);
}

bool PieceMemory::is_stalled(const SenderRate& sender) const {
  return sender.get_idle_duration(now_) >= context_.settings.suspect_timeout;
}

bool PieceMemory::has_room(bool is_slow, const Waiter& waiter) const {
  size_t used_bytes = 0;
  size_t container_bytes = waiter.byte_count;
  for (const Reservation& reservation : reservations_) {
    if (!reservation.is_revoked && reservation.is_slow == is_slow) {
      used_bytes += reservation.byte_count;
      if (reservation.container == waiter.container) container_bytes += reservation.byte_count;
    }
  }
  // A large job's writes take turns and end together, so a small job would wait for all of them.
  const bool may_use_reserve = !is_slow && container_bytes <= context_.limits.write_bytes;
  const size_t budget_bytes = (is_slow ? 2 : may_use_reserve ? 5 : 4) * context_.limits.write_bytes;
  return (used_bytes == 0 || used_bytes + waiter.byte_count <= budget_bytes) &&
         context_.memory.can_admit(waiter.byte_count, used_bytes, budget_bytes);
}

bool PieceMemory::reclaim_memory(bool for_slow_write, double min_seconds_per_byte) {
  bool has_stalled_sender = false;
  for (Reservation& reservation : reservations_) {
    if (reservation.is_revoked || reservation.is_slow != for_slow_write) continue;
    SenderRate& sender = reservation.sender;
    // The first frames of a connection are small, and understate its rate.
    const bool is_rate_certain =
        std::max(now_ - reservation.start_time, sender.get_wait_duration(now_)) >=
        context_.settings.suspect_timeout;
    const bool should_revoke =
        for_slow_write
            ? sender.get_idle_duration(now_) >= context_.settings.lag_timeout
            : is_rate_certain && is_slow(sender, reservation.byte_count, min_seconds_per_byte);
    if (!should_revoke) continue;
    context_.increment_metric("write_reclaimed_reservations_total");
    has_stalled_sender |= is_stalled(sender);
    sender.competitor_seconds_per_byte =
        std::min(sender.competitor_seconds_per_byte, min_seconds_per_byte);
    reservation.is_revoked = true;
    reservation.payload = {};
    reservation.charge.set_size(0);
  }
  return has_stalled_sender;
}

}  // namespace epochstore::server
