#include "storage/aggregation/live_space.h"

#include <bit>
#include <ranges>

#include "storage/format/hole_map.h"

namespace epochstore::storage {
namespace {

uint64_t scale_bytes(uint64_t byte_count, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<double>(byte_count) * static_cast<double>(numerator) /
                               static_cast<double>(std::max<uint64_t>(denominator, 1)));
}

}  // namespace

void KeySizeHistogram::add_key(uint64_t byte_count) {
  Bucket& bucket = buckets_[std::min<size_t>(std::bit_width(byte_count), buckets_.size() - 1)];
  ++bucket.key_count;
  bucket.byte_count += byte_count;
}

uint64_t KeySizeHistogram::estimate_largest_key_bytes(uint64_t key_count) const {
  uint64_t byte_count = 0;
  for (const Bucket& bucket : std::views::reverse(buckets_)) {
    const uint64_t count = std::min(key_count, bucket.key_count);
    byte_count += scale_bytes(bucket.byte_count, count, bucket.key_count);
    key_count -= count;
  }
  return byte_count;
}

LiveSpaceCounter::Counts& LiveSpaceCounter::keep_payload(const Entry& entry) {
  const disk::SegmentInfo& info = entry.segment->info;
  const auto [position, is_new] = counts_.try_emplace(info.id());
  if (is_new) {
    position->second.hole_map = make_full_hole_map(info);
    position->second.index_bytes_per_entry =
        static_cast<double>(entry.segment->get_index_bytes()) /
        static_cast<double>(std::max<uint64_t>(info.entry_count(), 1));
  }
  exclude_payload(position->second.hole_map, info, entry);
  return position->second;
}

void LiveSpaceCounter::add_index_bytes(const LiveKey& key, const LiveVersion& version,
                                       double byte_count) {
  if (version.view_index < 0) return;
  const RecordKind kind = version.entry->kind;
  // A tombstone is freed together with the data that it hides. That of an object hides other keys,
  // which the previous view shows.
  if (erases_object(kind) && kind != RecordKind::kLostKeys) {
    if (version.view_index > 0) add_held_index_bytes(version.view_index - 1, byte_count);
    return;
  }
  const bool is_tombstone =
      kind == RecordKind::kDeleteKey || kind == RecordKind::kEraseKey || kind == RecordKind::kPunch;
  const auto overwrite = std::ranges::lower_bound(
      key.overwrites, version.view_index + (is_tombstone ? 0 : 1), {}, &Overwrite::view_index);
  if (overwrite == key.overwrites.end()) return;
  added_index_bytes_[overwrite - key.overwrites.begin()] += byte_count;
}

void LiveSpaceCounter::add_held_index_bytes(int view_index, double byte_count) {
  if (std::ssize(held_index_bytes_) <= view_index) held_index_bytes_.resize(view_index + 1);
  held_index_bytes_[view_index] += byte_count;
}

void LiveSpaceCounter::attribute_index_bytes(const LiveKey& key) {
  double visible_bytes = 0;
  for (size_t index = 0; index < key.overwrites.size(); ++index) {
    const auto [view_index, fraction] = key.overwrites[index];
    visible_bytes += added_index_bytes_[index];
    add_held_index_bytes(view_index - 1, fraction * visible_bytes);
    visible_bytes *= 1 - fraction;
  }
}

void LiveSpaceCounter::add_key(GroupId group, const LiveKey& key) {
  ++key_count_;
  if (std::exchange(group_, group) != group) {
    group_bytes_ = {};
    held_index_bytes_.clear();
  }
  added_index_bytes_.assign(key.overwrites.size(), 0);
  uint64_t key_bytes = 0;
  for (const LiveVersion& version : key.versions) {
    const Entry& entry = *version.entry;
    Counts& counts = keep_payload(entry);
    counts.last_live_group = group;
    const std::pair merge(key_count_, version.view_index);
    const bool is_merged =
        is_mergeable(key, version) && std::exchange(counts.last_merge, merge) == merge;
    double version_bytes = 0;
    if (!is_merged) {
      ++counts.entry_count;
      version_bytes += counts.index_bytes_per_entry;
    }
    const uint64_t payload_bytes = version.get_payload_bytes();
    key_bytes += payload_bytes;
    counts.user_bytes += payload_bytes;
    if (entry.kind == RecordKind::kPut)
      counts.user_bytes += key.sort_key.size() - kObjectPrefixBytes;
    if (is_merged || entry.inline_payload.empty()) {
      counts.external_payload_bytes += payload_bytes;
      version_bytes += static_cast<double>(payload_bytes);
    }
    group_bytes_.local_bytes += version_bytes;
    if (version.region.empty())
      group_bytes_.peer_bytes +=
          static_cast<double>(count_peer_bytes(entry.descriptor, payload_bytes));
    add_index_bytes(key, version, version_bytes - static_cast<double>(payload_bytes));
  }
  attribute_index_bytes(key);
  key_sizes_.add_key(key_bytes);
  // A hole must not remove a tombstone, since it does not raise the tombstone horizon.
  for (const Entry* const tombstone : key.dead_tombstones) keep_payload(*tombstone);
}

bool LiveSpaceCounter::has_live_versions(const Segment& segment, GroupId group) const {
  const auto position = counts_.find(segment.info.id());
  return position != counts_.end() && position->second.last_live_group == group;
}

LiveSpace LiveSpaceCounter::get_live_space(const Segment& segment) const {
  const disk::SegmentInfo& info = segment.info;
  const auto position = counts_.find(info.id());
  if (position == counts_.end()) return {};
  const Counts& counts = position->second;
  return {counts.user_bytes,
          counts.external_payload_bytes +
              scale_bytes(segment.get_index_bytes(), counts.entry_count, info.entry_count()),
          counts.hole_map};
}

void transfer_live_space(LiveSpaceMap& spaces, const std::set<uint64_t>& input_ids,
                         const std::map<GroupId, SegmentList>& outputs, bool is_all_live) {
  LiveSpace total;
  for (const uint64_t id : input_ids) {
    const auto input = spaces.find(id);
    if (input == spaces.end()) return;
    total.user_bytes += input->second.user_bytes;
    total.rewritten_bytes += input->second.rewritten_bytes;
  }
  std::map<uint64_t, uint64_t> output_bytes;  // By segment id.
  uint64_t total_bytes = 0;
  for (const auto& [group, segments] : outputs) {
    for (const auto& segment : segments) {
      const uint64_t byte_count = segment->get_stored_bytes();
      if (output_bytes.emplace(segment->info.id(), byte_count).second) total_bytes += byte_count;
    }
  }
  for (const auto& [id, byte_count] : output_bytes) {
    spaces[id] = {
        scale_bytes(total.user_bytes, byte_count, total_bytes),
        is_all_live ? byte_count : scale_bytes(total.rewritten_bytes, byte_count, total_bytes)};
  }
}

}  // namespace epochstore::storage
