#include "storage/format/digest_copy.h"

#include "common/coding.h"
#include "common/hash.h"

namespace epochstore::storage {

std::string encode_digest_copy(const BatchTable& table, uint64_t segment_id) {
  std::string body;
  for (const auto& [group, section] : table) {
    append_fixed(body, group.value);
    append_fixed(body, section.slot ? *section.slot + 1 : uint32_t{0});
    append_fixed(body, section.digest.sum.high);
    append_fixed(body, section.digest.sum.low);
    append_fixed(body, static_cast<uint32_t>(section.digest.batch_count));
  }
  append_fixed(body, compute_hash64(body, segment_id));
  return body;
}

std::optional<BatchTable> decode_digest_copy(std::string_view body, uint64_t segment_id) {
  if (body.size() < sizeof(uint64_t)) return std::nullopt;
  const std::string_view groups = body.substr(0, body.size() - sizeof(uint64_t));
  const auto checksum = ByteReader(body.substr(groups.size())).read_fixed<uint64_t>();
  if (checksum != compute_hash64(groups, segment_id)) return std::nullopt;
  BatchTable table;
  ByteReader reader(groups);
  while (!reader.is_at_end()) {
    BatchSection& section = table[GroupId(reader.read_fixed<uint32_t>())];
    if (const auto slot_field = reader.read_fixed<uint32_t>()) section.slot = slot_field - 1;
    section.digest.sum.high = reader.read_fixed<uint64_t>();
    section.digest.sum.low = reader.read_fixed<uint64_t>();
    section.digest.batch_count = reader.read_fixed<uint32_t>();
  }
  if (reader.has_failed()) return std::nullopt;
  return table;
}

}  // namespace epochstore::storage
