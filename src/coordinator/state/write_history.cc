#include "coordinator/state/write_history.h"

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"

namespace epochstore::coordinator {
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
    : is_separate_run(saved.is_separate_run()) {
  if (saved.has_read_epoch()) read_epoch = saved.read_epoch();
  if (saved.has_base_epoch()) base_epoch = saved.base_epoch();
  writes.add_writes(saved.writes());
}

stored::EpochWrites EpochWrites::save_state() const {
  stored::EpochWrites saved;
  if (read_epoch) saved.set_read_epoch(*read_epoch);
  if (base_epoch) saved.set_base_epoch(*base_epoch);
  saved.set_is_separate_run(is_separate_run);
  *saved.mutable_writes() = writes.encode_writes();
  return saved;
}

void EpochWrites::add_conditions(const wire::JoinEpochRequest& request,
                                 EpochNumber default_read_epoch,
                                 EpochNumber highest_committed_epoch) {
  is_separate_run |= request.run().is_separate();
  for (const auto& rank : request.ranks()) {
    if (rank.independent()) continue;
    EpochNumber epoch = rank.overwrite() ? highest_committed_epoch : default_read_epoch;
    if (rank.has_read_epoch()) epoch = rank.read_epoch();
    if (rank.has_base_epoch()) {
      epoch = rank.base_epoch();
      base_epoch = std::min(epoch, base_epoch.value_or(epoch));
    }
    read_epoch = std::min(epoch, read_epoch.value_or(epoch));
  }
}

WriteHistory::LastWrites WriteHistory::LastWrites::restore_state(
    const stored::WriteHistory::LastWrites& saved) {
  return {saved.epoch(), saved.run(), saved.other_run_epoch()};
}

stored::WriteHistory::LastWrites WriteHistory::LastWrites::save_state() const {
  stored::WriteHistory::LastWrites saved;
  saved.set_epoch(epoch);
  saved.set_run(run);
  saved.set_other_run_epoch(other_run_epoch);
  return saved;
}

EpochNumber WriteHistory::LastWrites::get_epoch_of_others(uint64_t own_run) const {
  return own_run == run && run != kUniqueRun ? other_run_epoch : epoch;
}

void WriteHistory::LastWrites::merge_writes(const LastWrites& other) {
  LastWrites last = other.epoch > epoch ? other : *this;
  last.other_run_epoch =
      std::max(get_epoch_of_others(last.run), other.get_epoch_of_others(last.run));
  *this = last;
}

WriteHistory::WriteHistory(const stored::Container& saved) {
  if (!saved.has_write_history()) {
    any_object_ = all_objects_ = {.epoch = saved.info().highest_committed_epoch()};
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

std::optional<WriteConflict> WriteHistory::find_conflict(const WriteSet& writes, uint64_t run,
                                                         EpochNumber read_epoch) const {
  WriteConflict conflict;
  const auto is_conflict = [&](const LastWrites& last) {
    conflict.epoch = last.get_epoch_of_others(run);
    return conflict.epoch > read_epoch;
  };
  if (writes.is_empty() || !is_conflict(any_object_)) return std::nullopt;
  if (writes.has_all_objects() || is_conflict(all_objects_)) return conflict;
  for (const auto& [hash, parts] : writes.get_objects()) {
    const ObjectHistory* object = find_or_null(objects_, hash);
    if (!object || !is_conflict(object->any_part)) continue;
    conflict.item.set_object(hash);
    if (parts.empty() || is_conflict(object->whole)) return conflict;
    for (const uint64_t part : parts) {
      const LastWrites* last = find_or_null(object->parts, part);
      if (!last || !is_conflict(*last)) continue;
      conflict.item.set_part(part);
      return conflict;
    }
  }
  return std::nullopt;
}

void WriteHistory::add_commit(EpochNumber epoch, uint64_t run, const WriteSet& writes) {
  const LastWrites commit{.epoch = epoch, .run = run};
  if (!writes.is_empty()) any_object_.merge_writes(commit);
  if (writes.has_all_objects()) all_objects_.merge_writes(commit);
  for (const auto& [hash, parts] : writes.get_objects()) {
    ObjectHistory& object = objects_[hash];
    object.any_part.merge_writes(commit);
    if (parts.empty()) object.whole.merge_writes(commit);
    part_count_ -= object.parts.size();
    for (const uint64_t part : parts) object.parts[part].merge_writes(commit);
    part_count_ += object.parts.size();
  }
  if (objects_.size() > kMaxObjectCount) merge_oldest_objects();
  if (part_count_ > kMaxPartCount) merge_oldest_parts();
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
      object.whole.merge_writes(part->second);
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
    all_objects_.merge_writes(entry.second.any_part);
    part_count_ -= entry.second.parts.size();
    return true;
  });
}

}  // namespace epochstore::coordinator
