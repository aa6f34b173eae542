#include "storage/salvage/salvage_merger.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "epochstore/limits.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "storage/read/chunk_overlay.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

// All output records have rank 0, so these sequences make the erasing records of an epoch apply
// only to earlier epochs.
constexpr uint64_t kRangeTombstoneSequence = 0;
constexpr uint64_t kLostKeysSequence = 1;
constexpr uint64_t kUpdateSequence = 2;
constexpr uint64_t kFirstChunkSequence = 3;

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

bool is_gap(const TransferRecord& entry) {
  return entry.form != RecordForm::kStored && has_tag(entry.record, SalvageTag::kGap);
}

bool is_valid_salvage_record(const TransferRecord& entry) {
  if (!is_gap(entry)) {
    Record record = entry.record;
    if (entry.form != RecordForm::kStored &&
        static_cast<SalvageTag>(record.order.rank & kSalvageTagMask) == SalvageTag::kOrigin) {
      record.payload = {};
    }
    return is_valid_record(record);
  }
  return entry.record.region.size() == 2 * sizeof(EpochNumber) &&
         entry.record.payload.size() >= kObjectPrefixBytes &&
         entry.sort_key <= entry.record.payload;
}

// Streams ascend by this: the sort key, the requested epoch and the window.
std::tuple<std::string_view, EpochNumber, uint32_t> get_position(const TransferRecord& entry) {
  if (entry.form == RecordForm::kStored) return {entry.sort_key, 0, 0};
  return {entry.sort_key, entry.record.order.epoch, get_window_index(entry.record)};
}

bool is_readable(const Record& record, RecordKind kind) {
  return record.kind == kind && has_tag(record, SalvageTag::kChange);
}
bool is_unreadable(const Record& record) { return has_tag(record, SalvageTag::kUnreadable); }
bool is_unknown_erasure(const Record& record) {
  return has_tag(record, SalvageTag::kUnknownErasure);
}

// Returns the runs of `withheld_change` that have the same origin as an unreadable record of one
// source, by the epoch of that origin.
std::map<EpochNumber, RunList> match_origins(std::span<const Record> withheld_change,
                                             std::span<const Record> unreadable_origins) {
  std::multimap<std::string_view, std::string_view> withheld_regions;  // By origin.
  for (const Record& record : withheld_change) {
    if (record.kind == RecordKind::kLostRegion && has_tag(record, SalvageTag::kOrigin)) {
      withheld_regions.emplace(record.payload, record.region);
    }
  }
  std::map<EpochNumber, RunList> matches;
  for (const Record& origin : unreadable_origins) {
    if (origin.kind != RecordKind::kLostRegion) continue;
    for (auto [region, end] = withheld_regions.equal_range(origin.payload); region != end;
         ++region) {
      std::ranges::copy(
          intersect_runs(*decode_region(origin.region), *decode_region(region->second)),
          std::back_inserter(matches[get_written_epoch(origin)]));
    }
  }
  for (auto& [epoch, runs] : matches) runs = unite_runs(std::move(runs));
  return matches;
}

// Returns the index entry that `record` would have in the output, at its written epoch.
Entry make_entry(const Record& record, uint64_t sequence) {
  return {.kind = record.kind,
          .order = {get_written_epoch(record), 0, sequence},
          .region = record.region};
}

}  // namespace

SalvageMerger::SalvageMerger(GroupId group, std::vector<PartReader> readers,
                             std::set<std::string> objects)
    : group_(group), objects_(std::move(objects)) {
  EPOCHSTORE_CHECK(!readers.empty());
  for (PartReader& reader : readers) sources_.push_back({std::move(reader)});
  objects_.insert(get_object(make_sort_key(group, kCatalogObject)));
  objects_.insert(get_object(make_sort_key(group, kGroupLossObject)));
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
    source.parts.resize(source.change_part_count);
    source.parts.push_back(*part);
    source.records.assign(records->rbegin(), records->rend());
  }
  co_return Status();
}

