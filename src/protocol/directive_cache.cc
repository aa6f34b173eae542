#include "protocol/directive_cache.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore {
namespace {

using wire::ContainerDirective;

// Those that depend on the server or its session.
void swap_session_fields(ContainerDirective& left, ContainerDirective& right) {
  static const auto kFields = [] {
    std::vector<const google::protobuf::FieldDescriptor*> fields;
    for (const int number :
         {ContainerDirective::kSealsFieldNumber, ContainerDirective::kGroupsFieldNumber,
          ContainerDirective::kRequestsAnalysisFieldNumber,
          ContainerDirective::kOmitsGroupsFieldNumber,
          ContainerDirective::kNamedSnapshotsFieldNumber,
          ContainerDirective::kHasEarlierSnapshotsFieldNumber,
          ContainerDirective::kHasLaterSnapshotsFieldNumber,
          ContainerDirective::kSnapshotChangesFieldNumber}) {
      fields.push_back(ContainerDirective::descriptor()->FindFieldByNumber(number));
    }
    return fields;
  }();
  ContainerDirective::GetReflection()->SwapFields(&left, &right, kFields);
}

// Erases the elements of `previous` that `is_dropped` selects, and puts the others before
// `current`.
template <typename Field>
void prepend_kept_elements(Field& previous, auto is_dropped, Field& current) {
  previous.erase(std::remove_if(previous.begin(), previous.end(), is_dropped), previous.end());
  previous.MergeFrom(current);
  current.Swap(&previous);
}

}  // namespace

bool DirectiveCache::expand_directive(wire::Directive& directive) {
  if (expand_containers(directive)) return true;
  entries_.clear();
  return false;
}

bool DirectiveCache::expand_containers(wire::Directive& directive) {
  std::map<uint64_t, Entry> entries;
  for (ContainerDirective& container : *directive.mutable_containers()) {
    if (container.has_retention_change() && !restore_retention(container)) return false;
    entries[container.container()] = make_entry(container);
  }
  for (const uint64_t id : directive.unchanged_containers()) {
    ContainerDirective& container = *directive.add_containers();
    const auto entry = entries.insert(entries_.extract(id)).position;
    if (entry == entries.end() || !container.ParseFromString(entry->second.shared_fields)) {
      return false;
    }
    container.set_omits_groups(container.groups_token() != 0);
    container.mutable_named_snapshots();
  }
  directive.clear_unchanged_containers();
  if (directive.is_complete()) entries_.clear();
  for (auto& [id, entry] : entries) entries_[id] = std::move(entry);
  for (const uint64_t id : directive.deleted_containers()) entries_.erase(id);
  return true;
}

bool DirectiveCache::restore_retention(ContainerDirective& container) const {
  const ContainerDirective::RetentionChange& change = container.retention_change();
  const Entry* entry = find_or_null(entries_, container.container());
  ContainerDirective previous;
  if (!entry || !previous.ParseFromString(entry->shared_fields) ||
      previous.highest_committed_epoch() < change.base_epoch()) {
    return false;
  }
  const auto is_dropped = [&](uint64_t epoch) {
    return epoch > change.base_epoch() ||
           std::ranges::binary_search(change.released_epochs(), epoch);
  };
  prepend_kept_elements(*previous.mutable_retained_epochs(), is_dropped,
                        *container.mutable_retained_epochs());
  if (change.includes_commit_times()) {
    prepend_kept_elements(
        *previous.mutable_commit_times(),
        [&](const wire::CommitTime& time) { return is_dropped(time.epoch()); },
        *container.mutable_commit_times());
  }
  container.clear_retention_change();
  return true;
}

DirectiveCache::Entry DirectiveCache::make_entry(ContainerDirective& container) {
  Entry entry{container.state_token(), container.groups_token()};
  container.clear_state_token();
  ContainerDirective session_fields;
  swap_session_fields(container, session_fields);
  entry.shared_fields = container.SerializeAsString();
  swap_session_fields(container, session_fields);
  return entry;
}

void DirectiveCache::add_state_tokens(absl::FunctionRef<uint64_t(uint64_t)> get_groups_token,
                                      wire::RegisterServerRequest& request) const {
  for (const auto& [id, entry] : entries_) {
    if (entry.state_token == 0 || entry.groups_token != get_groups_token(id)) continue;
    request.add_cached_containers(id);
    request.add_state_tokens(entry.state_token);
  }
}

}  // namespace epochstore
