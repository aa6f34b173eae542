#include "protocol/compression/region_data.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "common/radix_sort.h"
#include "protocol/compression/payload_codec.h"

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
  RunList runs;
  if (!region.empty() && !decode_region(region, runs)) return make_malformed_error();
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
    if (record.region() == region && data.compressed_records.size() == 1 && reader.is_at_end() &&
        (region.empty() || payload->size() == region_bytes)) {
      return *payload;
    }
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

}  // namespace epochstore
