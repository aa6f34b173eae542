#include "client/array/selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <numeric>

#include "epochstore/limits.h"
#include "protocol/data/record.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;
// Element values by chunk key and byte offset in the chunk.
using StoredElements = std::map<std::pair<std::string, uint32_t>, uint32_t>;

constexpr uint32_t kElementBytes = sizeof(uint32_t);

template <typename Integer>
Integer generate_in_range(Integer min, Integer max) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Integer>(min, max + 1));
}

ArraySpec make_spec(Shape shape, Shape chunk_shape) {
  return {.data_type = DataType::kUint32,
          .shape = std::move(shape),
          .chunk_shape = std::move(chunk_shape),
          .element_bytes = kElementBytes};
}

ArraySpec generate_spec(uint64_t min_length) {
  ArraySpec spec = make_spec({}, {});
  for (int count = generate_in_range(0, 4); count != 0; --count) {
    spec.shape.push_back(generate_in_range<uint64_t>(min_length, 9));
    spec.chunk_shape.push_back(generate_in_range<uint64_t>(1, 11));
  }
  return spec;
}

uint64_t multiply(const Shape& lengths) {
  return std::accumulate(lengths.begin(), lengths.end(), uint64_t{1}, std::multiplies());
}

Shape get_coordinates(uint64_t index, const Shape& shape) {
  Shape coordinates(shape.size());
  for (size_t dimension = shape.size(); dimension-- > 0; index /= shape[dimension]) {
    coordinates[dimension] = index % shape[dimension];
  }
  return coordinates;
}

StoredElements::key_type locate_element(const ArraySpec& spec, Shape coordinates) {
  uint64_t offset = 0;
  for (size_t dimension = 0; dimension < coordinates.size(); ++dimension) {
    const uint64_t chunk_length = spec.chunk_shape[dimension];
    offset = offset * chunk_length + coordinates[dimension] % chunk_length;
    coordinates[dimension] /= chunk_length;
  }
  return {encode_chunk_key(coordinates), offset * kElementBytes};
}

// Caller memory with padding, reversed dimensions and any dimension order.
struct StridedMemory {
  explicit StridedMemory(Shape selection_shape) : counts(std::move(selection_shape)) {
    std::vector<size_t> order(counts.size());
    std::iota(order.rbegin(), order.rend(), 0);
    if (*rc::gen::arbitrary<bool>()) std::ranges::reverse(order);
    strides.resize(counts.size());
    int64_t size = generate_in_range(1, 2);
    for (const size_t dimension : order) {
      const auto count = static_cast<int64_t>(std::max<uint64_t>(counts[dimension], 1));
      const bool is_reversed = generate_in_range(0, 3) == 0;
      strides[dimension] = (is_reversed ? -size : size) * kElementBytes;
      if (is_reversed) origin += (count - 1) * size;
      size *= count + generate_in_range(0, 1);
    }
    elements.resize(static_cast<size_t>(size));
  }

  uint32_t& get_element(uint64_t position) {
    const Shape indexes = get_coordinates(position, counts);
    int64_t offset = origin;
    for (size_t dimension = 0; dimension < counts.size(); ++dimension) {
      offset += static_cast<int64_t>(indexes[dimension]) * strides[dimension] / kElementBytes;
    }
    return elements.at(static_cast<size_t>(offset));
  }
  MutableMemoryView get_view() {
    return {elements.data() + origin, multiply(counts) * kElementBytes, strides};
  }

  Shape counts;
  std::vector<int64_t> strides;
  int64_t origin = 0;
  std::vector<uint32_t> elements;
};

// Writes and reads `selection`, whose elements have `coordinates`, and compares with a copy that
// moves one element at a time.
void check_round_trip(const ArraySpec& spec, const Selection& selection, const Shape& counts,
                      const std::vector<Shape>& coordinates) {
  StridedMemory source(counts);
  StridedMemory destination(counts);
  StridedMemory expected_destination = destination;
  StoredElements expected;
  for (uint32_t position = 0; position < coordinates.size(); ++position) {
    source.get_element(position) = position + 1;
    expected[locate_element(spec, coordinates[position])] = position + 1;
  }
  for (uint32_t position = 0; position < coordinates.size(); ++position) {
    expected_destination.get_element(position) =
        expected.at(locate_element(spec, coordinates[position]));
  }

  const MutableMemoryView source_view = source.get_view();
  const MutableMemoryView destination_view = destination.get_view();
  const auto writes = split_selection(spec, selection, MemoryLayout(source_view));
  const auto reads = split_selection(spec, selection, MemoryLayout(destination_view));
  StoredElements stored;
  std::set<std::string> keys;
  ChunkPiece piece;
  while ((*writes)->get_next_piece(piece)) {
    RC_ASSERT(keys.insert(piece.key).second);
    const RunList runs = *decode_region(piece.region);
    RC_ASSERT(count_bytes(runs) == piece.byte_count);
    std::vector<uint32_t> data(piece.byte_count / kElementBytes);
    // The parts end anywhere, also within an element.
    const PieceSource piece_source(piece, source_view.data);
    for (Run part; part.get_end() < piece.byte_count;) {
      part = {part.get_end(), *rc::gen::inRange(1U, piece.byte_count - part.get_end() + 1)};
      piece_source({&part, 1}, reinterpret_cast<char*>(data.data()) + part.offset);
    }
    auto element = data.begin();
    for (const Run& run : runs) {
      for (uint32_t offset = run.offset; offset < run.get_end(); offset += kElementBytes) {
        stored[{piece.key, offset}] = *element++;
      }
    }
    RC_ASSERT((*reads)->get_next_piece(piece));
    std::string_view bytes(reinterpret_cast<const char*>(data.data()), piece.byte_count);
    if (!PieceWriter::can_write(piece) || *rc::gen::arbitrary<bool>()) {
      scatter_piece(piece, bytes.data(), destination_view.data);
      continue;
    }
    for (PieceWriter writer(piece, destination_view.data); !bytes.empty();) {
      const auto size = generate_in_range<size_t>(1, bytes.size());
      writer.append_bytes(bytes.substr(0, size));
      bytes.remove_prefix(size);
    }
  }
  RC_ASSERT(stored == expected);
  RC_ASSERT(destination.elements == expected_destination.elements);
}

