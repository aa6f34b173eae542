#include "storage/salvage/salvage_merger.h"

#include <algorithm>

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/placement.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

// All output records have rank 0, so these sequences make the erasing records of an epoch apply
// only to earlier epochs.
constexpr uint64_t kEraserSequence = 0;
constexpr uint64_t kLostKeysSequence = 1;
constexpr uint64_t kUpdateSequence = 2;

static_assert(kMaxValueBytes <= kMaxChunkBytes, "regions also describe the parts of values");

using Ranges = std::vector<SortKeyRange>;

Ranges unite_ranges(Ranges ranges) {
  std::ranges::sort(ranges);
  Ranges united;
  for (SortKeyRange& range : ranges) {
    if (united.empty() || united.back().last < range.first) {
      united.push_back(std::move(range));
    } else {
      united.back().last = std::max(united.back().last, range.last);
    }
  }
  return united;
}

Ranges intersect_ranges(const Ranges& left, const Ranges& right) {
  Ranges common;
  for (auto one = left.begin(), other = right.begin(); one != left.end() && other != right.end();) {
    SortKeyRange range{std::max(one->first, other->first), std::min(one->last, other->last)};
    if (range.first <= range.last) common.push_back(std::move(range));
    ++(one->last < other->last ? one : other);
  }
  return common;
}

bool contains_key(const Ranges& ranges, const std::string& sort_key) {
  const auto range = std::ranges::lower_bound(ranges, sort_key, {}, &SortKeyRange::last);
  return range != ranges.end() && range->contains(sort_key);
}

std::string get_object(std::string_view sort_key) {
  return std::string(sort_key.substr(kGroupPrefixBytes, kObjectPrefixBytes - kGroupPrefixBytes));
}

bool is_valid_salvage_record(const TransferRecord& entry) {
  if (!has_tag(entry.record, SalvageTag::kGap)) return is_valid_record(entry.record);
  return entry.record.payload.size() >= kObjectPrefixBytes &&
         entry.sort_key <= entry.record.payload;
}

bool is_unreadable(const Record& record) { return has_tag(record, SalvageTag::kUnreadable); }

}  // namespace

SalvageMerger::SalvageMerger(GroupId group, std::vector<PartReader> readers,
                             std::set<std::string> objects)
    : group_(group), objects_(std::move(objects)) {
  EPOCHSTORE_CHECK(!readers.empty());
  for (PartReader& reader : readers) sources_.push_back({std::move(reader)});
  objects_.insert(get_object(make_sort_key(group, kCatalogObject)));
}

Task<Status> SalvageMerger::load_records(Source& source) {
  while (source.records.empty() && !source.is_finished) {
    const Result<Buffer> part = co_await source.read_part();
    CO_RETURN_IF_ERROR(part);
    source.is_finished = part->empty();
    if (source.is_finished) break;
    auto records = decode_transfer_part(*part, group_);
    CO_RETURN_IF_ERROR(records);
    if (!std::ranges::all_of(*records, is_valid_salvage_record)) {
      co_return make_error(ErrorCode::kCorruption, "salvage of group {} has an invalid record",
                           group_);
    }
    if (source.change.empty()) source.parts.clear();
    source.parts.push_back(*part);
    source.records.assign(records->rbegin(), records->rend());
  }
  co_return Status();
}

Task<Status> SalvageMerger::read_gaps() {
  for (Source& source : sources_) {
    CO_RETURN_IF_ERROR(co_await load_records(source));
    while (!source.is_finished && has_tag(source.records.back().record, SalvageTag::kGap)) {
      const auto& [sort_key, gap] = source.records.back();
      GapSet& gaps = source.gaps[gap.order.epoch];
      gaps.ranges.push_back({std::string(sort_key), std::string(gap.payload)});
      gaps.last_epoch = std::max(gaps.last_epoch, get_written_epoch(gap));
      source.records.pop_back();
      CO_RETURN_IF_ERROR(co_await load_records(source));
    }
    for (auto& [epoch, gaps] : source.gaps) gaps.ranges = unite_ranges(std::move(gaps.ranges));
  }
  for (const auto& [epoch, first_gaps] : sources_.front().gaps) {
    GapSet common = first_gaps;
    for (Source& source : sources_) {
      common.ranges = intersect_ranges(common.ranges, source.gaps[epoch].ranges);
      common.last_epoch = std::min(common.last_epoch, source.gaps[epoch].last_epoch);
    }
    for (const SortKeyRange& range : common.ranges) {
      loss_.extents[{epoch, get_object(range.first), get_object(range.last), true}];
      loss_.fingerprint = compute_hash64(range.first + range.last, loss_.fingerprint + epoch);
    }
    if (!common.ranges.empty()) common_gaps_[epoch] = std::move(common);
  }
  co_return Status();
}

