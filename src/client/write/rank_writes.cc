#include "client/write/rank_writes.h"

#include <algorithm>

#include "common/hash.h"

namespace epochstore::client {
namespace {

constexpr size_t kMinKeyCountPerRank = 8;
// A smaller set costs less than the round trip of a cache miss.
constexpr size_t kMinCachedSetBytes = 256;

}  // namespace

size_t get_max_item_count(uint32_t writer_count) {
  return std::max(kMinKeyCountPerRank, WriteSet::kMaxPartCount / writer_count);
}

RankWrites::RankWrites(uint32_t writer_count) : max_key_count_(get_max_item_count(writer_count)) {}

void RankWrites::add_elements(std::string_view object_name) {
  objects_.add_part(WriteSet::hash_object(object_name), WriteSet::kElementsPart);
}

void RankWrites::add_key(std::string_view object_name, std::string_view key) {
  keys_.add_part(WriteSet::hash_object(object_name), WriteSet::hash_key(key));
}

void RankWrites::add_attribute(std::string_view object_name, std::string_view name) {
  objects_.add_part(WriteSet::hash_object(object_name), WriteSet::hash_attribute(name));
}

void RankWrites::add_deletion(std::string_view object_name) {
  objects_.add_object(WriteSet::hash_object(object_name));
}

void RankWrites::add_removal(std::string_view object_name) {
  removed_objects_.insert(WriteSet::hash_object(object_name));
}

void RankWrites::add_creation(std::string_view object_name, uint64_t epoch) {
  const uint64_t object = WriteSet::hash_object(object_name);
  if (objects_.get_objects().contains(object) || keys_.get_objects().contains(object)) return;
  objects_.add_part(object, WriteSet::hash_creation(epoch));
}

void RankWrites::add_writes(const RankWrites& other) {
  objects_.add_writes(other.objects_.encode_writes());
  WriteSet limited_keys(other.max_key_count_);
  limited_keys.add_writes(other.keys_.encode_writes());
  keys_.add_writes(limited_keys.encode_writes());
}

void RankWrites::fill_request(wire::FinishEpochRequest& request) const {
  *request.mutable_key_writes() = keys_.encode_writes();
  *request.mutable_object_writes() = objects_.encode_writes();
  const std::string encoding = request.object_writes().SerializeAsString();
  if (encoding.size() < kMinCachedSetBytes) return;
  request.set_object_writes_fingerprint(std::max<uint64_t>(compute_hash64(encoding), 1));
}

}  // namespace epochstore::client
