#include "storage/write/pending_batches.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/space_remedy.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxWindowBytes = uint64_t{12} << 20;
// Bounds what slow writers leave for the flush at seal.
constexpr auto kWindowDelay = std::chrono::milliseconds(250);
// With less in all windows, batches are written verbatim, which a scan recovers from an unfinished
// segment.
constexpr size_t kMinPackedWindowBytes = size_t{128} << 10;
// Packed batches survive a crash only in a finished segment, so it ends when they stop arriving.
constexpr auto kPackedSegmentDelay = std::chrono::seconds(2);
// These bound the memory of packing, and by how much a segment exceeds its limits.
constexpr size_t kMaxPackBytes = size_t{1} << 20;
constexpr size_t kMaxPackRecordCount = 8192;

void remove_pending_group(Segment& segment) { segment.remove_pending_group(); }

uint64_t count_batch_peer_bytes(const BatchView& batch) {
  uint64_t byte_count = 0;
  for (RecordReader reader(batch); batch.is_coded() && reader.read_next();) {
    byte_count +=
        count_peer_bytes(reader.get_record().descriptor, reader.get_record().payload.size());
  }
  return byte_count;
}

// A packed batch takes about its size, and its index copy repeats all but the payloads. Those are
// measured only if the windows could fill the disk.
uint64_t estimate_disk_bytes(const BatchView& batch, const SpaceAccount& space) {
  constexpr uint64_t kEntryOverheadBytes = 16;  // Of an index entry, beyond its record in a batch.
  uint64_t byte_count = 2 * (batch.encoding.size() + batch.record_count * kEntryOverheadBytes);
  if (space.get_available_bytes() > 4 * kMaxWindowBytes) return byte_count;
  for (RecordReader reader(batch); reader.read_next();)
    byte_count -= reader.get_record().payload.size();
  return byte_count;
}

}  // namespace

void PendingBatches::Part::set_summary(BatchSection& stored_section) {
  digest = stored_section.digest;
  catalog_updates = std::move(stored_section.catalog_updates);
}

const PendingBatches::Group* PendingBatches::find_group(ReplicaId replica,
                                                        EpochNumber epoch) const {
  const auto position = epochs_.find({replica.container, epoch});
  if (position == epochs_.end()) return nullptr;
  const auto* const group = find_or_null(position->second.group_index, replica.group.value);
  return group != nullptr ? *group : nullptr;
}

PendingBatches::Group* PendingBatches::find_group(ReplicaId replica, EpochNumber epoch) {
  return const_cast<Group*>(std::as_const(*this).find_group(replica, epoch));
}

PendingBatches::Group& PendingBatches::get_or_add_group(ReplicaId replica, EpochNumber epoch) {
  Epoch& state = epochs_[{replica.container, epoch}];
  Group& group = state.groups.try_emplace(replica.group, state.sessions).first->second;
  state.group_index[replica.group.value] = &group;
  return group;
}

bool PendingBatches::has_batch(const BatchHeader& header) const {
  const Group* const group = find_group({header.container, header.group}, header.epoch);
  return group != nullptr && group->keys.contains_key(header.key);
}

uint64_t PendingBatches::count_appended_bytes(ReplicaId replica, EpochNumber epoch) const {
  const Group* const group = find_group(replica, epoch);
  return group != nullptr ? group->appended_bytes : 0;
}

uint64_t PendingBatches::count_appended_peer_bytes(ReplicaId replica, EpochNumber epoch) const {
  const Group* const group = find_group(replica, epoch);
  return group != nullptr ? group->peer_bytes : 0;
}

uint64_t PendingBatches::count_data_bytes(ReplicaId replica, EpochNumber epoch) const {
  const Group* const group = find_group(replica, epoch);
  return group != nullptr ? group->data_bytes : 0;
}

