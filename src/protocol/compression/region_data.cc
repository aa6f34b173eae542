#include "protocol/compression/region_data.h"

#include <bit>

#include "common/coding.h"
#include "epochstore/limits.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/region_slice.h"

namespace epochstore {
namespace {

// Servers know only an element's size. A wrong guess lowers the ratio, and nothing else.
ElementLayout guess_layout(std::string_view region, size_t element_bytes) {
  RunList runs;
  std::ignore = decode_region_slice(region, {0, kMaxChunkBytes}, 1, runs);
  const uint32_t row_bytes = runs.empty() ? 0 : runs.front().length;
  if (element_bytes == 2 * sizeof(double)) return {sizeof(double), 2, row_bytes};
  if (element_bytes > sizeof(double) || !std::has_single_bit(element_bytes)) return {};
  return {static_cast<uint8_t>(element_bytes), 1, row_bytes};
}

}  // namespace

StoredRecord StoredRecord::create(std::string_view region, std::string_view block_table,
                                  std::string_view block_checksums, Buffer payload) {
  StoredRecord record{.payload = std::move(payload)};
  record.header.set_region(std::string(region));
  record.header.set_block_table(std::string(block_table));
  record.header.set_payload_bytes(static_cast<uint32_t>(record.payload.size()));
  record.header.set_block_checksums(
      block_checksums.empty() ? compute_block_checksums(block_table, record.payload.view())
                              : std::string(block_checksums));
  return record;
}

bool StoredRecord::has_valid_checksums() const {
  return BlockTable(header.block_table(), payload.size()).is_valid() &&
         verify_block_checksums(header.block_checksums(), header.block_table(), payload.view());
}

std::optional<RegionData> RegionData::split_bytes(
    const google::protobuf::RepeatedPtrField<wire::StoredRecord>& headers, const Buffer& bytes) {
  RegionData data;
  size_t offset = 0;
  for (const wire::StoredRecord& header : headers) {
    if (header.payload_bytes() > bytes.size() - offset) return std::nullopt;
    data.records.push_back({header, bytes.slice(offset, header.payload_bytes())});
    offset += header.payload_bytes();
  }
  if (offset != bytes.size()) data.bytes = bytes.slice(offset, bytes.size() - offset);
  return data;
}

size_t RegionData::move_to(google::protobuf::RepeatedPtrField<wire::StoredRecord>& headers,
                           BufferList& buffers) {
  const size_t byte_count = get_stored_bytes();
  const auto append_buffer = [&](Buffer buffer) {
    if (buffer.empty() || (!buffers.empty() && buffers.back().try_extend(buffer))) return;
    buffers.push_back(std::move(buffer));
  };
  for (StoredRecord& record : std::exchange(records, {})) {
    *headers.Add() = std::move(record.header);
    append_buffer(std::move(record.payload));
  }
  append_buffer(std::exchange(bytes, {}));
  return byte_count;
}

size_t RegionData::get_stored_bytes() const {
  size_t byte_count = bytes.size();
  for (const StoredRecord& record : records) byte_count += record.payload.size();
  return byte_count;
}

size_t RegionData::get_decoded_bytes() const {
  size_t byte_count = bytes.size();
  for (const auto& [header, payload] : records) {
    byte_count += BlockTable(header.block_table(), payload.size()).get_decoded_bytes();
  }
  return byte_count;
}

void compress_region_data(RegionData& data, std::string_view region, size_t element_bytes,
                          BufferPool& pool) {
  const std::optional<CompressedPayload> encoded =
      compress_payload(data.bytes.view(), guess_layout(region, element_bytes), pool);
  if (!encoded) return;
  // The encoder's buffer has the decoded size, but a queued reply is charged for its own.
  const Buffer payload = pool.allocate(encoded->payload.size());
  write_bytes(payload.data(), encoded->payload.view());
  data.records.push_back(StoredRecord::create({}, encoded->block_table, {}, payload));
  data.bytes = {};
}

}  // namespace epochstore
