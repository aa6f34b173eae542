#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/error.h"
#include "protocol/coding/descriptor.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/batch.h"

// Codes records for tests, in the simplest way that the format allows.
namespace epochstore {

struct TestCoding {
  uint32_t data_count = 2;
  uint32_t chunk_cell_bytes = 256;
  size_t min_coded_bytes = 1024;        // Smaller payloads go whole to every slot.
  std::optional<ElementLayout> layout;  // Compresses the data fragments.
  bool corrupts_parity = false;         // Before its checksum is computed, as a faulty rank would.
};

struct TestFragments {
  Descriptor descriptor;
  std::vector<std::string> bytes;  // By fragment index.
};

// `record` is an uncompressed kWrite or kPut.
inline TestFragments encode_test_fragments(const Record& record, const TestCoding& coding) {
  const uint32_t data_count = coding.data_count;
  const bool is_value = record.kind == RecordKind::kPut;
  const CellGrid grid = is_value ? make_value_grid(record.payload.size(), data_count)
                                 : CellGrid{data_count, coding.chunk_cell_bytes};
  TestFragments result{{grid}, std::vector<std::string>(data_count + kParityCount)};
  ByteReader reader(record.payload);
  grid.visit_cells(is_value ? RunList{{0, static_cast<uint32_t>(record.payload.size())}}
                            : *decode_region(record.region),
                   [&](uint32_t index, const Run& run) {
                     result.bytes[index] += reader.read_bytes(run.length);
                   });

  BufferPool pool(0);
  size_t parity_bytes = 0;
  for (uint32_t index = 0; index < data_count; ++index) {
    std::string& bytes = result.bytes[index];
    result.descriptor.fragments[index].decoded_bytes = static_cast<uint32_t>(bytes.size());
    if (const auto compressed =
            coding.layout ? compress_payload(bytes, *coding.layout, pool) : std::nullopt) {
      bytes = compressed->block_table + std::string(compressed->payload.view());
    }
    parity_bytes = std::max(parity_bytes, bytes.size());
  }
  const std::vector<std::string_view> data(result.bytes.begin(), result.bytes.end() - kParityCount);
  const std::array parity{result.bytes[data_count].assign(parity_bytes, 0).data(),
                          result.bytes[data_count + 1].assign(parity_bytes, 0).data()};
  EPOCHSTORE_CHECK(encode_parity(data, parity, parity_bytes));
  if (coding.corrupts_parity) *parity.back() ^= 1;
  for (uint32_t index = 0; index < result.bytes.size(); ++index) {
    FragmentInfo& info = result.descriptor.fragments[index];
    info.stored_bytes = static_cast<uint32_t>(result.bytes[index].size());
    if (index >= data_count) info.decoded_bytes = info.stored_bytes;
    const auto [block_table, payload] =
        result.descriptor.split_fragment(index, result.bytes[index]).value();
    info.checksum =
        compute_fragment_checksum(block_table, compute_block_checksums(block_table, payload));
  }
  return result;
}

// Returns the batch of `records` for each slot. Their sequence numbers must not decrease.
inline std::vector<Batch> build_slot_batches(const BatchHeader& header,
                                             std::span<const Record> records,
                                             const TestCoding& coding) {
  std::vector<BatchBuilder> builders(coding.data_count + kParityCount);
  for (Record record : records) {
    if (coding.data_count == 1 || !can_transform_payload(record) || !record.block_table.empty() ||
        record.payload.size() < std::max<size_t>(coding.min_coded_bytes, 1)) {
      for (BatchBuilder& builder : builders) builder.add_record(record);
      continue;
    }
    const TestFragments fragments = encode_test_fragments(record, coding);
    const std::string descriptor = fragments.descriptor.encode();
    const SlotRotation rotation(record.object, record.key, coding.data_count);
    for (uint32_t index = 0; index < builders.size(); ++index) {
      const Fragment fragment =
          fragments.descriptor.split_fragment(index, fragments.bytes[index]).value();
      record.descriptor = descriptor;
      record.fragment_index = static_cast<uint8_t>(index);
      record.block_table = fragment.block_table;
      record.payload = fragment.payload;
      builders[rotation.get_slot(index)].add_record(record);
    }
  }
  std::vector<Batch> batches;
  batches.reserve(builders.size());
  for (BatchBuilder& builder : builders) batches.push_back(builder.finish(header));
  return batches;
}

}  // namespace epochstore
