#include "storage/salvage/record_merger.h"

#include <algorithm>

#include "common/error.h"
#include "storage/aggregation/view_digest.h"
#include "storage/format/epoch_runs.h"
#include "storage/salvage/record_export.h"

namespace epochstore::storage {
namespace {

Status make_invalid_record_error(GroupId group) {
  return make_error(ErrorCode::kCorruption, "salvage of group {} has an invalid record", group);
}

}  // namespace

bool RecordMerger::Source::is_complete(EpochRange epochs) const {
  return std::ranges::none_of(key_gaps, [&](const SourceGap* gap) {
    return gap->epochs.first <= epochs.last && gap->epochs.last >= epochs.first;
  });
}

std::deque<ProofSources> list_full_proofs(size_t source_count) {
  std::deque<ProofSources> proofs;
  for (size_t index = 0; index < source_count; ++index) proofs.push_back({index});
  return proofs;
}

RecordMerger::RecordMerger(GroupId group, std::vector<EpochNumber> epochs,
                           std::vector<SalvageMerger::PartReader> readers,
                           const ProofSources& roles)
    : group_(group), epochs_(std::move(epochs)), roles_(roles) {
  EPOCHSTORE_CHECK(roles.reference_index < readers.size() && !epochs_.empty());
  for (size_t offset = 0; offset < readers.size(); ++offset) {
    const size_t index = (roles.reference_index + offset) % readers.size();
    if (index != roles.omitted_index) sources_.push_back({std::move(readers[index])});
  }
}

std::vector<ProofSources> RecordMerger::list_partial_proofs() const {
  if (roles_.omitted_index || !may_succeed_with_fewer_sources_) return {};
  std::vector<ProofSources> proofs;
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (index != roles_.reference_index) proofs.push_back({roles_.reference_index, index});
  }
  return proofs;
}

EpochRange RecordMerger::get_interval(EpochNumber epoch) const {
  const auto last = std::ranges::lower_bound(epochs_, std::min(epoch, epochs_.back()));
  return {last == epochs_.begin() ? 1 : *std::prev(last) + 1, *last};
}

// Returns false if the record is malformed.
bool RecordMerger::apply_control_record(Source& source) {
  const auto& [sort_key, record, form] = source.records.back();
  if (record.order.rank == static_cast<uint32_t>(ControlTag::kSourceEpoch)) {
    source.source_epoch = record.order.sequence;
    return true;
  }
  if (source.has_state) {
    source.is_damaged = record.order.rank == static_cast<uint32_t>(ControlTag::kDamaged);
    return source.is_damaged;
  }
  if (record.order.rank == static_cast<uint32_t>(ControlTag::kState)) {
    source.has_state = true;
    source.last_unmarked_merge_epoch = record.order.sequence;
    return source.state.ParseFromString(std::string(record.payload));
  }
  ByteReader reader(record.region);
  const EpochNumber min_source_epoch = reader.read_varint();
  const EpochRange epochs{reader.read_varint(), std::min(reader.read_varint(), epochs_.back())};
  // A merge moves no byte across a retained epoch.
  source.gaps.push_back(
      {{std::string(sort_key), std::string(record.payload)},
       {std::max(min_source_epoch, get_interval(epochs.first).first), epochs.last},
       reader.read_varint() != 0});
  if (epochs.first > epochs.last) source.gaps.pop_back();
  return !reader.has_failed();
}

Task<Status> RecordMerger::load_record(Source& source) {
  while (true) {
    if (source.records.empty()) {
      source.part = {};
      const Result<Buffer> part = co_await source.read_part();
      CO_RETURN_IF_ERROR(part);
      if (part->empty() && source.has_state) co_return Status();
      auto records = decode_transfer_part(source.part = *part, group_);
      CO_RETURN_IF_ERROR(records);
      source.records.assign(records->rbegin(), records->rend());
      continue;
    }
    const Record& record = source.get_record();
    if (record.order.epoch != 0 && source.has_state &&
        is_valid_transfer_record(source.records.back()))
      co_return Status();
    if (record.order.epoch != 0 || !apply_control_record(source)) {
      co_return make_invalid_record_error(group_);
    }
    source.records.pop_back();
  }
}