Task<Result<bool>> SalvageMerger::read_change() {
  const auto get_position = [](const Source& source) {
    return std::pair(source.records.back().sort_key, source.records.back().record.order.epoch);
  };
  const Source* lowest = nullptr;
  for (const Source& source : sources_) {
    if (source.is_finished) continue;
    if (lowest == nullptr || get_position(source) < get_position(*lowest)) lowest = &source;
  }
  if (lowest == nullptr) {
    finish_known_name({}, 0);
    co_return false;
  }
  const auto [sort_key, epoch] = get_position(*lowest);
  finish_known_name(sort_key, epoch);
  if (sort_key_.empty() || get_object(sort_key) != get_object(sort_key_)) {
    add_lost_keys(get_object(sort_key));
  }
  sort_key_ = sort_key;
  epoch_ = epoch;
  for (Source& source : sources_) {
    source.change.clear();
    if (source.parts.size() > 1) source.parts.erase(source.parts.begin(), source.parts.end() - 1);
    while (!source.is_finished &&
           get_position(source) == std::pair(std::string_view(sort_key_), epoch_)) {
      source.change.push_back(source.records.back().record);
      source.records.pop_back();
      CO_RETURN_IF_ERROR(co_await load_records(source));
    }
  }
  co_return true;
}

Task<Result<Buffer>> SalvageMerger::read_part(size_t max_bytes) {
  if (!std::exchange(has_read_gaps_, true)) CO_RETURN_IF_ERROR(co_await read_gaps());
  while (!has_read_changes_ && part_.get_size() < max_bytes) {
    const Result<bool> has_change = co_await read_change();
    CO_RETURN_IF_ERROR(has_change);
    has_read_changes_ = !*has_change;
    if (has_read_changes_) break;
    merge_erasers();
    merge_value();
    merge_chunk();
  }
  while (!objects_.empty() && part_.get_size() < max_bytes) {
    add_lost_keys(objects_.extract(objects_.begin()).value());
  }
  co_return part_.get_size() == 0 ? Buffer() : part_.take_part();
}

void SalvageMerger::add_record(const Record& record, EpochNumber epoch, uint64_t sequence) {
  part_.add_record(sort_key_, {.kind = record.kind,
                               .order = {epoch, 0, sequence},
                               .region = record.region,
                               .payload = record.payload});
}

void SalvageMerger::add_lost_keys(const std::string& object) {
  objects_.erase(object);
  const std::string prefix = make_group_prefix(group_) + object;
  const auto get_key = [&](std::string_view sort_key) -> std::optional<std::string_view> {
    if (!sort_key.starts_with(prefix)) return std::nullopt;
    const std::string_view key = sort_key.substr(kObjectPrefixBytes);
    return key.size() <= kMaxKeyBytes ? std::optional(key) : std::nullopt;
  };
  for (const auto& [epoch, gaps] : common_gaps_) {
    for (const SortKeyRange& range : gaps.ranges) {
      if (object < get_object(range.first) || object > get_object(range.last)) continue;
      const std::string keys =
          encode_key_range(get_key(range.first).value_or(""), get_key(range.last));
      part_.add_record(prefix, {.kind = RecordKind::kLostKeys,
                                .order = {gaps.last_epoch, 0, kLostKeysSequence},
                                .region = keys});
    }
  }
}

// Listings of a permanent object ignore the kLostKeys records of earlier epochs. So that they omit
// no name that is known to have existed, such a name gets a kLostValue of its own. `name_epoch_`
// is the epoch at which the current key was last such a name, or 0.
void SalvageMerger::finish_known_name(std::string_view next_sort_key, EpochNumber next_epoch) {
  const bool is_same_key = next_sort_key == sort_key_;
  for (auto gap = common_gaps_.upper_bound(name_epoch_);
       name_epoch_ != 0 && gap != common_gaps_.end() && (!is_same_key || gap->first < next_epoch);
       ++gap) {
    if (!contains_key(gap->second.ranges, sort_key_)) continue;
    name_epoch_ = gap->first;
    part_.add_record(sort_key_, {.kind = RecordKind::kLostValue,
                                 .order = {gap->second.last_epoch, 0, kUpdateSequence}});
  }
  if (!is_same_key) name_epoch_ = 0;
}

void SalvageMerger::record_lost_key(const RunList& runs) {
  SalvageLoss::Size& size = loss_.extents[{epoch_, get_object(sort_key_), get_object(sort_key_)}];
  ++size.key_count;
  size.byte_count += count_bytes(runs);
  loss_.fingerprint = compute_hash64(runs.empty() ? sort_key_ : sort_key_ + encode_region(runs),
                                     loss_.fingerprint + epoch_);
}

