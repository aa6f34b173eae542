#include "storage/manifest/replica_table.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "common/error.h"
#include "common/lookup.h"
#include "storage/format/hole_map.h"
#include "storage/format/segment_name.h"

namespace epochstore::storage {
namespace {

// A restart scans the files that a power loss brings back, which matters only for large ones.
constexpr uint64_t kMinSyncedDeletionBytes = uint64_t{1} << 20;
// A commit changes the metadata of every server, and must not cost a sync where it wrote nothing.
constexpr auto kMetadataDelay = std::chrono::seconds(1);
// The verifications of a container's replicas share one read of the manifest files.
constexpr auto kVerificationDelay = std::chrono::seconds(1);
// Beyond this many failed deletions, the next restart deletes the files.
constexpr size_t kMaxUndeletedFileCount = size_t{1} << 17;
constexpr auto kPunchRetryDelay = std::chrono::minutes(60);
constexpr auto kRetryDelay = std::chrono::milliseconds(200);

// By compression. Holes are taken to have had the mean ratio.
uint64_t estimate_saved_bytes(const Segment& segment) {
  const double stored_fraction =
      static_cast<double>(segment.get_stored_bytes()) /
      static_cast<double>(std::max<uint64_t>(segment.get_end_offset(), 1));
  return static_cast<uint64_t>(stored_fraction * static_cast<double>(segment.info.saved_bytes()));
}

void count_deletion(const StoreContext& context, std::string_view file_name) {
  if (file_name.ends_with(kSegmentSuffix)) context.count_event("storage_deleted_segments_total");
}

void add_segment_entry(disk::SegmentInfo info, bool has_pending_batches, disk::Manifest& manifest) {
  disk::Manifest::Segment& stored = *manifest.add_segments();
  *stored.mutable_info() = std::move(info);
  stored.set_has_pending_batches(has_pending_batches);
}

void add_metadata_entry(const std::string& key, const std::string& value,
                        disk::Manifest& manifest) {
  disk::Manifest::Metadata& stored = *manifest.add_metadata();
  stored.set_key(key);
  stored.set_value(value);
}

// Omits the segments.
void encode_replica_state(ReplicaId id, const Replica& replica, disk::Manifest::Replica& stored) {
  stored.set_container(id.container.value);
  stored.set_group(id.group.value);
  stored.set_installed_through(replica.state.installed_through);
  stored.set_tombstone_horizon(replica.tombstone_horizon);
  stored.set_is_damaged(replica.state.is_damaged);
  stored.set_loss_count(replica.state.loss_count);
  if (replica.state.slot) stored.set_slot(*replica.state.slot);
}

}  // namespace

Task<Result<disk::Manifest>> ReplicaTable::load_manifest(const std::vector<FileInfo>& files) {
  Result<disk::Manifest> manifest = co_await manifest_file_.load_manifest(files);
  CO_RETURN_IF_ERROR(manifest);
  recovered_files_ = files;
  for (const auto& entry : manifest->metadata()) metadata_[entry.key()] = entry.value();
  co_return manifest;
}

void ReplicaTable::set_metadata(const std::string& key, std::string value) {
  if (value.empty()) {
    if (metadata_.erase(key) == 0) return;
  } else {
    std::string& stored_value = metadata_[key];
    if (stored_value == value) return;
    stored_value = std::move(value);
  }
  changes_.metadata_keys.insert(key);
  if (metadata_timer_) return;
  metadata_timer_ = context_.runtime.start_timer(kMetadataDelay, [this] {
    is_dirty_ = true;
    start_persisting();
  });
}

const Replica& ReplicaTable::get_replica(ReplicaId id) const {
  static const Replica kEmptyReplica;
  const auto* const groups = find_or_null(replica_index_, id.container.value);
  const auto* const replica = groups != nullptr ? find_or_null(*groups, id.group.value) : nullptr;
  return replica != nullptr ? **replica : kEmptyReplica;
}

uint64_t ReplicaTable::count_released_bytes(const Segment& segment) const {
  if (segment.has_pending_groups()) return 0;
  const auto* const installed =
      find_or_null(get_segments(ContainerId(segment.info.container())), segment.info.id());
  const uint64_t byte_count = segment.get_stored_bytes();
  return byte_count - std::min(byte_count, installed ? installed->segment->get_stored_bytes() : 0);
}

uint64_t ReplicaTable::count_released_bytes(const SegmentList& segments) const {
  uint64_t byte_count = 0;
  for (const auto& segment : segments) byte_count += count_released_bytes(*segment);
  return byte_count;
}

const InstalledSegments& ReplicaTable::get_segments(ContainerId container) const {
  static const InstalledSegments kNoSegments;
  const auto position = segments_.find(container);
  return position != segments_.end() ? position->second : kNoSegments;
}

SegmentBytes ReplicaTable::get_segment_bytes(ContainerId container) const {
  const SegmentBytes* const bytes = find_or_null(segment_bytes_, container);
  return bytes != nullptr ? *bytes : SegmentBytes();
}

void ReplicaTable::update_byte_counts(InstalledSegment& installed) {
  const Segment& segment = *installed.segment;
  SegmentBytes bytes;
  if (installed.replica_count != 0) {
    bytes.unpadded_bytes = segment.get_stored_bytes();
    bytes.stored_bytes = round_up(segment.get_stored_bytes(), kDiskBlockBytes);
    bytes.logical_bytes = bytes.stored_bytes + estimate_saved_bytes(segment);
  }
  const SegmentBytes previous = std::exchange(installed.counted_bytes, bytes);
  SegmentBytes& sum = segment_bytes_[ContainerId(segment.info.container())];
  sum.stored_bytes += bytes.stored_bytes - previous.stored_bytes;
  sum.logical_bytes += bytes.logical_bytes - previous.logical_bytes;
  sum.unpadded_bytes += bytes.unpadded_bytes - previous.unpadded_bytes;
  // A new sum must not repeat the revision of one that was erased with its last segment.
  if (previous.stored_bytes != 0 || sum.revision == 0) sum.revision = next_generation_++;
}

void ReplicaTable::remove_reference(const Segment& segment) {
  const ContainerId container(segment.info.container());
  InstalledSegments& segments = segments_.at(container);
  InstalledSegment& installed = segments.at(segment.info.id());
  EPOCHSTORE_CHECK(installed.segment == &segment);
  if (--installed.replica_count != 0) return;
  update_byte_counts(installed);
  segments.erase(segment.info.id());
  if (!segments.empty()) return;
  EPOCHSTORE_CHECK(get_segment_bytes(container).logical_bytes == 0);
  segments_.erase(container);
  segment_bytes_.erase(container);
}

Replica& ReplicaTable::change_replica(ReplicaId id) {
  if (on_replica_change_) on_replica_change_(id);
  Replica& replica = replicas_[id];
  if (replica.generation == 0) {
    replica.generation = next_generation_++;
    replica_index_[id.container.value][id.group.value] = &replica;
  }
  changes_.replicas.try_emplace(id);
  is_dirty_ = true;
  start_persisting();
  return replica;
}

const Replica& ReplicaTable::create_replica(ReplicaId id) {
  return replicas_.contains(id) ? get_replica(id) : change_replica(id);
}

void ReplicaTable::set_state(ReplicaId id, const ReplicaState& state) {
  change_replica(id).state = state;
}

void ReplicaTable::set_installed_through(ReplicaId id, EpochNumber epoch) {
  Replica& replica = change_replica(id);
  EPOCHSTORE_CHECK(epoch >= replica.state.installed_through);
  replica.state.installed_through = epoch;
}

Status ReplicaTable::assign_slot(ReplicaId id, uint32_t slot) {
  const std::optional<uint32_t> current_slot = get_replica(id).state.slot;
  if (!current_slot) {
    change_replica(id).state.slot = slot;
    unrecorded_slots_[id.container] = ++assigned_slot_count_;
  } else if (*current_slot != slot) {
    return make_error(ErrorCode::kConflict, "the replica of group {} has slot {}, not slot {}",
                      id.group, *current_slot, slot);
  }
  return {};
}

void ReplicaTable::raise_tombstone_horizon(ReplicaId id, EpochNumber epoch) {
  Replica& replica = change_replica(id);
  replica.tombstone_horizon = std::max(replica.tombstone_horizon, epoch);
}

void ReplicaTable::describe_segment(const std::shared_ptr<Segment>& segment) {
  EPOCHSTORE_CHECK(segment->is_durable());
  if (context_.on_listed_segment) context_.on_listed_segment(segment);
  const uint64_t segment_id = segment->info.id();
  if (changes_.segments.try_emplace(segment_id, segment->info).second &&
      segment->has_pending_groups()) {
    pending_segments_.try_emplace(segment_id, segment);
  }
}

void ReplicaTable::add_segments(ReplicaId id, SegmentList segments) {
  Replica& replica = change_replica(id);
  disk::Manifest::Replica& change = changes_.replicas.at(id);
  for (std::shared_ptr<Segment>& segment : segments) {
    EPOCHSTORE_CHECK(segment->info.container() == id.container.value);
    InstalledSegment& installed =
        segments_[id.container].try_emplace(segment->info.id(), segment.get()).first->second;
    EPOCHSTORE_CHECK(installed.segment == segment.get());  // Holes replace it in all replicas.
    if (installed.replica_count++ == 0) {
      describe_segment(segment);
      update_byte_counts(installed);
    }
    change.add_segments(segment->info.id());
    keep_payloads_until_recorded(segment->info.id());
    segment->mark_installed();
    replica.segments.push_back(std::move(segment));
  }
}

void ReplicaTable::remove_segments(ReplicaId id, const std::set<uint64_t>& segment_ids) {
  Replica& replica = change_replica(id);
  disk::Manifest::Replica& change = changes_.replicas.at(id);
  // Reading the id of each of the replica's segments would take a cache miss.
  boost::unordered_flat_set<const Segment*> removed_segments;
  for (const uint64_t segment_id : segment_ids) {
    const InstalledSegment* const installed = find_or_null(get_segments(id.container), segment_id);
    if (installed != nullptr) removed_segments.insert(installed->segment);
  }
  std::erase_if(replica.segments, [&](const std::shared_ptr<Segment>& segment) {
    if (!removed_segments.contains(segment.get())) return false;
    change.add_removed_segments(segment->info.id());
    remove_reference(*segment);
    return true;
  });
}

void ReplicaTable::clear_replica(ReplicaId id) {
  Replica& replica = change_replica(id);
  for (const auto& segment : replica.segments) {
    keep_payloads_until_recorded(segment->info.id());
    remove_reference(*segment);
  }
  replica = {.state = replica.state, .generation = next_generation_++};
  replica.state.is_damaged = false;
  disk::Manifest::Replica& change = changes_.replicas.at(id);
  change.Clear();
  change.set_is_cleared(true);
}

void ReplicaTable::drop_replica(ReplicaId id) {
  if (!replicas_.contains(id)) return;
  // Its payloads need not stay, since a restart drops it again.
  for (const auto& segment : std::exchange(change_replica(id).segments, {})) {
    remove_reference(*segment);
  }
  clear_replica(id);
  replicas_.erase(id);
  auto& groups = replica_index_.at(id.container.value);
  EPOCHSTORE_CHECK(groups.erase(id.group.value) == 1);
  if (groups.empty()) replica_index_.erase(id.container.value);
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
  change_replica(id);
  report_change(id.container);
}

void ReplicaTable::check_segment_for_damage(ReplicaId id, const Segment& segment,
                                            const Status& status) {
  const Replica& replica = get_replica(id);
  if (std::ranges::count(replica.segments, &segment, &std::shared_ptr<Segment>::get) != 0) {
    check_for_damage(id, replica.generation, status);
  }
}

void ReplicaTable::clear_damage(ReplicaId id, uint64_t generation) {
  const Replica& replica = get_replica(id);
  if (!replica.state.is_damaged || replica.generation != generation) return;
  context_.count_event("storage_cleared_damage_total");
  change_replica(id).state.is_damaged = false;
  report_change(id.container);
}

void ReplicaTable::list_pending_segment(const std::shared_ptr<Segment>& segment) {
  describe_segment(segment);
  pending_segments_.try_emplace(segment->info.id(), segment);
  is_dirty_ = true;
  start_persisting();
}

void ReplicaTable::add_holes(ContainerId container, std::map<uint64_t, std::string> hole_maps) {
  std::vector<disk::SegmentInfo> infos;
  infos.reserve(hole_maps.size());
  for (auto& [segment_id, hole_map] : hole_maps) {
    infos.emplace_back(get_segments(container).at(segment_id).segment->info)
        .set_holes(std::move(hole_map));
  }
  replace_segments(container, std::move(infos));
}

void ReplicaTable::add_epoch_limit(ReplicaId id, EpochNumber last_epoch) {
  const auto is_sufficient = [&](const disk::SegmentInfo::EpochLimit& limit) {
    return limit.group() == id.group.value && limit.last_epoch() <= last_epoch;
  };
  std::vector<disk::SegmentInfo> infos;
  for (const auto& segment : get_replica(id).segments) {
    if (segment->info.batch_epoch() != 0 || segment->get_max_epoch() <= last_epoch ||
        std::ranges::any_of(segment->info.epoch_limits(), is_sufficient)) {
      continue;
    }
    disk::SegmentInfo::EpochLimit& limit = *infos.emplace_back(segment->info).add_epoch_limits();
    limit.set_group(id.group.value);
    limit.set_last_epoch(last_epoch);
  }
  replace_segments(id.container, std::move(infos));
}

// Passes each replica's segments once, however many are replaced.
void ReplicaTable::replace_segments(ContainerId container,
                                    std::vector<disk::SegmentInfo> successor_infos) {
  if (successor_infos.empty()) return;
  boost::unordered_flat_map<const Segment*, std::shared_ptr<Segment>> successors;
  SegmentList predecessors;  // Their release follows the whole replacement.
  for (disk::SegmentInfo& info : successor_infos) {
    InstalledSegment& installed = segments_.at(container).at(info.id());
    Segment& segment = *predecessors.emplace_back(installed.segment->shared_from_this());
    const std::shared_ptr<Segment>& successor = successors[&segment] =
        segment.make_successor(std::move(info));
    installed.segment = successor.get();
    update_byte_counts(installed);
    changes_.segments[successor->info.id()] = successor->info;
    if (context_.on_listed_segment) context_.on_listed_segment(successor);
  }
  for (auto entry = replicas_.lower_bound({container, GroupId(0)});
       entry != replicas_.end() && entry->first.container == container; ++entry) {
    bool is_changed = false;
    for (std::shared_ptr<Segment>& segment : entry->second.segments) {
      const std::shared_ptr<Segment>* const successor = find_or_null(successors, segment.get());
      if (successor == nullptr) continue;
      if (!std::exchange(is_changed, true)) change_replica(entry->first);
      segment = *successor;
    }
  }
}

void ReplicaTable::release_file(ReleasedFile file) {
  // A restart trusts the batch table of a segment that the manifest lists as pending, and a power
  // loss can restore the name of a file that is already being overwritten.
  if (pending_segments_.contains(file.segment_id)) file.position.reset();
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
  if (metadata_timer_) is_dirty_ = true;
  Completion<Status> completion;
  waiters_.emplace_back(completion.make_callback());
  start_persisting();
  co_return co_await completion;
}

Task<Status> ReplicaTable::persist_slots(ContainerId container) {
  if (!unrecorded_slots_.contains(container)) co_return Status();
  co_return co_await persist_changes();
}

Task<Status> ReplicaTable::force_write() {
  is_dirty_ = true;
  Status status = co_await persist_changes();
  // An empty epoch waits for this write, and its commit can release a deleted object.
  if (status.code() == ErrorCode::kNoSpace) context_.reserve.release_file();
  co_return status;
}

void ReplicaTable::request_verification() {
  if (verification_timer_) return;
  verification_timer_ = context_.runtime.start_timer(kVerificationDelay, [this] {
    verification_timer_.reset();
    needs_verification_ = true;
    start_persisting();
  });
}

void ReplicaTable::start() {
  // Recovery accounts for holes after it has added the segments.
  for (auto& [container, segments] : segments_) {
    for (auto& [id, installed] : segments) update_byte_counts(installed);
  }
  needed_segment_ids_.clear();  // The manifest has them already.
  if (context_.recovery_sync_status.is_ok()) {
    recovered_files_ = {};
  } else {
    is_dirty_ = true;
  }
  tasks_.spawn(run_persistence());
}

void ReplicaTable::raise_manifest_version(uint32_t version) {
  // A store without replicas has nothing to protect before its next write.
  if (!manifest_file_.raise_version(version) || replicas_.empty()) return;
  is_dirty_ = true;
  start_persisting();
}

void ReplicaTable::start_persisting() {
  if (!std::exchange(is_persisting_, true)) tasks_.spawn(run_persistence());
}

Task<> ReplicaTable::run_persistence() {
  co_await context_.runtime.sleep_for({});
  while (is_dirty_ || !released_files_.empty() || !waiters_.empty() || needs_verification_) {
    if (std::exchange(needs_verification_, false) && !co_await manifest_file_.verify_files()) {
      is_dirty_ = true;
    }
    std::vector<ReleasedFile> files = std::exchange(released_files_, {});
    std::vector<Callback<Status>> waiters = std::exchange(waiters_, {});
    Status status;
    if (std::exchange(is_dirty_, false)) {
      status = co_await write_manifest(files);
    } else {
      unrecorded_file_count_ += files.size();
    }
    if (!status.is_ok()) {
      context_.count_event("storage_failed_manifest_writes_total");
      context_.runtime.log(LogLevel::kWarning, "{}", status.to_string());
      is_dirty_ = true;
      // A power loss can bring back an older manifest than an unsynced one.
      if (!context_.recovery_sync_status.is_ok()) {
        std::ranges::move(std::exchange(files, {}), std::back_inserter(released_files_));
      }
      if (status.code() == ErrorCode::kNoSpace) co_await free_space_for_manifest(files);
      // A full disk needs the space of the files that no restart can use.
      const auto kept =
          std::ranges::partition(files, std::logical_not(), &ReleasedFile::may_be_needed);
      released_files_.insert(released_files_.end(), kept.begin(), kept.end());
      files.erase(kept.begin(), kept.end());
    }
    for (Callback<Status>& waiter : waiters) waiter(status);
    start_deleting(files);
    if (!status.is_ok()) co_await context_.runtime.sleep_for(kRetryDelay);
  }
  is_persisting_ = false;
}

// The manifest has outgrown its files, while the deletion of `files` waits for it. A dropped
// container need not wait: a restart finds its replicas damaged, and drops them again.
Task<> ReplicaTable::free_space_for_manifest(std::vector<ReleasedFile>& files) {
  // The reserve file goes first, since its loss damages no replica.
  const bool had_reserve_file = context_.reserve.has_file();
  for (ReleasedFile& file : files) {
    if (!replica_index_.contains(file.container.value)) {
      file.may_be_needed = false;
      file.position.reset();
    } else if (file.may_be_needed) {
      context_.reserve.release_file();
      if (!had_reserve_file) co_await punch_dead_payloads(file);
    }
  }
}

// The index stays, so a restart from the previous manifest finds the same versions dead again, and
// no retained epoch reads the holes.
Task<> ReplicaTable::punch_dead_payloads(ReleasedFile& file) {
  const uint64_t id = file.punched_segment ? file.punched_segment->info.id() : file.segment_id;
  if (needed_segment_ids_.contains(id) || earlier_needed_segment_ids_.contains(id) ||
      pending_segments_.contains(id)) {
    co_return;
  }
  if (file.punched_segment) file.may_be_needed = false;
  if (file.payload_bytes <= file.hole_bytes) co_return;
  file.position.reset();
  const std::vector holes{FileRange{0, file.payload_bytes}};
  if (!(co_await context_.disk.punch_holes(file.name, holes)).is_ok()) co_return;
  const uint64_t byte_count =
      file.payload_bytes - std::exchange(file.hole_bytes, file.payload_bytes);
  file.size -= byte_count;
  context_.space.record_release(byte_count);
}

disk::Manifest ReplicaTable::take_edit() {
  Changes changes = std::exchange(changes_, {});
  disk::Manifest edit;
  edit.set_next_segment_id(context_.segment_ids.get_next_id());
  std::erase_if(pending_segments_, [&](const auto& entry) {
    const std::shared_ptr<Segment> segment = entry.second.lock();
    const bool is_decided = !segment || !segment->has_pending_groups();
    if (is_decided) {
      edit.add_decided_segments(entry.first);
      keep_payloads_until_recorded(entry.first);
    }
    return is_decided;
  });
  for (auto& [id, info] : changes.segments) {
    add_segment_entry(std::move(info), pending_segments_.contains(id), edit);
  }
  for (auto& [id, change] : changes.replicas) {
    change.set_is_dropped(!replicas_.contains(id));
    encode_replica_state(id, get_replica(id), change);
    *edit.add_replicas() = std::move(change);
  }
  for (const std::string& key : changes.metadata_keys) {
    const std::string* const value = find_or_null(metadata_, key);
    add_metadata_entry(key, value != nullptr ? *value : std::string(), edit);
  }
  metadata_timer_.reset();
  return edit;
}

disk::Manifest ReplicaTable::make_snapshot() const {
  disk::Manifest snapshot;
  snapshot.set_next_segment_id(context_.segment_ids.get_next_id());
  for (const auto& [key, value] : metadata_) add_metadata_entry(key, value, snapshot);
  std::map<uint64_t, const Segment*> segments;
  for (const auto& [id, segment] : pending_segments_) segments.emplace(id, segment.lock().get());
  for (const auto& [container, installed_segments] : segments_) {
    for (const auto& [id, installed] : installed_segments)
      segments.try_emplace(id, installed.segment);
  }
  for (const auto& [id, replica] : replicas_) {
    disk::Manifest::Replica& stored = *snapshot.add_replicas();
    encode_replica_state(id, replica, stored);
    for (const auto& segment : replica.segments) stored.add_segments(segment->info.id());
  }
  for (const auto& [id, segment] : segments) {
    EPOCHSTORE_CHECK(segment != nullptr);  // take_edit() has removed the released ones.
    add_segment_entry(segment->info, segment->has_pending_groups(), snapshot);
  }
  for (const ReleasedFile& file : deletable_files_) snapshot.add_released_segments(file.segment_id);
  return snapshot;
}

Task<Status> ReplicaTable::sync_recovered_files() {
  for (; !recovered_files_.empty(); recovered_files_.pop_back()) {
    const Status status = co_await context_.disk.sync_file(recovered_files_.back().name);
    if (status.code() != ErrorCode::kNotFound) CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(co_await context_.disk.sync_directory());
  context_.recovery_sync_status = {};
  co_return Status();
}

Task<Status> ReplicaTable::write_manifest(const std::vector<ReleasedFile>& released_files) {
  if (!context_.recovery_sync_status.is_ok()) CO_RETURN_IF_ERROR(co_await sync_recovered_files());
  const uint64_t generation_limit = next_generation_;
  const uint64_t slot_count = assigned_slot_count_;
  disk::Manifest manifest = take_edit();
  earlier_needed_segment_ids_.merge(std::exchange(needed_segment_ids_, {}));
  for (const ReleasedFile& file : released_files) manifest.add_released_segments(file.segment_id);
  // A release alone causes no write, so the newest of the files that await deletion are unrecorded.
  for (const ReleasedFile& file : deletable_files_ | std::views::reverse |
                                      std::views::take(std::exchange(unrecorded_file_count_, 0))) {
    manifest.add_released_segments(file.segment_id);
  }
  if (manifest_file_.can_append_edit(manifest)) {
    CO_RETURN_IF_ERROR(co_await manifest_file_.append_edit(manifest));
  } else {
    // Also after a failure, so that `durable_through` covers the replicas of the failed edit.
    const disk::Manifest edit = std::exchange(manifest, make_snapshot());
    manifest.mutable_released_segments()->MergeFrom(edit.released_segments());
    CO_RETURN_IF_ERROR(co_await manifest_file_.write_snapshot(manifest));
  }
  earlier_needed_segment_ids_.clear();
  std::erase_if(unrecorded_slots_, [&](const auto& entry) { return entry.second <= slot_count; });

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

// Deleting a checkpoint's files can take seconds, for which the manifest must not wait.
void ReplicaTable::start_deleting(const std::vector<ReleasedFile>& files) {
  const bool is_running = !deletable_files_.empty();
  deletable_files_.insert(deletable_files_.end(), files.begin(), files.end());
  if (!is_running && !files.empty()) tasks_.spawn(run_deletions());
}

Task<> ReplicaTable::delete_file(const ReleasedFile& file) {
  if (co_await context_.spare_pool.add_file(file)) co_return;
  const Status status = co_await context_.disk.remove_file(file.name);
  const bool is_absent = status.is_ok() || status.code() == ErrorCode::kNotFound;
  if (is_absent) context_.space.record_release(file.size);
  if (status.is_ok()) co_return count_deletion(context_, file.name);
  // Also after kNotFound, since an abandoned writer's creation of the file may still be in flight.
  if (undeleted_files_.size() == kMaxUndeletedFileCount) co_return;
  undeleted_files_.push_back({file.name, is_absent ? 0 : file.size});
  if (undeleted_files_.size() == 1) tasks_.spawn(retry_deletions());
}

Task<> ReplicaTable::retry_deletions() {
  while (!undeleted_files_.empty()) {
    size_t file_count = undeleted_files_.size();
    co_await context_.runtime.sleep_for(kRetryDelay);
    for (bool is_absent = true; is_absent && file_count != 0; --file_count) {
      const FileInfo file = undeleted_files_.front();
      const Status status = co_await context_.disk.remove_file(file.name);
      undeleted_files_.pop_front();
      is_absent = status.is_ok() || status.code() == ErrorCode::kNotFound;
      if (is_absent) context_.space.record_release(file.size);
      if (!is_absent) undeleted_files_.push_back(file);
      if (status.is_ok()) count_deletion(context_, file.name);
    }
  }
}

Task<> ReplicaTable::punch_holes(const ReleasedFile& file) {
  const disk::SegmentInfo& info = file.punched_segment->info;
  const Status status =
      co_await context_.disk.punch_holes(file.name, list_holes(info.holes(), info));
  if (status.is_ok()) {
    context_.space.record_release(file.size);
    context_.count_event("storage_punched_segments_total");
    co_return;
  }
  file.punched_segment->restore_hole_bytes(file.size);
  const ContainerId container(info.container());
  if (get_segments(container).contains(info.id())) {
    update_byte_counts(segments_.at(container).at(info.id()));
  }
  context_.on_failed_punch(container);
  postpone_holes(status);
}

Task<Status> ReplicaTable::check_hole_support(const Segment& segment) {
  // No byte beyond the segment's size is in use.
  const std::vector holes{
      FileRange{round_up(segment.get_size(), kDiskBlockBytes), kDiskBlockBytes}};
  Status status = co_await context_.disk.punch_holes(segment.get_name(), holes);
  if (!status.is_ok() && status.code() != ErrorCode::kNotFound) postpone_holes(status);
  co_return status;
}

void ReplicaTable::postpone_holes(const Status& cause) {
  if (context_.runtime.get_time() < context_.earliest_punch_time) return;
  context_.earliest_punch_time = context_.runtime.get_time() + kPunchRetryDelay;
  context_.runtime.log(LogLevel::kWarning, "{}; compaction replaces holes for {} minutes",
                       cause.to_string(), kPunchRetryDelay.count());
}

Task<> ReplicaTable::run_deletions() {
  uint64_t deleted_bytes = 0;
  for (; !deletable_files_.empty(); deletable_files_.pop_front()) {
    const ReleasedFile& file = deletable_files_.front();
    co_await (file.punched_segment ? punch_holes(file) : delete_file(file));
    deleted_bytes += file.size;
    if (deletable_files_.size() > 1) continue;
    if (std::exchange(deleted_bytes, 0) >= kMinSyncedDeletionBytes) {
      std::ignore = co_await context_.disk.sync_directory();
    }
    co_await context_.space.measure_file_system();
  }
}

}  // namespace epochstore::storage