Task<Status> SalvageMerger::read_source_gaps(Source& source) {
  CO_RETURN_IF_ERROR(co_await load_records(source));
  while (!source.is_finished && is_gap(source.records.back())) {
    const auto& [sort_key, gap, form] = source.records.back();
    GapSet& gaps = source.gaps[gap.order.epoch];
    gaps.ranges.push_back({std::string(sort_key), std::string(gap.payload)});
    gaps.last_epoch = std::max(gaps.last_epoch, get_written_epoch(gap));
    ByteReader reader(gap.region);
    const EpochRange epochs{reader.read_fixed<EpochNumber>(), reader.read_fixed<EpochNumber>()};
    std::vector<IncompleteRange>& ranges = source.incomplete_ranges[gap.order.epoch];
    if (!ranges.empty() && ranges.back().keys == gaps.ranges.back() &&
        ranges.back().epochs.last + 1 == epochs.first) {
      ranges.back().epochs.last = epochs.last;
    } else {
      ranges.push_back({gaps.ranges.back(), epochs});
    }
    source.records.pop_back();
    CO_RETURN_IF_ERROR(co_await load_records(source));
  }
  for (auto& [epoch, gaps] : source.gaps) gaps.ranges = unite_ranges(std::move(gaps.ranges));
  co_return Status();
}

