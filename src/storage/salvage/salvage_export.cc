#include "storage/salvage/salvage_export.h"

#include <algorithm>
#include <map>
#include <set>

#include "storage/read/chunk_assembler.h"
#include "storage/read/visibility.h"
#include "storage/read/windowed_cursor.h"
#include "storage/salvage/gap_finder.h"
#include "storage/salvage/stored_key.h"

namespace epochstore::storage {
namespace {

constexpr size_t kStepsPerYield = 1024;

// Splits `part` at the boundaries of its payload's checksummed pieces.
std::vector<VisiblePart> split_into_pieces(const VisiblePart& part) {
  std::map<size_t, RunList> runs_by_piece;
  auto entry_run = part.entry_runs.begin();
  size_t entry_run_start = part.payload_offset;
  for (Run run : part.runs) {
    for (; entry_run->get_end() <= run.offset; ++entry_run) entry_run_start += entry_run->length;
    while (run.length != 0) {
      const size_t offset = entry_run_start + run.offset - entry_run->offset;
      const auto length = std::min<uint32_t>(run.length, kPieceBytes - offset % kPieceBytes);
      append_run(runs_by_piece[offset / kPieceBytes], run.offset, length);
      run = {run.offset + length, run.length - length};
    }
  }
  std::vector<VisiblePart> pieces;
  pieces.reserve(runs_by_piece.size());
  for (auto& [index, runs] : runs_by_piece) pieces.push_back({part.entry, {}, std::move(runs)});
  return pieces;
}

class SalvageExport final : public Export {
 public:
  SalvageExport(Runtime& runtime, ReplicaReader source, const PendingBatches& pending,
                const SalvageRequest& request)
      : runtime_(runtime),
        source_(std::move(source)),
        epochs_(request.epochs),
        target_slot_(request.target_slot),
        omits_coded_keys_(request.omits_coded_keys),
        sends_origins_(request.sends_origins),
        gap_finder_(source_, pending, request) {
    EPOCHSTORE_CHECK(!epochs_.empty() && std::ranges::is_sorted(epochs_));
  }

  TransferRange get_range() const override {
    return {0,         epochs_.back(), epochs_.back(),
            kMaxEpoch, target_slot_,   source_.replica.state.loss_count};
  }
  uint64_t get_estimated_bytes() const override {
    return estimate_group_bytes(gap_finder_.get_segments());
  }

  uint64_t count_released_bytes() const override {
    return source_.table.count_released_bytes(source_.replica.segments);
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    source_.peers.policy.traffic_class = traffic_class;
  }

  Task<Result<Buffer>> read_part(size_t max_bytes) override {
    // A part ends early after this long, so that slow reads of a damaged disk time out no request.
    constexpr auto kMaxPartDuration = std::chrono::milliseconds(20);
    if (is_finished_) co_return Buffer();
    const Time deadline = runtime_.get_time() + kMaxPartDuration;
    for (size_t step_count = 1;
         !is_finished_ && part_.get_size() < max_bytes && runtime_.get_time() < deadline;
         ++step_count) {
      CO_RETURN_IF_ERROR(co_await source_.watch_for_damage(run_step()));
      CO_RETURN_IF_ERROR(peer_status_);
      if (step_count % kStepsPerYield == 0) co_await runtime_.sleep_for({});
    }
    co_return part_.take_part();
  }

 private:
  KeyRange make_key_range(const std::string& prefix) const {
    return {prefix, prefix, AccessPattern::kLookup, &gap_finder_.get_skipped_blocks()};
  }

  CodedScope make_coded_scope(EpochRange epochs) const {
    return {source_.peers, versions_.sort_key, epochs.last, /*replaces_damaged_fragment=*/true};
  }

  // A lagging replica still shows coded records that its peers have freed, which is no damage.
  template <typename T>
  Task<T> watch_data_read(Task<T> read, EpochRange epochs) {
    const ReplicaState& state = source_.replica.state;
    if (state.slot && state.installed_through < epochs.last) return read;
    return source_.watch_for_damage(std::move(read));
  }

