#include "protocol/compression/region_decoder.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>

#include "protocol/compression/payload_codec.h"

namespace epochstore {
namespace {

class RegionDecoderTest : public testing::Test {
 protected:
  // Compresses `data` if that makes it smaller.
  StoredRecord make_record(std::string_view region, std::string_view data) {
    const auto compressed = compress_payload(data, {1}, pool_);
    return compressed
               ? StoredRecord::create(region, compressed->block_table, {}, compressed->payload)
               : StoredRecord::create(region, {}, {}, Buffer::copy_from(data));
  }
  std::string decode_text(const RunList& runs, std::span<const RegionData> parts,
                          std::string_view fill_value = ".", CellGrid grid = {}) {
    const Result<Buffer> data = decode_region_data(
        {encode_region(runs), count_bytes(runs), fill_value, parts, grid}, pool_);
    return data.is_ok() ? std::string(data->view()) : "malformed";
  }

  BufferPool pool_{size_t{16} << 20};
};

std::string gather_runs(std::string_view chunk, const RunList& runs) {
  std::string data;
  for (const auto& [offset, length] : runs) data += chunk.substr(offset, length);
  return data;
}

TEST_F(RegionDecoderTest, PlacesRecordsAndRefusesThoseThatDoNotFit) {
  const StoredRecord record =
      make_record(encode_region({{2, 200}, {300, 200}}), std::string(400, 'c'));
  ASSERT_FALSE(record.header.block_table().empty());
  const auto decode_with_rest = [&](const RunList& runs, const std::string& rest) {
    const RegionData data{Buffer::copy_from(rest), {record}};
    return decode_text(runs, {&data, 1});
  };
  const std::string row(200, 'c');
  const RunList runs{{0, 203}, {300, 200}, {600, 1}};
  EXPECT_EQ(decode_with_rest(runs, "wxyz"), "wx" + row + "y" + row + "z");
  EXPECT_EQ(decode_with_rest(runs, ""), ".." + row + "." + row + ".");
  EXPECT_EQ(decode_with_rest(runs, "wxy"), "malformed");
  EXPECT_EQ(decode_with_rest(runs, "vwxyz"), "malformed");
  EXPECT_EQ(decode_with_rest({{3, 600}}, ""), "malformed");
  EXPECT_EQ(decode_with_rest({{0, 499}}, ""), "malformed");
}

TEST_F(RegionDecoderTest, RefusesAValueWithAMissingCell) {
  std::vector<RegionData> parts{{Buffer::copy_from("first ce")}, {Buffer::copy_from("ll")}};
  const RegionParts value{.byte_count = 10, .parts = parts, .grid = make_value_grid(10, 2)};
  EXPECT_EQ(decode_region_data(value, pool_)->view(), "first cell");
  parts.back() = {};
  EXPECT_EQ(decode_region_data(value, pool_).status().code(), ErrorCode::kCorruption);
}

TEST_F(RegionDecoderTest, ChecksumsCoverEveryBlock) {
  StoredRecord record = make_record({}, std::string(3 * kCompressionBlockBytes, 'c'));
  EXPECT_TRUE(record.has_valid_checksums());
  for (char& byte : std::span(record.payload.data(), record.payload.size())) {
    byte ^= 1;
    EXPECT_FALSE(record.has_valid_checksums());
    byte ^= 1;
  }
  record.header.mutable_block_checksums()->resize(4);
  EXPECT_FALSE(record.has_valid_checksums());
}

// Each writer has some columns of a chunk. Its cells arrive as a record, or within the rest, which
// can be compressed or unwritten.
TEST_F(RegionDecoderTest, JoinsTheCellsOfAllDataFragments) {
  EXPECT_TRUE(rc::check([&] {
    std::mt19937 generator(*rc::gen::arbitrary<uint32_t>());
    const uint32_t element_bytes = 1 + generator() % 9;
    const uint32_t column_bytes = element_bytes * (1 + generator() % 100);
    const uint32_t column_count = 1 + generator() % 4;
    const uint32_t row_count = 1 + generator() % 200;
    const uint32_t row_bytes = column_bytes * (column_count + generator() % 2);
    const CellGrid grid{*rc::gen::element(1U, 2U, 4U, 8U),
                        element_bytes * static_cast<uint32_t>(1 + generator() % 300)};
    const auto make_box = [&](uint32_t offset, uint32_t length) {
      return encode_box_region({offset, length}, {{{row_count, row_bytes}}});
    };
    const std::string fill_value = std::string("abcdefghi").substr(0, element_bytes);
    const Buffer chunk = Buffer::allocate(size_t{row_count} * row_bytes);
    fill_with_pattern(chunk, fill_value);
    const RunList runs = *decode_region(make_box(0, column_count * column_bytes));

    std::vector<RegionData> parts(grid.data_count);
    RunList rest = runs;
    bool is_rest_written = false;
    for (uint32_t column = 0; column < column_count; ++column) {
      const uint32_t form = generator() % 3;
      if (form == 0) continue;
      const std::string region = make_box(column * column_bytes, column_bytes);
      const RunList column_runs = *decode_region(region);
      const uint32_t value_count = *rc::gen::element(2U, 256U);
      for (const auto& [offset, length] : column_runs) {
        std::generate_n(chunk.data() + offset, length, [&] { return generator() % value_count; });
      }
      is_rest_written |= form == 1;
      if (form == 1) continue;
      rest = subtract_runs(rest, column_runs);
      for (uint32_t index = 0; index < grid.data_count; ++index) {
        const std::string data = gather_runs(chunk.view(), grid.filter_runs(column_runs, index));
        if (!data.empty()) parts[index].records.push_back(make_record(region, data));
      }
    }
    for (uint32_t index = 0; is_rest_written && index < grid.data_count; ++index) {
      RegionData& part = parts[index];
      part.bytes = Buffer::copy_from(gather_runs(chunk.view(), grid.filter_runs(rest, index)));
      const size_t plain_bytes = part.get_stored_bytes();
      if (generator() % 2 == 0)
        compress_region_data(part, encode_region(runs), element_bytes, pool_);
      RC_ASSERT(part.get_stored_bytes() <= plain_bytes);
    }
    RC_ASSERT(decode_text(runs, parts, fill_value, grid) == gather_runs(chunk.view(), runs));
  }));
}

TEST_F(RegionDecoderTest, CompressedRegionDecodesToItsDataAndIsNeverLarger) {
  size_t smaller_count = 0;
  EXPECT_TRUE(rc::check([&] {
    const auto element_bytes = *rc::gen::element<uint32_t>(1, 2, 3, 4, 8, 16, 24);
    const auto row_bytes = element_bytes * *rc::gen::inRange<uint32_t>(1, 200);
    const auto row_count = *rc::gen::inRange<uint32_t>(2, 40);
    const std::string region = encode_box_region({0, row_bytes}, {{{row_count, 2 * row_bytes}}});
    std::mt19937 generator(*rc::gen::arbitrary<uint32_t>());
    std::string text(size_t{row_bytes} * row_count, '.');
    std::generate_n(text.begin(), generator() % (text.size() + 1), std::ref(generator));
    RegionData data{Buffer::copy_from(text)};
    compress_region_data(data, region, element_bytes, pool_);
    RC_ASSERT(data.get_stored_bytes() <= text.size());
    smaller_count += data.get_stored_bytes() < text.size() ? 1 : 0;
    RC_ASSERT(decode_text(*decode_region(region), {&data, 1}) == text);
    RC_ASSERT(decode_text({{0, 1}}, {&data, 1}) == "malformed");
  }));
  EXPECT_GT(smaller_count, 20);
}

}  // namespace
}  // namespace epochstore
