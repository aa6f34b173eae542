#include "storage/pending_batches.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxWindowBytes = uint64_t{12} << 20;
// Bounds what slow writers leave for the flush at seal.
constexpr auto kWindowDelay = std::chrono::milliseconds(250);

}  // namespace

const PendingBatches::Group* PendingBatches::find_group(ReplicaId replica,
                                                        EpochNumber epoch) const {
  const auto position = epochs_.find({replica.container, epoch});
  if (position == epochs_.end()) return nullptr;
  const auto group = position->second.groups.find(replica.group);
  return group != position->second.groups.end() ? &group->second : nullptr;
}

BatchLocation* PendingBatches::find_batch(ReplicaId replica, EpochNumber epoch,
                                          const BatchKey& key) {
  const auto position = epochs_.find({replica.container, epoch});
  if (position == epochs_.end()) return nullptr;
  const auto group = position->second.groups.find(replica.group);
  return group != position->second.groups.end() ? group->second.batches.find_batch(key) : nullptr;
}

// `group` already has the batch's key.
void PendingBatches::add_batch(Group& group, const std::shared_ptr<Segment>& segment,
                               BatchSummary summary) {
  const disk::SegmentInfo& info = segment->info;
  *group.batches.find_batch(summary.key) = {summary.key, info.id(), summary.offset, summary.size};
  Part& part = group.parts[info.id()];
  if (!part.segment) {
    part.segment = segment;
    ++segment->pending_group_count;
  }
  part.digest.add_hash(summary.hash);
  std::ranges::move(summary.catalog_updates, std::back_inserter(part.catalog_updates));
}

Status PendingBatches::append_batch(const Batch& batch) {
  const BatchHeader& header = batch.header;
  const EpochNumber installed_through =
      table_.get_replica({header.container, header.group}).state.installed_through;
  if (header.epoch <= installed_through) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: epoch {} has committed",
                      header.epoch, installed_through);
  }
  if (find_batch({header.container, header.group}, header.epoch, header.key) != nullptr) return {};
  if (batch.bytes.size() + window_.get_memory_bytes() > context_.get_available_bytes()) {
    context_.count_event("storage_no_space_total");
    return make_error(ErrorCode::kNoSpace, "no space for {} bytes: {} of {} bytes are used",
                      batch.bytes.size(), context_.used_bytes, context_.get_capacity_bytes());
  }

  context_.last_append_time = context_.runtime.get_time();
  epochs_[{header.container, header.epoch}].groups[header.group].batches.insert_batch({header.key});
  if (batch.bytes.size() > BatchWindow::kMaxBatchBytes) {
    write_batch(batch);
    return {};
  }
  window_.add_batch(batch);
  if (window_.get_memory_bytes() >= std::min(kMaxWindowBytes, context_.options.memory_bytes / 16)) {
    write_window();
  } else if (!window_timer_) {
    window_timer_ = context_.runtime.start_timer(kWindowDelay, [this] { write_window(); });
  }
  return {};
}

void PendingBatches::write_window() {
  window_timer_.reset();
  for (const Batch& batch : window_.take_batches()) {
    const BatchHeader& header = batch.header;
    // The batch may have been discarded meanwhile, and even appended again.
    const BatchLocation* const location =
        find_batch({header.container, header.group}, header.epoch, header.key);
    if (location != nullptr && location->segment_id == 0) write_batch(batch);
  }
}

void PendingBatches::write_batch(const Batch& batch) {
  const BatchHeader& header = batch.header;
  const EpochKey key{header.container, header.epoch};
  Epoch& epoch = epochs_.at(key);
  if (epoch.writer && epoch.writer->has_failed()) close_segment(key, epoch);
  if (!epoch.writer) {
    epoch.writer = std::make_unique<SegmentWriter>(context_, header.container, header.epoch);
  }
  add_batch(epoch.groups.at(header.group), epoch.writer->get_segment(),
            epoch.writer->add_batch(batch));
  if (epoch.writer->is_full()) close_segment(key, epoch);
}

void PendingBatches::add_recovered_batches(const std::shared_ptr<Segment>& segment,
                                           std::vector<BatchSummary> summaries) {
  const EpochNumber epoch = segment->info.batch_epoch();
  for (BatchSummary& summary : summaries) {
    const ReplicaId replica{ContainerId(segment->info.container()), summary.group};
    if (epoch <= table_.get_replica(replica).state.installed_through ||
        find_batch(replica, epoch, summary.key) != nullptr) {
      continue;
    }
    Group& group = epochs_[{replica.container, epoch}].groups[replica.group];
    group.batches.insert_batch({summary.key});
    add_batch(group, segment, std::move(summary));
    context_.count_event("storage_recovered_batches_total");
  }
  if (segment->pending_group_count != 0) table_.list_pending_segment(segment);
}

void PendingBatches::forget_segment(Segment& segment) {
  segment.pending_group_count = 0;
  const ContainerId container(segment.info.container());
  const auto epoch = epochs_.find({container, segment.info.batch_epoch()});
  if (epoch == epochs_.end()) return;
  const uint64_t segment_id = segment.info.id();
  for (auto& [id, group] : epoch->second.groups) {
    if (group.parts.erase(segment_id) != 0) group.batches.erase_segment(segment_id);
  }
  std::erase_if(epoch->second.groups,
                [](const auto& group) { return group.second.batches.get_all().empty(); });
  if (epoch->second.groups.empty()) epochs_.erase(epoch);
  table_.report_change(container);
}

