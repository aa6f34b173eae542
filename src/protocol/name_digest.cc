#include "protocol/name_digest.h"

#include <algorithm>

#include "common/hash.h"

namespace epochstore {

uint64_t hash_object_name(std::string_view name) { return compute_hash64(name); }

void add_name_change(const wire::NameChange& change, wire::NameChange& total) {
  total.set_sum(total.sum() + change.sum());
  total.set_is_assumed(total.is_assumed() || change.is_assumed());
}

const wire::NameDigest* find_name_digest(const wire::ContainerInfo& info, EpochNumber epoch) {
  if (!std::ranges::binary_search(info.retained_epochs(), epoch)) return nullptr;
  const auto& digests = info.name_digests();
  const auto next = std::ranges::upper_bound(digests, epoch, {}, &wire::NameDigest::first_epoch);
  return next != digests.begin() && std::prev(next)->has_sum() ? &*std::prev(next) : nullptr;
}

bool lacks_name_digest(const wire::ContainerInfo& info) {
  if (info.name_digests().empty()) return info.highest_committed_epoch() != 0;
  return !info.name_digests().rbegin()->has_sum();
}

}  // namespace epochstore