Task<Status> SalvageMerger::read_gaps() {
  for (Source& source : sources_) CO_RETURN_IF_ERROR(co_await read_source_gaps(source));
  for (Source& source : outdated_sources_) CO_RETURN_IF_ERROR(co_await read_source_gaps(source));
  first_source_lacks_keys_ = !sources_.front().gaps.empty();
  for (const auto& [epoch, first_gaps] : sources_.front().gaps) {
    GapSet common{find_lost_ranges(epoch), first_gaps.last_epoch};
    for (Source& source : sources_) {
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

// Returns the keys for which one epoch is incomplete in all sources. If there is such an epoch, the
// first epoch of some incomplete range is one.
Ranges SalvageMerger::find_lost_ranges(EpochNumber requested_epoch) {
  std::set<EpochNumber> first_epochs;
  for (Source& source : sources_) {
    for (const IncompleteRange& range : source.incomplete_ranges[requested_epoch])
      first_epochs.insert(range.epochs.first);
  }
  Ranges lost_ranges;
  for (const EpochNumber epoch : first_epochs) {
    Ranges common;
    for (Source& source : sources_) {
      Ranges ranges;
      for (const IncompleteRange& range : source.incomplete_ranges[requested_epoch]) {
        if (range.epochs.contains(epoch)) ranges.push_back(range.keys);
      }
      ranges = unite_ranges(std::move(ranges));
      common = &source == &sources_.front() ? ranges : intersect_ranges(common, ranges);
    }
    lost_ranges.insert(lost_ranges.end(), common.begin(), common.end());
  }
  return unite_ranges(std::move(lost_ranges));
}

Task<Result<bool>> SalvageMerger::read_change() {
  const auto get_next_position = [](const Source& source) {
    return get_position(source.records.back());
  };
  const Source* lowest = nullptr;
  for (const Source& source : sources_) {
    if (source.is_finished) continue;
    if (lowest == nullptr || get_next_position(source) < get_next_position(*lowest))
      lowest = &source;
  }
  if (lowest == nullptr) {
    finish_known_name({}, 0);
    co_return false;
  }
  const auto [sort_key, epoch, window_index] = get_next_position(*lowest);
  finish_known_name(sort_key, epoch);
  if (sort_key_.empty() || get_object(sort_key) != get_object(sort_key_)) {
    add_lost_keys(get_object(sort_key));
    range_tombstones_.reset();
    range_tombstone_versions_.entries.clear();
    range_tombstone_regions_.clear();
  }
  if (sort_key != sort_key_ || epoch != epoch_) {
    chunk_sequence_ = kFirstChunkSequence;
    has_counted_lost_key_ = false;
  }
  if (sort_key != sort_key_) {
    stored_key_source_ = epoch == 0 ? lowest : nullptr;
    is_key_omitted_ = first_source_lacks_data_ = false;
  }
  sort_key_ = sort_key;
  epoch_ = epoch;
  for (Source& source : sources_) {
    while (!source.is_finished &&
           get_next_position(source) ==
               std::tuple(std::string_view(sort_key_), epoch_, window_index)) {
      const Record& record = source.records.back().record;
      if (&source == &sources_.front()) {
        first_source_lacks_data_ |=
            record.kind == RecordKind::kLostValue || record.kind == RecordKind::kLostRegion;
        first_source_lacks_keys_ |= record.kind == RecordKind::kLostKeys;
      }
      if (stored_key_source_ == nullptr) {
        is_key_omitted_ |=
            static_cast<SalvageTag>(record.order.rank & kSalvageTagMask) == SalvageTag::kOmittedKey;
        take_record(source);
      } else if (&source == stored_key_source_) {
        part_.add_record(sort_key_, record);
      }
      source.records.pop_back();
      CO_RETURN_IF_ERROR(co_await load_records(source));
    }
  }
  if (needs_omitted_key()) {
    co_return make_error(ErrorCode::kUnavailable, "the salvage of group {} needs an omitted key",
                         group_);
  }
  CO_RETURN_IF_ERROR(co_await read_outdated_changes(window_index));
  co_return true;
}

void SalvageMerger::take_record(Source& source) {
  Record record = source.records.back().record;
  const uint32_t flags = record.order.rank & ~kSalvageTagMask;
  record.order.rank &= kSalvageTagMask;
  if (has_tag(record, SalvageTag::kOmittedKey)) return;
  if ((flags & kWithheldFlag) != 0) {
    source.withheld_change.push_back(record);
  } else if (has_tag(record, SalvageTag::kValuePart)) {
    return add_value_part(record);
  } else if (has_tag(record, SalvageTag::kOrigin)) {
    source.origins.push_back(record);
  } else {
    ((flags & kTentativeFlag) != 0 ? source.tentative_change : source.change).push_back(record);
  }
  source.change_part_count = source.parts.size();
}

// An outdated stream is read only as far as the last unreadable record.
Task<Status> SalvageMerger::read_outdated_changes(uint32_t window_index) {
  if (outdated_sources_.empty() || std::ranges::none_of(sources_, [](const Source& source) {
        return std::ranges::any_of(source.change, is_unreadable) ||
               std::ranges::any_of(source.tentative_change, is_unreadable);
      })) {
    co_return Status();
  }
  const std::tuple position(std::string_view{sort_key_}, epoch_, window_index);
  for (Source& source : outdated_sources_) {
    while (!source.is_finished && get_position(source.records.back()) <= position) {
      if (get_position(source.records.back()) == position) take_record(source);
      source.records.pop_back();
      CO_RETURN_IF_ERROR(co_await load_records(source));
    }
  }
  co_return Status();
}

void SalvageMerger::clear_change(Source& source) {
  source.change.clear();
  source.tentative_change.clear();
  source.withheld_change.clear();
  source.origins.clear();
  source.change_part_count = 0;
  if (source.parts.size() > 1) source.parts.erase(source.parts.begin(), source.parts.end() - 1);
}

Task<Result<Buffer>> SalvageMerger::read_part(size_t max_bytes) {
  if (!std::exchange(has_read_gaps_, true)) CO_RETURN_IF_ERROR(co_await read_gaps());
  while (!has_read_changes_ && part_.get_size() < max_bytes) {
    const Result<bool> has_change = co_await read_change();
    CO_RETURN_IF_ERROR(has_change);
    has_read_changes_ = !*has_change;
    if (has_read_changes_) break;
    merge_range_tombstones();
    resolve_tentative_values();
    merge_value();
    merge_chunk();
    std::ranges::for_each(sources_, clear_change);
    std::ranges::for_each(outdated_sources_, clear_change);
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
                               .payload = record.payload,
                               .block_table = record.block_table});
}

// Adds the `runs` of a chunk update that has `record_runs`. What was compressed stays so, or the
// salvaged replica could need many times the space of the damaged one.
void SalvageMerger::add_chunk_part(const Record& record, const RunList& record_runs,
                                   const RunList& runs, uint64_t sequence) {
  if (runs == record_runs) return add_record(record, epoch_, sequence);
  std::string_view payload = record.payload;
  std::optional<ElementLayout> layout;
  Buffer decoded;
  if (!record.block_table.empty()) {
    BufferPool heap_pool(0);
    decoded = decode_payload(record.block_table, payload, heap_pool).value();
    layout = BlockTable(record.block_table, payload.size()).get_layout();
    payload = decoded.view();
  }
  const std::string data = payload.empty() ? "" : select_runs(record_runs, payload, runs);
  part_.add_record(sort_key_,
                   {.kind = record.kind,
                    .order = {epoch_, 0, sequence},
                    .region = encode_region(runs),
                    .payload = data},
                   layout);
}

void SalvageMerger::add_lost_keys(const std::string& object) {
  objects_.erase(object);
  const std::string prefix = make_group_prefix(group_) + object;
  const auto get_key = [&](std::string_view sort_key) -> std::optional<std::string_view> {
    if (!sort_key.starts_with(prefix)) return std::nullopt;
    const std::string_view key = sort_key.substr(kObjectPrefixBytes);
    return key.size() <= kMaxKeyBytes ? std::optional(key) : std::nullopt;
  };
  const auto add_loss = [&](EpochNumber epoch, const std::string& keys) {
    part_.add_record(
        prefix,
        {.kind = RecordKind::kLostKeys, .order = {epoch, 0, kLostKeysSequence}, .region = keys});
  };
  for (const auto& [epoch, gaps] : common_gaps_) {
    if (get_sort_key_object(prefix) == kGroupLossObject) {
      add_loss(gaps.last_epoch, encode_key_range("", std::nullopt));
      continue;
    }
    bool has_loss = false;
    for (const SortKeyRange& range : gaps.ranges) {
      if (object < get_object(range.first) || object > get_object(range.last)) continue;
      add_loss(gaps.last_epoch,
               encode_key_range(get_key(range.first).value_or(""), get_key(range.last)));
      has_loss = true;
    }
    // Omitting the marker would reveal the object's earlier records if its deletion is lost.
    const bool is_absent = absent_objects_.contains({epoch, object});
    const EpochNumber* const absent_at = find_or_null(creations_, object);
    if (has_loss && (is_absent || (absent_at != nullptr && *absent_at >= gaps.last_epoch))) {
      part_.add_record(prefix,
                       {.kind = RecordKind::kEraseObject,
                        .order = {is_absent ? epoch : gaps.last_epoch, 0, kUpdateSequence}});
    }
  }
}

// Listings of a permanent object can ignore the kLostKeys records of earlier epochs. So that they
// omit no name that is known to have existed, such a name gets a kLostValue of its own.
// `name_epoch_` is the epoch at which the current key was last such a name, or 0.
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
  if (!std::exchange(has_counted_lost_key_, true)) ++size.key_count;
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

bool SalvageMerger::is_in_common_gap() const {
  const auto gaps = common_gaps_.find(epoch_);
  return gaps != common_gaps_.end() && contains_key(gaps->second.ranges, sort_key_);
}

// Whether no single source knows the current change, but each of its epochs is complete in one.
bool SalvageMerger::needs_tentative_records() const {
  return !is_in_common_gap() && list_sources_without_gap().empty();
}

// Returns the tentative records that are visible unless an earlier element, a record that is not
// tentative, or an erasing record hides them.
//
// Below its first incomplete epoch, a source may have dropped a tombstone together with the records
// that it hid. So the longest complete prefix of the epochs is taken only from sources that have
// it.
std::vector<Record> SalvageMerger::list_deciding_records() const {
  if (!needs_tentative_records()) return {};
  std::vector<EpochNumber> prefix_ends;  // Exclusive; parallel to `sources_`.
  for (const Source& source : sources_) {
    EpochNumber& end = prefix_ends.emplace_back(epoch_);
    for (const IncompleteRange& range : source.incomplete_ranges.at(epoch_)) {
      if (range.keys.contains(sort_key_)) end = std::min(end, range.epochs.first);
    }
  }
  const EpochNumber max_end = std::ranges::max(prefix_ends);
  std::vector<Record> records;
  for (size_t index = 0; index < sources_.size(); ++index) {
    for (const Record& record : sources_[index].tentative_change) {
      if (prefix_ends[index] == max_end || get_written_epoch(record) >= max_end)
        records.push_back(record);
    }
  }
  std::ranges::sort(records, std::greater(), get_written_epoch);
  return records;
}

// The visible update of the current key is known to be of `written_epoch`.
void SalvageMerger::confirm_tentative_value(EpochNumber written_epoch) {
  for (Source& source : sources_) {
    for (const Record& record : source.tentative_change) {
      if (get_written_epoch(record) == written_epoch && updates_key(record.kind)) {
        source.change.push_back(record);
      }
    }
  }
}

// Confirms the tentative records of the visible update. If no source knows the effect of the
// kEraseKey records, it copies them to the output.
void SalvageMerger::resolve_tentative_values() {
  KeyVersions versions;
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      if (updates_key(record.kind) && !is_unknown_erasure(record))
        return confirm_tentative_value(get_written_epoch(record));
    }
    for (const Record& record : source.tentative_change) {
      if (record.kind == RecordKind::kEraseKey)
        versions.entries.push_back(make_entry(record, kRangeTombstoneSequence));
    }
  }
  if (is_in_common_gap()) return;
  versions.sort_key = sort_key_;
  std::set<std::pair<EpochNumber, std::string_view>> added_range_tombstones;
  for (const Entry& range_tombstone : versions.entries) {
    if (!added_range_tombstones.emplace(range_tombstone.order.epoch, range_tombstone.region).second)
      continue;
    add_record(range_tombstone.make_record({}), range_tombstone.order.epoch,
               kRangeTombstoneSequence);
    const Entry name{.kind = RecordKind::kPut, .order = {name_epoch_}};
    if (is_removed_by(name, range_tombstone, versions.get_key())) name_epoch_ = 0;
  }
  for (Source& source : sources_) std::erase_if(source.change, is_unknown_erasure);
  for (const Record& record : list_deciding_records()) {
    if (updates_key(record.kind)) versions.entries.push_back(make_entry(record, kUpdateSequence));
  }
  if (versions.entries.empty()) return;
  std::ranges::sort(versions.entries, std::greater(), &Entry::order);
  if (const Entry* const update = find_visible_update(versions, get_range_tombstones(), epoch_))
    confirm_tentative_value(update->order.epoch);
}

