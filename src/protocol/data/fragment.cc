#include "protocol/data/fragment.h"

#include <algorithm>
#include <functional>

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/placement.h"

// A fragment has one kPut. Its key is the whole batch's hash (16 bytes) and size (4).
namespace epochstore {
namespace {

constexpr ObjectId kFragmentObject{0, 2};
constexpr size_t kKeyBytes = 20;
// Below this, three fragments and their framing exceed two copies.
constexpr size_t kMinCodedBytes = 1024;

Record get_first_record(const BatchView& batch) {
  RecordReader reader(batch);
  reader.read_next();
  return reader.get_record();
}

// `output` has the size of `longer`.
void write_xor(std::string_view longer, std::string_view shorter, char* output) {
  std::ranges::transform(longer, shorter, output, std::bit_xor<char>());
  write_bytes(output + shorter.size(), longer.substr(shorter.size()));
}

}  // namespace

std::optional<std::array<Batch, kFragmentCount>> split_batch(const Buffer& encoding) {
  if (encoding.size() < kMinCodedBytes || encoding.size() > 2 * kMaxValueBytes) return std::nullopt;
  const Result<Batch> batch = decode_batch(encoding);
  if (!batch.is_ok()) return std::nullopt;
  for (RecordReader reader(*batch); reader.read_next();) {
    if (reader.get_record().object == kCatalogObject) return std::nullopt;
  }
  std::string key;
  append_fixed(key, batch->hash.high);
  append_fixed(key, batch->hash.low);
  append_fixed(key, static_cast<uint32_t>(encoding.size()));
  const size_t half_bytes = (encoding.size() + 1) / 2;
  const std::array halves{batch->encoding.substr(0, half_bytes),
                          batch->encoding.substr(half_bytes)};

  std::array<Batch, kFragmentCount> fragments;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    BatchBuilder builder;
    char* const payload = builder.add_record_with_space(
        {.kind = RecordKind::kPut, .object = kFragmentObject, .key = key}, half_bytes);
    if (index < halves.size()) {
      std::fill(write_bytes(payload, halves[index]), payload + half_bytes, 0);
    } else {
      write_xor(halves[0], halves[1], payload);
    }
    BatchHeader header = batch->header;
    header.group = make_fragment_group(header.group, index);
    fragments[index] = builder.finish(header);
  }
  return fragments;
}

Result<Batch> join_fragments(const Batch& first, const Batch& second) {
  const Record first_record = get_first_record(first);
  const Record second_record = get_first_record(second);
  const size_t half_bytes = first_record.payload.size();
  if (first_record.key.size() != kKeyBytes || first_record.key != second_record.key ||
      second_record.payload.size() != half_bytes || first.header.group == second.header.group) {
    return Status(ErrorCode::kCorruption, "two fragments are not distinct parts of one batch");
  }
  const Buffer bytes = Buffer::allocate(2 * half_bytes);
  for (uint32_t index = 0; index < 2; ++index) {
    char* const output = bytes.data() + index * half_bytes;
    if (index == get_fragment_index(first.header.group)) {
      write_bytes(output, first_record.payload);
    } else if (index == get_fragment_index(second.header.group)) {
      write_bytes(output, second_record.payload);
    } else {
      write_xor(first_record.payload, second_record.payload, output);
    }
  }
  Result<Batch> batch = decode_batch(bytes);
  RETURN_IF_ERROR(batch);
  const BatchHeader& header = batch->header;
  if (batch->hash == get_digest_hash(first) && header.key == first.header.key &&
      header.container == first.header.container && header.epoch == first.header.epoch &&
      header.group == get_base_group(first.header.group)) {
    return batch;
  }
  return Status(ErrorCode::kCorruption, "a decoded batch is not the one that its fragments name");
}

Hash128 get_digest_hash(const BatchView& batch) {
  if (!is_fragment_group(batch.header.group)) return batch.hash;
  ByteReader reader(get_first_record(batch).key);
  const auto high = reader.read_fixed<uint64_t>();
  return {high, reader.read_fixed<uint64_t>()};
}

}  // namespace epochstore
