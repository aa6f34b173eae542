#include "protocol/compression/payload_codec.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>
#include <random>

#include "protocol/compression/word_format.h"
#include "protocol/data/batch.h"
#include "simulated_runtime/compressible_bytes.h"
#include "simulated_runtime/random.h"

namespace epochstore {
namespace {

using simulation::Random;

std::string generate_random_bytes(Random& random, size_t size) {
  std::string bytes;
  while (bytes.size() < size) append_fixed(bytes, random.generate());
  bytes.resize(size);
  return bytes;
}

// A smooth field that changes its sign, with `land` in patches.
template <typename Number>
std::string generate_field(size_t count, size_t row_length, std::optional<Number> land = {}) {
  std::string bytes;
  for (size_t index = 0; index < count; ++index) {
    const size_t row = index / row_length;
    const double value = std::sin(0.05 * static_cast<double>(index % row_length) + 1) *
                         std::cos(0.04 * static_cast<double>(row));
    append_fixed(bytes, land && value > 0.5 ? *land : static_cast<Number>(value));
  }
  return bytes;
}

// Returns `words` as a file could hold them.
std::string apply_format(std::string words, const WordFormat& format) {
  for (auto word = words.begin(); format.is_big_endian && words.end() - word >= format.word_bytes;
       word += format.word_bytes) {
    std::reverse(word, word + format.word_bytes);
  }
  return std::string(format.offset, 'h') + words;
}

std::string generate_data(Random& random, size_t size) {
  const size_t row_length = random.generate_between(1, 200);
  switch (random.generate_below(4)) {
    case 0:
      return generate_field<double>(size / 8, row_length,
                                    random.pick_value<double>({0.0, -0.0, 1e20, -NAN}));
    case 1:
      return generate_field<float>(size / 4, row_length);
    default:
      return simulation::vary_compressibility(generate_random_bytes(random, size));
  }
}

ElementLayout generate_layout(Random& random) {
  return {random.pick_value<uint8_t>({0, 1, 2, 4, 8, 8}), random.pick_value<uint8_t>({1, 1, 2}),
          8 * static_cast<uint32_t>(random.generate_below(40)), random.generate_bool()};
}

class PayloadCodecTest : public testing::Test {
 protected:
  // Also checks the round trip.
  double measure_ratio(std::string_view data, const ElementLayout& layout) {
    const auto compressed = compress_payload(data, layout, pool_);
    if (!compressed) return 1;
    const auto& [block_table, payload] = *compressed;
    EXPECT_TRUE(is_valid_payload(block_table, payload.view()));
    EXPECT_TRUE(decode_payload(block_table, payload.view(), pool_).value_or(Buffer()).view() ==
                data);
    return static_cast<double>(data.size()) /
           static_cast<double>(block_table.size() + payload.size());
  }