const ObjectRangeTombstones& SalvageMerger::get_range_tombstones() {
  if (range_tombstones_) return *range_tombstones_;
  std::ranges::sort(range_tombstone_versions_.entries, std::greater(), &Entry::order);
  return range_tombstones_.emplace(range_tombstone_versions_);
}

void SalvageMerger::merge_range_tombstones() {
  std::set<std::tuple<EpochNumber, RecordKind, std::string_view>> range_tombstones;
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      const EpochNumber epoch = get_written_epoch(record);
      if (erases_object(record.kind) &&
          range_tombstones.emplace(epoch, record.kind, record.region).second) {
        Entry entry =
            make_entry(record, record.kind == RecordKind::kLostKeys ? kLostKeysSequence
                                                                    : kRangeTombstoneSequence);
        add_record(record, epoch, entry.order.sequence);
        entry.region = range_tombstone_regions_.emplace_back(record.region);
        range_tombstone_versions_.entries.push_back(entry);
        range_tombstones_.reset();
      }
    }
  }
}

void SalvageMerger::add_value_part(const Record& record) {
  if (!updates_chunk(record.kind) || !record.block_table.empty()) return;
  const RunList runs = *decode_region(record.region);
  auto& [data, missing_runs] = partial_values_[get_written_epoch(record)];
  if (data.empty()) {
    data = Buffer::allocate(runs.back().get_end());
    missing_runs = {{0, runs.back().get_end()}};
  }
  if (record.kind != RecordKind::kWrite || runs.size() != 1 || runs.front().get_end() > data.size())
    return;
  write_bytes(data.data() + runs.front().offset, record.payload);
  missing_runs = subtract_runs(missing_runs, runs);
}

