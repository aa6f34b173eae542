#include "protocol/copy_set.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <span>

namespace epochstore {
namespace {

// Has one bit for each failure domain, at the index of the domain's first member.
using DomainMask = uint64_t;

// The fewest domains that include `lost_domains` and all holders of `slot_count` of `slots`.
int count_covering_domains(std::span<const DomainMask> slots, size_t slot_count,
                           DomainMask lost_domains) {
  if (slot_count == 0) return std::popcount(lost_domains);
  int min_count = INT_MAX;
  for (; slots.size() >= slot_count; slots = slots.subspan(1)) {
    min_count = std::min(min_count, count_covering_domains(slots.subspan(1), slot_count - 1,
                                                           lost_domains | slots.front()));
  }
  return min_count;
}

}  // namespace

// At most three slots have to be lost, so the search has a few hundred steps.
int CopySet::search_copy_count() const {
  absl::InlinedVector<DomainMask, 16> slots(members_.size());  // At each slot's first member.
  for (const Member& member : members_) {
    const auto first_of_slot = std::ranges::find(members_, member.slot, &Member::slot);
    const auto first_of_domain = std::ranges::find(members_, member.domain, &Member::domain);
    slots[first_of_slot - members_.begin()] |= DomainMask{1}
                                               << (first_of_domain - members_.begin());
  }
  slots.erase(std::remove(slots.begin(), slots.end(), 0), slots.end());
  if (slots.size() < data_count_) return 0;
  return count_covering_domains(slots, slots.size() + 1 - data_count_, /*lost_domains=*/0);
}

bool CopySet::is_improved_by(uint32_t slot, uint32_t domain) const {
  if (data_count_ == 1) return std::ranges::count(members_, domain, &Member::domain) == 0;
  if (std::ranges::count(members_, slot, &Member::slot) == 0) return true;
  CopySet extended = *this;
  extended.add_member(slot, domain);
  return extended.count_copies() > count_copies();
}

}  // namespace epochstore
