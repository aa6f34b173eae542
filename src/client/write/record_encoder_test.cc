#include "client/write/record_encoder.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/coding/batch_bundle.h"
#include "protocol/coding/test_batches.h"

namespace epochstore::client {
namespace {

const BatchHeader kHeader{ContainerId(7), 300, GroupId(9), {20'000, 0xfeedULL << 40, 3}};

// Alternates between random bits and sections that compress.
std::string make_data(size_t byte_count, std::mt19937& random) {
  std::string data;
  while (data.size() < byte_count) {
    const bool is_random = random() % 2 == 0;
    for (size_t count = random() % 60'000; count != 0; --count) {
      data.push_back(static_cast<char>(is_random ? random() : count / 64));
    }
  }
  data.resize(byte_count);
  return data;
}

Batch encode_batch(const Record& record, const PayloadOptions& options) {
  RecordEncoder encoder(record, options);
  const Buffer storage = Buffer::allocate(encoder.get_max_bytes(true));
  const size_t size = encoder.encode_payload(MemorySource{record.payload}, storage.data(), true);
  return encoder.build_batch(kHeader, storage.slice(0, size));
}

TEST(RecordEncoder, ProducesTheBatchesOfTheUnfusedEncoder) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 400; ++iteration) {
    SCOPED_TRACE(iteration);
    TestCoding coding{
        .data_count = std::array{1U, 2U, 4U, 8U, kMaxDataCount}[random() % 5],
        .chunk_cell_bytes = static_cast<uint32_t>((256U << random() % 8) + random() % 8)};
    if (random() % 4 != 0) coding.layout = ElementLayout{.word_bytes = 1};
    RunList runs;
    for (uint32_t offset = 0, count = 1 + random() % 20; count != 0; --count) {
      const uint32_t gap = random() % 5000;
      append_run(runs, offset + gap, 1 + random() % (100 << iteration % 10));
      offset = runs.back().get_end();
    }
    const std::string data = make_data(count_bytes(runs), random);
    const bool is_value = random() % 3 == 0;
    const std::string region = is_value ? "" : encode_region(runs);
    const std::string key = std::to_string(iteration);
    Record record{is_value ? RecordKind::kPut : RecordKind::kWrite,
                  {5, 6},
                  key,
                  {.sequence = random()},
                  region,
                  data};
    const PayloadOptions options{data.size(), coding.layout,
                                 is_value ? make_value_grid(data.size(), coding.data_count)
                                          : CellGrid{coding.data_count, coding.chunk_cell_bytes}};
    const Batch actual = encode_batch(record, options);

    BufferPool pool(0);
    const auto compressed = coding.layout && !options.should_code()
                                ? compress_payload(data, *coding.layout, pool)
                                : std::nullopt;
    if (compressed) {
      record.block_table = compressed->block_table;
      record.payload = compressed->payload.view();
    }
    const std::vector<Batch> expected = build_slot_batches(kHeader, {&record, 1}, coding);
    ASSERT_EQ(actual.hash, expected.front().hash);
    ASSERT_EQ(is_bundle(actual.bytes), options.should_code());
    for (uint32_t slot = 0; slot < expected.size(); ++slot) {
      const Buffer bytes =
          options.should_code() ? get_bundle_slot(actual.bytes, slot) : actual.bytes;
      ASSERT_TRUE(bytes.view() == expected[slot].encoding) << slot;
      ASSERT_TRUE(decode_batch(bytes).is_ok());
    }
  }
}

TEST(RecordEncoder, DoesNotCompressIfTheBlockTableTakesTheGain) {
  std::mt19937 random(2);
  std::string data(100 * kCompressionBlockBytes + 256, '\0');
  std::generate(data.begin(), data.end() - 256, random);
  const Batch batch = encode_batch({.kind = RecordKind::kPut, .payload = data},
                                   {data.size(), ElementLayout{.word_bytes = 8}});
  RecordReader reader(batch);
  ASSERT_TRUE(reader.read_next());
  EXPECT_TRUE(reader.get_record().payload == data);
  EXPECT_TRUE(decode_batch(batch.bytes).is_ok());
}

TEST(RecordEncoder, LeavesARecordWholeIfItsBundleWouldExceedAFrame) {
  std::mt19937 random(3);
  RunList runs;
  for (uint32_t index = 0; index < 6'000'000; ++index)
    append_run(runs, 4 * index + random() % 3, 1);
  const std::string region = encode_region(runs);
  const Record record{.region = region};
  EXPECT_TRUE(RecordEncoder(record, {runs.size(), {}, {2, 1024}}).is_coded());
  EXPECT_FALSE(RecordEncoder(record, {runs.size(), {}, {kMaxDataCount, 1024}}).is_coded());
}

TEST(BatchBundle, HasNoSlotOutsideItsBytes) {
  const std::string data(4096, 'x');
  const Buffer bundle = encode_batch({.kind = RecordKind::kPut, .payload = data},
                                     {data.size(), {}, make_value_grid(data.size(), 2)})
                            .bytes;
  EXPECT_TRUE(get_bundle_slot(bundle, 4).empty());
  for (size_t size = 0; size < bundle.size(); ++size) {
    int slot_count = 0;
    for (uint32_t slot = 0; slot < 4; ++slot) {
      slot_count += get_bundle_slot(bundle.slice(0, size), slot).empty() ? 0 : 1;
    }
    ASSERT_LT(slot_count, 4) << size;
  }
}

}  // namespace
}  // namespace epochstore::client