Status PendingBatches::append_batch(const Batch& batch) {
  const BatchHeader& header = batch.header;
  const ReplicaId replica{header.container, header.group};
  Group* group = find_group(replica, header.epoch);
  if (group != nullptr) {
    // An install discards the groups of its epoch and of earlier ones, so this epoch is open.
    if (group->keys.contains_key(header.key)) return {};
  } else if (const EpochNumber installed_through =
                 table_.get_replica(replica).state.installed_through;
             header.epoch <= installed_through) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: epoch {} has committed",
                      header.epoch, installed_through);
  }
  if (const uint64_t byte_count = batch.bytes.size() + window_disk_bytes_;
      byte_count > context_.space.get_available_bytes() &&
      !context_.reserve.admit_write(byte_count, classify_batch(batch))) {
    context_.count_event("storage_no_space_total");
    return make_error(ErrorCode::kNoSpace, "no space for {} bytes: {} of {} bytes are used; {}",
                      batch.bytes.size(), context_.space.get_used_bytes(),
                      context_.space.get_capacity_bytes(), kNoSpaceRemedy);
  }

  if (batch.is_coded()) RETURN_IF_ERROR(table_.assign_slot(replica, batch.slot));
  if (group == nullptr) group = &get_or_add_group(replica, header.epoch);
  // A window is younger than kWindowDelay, so its further batches need not read the clock.
  if (group->window.get_batches().empty()) context_.last_append_time = context_.runtime.get_time();
  group->appended_bytes += batch.bytes.size();
  const uint64_t peer_bytes = count_batch_peer_bytes(batch);
  group->peer_bytes += peer_bytes;
  if (has_user_data(batch)) group->data_bytes += batch.bytes.size() + peer_bytes;
  const NumberedBatch numbered_batch{batch.get_view(), group->keys.insert_key(header.key)};
  if (!BatchWindow::is_small_batch(batch)) {
    const EpochKey key{header.container, header.epoch};
    Epoch& epoch = epochs_.at(key);
    prepare_writer(key, epoch, *group).add_received_batch(numbered_batch, batch);
    close_full_segments(key, epoch);
    return {};
  }
  add_to_window(*group, numbered_batch);
  while (window_bytes_ >= get_max_window_bytes()) write_oldest_window();
  if (!window_timer_) write_expired_windows();
  return {};
}

uint64_t PendingBatches::get_max_window_bytes() const {
  return std::clamp(context_.options.memory_bytes / 16, uint64_t{1}, kMaxWindowBytes);
}

void PendingBatches::add_to_window(Group& group, const NumberedBatch& batch) {
  const BatchHeader& header = batch.header;
  if (group.window.get_batches().empty()) {
    window_starts_.push_back(
        {{header.container, header.epoch}, header.group, context_.last_append_time});
  }
  window_bytes_ -= group.window.get_memory_bytes();
  group.window.add_batch(batch);
  window_bytes_ += group.window.get_memory_bytes();
  const uint64_t disk_bytes = estimate_disk_bytes(batch, context_.space);
  group.window_disk_bytes += disk_bytes;
  window_disk_bytes_ += disk_bytes;
}

BatchWindow PendingBatches::take_window(Group& group) {
  window_bytes_ -= group.window.get_memory_bytes();
  window_disk_bytes_ -= std::exchange(group.window_disk_bytes, 0);
  return std::exchange(group.window, {});
}

void PendingBatches::write_oldest_window() {
  const auto [key, id, time] = window_starts_.front();
  window_starts_.pop_front();
  if (find_group({key.first, id}, key.second) == nullptr) return;
  Epoch& epoch = epochs_.at(key);
  Group& group = epoch.groups.at(id);
  const bool is_large = window_bytes_ >= std::min(kMinPackedWindowBytes, get_max_window_bytes());
  if (!is_large && !epoch.close_timer) {
    const BatchWindow window = take_window(group);
    for (const NumberedBatch& batch : window.get_batches()) {
      write_verbatim(key, epoch, group, batch);
    }
    return;
  }
  write_window_packed(key, epoch, group);
  if (is_large && epoch.writer) {
    epoch.close_timer = context_.runtime.start_timer(
        kPackedSegmentDelay, [this, key] { close_segment(key, epochs_.at(key)); });
  }
}