// Clears `partial_values_`. Returns the stored form of that of `written_epoch`, if it is whole.
std::optional<CompressedPayload> SalvageMerger::take_value(EpochNumber written_epoch) {
  const auto [data, missing_runs] = std::exchange(partial_values_, {})[written_epoch];
  if (data.empty() || !missing_runs.empty()) return std::nullopt;
  BufferPool heap_pool(0);
  return compress_payload(data.view(), ElementLayout(), heap_pool)
      .value_or(CompressedPayload{{}, data});
}

// Searches the outdated and the withheld records for the unreadable value of `written_epoch`. The
// parts of a copy go to `partial_values_`.
std::optional<Record> SalvageMerger::find_value_copy(EpochNumber written_epoch) {
  const auto is_copy = [&](const Record& record) {
    return is_readable(record, RecordKind::kPut) && get_written_epoch(record) == written_epoch;
  };
  for (const Source& source : outdated_sources_) {
    for (const std::vector<Record>* records : {&source.change, &source.tentative_change}) {
      if (const auto copy = std::ranges::find_if(*records, is_copy); copy != records->end()) {
        return *copy;
      }
    }
  }
  std::set<std::string_view> origins;
  for (const Source& source : sources_) {
    for (const Record& origin : source.origins) {
      if (origin.kind == RecordKind::kLostValue && get_written_epoch(origin) == written_epoch) {
        origins.insert(origin.payload);
      }
    }
  }
  for (const Source& source : sources_) {
    if (std::ranges::none_of(source.withheld_change, [&](const Record& record) {
          return has_tag(record, SalvageTag::kOrigin) && origins.contains(record.payload);
        })) {
      continue;
    }
    for (const Record& record : source.withheld_change) {
      if (is_copy(record)) return record;
      if (has_tag(record, SalvageTag::kValuePart)) add_value_part(record);
    }
  }
  return std::nullopt;
}

