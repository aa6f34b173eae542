// Checks that any bytes survive compression, and that for any encoding the validator and the
// decoders of all instruction sets agree.
#include "common/coding.h"
#include "common/error.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/compression/region_decoder.h"

namespace epochstore {
namespace {

void check_element_decoders(std::string_view encoded, size_t decoded_bytes) {
  const bool is_valid = is_valid_element_encoding(encoded, decoded_bytes);
  std::vector<char> expected(decoded_bytes);
  EPOCHSTORE_CHECK(decode_elements(encoded, expected, InstructionSet::kBaseline) == is_valid);
  for (const InstructionSet instruction_set : {InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    if (instruction_set > get_best_instruction_set()) break;
    std::vector<char> actual(decoded_bytes);
    EPOCHSTORE_CHECK(decode_elements(encoded, actual, instruction_set) == is_valid);
    EPOCHSTORE_CHECK(actual == expected);
  }
}

void check_payload_decoder(std::string_view block_table, std::string_view payload,
                           BufferPool& pool) {
  EPOCHSTORE_CHECK(decode_payload(block_table, payload, pool).has_value() ==
                   is_valid_payload(block_table, payload));
}

// A valid encoding with one changed byte reaches deeper into the decoder than arbitrary bytes do.
void check_round_trip(ByteReader& reader, BufferPool& pool) {
  const ElementLayout layout{reader.read_fixed<uint8_t>(),
                             static_cast<uint8_t>(reader.read_fixed<uint8_t>() % 16),
                             reader.read_fixed<uint16_t>()};
  const size_t damage_offset = reader.read_fixed<uint8_t>();
  const auto damage = reader.read_fixed<char>();
  const std::string_view data = reader.get_remaining();
  const auto compressed = compress_payload(data, layout, pool);
  if (!compressed) return;
  const Buffer payload = Buffer::copy_from(compressed->payload.view());
  const auto decoded = decode_payload(compressed->block_table, payload.view(), pool);
  EPOCHSTORE_CHECK(decoded && decoded->view() == data);
  payload.data()[damage_offset % payload.size()] = damage;
  check_payload_decoder(compressed->block_table, payload.view(), pool);
  check_element_decoders(payload.view(), data.size());
}

void check_region_decoder(ByteReader& reader, BufferPool& pool) {
  // Larger regions only slow the fuzzer down.
  const auto read_small_region = [&] {
    const std::string_view region = reader.read_length_prefixed();
    const Result<RegionBounds> bounds = get_region_bounds(region);
    return bounds.is_ok() && bounds->byte_count > UINT16_MAX ? "" : region;
  };
  const std::string_view region = read_small_region();
  const CellGrid grid{1U + reader.read_fixed<uint8_t>() % 3, 1U + reader.read_fixed<uint8_t>()};
  std::vector<RegionData> parts(grid.data_count);
  for (RegionData& data : parts) {
    for (int count = reader.read_fixed<uint8_t>() % 4; count > 0; --count) {
      StoredRecord& record = data.records.emplace_back();
      record.header.set_region(std::string(read_small_region()));
      record.header.set_block_table(std::string(reader.read_length_prefixed()));
      record.payload = Buffer::copy_from(reader.read_length_prefixed());
      std::ignore = record.has_valid_checksums();
    }
    data.bytes = Buffer::copy_from(reader.read_length_prefixed());
  }
  const Result<RegionBounds> bounds = get_region_bounds(region);
  const size_t byte_count = bounds.is_ok() ? bounds->byte_count : reader.read_fixed<uint16_t>();
  std::ignore = decode_region_data({region, byte_count, "fill", parts, grid}, pool);
}

}  // namespace
}  // namespace epochstore

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  epochstore::BufferPool pool(0);
  epochstore::ByteReader reader({data, size});
  const int mode = reader.read_fixed<uint8_t>() % 4;
  if (mode == 0) {
    const size_t decoded_bytes = reader.read_fixed<uint16_t>();
    epochstore::check_element_decoders(reader.get_remaining(), decoded_bytes);
  } else if (mode == 1) {
    const std::string_view block_table = reader.read_length_prefixed();
    epochstore::check_payload_decoder(block_table, reader.get_remaining(), pool);
  } else if (mode == 2) {
    epochstore::check_round_trip(reader, pool);
  } else {
    epochstore::check_region_decoder(reader, pool);
  }
  return 0;
}
