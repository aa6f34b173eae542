#include "client/array/object_metadata.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "epochstore/limits.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

RC_GTEST_PROP(ChunkShape, IsValidAndWithinItsSizeRange, ()) {
  const auto length =
      rc::gen::oneOf(rc::gen::inRange<uint64_t>(0, 3), rc::gen::inRange<uint64_t>(0, 10'000),
                     rc::gen::inRange<uint64_t>(0, kMaxDimensionLength + 1));
  const size_t dimension_count = *rc::gen::inRange<size_t>(1, kMaxDimensionCount + 1);
  const ArraySpec requested{.data_type = DataType::kBytes,
                            .shape = *rc::gen::container<Shape>(dimension_count, length),
                            .element_bytes = *rc::gen::inRange<uint32_t>(1, kMaxElementBytes + 1)};
  const ArraySpec spec = *complete_array_spec(requested, *rc::gen::inRange<uint32_t>(1, 10'000));
  RC_ASSERT(validate_array_spec(spec).is_ok());
  uint64_t chunk_bytes = spec.element_bytes;
  for (const uint64_t chunk_length : spec.chunk_shape) chunk_bytes *= chunk_length;
  RC_ASSERT(chunk_bytes > uint64_t{128} << 10);
  RC_ASSERT(chunk_bytes <= uint64_t{4} << 20);
}

// Ranks with different library versions must agree, so these values change only with the wire
// version.
TEST(ChunkShape, IsStable) {
  EXPECT_EQ(choose_chunk_shape({50, 3600, 7200}, 8, 256), (Shape{50, 64, 128}));
  EXPECT_EQ(choose_chunk_shape({1'000'000'000}, 1, 256), (Shape{1 << 20}));
  EXPECT_EQ(choose_chunk_shape({1, 3600, 7200}, 4, 256), (Shape{1, 256, 256}));
  EXPECT_EQ(choose_chunk_shape({0}, 8, 256), (Shape{32768}));
  EXPECT_EQ(choose_chunk_shape({1, 3}, 8, 256), (Shape{8192, 3}));
  EXPECT_EQ(choose_chunk_shape({3, 0}, 8, 256), (Shape{3, 8192}));
  EXPECT_EQ(choose_chunk_shape({}, 8, 256), Shape());
}

TEST(ChunkShape, PreallocatedRecordAxisIsChunkedLikeAGrowingOne) {
  EXPECT_EQ(choose_chunk_shape({240, 512, 1024}, 4, 256), (Shape{1, 256, 256}));
  EXPECT_EQ(choose_chunk_shape({12, 50, 3600, 7200}, 8, 256), (Shape{1, 50, 64, 128}));
  for (const char* name : {"time", "Time", "time_counter", "ocean_time", "t"}) {
    EXPECT_EQ(choose_chunk_shape({12, 90, 180}, 4, 256, {name, "y", "x"}),
              choose_chunk_shape({0, 90, 180}, 4, 256));
  }
  // Named levels, a cube, and horizontal dimensions that come first.
  EXPECT_GT(choose_chunk_shape({240, 512, 1024}, 4, 256, {"depth", "y", "x"})[0], 16);
  EXPECT_GT(choose_chunk_shape({1024, 1024, 1024}, 4, 256)[0], 16);
  EXPECT_GT(choose_chunk_shape({360, 160, 115, 3}, 8, 256)[0], 1);
}

TEST(ObjectMetadata, OnlyGivenFieldsMustMatch) {
  const ArraySpec stored = *complete_array_spec(
      {.data_type = DataType::kInt8, .shape = {4}, .fill_value = "x", .dimension_names = {"t"}},
      16);
  const auto get_code = [&](const std::optional<ArraySpec>& requested) {
    return check_compatible("a", requested, stored).code();
  };
  EXPECT_EQ(get_code(ArraySpec{DataType::kInt8, {4}}), ErrorCode::kOk);
  EXPECT_EQ(get_code(stored), ErrorCode::kOk);
  EXPECT_EQ(get_code(std::nullopt), ErrorCode::kConflict);
  EXPECT_EQ(get_code(ArraySpec{DataType::kUint8, {4}}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(ArraySpec{DataType::kInt8, {5}}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(ArraySpec{DataType::kInt8, {4}, {2}}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(ArraySpec{DataType::kInt8, {4}, {}, "y"}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(ArraySpec{DataType::kInt8, {4}, {}, "", {"z"}}), ErrorCode::kConflict);
  EXPECT_TRUE(
      check_compatible("a", ArraySpec{DataType::kInt8, {5}}, stored)
          .message()
          .ends_with(
              "first calls delete_object(), or open_array() and resize() to keep its elements"));
}

TEST(ObjectMetadata, ValidatesAttributes) {
  const Attribute vector{DataType::kInt16, false, "abcd"};
  EXPECT_EQ(*decode_attribute("a", *encode_attribute(vector)), vector);
  EXPECT_FALSE(encode_attribute({DataType::kInt16, true, "abcd"}).is_ok());
  EXPECT_FALSE(encode_attribute({DataType::kInt16, false, "abc"}).is_ok());
  EXPECT_FALSE(encode_attribute({.bytes = "\xff"}).is_ok());
  EXPECT_FALSE(encode_attribute({.bytes = std::string(kMaxAttributeBytes + 1, 'a')}).is_ok());
}

}  // namespace
}  // namespace epochstore::client
