#include "storage/format/transfer_part.h"

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/coding/descriptor.h"
#include "protocol/data/batch.h"

namespace epochstore::storage {
namespace {

constexpr size_t kChecksumBytes = 8;
constexpr uint8_t kFormMask =
    static_cast<uint8_t>(RecordForm::kHeader) | static_cast<uint8_t>(RecordForm::kContinuation);

size_t get_max_encoded_bytes(std::string_view sort_key, const Record& record) {
  // write_record() computes the checksums that a coded record lacks.
  const size_t checksum_bytes =
      record.is_coded() && record.checksums.empty()
          ? BlockTable(record.block_table, record.payload.size()).get_checksum_bytes()
          : record.checksums.size();
  return sort_key.size() + record.region.size() + record.descriptor.size() + checksum_bytes +
         record.block_table.size() + record.payload.size() + 11 * kMaxVarintBytes;
}

char* write_record(char* output, std::string_view sort_key, const Record& record, RecordForm form) {
  const auto tag = static_cast<uint8_t>(
      static_cast<uint8_t>(record.kind) | static_cast<uint8_t>(form) |
      (record.block_table.empty() ? 0 : kCompressedFlag) | (record.is_coded() ? kCodedFlag : 0));
  output = write_fixed(write_length_prefixed(output, sort_key), tag);
  output = write_varint(write_varint(output, record.order.epoch), record.order.rank);
  output = write_length_prefixed(write_varint(output, record.order.sequence), record.region);
  if (record.is_coded()) {
    output = write_fixed(write_length_prefixed(output, record.descriptor), record.fragment_index);
    // An inline entry has none.
    output = record.checksums.empty()
                 ? write_length_prefixed(
                       output, compute_block_checksums(record.block_table, record.payload))
                 : write_length_prefixed(output, record.checksums);
  }
  if (!record.block_table.empty()) output = write_length_prefixed(output, record.block_table);
  return write_length_prefixed(output, record.payload);
}

Buffer finish_part(const Buffer& part, const char* end) {
  write_fixed(part.data(), compute_hash64({part.view().data() + kChecksumBytes, end}));
  return part.slice(0, static_cast<size_t>(end - part.data()));
}

}  // namespace

std::string encode_payload_header(const PayloadHeader& header) {
  std::string encoded;
  append_fixed(encoded, header.payload_bytes);
  return encoded.append(header.checksums);
}

PayloadHeader decode_payload_header(std::string_view encoded) {
  ByteReader reader(encoded);
  return {reader.read_fixed<uint32_t>(), reader.get_remaining()};
}

bool is_valid_transfer_record(const TransferRecord& transferred) {
  const auto& [sort_key, record, form] = transferred;
  if (form == RecordForm::kWhole) return is_valid_record(record);
  if (form != RecordForm::kHeader)
    return form == RecordForm::kContinuation && !record.payload.empty();
  const auto [payload_bytes, checksums] = decode_payload_header(record.payload);
  const BlockTable blocks(record.block_table, payload_bytes);
  if (record.key.size() > kMaxKeyBytes || is_inline_size(payload_bytes) || !blocks.is_valid() ||
      blocks.get_decoded_bytes() > kMaxValueBytes ||
      checksums.size() != blocks.get_checksum_bytes()) {
    return false;
  }
  uint64_t data_bytes = blocks.get_decoded_bytes();
  if (record.is_coded()) {
    const std::optional<Descriptor> descriptor = Descriptor::decode(record.descriptor);
    if (!descriptor || record.fragment_index >= descriptor->get_fragment_count() ||
        descriptor->fragments[record.fragment_index] !=
            FragmentInfo{static_cast<uint32_t>(data_bytes),
                         static_cast<uint32_t>(record.block_table.size() + payload_bytes),
                         compute_fragment_checksum(record.block_table, checksums)}) {
      return false;
    }
    data_bytes = descriptor->count_decoded_bytes();
  }
  if (record.kind != RecordKind::kWrite) {
    return is_valid_record({.kind = record.kind, .region = record.region, .payload = checksums});
  }
  const Result<RegionBounds> bounds = get_region_bounds(record.region);
  return bounds.is_ok() && bounds->byte_count == data_bytes;
}

Buffer encode_transfer_part(std::span<const TransferRecord> records) {
  size_t max_bytes = kChecksumBytes;
  for (const auto& [sort_key, record, form] : records)
    max_bytes += get_max_encoded_bytes(sort_key, record);
  const Buffer part = Buffer::allocate(max_bytes);
  char* output = part.data() + kChecksumBytes;
  for (const auto& [sort_key, record, form] : records)
    output = write_record(output, sort_key, record, form);
  return finish_part(part, output);
}

Result<std::vector<TransferRecord>> decode_transfer_part(const Buffer& part, GroupId group) {
  ByteReader reader(part.view());
  const auto checksum = reader.read_fixed<uint64_t>();
  if (reader.has_failed() || checksum != compute_hash64(reader.get_remaining())) {
    return make_error(ErrorCode::kCorruption, "transfer part of {} bytes fails its checksum",
                      part.size());
  }
  const std::string group_prefix = make_group_prefix(group);
  std::vector<TransferRecord> records;
  while (!reader.is_at_end()) {
    auto& [sort_key, record, form] = records.emplace_back();
    sort_key = reader.read_length_prefixed();
    const auto tag = reader.read_fixed<uint8_t>();
    record.kind = static_cast<RecordKind>(tag & kRecordKindMask);
    form = static_cast<RecordForm>(tag & kFormMask);
    record.order = {reader.read_varint(), reader.read_varint<uint32_t>(), reader.read_varint()};
    record.region = reader.read_length_prefixed();
    if ((tag & kCodedFlag) != 0) {
      record.descriptor = reader.read_length_prefixed();
      record.fragment_index = reader.read_fixed<uint8_t>();
      record.checksums = reader.read_length_prefixed();
    }
    if ((tag & kCompressedFlag) != 0) record.block_table = reader.read_length_prefixed();
    record.payload = reader.read_length_prefixed();
    if (reader.has_failed() || sort_key.size() < kObjectPrefixBytes ||
        !sort_key.starts_with(group_prefix)) {
      return make_error(ErrorCode::kCorruption, "transfer of group {} has a malformed record",
                        group);
    }
    record.key = sort_key.substr(kObjectPrefixBytes);
  }
  return records;
}

void TransferPartBuilder::add_record(std::string_view sort_key, Record record,
                                     const std::optional<ElementLayout>& layout, RecordForm form) {
  const auto compressed =
      layout ? compress_payload(record.payload, *layout, heap_pool_) : std::nullopt;
  if (compressed) {
    record.payload = compressed->payload.view();
    record.block_table = compressed->block_table;
  }
  const size_t offset = records_.size();
  records_.resize(offset + get_max_encoded_bytes(sort_key, record));
  records_.resize(write_record(records_.data() + offset, sort_key, record, form) - records_.data());
}

Buffer TransferPartBuilder::take_part() {
  const Buffer part = Buffer::allocate(kChecksumBytes + records_.size());
  return finish_part(part, write_bytes(part.data() + kChecksumBytes, std::exchange(records_, {})));
}

}  // namespace epochstore::storage
