#include "coordinator/leader/container_encoder.h"

#include "common/hash.h"
#include "common/lookup.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/container_record.h"
#include "protocol/encoded_field.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMinRecordedRangeCount = 16;
constexpr size_t kTypicalHistoryBytes = 64;
// A smaller retained set is always sent whole.
constexpr size_t kMinChangedRetentionCount = 6;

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
  const wire::CommitTime* time = retention.find_commit_time(container.get_committed_epoch());
  if (time && !is_witness) *fields.add_commit_times() = *time;
  return fields;
}

// A container can retain thousands of epochs, so only the witnesses record all of their times.
void add_retained_epochs(const Container& container, std::span<const EpochNumber> epochs,
                         bool is_witness, wire::ContainerDirective& fields) {
  fields.mutable_retained_epochs()->Add(epochs.begin(), epochs.end());
  if (!is_witness) return;
  for (const EpochNumber epoch : epochs) {
    const wire::CommitTime* time = container.get_retention().find_commit_time(epoch);
    if (time) *fields.add_commit_times() = *time;
  }
}

// Returns false if the server needs the whole retained set.
bool add_retention_change(const Container& container, const RetentionLog& log, bool is_witness,
                          ContainerEncoder::SessionState& session,
                          wire::ContainerDirective& fields) {
  if (log.get_epochs().size() < kMinChangedRetentionCount) {
    session.retentions.erase(container.get_id());
    return false;
  }
  const auto [entry, is_new] = session.retentions.try_emplace(container.get_id());
  const auto sent = std::exchange(entry->second, {log.get_position(), is_witness});
  if (is_new || sent.is_witness != is_witness) return false;
  const auto released_epochs = log.list_releases_since(sent.position);
  if (!released_epochs) return false;
  wire::ContainerDirective::RetentionChange& change = *fields.mutable_retention_change();
  change.set_base_epoch(sent.position.newest_epoch);
  change.mutable_released_epochs()->Add(released_epochs->begin(), released_epochs->end());
  change.set_includes_commit_times(is_witness);
  add_retained_epochs(container, log.list_additions_since(sent.position), is_witness, fields);
  return true;
}

std::string_view view_bytes(const auto& values) {
  return {reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()};
}

// The token depends only on the state, so another leader or a restored log accepts it exactly if it
// has the same commits. It ignores the digests of the newest epoch: a server holds that epoch
// whether or not they are listed, and is not told of their removal.
uint64_t compute_groups_token(uint64_t log_id, const Container& container, uint64_t seed) {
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
  return compute_hash64(view_bytes(values), seed) | 1;
}

uint64_t compute_state_token(uint64_t state_hash, uint64_t groups_hash) {
  return compute_hash64(view_bytes(std::array{state_hash, groups_hash})) | 1;
}

}  // namespace

void ContainerEncoder::record_change(uint64_t container) {
  if (!context_.state.get_containers().contains(container)) encodings_.erase(container);
  if (Encoding* encoding = find_or_null(encodings_, container)) encoding->hashes = {};
}

ContainerEncoder::Encoding& ContainerEncoder::get_encoding(const Container& container,
                                                           bool is_witness) {
  Encoding& encoding = encodings_[container.get_id()];
  if (std::exchange(encoding.log_index, context_.applied_index) != context_.applied_index) {
    encoding.retention.record_epochs(container.get_retention().list_retained_epochs());
    encoding.shared_fields = encoding.retention_fields = {};
  }
  std::string& fields = encoding.shared_fields[is_witness];
  if (fields.empty() || encoding.hashes[is_witness] == 0) {
    fields = make_shared_fields(container, is_witness).SerializeAsString();
    const uint64_t epochs_hash =
        compute_hash64(view_bytes(encoding.retention.get_epochs()), is_witness);
    encoding.hashes[is_witness] = compute_hash64(fields, epochs_hash) | 1;
  }
  return encoding;
}

uint64_t ContainerEncoder::compute_state_hash(const Container& container, bool is_witness) {
  const uint64_t& fields_hash = encodings_[container.get_id()].hashes[is_witness];
  if (fields_hash == 0) get_encoding(container, is_witness);
  return compute_groups_token(context_.state.get_revision().log_id(), container, fields_hash);
}

const ContainerEncoder::HashTable& ContainerEncoder::get_hash_table(bool is_witness) {
  HashTable& table = hash_tables_[is_witness];
  if (std::exchange(table.log_index, context_.applied_index) == context_.applied_index)
    return table;
  table.entries.clear();
  for (const auto& [id, container] : context_.state.get_containers()) {
    const bool may_omit = container.get_open_epochs().empty() &&
                          container.get_retention().get_named_snapshots().empty();
    table.entries.emplace_back(id, may_omit ? compute_state_hash(container, is_witness) : 0);
  }
  return table;
}

ContainerEncoder::Comparison ContainerEncoder::compare_tokens(
    const wire::RegisterServerRequest& request) {
  const Membership& membership = context_.get_membership();
  const ServerId server(request.server());
  if (request.server() >= membership.get_server_count()) return {};
  const uint64_t groups_hash = compute_hash64(view_bytes(membership.get_groups_of(server)));
  const int count = std::min(request.cached_containers_size(), request.state_tokens_size());
  Comparison result;
  int index = 0;
  for (const auto& [id, hash] : get_hash_table(is_witness(membership.get_map(), server)).entries) {
    while (index < count && request.cached_containers(index) < id) ++index;
    const bool is_unchanged = hash != 0 && index < count &&
                              request.cached_containers(index) == id &&
                              request.state_tokens(index) == compute_state_token(hash, groups_hash);
    (is_unchanged ? result.unchanged_ids : result.changed_ids).push_back(id);
  }
  return result;
}

std::string ContainerEncoder::encode_container(ServerId server, const Container& container,
                                               wire::ContainerDirective fields,
                                               SessionState& session) {
  const Membership& membership = context_.get_membership();
  const bool is_server_witness = is_witness(membership.get_map(), server);
  const bool may_omit_state = allows_protocol_9(membership.get_map());
  Encoding& encoding = get_encoding(container, is_server_witness);
  std::string encoded = encoding.shared_fields[is_server_witness];
  if (!may_omit_state ||
      !add_retention_change(container, encoding.retention, is_server_witness, session, fields)) {
    std::string& retention = encoding.retention_fields[is_server_witness];
    if (retention.empty()) {
      wire::ContainerDirective all_epochs;
      add_retained_epochs(container, encoding.retention.get_epochs(), is_server_witness,
                          all_epochs);
      retention = all_epochs.SerializeAsString();
    }
    encoded += retention;
  }
  const std::vector<GroupId>& groups = membership.get_groups_of(server);
  const uint64_t groups_hash = compute_hash64(view_bytes(groups));
  const uint64_t token =
      compute_groups_token(context_.state.get_revision().log_id(), container, groups_hash);
  if (may_omit_state) {
    fields.set_state_token(
        compute_state_token(compute_state_hash(container, is_server_witness), groups_hash));
  }
  uint64_t& groups_token = session.groups_tokens[container.get_id()];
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