  // Returns whether a read has succeeded. Data is not unreadable because a member is silent, so
  // that ends the export.
  bool check_read(const Status& status) {
    if (status.code() == ErrorCode::kUnavailable) peer_status_ = status;
    return status.is_ok();
  }

  // The epochs after the previous requested epoch, through `epochs_[index]`.
  EpochRange get_interval(size_t index) const {
    return {index == 0 ? 1 : epochs_[index - 1] + 1, epochs_[index]};
  }

  void add_gap(const Gap& gap) {
    const SortKeyRange& keys = gap.keys;
    const EpochRange epochs = gap.epochs;
    const auto is_same = [&](const Gap& other) {
      return other.epochs.first == epochs.first && other.epochs.last == epochs.last &&
             other.keys == keys && other.min_source_epoch == gap.min_source_epoch;
    };
    if (std::ranges::any_of(gaps_, is_same)) return;
    gaps_.push_back(gap);
    for (auto epoch = std::ranges::lower_bound(epochs_, epochs.first); epoch != epochs_.end();
         ++epoch) {
      const EpochRange interval = get_interval(epoch - epochs_.begin());
      // A dropped tombstone may hide a record that another copy supplies for the gap.
      const EpochRange incomplete_epochs{
          std::max(gap.min_source_epoch, interval.first),
          std::min(std::max(epochs.last, source_.replica.tombstone_horizon), interval.last)};
      incomplete_ranges_.push_back({keys, incomplete_epochs});
      std::string region;
      append_fixed(region, incomplete_epochs.first);
      append_fixed(region, incomplete_epochs.last);
      part_.add_record(keys.first, {.kind = RecordKind::kLostKeys,
                                    .order = make_salvage_order(*epoch, SalvageTag::kGap,
                                                                std::min(*epoch, epochs.last)),
                                    .region = region,
                                    .payload = keys.last});
      if (*epoch >= epochs.last) break;
    }
  }

  // Returns the highest epoch in `epochs` at which the current key may have unknown records, or 0.
  EpochNumber find_last_unknown_epoch(EpochRange epochs) const {
    EpochNumber last_epoch = 0;
    for (const Gap& gap : gaps_) {
      if (gap.epochs.first <= epochs.last && gap.epochs.last >= epochs.first &&
          gap.keys.contains(versions_.sort_key)) {
        last_epoch = std::max(last_epoch, std::min(gap.epochs.last, epochs.last));
      }
    }
    return last_epoch;
  }

  // Whether this copy may lack a change of the current key in `epoch`.
  bool is_incomplete_epoch(EpochNumber epoch) const {
    return std::ranges::any_of(incomplete_ranges_, [&](const Gap& gap) {
      return gap.epochs.contains(epoch) && gap.keys.contains(versions_.sort_key);
    });
  }

  // Adds records to `part_`, or sets `is_finished_`.
  Task<Status> run_step() {
    if (unsent_value_.begin == unsent_value_.end) is_withholding_ = false;
    if (!gap_finder_.is_finished()) {
      if (const std::optional<Gap> gap = co_await gap_finder_.run_step()) add_gap(*gap);
    } else if (unsent_value_.begin != unsent_value_.end) {
      PayloadRange window = unsent_value_;
      window.end = unsent_value_.begin = std::min(window.end, window.begin + kSalvageWindowBytes);
      co_await add_value_parts(window, chunk_epochs_);
    } else if (unsent_range_.length != 0) {
      co_return co_await add_chunk_window();
    } else if (!changed_ranges_.empty()) {
      const auto change = changed_ranges_.extract(changed_ranges_.begin());
      const EpochRange epochs = get_interval(change.key());
      add_range_tombstones(epochs);
      co_await add_value_change(epochs);
      chunk_epochs_ = epochs;
      unsent_range_ = change.mapped();
      window_cursor_.reset();
    } else {
      co_return co_await read_next_key();
    }
    co_return Status();
  }