void PendingBatches::write_expired_windows() {
  window_timer_.reset();
  const Time now = context_.runtime.get_time();
  const size_t initial_bytes = window_bytes_;
  while (!window_starts_.empty()) {
    const Time expiry_time = window_starts_.front().time + kWindowDelay;
    if (now < expiry_time || initial_bytes - window_bytes_ >= kMaxPackBytes) {
      window_timer_ = context_.runtime.start_timer(std::max(expiry_time, now) - now,
                                                   [this] { write_expired_windows(); });
      return;
    }
    write_oldest_window();
  }
}

SegmentWriter& PendingBatches::prepare_writer(const EpochKey& key, Epoch& epoch, Group& group) {
  if (epoch.writer && epoch.writer->has_failed()) close_segment(key, epoch);
  if (!epoch.writer) {
    epoch.writer = std::make_unique<SegmentWriter>(
        context_, SegmentPosition{key.first, key.second, epoch.segment_count++}, IoClass::kWrite);
  }
  const std::shared_ptr<Segment>& segment = epoch.writer->get_segment();
  // The open segment usually has the highest id, which avoids a search among hundreds of parts.
  if (!group.parts.empty() && group.parts.rbegin()->first == segment->info.id())
    return *epoch.writer;
  if (const auto [part, is_new] = group.parts.try_emplace(segment->info.id()); is_new) {
    part->second.segment = segment;
    segment->add_pending_group();
  }
  return *epoch.writer;
}

void PendingBatches::write_verbatim(const EpochKey& key, Epoch& epoch, Group& group,
                                    const NumberedBatch& batch) {
  prepare_writer(key, epoch, group).add_batch(batch);
  close_full_segments(key, epoch);
}

void PendingBatches::write_window_packed(const EpochKey& key, Epoch& epoch, Group& group) {
  const BatchWindow window = take_window(group);
  const size_t max_bytes = std::min(kMaxPackBytes, context_.options.segment_bytes / 4 + 1);
  for (std::span batches = window.get_batches(); !batches.empty();) {
    size_t batch_count = 0;
    for (size_t byte_count = 0, record_count = 0;
         batch_count < batches.size() && byte_count < max_bytes &&
         record_count < kMaxPackRecordCount;
         ++batch_count) {
      byte_count += batches[batch_count].encoding.size();
      record_count += batches[batch_count].record_count;
    }
    prepare_writer(key, epoch, group).add_packed_batches(batches.first(batch_count));
    batches = batches.subspan(batch_count);
    close_full_segments(key, epoch);
  }
}

void PendingBatches::add_recovered_batches(const std::shared_ptr<Segment>& segment, GroupId id,
                                           BatchSection section) {
  Group& group =
      get_or_add_group({ContainerId(segment->info.container()), id}, segment->info.batch_epoch());
  group.has_duplicates |= section.digest.batch_count != section.batches.size();
  for (const StoredBatch& batch : section.batches) {
    if (!group.keys.contains_key(batch.key)) group.keys.insert_key(batch.key);
  }
  Part& part = group.parts[segment->info.id()];
  part.segment = segment;
  segment->add_pending_group();
  part.set_summary(section);
  if (segment->info.batch_table_size() == 0) {
    part.section = std::make_shared<BatchSection>(std::move(section));
  }
}

void PendingBatches::add_damaged_batches(const std::shared_ptr<Segment>& segment, GroupId id,
                                         const Digest& digest) {
  const disk::SegmentInfo& info = segment->info;
  auto& parts = damaged_parts_[{{ContainerId(info.container()), id}, info.batch_epoch()}];
  if (parts.emplace(info.id(), Part{segment, digest}).second) segment->add_pending_group();
}

