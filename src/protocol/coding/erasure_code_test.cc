#include "protocol/coding/erasure_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

namespace epochstore {
namespace {

// Returns the data fragments followed by their parity.
std::vector<std::string> append_parity(std::vector<std::string> fragments) {
  const size_t byte_count = std::ranges::max(fragments, {}, &std::string::size).size();
  std::string first(byte_count, 'x');
  std::string second(byte_count, 'x');
  const std::vector<std::string_view> data(fragments.begin(), fragments.end());
  EXPECT_TRUE(encode_parity(data, std::array{first.data(), second.data()}, byte_count));
  fragments.push_back(first);
  fragments.push_back(second);
  return fragments;
}

// Modulo x^8 + x^4 + x^3 + x^2 + 1.
uint8_t multiply_in_field(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1) {
    if ((right & 1) != 0) product ^= left;
    left = left << 1 ^ ((left & 0x80) != 0 ? 0x11d : 0);
  }
  return static_cast<uint8_t>(product);
}

// Stored parity must stay decodable after an upgrade of ISA-L.
TEST(ErasureCode, CoefficientIsInverseOfRowXorColumn) {
  for (uint32_t data_count = 2; data_count <= kMaxDataCount; ++data_count) {
    for (uint32_t column = 0; column < data_count; ++column) {
      std::vector<std::string> data(data_count);
      for (int value = 0; value < 256; ++value) data[column].push_back(static_cast<char>(value));
      const std::vector<std::string> fragments = append_parity(data);
      for (const uint32_t row : {data_count, data_count + 1}) {
        for (unsigned value = 0; value < 256; ++value) {
          ASSERT_EQ(multiply_in_field(static_cast<uint8_t>(fragments[row][value]), row ^ column),
                    value);
        }
      }
    }
  }
}

TEST(ErasureCode, DecodesAnyTwoFragmentsFromAllOthers) {
  std::mt19937 random(1);
  for (uint32_t data_count = 2; data_count <= kMaxDataCount; ++data_count) {
    // These cover the library's scalar and vector code, and several stripes.
    for (const size_t max_bytes : {1, 31, 64, 65, 2048, 9000}) {
      std::vector<std::string> data(data_count);
      for (std::string& bytes : data) {
        bytes.resize(&bytes == &data.back() ? max_bytes : random() % (max_bytes + 1));
        std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
      }
      const std::vector<std::string> fragments = append_parity(data);
      for (uint32_t first = 0; first < fragments.size(); ++first) {
        for (uint32_t second = 0; second < first; ++second) {
          std::vector<uint32_t> indexes;
          std::vector<std::string_view> sources;
          for (uint32_t index = fragments.size(); index-- > 0;) {
            if (index == first || index == second) continue;
            indexes.push_back(index);
            sources.emplace_back(fragments[index]);
          }
          std::array decoded{std::string(max_bytes, 'x'), std::string(max_bytes, 'x')};
          FragmentTransform(indexes, std::array{first, second})
              .apply(sources, std::array{decoded[0].data(), decoded[1].data()}, max_bytes);
          std::array expected{fragments[first], fragments[second]};
          for (std::string& bytes : expected) bytes.resize(max_bytes);
          ASSERT_EQ(decoded, expected) << data_count << " " << first << " " << second;
        }
      }
    }
  }
}

TEST(ErasureCode, ReportsParityThatDoesNotDecodeToTheData) {
  // With one buffer for both, the second parity fragment overwrites the first.
  std::string parity(5, '\0');
  const std::array<std::string_view, 3> data{"first", "other", "last"};
  EXPECT_FALSE(encode_parity(data, std::array{parity.data(), parity.data()}, parity.size()));
}

}  // namespace
}  // namespace epochstore