  Task<Status> read_next_key() {
    if (!cursor_) {
      cursor_.emplace(source_.reader, gap_finder_.get_segments(),
                      make_key_range(make_group_prefix(source_.id.group)));
    }
    const Result<bool> has_key = co_await cursor_->read_next(versions_, max_version_count_);
    CO_RETURN_IF_ERROR(has_key);
    is_finished_ = !*has_key;
    if (is_finished_) co_return Status();
    undecodable_records_.clear();
    is_divided_ = versions_.is_incomplete;
    if (is_divided_) {
      CO_RETURN_IF_ERROR(co_await read_divided_key());
    } else {
      record_changes(versions_.entries);
    }
    track_object(versions_, object_versions_);
    if (!target_slot_ || is_divided_ || !gaps_.empty() ||
        !can_keep_key_coded(versions_, object_versions_, epochs_.back())) {
      co_return Status();
    }
    if (omits_coded_keys_) {
      add_record({.kind = RecordKind::kLostValue}, {1, epochs_.back()}, SalvageTag::kOmittedKey);
      changed_ranges_.clear();
    } else if (co_await add_stored_key(source_, versions_, epochs_.back(), *target_slot_, part_)) {
      changed_ranges_.clear();
    }
    co_return Status();
  }

  // Reads the rest of the current key, and keeps only the versions that are not chunk updates.
  Task<Status> read_divided_key() {
    KeyVersions step = std::exchange(versions_, {versions_.sort_key});
    while (true) {
      record_changes(step.entries);
      std::erase_if(step.entries, [](const Entry& entry) { return is_chunk_update(entry); });
      if (!step.entries.empty()) {
        std::ranges::copy(step.entries, std::back_inserter(versions_.entries));
        std::ranges::copy(step.blocks, std::back_inserter(versions_.blocks));
      }
      if (!step.is_incomplete) break;
      co_await runtime_.sleep_for({});
      CO_RETURN_IF_ERROR(co_await cursor_->read_next(step, kStepsPerYield));
    }
    sort_versions(versions_.entries);
    co_return Status();
  }

  void record_changes(std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      const auto epoch = std::ranges::lower_bound(epochs_, entry.order.epoch);
      if (epoch == epochs_.end()) continue;
      Run& range = changed_ranges_[epoch - epochs_.begin()];
      for (const Run& run : get_enclosing_runs({&entry, 1})) {
        const uint32_t offset = range.length == 0 ? run.offset : std::min(range.offset, run.offset);
        range = {offset, std::max(range.get_end(), run.get_end()) - offset};
      }
    }
  }

  // `record.order.epoch` is the written epoch, or 0 for a chunk update that is not tentative.
  void add_record(Record record, EpochRange epochs, SalvageTag tag = SalvageTag::kChange,
                  const std::optional<ElementLayout>& layout = std::nullopt) {
    const EpochNumber written_epoch = record.order.epoch;
    record.order = make_salvage_order(epochs.last, tag, written_epoch);
    if (record.kind == RecordKind::kEraseKey ||
        (written_epoch != 0 && !erases_object(record.kind) && tag != SalvageTag::kUnknownErasure &&
         written_epoch <= find_last_unknown_epoch(epochs))) {
      record.order.rank |= kTentativeFlag;
    }
    if (is_withholding_) record.order.rank |= kWithheldFlag;
    part_.add_record(versions_.sort_key, record, layout);
  }

  // Whether a record that this copy lacks may hide `entry` within its own epoch.
  bool has_gap_in_own_epoch(const Entry& entry, EpochRange epochs) const {
    return entry.order.epoch <= find_last_unknown_epoch(epochs) &&
           is_incomplete_epoch(entry.order.epoch);
  }

  bool has_origin(const Entry& entry) const {
    return sends_origins_ && !entry.is_coded() &&
           (entry.kind == RecordKind::kWrite || entry.kind == RecordKind::kPut);
  }