void SalvageMerger::merge_value() {
  std::optional<Record> update;
  std::optional<Record> unreadable_update;
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      if (!updates_key(record.kind)) continue;
      if (is_unknown_erasure(record)) {
        if (!unreadable_update) unreadable_update = record;
      } else if (is_unreadable(record)) {
        unreadable_update = record;
      } else if (!update || update->kind == RecordKind::kLostValue) {
        update = record;
      }
    }
  }
  if (!update && unreadable_update && is_unreadable(*unreadable_update)) {
    update = find_value_copy(get_written_epoch(*unreadable_update));
  }
  std::optional<CompressedPayload> value;
  if (unreadable_update && (!update || update->kind == RecordKind::kLostValue)) {
    value = take_value(get_written_epoch(*unreadable_update));
    if (value) {
      update = {.kind = RecordKind::kPut,
                .order = unreadable_update->order,
                .payload = value->payload.view(),
                .block_table = value->block_table};
    }
  }
  partial_values_.clear();
  // Any other source without a gap knows that the key is unchanged.
  const std::vector<const Source*> sources = list_sources_without_gap();
  if (!update && unreadable_update && std::ranges::all_of(sources, [](const Source* source) {
        return std::ranges::any_of(source->change, is_unreadable) ||
               std::ranges::any_of(source->change, is_unknown_erasure);
      })) {
    update = unreadable_update;
    record_lost_key({});
  }
  if (!update ||
      (is_in_common_gap() && get_written_epoch(*update) < common_gaps_.at(epoch_).last_epoch))
    return;
  add_record(*update, get_written_epoch(*update), kUpdateSequence);
  const ObjectId object = get_sort_key_object(sort_key_);
  name_epoch_ = is_permanent_object(object) && update->kind != RecordKind::kDeleteKey ? epoch_ : 0;
  if (object == kCatalogObject) record_catalog_update(*update);
}

void SalvageMerger::record_catalog_update(const Record& update) {
  const std::string& name = *loss_.object_names.insert(sort_key_.substr(kObjectPrefixBytes)).first;
  if (update.kind != RecordKind::kPut) return;
  BufferPool heap_pool(0);
  const EpochNumber absent_at = decode_absent_epoch(
      update.block_table.empty()
          ? update.payload
          : decode_payload(update.block_table, update.payload, heap_pool).value().view());
  EpochNumber& lowest_epoch = loss_.creations.try_emplace(name, absent_at).first->second;
  lowest_epoch = std::min(lowest_epoch, absent_at);
}

// Whether a tentative write of `source` has the visible data of bytes that no epoch above
// `last_write_epoch` has written. If `written_epoch` is higher, the write is a merge of that data.
bool SalvageMerger::has_current_data(const Source& source, EpochNumber written_epoch,
                                     EpochNumber last_write_epoch) const {
  const auto may_hide_write = [&](const IncompleteRange& range) {
    return range.keys.contains(sort_key_) && range.epochs.first <= last_write_epoch &&
           range.epochs.last >= written_epoch;
  };
  const auto ranges = source.incomplete_ranges.find(epoch_);
  return written_epoch >= last_write_epoch ||
         (ranges != source.incomplete_ranges.end() &&
          std::ranges::none_of(ranges->second, may_hide_write));
}

