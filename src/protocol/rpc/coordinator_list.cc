#include "protocol/rpc/coordinator_list.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "protocol/rpc/target_index.h"
#include "runtime/network/refusal.h"

namespace epochstore {
namespace {

constexpr uint32_t kImmediateAttemptCount = 2;
constexpr uint32_t kMaxDoublingCount = 10;

}  // namespace

CoordinatorList::CoordinatorList(Runtime& runtime, const ClusterDefinition& cluster)
    : runtime_(runtime),
      settings_(cluster.settings),
      addresses_(cluster.coordinator_addresses),
      generations_(addresses_.size()),
      search_order_(addresses_.size()),
      avoid_until_(addresses_.size(), Time::min()) {
  std::iota(search_order_.begin(), search_order_.end(), 0);
  for (size_t index = 1; index < search_order_.size(); ++index) {
    std::swap(search_order_[index], search_order_[runtime.generate_random() % (index + 1)]);
  }
}

std::optional<size_t> CoordinatorList::find_index(const std::string& address) const {
  const auto position = std::ranges::find(addresses_, address);
  if (position == addresses_.end()) return std::nullopt;
  return position - addresses_.begin();
}

std::unique_ptr<Connection> CoordinatorList::connect_coordinator(size_t index) const {
  return runtime_.get_network().connect(addresses_[index]);
}

void CoordinatorList::set_count(size_t count) {
  addresses_.resize(std::max(addresses_.size(), count));
  generations_.assign(addresses_.size(), 0);
  avoid_until_.resize(addresses_.size(), Time::min());
  std::erase_if(search_order_, [&](size_t index) { return index >= count; });
  for (size_t index = search_order_.size(); index < count; ++index) {
    search_order_.push_back(index);
    std::swap(search_order_.back(), search_order_[runtime_.generate_random() % (index + 1)]);
  }
}

void CoordinatorList::update_addresses(const wire::Message& message) {
  const wire::CoordinatorReplacements& table = message.coordinator_replacements();
  if (table.resize_count() < resize_count_) return;
  if (table.resize_count() > resize_count_) {
    resize_count_ = table.resize_count();
    set_count(std::clamp<size_t>(table.coordinator_count(), 1, kMaxCoordinatorCount));
  }
  for (const auto& entry : table.entries()) {
    const size_t index = entry.coordinator();
    if (index >= addresses_.size() || entry.generation() <= generations_[index]) continue;
    addresses_[index] = entry.address();
    generations_[index] = entry.generation();
    avoid_until_[index] = Time::min();
    refusals_by_index_.erase(index);
  }
}

size_t CoordinatorList::get_successor(size_t index) const {
  if (index >= get_count()) return get_first();
  const auto next = std::ranges::find(search_order_, index) + 1;
  return next == search_order_.end() ? search_order_.front() : *next;
}

size_t CoordinatorList::find_next(size_t index) const {
  size_t next = index;
  for (size_t step = 0; step < get_count(); ++step) {
    next = get_successor(next);
    if (!is_avoided(next)) return next;
  }
  return get_successor(index);
}

void CoordinatorList::avoid_coordinator(size_t index) {
  avoid_until_[index] = runtime_.get_time() + settings_.suspect_timeout;
}

void CoordinatorList::record_silence(size_t index) {
  runtime_.get_metrics().increment("silent_leaders_total");
  last_failure_ = fmt::format("coordinator {} is silent", addresses_[index]);
  avoid_coordinator(index);
}

Status CoordinatorList::record_close(size_t index, const Status& reason) {
  if (!is_handshake_refusal(reason)) {
    refusals_by_index_.erase(index);
    last_failure_ = reason.message();
    if (reason.code() == ErrorCode::kTimeout) record_silence(index);
    return {};
  }
  last_failure_ = fmt::format("coordinator {}: {}", index, reason.message());
  refusals_by_index_[index] = last_failure_;
  if (2 * refusals_by_index_.size() <= get_count()) return {};
  refusals_by_index_.clear();
  return {reason.code(), last_failure_};
}

void CoordinatorList::record_redirect(size_t index, const Status& error) {
  refusals_by_index_.erase(index);
  last_failure_ = fmt::format("coordinator {} {}", addresses_[index],
                              error.message().empty() ? "reaches no leader" : "is not the leader");
}

void CoordinatorList::forget_failures() {
  attempt_count_ = 0;
  refusals_by_index_.clear();
}

std::string CoordinatorList::describe_failures() const {
  std::string text = last_failure_;
  for (const auto& [index, refusal] : refusals_by_index_) {
    if (refusal != last_failure_) text += "; " + refusal;
  }
  return text;
}

Duration CoordinatorList::choose_attempt_delay(uint32_t quick_attempt_count) {
  runtime_.get_metrics().increment("leader_reconnects_total");
  if (++attempt_count_ <= kImmediateAttemptCount) return {};
  const uint32_t doubling_count =
      std::min(attempt_count_ - std::min(attempt_count_, quick_attempt_count), kMaxDoublingCount);
  const Duration max_delay = std::min<Duration>(
      settings_.heartbeat_interval * (1 << doubling_count), settings_.suspect_timeout);
  return Duration(runtime_.generate_random() % (max_delay.count() + 1));
}

void CoordinatorList::shorten_backoff() {
  attempt_count_ = std::min(attempt_count_, kImmediateAttemptCount);
}

}  // namespace epochstore
