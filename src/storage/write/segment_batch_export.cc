#include "storage/write/segment_batch_export.h"

#include "common/error.h"
#include "storage/coding/batch_converter.h"
#include "storage/write/batch_range_set.h"

namespace epochstore::storage {
namespace {

// Bounds the duration of a part for a target that lacks few batches.
constexpr size_t kMaxSegmentsPerPart = 16;

class SegmentBatchExport final : public BatchExport {
 public:
  SegmentBatchExport(StoreContext& context, SegmentReader& reader, PendingBatches& pending,
                     InstalledBatches& installed, ContainerId container, const PeerAccess& peers)
      : context_(context),
        reader_(reader),
        pending_(pending),
        installed_(installed),
        container_(container),
        peers_(peers) {}

  void select_batches(const BatchSelection& selection,
                      std::span<const BatchRange> excluded_ranges) override {
    EPOCHSTORE_CHECK(!has_started_);
    Filter& filter = filters_[{selection.epoch, selection.group}];
    filter.selection = selection;
    for (const BatchRange& range : excluded_ranges) filter.excluded_keys.insert_range(range);
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    peers_.policy.traffic_class = traffic_class;
  }

  bool is_finished() const override {
    return has_started_ && unread_segments_.empty() && unsent_batches_.empty();
  }

  uint64_t count_released_bytes() const override {
    uint64_t byte_count = 0;
    for (const auto& [key, unread] : unread_segments_) {
      byte_count += installed_.get_table().count_released_bytes(*unread.segment);
    }
    return byte_count;
  }

  Task<Result<BufferList>> read_part(size_t max_bytes) override {
    if (!std::exchange(has_started_, true)) CO_RETURN_IF_ERROR(co_await collect_segments());
    if (unsent_batches_.empty()) CO_RETURN_IF_ERROR(co_await read_next_batches(max_bytes));
    co_return co_await take_encodings(max_bytes);
  }

  std::vector<FragmentShortage> take_shortages() override { return std::exchange(shortages_, {}); }

 private:
  struct Filter {
    BatchSelection selection;
    BatchRangeSet excluded_keys;
    bool has_shortage = false;
  };
  struct UnreadSegment {
    std::shared_ptr<Segment> segment;
    std::map<GroupId, std::shared_ptr<const BatchSection>> sections;  // Null until it is loaded.
    size_t next_batch_index = 0;                                      // In the first section.
  };
  struct UnsentBatch {
    std::shared_ptr<Segment> segment;
    Batch batch;
    SlotSet silent_slots;  // Of its failed conversion.
  };

  Filter& get_filter(const Batch& batch) {
    return filters_.at({batch.header.epoch, batch.header.group});
  }

  Task<Status> read_next_batches(size_t max_bytes) {
    for (size_t memory_bytes = 0, segment_count = 0;
         !unread_segments_.empty() && memory_bytes < max_bytes &&
         segment_count < kMaxSegmentsPerPart;
         ++segment_count) {
      UnreadSegment& unread = unread_segments_.begin()->second;
      CO_RETURN_IF_ERROR(co_await load_sections(unread));
      std::vector<Task<Result<std::vector<Batch>>>> reads;
      while (!unread.sections.empty() && memory_bytes < max_bytes) {
        const auto [group, section] = *unread.sections.begin();
        reads.push_back(read_batches({unread.segment, section}, group,
                                     take_batch_indexes(unread, max_bytes, memory_bytes)));
      }
      for (auto& batches : co_await wait_for_all(std::move(reads))) {
        CO_RETURN_IF_ERROR(batches);
        for (Batch& batch : *batches) unsent_batches_.push_back({unread.segment, std::move(batch)});
      }
      if (unread.sections.empty()) unread_segments_.erase(unread_segments_.begin());
    }
    co_return Status();
  }

  // The target's fragments can be far larger than the source's, so some batches can remain.
  Task<Result<BufferList>> take_encodings(size_t max_bytes) {
    std::vector<Task<Result<Buffer>>> conversions;
    for (size_t byte_count = 0;
         conversions.size() < unsent_batches_.size() && byte_count < max_bytes;) {
      auto& [segment, batch, silent_slots] = unsent_batches_[conversions.size()];
      const uint32_t slot = get_filter(batch).selection.slot.value_or(batch.slot);
      byte_count += estimate_converted_bytes(batch, slot);
      // The target lacks these batches.
      const PeerAccess peers{peers_.loader, {peers_.policy.traffic_class, /*avoided_slot=*/slot}};
      conversions.push_back(convert_batch(peers, *segment, batch, slot, silent_slots));
    }
    BufferList encodings;
    for (const Result<Buffer>& encoding : co_await wait_for_all(std::move(conversions))) {
      if (encoding.status().code() == ErrorCode::kCorruption) co_return encoding.status();
      const UnsentBatch& unsent = unsent_batches_.front();
      if (encoding.is_ok()) {
        encodings.push_back(*encoding);
      } else if (!std::exchange(get_filter(unsent.batch).has_shortage, true)) {
        const BatchHeader& header = unsent.batch.header;
        shortages_.push_back({header.epoch, header.group, unsent.silent_slots});
      }
      unsent_batches_.pop_front();
    }
    std::erase_if(unsent_batches_, [this](const UnsentBatch& unsent) {
      return get_filter(unsent.batch).has_shortage;
    });
    co_return encodings;
  }