void SalvageMerger::merge_chunk() {
  RunList unclaimed_runs{{0, kMaxChunkBytes}};
  const auto add_unclaimed_part = [&](const Record& record, const RunList& visible_runs) {
    const RunList record_runs = *decode_region(record.region);
    const RunList runs = intersect_runs(intersect_runs(record_runs, visible_runs), unclaimed_runs);
    if (runs.empty()) return;
    unclaimed_runs = subtract_runs(unclaimed_runs, runs);
    add_chunk_part(record, record_runs, runs, chunk_sequence_++);
  };
  // Data goes before the losses that were accepted earlier, and those before new ones.
  for (const RecordKind kind : {RecordKind::kWrite, RecordKind::kPunch, RecordKind::kLostRegion}) {
    for (const Source& source : sources_) {
      for (const Record& record : source.change) {
        if (is_readable(record, kind)) add_unclaimed_part(record, {{0, kMaxChunkBytes}});
      }
    }
  }
  RunList undecided_runs = unclaimed_runs;
  std::vector<std::pair<Record, RunList>> unreadable_parts;  // With their visible runs.
  for (const Source& source : sources_) {
    for (const Record& record : source.change) {
      if (record.kind != RecordKind::kLostRegion || !is_unreadable(record)) continue;
      unreadable_parts.emplace_back(record, *decode_region(record.region));
      undecided_runs = subtract_runs(undecided_runs, unreadable_parts.back().second);
    }
  }
  for (const Record& record : list_deciding_records()) {
    if (undecided_runs.empty()) break;
    const Entry entry = make_entry(record, kUpdateSequence);
    ChunkOverlay overlay(sort_key_, get_range_tombstones(), epoch_, undecided_runs);
    overlay.add_versions({&entry, 1});
    RunList runs;
    while (const VisiblePart* const part = overlay.run_step()) {
      if (part->entry != &entry) continue;
      for (const Run& run : part->runs) append_run(runs, run.offset, run.length);
    }
    if (runs.empty()) continue;
    undecided_runs = subtract_runs(undecided_runs, runs);
    if (is_unreadable(record)) {
      unreadable_parts.emplace_back(record, runs);
    } else {
      add_unclaimed_part(record, runs);
    }
  }
  const auto add_tentative_copies = [&](const Source& source) {
    for (const auto& [unreadable_record, runs] : unreadable_parts) {
      for (const Record& record : source.tentative_change) {
        if (is_readable(record, RecordKind::kWrite) &&
            has_current_data(source, get_written_epoch(record),
                             get_written_epoch(unreadable_record))) {
          add_unclaimed_part(record, runs);
        }
      }
    }
  };
  const auto add_copies = [&](const std::vector<Record>& records, const RunList& runs) {
    for (const Record& record : records) {
      if (is_readable(record, RecordKind::kWrite)) add_unclaimed_part(record, runs);
    }
  };
  std::ranges::for_each(sources_, add_tentative_copies);
  const auto add_withheld_copies = [&](const std::vector<Record>& records, const Source& other) {
    for (const auto& [epoch, withheld_runs] : match_origins(records, other.origins)) {
      for (const auto& [unreadable_record, runs] : unreadable_parts) {
        if (get_written_epoch(unreadable_record) != epoch) continue;
        add_copies(records, intersect_runs(runs, withheld_runs));
      }
    }
  };
  for (const Source& source : sources_) {
    if (source.withheld_change.empty()) continue;
    for (const Source& other : sources_) add_withheld_copies(source.withheld_change, other);
  }
  for (const Source& source : outdated_sources_) {
    for (const auto& [unreadable_record, runs] : unreadable_parts) add_copies(source.change, runs);
    add_tentative_copies(source);
  }
  const RunList unsupplied_runs = unclaimed_runs;
  for (const auto& [record, runs] : unreadable_parts) add_unclaimed_part(record, runs);
  if (unclaimed_runs != unsupplied_runs)
    record_lost_key(subtract_runs(unsupplied_runs, unclaimed_runs));
}

}  // namespace epochstore::storage
