#include "protocol/data/batch.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "epochstore/limits.h"

// batch:  hash (16 bytes, of all that follows), size (4), version (1), session (8), then varints
//         container, epoch, group, rank, batch sequence; then one or more records
// record: kind | kNewObjectFlag | kCompressedFlag (1), object (16, if flagged), sequence delta
//         (varint), then key, region, block table (if flagged) and payload, each with a varint
//         length
namespace epochstore {
namespace {

constexpr uint8_t kBatchVersion = 1;
constexpr size_t kHashBytes = 16;
constexpr size_t kMaxHeaderBytes = kBatchPrefixBytes + 8 + 5 * kMaxVarintBytes;
// The four lengths are below 2^32, so they fit into the room of three varints.
constexpr size_t kMaxRecordOverheadBytes = 1 + kHashBytes + 4 * kMaxVarintBytes;

char* write_hash(char* output, const Hash128& hash) {
  return write_fixed(write_fixed(output, hash.high), hash.low);
}

Hash128 read_hash(ByteReader& reader) {
  const auto high = reader.read_fixed<uint64_t>();
  return {high, reader.read_fixed<uint64_t>()};
}

std::array<uint64_t, 5> list_varint_fields(const BatchHeader& header) {
  return {header.container.value, header.epoch, header.group.value, header.key.rank,
          header.key.sequence};
}

// Any encoding of the records but BatchBuilder's is longer, so comparing sizes detects it.
bool validate_and_count_records(Batch& batch) {
  size_t canonical_size = kBatchPrefixBytes + sizeof batch.header.key.session;
  for (const uint64_t value : list_varint_fields(batch.header)) {
    canonical_size += get_varint_size(value);
  }
  ObjectId previous_object;
  uint64_t previous_sequence = 0;
  RecordReader records(batch);
  for (; records.read_next(); ++batch.record_count) {
    const Record& record = records.get_record();
    if (!is_valid_record(record) || record.order.sequence < previous_sequence) return false;
    canonical_size += 1 + (record.object != previous_object ? kHashBytes : 0) +
                      get_varint_size(record.order.sequence - previous_sequence);
    for (const size_t size : {record.key.size(), record.region.size(), record.payload.size()}) {
      canonical_size += get_varint_size(size) + size;
    }
    if (const size_t size = record.block_table.size(); size != 0) {
      canonical_size += get_varint_size(size) + size;
    }
    previous_object = record.object;
    previous_sequence = record.order.sequence;
  }
  return !records.has_failed() && batch.record_count != 0 && canonical_size == batch.bytes.size();
}

}  // namespace

Result<size_t> get_batch_size(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.read_bytes(kHashBytes);
  const size_t size = reader.read_fixed<uint32_t>();
  const auto version = reader.read_fixed<uint8_t>();
  if (version != kBatchVersion || size <= kBatchPrefixBytes || size > kMaxBatchBytes) {
    return make_error(ErrorCode::kCorruption, "invalid batch prefix: version {}, size {}", version,
                      size);
  }
  return size;
}

namespace {

Status decode_batch_into(const Buffer& bytes, size_t offset, Batch& batch) {
  const Result<size_t> size = get_batch_size(bytes.view().substr(offset));
  RETURN_IF_ERROR(size);
  if (*size > bytes.size() - offset) {
    return make_error(ErrorCode::kCorruption, "batch of {} bytes is truncated to {}", *size,
                      bytes.size() - offset);
  }

  batch.bytes = bytes.slice(offset, *size);
  batch.encoding = batch.bytes.view();
  ByteReader reader(batch.encoding);
  batch.hash = read_hash(reader);
  if (batch.hash != compute_hash128(reader.get_remaining())) {
    return make_error(ErrorCode::kCorruption, "batch of {} bytes fails its checksum", *size);
  }
  reader.read_bytes(kBatchPrefixBytes - kHashBytes);
  BatchHeader& header = batch.header;
  header.key.session = reader.read_fixed<uint64_t>();
  header.container = ContainerId(reader.read_varint());
  header.epoch = reader.read_varint();
  header.group = GroupId(reader.read_varint<uint32_t>());
  header.key.rank = reader.read_varint<uint32_t>();
  header.key.sequence = reader.read_varint<uint32_t>();
  batch.encoded_records = reader.get_remaining();

  if (header.epoch == 0 || header.epoch > kMaxEpoch || !validate_and_count_records(batch)) {
    return make_error(ErrorCode::kCorruption, "batch {} of rank {} in epoch {} is malformed",
                      header.key.sequence, header.key.rank, header.epoch);
  }
  return {};
}

}  // namespace

Result<Batch> decode_batch(const Buffer& bytes) {
  Batch batch;
  RETURN_IF_ERROR(decode_batch_into(bytes, 0, batch));
  return batch;
}

Result<std::vector<Batch>> decode_batches(const Buffer& bytes) {
  std::vector<Batch> batches;
  for (size_t offset = 0; offset < bytes.size(); offset += batches.back().bytes.size()) {
    RETURN_IF_ERROR(decode_batch_into(bytes, offset, batches.emplace_back()));
    batches.back().payload = bytes.view();
  }
  return batches;
}

size_t BatchBuilder::get_max_bytes(size_t record_count, size_t field_bytes) {
  return kMaxHeaderBytes + record_count * kMaxRecordOverheadBytes + field_bytes;
}

void BatchBuilder::reserve(size_t record_bytes) {
  if (kMaxHeaderBytes + record_bytes <= buffer_.size()) return;
  Buffer larger = Buffer::allocate(kMaxHeaderBytes + record_bytes);
  if (size_ != 0) {
    std::copy_n(buffer_.data() + kMaxHeaderBytes, size_, larger.data() + kMaxHeaderBytes);
  }
  buffer_ = std::move(larger);
}

void BatchBuilder::add_record(const Record& record) {
  write_bytes(add_record_with_space(record, record.payload.size()), record.payload);
}

char* BatchBuilder::add_record_with_space(const Record& record, size_t payload_bytes) {
  EPOCHSTORE_CHECK(record.order.sequence >= previous_sequence_);
  const size_t max_size = size_ + kMaxRecordOverheadBytes + record.key.size() +
                          record.region.size() + record.block_table.size() + payload_bytes;
  if (kMaxHeaderBytes + max_size > buffer_.size()) reserve(std::max(max_size, 2 * size_));

  char* const records = buffer_.data() + kMaxHeaderBytes;
  const bool is_new_object = record.object != previous_object_;
  const auto tag = static_cast<uint8_t>(static_cast<uint8_t>(record.kind) |
                                        (is_new_object ? kNewObjectFlag : 0) |
                                        (record.block_table.empty() ? 0 : kCompressedFlag));
  char* output = write_fixed(records + size_, tag);
  if (is_new_object) output = write_hash(output, record.object);
  output = write_varint(output, record.order.sequence - previous_sequence_);
  output = write_length_prefixed(output, record.key);
  output = write_length_prefixed(output, record.region);
  if (!record.block_table.empty()) output = write_length_prefixed(output, record.block_table);
  output = write_varint(output, payload_bytes);

  ++record_count_;
  previous_object_ = record.object;
  previous_sequence_ = record.order.sequence;
  size_ = static_cast<size_t>(output - records) + payload_bytes;
  return output;
}

Batch BatchBuilder::finish(const BatchHeader& header) {
  std::array<char, kMaxHeaderBytes> fields{};
  char* fields_end = write_fixed(fields.data(), header.key.session);
  for (const uint64_t value : list_varint_fields(header)) {
    fields_end = write_varint(fields_end, value);
  }
  const size_t header_bytes = kBatchPrefixBytes + static_cast<size_t>(fields_end - fields.data());
  const size_t size = header_bytes + size_;
  EPOCHSTORE_CHECK(size_ != 0 && size <= kMaxBatchBytes);

  Batch batch;
  batch.header = header;
  batch.bytes = buffer_.slice(kMaxHeaderBytes - header_bytes, size);
  char* output = write_fixed(batch.bytes.data() + kHashBytes, static_cast<uint32_t>(size));
  std::copy(fields.data(), fields_end, write_fixed(output, kBatchVersion));
  batch.hash = compute_hash128(batch.bytes.view().substr(kHashBytes));
  write_hash(batch.bytes.data(), batch.hash);
  batch.encoding = batch.bytes.view();
  batch.encoded_records = batch.encoding.substr(header_bytes);
  batch.record_count = record_count_;
  *this = {};
  return batch;
}

}  // namespace epochstore