  // Whether every record with the order key of `entry` has its data wherever it is visible here. A
  // salvage renumbers records, and a merge can fill bytes that a dropped tombstone had erased. Both
  // raise the tombstone horizon.
  bool is_identified_by_origin(const Entry& entry, EpochRange epochs) const {
    return !has_gap_in_own_epoch(entry, epochs) &&
           (entry.segment->info.batch_epoch() != 0 ||
            entry.order.epoch > source_.replica.tombstone_horizon);
  }

  // `runs` is empty for a value.
  void add_origin(const Entry& entry, const RunList& runs, EpochRange epochs) {
    if (!has_origin(entry) || !(is_withholding_ || is_identified_by_origin(entry, epochs))) return;
    add_record({.kind = runs.empty() ? RecordKind::kLostValue : RecordKind::kLostRegion,
                .order = entry.order,
                .region = runs.empty() ? "" : encode_region(runs),
                .payload = encode_origin(entry.order)},
               epochs, SalvageTag::kOrigin);
  }

  // They are passed on, since they also apply to keys that only other copies know.
  void add_range_tombstones(EpochRange epochs) {
    for (const Entry& entry : versions_.entries) {
      if ((is_object_range_tombstone(entry) || entry.kind == RecordKind::kEraseKey) &&
          epochs.contains(entry.order.epoch) &&
          (entry.kind != RecordKind::kLostKeys ||
           is_loss_visible(entry, object_versions_, epochs.last))) {
        add_record({.kind = entry.kind, .order = entry.order, .region = entry.region}, epochs);
      }
    }
  }

  // Turns the kEraseKey records that leave no visible update into a kDeleteKey.
  void add_key_erasure(EpochRange epochs) {
    const Entry* const loss = find_key_loss(versions_, object_versions_, epochs.last);
    const EpochNumber unknown_epoch = find_last_unknown_epoch({0, epochs.last});
    const Entry unknown_put{.kind = RecordKind::kPut, .order = {unknown_epoch}};
    bool has_range_tombstone = false;
    for (const Entry& range_tombstone : versions_.entries) {
      if (range_tombstone.kind != RecordKind::kEraseKey ||
          !epochs.contains(range_tombstone.order.epoch))
        continue;
      has_range_tombstone = true;
      if (loss == nullptr && range_tombstone.order.epoch > unknown_epoch &&
          is_removed_by(unknown_put, range_tombstone, versions_.get_key())) {
        return add_record({.kind = RecordKind::kDeleteKey, .order = {epochs.last}}, epochs);
      }
    }
    if (has_range_tombstone && unknown_epoch != 0) {
      add_record({.kind = RecordKind::kLostValue, .order = {epochs.last}}, epochs,
                 SalvageTag::kUnknownErasure);
    }
  }

  Task<> add_value_change(EpochRange epochs) {
    const Entry* const entry = find_visible_update(versions_, object_versions_, epochs.last);
    if (entry == nullptr) co_return add_key_erasure(epochs);
    const OrderKey& order = entry->order;
    if (order.epoch < epochs.first) co_return;
    if (has_gap_in_own_epoch(*entry, epochs)) {
      if (!has_origin(*entry) || entry->segment->is_index_copy()) co_return;
      is_withholding_ = true;
      add_origin(*entry, {}, epochs);
    }
    if (entry->get_decoded_bytes() <= kSalvageWindowBytes && !entry->is_coded()) {
      const Result<BufferList> payloads = co_await source_.watch_for_damage(
          read_whole_payloads(source_.reader, {entry, 1}, AccessPattern::kLookup));
      if (payloads.is_ok()) {
        const BlockTable blocks = entry->get_blocks();
        co_return add_record(
            {.kind = entry->kind, .order = order, .payload = payloads->front().view()}, epochs,
            SalvageTag::kChange,
            blocks.is_compressed() ? std::optional(blocks.get_layout()) : std::nullopt);
      }
    }
    add_record({.kind = RecordKind::kLostValue, .order = order}, epochs, SalvageTag::kUnreadable);
    add_origin(*entry, {}, epochs);
    add_record({.kind = RecordKind::kLostRegion,
                .order = order,
                .region = encode_region({{0, entry->get_decoded_bytes()}})},
               epochs, SalvageTag::kValuePart);
    unsent_value_ = {entry, 0, entry->get_decoded_bytes()};
  }

