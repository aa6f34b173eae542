#include "protocol/data/batch.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/coding/descriptor.h"
#include "protocol/compression/payload_codec.h"

// batch:  hash (16 bytes), size (4), version (1), session (8), then varints container, epoch,
//         group, rank, batch sequence; then one or more records
// record: kind and flags (1), object (16, with kNewObjectFlag), sequence delta (varint), key,
//         region, block table (with kCompressedFlag), checksums (with kChecksumsFlag), payload
// coded:  kind and flags (1), object, sequence delta, key and region likewise; then descriptor,
//         fragment index (1), block table, checksums, payload
//
// Each field of variable size has a varint length. A batch has version 2 if a record is coded or
// has checksums, and otherwise version 1. See compute_batch_hash() for what the hash covers.
namespace epochstore {
namespace {

constexpr size_t kHashBytes = 16;
constexpr size_t kVersionOffset = kBatchPrefixBytes - 1;
constexpr uint8_t kPlainVersion = 1;
constexpr uint8_t kChecksummedVersion = 2;
constexpr size_t kMaxHeaderBytes = kBatchPrefixBytes + 8 + 5 * kMaxVarintBytes;
// The tag, the object and the sequence delta; then the lengths of the key (2 bytes), region (4),
// descriptor (2), block table (3), checksums (3) and payload (4), and the fragment index.
constexpr size_t kMaxRecordOverheadBytes = 1 + kHashBytes + kMaxVarintBytes + 20;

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

size_t count_checksum_bytes(const Record& record, size_t payload_bytes) {
  if (!record.is_coded() && payload_bytes < kMinChecksummedBytes) return 0;
  // The builder does not validate records; decode_batch() refuses one with an invalid table.
  const BlockTable table(record.block_table, payload_bytes);
  return table.is_valid() ? table.get_checksum_bytes() : 0;
}

uint8_t encode_flags(const Record& record, bool has_checksums) {
  if (record.is_coded()) return kCodedFlag;
  return (record.block_table.empty() ? 0 : kCompressedFlag) | (has_checksums ? kChecksumsFlag : 0);
}

// The size of BatchBuilder's encoding of `record`.
size_t count_record_bytes(const Record& record, size_t checksum_bytes,
                          const ObjectId& previous_object, uint64_t previous_sequence) {
  const auto get_size = [](size_t field_bytes) {
    return get_varint_size(field_bytes) + field_bytes;
  };
  size_t size = 1 + (record.object != previous_object ? kHashBytes : 0) +
                get_varint_size(record.order.sequence - previous_sequence) +
                get_size(record.key.size()) + get_size(record.region.size()) +
                get_size(record.payload.size());
  if (record.is_coded()) size += get_size(record.descriptor.size()) + sizeof record.fragment_index;
  if (record.is_coded() || !record.block_table.empty()) size += get_size(record.block_table.size());
  if (record.is_coded() || checksum_bytes != 0) size += get_size(checksum_bytes);
  return size;
}

// Sets the code and the slot of `batch` from a coded record. Returns false if they were different.
bool assign_slot(const Record& record, BatchView& batch) {
  const uint8_t data_count = Descriptor::decode_data_count(record.descriptor);
  const auto slot = static_cast<uint8_t>(
      SlotRotation(record.object, record.key, data_count).get_slot(record.fragment_index));
  if (batch.is_coded()) return batch.data_count == data_count && batch.slot == slot;
  batch.data_count = data_count;
  batch.slot = slot;
  return true;
}

// In version 1, the hash covers everything after itself. Version 2 omits the size, the payloads
// that have checksums, and all that follows the descriptor in a coded record. The parts in between
// are hashed in turn, each with a seed from the previous one.
Hash128 compute_batch_hash(const BatchView& batch) {
  if (batch.encoding[kVersionOffset] == kPlainVersion) {
    return compute_hash128(batch.encoding.substr(kHashBytes));
  }
  Hash128 hash;
  const char* begin = batch.encoding.data() + kVersionOffset;
  const auto hash_until = [&](const char* end) {
    if (begin != end) hash = compute_hash128({begin, end}, hash.high ^ hash.low);
  };
  for (RecordReader reader(batch); reader.read_next();) {
    const Record& record = reader.get_record();
    if (!record.is_coded() && record.checksums.empty()) continue;
    hash_until(record.is_coded() ? std::to_address(record.descriptor.end())
                                 : record.payload.data());
    begin = std::to_address(record.payload.end());
  }
  hash_until(std::to_address(batch.encoding.end()));
  return hash;
}

// Any encoding of the records but BatchBuilder's is longer or has other flags, so comparing both
// detects it.
bool validate_and_count_records(Batch& batch) {
  size_t canonical_size = kBatchPrefixBytes + sizeof batch.header.key.session;
  for (const uint64_t value : list_varint_fields(batch.header)) {
    canonical_size += get_varint_size(value);
  }
  ObjectId previous_object;
  uint64_t previous_sequence = 0;
  bool has_checksums = false;
  bool lacks_checksums = false;  // As in 0.8.0, whose batches have none at all.
  RecordReader records(batch);
  for (; records.read_next(); ++batch.record_count) {
    const Record& record = records.get_record();
    if (!is_valid_record(record) || record.order.sequence < previous_sequence) return false;
    const auto tag = static_cast<uint8_t>(batch.encoding[canonical_size]);
    if ((tag & ~(kNewObjectFlag | kRecordKindMask)) !=
        encode_flags(record, !record.checksums.empty())) {
      return false;
    }
    const bool is_large = record.payload.size() >= kMinChecksummedBytes;
    if (record.is_coded() ? !assign_slot(record, batch) : !is_large && !record.checksums.empty()) {
      return false;
    }
    has_checksums |= record.is_coded() || !record.checksums.empty();
    lacks_checksums |= is_large && record.checksums.empty();
    canonical_size +=
        count_record_bytes(record, record.checksums.size(), previous_object, previous_sequence);
    previous_object = record.object;
    previous_sequence = record.order.sequence;
  }
  return !records.has_failed() && batch.record_count != 0 && canonical_size == batch.bytes.size() &&
         !(has_checksums && lacks_checksums) &&
         has_checksums == (batch.encoding[kVersionOffset] == kChecksummedVersion);
}

}  // namespace

Result<size_t> get_batch_size(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.read_bytes(kHashBytes);
  const size_t size = reader.read_fixed<uint32_t>();
  const auto version = reader.read_fixed<uint8_t>();
  if ((version != kPlainVersion && version != kChecksummedVersion) || size <= kBatchPrefixBytes ||
      size > kMaxBatchBytes) {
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
  reader.read_bytes(kBatchPrefixBytes - kHashBytes);
  BatchHeader& header = batch.header;
  header.key.session = reader.read_fixed<uint64_t>();
  header.container = ContainerId(reader.read_varint());
  header.epoch = reader.read_varint();
  header.group = GroupId(reader.read_varint<uint32_t>());
  header.key.rank = reader.read_varint<uint32_t>();
  header.key.sequence = reader.read_varint<uint32_t>();
  batch.encoded_records = reader.get_remaining();

  if (batch.hash != compute_batch_hash(batch)) {
    return make_error(ErrorCode::kCorruption, "batch of {} bytes fails its checksum", *size);
  }
  if (header.epoch == 0 || header.epoch > kMaxEpoch || !validate_and_count_records(batch)) {
    return make_error(
        ErrorCode::kCorruption,
        "batch {} of rank {} in epoch {} is malformed, or a payload fails its checksums",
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
  // The batches of a frame mostly have similar sizes.
  constexpr size_t kMinTypicalBytes = 256;
  if (const Result<size_t> size = get_batch_size(bytes.view()); size.is_ok()) {
    batches.reserve(bytes.size() / std::max(*size, kMinTypicalBytes) + 1);
  }
  for (size_t offset = 0; offset < bytes.size(); offset += batches.back().bytes.size()) {
    RETURN_IF_ERROR(decode_batch_into(bytes, offset, batches.emplace_back()));
    batches.back().payload = bytes.view();
  }
  return batches;
}

size_t BatchBuilder::get_max_bytes(size_t record_count, size_t field_bytes) {
  return kMaxHeaderBytes + record_count * kMaxRecordOverheadBytes + field_bytes;
}

size_t BatchBuilder::get_field_bytes(const Record& record, size_t payload_bytes) {
  return record.key.size() + record.region.size() + record.descriptor.size() +
         record.block_table.size() + count_checksum_bytes(record, payload_bytes) + payload_bytes;
}

void BatchBuilder::write_pending_checksums() {
  if (pending_.output == nullptr) return;
  write_block_checksums(std::exchange(pending_.output, nullptr), pending_.block_table,
                        pending_.payload);
}

void BatchBuilder::reserve(size_t record_bytes) {
  write_pending_checksums();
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
  write_pending_checksums();
  const size_t max_size = size_ + kMaxRecordOverheadBytes + get_field_bytes(record, payload_bytes);
  if (kMaxHeaderBytes + max_size > buffer_.size()) reserve(std::max(max_size, 2 * size_));
  return encode_fields(record, payload_bytes);
}

Batch BatchBuilder::build_around_payload(const BatchHeader& header, const Record& record,
                                         const Buffer& storage) {
  const size_t record_bytes =
      count_record_bytes(record, count_checksum_bytes(record, record.payload.size()), {}, 0);
  const auto end_offset =
      static_cast<size_t>(std::to_address(record.payload.end()) - storage.data());
  EPOCHSTORE_CHECK(end_offset >= kMaxHeaderBytes + record_bytes);
  BatchBuilder builder(
      storage.slice(end_offset - record_bytes - kMaxHeaderBytes, kMaxHeaderBytes + record_bytes));
  EPOCHSTORE_CHECK(builder.encode_fields(record, record.payload.size()) == record.payload.data());
  return builder.finish(header);
}

// Returns the address of the payload.
char* BatchBuilder::encode_fields(const Record& record, size_t payload_bytes) {
  char* const records = buffer_.data() + kMaxHeaderBytes;
  const bool is_new_object = record.object != previous_object_;
  const size_t checksum_bytes = omits_checksums_ ? 0 : count_checksum_bytes(record, payload_bytes);
  const auto tag = static_cast<uint8_t>(static_cast<uint8_t>(record.kind) |
                                        (is_new_object ? kNewObjectFlag : 0) |
                                        encode_flags(record, checksum_bytes != 0));
  char* output = write_fixed(records + size_, tag);
  if (is_new_object) output = write_hash(output, record.object);
  output = write_varint(output, record.order.sequence - previous_sequence_);
  output = write_length_prefixed(output, record.key);
  output = write_length_prefixed(output, record.region);
  if (record.is_coded()) {
    output = write_fixed(write_length_prefixed(output, record.descriptor), record.fragment_index);
  }
  if (record.is_coded() || !record.block_table.empty()) {
    output = write_length_prefixed(output, record.block_table);
  }
  if (record.is_coded() || checksum_bytes != 0) {
    has_checksums_ = true;
    const std::string_view block_table(output - record.block_table.size(), output);
    char* const checksums = write_varint(output, checksum_bytes);
    output = write_varint(checksums + checksum_bytes, payload_bytes);
    if (record.checksums.size() == checksum_bytes) {
      write_bytes(checksums, record.checksums);
    } else {
      pending_ = {checksums, block_table, {output, payload_bytes}};
    }
  } else {
    output = write_varint(output, payload_bytes);
  }

  ++record_count_;
  previous_object_ = record.object;
  previous_sequence_ = record.order.sequence;
  size_ = static_cast<size_t>(output - records) + payload_bytes;
  return output;
}

Batch BatchBuilder::finish(const BatchHeader& header) {
  write_pending_checksums();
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
  output = write_fixed(output, has_checksums_ ? kChecksummedVersion : kPlainVersion);
  std::copy(fields.data(), fields_end, output);
  batch.encoding = batch.bytes.view();
  batch.encoded_records = batch.encoding.substr(header_bytes);
  batch.record_count = record_count_;
  batch.hash = compute_batch_hash(batch);
  write_hash(batch.bytes.data(), batch.hash);
  for (RecordReader reader(batch); has_checksums_ && !batch.is_coded() && reader.read_next();) {
    if (reader.get_record().is_coded()) assign_slot(reader.get_record(), batch);
  }
  *this = {};
  return batch;
}

}  // namespace epochstore