// Above a tombstone horizon, no salvage has renumbered records, so order keys identify them.
bool RecordMerger::has_usable_digests() const {
  const Source& reference = sources_.front();
  const auto is_installed = [&](const SourceGap& gap) {
    return gap.epochs.last <= reference.state.installed_through();
  };
  const auto has_lower_horizon = [&](const Source& source) {
    return source.state.tombstone_horizon() <= last_view_epoch_;
  };
  return reference.state.has_record_digest() && std::ranges::all_of(reference.gaps, is_installed) &&
         std::ranges::all_of(sources_, has_lower_horizon);
}

const RecordMerger::Source* RecordMerger::find_complete_source(EpochRange epochs) const {
  const auto source = std::ranges::find_if(
      sources_, [&](const Source& candidate) { return candidate.is_complete(epochs); });
  return source != sources_.end() ? &*source : nullptr;
}

// If an epoch is incomplete in all sources, then so is the first of `epochs` or of some gap.
bool RecordMerger::has_common_gap(EpochRange epochs) const {
  for (const Source& source : sources_) {
    for (const SourceGap* const gap : source.key_gaps) {
      const EpochNumber epoch = std::max(epochs.first, gap->epochs.first);
      if (epoch <= epochs.last && find_complete_source({epoch, epoch}) == nullptr) return true;
    }
  }
  return false;
}

// If a key is incomplete in all sources, then so is the first key of some gap.
bool RecordMerger::has_common_gap_at_any_key(EpochRange epochs) {
  for (const Source& source : sources_) {
    for (const SourceGap& gap : source.gaps) {
      begin_key(gap.keys.first);
      if (has_common_gap(epochs)) return true;
    }
  }
  return false;
}

std::vector<RecordMerger::Source*> RecordMerger::find_next_holders() {
  std::vector<Source*> holders;
  for (Source& source : sources_) {
    if (source.records.empty()) continue;
    if (!holders.empty()) {
      const auto& [key, record, form] = source.records.back();
      const auto& [next_key, next_record, next_form] = holders.front()->records.back();
      const auto comparison = std::tie(key, next_record.order, record.kind) <=>
                              std::tie(next_key, record.order, next_record.kind);
      if (std::is_gt(comparison)) continue;
      if (std::is_lt(comparison)) holders.clear();
    }
    holders.push_back(&source);
  }
  return holders;
}

void RecordMerger::begin_key(std::string_view sort_key) {
  const bool is_same_object = sort_key_.starts_with(sort_key.substr(0, kObjectPrefixBytes));
  sort_key_ = sort_key;
  for (Source& source : sources_) {
    if (!is_same_object) source.foreign_range_tombstones.clear();
    source.key_gaps.clear();
    for (const SourceGap& gap : source.gaps) {
      if (gap.keys.contains(sort_key)) source.key_gaps.push_back(&gap);
    }
  }
}

