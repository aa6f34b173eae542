#include "storage/transfer.h"

#include <algorithm>

#include "storage/format/transfer_part.h"
#include "storage/read/visibility.h"
#include "storage/record_divider.h"

namespace epochstore::storage {
namespace {

constexpr size_t kKeysPerYield = 4096;
constexpr size_t kMaxVersionCount = size_t{1} << 16;  // Of one key in memory.
constexpr auto kShortageDuration = std::chrono::minutes(1);
// A compaction finds no space while concurrent imports, which then fail, still hold it.
constexpr auto kAggregationRetryInterval = std::chrono::seconds(5);

TransferRange choose_range(const Replica& replica, EpochNumber after_epoch,
                           EpochNumber omittable_after_epoch) {
  // A target below the horizon may hold versions whose tombstones no longer exist.
  TransferRange range{after_epoch < replica.tombstone_horizon ? 0 : after_epoch,
                      replica.state.installed_through, replica.tombstone_horizon,
                      omittable_after_epoch};
  range.loss_count = replica.state.loss_count;
  // A compacted record can hold the data of earlier epochs than its own.
  for (const auto& segment : replica.segments) {
    if (segment->info.batch_epoch() != 0) continue;
    range.omitted_after_epoch = std::max(range.omitted_after_epoch, segment->get_max_epoch());
  }
  return range;
}

SegmentList select_segments(const Replica& replica, const TransferRange& range) {
  SegmentList segments = replica.segments;
  std::erase_if(segments, [&](const auto& segment) {
    const EpochNumber epoch = segment->info.batch_epoch();
    return epoch != 0 && (epoch <= range.after_epoch || epoch > range.omitted_after_epoch);
  });
  return segments;
}

class ReplicaExport final : public Export {
 public:
  ReplicaExport(Runtime& runtime, ReplicaReader source, EpochNumber after_epoch,
                AccessPattern pattern, EpochNumber omittable_after_epoch,
                std::optional<SlotConversion> conversion)
      : runtime_(runtime),
        pattern_(pattern),
        source_(std::move(source)),
        range_(choose_range(source_.replica, after_epoch, omittable_after_epoch)),
        segments_(select_segments(source_.replica, range_)),
        cursor_(source_.reader, segments_, make_group_scan(source_.id.group, pattern)) {
    range_.slot = conversion ? conversion->target_slot : source_.replica.state.slot;
    if (conversion && range_.slot != source_.replica.state.slot) {
      converter_.emplace(runtime, source_, conversion->target_slot,
                         std::move(conversion->find_view),
                         /*is_full_copy=*/range_.after_epoch == 0);
    }
  }

  TransferRange get_range() const override { return range_; }

  uint64_t get_estimated_bytes() const override { return estimate_group_bytes(segments_); }

  uint64_t count_released_bytes() const override {
    return source_.table.count_released_bytes(source_.replica.segments);
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    source_.peers.policy.traffic_class = traffic_class;
  }

  Task<Result<Buffer>> read_part(size_t max_bytes) override {
    return source_.watch_for_damage(read_records(max_bytes));
  }

 private:
  Task<Result<Buffer>> read_records(size_t max_bytes) {
    while (!divider_ && sent_count_ == unsent_.entries.size()) {
      unsent_ = {};
      sent_count_ = 0;
      CO_RETURN_IF_ERROR(co_await collect_entries(max_bytes));
      if (unsent_.entries.empty()) co_return Buffer();
      if (converter_) CO_RETURN_IF_ERROR(co_await converter_->convert_entries(unsent_, pattern_));
    }
    if (!divider_ && RecordDivider::should_divide(unsent_.entries[sent_count_], max_bytes)) {
      divider_.emplace(source_.reader, unsent_.sort_keys[sent_count_],
                       unsent_.entries[sent_count_]);
      ++sent_count_;
    }
    if (!divider_) co_return co_await encode_whole_records(max_bytes);
    Result<Buffer> part = co_await divider_->read_part(max_bytes, pattern_);
    if (divider_->is_finished()) divider_.reset();
    co_return part;
  }