  // Sends the readable pieces of a value, found by bisection. `range` starts at a piece.
  Task<> add_value_parts(PayloadRange range, EpochRange epochs) {
    const uint32_t size = range.end - range.begin;
    const std::string region = encode_region({{range.begin, size}});
    const Result<Buffer> data =
        co_await watch_data_read(read_value_bytes(source_.reader, make_coded_scope(epochs),
                                                  *range.entry, {range.begin, size}, data_pattern_),
                                 epochs);
    if (check_read(data.status())) {
      co_return add_record({.kind = RecordKind::kWrite,
                            .order = range.entry->order,
                            .region = region,
                            .payload = data->view()},
                           epochs, SalvageTag::kValuePart);
    }
    if (range.entry->is_coded()) {
      unsent_value_ = {};  // See `undecodable_records_`.
      co_return;
    }
    if (size <= kPieceBytes || !peer_status_.is_ok()) co_return;
    const auto middle = static_cast<uint32_t>(range.begin + round_up(size / 2, kPieceBytes));
    co_await add_value_parts({range.entry, range.begin, middle}, epochs);
    co_await add_value_parts({range.entry, middle, range.end}, epochs);
  }

  // Returns the stored epoch of `part` if it is tentative, or 0. A record of an incomplete epoch
  // is assigned to the previous epoch: the copy that has the complete epoch then hides all of its
  // bytes except those that were merged from earlier epochs.
  EpochNumber get_tentative_epoch(const VisiblePart& part, EpochRange epochs) const {
    const EpochNumber epoch = part.entry->order.epoch;
    if (epoch > find_last_unknown_epoch(epochs)) return 0;
    return is_incomplete_epoch(epoch) ? epoch - 1 : epoch;
  }

  // The written epoch with which an unreadable `part` is sent.
  EpochNumber get_unreadable_epoch(const VisiblePart& part, EpochRange epochs) const {
    const EpochNumber epoch = get_tentative_epoch(part, epochs);
    return epoch != 0 ? epoch : part.entry->order.epoch;
  }

  void add_unreadable_runs(const RunList& runs, EpochNumber written_epoch, EpochRange epochs) {
    add_record(
        {.kind = RecordKind::kLostRegion, .order = {written_epoch}, .region = encode_region(runs)},
        epochs, SalvageTag::kUnreadable);
  }

  // Adds one kWrite with the data of `parts`, unless some of it is unreadable. All `parts` have the
  // same get_tentative_epoch(), or are withheld.
  Task<bool> add_write(std::span<const VisiblePart> parts, EpochRange epochs) {
    const RunList runs = unite_part_runs(parts);
    const Buffer data = Buffer::allocate(count_bytes(runs));
    const Status status =
        co_await watch_data_read(read_parts(source_.reader, make_coded_scope(epochs), parts, runs,
                                            data.data(), data_pattern_),
                                 epochs);
    if (!check_read(status)) co_return false;
    std::optional<ElementLayout> layout;
    for (const VisiblePart& part : parts) {
      if (!layout && !part.entry->block_table.empty()) layout = choose_layout(*part.entry, runs);
    }
    add_record({.kind = RecordKind::kWrite,
                .order = {get_tentative_epoch(parts.front(), epochs)},
                .region = encode_region(runs),
                .payload = data.view()},
               epochs, SalvageTag::kChange, layout);
    co_return true;
  }

