#include "protocol/data/batch.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore {
namespace {

const BatchHeader kHeader{ContainerId(7), 300, GroupId(9), {20'000, 0xfeedULL << 40, 3}};

Batch build_batch(const Record& record) {
  BatchBuilder builder;
  builder.add_record(record);
  return builder.finish(kHeader);
}

RC_GTEST_PROP(Batch, RecordsRoundTrip, ()) {
  const auto pairs = *rc::gen::nonEmpty<std::vector<std::pair<std::string, std::string>>>();
  BatchBuilder builder;
  for (size_t index = 0; index < pairs.size(); ++index) {
    builder.add_record({.kind = RecordKind::kPut,
                        .object = {0, index / 3},
                        .key = pairs[index].first,
                        .order = {.sequence = 100 * index},
                        .payload = pairs[index].second});
  }
  const Batch built = builder.finish(kHeader);
  RC_ASSERT(builder.is_empty());

  const auto batches = *decode_batches(concatenate_buffers({built.bytes, built.bytes}));
  RC_ASSERT(batches.size() == 2U);
  RC_ASSERT(batches[1].hash == built.hash);
  RC_ASSERT(batches[1].header.key == kHeader.key);
  RecordReader reader(batches[1]);
  for (size_t index = 0; index < pairs.size(); ++index) {
    RC_ASSERT(reader.read_next());
    const Record& record = reader.get_record();
    RC_ASSERT((record.object == ObjectId{0, index / 3}));
    RC_ASSERT((record.order == OrderKey{300, 20'000, 100 * index}));
    RC_ASSERT(std::string(record.key) == pairs[index].first);
    RC_ASSERT(std::string(record.payload) == pairs[index].second);
  }
  RC_ASSERT_FALSE(reader.read_next());
}

TEST(Batch, DetectsEveryBitFlipAndTruncation) {
  const Batch batch = build_batch({.kind = RecordKind::kPut, .key = "key", .payload = "value"});
  for (size_t bit = 0; bit < 8 * batch.bytes.size(); ++bit) {
    std::string damaged(batch.bytes.view());
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(decode_batch(Buffer::copy_from(damaged)).is_ok()) << bit;
    EXPECT_FALSE(decode_batch(batch.bytes.slice(0, bit / 8)).is_ok()) << bit;
  }
}

// Returns the encoding of `batch` with other records, and a matching size and hash.
Buffer replace_records(const Batch& batch, std::string_view encoded_records) {
  std::string bytes(
      batch.bytes.view().substr(0, batch.bytes.size() - batch.encoded_records.size()));
  bytes += encoded_records;
  write_fixed(bytes.data() + sizeof(Hash128), static_cast<uint32_t>(bytes.size()));
  const Hash128 hash = compute_hash128(std::string_view(bytes).substr(sizeof(Hash128)));
  write_fixed(write_fixed(bytes.data(), hash.high), hash.low);
  return Buffer::copy_from(bytes);
}

TEST(Batch, RefusesEncodingThatCannotBeRebuilt) {
  const Batch batch = build_batch({.kind = RecordKind::kPut});
  const auto encode_put = [](const std::string& tag_and_object, uint64_t sequence_delta) {
    std::string encoded = tag_and_object;
    append_varint(encoded, sequence_delta);
    return encoded + std::string(3, '\0');
  };
  const auto is_accepted = [&](const std::string& records) {
    return decode_batch(replace_records(batch, records)).is_ok();
  };
  EXPECT_TRUE(is_accepted(encode_put("\x03", 2) + encode_put("\x03", 0)));
  EXPECT_FALSE(is_accepted(encode_put("\x03\x82", 0))) << "an overlong varint";
  EXPECT_FALSE(is_accepted(encode_put("\x83" + std::string(16, '\0'), 2))) << "a repeated object";
  EXPECT_FALSE(is_accepted(encode_put("\x03", 2) + encode_put("\x03", UINT64_MAX)))
      << "a decreasing sequence";
}

TEST(Batch, AcceptsLargePayloadWithoutChecksumsFromEarlierReleases) {
  const std::string value(kMinChecksummedBytes, 'v');
  std::string record("\x03\0\0\0", 4);
  append_length_prefixed(record, value);
  const Result<Batch> batch =
      decode_batch(replace_records(build_batch({.kind = RecordKind::kPut}), record));
  ASSERT_TRUE(batch.is_ok());
  BatchBuilder builder;
  builder.omit_checksums();
  builder.add_record({.kind = RecordKind::kPut, .payload = value});
  EXPECT_EQ(builder.finish(batch->header).encoding, batch->encoding);
  const Batch current = build_batch({.kind = RecordKind::kPut, .payload = value});
  EXPECT_EQ(current.bytes.size(), batch->bytes.size() + 5);
}

TEST(Batch, RefusesPayloadThatDoesNotMatchItsRegion) {
  const std::string region = encode_region({{0, 4}});
  EXPECT_TRUE(decode_batch(build_batch({.region = region, .payload = "four"}).bytes).is_ok());
  EXPECT_FALSE(decode_batch(build_batch({.region = region, .payload = "fives"}).bytes).is_ok());
}

}  // namespace
}  // namespace epochstore
