#include "coordinator/leader/container_encoder.h"

#include "common/hash.h"
#include "coordinator/state/witness_set.h"
#include "protocol/container_record.h"
#include "protocol/encoded_field.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMinRecordedRangeCount = 16;
constexpr size_t kTypicalHistoryBytes = 64;

// A rebuild of the log must tell whether a pending epoch has committed. So a witness records every
// commit that the members of some group may have yet to install.
std::vector<wire::EpochRange> list_recorded_ranges(const Container& container, bool is_witness) {
  const Outcomes& outcomes = container.get_outcomes();
  std::vector<wire::EpochRange> ranges = outcomes.list_committed_ranges(kMinRecordedRangeCount);
  if (!is_witness || ranges.size() < kMinRecordedRangeCount) return ranges;
  const EpochNumber min_epoch = container.get_histories().get_min_listed_epoch();
  if (min_epoch >= ranges.front().first()) return ranges;
  ranges = outcomes.list_committed_ranges(SIZE_MAX);
  std::erase_if(ranges, [&](const wire::EpochRange& range) { return range.last() < min_epoch; });
  return ranges;
}

wire::ContainerDirective make_shared_fields(const Container& container, bool is_witness) {
  const Retention& retention = container.get_retention();
  const Outcomes& outcomes = container.get_outcomes();
  wire::ContainerDirective fields;
  fields.set_container(container.get_id());
  fields.set_highest_committed_epoch(container.get_committed_epoch());
  for (const EpochNumber epoch : retention.list_retained_epochs())
    fields.add_retained_epochs(epoch);
  for (const EpochNumber epoch : retention.list_uncharged_epochs()) {
    fields.add_uncharged_epochs(epoch);
  }
  for (auto& range : outcomes.list_aborted_above(container.get_committed_epoch())) {
    *fields.add_aborted_epochs() = std::move(range);
  }
  *fields.mutable_info() = container.get_info();
  // As in a client's ContainerInfo, an epoch is open until its commit is published.
  for (const stored::UnpublishedCommit& commit : container.get_unpublished_commits()) {
    fields.mutable_info()->add_open_epochs(commit.epoch());
    fields.add_unpublished_epochs(commit.epoch());
    fields.add_unpublished_revisions(commit.revision());
  }
  *fields.mutable_total() = encode_digest(container.get_total_digest());
  for (auto& range : list_recorded_ranges(container, is_witness)) {
    *fields.add_committed_epochs() = std::move(range);
  }
  // A container can retain thousands of epochs, so only the witnesses record all of their times.
  const auto& times = retention.get_commit_times();
  for (auto time = times.lower_bound(is_witness ? 0 : container.get_committed_epoch());
       time != times.end(); ++time) {
    *fields.add_commit_times() = time->second;
  }
  return fields;
}

std::string_view view_bytes(const auto& values) {
  return {reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()};
}

// The token depends only on the state, so another leader or a restored log accepts it exactly if it
// has the same commits. It ignores the digests of the newest epoch: a server holds that epoch
// whether or not they are listed, and is not told of their removal.
uint64_t compute_groups_token(uint64_t log_id, const Container& container,
                              const std::vector<GroupId>& groups) {
  const EpochNumber epoch = container.get_committed_epoch();
  const Digest& total = container.get_total_digest();
  const GroupHistories& histories = container.get_histories();
  // After a rebuild of the log, that total can change without a commit.
  const GroupHistories::Entry* first_entry =
      container.get_info().rebuilds().empty() ? nullptr : histories.find_first_written_entry();
  const uint64_t first_total =
      first_entry ? histories.decode_history(*first_entry).total().low() : 0;
  const std::array<uint64_t, 9> values = {log_id,
                                          get_rebuild_id(container.get_info()),
                                          epoch,
                                          total.sum.high,
                                          total.sum.low,
                                          histories.count_digests_below(epoch),
                                          histories.get_blocked_count(),
                                          histories.get_loss_count(),
                                          first_total};
  return compute_hash64(view_bytes(values), compute_hash64(view_bytes(groups))) | 1;
}

}  // namespace

const std::string& ContainerEncoder::get_shared_fields(const Container& container,
                                                       bool is_witness) {
  if (std::exchange(log_index_, context_.applied_index) != context_.applied_index) {
    shared_fields_.clear();
  }
  std::string& encoded = shared_fields_[container.get_id()][is_witness];
  if (encoded.empty()) encoded = make_shared_fields(container, is_witness).SerializeAsString();
  return encoded;
}

std::string ContainerEncoder::encode_container(ServerId server, const Container& container,
                                               wire::ContainerDirective fields,
                                               uint64_t& groups_token) {
  const Membership& membership = context_.get_membership();
  std::string encoded = get_shared_fields(container, is_witness(membership.get_map(), server));
  const std::vector<GroupId>& groups = membership.get_groups_of(server);
  const uint64_t token =
      compute_groups_token(context_.state.get_revision().log_id(), container, groups);
  if (groups_token == token) {
    fields.set_omits_groups(true);
  } else {
    groups_token = 0;
    const GroupHistories& histories = container.get_histories();
    // Finding all of them first lets their cache misses overlap.
    std::vector<std::string_view> values;
    values.reserve(groups.size());
    for (const GroupId group : groups) {
      const GroupHistories::Entry* entry = histories.find_entry(group);
      if (entry)
        __builtin_prefetch(values.emplace_back(histories.get_encoded_history(*entry)).data());
    }
    encoded.reserve(encoded.size() + values.size() * kTypicalHistoryBytes);
    for (const std::string_view value : values) {
      groups_token = token;
      append_field(wire::ContainerDirective::kGroupsFieldNumber, value, encoded);
    }
  }
  fields.set_groups_token(groups_token);
  fields.AppendToString(&encoded);
  return encoded;
}

}  // namespace epochstore::coordinator