void PendingBatches::forget_part(GroupId id, Segment& segment, const BatchSection* section) {
  const ReplicaId replica{ContainerId(segment.info.container()), id};
  const EpochNumber epoch = segment.info.batch_epoch();
  Group* const group = find_group(replica, epoch);
  if (group == nullptr || !group->parts.contains(segment.info.id())) return;
  const bool can_erase_keys = section != nullptr && !group->has_duplicates;
  for (const auto& [segment_id, part] : group->parts) {
    if (part.segment->is_durable() && (!can_erase_keys || segment_id == segment.info.id())) {
      add_damaged_batches(part.segment, id, part.digest);
    }
  }
  group->parts.erase(segment.info.id());
  group->data_bytes = 0;  // A repair appends these batches again, and they must not count twice.
  remove_pending_group(segment);
  if (can_erase_keys) {
    for (const StoredBatch& batch : section->batches) group->keys.erase_key(batch.key);
  }
  if (!can_erase_keys || group->keys.is_empty()) erase_groups(replica, epoch, epoch);
  table_.report_change(replica.container);
}

// An index stays in memory until its segment ends, so the open ones must leave most of the budget
// to the queues.
void PendingBatches::close_full_segments(const EpochKey& key, Epoch& epoch) {
  if (epoch.writer->is_full()) return close_segment(key, epoch);
  const size_t index_bytes = epoch.writer->get_index_bytes();
  index_bytes_ += index_bytes - std::exchange(epoch.index_bytes, index_bytes);
  while (index_bytes_ > context_.memory.get_capacity_bytes() / 4) {
    auto& [largest_key, largest_epoch] = *std::ranges::max_element(
        epochs_, {}, [](const auto& entry) { return entry.second.index_bytes; });
    context_.count_event("storage_segments_closed_for_memory_total");
    close_segment(largest_key, largest_epoch);
  }
}

void PendingBatches::close_segment(const EpochKey& key, Epoch& epoch) {
  index_bytes_ -= std::exchange(epoch.index_bytes, 0);
  closing_segments_[{key, epoch.writer->get_segment()->info.id()}];
  tasks_.spawn(finish_segment(key, std::move(epoch.writer)));
  epoch.close_timer.reset();
}

Task<> PendingBatches::finish_segment(EpochKey key, std::unique_ptr<SegmentWriter> writer) {
  // Any other segment usually ends at a seal, so it is pending only briefly.
  const bool should_list = writer->is_full();
  // A restart ignores the batches whose slot is not the one that the manifest has for the replica.
  writer->record_result(co_await table_.persist_slots(key.first));
  // Reads go first unless a flush waits. Buffered writes do even then, or the disk would idle while
  // the index is encoded. Nothing does while the indexes of several segments are in memory.
  const Status status = co_await writer->finish([this, should_list] {
    return closing_segments_.size() == 1 &&
           ((should_list && closing_segments_.begin()->second.empty()) ||
            context_.space.get_buffered_bytes() != 0);
  });
  // finish() can fail without suspending, inside a call that still uses the epoch.
  if (!status.is_ok()) co_await context_.runtime.sleep_for({});
  // The report that lacks these batches then also shows why.
  if (status.code() == ErrorCode::kNoSpace) co_await context_.space.measure_file_system();
  Segment& segment = *writer->get_segment();
  if (!status.is_ok()) {
    context_.runtime.log(LogLevel::kError, "lost the batches of {}: {}", segment.get_name(),
                         status.to_string());
  } else if (should_list) {
    table_.list_pending_segment(writer->get_segment());
  }
  for (auto& [id, section] : std::exchange(writer->get_batch_table(), {})) {
    Group* const group = find_group({key.first, id}, key.second);
    if (group == nullptr || !group->parts.contains(segment.info.id())) continue;
    if (status.is_ok()) {
      group->parts.at(segment.info.id()).set_summary(section);
    } else {
      forget_part(id, segment, &section);
    }
  }
  auto waiters = closing_segments_.extract({key, segment.info.id()});
  for (Callback<Status>& waiter : waiters.mapped()) waiter(status);
  if (status.is_ok()) co_await writer->truncate_stale_bytes();
  co_await context_.space.measure_file_system();
}