// An epoch's bytes come from the first source that is complete in it, or else from all sources.
std::optional<OrderKey> RecordMerger::select_chunk_update(const Source& source) {
  const OrderKey order = source.get_record().order;
  const EpochNumber epoch = order.epoch;
  const EpochRange interval = get_interval(epoch);
  const Source* const supplier = find_complete_source({epoch, epoch});
  const bool is_supplier = supplier == nullptr || supplier == &source;
  if (!is_supplier) {
    const EpochRange merged_epochs{std::max(source.source_epoch, interval.first), epoch - 1};
    if (merged_epochs.first > merged_epochs.last) return std::nullopt;
    const Source* const other = find_complete_source(merged_epochs);
    if (other != nullptr && other < &source) return std::nullopt;
  }
  const bool is_merged = order.rank == kMergedRank;
  if (has_common_gap({is_merged ? epoch + 1 : epoch, std::min(interval.last, last_view_epoch_)})) {
    has_proof_by_gaps_ = false;
  }
  if (is_merged) return order;

  // Salvages, and releases up to 0.5.0, merge without kMergedRank. In the previous epoch, the
  // supplier's records hide all of such a record except the bytes that it has of earlier epochs.
  if (!is_supplier) return OrderKey{epoch - 1, kMergedRank - 1, order.sequence};
  // Once a rank's truncation is dropped, such a merge can give other ranks' bytes an order key that
  // it applies to. Another source's copy of the truncation would erase them.
  const auto tombstone = source.foreign_range_tombstones.upper_bound(order);
  if (source.source_epoch != kMaxEpoch && tombstone != source.foreign_range_tombstones.end() &&
      tombstone->epoch == epoch && tombstone->rank == order.rank) {
    has_proof_by_gaps_ = false;
  }
  // If the reference made that merge, a source that has lost the truncation has other bytes under
  // the same order key.
  const Source& reference = sources_.front();
  if (&source != &reference &&
      epoch <= std::min(reference.state.tombstone_horizon(), reference.last_unmarked_merge_epoch) &&
      std::ranges::any_of(source.key_gaps, [&](const SourceGap* gap) {
        return gap->may_have_range_tombstones && gap->epochs.contains(epoch);
      })) {
    may_trust_provenance_ = false;
  }
  return order;
}

Task<Status> RecordMerger::repair_record(std::span<Source* const> holders) {
  const Buffer header_part = holders.front()->part;
  TransferRecord repaired = holders.front()->records.back();
  if (repaired.form != RecordForm::kHeader) co_return make_invalid_record_error(group_);
  const auto [payload_bytes, checksums] = decode_payload_header(repaired.record.payload);
  const BlockTable blocks(repaired.record.block_table, payload_bytes);
  const Buffer payload = Buffer::allocate(payload_bytes);
  std::set<size_t> intact_indexes;
  for (Source* const source : holders) {
    if (source->records.back().form != RecordForm::kHeader)
      co_return make_invalid_record_error(group_);
    const std::string_view header = source->get_record().payload;
    const bool has_same_payload = header == repaired.record.payload;
    const size_t piece_count = decode_payload_header(header).checksums.size() / sizeof(uint32_t);
    ByteReader expected_checksums(checksums);
    for (size_t index = 0; index < piece_count; ++index) {
      source->records.pop_back();
      CO_RETURN_IF_ERROR(co_await load_record(*source));
      if (source->records.empty()) co_return make_invalid_record_error(group_);
      const std::string_view piece = source->get_record().payload;
      if (has_same_payload &&
          expected_checksums.read_fixed<uint32_t>() == compute_piece_checksum(piece) &&
          piece.size() == blocks.get_stored_block_bytes(index)) {
        write_bytes(payload.data() + blocks.get_block_offset(index), piece);
        intact_indexes.insert(index);
      }
    }
    source->records.pop_back();
    source->is_damaged = false;
  }
  if (intact_indexes.size() == blocks.get_block_count()) {
    repaired.form = RecordForm::kWhole;
    repaired.record.payload = payload.view();
    holders.front()->records.push_back(repaired);
    holders.front()->repaired_record = {header_part, payload};
  }
  for (Source* const source : holders) CO_RETURN_IF_ERROR(co_await load_record(*source));
  co_return Status();
}

