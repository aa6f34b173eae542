#include "storage/replica_table.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"

// manifest: checksum (8 bytes, of the rest), version (4), size (4), Manifest, zeros up to a block
//           boundary
namespace epochstore::storage {
namespace {

constexpr char kManifestName[] = "MANIFEST";
constexpr char kTemporaryName[] = "MANIFEST.new";
constexpr uint32_t kStorageVersion = 1;
constexpr size_t kChecksumBytes = 8;
constexpr size_t kHeaderBytes = 16;
constexpr auto kRetryDelay = std::chrono::milliseconds(200);

Buffer encode_manifest(const disk::Manifest& manifest) {
  const size_t size = manifest.ByteSizeLong();
  Buffer file = Buffer::allocate_aligned(round_up(kHeaderBytes + size, kDiskBlockBytes));
  std::fill_n(file.data(), file.size(), 0);
  char* const body = write_fixed(write_fixed(file.data() + kChecksumBytes, kStorageVersion),
                                 static_cast<uint32_t>(size));
  manifest.SerializeToArray(body, static_cast<int>(size));
  write_fixed(file.data(), compute_hash64({file.data() + kChecksumBytes, body + size}));
  return file;
}

Result<disk::Manifest> decode_manifest(std::string_view file) {
  ByteReader reader(file);
  const auto checksum = reader.read_fixed<uint64_t>();
  const auto version = reader.read_fixed<uint32_t>();
  const std::string_view body = reader.read_bytes(reader.read_fixed<uint32_t>());
  if (reader.has_failed() ||
      checksum != compute_hash64({file.data() + kChecksumBytes, body.data() + body.size()})) {
    return make_error(ErrorCode::kCorruption, "{} fails its checksum", kManifestName);
  }
  disk::Manifest manifest;
  if (version != kStorageVersion ||
      !manifest.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                      kManifestName, version, kStorageVersion);
  }
  return manifest;
}

}  // namespace

Task<Result<disk::Manifest>> ReplicaTable::load_manifest(const std::vector<FileInfo>& files) {
  const auto file = std::ranges::find(files, kManifestName, &FileInfo::name);
  if (file == files.end()) co_return disk::Manifest();
  // After a process crash, the last rename may not be durable yet.
  CO_RETURN_IF_ERROR(co_await context_.disk.sync_directory());
  const Result<Buffer> data = co_await context_.disk.read_file(kManifestName, 0, file->size);
  CO_RETURN_IF_ERROR(data);
  Result<disk::Manifest> manifest = decode_manifest(data->view());
  if (manifest.status().code() != ErrorCode::kCorruption) co_return manifest;
  context_.count_event("storage_damaged_manifests_total");
  context_.runtime.log(LogLevel::kError, "{}; all replicas will be copied from peers",
                       manifest.status().message());
  co_return disk::Manifest();
}

const Replica& ReplicaTable::get_replica(ReplicaId id) const {
  static const Replica kEmptyReplica;
  const auto position = replicas_.find(id);
  return position != replicas_.end() ? position->second : kEmptyReplica;
}

Replica& ReplicaTable::change_replica(ReplicaId id) {
  Replica& replica = replicas_[id];
  if (replica.generation == 0) renew_generation(replica);
  is_dirty_ = true;
  start_persisting();
  return replica;
}

void ReplicaTable::drop_replica(ReplicaId id) {
  if (!replicas_.contains(id)) return;
  change_replica(id);
  replicas_.erase(id);
}

void ReplicaTable::check_for_damage(ReplicaId id, uint64_t generation, const Status& status) {
  const auto position = replicas_.find(id);
  if (status.code() != ErrorCode::kCorruption || position == replicas_.end() ||
      position->second.generation != generation ||
      std::exchange(position->second.state.is_damaged, true)) {
    return;
  }
  context_.count_event("storage_damaged_replicas_total");
  context_.runtime.log(LogLevel::kError, "group {} of container {} is damaged: {}", id.group,
                       id.container, status.message());
  report_change(id.container);
}

void ReplicaTable::release_file(ReleasedFile file) {
  released_files_.push_back(std::move(file));
  start_persisting();
}

void ReplicaTable::report_change(ContainerId container) {
  changed_containers_.insert(container);
  if (change_timer_) return;
  change_timer_ = context_.runtime.start_timer({}, [this] {
    change_timer_.reset();
    for (const ContainerId changed : std::exchange(changed_containers_, {})) {
      if (context_.options.on_change) context_.options.on_change(changed);
    }
  });
}