void PendingBatches::close_segment(const EpochKey& key, Epoch& epoch) {
  closing_segments_[{key, epoch.writer->get_segment()->info.id()}];
  tasks_.spawn(finish_segment(key, std::move(epoch.writer)));
}

Task<> PendingBatches::finish_segment(EpochKey key, std::unique_ptr<SegmentWriter> writer) {
  const Status status = co_await writer->finish();
  // finish() can fail without suspending, inside a call that still uses the epoch.
  if (!status.is_ok()) co_await context_.runtime.sleep_for({});
  Segment& segment = *writer->get_segment();
  if (!status.is_ok()) {
    context_.runtime.log(LogLevel::kError, "lost the batches of {}: {}", segment.get_name(),
                         status.to_string());
    forget_segment(segment);
  } else if (segment.info.batch_table_size() != 0) {
    table_.list_pending_segment(writer->get_segment());
  }
  auto waiters = closing_segments_.extract({key, segment.info.id()});
  for (Callback<Status>& waiter : waiters.mapped()) waiter(status);
  co_await context_.measure_space();
}

Task<Status> PendingBatches::flush_epoch(ContainerId container, EpochNumber epoch) {
  write_window();
  const EpochKey key{container, epoch};
  if (const auto position = epochs_.find(key);
      position != epochs_.end() && position->second.writer) {
    close_segment(key, position->second);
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

Task<Status> PendingBatches::flush_all() {
  std::vector<Task<Status>> flushes;
  flushes.reserve(epochs_.size());
  for (const auto& [key, epoch] : epochs_) flushes.push_back(flush_epoch(key.first, key.second));
  const std::vector<Status> results = co_await wait_for_all(std::move(flushes));
  for (const Status& status : results) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Digest PendingBatches::get_durable_digest(ReplicaId replica, EpochNumber epoch) const {
  Digest digest;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (part.segment->is_durable) digest += part.digest;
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
  return result;
}

std::set<ReplicaId> PendingBatches::list_replicas() const {
  std::set<ReplicaId> replicas;
  for (const auto& [key, epoch] : epochs_) {
    for (const auto& [id, group] : epoch.groups) replicas.insert({key.first, id});
  }
  return replicas;
}

std::vector<BatchKey> PendingBatches::list_batches(ReplicaId replica, EpochNumber epoch) const {
  std::vector<BatchKey> keys;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const BatchLocation& location : group->batches.get_all()) keys.push_back(location.key);
  }
  std::ranges::sort(keys);
  return keys;
}

Task<Result<BufferList>> PendingBatches::read_batches(ReplicaId replica, EpochNumber epoch,
                                                      std::vector<BatchKey> keys,
                                                      size_t max_bytes) {
  CO_RETURN_IF_ERROR(co_await flush_epoch(replica.container, epoch));
  const Group* const group = find_group(replica, epoch);
  SegmentList segments;
  std::vector<Completion<Result<Buffer>>> reads;
  size_t total_bytes = 0;
  for (const BatchKey& key : keys) {
    const BatchLocation* const found = find_batch(replica, epoch, key);
    if (found == nullptr || found->segment_id == 0) break;
    const BatchLocation& location = *found;
    total_bytes += std::max<size_t>(location.size, kDiskBlockBytes);
    segments.push_back(group->parts.at(location.segment_id).segment);
    if (!segments.back()->is_durable || (!reads.empty() && total_bytes > max_bytes)) break;
    reads.push_back(
        context_.disk.read_file(segments.back()->get_name(), location.offset, location.size));
  }
  if (reads.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "group {} has no such batch of epoch {}",
                         replica.group, epoch);
  }
  BufferList batches;
  for (Completion<Result<Buffer>>& read : reads) {
    const Result<Buffer> data = co_await read;
    CO_RETURN_IF_ERROR(data);
    if (const Result<Batch> batch = decode_batch(*data); !batch.is_ok()) {
      context_.count_event("storage_checksum_errors_total");
      forget_segment(*segments[batches.size()]);
      co_return batch.status();
    }
    batches.push_back(*data);
  }
  co_return batches;
}

std::map<std::string, std::vector<CatalogUpdate>> PendingBatches::get_catalog_updates(
    ReplicaId replica, EpochNumber epoch) const {
  std::map<std::string, std::vector<CatalogUpdate>> updates;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (!part.segment->is_durable) continue;
      for (const auto& [name, update] : part.catalog_updates) updates[name].push_back(update);
    }
  }
  return updates;
}

std::optional<SegmentList> PendingBatches::find_matching_segments(ReplicaId replica,
                                                                  EpochNumber epoch,
                                                                  const Digest& expected) const {
  if (get_durable_digest(replica, epoch) != expected) return std::nullopt;
  SegmentList segments;
  if (const Group* const group = find_group(replica, epoch)) {
    for (const auto& [id, part] : group->parts) {
      if (part.segment->is_durable) segments.push_back(part.segment);
    }
  }
  return segments;
}

void PendingBatches::discard_epochs(ReplicaId replica, EpochNumber first, EpochNumber last) {
  auto epoch = epochs_.lower_bound({replica.container, first});
  while (epoch != epochs_.end() && epoch->first <= EpochKey{replica.container, last}) {
    if (const auto group = epoch->second.groups.extract(replica.group)) {
      for (const auto& [id, part] : group.mapped().parts) --part.segment->pending_group_count;
      // Installing a segment shows all of a group's batches in it, so later ones need another.
      if (epoch->second.writer && !epoch->second.groups.empty()) {
        close_segment(epoch->first, epoch->second);
      }
    }
    epoch = epoch->second.groups.empty() ? epochs_.erase(epoch) : std::next(epoch);
  }
}

}  // namespace epochstore::storage