void RecordMerger::select_records(std::span<Source* const> holders) {
  const auto& [sort_key, first, form] = holders.front()->records.back();
  if (sort_key != sort_key_) begin_key(sort_key);
  const EpochNumber epoch = first.order.epoch;
  const bool is_in_views = epoch <= last_view_epoch_;
  if (!is_in_views && epoch <= sources_.front().state.installed_through()) {
    const uint64_t hash = hash_record_identity(compute_hash64(sort_key), first.kind, first.order);
    if (std::exchange(last_record_hash_, hash) != hash) record_digest_ += hash;
  }
  for (Source& source : sources_) {
    if (std::ranges::find(holders, &source) != holders.end()) continue;
    if (erases_object(first.kind)) source.foreign_range_tombstones.insert(first.order);
    // This source has freed the value, and the others may have lost its tombstone.
    if (is_in_views && first.kind == RecordKind::kPut && source.is_complete({epoch, epoch})) return;
  }
  const bool has_chunk_data = updates_chunk(first.kind) && first.kind != RecordKind::kPunch;
  std::set<std::pair<OrderKey, std::string_view>> added_regions;
  for (Source* const source : holders) {
    const std::optional<OrderKey> order =
        is_in_views && has_chunk_data ? select_chunk_update(*source) : first.order;
    if (order && added_regions.emplace(*order, source->get_record().region).second) {
      source->output_order = order;
    }
  }
}

Task<Status> RecordMerger::consume_record(Source& source, Import& target, size_t part_bytes) {
  const std::optional<OrderKey> order = std::exchange(source.output_order, {});
  do {
    if (order) {
      source.records.back().record.order = *order;
      part_.add_record(source.records.back());
    }
    source.repaired_record.clear();
    if (part_.get_size() >= part_bytes) {
      CO_RETURN_IF_ERROR(co_await target.add_part(part_.take_part()));
    }
    source.records.pop_back();
    CO_RETURN_IF_ERROR(co_await load_record(source));
  } while (!source.records.empty() && source.records.back().form == RecordForm::kFragment);
  co_return Status();
}

Task<Result<bool>> RecordMerger::import_records(Import& target, size_t part_bytes) {
  for (Source& source : sources_) {
    CO_RETURN_IF_ERROR(co_await load_record(source));
    view_epochs_ = decode_epoch_runs(sources_.front().state.view_digest().epoch_runs());
    last_view_epoch_ = view_epochs_.empty() ? 0 : *view_epochs_.rbegin();
    if (!has_usable_digests()) {
      may_succeed_with_fewer_sources_ = &source != &sources_.front();
      co_return false;
    }
  }
  std::set<EpochNumber> views(epochs_.begin(), std::ranges::upper_bound(epochs_, last_view_epoch_));
  views.insert(view_epochs_.begin(), view_epochs_.end());
  target.set_view_epochs({views.begin(), views.end()});
  for (std::vector<Source*> holders; !(holders = find_next_holders()).empty();) {
    if (std::ranges::any_of(holders, &Source::is_damaged)) {
      std::erase_if(holders, [](const Source* source) { return !source->is_damaged; });
      CO_RETURN_IF_ERROR(co_await repair_record(holders));
      continue;
    }
    select_records(holders);
    if (!has_proof_by_gaps_ && !may_trust_provenance_) co_return false;
    for (Source* const source : holders) {
      CO_RETURN_IF_ERROR(co_await consume_record(*source, target, part_bytes));
    }
  }
  CO_RETURN_IF_ERROR(co_await target.add_part(part_.take_part()));
  co_return co_await verify_import(target);
}

Task<Result<bool>> RecordMerger::verify_import(Import& target) {
  const disk::Manifest::Replica& expected = sources_.front().state;
  if (record_digest_ != expected.record_digest() &&
      has_common_gap_at_any_key({last_view_epoch_ + 1, epochs_.back()})) {
    co_return false;
  }
  const Result<ViewDigest> digest = co_await target.compute_view_digest();
  CO_RETURN_IF_ERROR(digest);
  const bool has_proof_by_provenance =
      may_trust_provenance_ && digest->provenance == expected.view_digest().provenance();
  const bool has_same_visibility = digest->visibility == expected.view_digest().visibility();
  may_succeed_with_fewer_sources_ = has_same_visibility;
  co_return has_same_visibility && (has_proof_by_gaps_ || has_proof_by_provenance);
}

}  // namespace epochstore::storage