Task<Status> PendingBatches::flush_epoch(ContainerId container, EpochNumber epoch,
                                         std::string seal) {
  const EpochKey key{container, epoch};
  if (const auto position = epochs_.find(key); position != epochs_.end()) {
    Epoch& state = position->second;
    for (auto& [id, group] : state.groups) write_window_packed(key, state, group);
    if (state.writer) {
      state.writer->get_segment()->info.set_seal(std::move(seal));
      close_segment(key, state);
    }
  }
  std::vector<Completion<Status>> completions;
  for (auto closing = closing_segments_.lower_bound({key, 0});
       closing != closing_segments_.end() && closing->first.first == key; ++closing) {
    closing->second.emplace_back(completions.emplace_back().make_callback());
  }
  Status result;
  for (Completion<Status>& completion : completions) {
    if (Status status = co_await completion; result.is_ok()) result = std::move(status);
  }
  co_return result;
}

std::string PendingBatches::find_seal(ContainerId container, EpochNumber epoch) const {
  const auto position = epochs_.find({container, epoch});
  if (position == epochs_.end()) return {};
  for (const auto& [id, group] : position->second.groups) {
    for (const auto& [segment_id, part] : group.parts) {
      if (!part.segment->info.seal().empty()) return part.segment->info.seal();
    }
  }
  return {};
}

Task<Status> PendingBatches::flush_all() {
  std::vector<Task<Status>> flushes;
  flushes.reserve(epochs_.size());
  for (const auto& [key, epoch] : epochs_) flushes.push_back(flush_epoch(key.first, key.second));
  co_return co_await wait_for_success(std::move(flushes));
}

Digest PendingBatches::get_durable_digest(ReplicaId replica, EpochNumber epoch) const {
  Digest digest;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (part.segment->is_durable()) digest += part.digest;
    }
  }
  return digest;
}

std::map<EpochNumber, std::vector<GroupId>> PendingBatches::list_epochs(
    ContainerId container) const {
  std::map<EpochNumber, std::vector<GroupId>> result;
  for (auto epoch = epochs_.lower_bound({container, 0});
       epoch != epochs_.end() && epoch->first.first == container; ++epoch) {
    for (const auto& [id, group] : epoch->second.groups) result[epoch->first.second].push_back(id);
  }
  for (const auto& [key, parts] : damaged_parts_) {
    const auto [replica, epoch] = key;
    if (replica.container == container && find_group(replica, epoch) == nullptr) {
      result[epoch].push_back(replica.group);
    }
  }
  return result;
}

std::set<ReplicaId> PendingBatches::list_replicas() const {
  std::set<ReplicaId> replicas;
  for (const auto& [key, epoch] : epochs_) {
    for (const auto& [id, group] : epoch.groups) replicas.insert({key.first, id});
  }
  for (const auto& [key, parts] : damaged_parts_) replicas.insert(key.first);
  return replicas;
}

size_t PendingBatches::count_batches(ReplicaId replica, EpochNumber epoch) const {
  const Group* const group = find_group(replica, epoch);
  return group != nullptr ? group->keys.get_key_count() : 0;
}

BatchRangePage PendingBatches::list_batches(ReplicaId replica, EpochNumber epoch, uint64_t cursor,
                                            size_t max_count) const {
  const Group* const group = find_group(replica, epoch);
  return group != nullptr ? group->keys.list_ranges(cursor, max_count) : BatchRangePage();
}

uint64_t PendingBatches::count_segment_bytes(ContainerId container, EpochNumber epoch) const {
  const auto position = epochs_.find({container, epoch});
  if (position == epochs_.end()) return 0;
  std::set<uint64_t> segment_ids;
  uint64_t byte_count = 0;
  for (const auto& [id, group] : position->second.groups) {
    for (const auto& [segment_id, part] : group.parts) {
      if (segment_ids.insert(segment_id).second) byte_count += part.segment->get_size();
    }
  }
  return byte_count;
}

std::vector<BatchSource> PendingBatches::list_sources(ReplicaId replica, EpochNumber epoch) const {
  std::vector<BatchSource> sources;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (part.segment->is_durable()) sources.push_back({part.segment, part.section});
    }
  }
  return sources;
}

