#include "migration/log_v8/write_history.h"

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"

namespace epochstore::migration::log_v8 {
namespace {

EpochNumber find_median(std::vector<EpochNumber> epochs) {
  const auto median = epochs.begin() + static_cast<ptrdiff_t>((epochs.size() - 1) / 2);
  std::ranges::nth_element(epochs, median);
  return *median;
}

}  // namespace

uint64_t hash_run_id(std::string_view run_id) {
  return std::max<uint64_t>(compute_hash64(run_id), 1);
}

EpochWrites::EpochWrites(const stored::EpochWrites& saved)
    : is_base_explicit(saved.is_base_explicit()), read_epoch(saved.read_epoch()) {
  if (saved.has_base_epoch()) base_epoch = saved.base_epoch();
  if (saved.has_missed_epoch()) missed_epoch = saved.missed_epoch();
  if (saved.has_rank_bases()) rank_bases.emplace().add_base(saved.rank_bases());
  writes.add_writes(saved.writes());
}

stored::EpochWrites EpochWrites::save_state() const {
  stored::EpochWrites saved;
  if (base_epoch) saved.set_base_epoch(*base_epoch);
  saved.set_is_base_explicit(is_base_explicit);
  saved.set_read_epoch(read_epoch);
  if (missed_epoch) saved.set_missed_epoch(*missed_epoch);
  if (rank_bases) *saved.mutable_rank_bases() = rank_bases->encode_base();
  *saved.mutable_writes() = writes.encode_writes();
  return saved;
}

void EpochWrites::add_base(const wire::JoinEpochRequest::Run& run,
                           EpochNumber highest_committed_epoch) {
  if (!run.has_base_epoch()) return;
  // An explicit base may be undecided; the epoch then depends on it.
  const EpochNumber base = run.is_base_explicit()
                               ? run.base_epoch()
                               : std::min(run.base_epoch(), highest_committed_epoch);
  base_epoch = std::min(base, base_epoch.value_or(base));
  is_base_explicit |= run.is_base_explicit();
  if (run.has_read_epoch()) read_epoch = std::min(read_epoch, run.read_epoch());
  if (run.has_missed_epoch()) missed_epoch = std::max(missed_epoch.value_or(0), run.missed_epoch());
}

void EpochWrites::add_rank_bases(const wire::FinishEpochRequest& request) {
  for (const auto& rank : request.ranks()) {
    if (rank.has_base()) (rank_bases ? *rank_bases : rank_bases.emplace()).add_base(rank.base());
  }
}

bool EpochWrites::may_have_missed(EpochNumber epoch) const {
  if (rank_bases) return epoch > base_epoch || rank_bases->unread_epochs.contains_epoch(epoch);
  return missed_epoch && (epoch <= *missed_epoch || epoch > base_epoch);
}

WriteHistory::LastWrites WriteHistory::LastWrites::restore_state(
    const stored::WriteHistory::LastWrites& saved) {
  return {saved.epoch(), saved.run(), saved.other_run_epoch(), saved.client(),
          saved.shared_client()};
}

stored::WriteHistory::LastWrites WriteHistory::LastWrites::save_state() const {
  stored::WriteHistory::LastWrites saved;
  saved.set_epoch(epoch);
  saved.set_run(run);
  saved.set_other_run_epoch(other_run_epoch);
  saved.set_client(client);
  saved.set_shared_client(shared_client);
  return saved;
}

EpochNumber WriteHistory::LastWrites::get_epoch_of_others(uint64_t own_run) const {
  return own_run == run ? other_run_epoch : epoch;
}

EpochNumber WriteHistory::LastWrites::get_own_epoch(Author author,
                                                    const EpochWrites& epoch_writes) const {
  const bool is_known =
      (epoch_writes.rank_bases || run == author.run) && !epoch_writes.may_have_missed(epoch);
  return client != 0 && (is_known || client == author.client) ? epoch : 0;
}

void WriteHistory::LastWrites::merge_writes(const LastWrites& other) {
  LastWrites last = other.epoch > epoch ? other : *this;
  last.other_run_epoch =
      std::max(get_epoch_of_others(last.run), other.get_epoch_of_others(last.run));
  *this = last;
}

void WriteHistory::LastWrites::merge_partial_writes(LastWrites other) {
  other.client = 0;
  merge_writes(other);
}

WriteHistory::WriteHistory(const stored::Container& saved) {
  if (!saved.has_write_history()) {
    add_unknown_commit(saved.info().highest_committed_epoch());
    return;
  }
  const stored::WriteHistory& history = saved.write_history();
  any_object_ = LastWrites::restore_state(history.any_object());
  all_objects_ = LastWrites::restore_state(history.all_objects());
  for (const auto& entry : history.objects()) {
    EPOCHSTORE_CHECK(entry.parts_size() == entry.part_writes_size());
    ObjectHistory& object = objects_[entry.object()];
    object.any_part = LastWrites::restore_state(entry.any_part());
    object.whole = LastWrites::restore_state(entry.whole());
    for (int index = 0; index < entry.parts_size(); ++index) {
      object.parts[entry.parts(index)] = LastWrites::restore_state(entry.part_writes(index));
    }
    part_count_ += object.parts.size();
  }
  for (const auto& cached : history.cached_sets()) {
    cached_sets_.insert_entry(cached.fingerprint(), cached.writes());
  }
}

stored::WriteHistory WriteHistory::save_state() const {
  stored::WriteHistory saved;
  *saved.mutable_any_object() = any_object_.save_state();
  *saved.mutable_all_objects() = all_objects_.save_state();
  for (const auto& [hash, object] : objects_) {
    auto& entry = *saved.add_objects();
    entry.set_object(hash);
    *entry.mutable_any_part() = object.any_part.save_state();
    *entry.mutable_whole() = object.whole.save_state();
    for (const auto& [part, writes] : object.parts) {
      entry.add_parts(part);
      *entry.add_part_writes() = writes.save_state();
    }
  }
  for (const uint64_t fingerprint : cached_sets_.get_keys()) {
    auto& cached = *saved.add_cached_sets();
    cached.set_fingerprint(fingerprint);
    *cached.mutable_writes() = *cached_sets_.find_value(fingerprint);
  }
  return saved;
}

Status WriteHistory::collect_writes(const wire::FinishEpochRequest& request, WriteSet& writes) {
  const uint64_t fingerprint = request.object_writes_fingerprint();
  if (fingerprint != 0 && !request.has_object_writes()) {
    const wire::WriteSet* cached = cached_sets_.find_value(fingerprint);
    if (!cached) {
      return make_error(ErrorCode::kNotFound, "write set {:016x} is not cached", fingerprint);
    }
    writes.add_writes(*cached, fingerprint);
  } else {
    if (fingerprint != 0 && request.object_writes().ByteSizeLong() <= kMaxCachedSetBytes) {
      cached_sets_.insert_entry(fingerprint, request.object_writes());
    }
    writes.add_writes(request.object_writes());
  }
  writes.add_writes(request.key_writes());
  return {};
}

std::optional<WriteConflict> WriteHistory::find_conflict(const EpochWrites& epoch_writes,
                                                         Author author,
                                                         const std::set<EpochNumber>& dependencies,
                                                         EpochNumber unrelated_epoch) const {
  if (!epoch_writes.base_epoch) return std::nullopt;
  const EpochNumber max_base = *epoch_writes.base_epoch;
  const EpochNumber min_base = std::min(max_base, epoch_writes.read_epoch);
  if (get_epoch_of_others(author.run) <= min_base) return std::nullopt;
  WriteConflict conflict;
  const auto is_conflict = [&](const LastWrites& last, EpochNumber own_epoch) {
    conflict.base_epoch = std::clamp(own_epoch, min_base, max_base);
    if (epoch_writes.rank_bases && unrelated_epoch <= conflict.base_epoch) return false;
    // If the last update is a dependency, an earlier one of a third run can still conflict.
    conflict.epoch = dependencies.contains(last.epoch) ? last.other_run_epoch
                                                       : last.get_epoch_of_others(author.run);
    if (conflict.epoch > conflict.base_epoch) {
      if (!dependencies.contains(conflict.epoch)) return true;
    } else if (!epoch_writes.rank_bases || !dependencies.contains(last.epoch) ||
               last.get_epoch_of_others(author.run) <= conflict.base_epoch) {
      return false;
    }
    // Dependencies that updated only other parts of this item can hide a third run's update, or an
    // earlier one of their own run. Format version 7 and earlier ignore the latter.
    conflict.epoch = unrelated_epoch;
    return (last.client == 0 || &last == &any_object_) && unrelated_epoch > conflict.base_epoch;
  };
  const WriteSet& writes = epoch_writes.writes;
  const EpochNumber own_container_epoch = all_objects_.get_own_epoch(author, epoch_writes);
  if ((epoch_writes.is_base_explicit && is_conflict(any_object_, max_base)) ||
      (writes.has_all_objects() && is_conflict(any_object_, own_container_epoch))) {
    return conflict;
  }
  for (const auto& [hash, parts] : writes.get_objects()) {
    const ObjectHistory* object = find_or_null(objects_, hash);
    conflict.object = object ? hash : 0;
    if (!object) {
      if (is_conflict(all_objects_, own_container_epoch)) return conflict;
      continue;
    }
    const auto is_part_conflict = [&](const LastWrites& part) {
      const EpochNumber own_epoch =
          std::max({own_container_epoch, object->whole.get_own_epoch(author, epoch_writes),
                    part.get_own_epoch(author, epoch_writes)});
      return is_conflict(all_objects_, own_epoch) || is_conflict(object->whole, own_epoch) ||
             is_conflict(part, own_epoch);
    };
    for (const uint64_t part : parts) {
      const LastWrites* last = find_or_null(object->parts, part);
      if (is_part_conflict(last ? *last : LastWrites())) return conflict;
    }
    if (parts.empty() &&
        (is_part_conflict({}) || std::ranges::any_of(object->parts, [&](const auto& entry) {
           return is_part_conflict(entry.second);
         }))) {
      return conflict;
    }
  }
  return std::nullopt;
}

std::optional<WriteConflict> WriteHistory::find_peer_conflict(const EpochWrites& epoch_writes,
                                                              Author author) const {
  if (!epoch_writes.rank_bases) return std::nullopt;
  const std::optional<EpochNumber> base = epoch_writes.rank_bases->all_items_epoch;
  if (!base) return find_peer_update(epoch_writes.rank_bases->item_epochs, author);
  std::map<WriteSet::Item, EpochNumber> bases;
  if (epoch_writes.writes.has_all_objects()) {
    for (const auto& [hash, object] : objects_) bases[{hash, std::nullopt}] = *base;
    bases[{}] = *base;  // For `all_objects_`, even if `objects_` is empty.
  }
  for (const auto& [hash, parts] : epoch_writes.writes.get_objects()) {
    if (parts.empty()) bases[{hash, std::nullopt}] = *base;
    for (const uint64_t part : parts) bases[{hash, part}] = *base;
  }
  return find_peer_update(bases, author);
}

std::optional<WriteConflict> WriteHistory::find_peer_update(
    const std::map<WriteSet::Item, EpochNumber>& bases, Author author) const {
  for (const auto& [item, base] : bases) {
    const auto& [hash, part] = item;
    if (part && WriteSet::is_creation(*part)) continue;
    const ObjectHistory* object = find_or_null(objects_, hash);
    WriteConflict conflict{.object = object ? hash : 0, .base_epoch = base};
    // Only the last update of a part counts, since its epoch has replaced the earlier ones.
    const auto is_conflict = [&](const LastWrites* part_writes) {
      LastWrites last = all_objects_;
      if (object) last.merge_writes(object->whole);
      if (part_writes) last.merge_writes(*part_writes);
      conflict.epoch = last.epoch;
      return last.epoch > conflict.base_epoch && last.run != author.run &&
             last.shared_client != 0 && last.shared_client != author.client;
    };
    if (is_conflict(object && part ? find_or_null(object->parts, *part) : nullptr)) return conflict;
    if (part || !object) continue;
    for (const auto& [other_part, writes] : object->parts) {
      if (WriteSet::is_creation(other_part) || bases.contains({hash, other_part})) continue;
      if (is_conflict(&writes)) return conflict;
    }
  }
  return std::nullopt;
}

void WriteHistory::add_commit(EpochNumber epoch, Author author, const WriteSet& writes,
                              bool distrusts_widening) {
  const LastWrites commit{.epoch = epoch,
                          .run = author.run,
                          .client = author.client,
                          .shared_client = author.is_shared ? author.client : 0};
  LastWrites widened = commit;
  if (distrusts_widening) widened.client = 0;
  if (!writes.is_empty()) any_object_.merge_writes(commit);
  if (writes.has_all_objects()) all_objects_.merge_writes(widened);
  for (const auto& [hash, parts] : writes.get_objects()) {
    ObjectHistory& object = objects_[hash];
    object.any_part.merge_writes(commit);
    if (parts.empty()) object.whole.merge_writes(writes.is_widened(hash) ? widened : commit);
    part_count_ -= object.parts.size();
    for (const uint64_t part : parts) object.parts[part].merge_writes(commit);
    part_count_ += object.parts.size();
  }
  if (objects_.size() > kMaxObjectCount) merge_oldest_objects();
  if (part_count_ > kMaxPartCount) merge_oldest_parts();
}

void WriteHistory::add_unknown_commit(EpochNumber epoch) {
  any_object_.merge_writes({epoch});
  all_objects_.merge_writes({epoch});
}

void WriteHistory::merge_oldest_parts() {
  std::vector<EpochNumber> epochs;
  for (const auto& [hash, object] : objects_) {
    for (const auto& [part, last] : object.parts) epochs.push_back(last.epoch);
  }
  const EpochNumber median = find_median(std::move(epochs));
  for (auto& [hash, object] : objects_) {
    for (auto part = object.parts.begin(); part != object.parts.end();) {
      if (part->second.epoch > median) {
        ++part;
        continue;
      }
      object.whole.merge_partial_writes(part->second);
      part = object.parts.erase(part);
      --part_count_;
    }
  }
}

void WriteHistory::merge_oldest_objects() {
  std::vector<EpochNumber> epochs;
  epochs.reserve(objects_.size());
  for (const auto& [hash, object] : objects_) epochs.push_back(object.any_part.epoch);
  const EpochNumber median = find_median(std::move(epochs));
  std::erase_if(objects_, [&](const auto& entry) {
    if (entry.second.any_part.epoch > median) return false;
    all_objects_.merge_partial_writes(entry.second.any_part);
    part_count_ -= entry.second.parts.size();
    return true;
  });
}

}  // namespace epochstore::migration::log_v8