  // Finds the unreadable pieces of `part` by bisection.
  Task<> add_pieces(const VisiblePart& part, std::span<const VisiblePart> pieces,
                    EpochRange epochs) {
    VisiblePart united = part;
    united.runs = unite_part_runs(pieces);
    if (co_await add_write({&united, 1}, epochs) || !peer_status_.is_ok()) co_return;
    if (pieces.size() == 1) {
      if (!is_withholding_) add_origin(*part.entry, united.runs, epochs);
      co_return add_unreadable_runs(united.runs, get_unreadable_epoch(part, epochs), epochs);
    }
    co_await add_pieces(part, pieces.first(pieces.size() / 2), epochs);
    co_await add_pieces(part, pieces.subspan(pieces.size() / 2), epochs);
  }

  Task<> add_writes(std::span<const VisiblePart> parts, EpochRange epochs) {
    if (co_await add_write(parts, epochs) || !peer_status_.is_ok()) co_return;
    if (const VisiblePart& part = parts.front(); parts.size() == 1 && part.entry->is_coded()) {
      undecodable_records_.insert(part.entry->order);
      co_return add_unreadable_runs(part.runs, get_unreadable_epoch(part, epochs), epochs);
    }
    if (parts.size() == 1) {
      const std::vector<VisiblePart> pieces = split_into_pieces(parts.front());
      co_return co_await add_pieces(parts.front(), pieces, epochs);
    }
    co_await add_writes(parts.first(parts.size() / 2), epochs);
    co_await add_writes(parts.subspan(parts.size() / 2), epochs);
  }

  // Whether this copy's version of `entry`, a chunk update in `epochs`, is to be sent.
  bool is_sent_update(const Entry& entry, EpochRange epochs) const {
    const EpochNumber stored_epoch = entry.order.epoch;
    const bool may_have_earlier_bytes =
        stored_epoch > epochs.first && entry.segment->info.batch_epoch() == 0;
    return may_have_earlier_bytes || !has_gap_in_own_epoch(entry, epochs);
  }

  // The receiver's work grows with the square of a chunk's records, so those of a kind are united.
  // If the window's versions come in pages, this sends what one page shows of it.
  Task<Status> add_chunk_window() {
    const EpochRange epochs = chunk_epochs_;
    Run window{unsent_range_.offset,
               std::min(unsent_range_.length,
                        kSalvageWindowBytes - unsent_range_.offset % kSalvageWindowBytes)};
    if (is_divided_) {
      CO_RETURN_IF_ERROR(co_await load_window_versions());
      window.length =
          std::min(window.length, window_cursor_.value().get_window().get_end() - window.offset);
    }
    std::map<EpochNumber, std::vector<VisiblePart>> writes;  // Both by tentative epoch.
    std::map<std::pair<EpochNumber, RecordKind>, std::vector<Run>> other_runs;
    std::map<EpochNumber, std::vector<Run>> unreadable_runs;  // By get_unreadable_epoch().
    std::vector<VisiblePart> withheld_writes;
    if (!overlay_)
      overlay_.emplace(versions_.sort_key, object_versions_, epochs.last, RunList{window},
                       &list_positions_);
    ChunkOverlay& overlay = *overlay_;
    overlay.add_versions(
        select_epochs((is_divided_ ? window_versions_ : versions_).entries, epochs));
    while (const VisiblePart* const part = overlay.run_step()) {
      if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
      const Entry& entry = *part->entry;
      if (part->runs.empty() || !is_chunk_update(entry)) continue;
      if (has_origin(entry) && !entry.segment->is_index_copy() &&
          has_gap_in_own_epoch(entry, epochs)) {
        withheld_writes.push_back(*part);
      }
      if (!is_sent_update(entry, epochs)) continue;
      const EpochNumber epoch = get_tentative_epoch(*part, epochs);
      if (entry.kind == RecordKind::kWrite &&
          (entry.is_coded() ? !undecodable_records_.contains(entry.order)
                            : !entry.segment->is_index_copy())) {
        writes[epoch].push_back(*part);
        continue;
      }
      add_origin(entry, part->runs, epochs);
      std::vector<Run>& runs = entry.kind == RecordKind::kWrite
                                   ? unreadable_runs[get_unreadable_epoch(*part, epochs)]
                                   : other_runs[{epoch, entry.kind}];
      runs.insert(runs.end(), part->runs.begin(), part->runs.end());
    }
    const bool is_page = is_divided_ && window_cursor_.value().is_page();
    if (!is_page || window_cursor_.value().is_last_window() || overlay.is_complete()) {
      unsent_range_ = {window.get_end(), unsent_range_.length - window.length};
      overlay_.reset();
      if (is_page) window_cursor_.reset();  // The next window starts with the first page.
    }
    for (auto& [epoch, runs] : unreadable_runs) {
      add_unreadable_runs(unite_runs(std::move(runs)), epoch, epochs);
    }
    for (auto& [identity, runs] : other_runs) {
      add_record({.kind = identity.second,
                  .order = {identity.first},
                  .region = encode_region(unite_runs(std::move(runs)))},
                 epochs);
    }
    for (const auto& [epoch, parts] : writes) co_await add_writes(parts, epochs);
    if (withheld_writes.empty()) co_return Status();
    is_withholding_ = true;
    for (const VisiblePart& part : withheld_writes) add_origin(*part.entry, part.runs, epochs);
    co_await add_writes(withheld_writes, epochs);
    co_return Status();
  }