RC_GTEST_PROP(Selection, HyperslabMatchesElementwiseCopy, ()) {
  const ArraySpec spec = generate_spec(/*min_length=*/generate_in_range(0, 9) == 0 ? 0 : 1);
  Hyperslab slab;
  for (const uint64_t length : spec.shape) {
    const auto start = length == 0 ? 0 : generate_in_range<uint64_t>(0, (length - 1) / 2);
    const auto step = generate_in_range(0, 1) == 0 ? 1 : generate_in_range<uint64_t>(1, 4);
    slab.start.push_back(start);
    slab.step.push_back(step);
    slab.count.push_back(
        length == 0 ? 0 : generate_in_range<uint64_t>(1, (length - 1 - start) / step + 1));
  }
  std::vector<Shape> coordinates;
  for (uint64_t position = 0; position < multiply(slab.count); ++position) {
    Shape& element = coordinates.emplace_back(get_coordinates(position, slab.count));
    for (size_t dimension = 0; dimension < element.size(); ++dimension) {
      element[dimension] = slab.start[dimension] + element[dimension] * slab.step[dimension];
    }
  }
  check_round_trip(spec, slab, slab.count, coordinates);
}

RC_GTEST_PROP(Selection, IndexListMatchesElementwiseCopy, ()) {
  const ArraySpec spec = generate_spec(/*min_length=*/1);
  const uint64_t element_count = multiply(spec.shape);
  IndexList list;
  std::vector<Shape> coordinates;
  for (int run_count = generate_in_range(0, 300); run_count != 0; --run_count) {
    const auto first = generate_in_range<uint64_t>(0, element_count - 1);
    const uint64_t end = std::min(element_count, first + generate_in_range<uint64_t>(1, 12));
    for (uint64_t index = first; index < end; ++index) {
      list.indexes.push_back(index);
      coordinates.push_back(get_coordinates(index, spec.shape));
    }
  }
  check_round_trip(spec, list, {list.indexes.size()}, coordinates);
}

TEST(Selection, AddressesArraysWithMoreThan64BitsOfElements) {
  const ArraySpec spec = make_spec({kMaxDimensionLength, kMaxDimensionLength}, {2, 3});
  const uint64_t last = kMaxDimensionLength - 1;
  const std::vector<std::pair<Selection, Shape>> cases = {
      {Hyperslab{{last, last}, {1, 1}, {UINT64_MAX, UINT64_MAX}}, {last, last}},
      {IndexList{{3 * kMaxDimensionLength + 7}}, {3, 7}}};
  for (const auto& [selection, coordinates] : cases) {
    ChunkPiece piece;
    ASSERT_TRUE((*split_selection(spec, selection, std::nullopt))->get_next_piece(piece));
    const auto [key, offset] = locate_element(spec, coordinates);
    EXPECT_EQ(piece.key, key);
    EXPECT_EQ(*decode_region(piece.region), (RunList{{offset, kElementBytes}}));
  }
}

TEST(Selection, RefusesInvalidInput) {
  const ArraySpec spec = make_spec({4, 6}, {2, 2});
  std::array<uint32_t, 24> elements{};
  const auto get_error = [&](const Selection& selection, const MemoryView& view) {
    return split_selection(spec, selection, MemoryLayout(view)).status().message();
  };
  const MemoryView view{elements.data(), 16};
  EXPECT_THAT(get_error(Hyperslab{{0}, {4}}, view), HasSubstr("one value per dimension"));
  EXPECT_THAT(get_error(Hyperslab{{3, 0}, {2, 2}}, view), HasSubstr("out of bounds"));
  EXPECT_THAT(get_error(Hyperslab{{5, 0}, {0, 2}}, view), HasSubstr("out of bounds"));
  EXPECT_THAT(get_error(Hyperslab{{UINT64_MAX, 0}, {2, 2}}, view), HasSubstr("out of bounds"));
  EXPECT_THAT(get_error(Hyperslab{{1, 0}, {2, 2}, {UINT64_MAX, 1}}, view),
              HasSubstr("out of bounds"));
  EXPECT_THAT(get_error(Hyperslab{{0, 0}, {2, 2}, {1, 0}}, view), HasSubstr("step is 0"));
  EXPECT_THAT(get_error(IndexList{{0, 1, 24, 2}}, view), HasSubstr("index 24"));
  EXPECT_THAT(get_error(IndexList{{0}}, view), HasSubstr("byte_count is 16"));
  EXPECT_THAT(get_error(IndexList{{0}}, {nullptr, 4}), HasSubstr("data is null"));
  const Hyperslab slab{{0, 0}, {2, 2}};
  EXPECT_THAT(get_error(slab, {elements.data(), 16, {4}}), HasSubstr("one value per dimension"));
  EXPECT_THAT(get_error(slab, {elements.data(), 16, {INT64_MIN, 4}}), HasSubstr("overflow"));

  const ArraySpec huge = make_spec({kMaxDimensionLength, kMaxDimensionLength}, {1, 1});
  EXPECT_EQ(split_selection(huge, Hyperslab{{0, 0}, huge.shape}, std::nullopt).status().code(),
            ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace epochstore::client
