#include "client/epoch/rank_writes.h"

#include <algorithm>

#include "common/hash.h"

namespace epochstore::client {
namespace {

constexpr size_t kMinKeyCountPerRank = 8;
constexpr size_t kMaxPartNameBytes = 128;
// A smaller set costs less than the round trip of a cache miss.
constexpr size_t kMinCachedSetBytes = 256;

}  // namespace

RankWrites::RankWrites(uint32_t writer_count)
    : max_key_count_(std::max(kMinKeyCountPerRank, WriteSet::kMaxPartCount / writer_count)) {}

uint64_t RankWrites::record_part_name(uint64_t part, std::string_view name, size_t max_name_count) {
  if (part_names_.size() < max_name_count) {
    part_names_.try_emplace(part, name.substr(0, kMaxPartNameBytes));
  }
  return part;
}

void RankWrites::add_elements(std::string_view object_name) {
  objects_.add_part(WriteSet::hash_object(object_name), WriteSet::kElementsPart);
}

void RankWrites::add_key(std::string_view object_name, std::string_view key) {
  keys_.add_part(WriteSet::hash_object(object_name),
                 record_part_name(WriteSet::hash_key(key), key, max_key_count_));
}

void RankWrites::add_attribute(std::string_view object_name, std::string_view name) {
  objects_.add_part(
      WriteSet::hash_object(object_name),
      record_part_name(WriteSet::hash_attribute(name), name, WriteSet::kMaxPartCount));
}

void RankWrites::add_deletion(std::string_view object_name) {
  objects_.add_object(WriteSet::hash_object(object_name));
}

void RankWrites::add_creation(std::string_view object_name, uint64_t epoch) {
  const uint64_t object = WriteSet::hash_object(object_name);
  if (objects_.get_objects().contains(object) || keys_.get_objects().contains(object)) return;
  objects_.add_part(object, WriteSet::hash_creation(epoch));
}

void RankWrites::add_writes(const RankWrites& other) {
  objects_.add_writes(other.objects_.encode_writes());
  keys_.add_writes(other.keys_.encode_writes());
}

wire::WriteSet RankWrites::encode_writes() const {
  WriteSet writes = objects_;
  writes.add_writes(keys_.encode_writes());
  return writes.encode_writes();
}

void RankWrites::fill_request(wire::FinishEpochRequest& request) const {
  *request.mutable_key_writes() = keys_.encode_writes();
  *request.mutable_object_writes() = objects_.encode_writes();
  const std::string encoding = request.object_writes().SerializeAsString();
  if (encoding.size() < kMinCachedSetBytes) return;
  request.set_object_writes_fingerprint(std::max<uint64_t>(compute_hash64(encoding), 1));
}

}  // namespace epochstore::client