std::vector<const SalvageMerger::Source*> SalvageMerger::list_sources_without_gap() const {
  std::vector<const Source*> sources;
  for (const Source& source : sources_) {
    const auto gaps = source.gaps.find(epoch_);
    if (gaps == source.gaps.end() || !contains_key(gaps->second.ranges, sort_key_)) {
      sources.push_back(&source);
    }
  }
  return sources;
}

void SalvageMerger::merge_erasers() {
  std::set<std::tuple<EpochNumber, RecordKind, std::string_view>> erasers;
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      const EpochNumber epoch = get_written_epoch(record);
      if (erases_object(record.kind) && erasers.emplace(epoch, record.kind, record.region).second) {
        add_record(record, epoch,
                   record.kind == RecordKind::kLostKeys ? kLostKeysSequence : kEraserSequence);
      }
    }
  }
}

// Returns the value if the sources' kValuePart records together have all of its bytes.
std::optional<std::string> SalvageMerger::assemble_value() const {
  std::string value;
  RunList missing_runs{{0, kMaxValueBytes}};
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      if (!updates_chunk(record.kind) || !has_tag(record, SalvageTag::kValuePart)) continue;
      const RunList runs = *decode_region(record.region);
      value.resize(std::max<size_t>(value.size(), runs.back().get_end()));
      if (record.kind != RecordKind::kWrite || runs.size() != 1) continue;
      value.replace(runs.front().offset, runs.front().length, record.payload);
      missing_runs = subtract_runs(missing_runs, runs);
    }
  }
  const bool is_whole = missing_runs.empty() || missing_runs.front().offset == value.size();
  return is_whole && !value.empty() ? std::optional(std::move(value)) : std::nullopt;
}

void SalvageMerger::merge_value() {
  std::optional<Record> update;
  std::optional<Record> unreadable_update;
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      if (!updates_key(record.kind)) continue;
      if (is_unreadable(record)) {
        unreadable_update = record;
      } else if (!update || update->kind == RecordKind::kLostValue) {
        update = record;
      }
    }
  }
  const std::optional<std::string> value =
      !update && unreadable_update ? assemble_value() : std::nullopt;
  if (value && unreadable_update) {
    update = {.kind = RecordKind::kPut, .order = unreadable_update->order, .payload = *value};
  }
  // Any other source without a gap knows that the key is unchanged.
  const std::vector<const Source*> sources = list_sources_without_gap();
  if (!update && unreadable_update && std::ranges::all_of(sources, [](const Source* source) {
        return std::ranges::any_of(source->change, is_unreadable);
      })) {
    update = unreadable_update;
    record_lost_key({});
  }
  if (!update ||
      (sources.empty() && get_written_epoch(*update) < common_gaps_.at(epoch_).last_epoch))
    return;
  add_record(*update, get_written_epoch(*update), kUpdateSequence);
  const ObjectId object = get_sort_key_object(sort_key_);
  name_epoch_ = is_permanent_object(object) && update->kind != RecordKind::kDeleteKey ? epoch_ : 0;
  if (object == kCatalogObject) loss_.object_names.insert(sort_key_.substr(kObjectPrefixBytes));
}

void SalvageMerger::merge_chunk() {
  RunList unclaimed_runs{{0, kMaxChunkBytes}};
  uint64_t sequence = kUpdateSequence;
  const auto add_unclaimed_parts = [&](RecordKind kind, SalvageTag tag) {
    for (const Source& source : sources_) {
      for (const Record& record : source.change) {
        if (record.kind != kind || !has_tag(record, tag)) continue;
        const RunList record_runs = *decode_region(record.region);
        const RunList runs = intersect_runs(record_runs, unclaimed_runs);
        if (runs.empty()) continue;
        unclaimed_runs = subtract_runs(unclaimed_runs, runs);
        const std::string data =
            record.payload.empty() ? "" : select_runs(record_runs, record.payload, runs);
        add_record({.kind = kind, .region = encode_region(runs), .payload = data}, epoch_,
                   sequence++);
      }
    }
  };
  // Data goes before the losses that were accepted earlier, and those before new ones.
  for (const RecordKind kind : {RecordKind::kWrite, RecordKind::kPunch, RecordKind::kLostRegion}) {
    add_unclaimed_parts(kind, SalvageTag::kChange);
  }
  const RunList unsupplied_runs = unclaimed_runs;
  add_unclaimed_parts(RecordKind::kLostRegion, SalvageTag::kUnreadable);
  if (unclaimed_runs != unsupplied_runs)
    record_lost_key(subtract_runs(unsupplied_runs, unclaimed_runs));
}

}  // namespace epochstore::storage
