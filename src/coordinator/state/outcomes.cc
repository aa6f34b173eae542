#include "coordinator/state/outcomes.h"

#include <algorithm>

#include "coordinator/state/membership.h"

namespace epochstore::coordinator {
namespace {

using Ranges = std::map<EpochNumber, EpochNumber>;

bool contains_epoch(const Ranges& ranges, EpochNumber epoch) {
  const auto next = ranges.upper_bound(epoch);
  return next != ranges.begin() && std::prev(next)->second >= epoch;
}

void insert_epoch(Ranges& ranges, EpochNumber epoch) {
  EpochNumber last = epoch;
  if (const auto next = ranges.extract(epoch + 1)) last = next.mapped();
  const auto next = ranges.upper_bound(epoch);
  if (next != ranges.begin() && std::prev(next)->second + 1 == epoch) {
    std::prev(next)->second = last;
  } else {
    ranges.emplace(epoch, last);
  }
}

wire::EpochRange encode_range(const Ranges::value_type& range) {
  wire::EpochRange encoded;
  encoded.set_first(range.first);
  encoded.set_last(range.second);
  return encoded;
}

}  // namespace

Outcomes::Outcomes(const stored::Outcomes& saved) {
  for (const auto& range : saved.committed()) committed_.emplace(range.first(), range.last());
  for (const auto& range : saved.aborted()) aborted_.emplace(range.first(), range.last());
  for (const auto& info : saved.recent()) recent_.insert_entry(info.epoch(), info);
}

stored::Outcomes Outcomes::save_state() const {
  stored::Outcomes saved;
  for (const auto& range : committed_) *saved.add_committed() = encode_range(range);
  for (const auto& range : aborted_) *saved.add_aborted() = encode_range(range);
  for (const uint64_t epoch : recent_.get_keys()) *saved.add_recent() = *recent_.find_value(epoch);
  return saved;
}

void Outcomes::add_commit(wire::EpochInfo info) {
  const EpochNumber epoch = info.epoch();
  insert_epoch(committed_, epoch);
  if (committed_.size() > kMaxRangeCount) committed_.erase(committed_.begin());
  recent_.insert_entry(epoch, std::move(info));
}

void Outcomes::add_abort(wire::EpochInfo info, UndecidedPredicate has_undecided_between) {
  const EpochNumber epoch = info.epoch();
  insert_epoch(aborted_, epoch);
  recent_.insert_entry(epoch, std::move(info));
  if (aborted_.size() <= kMaxRangeCount) return;
  if (!committed_.empty() && aborted_.begin()->second < committed_.rbegin()->second) {
    aborted_.erase(aborted_.begin());
    return;
  }
  // Servers still need every range, so the unused numbers of one gap become aborted instead. There
  // are more gaps than undecided epochs.
  for (auto range = aborted_.begin(); std::next(range) != aborted_.end(); ++range) {
    const auto next = std::next(range);
    if (has_undecided_between(range->second, next->first)) continue;
    range->second = next->second;
    aborted_.erase(next);
    return;
  }
}

wire::EpochInfo::State Outcomes::get_state(EpochNumber epoch) const {
  if (contains_epoch(committed_, epoch)) return wire::EpochInfo::COMMITTED;
  if (contains_epoch(aborted_, epoch)) return wire::EpochInfo::ABORTED;
  const wire::EpochInfo* recent = recent_.find_value(epoch);
  return recent ? recent->state() : wire::EpochInfo::UNKNOWN;
}

wire::EpochInfo Outcomes::describe_epoch(EpochNumber epoch) const {
  if (const wire::EpochInfo* recent = recent_.find_value(epoch)) return *recent;
  wire::EpochInfo info;
  info.set_epoch(epoch);
  info.set_state(get_state(epoch));
  if (info.state() == wire::EpochInfo::COMMITTED) info.set_min_copy_count(kMinCopyCount);
  if (info.state() == wire::EpochInfo::ABORTED) info.set_detail("the reason is no longer recorded");
  return info;
}

std::vector<EpochNumber> Outcomes::list_recent_epochs(size_t max_count) const {
  const auto& epochs = recent_.get_keys();
  return {epochs.end() - std::min(max_count, epochs.size()), epochs.end()};
}

std::vector<wire::EpochRange> Outcomes::list_committed_ranges(size_t max_count) const {
  std::vector<wire::EpochRange> ranges(std::min(max_count, committed_.size()));
  std::transform(std::prev(committed_.end(), std::ssize(ranges)), committed_.end(), ranges.begin(),
                 encode_range);
  return ranges;
}

std::vector<wire::EpochRange> Outcomes::list_aborted_above(EpochNumber epoch) const {
  std::vector<wire::EpochRange> ranges;
  for (auto range = aborted_.upper_bound(epoch); range != aborted_.end(); ++range) {
    ranges.push_back(encode_range(*range));
  }
  return ranges;
}

}  // namespace epochstore::coordinator
