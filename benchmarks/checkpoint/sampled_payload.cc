#include "benchmarks/checkpoint/sampled_payload.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "benchmarks/checkpoint/geometry.h"
#include "benchmarks/checkpoint/payload.h"
#include "cli/npy.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::bench {
namespace {

// Shorter dimensions, such as time levels, are joined with the next one.
constexpr uint64_t kMinPlaneSide = 32;

// Returns the shape from the fastest dimension to the slowest, or an empty one for a skipped file.
Result<Shape> append_elements(const std::filesystem::path& path, std::vector<uint64_t>& elements) {
  std::ifstream input(path, std::ios::binary);
  Result<cli::NpyHeader> header = cli::read_npy_header(input);
  if (!header.is_ok()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path.native(),
                      header.status().message());
  }
  if (header->element_bytes != sizeof(uint64_t) || header->shape.empty()) return Shape();
  const uint64_t count = count_elements(header->shape);
  std::error_code error;
  if ((file_size(path, error) - input.tellg()) / sizeof(uint64_t) != count || error) {
    return make_error(ErrorCode::kInvalidArgument, "{} does not hold the {} elements of its header",
                      path.native(), count);
  }
  elements.resize(elements.size() + count);
  if (!input.read(reinterpret_cast<char*>(elements.data() + elements.size() - count),
                  static_cast<std::streamsize>(count * sizeof(uint64_t)))) {
    return make_error(ErrorCode::kIoError, "cannot read {}", path.native());
  }
  if (!header->is_fortran_order) std::ranges::reverse(header->shape);
  return count == 0 ? Shape() : header->shape;
}

uint64_t take_side(std::span<const uint64_t>& lengths) {
  uint64_t side = 1;
  for (; side < kMinPlaneSide && !lengths.empty(); lengths = lengths.subspan(1)) side *= lengths[0];
  return side;
}

}  // namespace

Result<SampledPayload> SampledPayload::load_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".npy") paths.insert(entry.path());
  }
  if (error)
    return make_system_error(error.value(), "list --payload-directory " + directory.native());
  SampledPayload payload;
  Shape largest_shape{0};
  for (const std::filesystem::path& path : paths) {
    const Result<Shape> shape = append_elements(path, payload.elements_);
    RETURN_IF_ERROR(shape);
    if (!shape->empty() && count_elements(*shape) > count_elements(largest_shape))
      largest_shape = *shape;
  }
  if (payload.elements_.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--payload-directory {} has no .npy array with 8-byte elements",
                      directory.native());
  }
  std::span<const uint64_t> lengths = largest_shape;
  payload.width_ = take_side(lengths);
  payload.height_ = take_side(lengths);
  payload.fingerprint_ = compute_hash64({reinterpret_cast<const char*>(payload.elements_.data()),
                                         payload.elements_.size() * sizeof(uint64_t)},
                                        hash_numbers(payload.width_, payload.height_));
  return payload;
}

void SampledPayload::fill_elements(uint64_t stream, uint64_t row_length, uint64_t first_index,
                                   std::span<uint64_t> elements) const {
  const uint64_t plane_size = width_ * height_;
  const uint64_t cell_width = row_length == 0 ? plane_size : width_;
  const uint64_t row = row_length == 0 ? 0 : first_index / row_length;
  for (uint64_t column = first_index - row * row_length; !elements.empty();) {
    const uint64_t hash = hash_numbers(stream, row / height_, column / cell_width);
    const uint64_t plane = hash % (elements_.size() / plane_size);
    const uint64_t* const source =
        &elements_[plane * plane_size + row % height_ * width_ + column % cell_width];
    const uint64_t count = std::min(elements.size(), cell_width - column % cell_width);
    std::transform(source, source + count, elements.begin(),
                   [offset = hash >> 48](uint64_t element) {
                     return element << 1 == 0 ? element : element + offset;
                   });
    elements = elements.subspan(count);
    column += count;
  }
}

}  // namespace epochstore::bench
