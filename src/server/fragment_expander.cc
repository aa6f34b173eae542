#include "server/fragment_expander.h"

namespace epochstore::server {
namespace {

constexpr size_t kRangesPerPage = 4096;

// Whether `replica` has a batch whose key is present, or absent, in `other_group`.
bool has_batch_with_counterpart(const storage::Store& store, ReplicaId replica, EpochNumber epoch,
                                GroupId other_group, bool is_present) {
  for (storage::BatchRangePage page{.next_cursor = 0}; page.next_cursor;) {
    page = store.list_batches(replica, epoch, *page.next_cursor, kRangesPerPage);
    for (const storage::BatchRange& range : page.ranges) {
      for (BatchKey key = range.first_key;; ++key.sequence) {
        if (store.has_batch({replica.container, epoch, other_group, key}) == is_present)
          return true;
        if (key.sequence == range.last_sequence) break;
      }
    }
  }
  return false;
}

}  // namespace

bool has_unexpanded_fragments(const storage::Store& store, ReplicaId replica, EpochNumber epoch) {
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const ReplicaId fragments{replica.container, make_fragment_group(replica.group, index)};
    if (has_batch_with_counterpart(store, fragments, epoch, replica.group, /*is_present=*/false)) {
      return true;
    }
  }
  return false;
}

void describe_fragments(const storage::Store& store, ReplicaId replica, EpochNumber epoch,
                        wire::SealReport::Group& report) {
  report.set_has_unexpanded_fragments(has_unexpanded_fragments(store, replica, epoch));
  if (!report.has_unexpanded_fragments()) return;
  Digest coverage;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const GroupId group = make_fragment_group(replica.group, index);
    const Digest digest = store.get_durable_digest({replica.container, group}, epoch);
    // A batch that is here in both forms would count twice.
    if (digest <= coverage ||
        has_batch_with_counterpart(store, replica, epoch, group, /*is_present=*/true)) {
      continue;
    }
    coverage = digest;
    report.set_fragment_index(index);
  }
  *report.mutable_coverage() = encode_digest(coverage += decode_digest(report.digest()));
}

Task<Result<std::vector<Batch>>> FragmentExpander::expand_fragments(std::vector<Batch> fragments) {
  const BatchHeader header = fragments.front().header;
  if (!lookups_) {
    lookups_.emplace();
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      const ReplicaId replica{header.container,
                              make_fragment_group(get_base_group(header.group), index)};
      if (replica.group == header.group || store_.count_batches(replica, header.epoch) == 0)
        continue;
      auto lookup = co_await store_.open_batch_lookup(replica, header.epoch);
      CO_RETURN_IF_ERROR(lookup);
      lookups_->push_back(*std::move(lookup));
    }
  }
  std::map<BatchKey, Batch> unmatched;
  for (Batch& fragment : fragments) unmatched.emplace(fragment.header.key, std::move(fragment));
  std::vector<Batch> batches;
  for (const auto& lookup : *lookups_) {
    std::vector<BatchKey> keys;
    keys.reserve(unmatched.size());
    for (const auto& [key, fragment] : unmatched) keys.push_back(key);
    const Result<std::vector<Batch>> counterparts = co_await lookup->read_batches(std::move(keys));
    CO_RETURN_IF_ERROR(counterparts);
    for (const Batch& counterpart : *counterparts) {
      Result<Batch> batch =
          join_fragments(unmatched.extract(counterpart.header.key).mapped(), counterpart);
      CO_RETURN_IF_ERROR(batch);
      batches.push_back(*std::move(batch));
    }
  }
  for (auto& [key, fragment] : unmatched) batches.push_back(std::move(fragment));
  co_return batches;
}

}  // namespace epochstore::server
