#include "common/coding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore {
namespace {

RC_GTEST_PROP(CodingTest, DecodesWhatItEncodesAndNoTruncation,
              (uint64_t varint, uint32_t fixed, const std::string& bytes)) {
  std::string encoded;
  append_varint(encoded, varint);
  append_fixed(encoded, fixed);
  append_length_prefixed(encoded, bytes);
  for (size_t size = 0; size <= encoded.size(); ++size) {
    ByteReader reader(std::string_view(encoded).substr(0, size));
    const std::tuple actual{reader.read_varint(), reader.read_fixed<uint32_t>(),
                            std::string(reader.read_length_prefixed())};
    RC_ASSERT(reader.is_at_end());
    RC_ASSERT(reader.has_failed() == (size < encoded.size()));
    if (!reader.has_failed()) RC_ASSERT(actual == std::tuple(varint, fixed, bytes));
  }
}

TEST(CodingTest, EncodesVarintsAtEveryLengthBoundary) {
  for (unsigned bit_count = 1; bit_count <= 64; ++bit_count) {
    const uint64_t value = UINT64_MAX >> (64 - bit_count);
    std::array<char, kMaxVarintBytes> buffer{};
    const std::string_view encoded(buffer.data(), write_varint(buffer.data(), value));
    EXPECT_EQ(encoded.size(), (bit_count + 6) / 7);
    EXPECT_EQ(get_varint_size(value), encoded.size());
    EXPECT_EQ(ByteReader(encoded).read_varint(), value);
  }
}

RC_GTEST_PROP(CodingTest, BothVarintDecodersAgreeOnAnyBytes, (const std::vector<uint8_t>& bytes)) {
  const std::string encoded(bytes.begin(), bytes.end());
  ByteReader expected(encoded);
  ByteReader actual(encoded);
  while (!expected.is_at_end()) {
    RC_ASSERT(actual.read_short_varint<uint32_t>() == expected.read_varint<uint32_t>());
    RC_ASSERT(actual.get_remaining().size() == expected.get_remaining().size());
    RC_ASSERT(actual.has_failed() == expected.has_failed());
  }
}

TEST(CodingTest, RefusesAVarintThatOverflowsItsType) {
  ByteReader narrow_reader("\x80\x02");
  EXPECT_EQ(narrow_reader.read_varint<uint8_t>(), 0);
  EXPECT_TRUE(narrow_reader.has_failed());
  for (const char* encoded : {"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02",
                              "\x80\x80\x80\x80\x80\x80\x80\x80\x80\x80\x01"}) {
    ByteReader reader(encoded);
    EXPECT_EQ(reader.read_varint(), 0);
    EXPECT_TRUE(reader.has_failed());
  }
}

}  // namespace
}  // namespace epochstore