  // Makes `window_versions_` those at the start of `unsent_range_`, or their next page.
  Task<Status> load_window_versions() {
    if (!window_cursor_) {
      window_cursor_.emplace(source_.reader, slicer_, gap_finder_.get_segments(),
                             make_key_range(versions_.sort_key), chunk_epochs_, unsent_range_,
                             max_version_count_);
      window_cursor_->allow_pages();
    } else if (!window_cursor_->is_page() &&
               unsent_range_.offset < window_cursor_->get_window().get_end()) {
      co_return Status();
    }
    co_return get_status(co_await window_cursor_->read_next(window_versions_));
  }

  Runtime& runtime_;
  ReplicaReader source_;
  // A scan bypasses the cache, so each window of a coded record would fetch its fragments again.
  const AccessPattern data_pattern_ =
      source_.replica.state.slot ? AccessPattern::kLookup : AccessPattern::kScan;
  const std::vector<EpochNumber> epochs_;
  const std::optional<uint32_t> target_slot_;
  const bool omits_coded_keys_;
  const bool sends_origins_;
  GapFinder gap_finder_;
  TransferPartBuilder part_;
  bool is_finished_ = false;
  bool is_withholding_ = false;  // The records that are being added.
  Status peer_status_;
  WorkSlicer slicer_{runtime_};
  std::vector<Gap> gaps_;
  std::vector<Gap> incomplete_ranges_;  // `gaps_` with their source epochs, by interval.
  std::optional<VersionCursor> cursor_;
  KeyVersions versions_;
  // Coded records of that key. Each further read of one would fetch its whole fragments, and fail.
  std::set<OrderKey> undecodable_records_;
  ObjectRangeTombstones object_versions_;
  // The current key's changes that are not yet in the stream, by their index in `epochs_`. Each run
  // contains the chunk updates.
  std::map<size_t, Run> changed_ranges_;
  // A server can have a stream open for each member of the group.
  const size_t max_version_count_ = source_.reader.get_max_version_count() / 4;
  // Whether the key has more versions. Its chunk updates then come from `window_cursor_`.
  bool is_divided_ = false;
  std::optional<WindowedCursor> window_cursor_;
  KeyVersions window_versions_;
  // What remains of the value's and the chunk's change in `chunk_epochs_`.
  EpochRange chunk_epochs_;
  PayloadRange unsent_value_;
  Run unsent_range_;
  ListPositionCache list_positions_;
  std::optional<ChunkOverlay> overlay_;  // Of the window whose pages are being sent.
};

}  // namespace

std::unique_ptr<Export> make_salvage_export(Runtime& runtime, ReplicaReader source,
                                            const PendingBatches& pending,
                                            const SalvageRequest& request) {
  return std::make_unique<SalvageExport>(runtime, std::move(source), pending, request);
}

}  // namespace epochstore::storage