Task<Status> ReplicaTable::persist_changes() {
  Completion<Status> completion;
  waiters_.emplace_back(completion.make_callback());
  start_persisting();
  co_return co_await completion;
}

void ReplicaTable::start() {
  is_dirty_ = false;
  tasks_.spawn(run_persistence());
}

void ReplicaTable::start_persisting() {
  if (!std::exchange(is_persisting_, true)) tasks_.spawn(run_persistence());
}

Task<> ReplicaTable::run_persistence() {
  co_await context_.runtime.sleep_for({});
  while (is_dirty_ || !released_files_.empty() || !waiters_.empty()) {
    std::vector<ReleasedFile> files = std::exchange(released_files_, {});
    std::vector<Callback<Status>> waiters = std::exchange(waiters_, {});
    Status status;
    if (std::exchange(is_dirty_, false)) status = co_await write_manifest();
    if (!status.is_ok()) {
      context_.count_event("storage_failed_manifest_writes_total");
      context_.runtime.log(LogLevel::kWarning, "{}", status.to_string());
      is_dirty_ = true;
      // The durable manifest needs no file that was never installed, and a full disk needs space.
      const auto kept =
          std::ranges::partition(files, std::logical_not(), &ReleasedFile::was_installed);
      released_files_.insert(released_files_.end(), kept.begin(), kept.end());
      files.erase(kept.begin(), kept.end());
    }
    for (Callback<Status>& waiter : waiters) waiter(status);
    co_await delete_files(std::move(files));
    if (!status.is_ok()) co_await context_.runtime.sleep_for(kRetryDelay);
  }
  is_persisting_ = false;
}

disk::Manifest ReplicaTable::make_manifest() const {
  disk::Manifest manifest;
  manifest.set_next_segment_id(context_.next_segment_id);
  std::map<uint64_t, const Segment*> segments;
  for (const auto& [id, replica] : replicas_) {
    disk::Manifest::Replica& stored = *manifest.add_replicas();
    stored.set_container(id.container.value);
    stored.set_group(id.group.value);
    stored.set_installed_through(replica.state.installed_through);
    stored.set_tombstone_horizon(replica.tombstone_horizon);
    for (const auto& segment : replica.segments) {
      stored.add_segments(segment->info.id());
      segments.emplace(segment->info.id(), segment.get());
    }
  }
  for (const auto& [id, segment] : segments) {
    disk::Manifest::Segment& stored = *manifest.add_segments();
    *stored.mutable_info() = segment->info;
    stored.set_has_pending_batches(segment->pending_group_count != 0);
  }
  return manifest;
}

Task<Status> ReplicaTable::write_manifest() {
  const uint64_t generation_limit = next_generation_;
  const disk::Manifest manifest = make_manifest();
  const Buffer file = encode_manifest(manifest);
  Disk& disk = context_.disk;
  CO_RETURN_IF_ERROR(co_await disk.create_file(kTemporaryName));
  context_.written_bytes += static_cast<double>(file.size());
  CO_RETURN_IF_ERROR(co_await disk.write_file(kTemporaryName, 0, file));
  CO_RETURN_IF_ERROR(co_await disk.sync_file(kTemporaryName));
  CO_RETURN_IF_ERROR(co_await disk.rename_file(kTemporaryName, kManifestName));
  CO_RETURN_IF_ERROR(co_await disk.sync_directory());

  for (const disk::Manifest::Replica& stored : manifest.replicas()) {
    const auto position =
        replicas_.find({ContainerId(stored.container()), GroupId(stored.group())});
    if (position == replicas_.end() || position->second.generation >= generation_limit) continue;
    if (std::exchange(position->second.state.durable_through, stored.installed_through()) !=
        stored.installed_through()) {
      report_change(position->first.container);
    }
  }
  co_return Status();
}

Task<> ReplicaTable::delete_files(std::vector<ReleasedFile> files) {
  for (const ReleasedFile& file : files) {
    Status status = co_await context_.disk.remove_file(file.name);
    if (status.code() == ErrorCode::kNotFound) {
      // An abandoned writer's creation of the file may still be in flight.
      co_await context_.runtime.sleep_for(kRetryDelay);
      status = co_await context_.disk.remove_file(file.name);
    }
    context_.used_bytes -= file.size;
    if (status.is_ok()) context_.count_event("storage_deleted_segments_total");
  }
  if (!files.empty()) co_await context_.measure_space();
}

}  // namespace epochstore::storage
