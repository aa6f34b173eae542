#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/coding/test_batches.h"

namespace epochstore {
namespace {

const BatchHeader kHeader{ContainerId(7), 300, GroupId(9), {20'000, 0xfeedULL << 40, 3}};
const ObjectId kObject{5, 6};

// The first half compresses, and the second does not.
std::string make_data(size_t byte_count) {
  std::mt19937 random(byte_count);
  std::string data(byte_count, '\0');
  for (size_t index = 0; index < byte_count; ++index) {
    data[index] = static_cast<char>(index < byte_count / 2 ? index / 64 : random());
  }
  return data;
}

Record make_put(std::string_view key, std::string_view value) {
  return {.kind = RecordKind::kPut, .object = kObject, .key = key, .payload = value};
}

Record get_first_record(const Batch& batch) {
  RecordReader reader(batch);
  EXPECT_TRUE(reader.read_next());
  return reader.get_record();
}

Batch build_batch(std::initializer_list<Record> records) {
  BatchBuilder builder;
  for (const Record& record : records) builder.add_record(record);
  return builder.finish(kHeader);
}

TEST(CodedBatch, HasOneHashAndIsReproducibleForEachSlot) {
  const std::string data = make_data(100'000);
  const std::string region = encode_region({{100, 60'000}, {70'000, 40'000}});
  const std::string region_in_one_cell = encode_region({{2048, 1024}});
  const std::array records{
      Record{.object = kObject, .key = "chunk", .region = region, .payload = data},
      make_put("small", "value"), make_put("large", data),
      Record{.object = kObject, .region = region_in_one_cell, .payload = {data.data(), 1024}}};
  for (const uint32_t data_count : {2, 4, 8}) {
    const std::vector<Batch> batches = build_slot_batches(
        kHeader, records, {data_count, 1024, 1024, ElementLayout{.word_bytes = 1}});
    for (uint32_t slot = 0; slot < batches.size(); ++slot) {
      const Result<Batch> batch = decode_batch(batches[slot].bytes);
      ASSERT_TRUE(batch.is_ok()) << batch.status().message();
      EXPECT_EQ(batch->hash, batches[0].hash);
      EXPECT_EQ(batch->data_count, data_count);
      EXPECT_EQ(batch->slot, slot);
      EXPECT_EQ(batches[slot].slot, slot);
      BatchBuilder builder;
      for (RecordReader reader(*batch); reader.read_next();) {
        Record record = reader.get_record();
        record.checksums = {};
        builder.add_record(record);
      }
      EXPECT_EQ(builder.finish(kHeader).encoding, batch->encoding);
    }
  }
}

TEST(CodedBatch, DetectsEveryBitFlipAndTruncation) {
  const std::string data = make_data(2000);
  const std::string large_data = make_data(kMinChecksummedBytes);
  std::vector<Batch> batches =
      build_slot_batches(kHeader, std::array{make_put("a", data), make_put("b", "value")},
                         {.data_count = 2, .layout = ElementLayout{.word_bytes = 1}});
  batches.push_back(build_batch({make_put("a", large_data), make_put("b", "value")}));
  for (const Batch& batch : batches) {
    const Buffer damaged = Buffer::copy_from(batch.encoding);
    for (size_t bit = 0; bit < 8 * damaged.size(); ++bit) {
      char& byte = damaged.data()[bit / 8];
      const char original = std::exchange(byte, static_cast<char>(byte ^ 1 << bit % 8));
      ASSERT_FALSE(decode_batch(damaged).is_ok()) << bit;
      byte = original;
      ASSERT_FALSE(decode_batch(damaged.slice(0, bit / 8)).is_ok()) << bit;
    }
    EXPECT_TRUE(decode_batch(damaged).is_ok());
  }
}

TEST(CodedBatch, RefusesFragmentsOfOtherSlotsAndRecords) {
  const std::string data = make_data(4000);
  const auto build_batches = [&](std::string_view key, std::string_view value) {
    return build_slot_batches(kHeader, std::array{make_put(key, value)}, {.data_count = 4});
  };
  const std::vector<Batch> first = build_batches("a", data);
  const std::vector<Batch> second = build_batches("b", std::string(data.rbegin(), data.rend()));
  const auto is_accepted = [](std::initializer_list<Record> records) {
    return decode_batch(build_batch(records).bytes).is_ok();
  };
  Record record = get_first_record(first[0]);
  EXPECT_TRUE(is_accepted({record, get_first_record(second[0])}));
  EXPECT_FALSE(is_accepted({record, get_first_record(second[1])}));
  for (const Batch& source : {first[1], second[0]}) {
    record.payload = get_first_record(source).payload;
    record.checksums = {};
    EXPECT_FALSE(is_accepted({record}));
  }
}

TEST(Descriptor, DecodesAndVerifiesEveryFragment) {
  const std::string data = make_data(150'001);
  const auto [descriptor, bytes] = encode_test_fragments(
      make_put("key", data), {.data_count = 4, .layout = ElementLayout{.word_bytes = 1}});
  EXPECT_EQ(Descriptor::decode(descriptor.encode()), descriptor);
  EXPECT_EQ(descriptor.count_decoded_bytes(), data.size());
  EXPECT_LT(descriptor.count_stored_bytes(), data.size() * 3 / 4);
  BufferPool pool(0);
  for (uint32_t index = 0; index < bytes.size(); ++index) {
    std::vector<IndexedFragment> sources;
    for (uint32_t distance = 1; distance <= 4; ++distance) {
      sources.push_back({(index + distance) % 6, bytes[(index + distance) % 6]});
    }
    EXPECT_EQ(descriptor.decode_fragment(index, sources, pool)->view(), bytes[index]);
    EXPECT_FALSE(descriptor.verify_fragment((index + 1) % 6, bytes[index]));
    std::string damaged(sources[0].bytes);
    damaged[20] ^= 1;
    sources[0].bytes = damaged;
    EXPECT_EQ(descriptor.decode_fragment(index, sources, pool).status().code(),
              ErrorCode::kCorruption);
    sources[0] = sources[1];
    EXPECT_EQ(descriptor.decode_fragment(index, sources, pool).status().code(),
              ErrorCode::kCorruption);
  }
}

// The hash covers the encoding of the descriptor, and through it the cells and the parity.
TEST(Descriptor, HasFixedEncodingsOfARotatedGrid) {
  Descriptor descriptor{{2, 256, 512, 16},
                        {{{2304, 2304, 1}, {2048, 2048, 2}, {2304, 2304, 3}, {2304, 2304, 4}}}};
  const std::string checksums = "01000000020000000300000004000000";
  const auto check_encoding = [&](const std::string& expected) {
    const std::string encoded = descriptor.encode();
    EXPECT_EQ(
        fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(encoded.begin(), encoded.end()), "")),
        expected + checksums);
    EXPECT_TRUE(Descriptor::decode(encoded) == descriptor);
  };
  check_encoding("c280028004108010800200");
  descriptor.fragments[1].stored_bytes -= 100;
  check_encoding("82800280041080108002000064");
  descriptor.grid.plane_row_count = 0;
  EXPECT_FALSE(Descriptor::decode(descriptor.encode()));
}

TEST(CodedBatch, HasFixedHashes) {
  const std::string data = make_data(40'000);
  const std::array records{make_put("key", data)};
  EXPECT_EQ(build_slot_batches(kHeader, records, {.data_count = 8})[0].hash.low,
            7078293393774500309U);
  EXPECT_EQ(build_batch({records[0]}).hash.low, 15076769861731341811U);
}

}  // namespace
}  // namespace epochstore