  Task<Status> collect_entries(size_t max_bytes) {
    bool has_blocks = false;  // Those of `versions_`.
    size_t read_cost = 0;
    for (size_t key_count = 1;; ++next_entry_index_) {
      while (next_entry_index_ == versions_.entries.size()) {
        const Result<bool> has_key = co_await cursor_.read_next(versions_, kMaxVersionCount);
        CO_RETURN_IF_ERROR(has_key);
        next_entry_index_ = 0;
        if (!*has_key) co_return Status();
        if (key_count++ % kKeysPerYield == 0) co_await runtime_.sleep_for({});
        has_blocks = false;
      }
      const Entry& entry = versions_.entries[next_entry_index_];
      if (entry.order.epoch <= range_.after_epoch) continue;
      const uint32_t converted_bytes =
          converter_ ? converter_->get_converted_bytes(versions_.sort_key, entry) : 0;
      read_cost += std::max<size_t>(get_read_cost(entry), converted_bytes);
      if (!unsent_.entries.empty() && read_cost > max_bytes) co_return Status();
      if (!std::exchange(has_blocks, true))
        std::ranges::copy(versions_.blocks, std::back_inserter(unsent_.buffers));
      unsent_.entries.push_back(entry);
      unsent_.sort_keys.push_back(versions_.sort_key);
    }
  }

  // Takes all of `unsent_`, unless a conversion has enlarged it.
  Task<Result<Buffer>> encode_whole_records(size_t max_bytes) {
    std::span<const Entry> entries = std::span(unsent_.entries).subspan(sent_count_);
    size_t read_cost = get_read_cost(entries.front());
    entries = {entries.begin(),
               std::find_if(entries.begin() + 1, entries.end(), [&](const Entry& entry) {
                 return (read_cost += get_read_cost(entry)) > max_bytes;
               })};
    const Result<BufferList> payloads =
        co_await read_stored_payloads(source_.reader, entries, pattern_);
    CO_RETURN_IF_ERROR(payloads);
    std::vector<TransferRecord> records;
    records.reserve(entries.size());
    for (size_t index = 0; index < entries.size(); ++index) {
      records.push_back({unsent_.sort_keys[sent_count_++],
                         entries[index].make_record((*payloads)[index].view())});
    }
    co_return encode_transfer_part(records);
  }

  Runtime& runtime_;
  const AccessPattern pattern_;
  ReplicaReader source_;
  TransferRange range_;
  const SegmentList segments_;
  VersionCursor cursor_;
  KeyVersions versions_;
  size_t next_entry_index_ = 0;
  std::optional<EntryConverter> converter_;
  EntryList unsent_;
  size_t sent_count_ = 0;                 // Of `unsent_`.
  std::optional<RecordDivider> divider_;  // Of the last of those.
};

class ReplicaImport final : public Import {
 public:
  ReplicaImport(StoreContext& context, ReplicaTable& table, PendingBatches& pending, ReplicaId id,
                TransferRange range, CommitDigests own_commits, Callback<> schedule_aggregation)
      : context_(context),
        table_(table),
        pending_(pending),
        id_(id),
        range_(range),
        own_commits_(std::move(own_commits)),
        generation_(table.create_replica(id).generation),
        schedule_aggregation_(std::move(schedule_aggregation)),
        sink_(context, id.container, IoClass::kRepair),
        status_(range.slot ? table.assign_slot(id, *range.slot) : Status()) {}

  Task<Status> add_part(Buffer part) override {
    if (status_.is_ok()) status_ = co_await store_part(std::move(part));
    co_return status_;
  }

  Task<Status> install() override {
    CO_RETURN_IF_ERROR(status_);
    CO_RETURN_IF_ERROR(co_await sink_.finish());
    const bool is_full = range_.after_epoch == 0;
    const Replica& current = table_.get_replica(id_);
    const EpochNumber installed_through = current.state.installed_through;
    if (current.generation != generation_ || installed_through > range_.through_epoch ||
        (!is_full && installed_through != range_.after_epoch)) {
      co_return make_error(ErrorCode::kConflict,
                           "group {} changed during the transfer of epochs ({}, {}]", id_.group,
                           range_.after_epoch, range_.through_epoch);
    }

    Result<SegmentList> own_segments = find_omitted_segments();
    CO_RETURN_IF_ERROR(own_segments);

    if (is_full) {
      table_.clear_replica(id_);
      ReplicaState state = table_.get_replica(id_).state;
      state.loss_count = range_.loss_count;
      table_.set_state(id_, state);
    }
    table_.add_segments(id_, std::move(sink_.get_segments()[id_.group]));
    table_.add_segments(id_, *std::move(own_segments));
    table_.set_installed_through(id_, range_.through_epoch);
    table_.raise_tombstone_horizon(id_, range_.tombstone_horizon);
    pending_.discard_epochs(id_, 0, range_.through_epoch);
    schedule_aggregation_();
    table_.report_change(id_.container);
    co_return co_await table_.persist_changes();
  }

