#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/compression/payload_codec.h"
#include "protocol/data/record.h"

namespace epochstore::storage::testing {

struct OwnedRecord {
  RecordKind kind = RecordKind::kPut;
  ObjectId object;
  std::string key;
  std::string region;
  std::string payload;
  OrderKey order;
  std::optional<ElementLayout> layout;  // If set, make_batch() compresses the payload.

  Record get_record() const { return {kind, object, key, order, region, payload}; }
};

// Keeps every committed record of one group, and evaluates the rules of record.h literally.
class GroupModel {
 public:
  void add_record(OwnedRecord record) {
    std::vector<OwnedRecord>& records = records_[record.object];
    records.insert(std::ranges::upper_bound(records, record.order, {}, &OwnedRecord::order),
                   std::move(record));
  }

  std::map<std::string, std::string> list_values(const ObjectId& object, EpochNumber epoch) const {
    std::map<std::string, std::string> values;
    for (const OwnedRecord& record : get_records(object)) {
      if (record.order.epoch > epoch || is_erased(record, epoch)) continue;
      if (record.kind == RecordKind::kPut) values[record.key] = record.payload;
      if (record.kind == RecordKind::kDeleteKey) values.erase(record.key);
    }
    return values;
  }

  // One element per byte of the chunk; empty where the fill value shows.
  std::vector<std::optional<char>> read_chunk(const ObjectId& object, const std::string& key,
                                              size_t chunk_bytes, EpochNumber epoch) const {
    std::vector<std::optional<char>> chunk(chunk_bytes);
    for (const OwnedRecord& record : get_records(object)) {
      const bool is_write = record.kind == RecordKind::kWrite;
      if (record.key != key || (!is_write && record.kind != RecordKind::kPunch) ||
          record.order.epoch > epoch || is_erased(record, epoch)) {
        continue;
      }
      const std::vector<bool> is_kept = get_kept_bytes(record, chunk_bytes, epoch);
      size_t payload_offset = 0;
      const RunList runs = *decode_region(record.region);
      for (const Run& run : runs) {
        for (uint32_t offset = run.offset; offset < run.get_end(); ++offset, ++payload_offset) {
          if (!is_kept[offset]) continue;
          chunk[offset] = is_write ? std::optional(record.payload[payload_offset]) : std::nullopt;
        }
      }
    }
    return chunk;
  }

 private:
  const std::vector<OwnedRecord>& get_records(const ObjectId& object) const {
    const auto records = records_.find(object);
    return records == records_.end() ? no_records_ : records->second;
  }

  static RunList expand_region(const std::string& region) {
    return region.empty() ? RunList() : *decode_region(region);
  }

  static bool does_apply(const OwnedRecord& range_tombstone, const OwnedRecord& record,
                         EpochNumber epoch) {
    return range_tombstone.order.epoch <= epoch &&
           is_erased_by(record.order, range_tombstone.order);
  }

  bool is_erased(const OwnedRecord& record, EpochNumber epoch) const {
    return std::ranges::any_of(get_records(record.object), [&](const OwnedRecord& range_tombstone) {
      return (range_tombstone.kind == RecordKind::kEraseObject ||
              (range_tombstone.kind == RecordKind::kEraseKey && range_tombstone.key == record.key &&
               is_within_epoch_limit(range_tombstone.region, record.order.epoch))) &&
             does_apply(range_tombstone, record, epoch);
    });
  }

  std::vector<bool> get_kept_bytes(const OwnedRecord& record, size_t chunk_bytes,
                                   EpochNumber epoch) const {
    std::vector<bool> is_kept(chunk_bytes, true);
    const RunList whole_chunk{{0, static_cast<uint32_t>(chunk_bytes)}};
    for (const OwnedRecord& range_tombstone : get_records(record.object)) {
      if (range_tombstone.kind == RecordKind::kPunchBox && record.kind != RecordKind::kPunchBox &&
          range_tombstone.order.epoch <= epoch && record.order < range_tombstone.order &&
          !is_erased(range_tombstone, epoch)) {
        OwnedRecord punch = range_tombstone;
        punch.key = record.key;
        const std::vector<bool> is_punched = get_kept_bytes(punch, chunk_bytes, epoch);
        for (const Run& run :
             expand_region(get_punched_region(range_tombstone.region, record.key))) {
          for (uint32_t offset = run.offset; offset < run.get_end(); ++offset) {
            if (is_punched[offset]) is_kept[offset] = false;
          }
        }
      }
      if (range_tombstone.kind != RecordKind::kTruncate ||
          !does_apply(range_tombstone, record, epoch))
        continue;
      for (const Run& run : subtract_runs(
               whole_chunk, expand_region(get_kept_region(range_tombstone.region, record.key)))) {
        std::fill_n(is_kept.begin() + run.offset, run.length, false);
      }
    }
    return is_kept;
  }

  std::map<ObjectId, std::vector<OwnedRecord>> records_;  // By ascending order key.
  std::vector<OwnedRecord> no_records_;
};

}  // namespace epochstore::storage::testing
