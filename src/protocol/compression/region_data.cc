#include "protocol/compression/region_data.h"

#include <algorithm>
#include <bit>

#include "common/coding.h"
#include "common/error.h"
#include "common/radix_sort.h"
#include "epochstore/limits.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/region_slice.h"

namespace epochstore {
namespace {

struct DecodedRun {
  Run run;
  const char* data = nullptr;
};

// Merges `decoded_runs`, which ascend, with `remaining_data`, or with nothing if that is empty.
// Returns false unless they are disjoint, lie within `runs`, and leave room for exactly that data.
bool merge_runs(const RunList& runs, std::span<const DecodedRun> decoded_runs,
                std::string_view remaining_data, char* output) {
  ByteReader remaining(remaining_data);
  const auto copy_remaining = [&](size_t size) {
    if (!remaining_data.empty()) write_bytes(output, remaining.read_bytes(size));
    output += size;
  };
  auto decoded = decoded_runs.begin();
  for (const Run& run : runs) {
    uint32_t offset = run.offset;
    for (; decoded != decoded_runs.end() && decoded->run.get_end() <= run.get_end(); ++decoded) {
      if (decoded->run.offset < offset) return false;
      copy_remaining(decoded->run.offset - offset);
      output = std::copy_n(decoded->data, decoded->run.length, output);
      offset = decoded->run.get_end();
    }
    copy_remaining(run.get_end() - offset);
  }
  return decoded == decoded_runs.end() && !remaining.has_failed() && remaining.is_at_end();
}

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

size_t RegionData::get_decoded_bytes() const {
  size_t byte_count = bytes.size();
  for (const wire::CompressedRecord& record : compressed_records) {
    byte_count += BlockTable(record.block_table(), record.payload_bytes()).get_decoded_bytes() -
                  record.payload_bytes();
  }
  return byte_count;
}

Result<Buffer> decode_region_data(const RegionData& data, std::string_view region,
                                  std::string_view fill_value, BufferPool& pool) {
  if (data.compressed_records.empty()) return data.bytes;
  const auto make_malformed_error = [&] {
    return make_error(ErrorCode::kCorruption, "{} compressed records of {} bytes are malformed",
                      data.compressed_records.size(), data.bytes.size());
  };
  const wire::CompressedRecord& first_record = data.compressed_records.front();
  if (data.compressed_records.size() == 1 && first_record.payload_bytes() == data.bytes.size() &&
      (first_record.region().empty() || first_record.region() == region)) {
    const std::optional<Buffer> payload =
        decode_payload(first_record.block_table(), data.bytes.view(), pool);
    if (!payload) return make_malformed_error();
    if (region.empty()) return *payload;
    const Result<RegionBounds> bounds = get_region_bounds(region);
    if (!bounds.is_ok() || bounds->byte_count != payload->size()) return make_malformed_error();
    return *payload;
  }
  RunList runs;
  if (!decode_region(region, runs)) return make_malformed_error();
  const size_t region_bytes = count_bytes(runs);

  ByteReader reader(data.bytes.view());
  BufferList payloads;
  size_t decoded_bytes = 0;
  std::vector<DecodedRun> decoded_runs;
  RunList record_runs;
  for (const wire::CompressedRecord& record : data.compressed_records) {
    const std::optional<Buffer> payload =
        decode_payload(record.block_table(), reader.read_bytes(record.payload_bytes()), pool);
    if (!payload || reader.has_failed()) return make_malformed_error();
    decoded_bytes += payload->size();
    if (decoded_bytes > region_bytes || !decode_region(record.region(), record_runs) ||
        count_bytes(record_runs) != payload->size()) {
      return make_malformed_error();
    }
    for (const char* run_data = payloads.emplace_back(*payload).data();
         const Run& run : record_runs) {
      decoded_runs.push_back({run, std::exchange(run_data, run_data + run.length)});
    }
  }

  sort_by_integer_key(decoded_runs, [](const DecodedRun& decoded) { return decoded.run.offset; });
  Buffer output = pool.allocate(region_bytes);
  if (reader.is_at_end() && decoded_bytes != region_bytes) fill_with_pattern(output, fill_value);
  if (!merge_runs(runs, decoded_runs, reader.get_remaining(), output.data())) {
    return make_malformed_error();
  }
  return output;
}

RegionData compress_region_data(RegionData data, std::string_view region,
                                std::string_view fill_value, BufferPool& pool) {
  size_t compressed_bytes = 0;
  for (const auto& record : data.compressed_records) compressed_bytes += record.payload_bytes();
  if (data.bytes.size() - compressed_bytes < kMinCompressedBytes) return data;
  const Result<Buffer> plain_data = decode_region_data(data, region, fill_value, pool);
  if (!plain_data.is_ok()) return data;
  const std::optional<CompressedPayload> encoded =
      compress_payload(plain_data->view(), guess_layout(region, fill_value.size()), pool);
  if (!encoded || encoded->payload.size() >= data.bytes.size()) return data;
  wire::CompressedRecord record;
  record.set_block_table(encoded->block_table);
  record.set_payload_bytes(static_cast<uint32_t>(encoded->payload.size()));
  // The encoder's buffer has the decoded size, but a queued reply is charged for its own.
  const Buffer payload = pool.allocate(encoded->payload.size());
  write_bytes(payload.data(), encoded->payload.view());
  return {payload, {std::move(record)}};
}

}  // namespace epochstore
