#include "storage/salvage/record_export.h"

#include "storage/record_divider.h"
#include "storage/salvage/stepwise_export.h"

namespace epochstore::storage {
namespace {

// Further unreadable payloads widen the last gap, since the merger searches all gaps for each key.
constexpr size_t kMaxPayloadGapCount = 256;

OrderKey make_control_order(ControlTag tag, uint64_t sequence = 0) {
  return {0, static_cast<uint32_t>(tag), sequence};
}

// Scans the replica twice, since the gaps of unreadable payloads precede all records.
class RecordExport final : public StepwiseExport {
 public:
  using StepwiseExport::StepwiseExport;

 private:
  Task<Status> run_step() override {
    if (!gap_finder_.is_finished()) {
      if (const std::optional<Gap> gap = co_await gap_finder_.run_step()) add_gap(*gap);
      co_return Status();
    }
    if (divider_) co_return co_await add_fragment(*divider_);
    if (unsent_piece_count_ != 0) {
      co_await add_piece(versions_.entries[entry_index_ - 1]);
      co_return Status();
    }
    if (entry_index_ == versions_.entries.size()) co_return co_await read_next_key();
    const Entry& entry = versions_.entries[entry_index_++];
    if (entry.order.epoch > epochs_.back()) co_return Status();
    const bool is_divided = RecordDivider::should_divide(entry, 0);
    Result<BufferList> payloads = BufferList();
    if (!is_divided) {
      payloads = co_await source_.watch_for_damage(
          read_stored_payloads(source_.reader, {&entry, 1}, AccessPattern::kLookup));
    } else if (!has_checked_payloads_ || is_in_payload_gap(entry)) {
      const Status status = co_await source_.watch_for_damage(check_fragments(entry));
      if (!status.is_ok()) payloads = status;
    }
    if (!has_checked_payloads_) {
      if (!payloads.is_ok()) record_payload_gap(entry);
      co_return Status();
    }
    if (!payloads.is_ok() && !is_in_payload_gap(entry)) co_return payloads.status();
    add_source_epoch(entry);
    if (!payloads.is_ok()) {
      begin_damaged_record(entry);
    } else if (is_divided) {
      divider_.emplace(source_.reader, versions_.sort_key, entry);
    } else {
      part_.add_record(versions_.sort_key, entry.make_record(payloads->front().view()));
    }
    co_return Status();
  }

  void begin_damaged_record(const Entry& entry) {
    const BlockTable blocks = entry.get_blocks();
    if (!blocks.is_valid() || blocks.get_block_count() < 2) return;
    unsent_piece_count_ = blocks.get_block_count();
    const std::string header = encode_payload_header({entry.payload_bytes, entry.checksums});
    part_.add_record(versions_.sort_key, {.order = make_control_order(ControlTag::kDamaged)});
    part_.add_record({versions_.sort_key, entry.make_record(header), RecordForm::kHeader});
  }

  Task<> add_piece(const Entry& entry) {
    const BlockTable blocks = entry.get_blocks();
    const size_t index = blocks.get_block_count() - unsent_piece_count_--;
    const auto begin = static_cast<uint32_t>(index * kPieceBytes);
    const PayloadRange range{
        .entry = &entry,
        .begin = begin,
        .end = static_cast<uint32_t>(begin + blocks.get_decoded_block_bytes(index)),
        .should_decode = false};
    std::string piece(blocks.get_stored_block_bytes(index), '\0');
    const auto copy_piece = [&](size_t /*index*/, std::string_view bytes,
                                const Buffer& /*source*/) { piece = bytes; };
    std::ignore =
        co_await source_.reader.visit_payloads({&range, 1}, AccessPattern::kScan, copy_piece);
    part_.add_record({versions_.sort_key,
                      {.kind = entry.kind, .order = entry.order, .payload = piece},
                      RecordForm::kFragment});
  }

  Task<Status> check_fragments(const Entry& entry) {
    for (RecordDivider divider(source_.reader, versions_.sort_key, entry);
         !divider.is_finished();) {
      CO_RETURN_IF_ERROR(co_await divider.read_part(0, AccessPattern::kScan));
    }
    co_return Status();
  }

  Task<Status> add_fragment(RecordDivider& divider) {
    const Result<Buffer> part = co_await divider.read_part(0, AccessPattern::kScan);
    CO_RETURN_IF_ERROR(part);
    const auto records = decode_transfer_part(*part, source_.id.group);
    CO_RETURN_IF_ERROR(records);
    for (const TransferRecord& record : *records) part_.add_record(record);
    if (divider.is_finished()) divider_.reset();
    co_return Status();
  }