SegmentList PendingBatches::list_durable_segments(ReplicaId replica, EpochNumber epoch) const {
  SegmentList segments = list_segments(list_sources(replica, epoch));
  if (const auto* const parts = find_or_null(damaged_parts_, std::pair(replica, epoch))) {
    for (const auto& [id, part] : *parts) {
      if (part.segment->is_durable()) segments.push_back(part.segment);
    }
  }
  return segments;
}

Task<Status> PendingBatches::flush_replica(ReplicaId replica, EpochNumber epoch) {
  if (get_durable_digest(replica, epoch).batch_count == count_batches(replica, epoch))
    co_return Status();
  co_return co_await flush_epoch(replica.container, epoch);
}

std::map<std::string, std::vector<CatalogUpdate>> PendingBatches::get_catalog_updates(
    ReplicaId replica, EpochNumber epoch) const {
  std::map<std::string, std::vector<CatalogUpdate>> updates;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (!part.segment->is_durable()) continue;
      for (const auto& [name, update] : part.catalog_updates) updates[name].push_back(update);
    }
  }
  return updates;
}

std::optional<SegmentList> PendingBatches::find_matching_segments(ReplicaId replica,
                                                                  EpochNumber epoch,
                                                                  const Digest& expected) const {
  if (get_durable_digest(replica, epoch) != expected) return std::nullopt;
  return list_segments(list_sources(replica, epoch));
}

// The parts that were complete before the damage precede those of the batches fetched since.
std::optional<SegmentList> PendingBatches::find_salvageable_segments(ReplicaId replica,
                                                                     EpochNumber epoch,
                                                                     const Digest& expected) const {
  if (auto segments = find_matching_segments(replica, epoch, expected)) return segments;
  const auto damaged = damaged_parts_.find({replica, epoch});
  if (damaged == damaged_parts_.end()) return std::nullopt;
  std::map<uint64_t, Part> parts = damaged->second;
  if (const Group* const group = find_group(replica, epoch)) {
    parts.insert(group->parts.begin(), group->parts.end());
  }
  SegmentList segments;
  Digest digest;
  for (const auto& [segment_id, part] : parts) {
    if (!part.segment->is_durable()) continue;
    segments.push_back(part.segment);
    digest += part.digest;
    if (digest == expected) return segments;
  }
  return std::nullopt;
}

void PendingBatches::discard_epochs(ReplicaId replica, EpochNumber first, EpochNumber last) {
  erase_groups(replica, first, last);
  for (auto damaged = damaged_parts_.lower_bound({replica, first});
       damaged != damaged_parts_.end() && damaged->first <= std::pair(replica, last);
       damaged = damaged_parts_.erase(damaged)) {
    for (const auto& [segment_id, part] : damaged->second) remove_pending_group(*part.segment);
  }
}

void PendingBatches::erase_groups(ReplicaId replica, EpochNumber first, EpochNumber last) {
  auto epoch = epochs_.lower_bound({replica.container, first});
  while (epoch != epochs_.end() && epoch->first <= EpochKey{replica.container, last}) {
    if (const auto group = epoch->second.groups.extract(replica.group)) {
      epoch->second.group_index.erase(replica.group.value);
      take_window(group.mapped());
      for (const auto& [id, part] : group.mapped().parts) remove_pending_group(*part.segment);
      // Installing a segment shows all of a group's batches in it, so later ones need another.
      if (epoch->second.writer && !epoch->second.groups.empty()) {
        close_segment(epoch->first, epoch->second);
      }
    }
    if (epoch->second.groups.empty()) index_bytes_ -= epoch->second.index_bytes;
    epoch = epoch->second.groups.empty() ? epochs_.erase(epoch) : std::next(epoch);
  }
}

void PendingBatches::drop_replica(ReplicaId replica) {
  discard_epochs(replica, 0, ~EpochNumber{0});
}

}  // namespace epochstore::storage
