#include "client/write/record_encoder.h"

#include <array>

#include "protocol/coding/batch_bundle.h"

namespace epochstore::client {

RecordEncoder::RecordEncoder(const Record& record, const PayloadOptions& options)
    : record_(record), options_(options) {
  record_.payload = {};
  if (options.should_code()) plan_fragments();
  // Each slot's batch repeats the region, which can be a long list, and a bundle may have to reach
  // the agent in one frame.
  if (!options.should_code() || get_max_bytes(/*has_batch_space=*/true) > kMaxBatchBytes) {
    plan_whole_payload();
  }
}

void RecordEncoder::plan_whole_payload() {
  parts_.clear();
  Part& part = parts_.emplace_back();
  part.ranges.push_back({0, static_cast<uint32_t>(options_.byte_count)});
  part.decoded_bytes = options_.byte_count;
}

void RecordEncoder::plan_fragments() {
  const uint32_t data_count = options_.grid.data_count;
  parts_.resize(data_count + kParityCount);
  RunList runs{{0, static_cast<uint32_t>(options_.byte_count)}};
  if (record_.kind == RecordKind::kWrite) decode_region(record_.region, runs);
  uint32_t offset = 0;
  options_.grid.visit_cells(runs, [&](uint32_t index, const Run& run) {
    Part& part = parts_[index];
    if (!part.ranges.empty() && part.ranges.back().get_end() == offset) {
      part.ranges.back().length += run.length;
    } else {
      part.ranges.push_back({offset, run.length});
    }
    part.decoded_bytes += run.length;
    offset += run.length;
  });
  // An upper bound, until the data is compressed.
  size_t parity_bytes = 0;
  for (const Part& part : parts_) parity_bytes = std::max(parity_bytes, part.decoded_bytes);
  for (Part& part : std::span(parts_).last(kParityCount)) part.decoded_bytes = parity_bytes;
}

size_t RecordEncoder::get_gap_bytes(const Part& part, bool has_batch_space) const {
  const size_t table_bytes = BlockTable::get_encoded_bytes(std::max<size_t>(part.decoded_bytes, 1));
  if (!has_batch_space) return table_bytes;
  const size_t descriptor_bytes =
      is_coded() ? Descriptor::get_max_encoded_bytes(options_.grid.data_count) : 0;
  return BatchBuilder::get_max_bytes(
      1, record_.key.size() + record_.region.size() + descriptor_bytes + table_bytes +
             BlockTable({}, part.decoded_bytes).get_checksum_bytes());
}

size_t RecordEncoder::get_max_bytes(bool has_batch_space) const {
  size_t byte_count = is_coded() ? get_bundle_header_bytes(get_part_count()) : 0;
  for (const Part& part : parts_) {
    byte_count += get_gap_bytes(part, has_batch_space) + part.decoded_bytes;
  }
  return byte_count;
}

size_t RecordEncoder::encode_payload(PayloadSource source, char* storage, bool has_batch_space) {
  char* output = storage + (is_coded() ? get_bundle_header_bytes(get_part_count()) : 0);
  for (Part& part : std::span(parts_).first(is_coded() ? options_.grid.data_count : 1)) {
    output += get_gap_bytes(part, has_batch_space);
    encode_part(part, source, output, options_.layout && part.decoded_bytes >= kMinCompressedBytes);
    // Parity covers the table and the payload as one string.
    write_bytes(output - part.block_table.size(), part.block_table);
    output += part.payload.size();
  }
  if (is_coded()) output = encode_parity_parts(output, has_batch_space);
  if (output != nullptr) return static_cast<size_t>(output - storage);
  // A whole record is valid in any group, and needs less storage.
  plan_whole_payload();
  return encode_payload(source, storage, has_batch_space);
}

void RecordEncoder::encode_part(Part& part, PayloadSource source, char* output,
                                bool should_compress) const {
  part.checksums.clear();
  part.block_table.clear();
  if (should_compress)
    part.block_table = BlockTable::encode_header(part.decoded_bytes, *options_.layout);
  const bool needs_checksums = is_coded() || part.decoded_bytes >= kMinChecksummedBytes;
  alignas(64) std::array<char, kCompressionBlockBytes> scratch;
  ElementLayout layout = options_.layout.value_or(ElementLayout());
  // The next block probably compresses if the last one did, and then its data needs no final
  // address.
  bool expects_compression = false;
  absl::InlinedVector<Run, 64> block_ranges;
  auto next_range = part.ranges.begin();
  Run rest;
  size_t size = 0;
  for (size_t offset = 0; offset < part.decoded_bytes; offset += kCompressionBlockBytes) {
    char* const block = output + size;
    size_t block_bytes = std::min(kCompressionBlockBytes, part.decoded_bytes - offset);
    block_ranges.clear();
    for (auto missing_bytes = static_cast<uint32_t>(block_bytes); missing_bytes != 0;) {
      if (rest.length == 0) rest = *next_range++;
      const uint32_t length = std::min(rest.length, missing_bytes);
      block_ranges.push_back({rest.offset, length});
      rest = {rest.offset + length, rest.length - length};
      missing_bytes -= length;
    }
    char* const data = expects_compression ? scratch.data() : block;
    layout.next_address = reinterpret_cast<uintptr_t>(source(block_ranges, data));
    if (should_compress) {
      if (offset != 0) append_fixed(part.block_table, static_cast<uint32_t>(size));
      char* const encoded = expects_compression ? block : scratch.data();
      const size_t encoded_bytes = compress_block({data, block_bytes}, layout, encoded);
      expects_compression = encoded_bytes != 0;
      if (expects_compression) block_bytes = encoded_bytes;
      if ((expects_compression ? encoded : data) != block) {
        write_bytes(block, {scratch.data(), block_bytes});
      }
    }
    if (needs_checksums) append_fixed(part.checksums, compute_block_checksum({block, block_bytes}));
    size += block_bytes;
  }
  part.payload = {output, size};
  if (size == part.decoded_bytes) {
    part.block_table.clear();
  } else if (size + part.block_table.size() >= part.decoded_bytes) {
    encode_part(part, source, output, /*should_compress=*/false);
  }
}

char* RecordEncoder::encode_parity_parts(char* output, bool has_batch_space) {
  const uint32_t data_count = options_.grid.data_count;
  std::array<std::string_view, kMaxDataCount> data;
  size_t parity_bytes = 0;
  for (uint32_t index = 0; index < data_count; ++index) {
    const Part& part = parts_[index];
    data[index] = {part.payload.data() - part.block_table.size(),
                   part.block_table.size() + part.payload.size()};
    parity_bytes = std::max(parity_bytes, data[index].size());
  }
  std::array<char*, kParityCount> parity{};
  for (uint32_t index = 0; index < kParityCount; ++index) {
    Part& part = parts_[data_count + index];
    part.decoded_bytes = parity_bytes;
    parity[index] = output + get_gap_bytes(part, has_batch_space);
    part.payload = {parity[index], parity_bytes};
    output = parity[index] + parity_bytes;
  }
  if (!encode_parity(std::span(data).first(data_count), parity, parity_bytes)) return nullptr;

  Descriptor descriptor{options_.grid};
  for (uint32_t index = 0; index < parts_.size(); ++index) {
    Part& part = parts_[index];
    if (index >= data_count) part.checksums = compute_block_checksums({}, part.payload);
    descriptor.fragments[index] = {
        static_cast<uint32_t>(part.decoded_bytes),
        static_cast<uint32_t>(part.block_table.size() + part.payload.size()),
        compute_fragment_checksum(part.block_table, part.checksums)};
  }
  descriptor_ = descriptor.encode();
  return output;
}

Record RecordEncoder::get_record(uint32_t index) const {
  Record record = record_;
  record.block_table = parts_[index].block_table;
  record.checksums = parts_[index].checksums;
  record.payload = parts_[index].payload;
  record.descriptor = descriptor_;
  record.fragment_index = static_cast<uint8_t>(index);
  return record;
}

size_t RecordEncoder::count_stored_bytes() const {
  size_t byte_count = 0;
  for (const Part& part : std::span(parts_).first(is_coded() ? options_.grid.data_count : 1)) {
    byte_count += part.block_table.size() + part.payload.size();
  }
  return byte_count;
}

Batch RecordEncoder::build_batch(const BatchHeader& header, const Buffer& storage) const {
  if (!is_coded()) return BatchBuilder::build_around_payload(header, get_record(0), storage);
  write_bundle_header(storage, get_part_count());
  Batch batch;
  for (uint32_t index = 0; index < parts_.size(); ++index) {
    batch = BatchBuilder::build_around_payload(header, get_record(index), storage);
    set_bundle_slot(storage, batch.slot, batch.encoding);
  }
  batch.bytes = storage;
  return batch;
}

}  // namespace epochstore::client