  Task<Status> read_next_key() {
    if (!cursor_) {
      KeyRange range = make_key_range(make_group_prefix(source_.id.group));
      range.includes_superseded = true;
      cursor_.emplace(source_.reader, gap_finder_.get_segments(), std::move(range));
    }
    const Result<bool> has_key =
        co_await cursor_->read_next(versions_, source_.reader.get_max_version_count() / 4);
    CO_RETURN_IF_ERROR(has_key);
    entry_index_ = 0;
    if (*has_key) co_return Status();
    cursor_.reset();
    is_finished_ = std::exchange(has_checked_payloads_, true);
    if (is_finished_) co_return Status();
    for (const Gap& gap : payload_gaps_) add_gap(gap);
    add_state();
    co_return Status();
  }

  static EpochRange get_source_epochs(const Entry& entry) {
    const EpochNumber epoch = entry.order.epoch;
    return {updates_chunk(entry.kind) ? entry.segment->get_min_source_epoch() : epoch, epoch};
  }

  bool is_in_payload_gap(const Entry& entry) const {
    const EpochRange epochs = get_source_epochs(entry);
    return std::ranges::any_of(payload_gaps_, [&](const Gap& gap) {
      return gap.keys.contains(versions_.sort_key) && gap.epochs.contains(epochs.last) &&
             gap.min_source_epoch <= epochs.first;
    });
  }

  void record_payload_gap(const Entry& entry) {
    if (is_in_payload_gap(entry)) return;
    const auto [min_source_epoch, epoch] = get_source_epochs(entry);
    if (payload_gaps_.size() < kMaxPayloadGapCount) {
      payload_gaps_.push_back({{versions_.sort_key, {}}, {epoch, epoch}, epoch, false});
    }
    Gap& gap = payload_gaps_.back();
    gap.keys.last = versions_.sort_key;
    gap.epochs = {std::min(gap.epochs.first, epoch), std::max(gap.epochs.last, epoch)};
    gap.min_source_epoch = std::min(gap.min_source_epoch, min_source_epoch);
  }

  void add_gap(const Gap& gap) {
    std::string region;
    for (const uint64_t number : {gap.min_source_epoch, gap.epochs.first, gap.epochs.last,
                                  uint64_t{gap.may_have_range_tombstones}}) {
      append_varint(region, number);
    }
    part_.add_record(gap.keys.first, {.order = make_control_order(ControlTag::kGap),
                                      .region = region,
                                      .payload = gap.keys.last});
  }

  void add_state() {
    EpochNumber last_unmarked_merge_epoch = 0;
    for (const auto& segment : source_.replica.segments) {
      if (!segment->may_have_unmarked_merges()) continue;
      last_unmarked_merge_epoch = std::max(last_unmarked_merge_epoch, segment->get_max_epoch());
    }
    disk::Manifest::Replica state;
    encode_replica_state(source_.id, source_.replica, state);
    part_.add_record(gap_finder_.get_all_keys().first,
                     {.order = make_control_order(ControlTag::kState, last_unmarked_merge_epoch),
                      .payload = state.SerializeAsString()});
  }

  void add_source_epoch(const Entry& entry) {
    const Segment& segment = *entry.segment;
    const EpochNumber source_epoch =
        segment.info.batch_epoch() != 0 ? kMaxEpoch : segment.get_min_source_epoch();
    if (std::exchange(source_epoch_, source_epoch) != source_epoch) {
      part_.add_record(versions_.get_object_prefix(),
                       {.order = make_control_order(ControlTag::kSourceEpoch, source_epoch)});
    }
  }

  std::optional<VersionCursor> cursor_;
  KeyVersions versions_;
  size_t entry_index_ = 0;                // The next one of `versions_`.
  std::optional<RecordDivider> divider_;  // Of the previous one.
  size_t unsent_piece_count_ = 0;         // Of the previous one, if it is damaged.
  bool has_checked_payloads_ = false;
  std::vector<Gap> payload_gaps_;
  EpochNumber source_epoch_ = 0;  // That of the last kSourceEpoch.
};

}  // namespace

std::unique_ptr<Export> make_record_export(Runtime& runtime, ReplicaReader source,
                                           const PendingBatches& pending,
                                           const SalvageRequest& request) {
  return std::make_unique<RecordExport>(runtime, std::move(source), pending, request);
}

}  // namespace epochstore::storage
