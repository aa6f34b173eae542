#include "storage/write/batch_lookup.h"

#include "common/error.h"
#include "common/lookup.h"

namespace epochstore::storage {
namespace {

class PendingLookup final : public BatchLookup {
 public:
  PendingLookup(StoreContext& context, SegmentReader& reader, PendingBatches& pending,
                GroupId group)
      : context_(context), reader_(reader), pending_(pending), group_(group) {}

  Task<Status> add_source(BatchSource source) {
    if (!source.section) {
      Result<BatchTable> table =
          co_await load_batch_table(context_, *source.segment, std::span(&group_, 1));
      check_for_damage(source, table.status());
      CO_RETURN_IF_ERROR(table);
      source.section = std::make_shared<BatchSection>(std::move((*table)[group_]));
    }
    for (size_t index = 0; const StoredBatch& batch : source.section->batches) {
      locations_[batch.key] = {sources_.size(), index++};
    }
    sources_.push_back(std::move(source));
    co_return Status();
  }

  Task<Result<std::vector<Batch>>> read_batches(std::vector<BatchKey> keys) override {
    std::map<size_t, std::vector<size_t>> indexes_by_source;
    for (const BatchKey& key : keys) {
      const Location* const location = find_or_null(locations_, key);
      if (location != nullptr) indexes_by_source[location->source].push_back(location->batch);
    }
    std::vector<Batch> batches;
    for (const auto& [source_index, indexes] : indexes_by_source) {
      const BatchSource& source = sources_[source_index];
      Result<std::vector<Batch>> found = co_await read_stored_batches(
          context_, reader_, *source.segment, group_, *source.section, indexes);
      check_for_damage(source, found.status());
      CO_RETURN_IF_ERROR(found);
      std::ranges::move(*found, std::back_inserter(batches));
    }
    co_return batches;
  }

 private:
  struct Location {
    size_t source = 0;
    size_t batch = 0;
  };

  void check_for_damage(const BatchSource& source, const Status& status) {
    if (status.code() != ErrorCode::kCorruption) return;
    pending_.forget_part(group_, *source.segment, source.section.get());
  }

  StoreContext& context_;
  SegmentReader& reader_;
  PendingBatches& pending_;
  const GroupId group_;
  std::vector<BatchSource> sources_;
  std::map<BatchKey, Location> locations_;
};

}  // namespace

Task<Result<std::unique_ptr<BatchLookup>>> make_batch_lookup(StoreContext& context,
                                                             SegmentReader& reader,
                                                             PendingBatches& pending,
                                                             ReplicaId replica, EpochNumber epoch) {
  if (pending.get_durable_digest(replica, epoch).batch_count !=
      pending.count_batches(replica, epoch)) {
    CO_RETURN_IF_ERROR(co_await pending.flush_epoch(replica.container, epoch));
  }
  auto lookup = std::make_unique<PendingLookup>(context, reader, pending, replica.group);
  for (BatchSource& source : pending.list_sources(replica, epoch)) {
    CO_RETURN_IF_ERROR(co_await lookup->add_source(std::move(source)));
  }
  co_return std::unique_ptr<BatchLookup>(std::move(lookup));
}

}  // namespace epochstore::storage
