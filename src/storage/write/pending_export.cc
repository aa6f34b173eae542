#include "storage/write/pending_export.h"

#include "common/error.h"

namespace epochstore::storage {
namespace {

// Bounds the duration of a part for a target that lacks few batches.
constexpr size_t kMaxSourcesPerPart = 16;

}  // namespace

Task<Result<BufferList>> PendingExport::read_part(size_t max_bytes) {
  BufferList encodings;
  for (size_t memory_bytes = 0, source_count = 0;
       !is_finished() && memory_bytes < max_bytes && source_count < kMaxSourcesPerPart;
       ++source_count) {
    if (!source_.section || next_batch_index_ == source_.section->batches.size()) {
      CO_RETURN_IF_ERROR(co_await open_next_source());
    }
    const std::vector<size_t> indexes = take_batch_indexes(max_bytes, memory_bytes);
    const Result<std::vector<Batch>> batches = co_await read_stored_batches(
        context_, reader_, *source_.segment, group_, *source_.section, indexes);
    if (batches.status().code() == ErrorCode::kCorruption) handlers_.on_damage(source_);
    CO_RETURN_IF_ERROR(batches);
    for (const Batch& batch : *batches) encodings.push_back(batch.bytes);
  }
  co_return encodings;
}

Task<Status> PendingExport::open_next_source() {
  std::optional<BatchSource> next =
      handlers_.find_next_source(source_.segment ? source_.segment->info.id() : 0);
  if (!next) {
    co_return make_error(ErrorCode::kUnavailable, "group {} has discarded pending batches", group_);
  }
  source_ = *std::move(next);
  next_batch_index_ = 0;
  if (source_.section) co_return Status();
  Result<BatchTable> table = co_await load_batch_table(context_, *source_.segment, group_);
  if (table.status().code() == ErrorCode::kCorruption) handlers_.on_damage(source_);
  CO_RETURN_IF_ERROR(table);
  source_.section = std::make_shared<BatchSection>(std::move((*table)[group_]));
  co_return Status();
}

std::vector<size_t> PendingExport::take_batch_indexes(size_t max_bytes, size_t& memory_bytes) {
  std::vector<size_t> indexes;
  const std::vector<StoredBatch>& batches = source_.section->batches;
  for (; next_batch_index_ < batches.size() && memory_bytes < max_bytes; ++next_batch_index_) {
    const StoredBatch& batch = batches[next_batch_index_];
    if (!remaining_keys_.erase_range({batch.key, batch.key.sequence})) continue;
    indexes.push_back(next_batch_index_);
    memory_bytes += batch.packed_entry_count == 0
                        ? std::max<size_t>(batch.size, kDiskBlockBytes)
                        : batch.size + batch.packed_entry_count * sizeof(Entry);
  }
  return indexes;
}

}  // namespace epochstore::storage
