// The one definition of a "copy" of a group's data, for full replicas and for erasure codes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <functional>

namespace epochstore {

// Some members of one group.
class CopySet {
 public:
  // See GroupLayout::data_count.
  explicit CopySet(uint32_t data_count) : data_count_(data_count) {}

  void add_member(uint32_t slot, uint32_t domain) {
    for (const Member& member : members_) {
      if (member.slot == slot && member.domain == domain) return;
      is_disjoint_ &= member.domain != domain && (data_count_ == 1 || member.slot != slot);
    }
    members_.push_back({slot, domain});
  }

  // The fewest failure domains whose loss leaves fewer than `data_count` distinct slots. For full
  // replicas that is the number of domains. A code k+2 in distinct domains has three copies with
  // all of its slots, two with k+1, and one with k.
  int count_copies() const {
    if (!is_disjoint_) return search_copy_count();
    return std::max(static_cast<int>(members_.size() + 1) - static_cast<int>(data_count_), 0);
  }

  // Whether such a member would bring the set closer to a further copy.
  bool is_improved_by(uint32_t slot, uint32_t domain) const;

 private:
  struct Member {
    uint32_t slot = 0;
    uint32_t domain = 0;
  };

  int search_copy_count() const;

  uint32_t data_count_;
  bool is_disjoint_ = true;  // No two members share a domain, or a slot of a code.
  absl::InlinedVector<Member, 16> members_;
};

// Collects the `slot` and `domain` fields of the elements for which `is_counted` holds.
template <typename Elements, typename Predicate>
CopySet collect_copies(uint32_t data_count, const Elements& elements, Predicate is_counted) {
  CopySet copies(data_count);
  for (const auto& element : elements) {
    if (std::invoke(is_counted, element)) copies.add_member(element.slot, element.domain);
  }
  return copies;
}

template <typename Elements, typename Predicate>
int count_copies(uint32_t data_count, const Elements& elements, Predicate is_counted) {
  return collect_copies(data_count, elements, is_counted).count_copies();
}

}  // namespace epochstore