 private:
  Result<SegmentList> find_omitted_segments() const {
    SegmentList segments;
    for (const auto& [epoch, digest] : own_commits_) {
      if (epoch <= range_.omitted_after_epoch || epoch > range_.through_epoch) continue;
      const std::optional<SegmentList> matching =
          pending_.find_matching_segments(id_, epoch, digest);
      if (!matching) {
        return make_error(ErrorCode::kConflict,
                          "group {} lost batches of epoch {} during a transfer", id_.group, epoch);
      }
      segments.insert(segments.end(), matching->begin(), matching->end());
    }
    return segments;
  }

  bool has_expected_slot(const TransferRecord& transferred) const {
    const Record& record = transferred.record;
    if (!record.is_coded()) return true;
    const std::optional<Descriptor> descriptor = Descriptor::decode(record.descriptor);
    return descriptor &&
           make_slot_rotation(transferred.sort_key, *descriptor).get_slot(record.fragment_index) ==
               range_.slot;
  }

  Task<Status> admit_record(const Record& record) {
    const uint64_t byte_count =
        kObjectPrefixBytes + record.key.size() + record.region.size() + record.payload.size();
    const bool is_new_replica = table_.get_replica(id_).state.installed_through == 0;
    const SpaceUse min_use = is_new_replica ? SpaceUse::kData : SpaceUse::kCatchUp;
    if (!context_.reserve.admit_write(byte_count, std::max(min_use, classify_record(record)))) {
      const Time end_time = context_.runtime.get_time() + kShortageDuration;
      if (context_.shortage_end_time <= end_time - kAggregationRetryInterval) {
        context_.shortage_end_time = end_time;
        schedule_aggregation_();
      }
      co_return make_error(ErrorCode::kNoSpace, "no space for a transferred record of {} bytes",
                           byte_count);
    }
    co_await context_.reserve.wait_for_release();
    co_return Status();
  }

  Task<Status> store_part(Buffer part) {
    if (part.empty()) co_return Status();
    const Result<std::vector<TransferRecord>> records = decode_transfer_part(part, id_.group);
    CO_RETURN_IF_ERROR(records);
    const bool has_space = part.size() <= context_.space.get_available_bytes();
    for (const TransferRecord& transferred : *records) {
      const auto& [sort_key, record, form] = transferred;
      const size_t missing_bytes = sink_.get_missing_payload_bytes();
      const bool is_expected = form == RecordForm::kContinuation
                                   ? record.payload.size() <= missing_bytes
                                   : missing_bytes == 0;
      if (!is_expected || !is_valid_transfer_record(transferred) ||
          !has_expected_slot(transferred) || record.order.epoch <= range_.after_epoch ||
          record.order.epoch > std::min(range_.through_epoch, range_.omitted_after_epoch)) {
        co_return make_error(ErrorCode::kCorruption, "transfer of group {} has an invalid record",
                             id_.group);
      }
      if (!has_space) CO_RETURN_IF_ERROR(co_await admit_record(record));
      sink_.add_record(id_.group, sort_key, record, form);
      if (sink_.should_wait()) CO_RETURN_IF_ERROR(co_await sink_.wait_for_capacity());
    }
    co_return Status();
  }

  StoreContext& context_;
  ReplicaTable& table_;
  PendingBatches& pending_;
  const ReplicaId id_;
  const TransferRange range_;
  const CommitDigests own_commits_;
  const uint64_t generation_;
  Callback<> schedule_aggregation_;
  RecordSink sink_;
  Status status_;
};

}  // namespace

std::unique_ptr<Export> make_export(Runtime& runtime, ReplicaReader source, EpochNumber after_epoch,
                                    AccessPattern pattern, EpochNumber omittable_after_epoch,
                                    std::optional<SlotConversion> conversion) {
  return std::make_unique<ReplicaExport>(runtime, std::move(source), after_epoch, pattern,
                                         omittable_after_epoch, std::move(conversion));
}

std::unique_ptr<Import> make_import(StoreContext& context, ReplicaTable& table,
                                    PendingBatches& pending, ReplicaId id, TransferRange range,
                                    CommitDigests own_commits, Callback<> schedule_aggregation) {
  return std::make_unique<ReplicaImport>(context, table, pending, id, range, std::move(own_commits),
                                         std::move(schedule_aggregation));
}

}  // namespace epochstore::storage