  Task<Status> collect_segments() {
    for (const auto& [key, filter] : filters_) {
      const auto [epoch, group] = key;
      const ReplicaId replica{container_, group};
      CO_RETURN_IF_ERROR(co_await pending_.flush_replica(replica, epoch));
      std::vector<BatchSource> sources = pending_.list_sources(replica, epoch);
      if (sources.empty()) sources = installed_.list_sources(replica, epoch);
      for (BatchSource& source : sources) {
        UnreadSegment& unread = unread_segments_[{epoch, source.segment->info.id()}];
        unread.segment = std::move(source.segment);
        unread.sections[group] = std::move(source.section);
      }
    }
    co_return Status();
  }

  Task<Status> load_sections(UnreadSegment& unread) {
    std::vector<GroupId> groups;
    for (const auto& [group, section] : unread.sections) {
      if (!section) groups.push_back(group);
    }
    if (groups.empty()) co_return Status();
    Result<BatchTable> table = co_await load_batch_table(context_, *unread.segment, groups);
    for (const GroupId group : groups) check_for_damage({unread.segment}, group, table.status());
    CO_RETURN_IF_ERROR(table);
    for (const GroupId group : groups) {
      unread.sections[group] = std::make_shared<BatchSection>(std::move((*table)[group]));
    }
    co_return Status();
  }

  // Takes selected batches of the first section until `memory_bytes` reaches `max_bytes`, and
  // removes the section at its end.
  std::vector<size_t> take_batch_indexes(UnreadSegment& unread, size_t max_bytes,
                                         size_t& memory_bytes) const {
    const auto& [group, section] = *unread.sections.begin();
    const Filter& filter = filters_.at({unread.segment->info.batch_epoch(), group});
    std::vector<size_t> indexes;
    size_t& index = unread.next_batch_index;
    for (; index < section->batches.size() && memory_bytes < max_bytes; ++index) {
      const StoredBatch& batch = section->batches[index];
      if (filter.has_shortage || !filter.selection.is_in_share(batch.key) ||
          filter.excluded_keys.contains_key(batch.key)) {
        continue;
      }
      indexes.push_back(index);
      memory_bytes += batch.packed_entry_count == 0
                          ? std::max<size_t>(batch.size, kDiskBlockBytes)
                          : batch.size + batch.packed_entry_count * sizeof(Entry);
    }
    if (index == section->batches.size()) {
      unread.sections.erase(unread.sections.begin());
      index = 0;
    }
    return indexes;
  }

  Task<Result<std::vector<Batch>>> read_batches(BatchSource source, GroupId group,
                                                std::vector<size_t> indexes) {
    Result<std::vector<Batch>> batches = co_await read_stored_batches(
        context_, reader_, *source.segment, group, *source.section, indexes);
    check_for_damage(source, group, batches.status());
    co_return batches;
  }

  // Damage can be in bytes that no view needs, so it does not flag an installed replica.
  void check_for_damage(const BatchSource& source, GroupId group, const Status& status) {
    if (status.code() != ErrorCode::kCorruption) return;
    pending_.forget_part(group, *source.segment, source.section.get());
    installed_.forget_epoch({container_, group}, source.segment->info.batch_epoch());
  }

  StoreContext& context_;
  SegmentReader& reader_;
  PendingBatches& pending_;
  InstalledBatches& installed_;
  const ContainerId container_;
  PeerAccess peers_;
  std::map<std::pair<EpochNumber, GroupId>, Filter> filters_;
  bool has_started_ = false;
  std::map<std::pair<EpochNumber, uint64_t /*segment id*/>, UnreadSegment> unread_segments_;
  std::deque<UnsentBatch> unsent_batches_;
  std::vector<FragmentShortage> shortages_;
};

}  // namespace

std::unique_ptr<BatchExport> make_batch_export(StoreContext& context, SegmentReader& reader,
                                               PendingBatches& pending, InstalledBatches& installed,
                                               ContainerId container, PeerAccess peers) {
  return std::make_unique<SegmentBatchExport>(context, reader, pending, installed, container,
                                              peers);
}

}  // namespace epochstore::storage