  Random random_{1};
  BufferPool pool_{0};
};

// compress_payload() would hide a wrong encoding by storing the block uncompressed.
TEST_F(PayloadCodecTest, AllInstructionSetsEncodeAlikeAndRestoreEveryBit) {
  size_t encoded_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const size_t max_size = kCompressionBlockBytes >> random_.generate_below(9);
    const std::string block = generate_data(
        random_, random_.generate_bool() ? max_size : random_.generate_below(max_size));
    const ElementLayout layout = generate_layout(random_);
    std::string expected(block.size(), '\0');
    expected.resize(encode_elements(block, layout, expected.data(), InstructionSet::kBaseline));
    encoded_count += !expected.empty();
    for (const auto set :
         {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      if (set > get_best_instruction_set()) break;
      std::string encoded(block.size(), '\0');
      encoded.resize(encode_elements(block, layout, encoded.data(), set));
      ASSERT_TRUE(encoded == expected) << round;
      std::string decoded(block.size(), '\0');
      ASSERT_TRUE(encoded.empty() || (decode_elements(encoded, decoded, set) && decoded == block))
          << round;
    }
  }
  EXPECT_GT(encoded_count, 800);
}

TEST_F(PayloadCodecTest, AnyBlockDecodesByItself) {
  for (int round = 0; round < 200; ++round) {
    std::string data;
    for (int part = 0; part < 3; ++part)
      data += generate_data(random_, 8 * random_.generate_below(5000));
    const auto compressed = compress_payload(data, generate_layout(random_), pool_);
    if (!compressed) continue;
    const BlockTable table(compressed->block_table, compressed->payload.size());
    const size_t index = random_.generate_below(table.get_block_count());
    std::string block(table.get_decoded_block_bytes(index), '\0');
    ASSERT_TRUE(decode_blocks(table, index, index + 1,
                              compressed->payload.view().substr(table.get_block_offset(index)),
                              block.data()));
    ASSERT_TRUE(block == data.substr(index * kCompressionBlockBytes, kCompressionBlockBytes));
  }
}

TEST_F(PayloadCodecTest, ShrinksFieldsConstantsAndTextButNotRandomBits) {
  const ElementLayout layout{.word_bytes = 8, .row_bytes = 90 * 8};
  const std::string field = generate_field<double>(9000, 90);
  EXPECT_GT(measure_ratio(field, layout), 1.2);
  for (const double land : {0.0, -0.0, 1e20, double{NAN}}) {
    EXPECT_GT(measure_ratio(generate_field<double>(9000, 90, land), layout), 1.5) << land;
  }
  std::string widened_floats;
  while (widened_floats.size() < 50'000) {
    append_fixed(widened_floats, double{static_cast<float>(random_.generate())});
  }
  EXPECT_GT(measure_ratio(widened_floats, layout), 2);
  EXPECT_GT(measure_ratio(std::string(size_t{1} << 20, '\x3f'), layout), 1000);
  EXPECT_GT(measure_ratio(field, {}), 1.2);
  std::string text;
  while (text.size() < 50'000)
    text += fmt::format(R"({{"step": {}, "units": "m/s"}})", text.size());
  EXPECT_GT(measure_ratio(text, {}), 3);
  for (const uint8_t word_bytes : {0, 1, 2, 4, 8}) {
    EXPECT_FALSE(compress_payload(generate_random_bytes(random_, 100'000), {word_bytes}, pool_));
  }
}

TEST_F(PayloadCodecTest, NumbersOfAnyByteOrderAndAlignmentShrinkLikeAnArray) {
  const std::string floats = generate_field<float>(30'000, 90);
  std::string widened_floats;
  for (ByteReader reader(floats); !reader.is_at_end();) {
    append_fixed(widened_floats, double{reader.read_fixed<float>()});
  }
  const std::vector<std::pair<uint8_t, std::string>> fields{
      {8, generate_field<double>(30'000, 90)},
      {8, generate_field<double>(30'000, 256, 1e20)},
      {8, generate_field<double>(30'000, 37, 0.0)},
      {8, widened_floats},
      {4, floats},
      {4, generate_field<float>(30'000, 90, -999)}};
  for (size_t index = 0; const auto& [word_bytes, field] : fields) {
    const uint32_t row_length = std::array{90, 256, 37, 90, 90, 90}[index++];
    const double expected_ratio = measure_ratio(field, {word_bytes, 1, row_length * word_bytes});
    // The search for the row length misses more often among the sign changes of 4-byte words.
    const double tolerance = word_bytes == 8 ? 1.05 : 1.07;
    for (uint8_t code = 0; code < 2 * word_bytes; ++code) {
      const std::string bytes =
          apply_format(field, {word_bytes, static_cast<uint8_t>(code / 2), code % 2 != 0});
      EXPECT_GT(tolerance * measure_ratio(bytes, {}), expected_ratio) << index << ", " << int{code};
      EXPECT_GT(tolerance * measure_ratio(bytes, {1}), expected_ratio)
          << index << ", " << int{code};
    }
  }
}

// compress_payload() would hide a wrong encoding by storing the block uncompressed.
TEST_F(PayloadCodecTest, EveryWordFormatRestoresEveryByte) {
  size_t encoded_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const auto word_bytes = random_.pick_value<uint8_t>({2, 4, 8});
    const WordFormat format{word_bytes, static_cast<uint8_t>(random_.generate_below(word_bytes)),
                            random_.generate_bool()};
    const size_t size = random_.generate_below(kCompressionBlockBytes >> random_.generate_below(9));
    const std::string block =
        apply_format(generate_data(random_, size + 8), format).substr(0, size);
    ASSERT_EQ(detect_word_format(block, InstructionSet::kBaseline), detect_word_format(block));
    std::string encoded(block.size(), '\0');
    encoded.resize(encode_words(block, format, encoded.data()));
    if (encoded.empty()) continue;
    ++encoded_count;
    std::string decoded(block.size(), '\0');
    ASSERT_TRUE(decode_words(encoded, decoded) && decoded == block) << round;
    encoded[random_.generate_below(std::min<size_t>(encoded.size(), 12))] ^=
        static_cast<char>(random_.generate());
    ASSERT_EQ(is_valid_word_encoding(encoded, block.size()), decode_words(encoded, decoded));
  }
  EXPECT_GT(encoded_count, 500);
}

// The bytes follow the format at the top of element_codec.cc, not the encoder.
TEST_F(PayloadCodecTest, DecodesTheDocumentedFormat) {
  std::string encoded{4, 2};  // 4-byte words with a mask.
  append_fixed(encoded, uint32_t{7});
  encoded.push_back(2);
  append_fixed(encoded, uint64_t{0b11010});
  encoded.append({1, 1, 0, 0});  // The rotation and the lags.
  append_fixed(encoded, uint32_t{50});
  encoded.append({3, 0, 4, 1}).append(13, '\0');  // The width, and the differences 0, 2 and -1.
  std::array<uint32_t, 5> words{};
  ASSERT_TRUE(decode_elements(encoded, {reinterpret_cast<char*>(words.data()), sizeof words}));
  EXPECT_EQ(words, (std::array<uint32_t, 5>{7, 100, 7, 104, 102}));

  std::string bytes(23, '\0');  // The same words, big-endian and at offset 1.
  ASSERT_TRUE(decode_words("\xa9htt" + encoded, bytes));
  EXPECT_EQ(bytes, std::string("h\0\0\0\7\0\0\0d\0\0\0\7\0\0\0h\0\0\0ftt", 23));
}

TEST_F(PayloadCodecTest, ABatchIsAcceptedExactlyIfItsRecordDecodes) {
  const std::string data = generate_field<double>(3000, 90, 0.0);
  const std::string region = encode_region({{0, static_cast<uint32_t>(data.size())}});
  size_t refusal_count = 0;
  for (int round = 0; round < 600; ++round) {
    auto [block_table, payload] =
        compress_payload(data, {random_.pick_value<uint8_t>({0, 8})}, pool_)
            .value_or(CompressedPayload());
    ASSERT_FALSE(payload.empty());
    const auto damage = static_cast<char>(random_.generate());
    if (round % 3 == 0) random_.pick_element(block_table) = damage;
    if (round % 3 == 1) payload.data()[random_.generate_below(400)] = damage;
    if (round % 3 == 2) payload = payload.slice(0, payload.size() - random_.generate_below(3));
    BatchBuilder builder;
    builder.add_record({.object = {1, 1},
                        .region = region,
                        .payload = payload.view(),
                        .block_table = block_table});
    const bool is_accepted = decode_batch(builder.finish({.epoch = 1}).bytes).is_ok();
    const auto decoded = decode_payload(block_table, payload.view(), pool_);
    ASSERT_EQ(is_accepted, decoded && decoded->size() == data.size()) << round;
    refusal_count += !is_accepted;
  }
  EXPECT_GT(refusal_count, 200);
  EXPECT_LT(refusal_count, 550);
}

}  // namespace
}  // namespace epochstore
