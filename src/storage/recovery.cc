#include "storage/recovery.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "protocol/data/checked_update.h"
#include "protocol/data/placement.h"
#include "runtime/disk/read_retry.h"
#include "storage/format/segment_name.h"
#include "storage/write/batch_reader.h"
#include "storage/write/segment_scan.h"

namespace epochstore::storage {
namespace {

struct Recovery {
  StoreContext& context;
  ReplicaTable& table;
  SegmentReader& reader;
  PendingBatches& pending;
};

Task<Status> append_index(StoreContext& context, Segment& segment, IndexBuilder& builder) {
  const uint64_t offset = round_up(segment.get_size(), kDiskBlockBytes);
  const std::string index = builder.encode_index(offset, segment.info);
  const Buffer data = Buffer::allocate_aligned(round_up(index.size(), kDiskBlockBytes));
  std::fill(std::ranges::copy(index, data.data()).out, data.data() + data.size(), 0);
  segment.set_size(offset + data.size());
  context.written_bytes += static_cast<double>(data.size());
  context.count_event("storage_reindexed_segments_total");
  CO_RETURN_IF_ERROR(co_await context.disk.write_file(segment.get_name(), offset, {data}));
  co_return co_await context.disk.sync_file(segment.get_name());
}

void subtract_batch(const Batch& batch, BatchSection& section) {
  section.digest.remove_hash(batch.hash);
  for (RecordReader reader(batch); reader.read_next();) {
    const Record& record = reader.get_record();
    if (!is_checked_record(record)) continue;
    const std::string name = make_checked_update(record).first;
    const auto update = std::ranges::find_if(section.catalog_updates, [&](const auto& other) {
      return other.second.order == record.order && other.first == name;
    });
    if (update != section.catalog_updates.end()) section.catalog_updates.erase(update);
  }
}

// A batch that was forgotten and appended again can be in two segments. The table has no hash per
// batch, so this reads the duplicates.
Task<Status> subtract_duplicates(Recovery& recovery, const Segment& segment, GroupId group,
                                 BatchSection& section) {
  const ContainerId container(segment.info.container());
  std::vector<size_t> indexes;
  size_t byte_count = 0;
  for (size_t index = 0; index < section.batches.size(); ++index) {
    const StoredBatch& stored = section.batches[index];
    if (recovery.pending.has_batch({container, segment.info.batch_epoch(), group, stored.key})) {
      indexes.push_back(index);
      byte_count += stored.size;
    }
    if (byte_count < kScanWindowBytes && index + 1 < section.batches.size()) continue;
    const Result<std::vector<Batch>> batches = co_await read_stored_batches(
        recovery.context, recovery.reader, segment, group, section, indexes);
    CO_RETURN_IF_ERROR(batches);
    for (const Batch& batch : *batches) subtract_batch(batch, section);
    indexes.clear();
    byte_count = 0;
  }
  co_return Status();
}

// Returns whether the batches of `section` can be pending. A segment that other groups keep alive
// can have batches of a slot that the replica had before it was dropped. A replica without a slot
// takes that of `section`.
bool claim_section(Recovery& recovery, const Segment& segment, GroupId group,
                   const BatchSection& section) {
  const ReplicaId id{ContainerId(segment.info.container()), group};
  return segment.info.batch_epoch() > recovery.table.get_replica(id).state.installed_through &&
         (!section.slot || recovery.table.assign_slot(id, *section.slot).is_ok());
}

// Whether `status` is that of a checksum mismatch or a bad sector.
Task<bool> is_damage(StoreContext& context, Status status) {
  if (status.code() != ErrorCode::kIoError) co_return status.code() == ErrorCode::kCorruption;
  if (!context.recovery_sync_status.is_ok()) co_return false;  // The error may be temporary.
  co_return co_await ManifestFile::can_read_any_file(context.disk);
}

// Registers the batches of a durable segment that are neither installed nor already pending.
Task<Status> register_batches(Recovery& recovery, std::shared_ptr<Segment> segment,
                              BatchTable batches) {
  for (auto& [group, section] : batches) {
    if (!claim_section(recovery, *segment, group, section)) continue;
    const Digest digest = section.digest;
    const Status status = co_await subtract_duplicates(recovery, *segment, group, section);
    if (co_await is_damage(recovery.context, status)) {
      recovery.pending.add_damaged_batches(segment, group, digest);
      continue;
    }
    CO_RETURN_IF_ERROR(status);
    if (section.digest.batch_count == 0) continue;
    recovery.context.runtime.get_metrics().increment(
        "storage_recovered_batches_total", static_cast<double>(section.digest.batch_count));
    recovery.pending.add_recovered_batches(segment, group, std::move(section));
  }
  if (segment->has_pending_groups()) recovery.table.list_pending_segment(segment);
  co_return Status();
}

// Only a salvage reads these batches.
void register_damaged_batches(Recovery& recovery, const std::shared_ptr<Segment>& segment,
                              const BatchTable& batches) {
  recovery.context.runtime.log(LogLevel::kWarning, "{} is torn or damaged; only a salvage reads it",
                               segment->get_name());
  for (const auto& [group, section] : batches) {
    if (!claim_section(recovery, *segment, group, section)) continue;
    recovery.pending.add_damaged_batches(segment, group, section.digest);
  }
}

// Recovers the pending batches of a segment that the manifest lists, which is therefore durable.
Task<Status> recover_listed_segment(Recovery& recovery, std::shared_ptr<Segment> segment) {
  StoreContext& context = recovery.context;
  const disk::SegmentInfo& info = segment->info;
  if (segment->get_size() < info.directory_offset() + info.directory_size()) co_return Status();
  if (info.batch_table_size() != 0) {
    Result<BatchTable> table = co_await load_batch_table(context, *segment);
    for (int count = 1; count < kMaxReadAttemptCount && !table.is_ok(); ++count) {
      table = co_await load_batch_table(context, *segment);
    }
    if (table.is_ok()) co_return co_await register_batches(recovery, segment, *std::move(table));
    if (!co_await is_damage(context, table.status())) co_return table.status();
    segment->info.clear_batch_table_size();
  }
  Result<ScanResult> scan = co_await scan_segment(context, segment);
  CO_RETURN_IF_ERROR(scan);
  if (scan->index.get_entry_count() == info.entry_count()) {
    co_return co_await register_batches(recovery, segment, std::move(scan->table));
  }
  // With a damaged or packed batch, the index has records that the scan's digests do not cover.
  const auto digests = co_await load_digest_copy(context, *segment, info);
  CO_RETURN_IF_ERROR(digests);
  if (*digests) register_damaged_batches(recovery, segment, **digests);
  if (segment->has_pending_groups()) recovery.table.list_pending_segment(segment);
  co_return Status();
}

// Makes an index of the scanned batches durable. One that the file already has needs no space, so a
// full disk cannot lose batches that were reported as durable. In format version 3 it directly
// follows them; one that an earlier restart appended ends the file.
Task<Status> restore_index(StoreContext& context, Segment& segment, ScanResult& scan) {
  const uint64_t appended_bytes =
      round_up(scan.index.encode_index(scan.end_offset, segment.info).size(), kDiskBlockBytes);
  const uint64_t appended_offset =
      std::max(segment.get_size(), scan.end_offset + appended_bytes) - appended_bytes;
  const std::array candidates{std::pair(IndexVersion::k3, scan.end_offset),
                              std::pair(IndexVersion::k4, appended_offset)};
  for (const auto& [version, offset] : candidates) {
    const std::string index = IndexEncoder(scan.index, version).finish(offset, segment.info);
    const Result<Buffer> stored_index =
        co_await context.disk.read_file(segment.get_name(), offset, index.size());
    CO_RETURN_IF_ERROR(stored_index);
    if (stored_index->view() == index) co_return Status();
  }
  co_return co_await append_index(context, segment, scan.index);
}

size_t count_batches(const BatchTable& table) {
  size_t batch_count = 0;
  for (const auto& [group, section] : table) batch_count += section.digest.batch_count;
  return batch_count;
}

Task<bool> is_read_only(StoreContext& context) {
  if (!context.recovery_sync_status.is_ok()) co_return true;
  const Result<DiskSpace> space = co_await context.disk.get_space();
  co_return space.is_ok() && space->is_read_only;
}

// Recovers a segment of batches that the manifest does not list.
Task<Status> recover_segment(Recovery& recovery, std::shared_ptr<Segment> segment) {
  StoreContext& context = recovery.context;
  // A failed sync can discard blocks, which the scan must see.
  context.record_recovery_sync(co_await context.disk.sync_file(segment->get_name()));
  Result<ScanResult> scan = co_await scan_segment(context, segment);
  CO_RETURN_IF_ERROR(scan);
  if (std::optional<Trailer>& trailer = scan->trailer) {
    segment->info = std::move(trailer->info);
    scan->table = std::move(trailer->table);
  } else {
    auto found = co_await search_trailer(context, *segment, scan->end_offset);
    CO_RETURN_IF_ERROR(found);
    if (std::optional<Trailer>& unverified = *found;
        unverified && count_batches(unverified->table) > count_batches(scan->table)) {
      // The segment was either torn, or damaged after it was certified. In the second case, its
      // intact extents can be the last copy of committed data.
      segment->info = std::move(unverified->info);
      segment->mark_durable();
      register_damaged_batches(recovery, segment, unverified->table);
      co_return Status();
    }
    if (scan->table.empty()) co_return Status();
    const Status status = co_await restore_index(context, *segment, *scan);
    // The server must start on a full disk. Without an index, the segment was never durable.
    if (status.code() == ErrorCode::kNoSpace) co_return Status();
    if (!status.is_ok() && co_await is_read_only(context)) {
      // The file stays for a restart on a writable disk, until its epoch is decided.
      for (const auto& [group, section] : scan->table) {
        recovery.pending.add_damaged_batches(segment, group, Digest());
      }
      co_return Status();
    }
    CO_RETURN_IF_ERROR(status);
  }
  segment->mark_durable();
  co_return co_await register_batches(recovery, segment, std::move(scan->table));
}

// Returns the manifest's segments by id. A missing or short file damages the replicas that use it.
Result<std::map<uint64_t, std::shared_ptr<Segment>>> restore_replicas(
    StoreContext& context, ReplicaTable& table, const disk::Manifest& manifest,
    const std::vector<FileInfo>& files) {
  std::map<uint64_t, std::shared_ptr<Segment>> segments;
  for (const disk::Manifest::Segment& stored : manifest.segments()) {
    const auto segment = std::make_shared<Segment>(context, stored.info());
    const auto file = std::ranges::lower_bound(files, segment->get_name(), {}, &FileInfo::name);
    if (file != files.end() && file->name == segment->get_name()) segment->set_size(file->size);
    segment->mark_durable();
    segments[stored.info().id()] = segment;
  }
  for (const disk::Manifest::Replica& stored : manifest.replicas()) {
    const ReplicaId id{ContainerId(stored.container()), GroupId(stored.group())};
    const Replica& replica = table.create_replica(id);
    const EpochNumber durable_through =
        context.recovery_sync_status.is_ok() ? stored.installed_through() : 0;
    table.set_state(
        id, {stored.installed_through(), durable_through, stored.is_damaged(),
             stored.has_slot() ? std::optional(stored.slot()) : std::nullopt, stored.loss_count()});
    table.raise_tombstone_horizon(id, stored.tombstone_horizon());
    for (const uint64_t segment_id : stored.segments()) {
      if (!segments.contains(segment_id)) {
        return make_error(ErrorCode::kCorruption, "the manifest does not describe segment {}",
                          segment_id);
      }
      table.add_segments(id, {segments.at(segment_id)});
      const Segment& segment = *replica.segments.back();
      if (segment.get_size() >= segment.info.directory_offset() + segment.info.directory_size()) {
        continue;
      }
      table.check_for_damage(
          id, replica.generation,
          make_error(ErrorCode::kCorruption, "{} is missing or truncated", segment.get_name()));
    }
  }
  return segments;
}

// Frees what a crash has left preallocated, or storage format 4 has left of a reused file.
Task<> truncate_unused_bytes(StoreContext& context, Segment& segment) {
  const disk::SegmentInfo& info = segment.info;
  if (!segment.is_durable() || (info.batch_epoch() != 0 && info.batch_table_size() == 0)) co_return;
  // The trailer ends with a SegmentInfo of less than a block.
  const uint64_t max_size = round_up(segment.get_end_offset(), kDiskBlockBytes) + kDiskBlockBytes;
  if (segment.get_size() <= max_size) co_return;
  // After a failure, the bytes are freed with the file.
  const Status status = co_await context.disk.resize_file(segment.get_name(), max_size);
  if (status.is_ok()) segment.set_size(max_size);
}

}  // namespace

Task<Status> recover_store(StoreContext& context, ReplicaTable& table, SegmentReader& reader,
                           PendingBatches& pending, IndexCopier& index_copier) {
  const Result<std::vector<FileInfo>> files = co_await context.disk.list_files();
  CO_RETURN_IF_ERROR(files);
  const Result<disk::Manifest> manifest = co_await table.load_manifest(*files);
  CO_RETURN_IF_ERROR(manifest);
  context.segment_ids.advance_to(manifest->next_segment_id());
  const auto segments = restore_replicas(context, table, *manifest, *files);
  CO_RETURN_IF_ERROR(segments);

  SegmentList unnamed_segments;
  for (const FileInfo& file : *files) {
    const std::optional<disk::SegmentInfo> info = parse_segment_name(file.name);
    if (!info) continue;
    context.segment_ids.advance_to(info->id() + 1);
    const auto named = segments->find(info->id());
    if (named != segments->end() && named->second->get_name() == file.name) continue;
    unnamed_segments.push_back(std::make_shared<Segment>(context, *info));
    unnamed_segments.back()->set_size(file.size);
  }

  Recovery recovery{context, table, reader, pending};
  for (const disk::Manifest::Segment& stored : manifest->segments()) {
    if (!stored.has_pending_batches()) continue;
    CO_RETURN_IF_ERROR(co_await recover_listed_segment(recovery, segments->at(stored.info().id())));
  }
  const std::set<uint64_t> released_ids(manifest->released_segments().begin(),
                                        manifest->released_segments().end());
  for (const std::shared_ptr<Segment>& segment : unnamed_segments) {
    if (segment->info.batch_epoch() == 0 || released_ids.contains(segment->info.id())) continue;
    CO_RETURN_IF_ERROR(co_await recover_segment(recovery, segment));
  }
  context.record_recovery_sync(co_await context.disk.sync_directory());
  for (const auto& [id, segment] : *segments) co_await truncate_unused_bytes(context, *segment);
  for (const auto& segment : unnamed_segments) co_await truncate_unused_bytes(context, *segment);
  index_copier.recover_files(*files);
  co_await context.space.measure_file_system();

  // A crash may have undone or preceded the punching.
  for (const auto& [id, segment] : *segments) segment->release_holes();

  // Only now may segments be released and the manifest rewritten: a failure above changes nothing.
  table.start();
  index_copier.start();
  co_return Status();
}

}  // namespace epochstore::storage
